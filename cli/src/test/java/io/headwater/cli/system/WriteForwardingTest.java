package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.sync.RedisAdvancedClusterCommands;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestReporter;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** Client libraries with their default settings at sinks that forward writes. */
class WriteForwardingTest {
  private static final String SINK = "site-b";
  private static final String FORWARDING = "--set=clients.forward_writes=true";

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  /** Increments a counter that no other client writes, and checks every reply. */
  private static final class CounterWriter {
    private final RedisAdvancedClusterCommands<String, String> commands;
    private final String key;
    private final AtomicLong value = new AtomicLong();
    private final Queue<String> errors = new ConcurrentLinkedQueue<>();
    private final AtomicLong longestPauseNanos = new AtomicLong();
    private final CompletableFuture<Void> result;
    private volatile boolean stopping;

    CounterWriter(RedisAdvancedClusterCommands<String, String> commands, String key) {
      this.commands = commands;
      this.key = key;
      this.result = CompletableFuture.runAsync(this::incrementCounter, Thread::startVirtualThread);
    }

    void awaitIncrements() {
      long expectedValue = value.get() + 5;
      awaitCondition().until(() -> result.isDone() || value.get() >= expectedValue);
      result.getNow(null);
    }

    void stopWriting() {
      stopping = true;
      result.join();
    }

    private void incrementCounter() {
      long lastSuccessNanos = System.nanoTime();
      int unknownCount = 0;
      while (!stopping) {
        try {
          long reply = commands.incr(key);
          assertThat(reply).as(key).isBetween(value.get() + 1, value.get() + 1 + unknownCount);
          longestPauseNanos.accumulateAndGet(System.nanoTime() - lastSuccessNanos, Math::max);
          lastSuccessNanos = System.nanoTime();
          value.set(reply);
          unknownCount = 0;
          assertThat(commands.get(key)).as(key).isEqualTo(Long.toString(reply));
        } catch (RedisCommandExecutionException error) {
          assertThat(error).hasMessageMatching("(TRYAGAIN|CLUSTERDOWN|ERR unknown outcome).*");
          errors.add(error.getMessage());
          unknownCount += error.getMessage().startsWith("ERR") ? 1 : 0;
          LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
      }
    }
  }

  @Test
  void lettuceCountsExactlyThroughTwoSwitchoversAndAPromotion(TestReporter reporter)
      throws IOException {
    // The timeouts are long, so that the absence of errors does not depend on the machine's load.
    deployment.start(
        3, 1, FORWARDING, "--set=clients.hold_timeout=30s", "--set=clients.forward_timeout=30s");
    List<CounterWriter> sourceWriters = startWriters(SOURCE);
    List<CounterWriter> sinkWriters =
        Stream.of(startWriters(SINK), startWriters("site-c")).flatMap(List::stream).toList();
    List<CounterWriter> writers =
        Stream.concat(sourceWriters.stream(), sinkWriters.stream()).toList();
    Jedis connection = connectJedis(SOURCE);
    long connectionId = connection.clientId();
    awaitIncrements(writers);

    deployment.runAdmin(SOURCE, "switchover", "--to", SINK, "--yes").assertSuccess();
    reporter.publishEntry("pause in the first switchover", awaitIncrements(writers).toString());
    deployment.runAdmin(SINK, "switchover", "--to", SOURCE, "--yes").assertSuccess();
    reporter.publishEntry("pause in the second switchover", awaitIncrements(writers).toString());
    assertThat(writers).flatMap(writer -> writer.errors).isEmpty();
    assertThat(connection.clientId()).isEqualTo(connectionId);

    sourceWriters.forEach(CounterWriter::stopWriting);
    deployment.runOnSite("kill", SOURCE);
    deployment.runAdmin(SINK, "promote", "--yes").assertSuccess();
    reporter.publishEntry("pause in the promotion", awaitIncrements(sinkWriters).toString());
    for (CounterWriter writer : sinkWriters) {
      writer.stopWriting();
      assertThat(deployment.getClient(SINK).readValue(writer.key))
          .isEqualTo(writer.value.toString());
    }
  }

