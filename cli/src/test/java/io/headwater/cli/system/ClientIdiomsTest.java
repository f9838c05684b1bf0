package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.TIMEOUT;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.pubsub.RedisPubSubAdapter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.DynamicContainer;
import org.junit.jupiter.api.DynamicNode;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.Executable;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.params.SetParams;

/** The scripts, locks, caches and subscriptions of unmodified libraries, on one deployment. */
class ClientIdiomsTest {
  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  private String sourceAddress;
  private String sinkAddress;

  @TestFactory
  List<DynamicNode> librariesWorkWithDefaultOptions() throws IOException {
    deployment.start(
        2, 3, "--rtt-ms=2", "--set=cluster.partition_count=6", "--set=clients.forward_writes=true");
    deployment.awaitBalancedLeaders(2);
    sourceAddress = deployment.getLocalDeployment().getNodes(SOURCE).getFirst().getClientAddress();
    sinkAddress = deployment.getLocalDeployment().getNodes("site-b").getFirst().getClientAddress();
    return List.of(
        createSiteTests("source", sourceAddress),
        createSiteTests("sink", sinkAddress),
        createTest("replication of scripts", this::checkScriptReplication),
        createTest("slow script", this::checkSlowScript));
  }

  private DynamicNode createSiteTests(String siteRole, String address) {
    return DynamicContainer.dynamicContainer(
        siteRole,
        List.of(
            createTest("Lettuce", () -> checkLettuce(address)),
            createTest("Jedis", () -> checkJedis(address)),
            createTest("Spring Boot", () -> SpringIdioms.checkIdioms(address)),
            createTest("Redisson", () -> RedissonIdioms.checkIdioms(address)),
            createTest("ioredis", () -> checkNodeJsClient(address, "ioredis")),
            createTest("node-redis", () -> checkNodeJsClient(address, "node-redis")),
            createTest("GLIDE", () -> checkNodeJsClient(address, "glide")),
            createTest("redis-py", () -> checkRedisPy(address)),
            createTest("deletion of all keys", this::deleteAllKeys)));
  }

  private static DynamicTest createTest(String name, Executable check) {
    return DynamicTest.dynamicTest(name, () -> assertTimeoutPreemptively(TIMEOUT, check, name));
  }

  private static void checkLettuce(String address) {
    try (var client = RedisClusterClient.create("redis://" + address)) {
      var commands = client.connect().sync();
      String digest = commands.scriptLoad("return redis.call('incrby', KEYS[1], ARGV[1])");
      for (int index = 0; index < 20; index++) {
        String[] keys = {"lettuce:" + index};
        assertThat(commands.<Long>evalsha(digest, ScriptOutputType.INTEGER, keys, "2"))
            .isEqualTo(2);
      }
      assertThat(commands.keys("lettuce:*"))
          .hasSameElementsAs(IntStream.range(0, 20).mapToObj(index -> "lettuce:" + index).toList());

      var received = new CompletableFuture<String>();
      var subscriber = client.connectPubSub();
      subscriber.addListener(
          new RedisPubSubAdapter<>() {
            @Override
            public void message(String channel, String message) {
              received.complete(message);
            }
          });
      subscriber.sync().subscribe("lettuce");
      commands.publish("lettuce", "message");
      assertThat(received.join()).isEqualTo("message");
    }
  }

  private static void checkJedis(String address) {
    try (var client = connectJedis(address)) {
      List<String> keys = List.of("jedis:lock");
      String digest =
          client.scriptLoad(
              "return redis.call('get', KEYS[1]) == ARGV[1] and redis.call('del', KEYS[1]) or 0");
      assertThat(client.set("jedis:lock", "owner", SetParams.setParams().nx().ex(3600)))
          .isEqualTo("OK");
      assertThat(client.evalsha(digest, keys, List.of("other"))).isEqualTo(0L);
      assertThat(client.evalsha(digest, keys, List.of("owner"))).isEqualTo(1L);
      assertThat(client.exists("jedis:lock")).isFalse();
    }
  }

