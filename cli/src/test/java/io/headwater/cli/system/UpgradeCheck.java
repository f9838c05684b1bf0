package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.local.LocalNode;
import io.headwater.runtime.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Follows docs/operating/upgrade.md under load, with one current sink and one in the middle of a
 * repair. It needs an earlier release, so it runs only by the command on that page.
 */
class UpgradeCheck {
  private static final List<String> SITES = List.of(SOURCE, "site-b", "site-c");
  private static final String REFUSAL = "incompatible releases";

  @RegisterExtension final TestDeployment deployment = new TestDeployment();
  private final PreviousRelease previous = new PreviousRelease(deployment);
  private ExpectedData data;
  private WriteLoad load;

  @BeforeEach
  void startPreviousRelease() throws Exception {
    previous.runLocal(
        "up",
        "--base-port=" + deployment.reservePorts(3, 3),
        "--set=node.memory=768MiB",
        "--set=replication.queue_max_bytes=1MiB");
    data = new ExpectedData(deployment.getClient(SOURCE));
    List<String> keys = createKeys("stored", 30_000);
    data.writeKeys(keys, 1000);
    deployment.assertConvergence(data);

    previous.runLocal("link", "cut", "--site=site-c");
    data.deleteKeys(keys.subList(0, 3000));
    data.writeKeys(keys.subList(3000, 23_000), 1000);
    awaitCondition()
        .until(() -> deployment.getSinkStatus("site-b").path("pending_writes").asInt(-1) == 0);
    Map<String, String> sample = deployment.getClient(SOURCE).readValues(keys.subList(3000, 3500));
    previous.runLocal("link", "set", "--link-mbps=5");
    previous.runLocal("link", "heal");
    awaitCondition()
        .until(() -> getRepairedFraction(sample), fraction -> fraction > 0.1 && fraction < 0.6);
    previous.runLocal("link", "cut", "--site=site-c");
    previous.runLocal("link", "set", "--link-mbps=1000");
    load =
        deployment.registerResource(
            new WriteLoad(
                data, createKeys("live", 20_000), 200, 300, WriteLoad.Mix.SETS_AND_DELETES));
    load.awaitWrites(1000);
    assertThat(getRepairedFraction(sample)).isLessThan(1);
    assertThat(deployment.getSiteStatus("site-c").required("fullsync_progress").asDouble())
        .isLessThan(1);
  }

  @Test
  void upgradesAllSitesAtOnce() throws Exception {
    previous.runLocal("down");
    deployment.runLocal("up");
    deployment.runLocal("link", "heal");

    assertNoWriteIsLost();
  }

  @Test
  void upgradesOneSiteAfterAnother() throws Exception {
    // An operator's mistake: one node alone.
    upgradeNodes("site-b", 1);
    awaitRefusal("site-b-2", "site-b");
    upgradeNodes("site-b", 3);
    awaitRefusal(SOURCE, SOURCE);
    load.awaitWrites(1000);

    Map<String, String> shownData = deployment.getClient("site-c").readAllData();
    upgradeNodes("site-c", 3);
    awaitCondition()
        .until(
            () -> deployment.getSiteStatus("site-c").required("unavailable_partitions").isEmpty());
    assertThat(deployment.getClient("site-c").readAllData().equals(shownData))
        .as("site-c shows the same data")
        .isTrue();
    upgradeNodes(SOURCE, 3);
    // The link emulator still runs the previous release, whose control protocol differs.
    previous.runLocal("link", "heal");

    assertNoWriteIsLost();
  }

  private void assertNoWriteIsLost() throws IOException {
    load.awaitWrites(1000);
    load.stop();
    deployment.assertConvergence(data);
    deployment.runAdmin(SOURCE, "verify").assertSuccess();
    for (String site : SITES) {
      JsonNode status = deployment.getSiteStatus(site);
      assertThat(status.required("nodes").findValuesAsText("version"))
          .hasSize(3)
          .containsOnly(Release.VERSION);
      System.out.printf(
          "%s: %s keys after %d acknowledged live writes%n",
          site, status.path("key_count"), load.getAcknowledgedCount());
    }
  }

  /** The {@code fullsync_progress} of 0.2.0 can stay 0 until the last second of the repair. */
  private double getRepairedFraction(Map<String, String> expectedValues) throws IOException {
    Map<String, String> values =
        deployment.getClient("site-c").readValues(List.copyOf(expectedValues.keySet()));
    return (double) values.entrySet().stream().filter(expectedValues.entrySet()::contains).count()
        / expectedValues.size();
  }

  /**
   * Waits for {@code refuser} in the status of site-b, and for a log entry at {@code previousSite}.
   */
  private void awaitRefusal(String refuser, String previousSite) throws IOException {
    LocalNode previousNode = deployment.getLocalDeployment().getNodes(previousSite).getLast();
    awaitCondition()
        .untilAsserted(
            () -> {
              assertThat(deployment.runAdmin("site-b", "status").output())
                  .contains(refuser + " refuses connections: " + REFUSAL);
              assertThat(Files.readString(previousNode.getLogFile())).contains(REFUSAL);
            });
  }

  /**
   * Stops the first {@code nodeCount} nodes of {@code site} with SIGTERM, and starts this build.
   */
  private void upgradeNodes(String site, int nodeCount) throws IOException {
    List<ProcessHandle> processes =
        deployment.getLocalDeployment().getStatus().getSite(site).nodes().stream()
            .limit(nodeCount)
            .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
            .toList();
    processes.forEach(ProcessHandle::destroy);
    awaitCondition()
        .until(
            () ->
                deployment.getLocalDeployment().getStatus().getSite(site).nodes().stream()
                    .limit(nodeCount)
                    .allMatch(node -> node.pid() == null));
    deployment.runOnSite("start", site);
  }
}
