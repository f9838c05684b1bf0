package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.local.LocalNode;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Follows the rolling upgrade of docs/operating/upgrade.md under load, from this build to a later
 * one.
 */
class RollingUpgradeTest {
  private static final String SINK = "site-b";
  private static final List<String> SITES = List.of(SINK, SOURCE);

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void upgradesNodeByNodeAndGoesBackUntilFinalized() throws Exception {
    deployment.start(2, 3);
    var nextBuild = new NextBuild(deployment.getScratchDirectory());
    var data = new ExpectedData(deployment.getClient(SOURCE));
    WriteLoad load =
        deployment.registerResource(
            new WriteLoad(
                data, createKeys("live", 5000), 200, 300, WriteLoad.Mix.SETS_AND_DELETES));
    for (String site : SITES) {
      for (LocalNode node : deployment.getLocalDeployment().getNodes(site)) {
        deployment.runLocal("node", "kill", node.name());
        nextBuild.startNode(deployment, node.name());
        load.awaitWrites(200);
      }
    }

    // The earlier build reads what the later ones have written to the metadata log.
    deployment.runAdmin(SOURCE, "sink", "pause", SINK).assertSuccess();
    LocalNode revertedNode = deployment.getLocalDeployment().getNodes(SOURCE).getLast();
    deployment.restartNode(revertedNode);
    deployment.runAdmin(SOURCE, "sink", "resume", SINK).assertSuccess();
    assertThat(deployment.runAdmin(SOURCE, "upgrade", "finalize", "--yes").errors())
        .contains("upgrade " + revertedNode.name());
    deployment.assertNodesRunning();

    deployment.runLocal("node", "kill", revertedNode.name());
    nextBuild.startNode(deployment, revertedNode.name());
    assertThat(deployment.runAdmin(SOURCE, "upgrade", "finalize").errors()).contains("--yes");
    deployment.runAdmin(SOURCE, "upgrade", "finalize", "--yes").assertSuccess();
    for (String site : SITES) {
      awaitCondition()
          .until(
              () ->
                  deployment.getSiteStatus(site).required("cluster_version").asInt()
                      == NextBuild.CLUSTER_VERSION);
    }
    load.awaitWrites(200);

    deployment.runLocal("node", "kill", revertedNode.name());
    assertThat(deployment.tryLocal("node", "start", revertedNode.name()).exitCode()).isNotZero();
    assertThat(Files.readString(revertedNode.getLogFile()))
        .contains("the site has cluster_version=" + NextBuild.CLUSTER_VERSION);
    nextBuild.startNode(deployment, revertedNode.name());
    load.awaitWrites(200);
    load.stop();
    deployment.assertConvergence(data);
  }
}
