package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.frontend.MemoryService.Submission;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.keyspace.Failure;
import io.headwater.record.Key;
import io.headwater.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of effects and replies, with operations that complete late, out of order or not. */
class PipeliningTest {
  private final TestServer server = new TestServer();
  private final MemoryService service = server.service;
  private WireClient client;

  @BeforeEach
  void connectClient() throws IOException {
    service.holding = true;
    client = server.connectClient();
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void runsIndependentCommandsConcurrentlyAndRepliesInOrder() throws IOException {
    client.sendCommands("INCRBY a 1", "GET b", "PING", "INCRBY c 3");
    Stream.generate(service::takeSubmission)
        .limit(3)
        .toList()
        .reversed()
        .forEach(service::completeSubmission);
    assertThat(client.readReplies(4)).containsExactly(":1", "$-1", "+PONG", ":3");
  }

  @Test
  void submitsOneBatchPerPartition() throws IOException {
    service.holding = false;
    client.callCommands(
        IntStream.range(0, 50).mapToObj(index -> "GET " + index).toArray(String[]::new));
    assertThat(service.submitCallCount).hasValue(TestServer.PARTITION_COUNT);
  }

  @Test
  void submitsCommandsBehindAnUnfinishedWriteAsWrites() throws IOException {
    Submission write = sendAndTake("SET a 1");
    Submission read = sendAndTake("GET a");
    assertThat(read.write()).isTrue();
    List.of(write, read).forEach(service::completeSubmission);
    assertThat(client.readReplies(2)).containsExactly("+OK", "$1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GETSET a 1", "GET a"})
  void holdsCommandsBehindAnUnfinishedRead(String command) throws IOException {
    Submission read = sendAndTake("GET a");
    client.sendCommands(command, "INCR b");
    Submission independent = service.takeSubmission();
    assertThat(independent.operation().getKeys()).hasToString("[b]");
    assertThat(service.heldSubmissions).isEmpty();
    service.holding = false;
    List.of(independent, read).forEach(service::completeSubmission);
    assertThat(client.readReplies(3)).containsExactly("$-1", "$-1", ":1");
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_LEADER", "UNAVAILABLE", "OVERLOADED", "LOADING"})
  void retriesARefusedWriteBeforeItsSuccessor(Failure failure) throws IOException {
    Submission first = sendAndTake("APPEND a x");
    Submission second = sendAndTake("APPEND a y");
    service.holding = false;
    service.executeWithoutEffect(first);
    first.operation().onFailure(failure);
    service.completeSubmission(second);
    assertThat(client.readReplies(2)).containsExactly(":1", ":2");
    assertThat(client.callCommands("GET a")).containsExactly("$xy");
  }

  @Test
  void doesNotRetryAWriteAfterItsSuccessorTookEffect() throws IOException {
    Submission first = sendAndTake("APPEND a x");
    Submission second = sendAndTake("APPEND a y");
    service.holding = false;
    service.executeWithoutEffect(first);
    service.completeSubmission(second);
    first.operation().onFailure(Failure.NOT_LEADER);
    assertThat(client.readReplies(2)).containsExactly("-" + ClientErrors.OVERTAKEN_ERROR, ":1");
    assertThat(client.callCommands("GET a")).containsExactly("$y");
  }

  @ParameterizedTest
  @CsvSource({"SET a 2, -TRYAGAIN", "SET {a}b 2, -TRYAGAIN", "GET a, -TRYAGAIN", "GET {a}b, $-1"})
  void refusesWhatDependsOnARefusedWrite(String command, String expectedReply) throws IOException {
    Submission first = sendAndTake("SET a 1");
    server.clockOffsetNanos.addAndGet(Duration.ofSeconds(3).toNanos());
    client.sendCommands(command);
    if (command.startsWith("SET")) {
      // The first write has stalled the partition.
      await().until(() -> server.metrics.getCount(Counter.HELD_COMMANDS) > 0);
    } else {
      service.takeSubmission().operation().onFailure(Failure.OVERLOADED);
    }
    service.holding = false;
    first.operation().onFailure(Failure.OVERLOADED);

    List<String> replies = client.readReplies(2);
    assertThat(replies.getFirst()).startsWith("-TRYAGAIN");
    assertThat(replies.getLast()).startsWith(expectedReply);
    assertThat(client.callCommands("GET a", "SET a 3")).containsExactly("$-1", "+OK");
  }

  @ParameterizedTest
  @CsvSource({"DEL a, -TRYAGAIN", "DEL {a}b, :0"})
  void refusesAWriteOfTheKeyOfARefusedRead(String command, String expectedReply)
      throws IOException {
    Submission read = sendAndTake("GET a");
    server.clockOffsetNanos.addAndGet(Duration.ofSeconds(3).toNanos());
    client.sendCommands(command, "GET c");
    service.completeSubmission(service.takeSubmission());
    service.holding = false;
    read.operation().onFailure(Failure.OVERLOADED);

    List<String> replies = client.readReplies(2);
    assertThat(replies.getFirst()).startsWith("-TRYAGAIN");
    assertThat(replies.getLast()).startsWith(expectedReply);
  }

  @Test
  void keepsARefusalWhileItsPipelinePauses() throws IOException {
    Submission first = sendAndTake("SET a 1");
    service.holding = false;
    first.operation().onFailure(Failure.SOURCE_UNREACHABLE);
    assertThat(client.readReplies(1).getFirst()).startsWith("-TRYAGAIN");

    // The node cannot tell whether the client had read that reply.
    List<String> replies = client.callCommands("SET a 2");

    ExpectedFailure.assertStillFails(
        870, "+OK", () -> assertThat(replies.getFirst()).startsWith("-TRYAGAIN"));
  }

  @Test
  void keepsARefusalWhileItsPipelineArrivesSlowly() throws IOException {
    String command = WireClient.encodeRequest(List.of("SET", "a", "1"));
    client.sendBytes(command + command.substring(0, 6));
    Submission first = service.takeSubmission();
    service.holding = false;
    first.operation().onFailure(Failure.SOURCE_UNREACHABLE);
    String error = client.readReplies(1).getFirst();

    for (int step = 0; step < 10; step++) {
      server.clockOffsetNanos.addAndGet(Duration.ofMillis(250).toNanos());
      client.sendBytes(command.substring(6) + command.substring(0, 6));
      assertThat(client.readReplies(1)).as("step=%d", step).containsExactly(error);
    }
  }

  @Test
  void refusesTheUnparsedRestOfAPipelineWithARefusedWrite() throws IOException {
    String rest = WireClient.encodeRequest(List.of("SET", "a", "2"));
    client.sendBytes(WireClient.encodeRequest(List.of("SET", "a", "1")) + rest.substring(0, 6));
    Submission first = service.takeSubmission();
    service.holding = false;
    first.operation().onFailure(Failure.SOURCE_UNREACHABLE);
    String error = client.readReplies(1).getFirst();

    client.sendBytes(rest.substring(6));

    assertThat(error).startsWith("-TRYAGAIN");
    assertThat(client.readReplies(1)).containsExactly(error);
    server.clockOffsetNanos.addAndGet(Duration.ofMillis(20).toNanos());
    assertThat(client.callCommands("GET a", "SET a 3")).containsExactly("$-1", "+OK");
  }

  @ParameterizedTest
  @CsvSource({
    "UNKNOWN_OUTCOME, ERR unknown outcome",
    "DISK_FULL, ERR disk full",
    "READ_ONLY, READONLY",
    "TOO_LARGE, ERR write exceeds"
  })
  void reportsAFinalFailureForTheWriteAndRetriesTheRead(Failure failure, String error)
      throws IOException {
    Submission batch = sendAndTake("INCR a", "GET a");
    service.holding = false;
    batch.operation().onFailure(failure);
    assertThat(client.readReply().toString()).startsWith("-" + error);
    assertThat(client.readReplies(1)).containsExactly("$-1");
  }

  @Test
  void runsADeleteThatSharedABatchWithAWriteToAFullDisk() throws IOException {
    sendAndTake("SET a 1", "DEL a").operation().onFailure(Failure.DISK_FULL);
    Submission write = service.takeSubmission();
    service.holding = false;
    write.operation().onFailure(Failure.DISK_FULL);

    assertThat(client.readReplies(2))
        .containsExactly("-ERR disk full: the write was refused", ":0");
  }

  @ParameterizedTest
  @CsvSource({
    "NO_REPLICAS, SET {a}1 x, SET {a}2 x, +OK",
    "UNCONFIRMED_READ, GET {a}1, GET {a}2, $-1"
  })
  void failsOnlyTheCommandOfASynchronousKey(
      Failure failure, String first, String second, String secondReply) throws IOException {
    sendAndTake(first, second).operation().onFailure(failure);
    Submission isolated = service.takeSubmission();
    service.holding = false;
    isolated.operation().onFailure(failure);

    assertThat(client.readReply().toString()).startsWith("-NOREPLICAS");
    assertThat(client.readReplies(1)).containsExactly(secondReply);
  }

  /** Every batch with a write of key 1 is refused, until that write has reached its timeout. */
  @ParameterizedTest
  @CsvSource({
    "REPLICAS_CATCHING_UP, SET {a}2 x, +OK, -NOREPLICAS",
    "REPLICAS_CATCHING_UP, GET {a}2, $-1, -NOREPLICAS",
    "NO_LEASE, GET {a}2, $-1, -CLUSTERDOWN"
  })
  void repeatedRefusalFailsOnlyItsOwnCommand(
      Failure failure, String command, String reply, String error) throws IOException {
    var refusedKey = new Key("{a}1".getBytes(StandardCharsets.US_ASCII));
    long answeredCount = server.metrics.getCount(Counter.COMMANDS) + 3;
    client.sendCommands(command, "SET {a}1 x", command);

    while (server.metrics.getCount(Counter.COMMANDS) < answeredCount) {
      Submission submission = service.heldSubmissions.poll();
      if (submission == null) {
        Thread.onSpinWait();
      } else if (submission.operation().getKeys().contains(refusedKey)) {
        submission.operation().onFailure(failure);
      } else {
        service.completeSubmission(submission);
      }
    }

    List<String> replies = client.readReplies(3);
    assertThat(replies.get(1)).startsWith(error);
    assertThat(List.of(replies.getFirst(), replies.getLast())).containsOnly(reply);
  }

  @Test
  void keepsTheOrderOfEachKeyUnderRandomRefusals() throws IOException {
    Random random = new Random(7);
    int[] counters = new int[5];
    for (int round = 0; round < 20; round++) {
      List<String> expected = new ArrayList<>();
      long answeredCount = server.metrics.getCount(Counter.COMMANDS) + 100;
      while (server.metrics.getCount(Counter.COMMANDS) < answeredCount) {
        int key = random.nextInt(counters.length);
        if (expected.size() < 100) {
          boolean write = counters[key] == 0 || random.nextBoolean();
          client.sendCommands((write ? "INCR " : "GET ") + key);
          expected.add(write ? ":" + ++counters[key] : "$" + counters[key]);
        }
        Submission submission = random.nextInt(3) == 0 ? service.heldSubmissions.poll() : null;
        if (submission != null && random.nextInt(8) == 0) {
          submission.operation().onFailure(Failure.NOT_LEADER);
        } else if (submission != null) {
          service.completeSubmission(submission);
        }
      }
      assertThat(client.readReplies(100)).as("round=%d", round).isEqualTo(expected);
    }
    assertThat(server.metrics.getCount(Counter.HELD_COMMANDS)).isPositive();
  }

  @Test
  void abortsATransactionWhoseWatchedKeyAnotherClientWroteOrThatExpired() throws IOException {
    service.holding = false;
    client.callCommands("WATCH a");
    server.connectClient().callCommands("SET a 1 PX 100");
    assertThat(client.callCommands("MULTI", "SET a 2", "EXEC", "GET a", "WATCH a"))
        .endsWith("*-1", "$1", "+OK");
    service.timeMillis.addAndGet(100);
    assertThat(client.callCommands("MULTI", "SET a 2", "EXEC", "GET a")).endsWith("*-1", "$-1");
  }

  @Test
  void abortsATransactionPipelinedBehindAFailedWatch() throws IOException {
    service.holding = false;
    assertThat(client.callCommands("WATCH a b", "MULTI", "SET a 1", "EXEC", "GET a"))
        .endsWith("*-1", "$-1");
  }

  @Test
  void executesATransactionOnAnotherSlotAfterThePipelineOfAFailedWatch() throws IOException {
    service.holding = false;
    assertThat(client.callCommands("WATCH a b", "GET a").getFirst()).startsWith("-CROSSSLOT");
    assertThat(client.callCommands("MULTI", "SET c 1", "EXEC", "GET c")).endsWith("$1");
  }

  @Test
  void answersEverythingSentBeforeTheClientClosedItsOutput() throws IOException {
    Submission write = sendAndTake("SET a 1", "DBSIZE", "GET a");
    client.socket.shutdownOutput();
    service.holding = false;
    service.completeSubmission(write);
    assertThat(client.readReplies(3)).containsExactly("+OK", ":1", "$1");
    assertThat(client.isClosedByServer()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "QUIT, +OK",
    "*x, -ERR Protocol error: invalid multibulk length",
    "POST / HTTP/1.1, -ERR Protocol error: HTTP request on the client port"
  })
  void runsNothingAfterARequestThatEndsTheConnection(String line, String reply) throws IOException {
    service.holding = false;
    client.sendBytes("SET a 1\r\n" + line + "\r\nSET a 2\r\n");
    assertThat(client.readReplies(2)).containsExactly("+OK", reply);
    assertThat(client.isClosedByServer()).isTrue();
    assertThat(server.connectClient().callCommands("GET a")).containsExactly("$1");
  }

  @Test
  void recordsLatenciesOfReadsAndWritesSeparately() throws IOException {
    service.holding = false;
    client.callCommands("SET a 1", "GET a", "GET b", "PING");
    await().until(() -> server.metrics.getReadLatencies().getTotalHistogram().getTotalCount() == 2);
    await()
        .until(() -> server.metrics.getWriteLatencies().getTotalHistogram().getTotalCount() == 1);
    await().until(() -> server.metrics.getReadLatencies().getRecentP99Micros() == 0);
  }

  private Submission sendAndTake(String... commands) throws IOException {
    client.sendCommands(commands);
    return service.takeSubmission();
  }
}
