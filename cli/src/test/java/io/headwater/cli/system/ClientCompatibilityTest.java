package io.headwater.cli.system;

import static io.headwater.cli.system.ExpectedData.createKeys;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.local.LocalNode;
import io.lettuce.core.ReadFrom;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisReadOnlyException;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.cluster.models.partitions.ClusterPartitionParser;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode.NodeFlag;
import io.lettuce.core.models.command.CommandDetailParser;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.exceptions.JedisDataException;

/** Unmodified cluster clients, with default options, on a real source and sink. */
class ClientCompatibilityTest {
  private static final String SINK = "site-b";
  private static final List<String> KEYS = createKeys("key", 200);

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  private List<LocalNode> sourceNodes;
  private LocalNode sinkNode;

  @Test
  void lettuceWorksThroughEveryNodeAndSurvivesTheLossOfOne() throws IOException {
    startSites();
    for (LocalNode node : sourceNodes) {
      var connection = connectLettuce(node);
      assertThat(connection.getPartitions())
          .map(RedisClusterNode::getNodeId)
          .hasSize(3)
          .doesNotHaveDuplicates();
      assertThat(connection.getPartitions())
          .filteredOn(entry -> entry.is(NodeFlag.MYSELF))
          .hasSize(1);
      KEYS.forEach(key -> assertThat(connection.sync().set(key, key)).isEqualTo("OK"));
    }
    var sourceConnection = connectLettuce(sourceNodes.getFirst());
    var source = sourceConnection.sync();
    assertThat(source.mget(KEYS.toArray(String[]::new)))
        .map(entry -> entry.getValue())
        .isEqualTo(KEYS);
    assertThat(ScanIterator.scan(source).stream()).hasSameElementsAs(KEYS);
    awaitCondition().untilAsserted(() -> assertThat(source.dbsize()).isEqualTo(KEYS.size()));
    assertThat(CommandDetailParser.parse(source.commandInfo("mset")).getFirst().getKeyStepCount())
        .isEqualTo(2);

    var sink = connectLettuce(sinkNode);
    sink.setReadFrom(ReadFrom.REPLICA_PREFERRED);
    awaitValues(sink.sync()::get);
    assertThatThrownBy(() -> sink.sync().set("refused", "1"))
        .isInstanceOf(RedisReadOnlyException.class);

    deployment.runLocal("node", "kill", sourceNodes.getFirst().name());
    // A command sent to the killed node waits for this timeout, which is 60 s by default.
    sourceConnection.setTimeout(Duration.ofSeconds(5));
    for (String key : KEYS) {
      assertThat(
              awaitCondition()
                  .ignoreExceptionsInstanceOf(RedisException.class)
                  .until(() -> source.get(key), Objects::nonNull))
          .isEqualTo(key);
    }
  }

  @Test
  void jedisWorksOnBothSitesAndSurvivesTheLossOfANode() throws IOException {
    startSites();
    var source = connectJedis(sourceNodes.getFirst());
    try (var pipeline = source.pipelined()) {
      var replies = KEYS.stream().map(key -> pipeline.set("{pipeline}" + key, key)).toList();
      pipeline.sync();
      assertThat(replies).map(reply -> reply.get()).containsOnly("OK");
    }
    KEYS.forEach(key -> source.set(key, key));
    assertThat(source.get("absent")).isNull();
    assertThat(source.hset("profile", Map.of("name", "Ada"))).isEqualTo(1);
    assertThat(source.hgetAll("profile")).isEqualTo(Map.of("name", "Ada"));
    assertThat(source.zincrby("ranking", 1.5, "Ada")).isEqualTo(1.5);

    var sink = connectJedis(sinkNode);
    awaitValues(sink::get);
    assertThatThrownBy(() -> sink.set("refused", "1"))
        .isInstanceOf(JedisDataException.class)
        .hasMessageStartingWith("READONLY");

    deployment.runLocal("node", "kill", sourceNodes.getFirst().name());
    awaitValues(source::get);
  }

  /** Known from Dragonfly and Memorystore: a wrong port, and wrong types in CLUSTER SHARDS. */
  @Test
  void allNodesAgreeOnTheOwnersAndClientPortsInEveryView() throws IOException {
    startSites();
    List<Jedis> clients = new ArrayList<>();
    for (LocalNode node : sourceNodes) {
      for (RedisProtocol protocol : List.of(RedisProtocol.RESP2, RedisProtocol.RESP3)) {
        var config = DefaultJedisClientConfig.builder().protocol(protocol).build();
        clients.add(
            deployment.registerResource(
                new Jedis(HostAndPort.from(node.getClientAddress()), config)));
      }
    }
    awaitCondition()
        .untilAsserted(
            () -> {
              List<String> owners = readOwnersFromShards(clients.getFirst());
              assertThat(Set.copyOf(owners))
                  .containsExactlyInAnyOrderElementsOf(
                      sourceNodes.stream().map(LocalNode::getClientAddress).toList());
              for (Jedis client : clients) {
                assertThat(readOwnersFromShards(client).equals(owners))
                    .as("CLUSTER SHARDS")
                    .isTrue();
                assertThat(readOwnersFromNodes(client).equals(owners)).as("CLUSTER NODES").isTrue();
              }
              int slot = (int) clients.getFirst().clusterKeySlot("key");
              for (int index = 0; index < clients.size(); index++) {
                Jedis client = clients.get(index);
                if (!sourceNodes.get(index / 2).getClientAddress().equals(owners.get(slot))) {
                  assertThatThrownBy(() -> client.get("key"))
                      .hasMessage("MOVED " + slot + " " + owners.get(slot));
                }
              }
            });

    connectJedis(sourceNodes.getFirst()).set("key", "value");
    for (Jedis client : clients) {
      client.readonly();
      assertThat(client.get("key")).isEqualTo("value");
    }
  }

