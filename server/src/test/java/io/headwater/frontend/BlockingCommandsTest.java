package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.config.ClientLimits;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.frontend.dispatch.RequestBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that wait. {@link ValkeyDifferentialTest} compares their immediate replies. */
class BlockingCommandsTest {
  private final TestServer server = new TestServer();
  private final WireClient producer;

  BlockingCommandsTest() throws IOException {
    producer = server.connectClient();
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void blockedPopFailsOnceItsSiteIsASink() throws IOException {
    WireClient worker = server.connectClient();
    worker.sendCommands("BLPOP jobs 0");
    // The second call follows the attempt that has found no element.
    await().until(() -> server.service.submitCallCount.get() >= 2);

    server.setLeaders(true, _ -> 0);

    assertThat(worker.readReply().toString()).startsWith("-READONLY");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "BLPOP {q}other q 0 | RPUSH q a b | *[$q, $a]",
        "BLMOVE q {q}other RIGHT LEFT 0 | EVAL redis.call('rpush','q','a','b') 1 {q}undeclared | $b",
        "BZMPOP 0 1 q MAX COUNT 5 | ZADD q 1 a | *[$q, *[*[$a, $1]]]"
      })
  void repliesOnceAKeyExistsAndThenRunsLaterCommands(
      String command, String write, String expectedReply) throws IOException {
    WireClient consumer = startConsumer(command, "PING");
    producer.callCommand(write);

    assertThat(consumer.readReplies(2)).containsExactly(expectedReply, "+PONG");
  }

  @Test
  void givesEachElementToExactlyOneConsumer() throws IOException {
    List<WireClient> consumers = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      consumers.add(startConsumer(Collections.nCopies(20, "BLPOP q 0").toArray(String[]::new)));
    }
    List<String> elements = IntStream.range(0, 200).mapToObj(Integer::toString).toList();
    for (String element : elements) {
      producer.callCommand("RPUSH q " + element);
    }

