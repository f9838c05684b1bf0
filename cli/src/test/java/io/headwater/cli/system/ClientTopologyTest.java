package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.local.DeploymentStatus.ProcessState;
import io.headwater.local.LocalNode;
import io.lettuce.core.RedisException;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What stock clients see of a site whose leaders move. */
class ClientTopologyTest {
  private static final List<String> KEYS = createKeys("key", 500);

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  private SiteClient client;
  private LocalNode firstNode;

  @Test
  void scanOfAllNodesIsCompleteWhileARestartedNodeGetsItsPartitionsBack() throws IOException {
    startSite();
    new ExpectedData(client).writeKeys(KEYS, 10);
    List<InetSocketAddress> nodes = client.getNodes();

    // The other nodes are scanned first, and the restarted one before it leads again.
    List<String> scannedKeys = new ArrayList<>();
    nodes.stream().skip(1).forEach(node -> scannedKeys.addAll(scanUntilSuccess(node)));
    deployment.runLocal("node", "kill", firstNode.name());
    awaitCondition()
        .ignoreExceptions()
        .until(() -> countKeys(nodes.get(1)) + countKeys(nodes.get(2)) == KEYS.size());
    deployment.runLocal("node", "start", firstNode.name());
    List<String> restartedNodeKeys = scanUntilSuccess(nodes.getFirst());
    scannedKeys.addAll(restartedNodeKeys);
    assertThat(scannedKeys).hasSameElementsAs(KEYS);

    // The restarted node was scanned first, and the others after they have returned its partitions.
    awaitBalancedLeaders();
    nodes.stream().skip(1).forEach(node -> restartedNodeKeys.addAll(scanUntilSuccess(node)));
    assertThat(restartedNodeKeys).hasSameElementsAs(KEYS);
  }

  @Test
  void scansPartitionsWithoutALocalReplicaOnTheirLeaders() throws IOException {
    startSite("--set=cluster.replication_factor=1");
    new ExpectedData(client).writeKeys(KEYS, 10);

    deployment.restartNode(firstNode);

    assertThat(scanUntilSuccess(client.getNodes().getFirst()))
        .containsExactlyInAnyOrderElementsOf(KEYS);
  }

  @Test
  void glideAndNodeRedisSeeAllKeysWithAndWithoutReplicaReads() throws Exception {
    var nodeJs = ExternalProgram.findNodeJs(deployment.getScratchDirectory());
    startSite();

    assertThat(runScript(nodeJs, "topology-check.js")).isEqualTo("checked 1000 keys\n");
  }

  @Test
  void ioredisAndLettuceKeepWorkingThroughAGracefulRestart() throws Exception {
    var nodeJs = ExternalProgram.findNodeJs(deployment.getScratchDirectory());
    startSite();
    var lettuce = createLettuce().connect().sync();
    var ioredis = new FutureTask<>(() -> runScript(nodeJs, "ioredis-load.js"));
    Thread.ofPlatform().start(ioredis);
    deployment.registerResource(() -> ioredis.cancel(true));
    awaitCondition().until(() -> client.readValue("started") != null);

    ProcessHandle process =
        ProcessHandle.of(
                deployment.getLocalDeployment().getStatus().getNode(firstNode.name()).pid())
            .orElseThrow();
    process.destroy();
    // A command that Lettuce still sent to the stopped node would end with a timeout.
    while (deployment.getLocalDeployment().getStatus().getNode(firstNode.name()).state()
        == ProcessState.RUNNING) {
      KEYS.forEach(key -> lettuce.set(key, key));
    }
    assertThat(KEYS).map(lettuce::get).isEqualTo(KEYS);
    deployment.runLocal("node", "start", firstNode.name());
    awaitBalancedLeaders();
    lettuce.set("stop", "1");

    assertThat(ioredis.get()).isEqualTo("{}\n");
  }

  @Test
  void lettuceWithPeriodicRefreshLeavesAnIsolatedNode() throws IOException {
    startSite();
    RedisClusterClient cluster = createLettuce();
    var refresh =
        ClusterTopologyRefreshOptions.builder().enablePeriodicRefresh(Duration.ofMillis(200));
    cluster.setOptions(
        ClusterClientOptions.builder().topologyRefreshOptions(refresh.build()).build());
    var lettuce = cluster.connect().sync();

    deployment.runLocal("node", "isolate", firstNode.name());

    awaitCondition()
        .until(() -> readNodeLines(client.getNodes().getFirst()).getFirst().endsWith(" connected"));
    awaitCondition()
        .ignoreExceptionsInstanceOf(RedisException.class)
        .untilAsserted(() -> KEYS.forEach(lettuce::get));
    // Each refresh adopts the view of a random node, which may be the isolated one.
    for (int round = 0; round < 20; round++) {
      cluster.refreshPartitions();
      assertThat(KEYS.subList(0, 30)).map(key -> lettuce.set(key, key)).containsOnly("OK");
    }
  }

  private void startSite(String... options) throws IOException {
    deployment.start(1, 3, options);
    client = deployment.getClient(SOURCE);
    firstNode = deployment.getLocalDeployment().getNodes(SOURCE).getFirst();
    awaitBalancedLeaders();
  }

  private void awaitBalancedLeaders() {
    for (InetSocketAddress node : client.getNodes()) {
      awaitCondition()
          .ignoreException(IllegalStateException.class)
          .untilAsserted(
              () ->
                  assertThat(readNodeLines(node))
                      .allMatch(line -> line.matches(".* connected( \\S+){8}")));
    }
  }

  private List<String> readNodeLines(InetSocketAddress node) {
    return SiteClient.decodeValue(client.sendToNode(node, "CLUSTER", "NODES").join().getBytes())
        .lines()
        .toList();
  }

  private long countKeys(InetSocketAddress node) {
    return (Long) client.sendToNode(node, "DBSIZE").join().value();
  }

  private List<String> scanUntilSuccess(InetSocketAddress node) {
    return awaitCondition()
        .ignoreException(IllegalStateException.class)
        .until(() -> client.scanKeys(node), _ -> true);
  }

  private RedisClusterClient createLettuce() {
    return deployment.registerResource(
        RedisClusterClient.create("redis://" + firstNode.getClientAddress()));
  }

  private String runScript(ExternalProgram nodeJs, String name) throws Exception {
    return nodeJs.runProgram(
        ExternalProgram.NODE_PROJECT.resolve(name).toString(), firstNode.getClientAddress());
  }
}