  @Test
  void ioredisWorksOnBothSites() throws Exception {
    var node = ExternalProgram.findNodeJs(deployment.getScratchDirectory());
    startSites();
    assertThat(
            node.runProgram(
                ExternalProgram.NODE_PROJECT.resolve("ioredis-check.js").toString(),
                sourceNodes.getFirst().getClientAddress(),
                sinkNode.getClientAddress()))
        .isEqualTo("checked 200 keys\n");
  }

  @Test
  void valkeyCliAndBenchmarkWork() throws Exception {
    var cli = ExternalProgram.findProgram("valkey-cli", deployment.getScratchDirectory());
    var benchmark =
        ExternalProgram.findProgram("valkey-benchmark", deployment.getScratchDirectory());
    startSites();
    String sinkPort = Integer.toString(sinkNode.clientPort());
    for (LocalNode node : sourceNodes) {
      assertThat(cli.runProgram("-c", "-p", Integer.toString(node.clientPort()), "INCR", "counter"))
          .isEqualTo(sourceNodes.indexOf(node) + 1 + "\n");
    }
    awaitCondition()
        .until(() -> cli.runProgram("-3", "-c", "-p", sinkPort, "GET", "counter"), "3\n"::equals);
    assertThat(cli.runProgram("-c", "-p", sinkPort, "DEL", "counter")).startsWith("READONLY");
    assertThat(cli.runProgram("--cluster", "check", sourceNodes.getFirst().getClientAddress()))
        .contains("[OK] All nodes agree about slots configuration", "[OK] All 16384 slots covered");

    // Known from Kvrocks: a warning for each node, because CONFIG GET failed.
    assertThat(
            benchmark.runProgram(
                "--cluster",
                "-p",
                Integer.toString(sourceNodes.getFirst().clientPort()),
                "-n",
                "2000",
                "-q",
                "-t",
                "ping,set,get,incr,lpush,rpush,lpop,rpop,sadd,hset,spop,zadd,zpopmin,lrange_100,mset"))
        .contains("Cluster has 3", "MSET")
        .doesNotContainIgnoringCase("warn", "error");
    // In cluster mode the benchmark ignores error replies, so the nodes' counters are checked.
    for (LocalNode node : sourceNodes) {
      assertThat(cli.runProgram("-p", Integer.toString(node.clientPort()), "INFO", "stats"))
          .containsPattern("total_key_writes:\\d{3,}")
          .containsPattern("total_error_replies:\\d\\s");
    }
  }

  /**
   * Starts a source and a sink, and waits until all source nodes show the same balanced leaders.
   */
  private void startSites() throws IOException {
    deployment.start(2, 3, "--set=cluster.partition_count=6");
    sourceNodes = deployment.getLocalDeployment().getNodes(SOURCE);
    sinkNode = deployment.getLocalDeployment().getNodes(SINK).getFirst();
    deployment.awaitBalancedLeaders(2);
  }

  private StatefulRedisClusterConnection<String, String> connectLettuce(LocalNode node) {
    return deployment
        .registerResource(RedisClusterClient.create("redis://" + node.getClientAddress()))
        .connect();
  }

  private redis.clients.jedis.RedisClusterClient connectJedis(LocalNode node) {
    return deployment.registerResource(
        redis.clients.jedis.RedisClusterClient.create(HostAndPort.from(node.getClientAddress())));
  }

  /** Waits until each of {@link #KEYS} has its own name as its value. */
  private static void awaitValues(Function<String, String> reader) {
    awaitCondition()
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(KEYS).map(reader).isEqualTo(KEYS));
  }

  /** Returns the owner's address for each slot, and asserts that each slot has exactly one. */
  private static List<String> readOwnersFromShards(Jedis client) {
    Map<Long, String> owners = new TreeMap<>();
    for (var shard : client.clusterShards()) {
      var owner = shard.getNodes().getFirst();
      assertThat(shard.getNodes())
          .map(node -> node.getRole())
          .containsExactly("master", "replica", "replica");
      shard
          .getSlots()
          .forEach(
              range ->
                  addOwner(
                      owners, range.get(0), range.get(1), owner.getIp() + ":" + owner.getPort()));
    }
    assertThat(owners.size()).isEqualTo(16384);
    return List.copyOf(owners.values());
  }

  private static List<String> readOwnersFromNodes(Jedis client) {
    Map<Long, String> owners = new TreeMap<>();
    for (RedisClusterNode node : ClusterPartitionParser.parse(client.clusterNodes())) {
      node.getSlots()
          .forEach(
              slot ->
                  addOwner(
                      owners, slot, slot, node.getUri().getHost() + ":" + node.getUri().getPort()));
    }
    return List.copyOf(owners.values());
  }

  private static void addOwner(
      Map<Long, String> owners, long firstSlot, long lastSlot, String address) {
    for (long slot = firstSlot; slot <= lastSlot; slot++) {
      assertThat(owners.put(slot, address)).isNull();
    }
  }
}
