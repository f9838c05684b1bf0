package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.config.ClientLimits;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LimitsTest {
  private static final int MIB = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private TestServer server;
  private WireClient client;

  private void startServer(ClientLimits limits) throws IOException {
    server = new TestServer(limits);
    client = server.connectClient();
  }

  private void startSmallServer(Duration stallTimeout) throws IOException {
    startServer(
        new ClientLimits(
            3,
            4 * MIB,
            100,
            50,
            2 * MIB,
            6 * MIB,
            Duration.ofMillis(200),
            stallTimeout,
            false,
            TIMEOUT));
  }

  @AfterEach
  void checkThatAllMemoryIsReleased() throws IOException {
    server.close();
    assertThat(server.metrics.getMemoryBytes()).isZero();
  }

  @Test
  void enforcesTheKeyAndValueLimitsWithoutChangingData() throws IOException {
    startServer(ClientLimits.createDefault());
    String value = "v".repeat(Records.MAX_PAYLOAD_BYTES);
    String key = "k".repeat(Key.MAX_BYTES);
    String valueError = "-ERR value of 16777217 bytes exceeds the limit of 16777216 bytes";
    assertThat(
            client.callCommands(
                "SET " + key + " 1",
                "SET k" + key + " 1",
                "SET a " + value,
                "SET a v" + value,
                "APPEND a v",
                "SETRANGE a 16777216 v",
                "STRLEN a"))
        .containsExactly(
            "+OK",
            "-ERR key of 65537 bytes exceeds the limit of 65536 bytes",
            "+OK",
            valueError,
            valueError,
            valueError,
            ":16777216");
    assertThat(client.callCommand("MGET a a a a a").text()).startsWith("ERR reply of");
    assertThat(client.callCommand("GET a").text().equals(value)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "HSET a %s 1, HLEN a",
    "RPUSH a %s, LLEN a",
    "SADD a %s, SCARD a",
    "ZADD a 1 %s, ZCARD a"
  })
  void enforcesTheValueLimitOnEachEntryOfACollection(String addCommand, String countCommand)
      throws IOException {
    startServer(ClientLimits.createDefault());
    client.callCommand(addCommand.formatted("x".repeat(7 * MIB)));
    client.callCommand(addCommand.formatted("y".repeat(7 * MIB)));
    client.callCommand(addCommand.formatted("z".repeat(9 * MIB)));
    assertThat(client.callCommand(addCommand.formatted("w".repeat(16 * MIB))).text())
        .startsWith("ERR value of");
    assertThat(client.callCommands(countCommand)).containsExactly(":3");
  }

  @Test
  void failsAWholeTransactionWhoseWritesExceedTheLimit() throws IOException {
    startServer(ClientLimits.createDefault());
    client.callCommand("MULTI");
    for (int index = 0; index < 5; index++) {
      client.callCommand("SETRANGE {a}" + index + " 16000000 x");
    }
    assertThat(client.callCommand("EXEC").text()).startsWith("ERR write of");
    assertThat(client.callCommands("DBSIZE")).containsExactly(":0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MGET {a}1 {a}1 {a}1 {a}1 {a}1",
        "SETRANGE {a}1 17000000 x",
        "EVAL string.rep(('a'):rep(1e5),1e6) 1 {a}1",
        "EVAL repeat(tostring)(1)until(false) 1 {a}1"
      })
  void failsAWholeTransactionIfOneCommandExceedsALimit(String command) throws IOException {
    startServer(ClientLimits.createDefault());
    client.callCommand("SETRANGE {a}1 16000000 x");

    List<String> replies = client.callCommands("MULTI", command, "DEL {a}1", "EXEC");

    assertThat(replies.getLast()).startsWith("-ERR").contains("exceeds");
    assertThat(client.callCommands("EXISTS {a}1")).containsExactly(":1");
  }

  @Test
  void scriptCannotCatchTheLimitOfOneCommand() throws IOException {
    startServer(ClientLimits.createDefault());
    client.callCommand("SETRANGE a 16000000 x");
    String script = "redis.pcall('MGET', 'a', 'a', 'a', 'a', 'a') return redis.call('DEL', 'a')";

    assertThat(client.callWithArguments("EVAL", script, "1", "a")).startsWith("-ERR reply of");
    assertThat(client.callCommands("EXISTS a")).containsExactly(":1");
  }

  @ParameterizedTest
  @CsvSource({"20000, +OK, :20000", "20001, -ERR write exceeds the limit of 20000 keys, :0"})
  void limitsTheKeysOfOneWrite(int keyCount, String reply, String size) throws IOException {
    startServer(ClientLimits.createDefault());
    String command =
        IntStream.range(0, keyCount)
            .mapToObj(index -> " {a}" + index + " x")
            .collect(Collectors.joining("", "MSET", ""));

    assertThat(client.callCommands(command, "DBSIZE")).containsExactly(reply, size);
  }

  @Test
  void rejectsAnOversizedValueBeforeItsBytesArrive() throws IOException {
    startSmallServer(TIMEOUT);
    client.sendBytes("*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1000000000\r\n");
    assertThat(client.readReply().text()).startsWith("ERR value of 1000000000 bytes");
  }

  @Test
  void rejectsOversizedRequestsAndTransactions() throws IOException {
    startSmallServer(TIMEOUT);
    String value = "v".repeat(3 * MIB / 2);
    assertThat(client.callCommand("DEL" + " a".repeat(100)).text())
        .isEqualTo("ERR request of 101 arguments exceeds the limit of 100 arguments");
    assertThat(client.callCommand("MSET" + (" a " + value).repeat(3)).text())
        .startsWith("ERR request of");
    List<String> replies =
        client.callCommands(
            "MULTI", "SET a " + value, "SET a " + value, "SET a " + value, "EXEC", "GET a");
    assertThat(replies.get(3)).startsWith("-ERR transaction of");
    assertThat(replies)
        .endsWith("-EXECABORT Transaction discarded because of previous errors.", "$-1");
  }

  @Test
  void rejectsConnectionsAboveTheLimit() throws IOException {
    startSmallServer(TIMEOUT);
    client.callCommand("PING");
    server.connectClient().callCommand("PING");
    server.connectClient().callCommand("PING");
    try (WireClient rejected = server.connectClient()) {
      assertThat(rejected.callCommands("PING"))
          .containsExactly("-ERR max number of clients reached");
    }
    client.close();
    await().until(() -> server.metrics.getConnectionCount() == 2);
    assertThat(server.connectClient().callCommands("PING")).containsExactly("+PONG");
  }

  @Test
  void stopsParsingAtThePendingRequestLimit() throws IOException {
    startSmallServer(TIMEOUT);
    server.service.holding = true;
    client.sendCommands(
        IntStream.range(0, 200).mapToObj(index -> "INCR " + index).toArray(String[]::new));
    await().during(Duration.ofMillis(200)).until(() -> server.service.heldSubmissions.size() == 50);
    server.service.holding = false;
    server.service.heldSubmissions.forEach(server.service::completeSubmission);
    assertThat(client.readReplies(200)).containsOnly(":1");
  }

  @Test
  void boundsTheRepliesOfAClientThatReadsLateAndKeepsTheirOrder() throws IOException {
    startSmallServer(TIMEOUT);
    client.callCommand("SETRANGE a " + MIB + " x");
    for (int index = 0; index < 60; index++) {
      client.sendCommands("GET a", "APPEND a x");
    }
    await().until(() -> server.metrics.getCount(Counter.HELD_COMMANDS) > 0);
    await().during(Duration.ofMillis(500)).until(() -> server.metrics.getMemoryBytes() < 3 * MIB);
    assertThat(server.connectClient().callCommands("INCR b")).containsExactly(":1");
    for (int index = 1; index <= 60; index++) {
      assertThat(client.readReply().text().length()).isEqualTo(MIB + index);
      assertThat(client.readReplies(1)).containsExactly(":" + (MIB + index + 1));
    }
  }

  @Test
  void refusesLargeCommandsButServesSmallOnesWhenTheTotalIsExhausted() throws IOException {
    startSmallServer(TIMEOUT);
    client.callCommand("SETRANGE a " + 3 * MIB + " x");
    WireClient other = server.connectClient();
    other.sendBytes("*2\r\n$4\r\nECHO\r\n$4000000\r\n");
    await().until(() -> server.metrics.getMemoryBytes() > 3 * MIB);
    String error = "-" + ClientErrors.MEMORY_ERROR;
    assertThat(client.callCommands("SET b " + "v".repeat(3 * MIB), "GETDEL a", "EXISTS {a}b"))
        .containsExactly(error, error, ":0");
    server.clockOffsetNanos.addAndGet(Duration.ofMillis(20).toNanos());
    assertThat(client.callCommands("EXISTS a")).containsExactly(":1");
    other.close();
    await().until(() -> server.metrics.getMemoryBytes() == 0);
    assertThat(client.callCommand("GETDEL a").text().length()).isEqualTo(3 * MIB + 1);
  }

  @Test
  void refusesTheWritesBehindOneThatHadNoMemoryForItsArguments() throws IOException {
    startSmallServer(TIMEOUT);
    client.callCommand("SETRANGE a " + 3 * MIB + " x");
    server.connectClient().sendBytes("*2\r\n$4\r\nECHO\r\n$4000000\r\n");
    await().until(() -> server.metrics.getMemoryBytes() > 3 * MIB);
    String error = "-" + ClientErrors.MEMORY_ERROR;

    assertThat(client.callCommands("SET a " + "v".repeat(3 * MIB), "DEL a"))
        .containsExactly(error, error);
  }

  @Test
  void timeInAQueueDoesNotCountAsAWaitForMemory() throws IOException {
    startServer(
        new ClientLimits(
            10, 4 * MIB, 100, 50, 2 * MIB, 6 * MIB, TIMEOUT, Duration.ofHours(1), false, TIMEOUT));
    client.callCommand("SETRANGE a " + 3 * MIB + " x");
    WireClient other = server.connectClient();
    other.sendBytes("*2\r\n$4\r\nECHO\r\n$4000000\r\n");
    await().until(() -> server.metrics.getMemoryBytes() > 3 * MIB);
    server.service.holding = true;
    client.sendCommands("GET a");
    MemoryService.Submission read = server.service.takeSubmission();
    server.service.holding = false;
    server.clockOffsetNanos.addAndGet(2 * TIMEOUT.toNanos());

    server.service.completeSubmission(read);
    await().until(() -> server.metrics.getCount(Counter.HELD_COMMANDS) > 0);
    other.close();

    assertThat(client.readReply().text().length()).isEqualTo(3 * MIB + 1);
  }

  @Test
  void countsMediumRequestsOfManyConnectionsTowardTheTotal() throws IOException {
    startServer(
        new ClientLimits(
            1000, MIB, 100, 50, MIB, 2 * MIB, Duration.ofMillis(200), TIMEOUT, false, TIMEOUT));
    String header = "*2\r\n$4\r\nECHO\r\n$60000\r\n";
    for (int index = 0; index < 100; index++) {
      server.connectClient().sendBytes(header);
    }
    await().until(() -> server.metrics.getMemoryBytes() > 2 * MIB / 8 * 5);
    client.sendBytes(header);
    assertThat(client.readReply().text()).isEqualTo(ClientErrors.MEMORY_ERROR);
    assertThat(server.connectClient().callCommands("INCR a")).containsExactly(":1");
  }

  @Test
  void closesClientsThatStopReadingOrStopInALargeRequest() throws IOException {
    startSmallServer(Duration.ofMillis(300));
    client.callCommand("SETRANGE a " + MIB + " x");
    server.connectClient().sendBytes("GET a\r\n".repeat(200));
    server.connectClient().sendBytes("*1\r\n$1000000\r\n");
    await().until(() -> server.metrics.getCount(Counter.CONNECTIONS_STALLED) == 2);
    assertThat(client.callCommands("EXISTS a")).containsExactly(":1");
  }
}
