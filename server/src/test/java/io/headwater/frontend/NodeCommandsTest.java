package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.frontend.commands.SlowLog;
import io.headwater.keyspace.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that concern all keys or all connections of a node. */
class NodeCommandsTest {
  private final TestServer server = new TestServer();
  private final WireClient client;

  NodeCommandsTest() throws IOException {
    client = server.connectClient();
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void listsCountsAndDeletesKeysOfSeveralPages() throws IOException {
    List<String> keys = writeKeys("{a}", 12_000);
    writeKeys("other", 100);

    assertThat(Set.copyOf(client.callCommand("KEYS {a}*").getTexts()).equals(Set.copyOf(keys)))
        .isTrue();
    assertThat(client.callCommand("KEYS *").elements()).hasSize(12_100);
    assertThat(client.callCommand("INFO keyspace").text())
        .isEqualTo("# Keyspace\r\ndb0:keys=12100,expires=0,avg_ttl=0\r\n");
    assertThat(
            Set.copyOf(
                client.callCommands(Collections.nCopies(50, "RANDOMKEY").toArray(String[]::new))))
        .hasSizeGreaterThan(5);
    assertThat(client.callCommands("FLUSHALL", "DBSIZE")).containsExactly("+OK", ":0");
  }

  @Test
  void keysCoversAPartitionUntilTheConnectionKnowsItsNewLeader() throws IOException {
    server.peersAnswerScans = true;
    WireClient idleClient = server.connectClient();
    idleClient.callCommand("SET a 1");
    server.setLeaders(false, _ -> 1);
    WireClient laterClient = server.connectClient();
    await()
        .until(
            () -> {
              server.clockOffsetNanos.addAndGet(Duration.ofMinutes(12).toNanos());
              return laterClient.callCommand("KEYS *").elements().isEmpty();
            });

    assertThat(idleClient.callCommand("KEYS *").getTexts()).containsExactly("a");
    idleClient.callCommand("CLUSTER SLOTS");
    assertThat(idleClient.callCommand("KEYS *").elements()).isEmpty();
  }

  /** The client may have dropped that node by a refresh on another connection. */
  @Test
  void keysCoversAPartitionWhoseLeaderWasAbsentSinceTheConnectionLastSawIt() throws IOException {
    server.peersAnswerScans = true;
    client.callCommand("SET a 1");
    server.setLeaders(false, partition -> partition == 0 ? 1 : 0);
    WireClient idleClient = server.connectClient();
    idleClient.callCommand("KEYS *");
    server.setLeaders(false, _ -> 0, 1);
    idleClient.callCommand("KEYS *");
    server.setLeaders(false, _ -> 1);
    await()
        .until(
            () -> {
              server.clockOffsetNanos.addAndGet(Duration.ofMinutes(12).toNanos());
              client.callCommand("CLUSTER SLOTS");
              return client.callCommand("KEYS *").elements().isEmpty();
            });

    assertThat(idleClient.callCommand("KEYS *").getTexts()).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SCAN 0", "KEYS *", "RANDOMKEY"})
  void scanReportsAnUnconfirmedSynchronousKey(String command) throws IOException {
    server.service.holding = true;
    client.sendCommands(command);

    server.service.takeSubmission().operation().onFailure(Failure.UNCONFIRMED_READ);

    assertThat(client.readReply().toString()).startsWith("-NOREPLICAS");
  }

  /** The expected errors are those of Valkey 9.1. */
  @Test
  void slotStatsRejectsInvalidArguments() throws IOException {
    assertThat(
            client.callCommands(
                "CLUSTER SLOT-STATS ORDERBY x",
                "CLUSTER SLOT-STATS ORDERBY key-count LIMIT 0",
                "CLUSTER SLOT-STATS ORDERBY key-count LIMIT",
                "CLUSTER SLOT-STATS ORDERBY key-count ASC DESC",
                "CLUSTER SLOT-STATS SLOTSRANGE 5 4",
                "CLUSTER SLOT-STATS SLOTSRANGE 1 16384",
                "CLUSTER SLOT-STATS SLOTSRANGE 1"))
        .containsExactly(
            "-ERR Unrecognized sort metric for ORDERBY.",
            "-ERR Limit has to lie in between 1 and 16384 (maximum number of slots).",
            "-ERR syntax error",
            "-ERR Multiple filters of the same type are disallowed.",
            "-ERR Start slot number 5 is greater than end slot number 4",
            "-ERR Invalid or out of range slot",
            "-ERR unknown subcommand or wrong number of arguments for 'slot-stats'. Try CLUSTER HELP.");
  }

  @Test
  void randomKeyPassesABoundedNumberOfQuarantinedKeys() throws IOException {
    server.service.quarantinesScannedKeys = true;
    writeKeys("{a}", 100);
    assertThat(client.callCommands("RANDOMKEY")).containsExactly("$-1");

    writeKeys("{a}", 70_000);

    assertThat(client.callCommands("RANDOMKEY").getFirst()).startsWith("-DIVERGED");
  }

  @Test
  void reportsExpiringKeysInTheFieldsOfValkey() throws IOException {
    client.callCommands("SET a 1 PX 10000", "SET b 1 PX 30000", "SET c 1");

    assertThat(client.callCommand("INFO keyspace").text())
        .endsWith("db0:keys=3,expires=2,avg_ttl=20000\r\n");
  }

  @Test
  void answersInfoWhilePartitionsAreStalled() throws IOException {
    client.callCommand("SET a 1");
    server.service.holding = true;

    assertThat(client.callCommand("INFO").text()).contains("db0:keys=1,expires=0,avg_ttl=0");
  }

  @Test
  void failsHealthChecksOnlyWhileTheSiteIsLoading() throws IOException {
    server.service.loading = true;
    assertThat(client.callCommand("PING").toString()).startsWith("-LOADING");
    assertThat(client.callCommand("INFO persistence").text()).contains("loading:1");
    assertThat(client.callCommand("CLUSTER INFO").text()).contains("cluster_state:fail");
    assertThat(server.connectClient().callCommands("SUBSCRIBE a", "PING")).endsWith("*[$pong, $]");

    server.service.loading = false;
    assertThat(client.callCommand("PING")).hasToString("+PONG");
    assertThat(client.callCommand("INFO persistence").text()).contains("loading:0");
    assertThat(client.callCommand("CLUSTER INFO").text()).contains("cluster_state:ok");
  }

  @Test
  void repeatsAFlushWhileTheSourceAwaitsItsSinks() throws IOException {
    writeKeys("key", 10);
    server.service.holding = true;
    client.sendCommands("FLUSHALL");
    MemoryService.Submission firstWrite = server.service.takeSubmission();
    await().until(() -> server.service.heldSubmissions.size() == TestServer.PARTITION_COUNT - 1);
    server.service.holding = false;

    firstWrite.operation().onFailure(Failure.AWAITING_SINKS);
    server.service.heldSubmissions.forEach(server.service::completeSubmission);

    assertThat(client.readReply()).hasToString("+OK");
    assertThat(client.callCommand("DBSIZE")).hasToString(":0");
  }

  @Test
  void listsTheClientsThatMatchAFilter() throws IOException {
    server.connectClient().callCommand("CLIENT SETNAME other");

    assertThat(client.callCommand("CLIENT LIST").text()).hasLineCount(2);
    assertThat(client.callCommand("CLIENT LIST TYPE normal NAME other").text())
        .hasLineCount(1)
        .contains("name=other");
    assertThat(client.callCommand("CLIENT LIST TYPE")).hasToString("-ERR syntax error");
  }

  @Test
  void refusesAKeyListAboveTheLimit() throws IOException {
    writeKeys("k".repeat(60_000), 600);

    assertThat(client.callCommand("KEYS *").text()).endsWith("limit of 33554432 bytes; use SCAN");
    await().until(() -> server.metrics.getMemoryBytes() == 0);
  }

  @Test
  void refusesAFlushAtASink() throws IOException {
    writeKeys("key", 1);
    server.setLeaders(true, _ -> 0);

    assertThat(client.callCommand("FLUSHALL").text()).startsWith("READONLY");
    assertThat(client.callCommand("DBSIZE")).hasToString(":1");
  }

  @Test
  void reportsAnIncompleteFlush() throws IOException {
    server.service.holding = true;
    client.sendCommands("FLUSHALL");
    server.service.takeSubmission().operation().onFailure(Failure.UNAVAILABLE);
    // Each other partition submits the record of the flush, a scan and a write.
    for (int index = 0; index < 3 * (TestServer.PARTITION_COUNT - 1); index++) {
      server.service.completeSubmission(server.service.takeSubmission());
    }

    assertThat(client.readReply().text()).startsWith("ERR the flush is incomplete: partition 0");
  }

  @Test
  void logsASlowCommandWithAbbreviatedArguments() throws Exception {
    client.callCommand("CLIENT SETNAME game");
    server.service.holding = true;
    client.sendCommands("RPUSH list " + "x".repeat(130) + " y".repeat(40));
    MemoryService.Submission write = server.service.takeSubmission();
    TimeUnit.MICROSECONDS.sleep(SlowLog.THRESHOLD_MICROS);
    server.service.completeSubmission(write);
    client.readReply();

    WireClient.Reply entry = client.callCommand("SLOWLOG GET").getElement(0);
    assertThat(Long.parseLong(entry.getElement(2).text()))
        .isGreaterThanOrEqualTo(SlowLog.THRESHOLD_MICROS);
    assertThat(entry.getElement(3).getTexts())
        .hasSize(32)
        .startsWith("RPUSH", "list", "x".repeat(128) + "... (2 more bytes)")
        .endsWith("... (12 more arguments)");
    assertThat(entry.getTexts()).endsWith("127.0.0.1:" + client.socket.getLocalPort(), "game");
    assertThat(client.callCommands("SLOWLOG LEN", "SLOWLOG RESET", "SLOWLOG LEN"))
        .containsExactly(":1", "+OK", ":0");
  }

  @Test
  void killsOnlyTheSelectedClients() throws IOException {
    WireClient subscriber = server.connectClient();
    subscriber.callCommand("SUBSCRIBE news");
    WireClient other = server.connectClient();
    String otherId = other.callCommand("CLIENT ID").text();

    assertThat(client.callCommand("CLIENT KILL TYPE pubsub")).hasToString(":1");
    assertThat(subscriber.isClosedByServer()).isTrue();
    assertThat(other.callCommand("CLIENT KILL ID " + otherId)).hasToString(":0");
    assertThat(client.callCommand("CLIENT KILL 127.0.0.1:" + other.socket.getLocalPort()))
        .hasToString("+OK");
    assertThat(other.isClosedByServer()).isTrue();
    assertThat(client.callCommand("CLIENT KILL USER default SKIPME no")).hasToString(":1");
    assertThat(client.isClosedByServer()).isTrue();
  }

  private List<String> writeKeys(String prefix, int keyCount) throws IOException {
    List<String> keys = IntStream.range(0, keyCount).mapToObj(index -> prefix + index).toList();
    client.callCommands(keys.stream().map(key -> "SET " + key + " 1").toArray(String[]::new));
    return keys;
  }
}
