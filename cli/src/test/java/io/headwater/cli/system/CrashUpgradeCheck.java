package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.local.LocalNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Upgrades sites that were killed under load, so that their logs hold unapplied entries. It needs
 * an earlier release, so it runs only by the command in docs/operating/upgrade.md.
 */
class CrashUpgradeCheck {
  private static final String SINK = "site-b";

  @RegisterExtension final TestDeployment deployment = new TestDeployment();
  @RegisterExtension final TestDeployment restoredDeployment = new TestDeployment();
  private final PreviousRelease previous = new PreviousRelease(deployment);

  @Test
  void resendsAndLosesNothingAndRestoresTheLastBackup() throws Exception {
    previous.runLocal(
        "up",
        "--sites=2",
        "--rtt-ms=20",
        "--base-port=" + deployment.reservePorts(2, 3),
        "--set=node.memory=768MiB");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    List<String> keys = createKeys("stored", 30_000);
    data.writeKeys(keys, 1000);
    data.deleteKeys(keys.subList(0, 3000));
    data.writeKeys(keys.subList(3000, 13_000), 1000);
    deployment.assertConvergence(data);
    Map<String, String> storedData = deployment.getClient(SOURCE).readAllData();
    var load =
        deployment.registerResource(
            new WriteLoad(
                data, createKeys("live", 20_000), 200, 300, WriteLoad.Mix.SETS_AND_DELETES));
    Path backup = deployment.getScratchDirectory().resolve("backup");
    LocalNode sourceNode = deployment.getLocalDeployment().getNodes(SOURCE).getFirst();
    previous.runCommand("backup", backup.toString(), "--admin=" + sourceNode.getAdminAddress());

    for (String site : List.of(SINK, SOURCE)) {
      load.awaitWrites(3000);
      deployment.runOnSite("kill", site);
      deployment.runOnSite("start", site);
      awaitCondition()
          .until(() -> deployment.getSiteStatus(site).required("unavailable_partitions").isEmpty());
    }
    load.awaitWrites(3000);
    load.stop();

    deployment.assertConvergence(data);
    assertThat(deployment.getSinkStatus(SINK).required("fullsync_keys_sent").asLong()).isZero();
    deployment.runAdmin(SOURCE, "verify").assertSuccess();
    for (String site : List.of(SINK, SOURCE)) {
      JsonNode rebuild =
          deployment.runAdmin(site, "tree", "rebuild", "--wait", "--json").parseJson();
      assertThat(rebuild.required("damaged_replica_count").asInt()).isZero();
      for (LocalNode node : deployment.getLocalDeployment().getNodes(site)) {
        assertThat(node.getLogFile())
            .content()
            .contains("migrated the store")
            .doesNotContain("refilled");
      }
    }
    deployment.runLocal("down");

    restoredDeployment.start(1, 3);
    restoredDeployment
        .runAdmin(
            SOURCE, "restore", backup.toString(), "--as=source", "--ignore-site=" + SINK, "--yes")
        .assertSuccess();
    Map<String, String> restoredData = restoredDeployment.getClient(SOURCE).readAllData();
    restoredData.keySet().removeIf(key -> key.startsWith("live:"));
    assertThat(restoredData.equals(storedData)).as("the backup has the stored keys").isTrue();
  }
}
