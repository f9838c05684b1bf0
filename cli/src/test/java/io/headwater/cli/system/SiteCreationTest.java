package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.AdminClient;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SiteCreationTest {
  private static final String SINK = "site-b";

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void emptySitesAnswerLoadingAndOnlyAForcedResetDiscardsTheLastCopy() throws IOException {
    deployment.start(2, 1, "--cut", "--rtt-ms=2", "--set=cluster.partition_count=2");
    assertThat(deployment.getClient(SOURCE).sendCommand("SET", "key", "value").join().error())
        .isEmpty();
    assertLoading(SINK);
    deployment.runLocal("link", "heal");
    deployment.runLocal("up");
    assertThat(deployment.getClient(SINK).readValue("key")).isEqualTo("value");

    deployment.runOnSite("kill", SOURCE);
    Files.move(
        getNode(SOURCE).getDataDirectory(), deployment.getScratchDirectory().resolve("lost"));
    deployment.tryLocal("up").assertError(1, "the site is empty");
    assertLoading(SOURCE);
    assertThat(deployment.runAdmin(SOURCE, "status").output()).contains("promote a sink");
    deployment.runAdmin(SOURCE, "create").assertError(1, "site-b holds 1 keys");

    deployment.runAdmin(SOURCE, "create", "--force").assertSuccess();
    String counts = "site-b holds 1 keys and this source holds 0";
    deployment.runAdmin(SOURCE, "sink", "reset", SINK).assertError(2, counts, "--yes");
    deployment.runAdmin(SOURCE, "sink", "reset", SINK, "--yes").assertError(1, counts, "--force");
    assertThat(deployment.getClient(SINK).readValue("key")).isEqualTo("value");
    deployment.runAdmin(SOURCE, "sink", "reset", SINK, "--yes", "--force").assertSuccess();
    deployment.awaitSinkState(SINK, "streaming");
    assertThat(deployment.getClient(SINK).readAllData()).isEmpty();
  }

  private void assertLoading(String site) throws IOException {
    SiteClient client = deployment.getClient(site);
    var address = client.getNodes().getFirst();
    awaitCondition().until(() -> client.sendToNode(address, "TIME").join().error().isEmpty());
    for (String command : List.of("GET key", "PING", "DBSIZE", "SCAN 0")) {
      assertThat(client.sendToNode(address, command.split(" ")).join().error())
          .as(command)
          .startsWith("LOADING");
    }
    assertThat(new AdminClient(getNode(site).getAdminAddress()).isReady()).isFalse();
  }

  private LocalNode getNode(String site) throws IOException {
    return deployment.getLocalDeployment().getNodes(site).getFirst();
  }
}