    List<String> received = new ArrayList<>();
    for (int index = 0; index < elements.size(); index++) {
      received.add(consumers.get(index % consumers.size()).readReply().getElement(1).text());
    }
    assertThat(received).containsExactlyInAnyOrderElementsOf(elements);
  }

  @Test
  void waitsForTheWholeTimeout() throws IOException {
    long startNanos = System.nanoTime();

    assertThat(producer.callCommand("BLPOP q 0.3")).hasToString("*-1");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(300));
  }

  @Test
  void popsNothingForAClientThatHasDisconnected() throws IOException {
    startConsumer("BLPOP q 0").close();
    WireClient resetConsumer = startConsumer("BLPOP q 0", "PING");
    resetConsumer.socket.setSoLinger(true, 0);
    resetConsumer.close();
    await().until(() -> server.metrics.getConnectionCount() == 1);

    assertThat(producer.callCommands("RPUSH q a", "BLPOP q 0")).containsExactly(":1", "*[$q, $a]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300_000})
  void discardsTheCommandsBehindThePopOfAClosedConnection(int valueBytes) throws IOException {
    startConsumer("BLPOP q 0", "SET a " + "x".repeat(valueBytes), "BLPOP q 0").close();
    await().until(() -> server.metrics.getConnectionCount() == 1);

    assertThat(producer.callCommands("EXISTS a")).containsExactly(":0");
    await().until(() -> server.metrics.getMemoryBytes() == 0);
  }

  @Test
  void runsALargePipelineBehindAPopInOrder() throws IOException {
    String append = "APPEND a " + "x".repeat(100_000);
    WireClient consumer = startConsumer("BLPOP q 0", append, "BLPOP q 0", append, append);
    producer.callCommand("RPUSH q a b");

    assertThat(consumer.readReplies(5))
        .containsExactly("*[$q, $a]", ":100000", "*[$q, $b]", ":200000", ":300000");
    await().until(() -> server.metrics.getMemoryBytes() == 0);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void failsAPopOnceTheInputBehindItExceedsTheConnectionMemory() throws IOException {
    WireClient consumer = startConsumer("BLPOP q 0");
    int writeCount = (int) (ClientLimits.createDefault().connectionMemoryBytes() >> 20) + 2;
    for (int index = 0; index < writeCount; index++) {
      consumer.sendCommands("SET a " + "x".repeat(1 << 20));
    }

    assertThat(consumer.readReply().text()).isEqualTo(ClientErrors.MEMORY_ERROR);
    assertThat(consumer.readReplies(writeCount)).containsOnly("+OK");
  }

  @Test
  void doesNotRetryAHeldPopAfterTheEndOfTheInput() throws IOException {
    server.setLeaders(false, _ -> TestServer.NO_LEADER);
    WireClient consumer = server.connectClient();
    consumer.sendCommands("BLPOP q 0");
    consumer.socket.shutdownOutput();

    assertThat(consumer.readReply().text()).endsWith("the connection is closing");
  }

  @Test
  void doesNotRunASubmittedPopAfterTheClose() throws IOException {
    producer.callCommand("RPUSH q a");
    server.service.holding = true;
    WireClient consumer = server.connectClient();
    consumer.sendCommands("BLPOP q 0");
    MemoryService.Submission attempt = server.service.takeSubmission();
    server.service.holding = false;
    producer.callCommand("CLIENT KILL ADDR 127.0.0.1:" + consumer.socket.getLocalPort());
    await().until(() -> server.metrics.getConnectionCount() == 1);
    server.service.completeSubmission(attempt);

    assertThat(producer.callCommands("LLEN q")).containsExactly(":1");
  }

  @Test
  void failsAPopWithoutATimeoutWhenTheNodeStops() throws IOException {
    WireClient consumer = startConsumer("BLPOP q 0");
    server.server.drainConnections();

    assertThat(consumer.readReply().toString()).startsWith("-TRYAGAIN");
  }

  @Test
  void wakesTheOldestWaiterOfAKeyThatAScriptDoesNotDeclare() throws IOException {
    server.service.holding = true;
    WireClient consumer = server.connectClient();
    consumer.sendCommands("BLPOP q 0");
    MemoryService.Submission attempt = server.service.takeSubmission();
    producer.sendCommands("MULTI", "EVAL redis.call('rpush','q','a') 1 {q}other", "EXEC");
    MemoryService.Submission push = server.service.takeSubmission();
    server.service.holding = false;
    List.of(attempt, push).forEach(server.service::completeSubmission);

    assertThat(((RequestBatch) push.operation()).getTask(0).getSignalledKeys())
        .map(Object::toString)
        .contains("q");
    assertThat(consumer.readReply()).hasToString("*[$q, $a]");
  }

  @Test
  void redirectsAWaitingClientAfterALeaderChange() throws IOException {
    WireClient consumer = startConsumer("BLPOP q 0");
    server.setLeaders(false, _ -> 1);

    assertThat(consumer.readReply().text()).startsWith("MOVED ");
  }

  @Test
  void endsTheWaitOfAConnectionWithAMovedWatch() throws IOException {
    WireClient consumer = startConsumer("WATCH q", "BLPOP q 0");
    consumer.readReply();
    server.setLeaders(false, _ -> 1);

    assertThat(consumer.readReply().text()).contains("the leader changed after WATCH");
    assertThat(consumer.callCommands("BLPOP q 0").getFirst()).startsWith("-ASK ");
  }

  /** Sends {@code commands}, and returns the client once the first attempt has found no element. */
  private WireClient startConsumer(String... commands) throws IOException {
    long writeCount = server.metrics.getCount(ClientMetrics.Counter.WRITES);
    WireClient consumer = server.connectClient();
    consumer.sendCommands(commands);
    await()
        .pollInterval(Duration.ofMillis(2))
        .until(() -> server.metrics.getCount(ClientMetrics.Counter.WRITES) > writeCount);
    return consumer;
  }
}
