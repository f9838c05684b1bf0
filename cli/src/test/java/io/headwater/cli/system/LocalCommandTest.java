package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cli.system.WriteLoad.Mix;
import io.headwater.client.AdminClient;
import io.headwater.client.Reply;
import io.headwater.local.DeploymentStatus;
import io.headwater.local.DeploymentStatus.ProcessState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LocalCommandTest {
  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  @Test
  void restartsWithItsDataAndSettingsAndStartsOnlyStoppedNodes() throws IOException {
    deployment.start(2, 1, "--link-mbps=50", "--rtt-ms=20", "--set=cluster.partition_count=5");
    var data = new ExpectedData(deployment.getClient(SOURCE));
    data.writeKeys(createKeys("key", 200), 100);
    JsonNode site = deployment.tryLocal("status", "--json").parseJson().required("sites").get(0);
    JsonNode node = site.required("nodes").get(0);
    long pid = node.required("pid").asLong();
    assertThat(site.required("name").asText()).isEqualTo("site-a");
    assertThat(site.required("link_bytes_sent").asLong()).isPositive();
    assertThat(site.required("link_bytes_received").asLong()).isPositive();
    assertThat(node.required("name").asText()).isEqualTo("site-a-1");
    assertThat(node.required("state").asText()).isEqualTo("running");
    assertThat(ProcessHandle.of(pid)).isPresent();
    assertThat(Path.of(node.required("data_directory").asText())).isAbsolute().isDirectory();
    assertThat(new AdminClient(node.required("admin_address").asText()).isReady()).isTrue();
    assertThat(deployment.tryLocal("status").output())
        .contains(node.required("client_address").asText());

    deployment.runLocal("node", "kill", "site-b-1");
    deployment.runLocal("up");
    assertThat(getStatus().getNode("site-a-1").pid()).isEqualTo(pid);
    assertThat(getStatus().getNode("site-b-1").state()).isEqualTo(ProcessState.RUNNING);

    deployment.runLocal("node", "pause", "site-b-1");
    deployment.runLocal("down");
    assertAllStopped();
    deployment.tryLocal("up", "--nodes=3").assertError(2, "--nodes 1");
    deployment.tryLocal("up", "--set=cluster.partition_count=7").assertError(1, "partition_count");
    assertAllStopped();

    deployment.runLocal("up");
    assertThat(getStatus().link().linkMbps()).isEqualTo(50);
    deployment.assertConvergence(data);

    deployment.runLocal("down", "--delete");
    assertThat(deployment.getLocalDeployment().getDirectory()).doesNotExist();
  }

  @Test
  void cutsHealsAndChangesTheLink() throws IOException {
    deployment.start(3, 1);
    var data = new ExpectedData(deployment.getClient(SOURCE));

    deployment.runLocal("link", "cut", "--site=site-b", "--reset");
    deployment.runLocal("link", "cut", "--site=site-c");
    data.writeKeys(List.of("first"), 100);
    deployment.awaitSinkState("site-b", "disconnected");
    deployment.awaitSinkState("site-c", "disconnected");
    deployment.runLocal("link", "heal", "--site=site-b");
    awaitValue("site-b", "first");
    assertThat(deployment.getClient("site-c").readValue("first")).isNull();
    deployment.runLocal("link", "heal");
    deployment.assertConvergence(data);

    deployment.runLocal("link", "set", "--link-mbps=4", "--rtt-ms=10,1000");
    long startNanos = System.nanoTime();
    data.writeKeys(List.of("delayed"), 100);
    awaitValue("site-c", "delayed");
    assertThat(System.nanoTime() - startNanos).isGreaterThan(TimeUnit.MILLISECONDS.toNanos(500));
    startNanos = System.nanoTime();
    data.writeKeys(List.of("large"), 500_000);
    awaitValue("site-b", "large");
    awaitValue("site-c", "large");
    assertThat(System.nanoTime() - startNanos).isGreaterThan(TimeUnit.SECONDS.toNanos(2));

    deployment.runLocal("link", "cut");
    assertThat(getStatus().getSite(SOURCE).cut()).isEqualTo("silent");
    deployment.tryLocal("link", "cut", "--site=site-z").assertError(2, "site-z");
    deployment.tryLocal("link", "set", "--link-mbps=0").assertError(2, "link-mbps");
  }

  @Test
  void servesWithOneNodePausedOrIsolated() throws IOException {
    deployment.start(2, 3, "--set=cluster.partition_count=6");
    SiteClient source = deployment.getClient(SOURCE);
    var data = new ExpectedData(source);
    var load =
        deployment.registerResource(
            new WriteLoad(data, createKeys("load", 50_000), 100, 500, Mix.SETS_AND_DELETES));

    deployment.runLocal("node", "pause", "site-a-2");
    assertThat(getStatus().getNode("site-a-2").state()).isEqualTo(ProcessState.PAUSED);
    load.awaitWrites(500);
    deployment.runLocal("node", "resume", "site-a-2");
    assertThat(getStatus().getNode("site-a-2").state()).isEqualTo(ProcessState.RUNNING);
    load.awaitWrites(500);

    InetSocketAddress isolatedNode = source.getNodes().get(2);
    deployment.runLocal("node", "isolate", "site-a-3");
    assertThat(getStatus().getNode("site-a-3").isolated()).isTrue();
    assertThat(source.sendToNode(isolatedNode, "PING").join().getText()).isEqualTo("PONG");
    assertThat(
            SiteClient.sendPipelined(
                createKeys("load", 30), key -> source.sendToNode(isolatedNode, "GET", key)))
        .as("reads at the isolated node")
        .noneMatch(Reply::isSuccess);
    load.awaitWrites(500);
    deployment.runLocal("node", "reconnect", "site-a-3");
    awaitCondition()
        .until(() -> source.sendToNode(isolatedNode, "GET", "load:0").join().isSuccess());

    load.stop();
    deployment.assertConvergence(data);
    deployment.tryLocal("node", "kill", "site-a-1", "site-a-9").assertError(2, "site-a-9");
    assertThat(getStatus().getNode("site-a-1").state()).isEqualTo(ProcessState.RUNNING);
  }

  @Test
  void reportsInvalidOptionsAndLeavesNoDeployment() throws IOException {
    int basePort = deployment.reservePorts(3, 3);
    String portOption = "--base-port=" + basePort;

    deployment.tryLocal("status").assertError(1, "no deployment");
    deployment.tryLocal("up", portOption, "--nodes=0").assertError(2, "nodes=0");
    deployment.tryLocal("up", portOption, "--rtt-ms=fast").assertError(2, "--rtt-ms");
    deployment
        .tryLocal("up", portOption, "--set=replication.queue_bytes=1MiB")
        .assertError(1, "replication.queue_bytes");
    try (var socket = new ServerSocket(basePort + 5, 1, InetAddress.getLoopbackAddress())) {
      deployment
          .tryLocal("up", portOption)
          .assertError(1, "site-a-2", ":" + socket.getLocalPort(), "in use");
    }

    assertThat(deployment.getLocalDeployment().exists()).isFalse();
  }

  private void awaitValue(String site, String key) {
    awaitCondition().until(() -> deployment.getClient(site).readValue(key) != null);
  }

  private void assertAllStopped() throws IOException {
    DeploymentStatus status = getStatus();
    assertThat(status.link().state()).isEqualTo(ProcessState.STOPPED);
    assertThat(status.sites().stream().flatMap(site -> site.nodes().stream()))
        .allMatch(node -> node.state() == ProcessState.STOPPED);
  }

  private DeploymentStatus getStatus() throws IOException {
    return deployment.getLocalDeployment().getStatus();
  }
}
