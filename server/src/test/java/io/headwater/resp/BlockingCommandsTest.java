package io.headwater.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void redirectsAWaitingClientAfterALeaderChange() throws IOException {
    WireClient consumer = startConsumer("BLPOP q 0");
    server.setLeaders(false, _ -> 1);

    assertThat(consumer.readReply().text()).startsWith("MOVED ");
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