  @Test
  void jedisWritesAtASinkAndLearnsOfACut() throws IOException {
    deployment.start(2, 1, FORWARDING, "--set=clients.forward_timeout=30s");
    Jedis sink = connectJedis(SINK);
    Jedis source = connectJedis(SOURCE);
    String large = "x".repeat(2 << 20);
    sink.set("large", large);
    assertThat(sink.setGet("large", large + "y")).isEqualTo(large);
    assertThat(source.strlen("large")).isEqualTo(large.length() + 1);

    try (var pipeline = sink.pipelined()) {
      List<Object> expected = new ArrayList<>();
      for (long count = 1; count <= 500; count++) {
        pipeline.incr("{t}n");
        pipeline.get("{t}n");
        expected.addAll(List.of(count, Long.toString(count)));
      }
      assertThat(pipeline.syncAndReturnAll()).isEqualTo(expected);
    }

    sink.watch("{t}n");
    assertThat(transferOne(sink)).containsExactly(499L, 1L);
    sink.watch("{t}n");
    source.incr("{t}n");
    assertThat(transferOne(sink)).isNull();
    assertThat(sink.waitReplicas(1, 0)).isOne();

    // Only the sink has the script, which also writes a key that it does not declare.
    String digest =
        sink.scriptLoad("redis.call('SET', '{t}copy', ARGV[1]) return redis.call('INCR', KEYS[1])");
    try (var pipeline = sink.pipelined()) {
      pipeline.evalsha(digest, 1, "{t}calls", "first");
      pipeline.evalsha(digest, 1, "{t}calls", "second");
      assertThat(pipeline.syncAndReturnAll()).containsExactly(1L, 2L);
    }
    assertThat(sink.get("{t}copy")).isEqualTo("second");

    deployment.runLocal("link", "cut");
    assertThatThrownBy(() -> sink.incr("unknown"))
        .hasMessageMatching("(ERR unknown outcome|TRYAGAIN).*");
    assertThatThrownBy(() -> sink.incr("refused"))
        .hasMessageStartingWith("TRYAGAIN The write did not take effect");
    deployment.runLocal("link", "heal");
    awaitCondition()
        .ignoreException(JedisDataException.class)
        .until(() -> sink.incr("{refused}later") > 0);
    assertThat(source.get("refused")).isNull();
  }

  @Test
  void sinkWithoutForwardingNamesItsSourceAndConfirmsWrites() throws IOException {
    deployment.start(2, 1);
    Jedis sink = connectJedis(SINK);
    Jedis source = connectJedis(SOURCE);
    source.set("key", "1");
    assertThat(source.waitReplicas(1, 0)).isOne();
    assertThat(sink.get("key")).isEqualTo("1");
    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(sink.info("replication"))
                    .containsPattern(
                        "source_site:site-a\r\nepoch:1\r\nlag_seconds:\\d+\\.\\d{3}\r\n"));
    assertThatThrownBy(() -> sink.set("key", "2"))
        .hasMessageMatching("READONLY .* source_site=site-a epoch=1 lag_seconds=\\d+\\.\\d{3}");

    deployment.runLocal("link", "cut");
    source.set("key", "3");
    assertThat(source.waitReplicas(1, 700)).isZero();
  }

  private static List<Object> transferOne(Jedis client) {
    try (var transaction = client.multi()) {
      transaction.decr("{t}n");
      transaction.incr("{t}m");
      return transaction.exec();
    }
  }

  private List<CounterWriter> startWriters(String site) throws IOException {
    var commands =
        deployment
            .registerResource(RedisClusterClient.create("redis://" + getAddress(site)))
            .connect()
            .sync();
    return IntStream.range(0, 4)
        .mapToObj(index -> new CounterWriter(commands, site + ":" + index))
        .toList();
  }

  /** Returns the longest time between two increments of a counter since the previous call. */
  private static Duration awaitIncrements(List<CounterWriter> writers) {
    writers.forEach(CounterWriter::awaitIncrements);
    return Duration.ofNanos(
        writers.stream()
            .mapToLong(writer -> writer.longestPauseNanos.getAndSet(0))
            .max()
            .orElseThrow());
  }

  private Jedis connectJedis(String site) throws IOException {
    var config =
        DefaultJedisClientConfig.builder().timeoutMillis((int) TestDeployment.TIMEOUT.toMillis());
    return deployment.registerResource(
        new Jedis(HostAndPort.from(getAddress(site)), config.build()));
  }

  private String getAddress(String site) throws IOException {
    return deployment.getLocalDeployment().getClientAddresses(site).getFirst();
  }
}