  /** Both scripts access a key that is not among their KEYS, and the amounts are random. */
  private void checkScriptReplication() {
    List<String> keys = List.of("{trade}1");
    String transfer =
        """
        local amount = math.random(1000)
        redis.call('decrby', KEYS[1], amount)
        redis.call('incrby', '{trade}2', amount)
        """;
    String sum = "return redis.call('get', KEYS[1]) + redis.call('get', '{trade}2')";
    try (var source = connectJedis(sourceAddress);
        var sink = connectJedis(sinkAddress)) {
      source.mset("{trade}1", "7", "{trade}2", "0");
      awaitCondition().ignoreExceptions().until(() -> sink.exists("{trade}1"));
      var transfers =
          CompletableFuture.runAsync(
              () -> IntStream.range(0, 200).forEach(_ -> source.eval(transfer, keys, List.of())));
      do {
        assertThat(source.evalReadonly(sum, keys, List.of())).isEqualTo(7L);
        assertThat(sink.evalReadonly(sum, keys, List.of())).isEqualTo(7L);
      } while (!transfers.isDone() || !source.get("{trade}2").equals(sink.get("{trade}2")));
      transfers.join();
      assertThat(Long.parseLong(sink.get("{trade}2"))).isGreaterThanOrEqualTo(200);
    }
  }

  /**
   * A write to another slot of the same partition starts after a slow script, and commits before
   * it. The script is not in {@code MULTI}, which would also leave the partition's thread between
   * two scripts.
   */
  private void checkSlowScript() {
    String script =
        """
    local run_count, time = redis.call('incr', KEYS[1]), redis.call('time')
    for _ = 1, ARGV[1] do end
    return {run_count, time[1] * 1e6 + time[2]}
    """;
    try (var client = connectJedis(sourceAddress)) {
      boolean overlapped = false;
      for (long runCount = 1; !overlapped; runCount++) {
        var slowCall =
            CompletableFuture.supplyAsync(() -> (List<?>) client.eval(script, 1, "a", "20000000"));
        long lastEarlierWriteMicros = 0;
        while (!slowCall.isDone()) {
          long startMicros = (Long) ((List<?>) client.eval(script, 1, "x", "0")).get(1);
          if (!Long.toString(runCount).equals(client.get("a"))) {
            lastEarlierWriteMicros = startMicros;
          }
        }
        List<?> result = slowCall.join();
        assertThat(result.getFirst()).isEqualTo(runCount);
        overlapped = lastEarlierWriteMicros > (Long) result.get(1);
      }
    }
  }

  private void checkNodeJsClient(String address, String clientName) throws Exception {
    String program = ExternalProgram.NODE_PROJECT.resolve("idioms-check.js").toString();
    assertThat(
            ExternalProgram.findNodeJs(deployment.getScratchDirectory())
                .runProgram(program, address, clientName))
        .isEqualTo("checked " + clientName + "\n");
  }

  private void checkRedisPy(String address) throws Exception {
    var python = ExternalProgram.findRedisPy(deployment.getScratchDirectory());
    assertThat(python.runProgram("src/test/python/idioms_check.py", address))
        .isEqualTo("checked redis-py\n");
  }

  /** Empties both sites for the next tests. */
  private void deleteAllKeys() {
    try (var sourceClient = RedisClusterClient.create("redis://" + sourceAddress);
        var sinkClient = RedisClusterClient.create("redis://" + sinkAddress)) {
      var source = sourceClient.connect().sync();
      var sink = sinkClient.connect().sync();
      assertThat(source.del(source.keys("*").toArray(String[]::new))).isPositive();
      awaitCondition().until(() -> sink.keys("*").isEmpty());
    }
  }

  private static redis.clients.jedis.RedisClusterClient connectJedis(String address) {
    return redis.clients.jedis.RedisClusterClient.create(HostAndPort.from(address));
  }
}
