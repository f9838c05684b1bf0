package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.config.ClientLimits;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Operation;
import io.headwater.record.Records;
import io.headwater.record.Version;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No error lets a transaction commit without the comparison that its client asked for. */
class WatchFailureTest {
  private static final String ABORTED = "*-1";
  private static final String COMMITTED = "*[+OK]";
  private static final ClientLimits SMALL_LIMITS = createSmallLimits(Duration.ofMinutes(1));

  private final TestServer server = new TestServer();
  private final WireClient client;

  WatchFailureTest() throws IOException {
    client = server.connectClient();
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  /** A large write cannot predict the versions of its deletes, because others overtake it. */
  @Test
  void watchThatDeletesAnExpiredKeyComparesWithItsOwnPosition() throws IOException {
    client.callCommand("SET a 1");
    server.service.holding = true;
    client.sendCommands("WATCH {a}expired");
    Operation watch = server.service.takeSubmission().operation();
    server.service.holding = false;
    server.service.executeWithoutEffect(new MemoryService.Submission(5, true, false, watch));
    server.connectClient().callCommand("DEL {a}expired");
    watch.setPosition(new Version(1, 2));
    watch.onSuccess();

    assertThat(client.readReply()).hasToString("+OK");
    assertThat(client.callCommands("MULTI", "INCR a", "EXEC")).endsWith("*[:2]");
  }

  @Test
  void abortsOneTransactionThatArrivesAfterItsWatchFailed() throws IOException {
    failWatch();
    client.callCommand("GET a");

    assertThat(runTransaction("SET a 1")).startsWith("-EXECABORT");
    assertThat(runTransaction("SET a 1")).isEqualTo(COMMITTED);
  }

  @Test
  void runsAnUnwatchedTransactionWithoutEffectAfterAFailedWatch() throws IOException {
    client.callCommand("SET a 1");
    failWatch();
    assertThat(runTransaction("EXISTS a")).isEqualTo("*[:1]");

    failWatch();
    assertThat(client.callCommands("MULTI", "GET a", "PUBLISH news 1", "EXEC").getLast())
        .startsWith("-EXECABORT");
  }

  @Test
  void keepsAWatchRegisteredUntilItsTransactionOrConnectionEnds() throws IOException {
    client.callCommands("WATCH a", "UNWATCH", "WATCH a", "MULTI", "SET b 1", "EXEC");
    client.callCommands("WATCH a", "MULTI", "SET a 1", "EXEC");
    assertThat(server.service.watchCount).hasValue(0);

    client.callCommands("WATCH a", "WATCH a {a}b", "MULTI", "SET a 1");
    server.service.holding = true;
    client.sendCommands("EXEC");
    MemoryService.Submission transaction = server.service.takeSubmission();
    server.service.holding = false;
    assertThat(server.service.watchCount).hasValue(2);
    server.service.completeSubmission(transaction);
    client.readReply();

    client.callCommand("WATCH a");
    assertThat(server.service.watchCount).hasValue(1);
    client.close();
    await().until(() -> server.service.watchCount.get() == 0);
  }

  @Test
  void commitsOnlyOnceEveryKeyOfAFailedWatchIsWatched() throws IOException {
    failWatch();
    client.callCommand("WATCH {a}other");
    assertThat(runTransaction("SET {a}other 1")).isEqualTo(ABORTED);

    failWatch();
    client.callCommand("WATCH a");
    assertThat(runTransaction("SET a 1")).isEqualTo(COMMITTED);
  }

  @Test
  void commitsOnAnotherSlotOrAfterUnwatch() throws IOException {
    failWatch();
    assertThat(runTransaction("SET b 1")).isEqualTo(COMMITTED);

    failWatch();
    client.callCommand("UNWATCH");
    assertThat(runTransaction("SET a 1")).isEqualTo(COMMITTED);
  }

  @Test
  void abortsATransactionAfterAWatchThatTheParserRefused() throws IOException {
    String key = "x".repeat(Records.MAX_PAYLOAD_BYTES + 1);
    assertThat(client.callWithArguments("WATCH", "a", key)).startsWith("-ERR");

    assertThat(runTransaction("SET a 1")).startsWith("-EXECABORT");
  }

  @Test
  void givesAWatchingTransactionNoErrorThatLibrariesRetry() throws IOException {
    client.callCommand("WATCH a");
    assertThat(failTransaction()).startsWith("EXECABORT").doesNotContain("TRYAGAIN");

    assertThat(failTransaction()).startsWith("TRYAGAIN");
  }

  @Test
  void givesAWatchingTransactionNoClusterDownError() throws IOException {
    client.callCommand("WATCH a");
    server.setLeaders(false, _ -> TestServer.NO_LEADER);

    assertThat(runTransaction("SET a 1")).startsWith("-EXECABORT").contains("No leader");
  }

  @ParameterizedTest
  @CsvSource({"WATCH a, -EXECABORT", "WATCH a b, -EXECABORT", "PING, -TRYAGAIN"})
  void givesAQueuedCommandARetriedErrorOnlyWithoutWatch(String command, String expectedCode)
      throws IOException {
    try (var smallServer = new TestServer(SMALL_LIMITS)) {
      WireClient sender = smallServer.connectClient();
      sender.callCommands(command, "MULTI");

      assertThat(sender.callWithArguments("SET", "a", "x".repeat(900_000)))
          .startsWith(expectedCode);
    }
  }

  @Test
  void abortsInsteadOfRedirectingOnAReadOnlyConnectionToTheFormerLeader() throws IOException {
    client.callCommands("READONLY", "WATCH a");
    server.setLeaders(false, _ -> 1);

    assertThat(client.callCommands("MULTI", "SET a 1", "EXEC"))
        .containsExactly("+OK", "+QUEUED", ABORTED);
  }

  @Test
  void abortsInsteadOfRedirectingATransactionAwayFromItsWatch() throws IOException {
    client.callCommand("WATCH a");
    server.setLeaders(false, _ -> 1);

    assertThat(client.callCommands("MULTI", "SET a 1", "EXEC", "WATCH a"))
        .containsExactly("+OK", "+QUEUED", ABORTED, "-MOVED 15495 127.0.0.1:1");
  }

  @Test
  void servesReadsAsAFollowerUntilTheTransactionOfAMovedWatchEnds() throws IOException {
    client.callCommands("SET a 1", "WATCH a");
    server.setLeaders(false, _ -> 1);

    assertThat(client.callCommands("GET a", "GET b", "WATCH {a}other"))
        .containsExactly("$1", "$-1", "+OK");
    assertThat(runTransaction("SET a 2")).isEqualTo(ABORTED);
    assertThat(client.callCommand("GET a").text()).startsWith("MOVED");
  }

  @ParameterizedTest
  @CsvSource({"SET a 1, 1, ASK", "SET b 1, 1, ASK", "BLPOP a 0, 1, ASK", "GET a, -1, TRYAGAIN"})
  void reportsAMovedWatchOnceInPlaceOfAnErrorThatRefreshesTheTopology(
      String command, int leaderId, String expectedCode) throws IOException {
    client.callCommand("WATCH a");
    server.setLeaders(false, _ -> leaderId);

    assertThat(client.callCommand(command).text()).startsWith("ERR").contains("WATCH");
    assertThat(client.callCommand(command).text()).startsWith(expectedCode);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void forgottenWatchOfAnotherSlotLetsNoTransactionBeRedirected(boolean watchesBeforeTheMove)
      throws IOException {
    client.callCommands("WATCH a", watchesBeforeTheMove ? "WATCH b" : "PING");
    server.setLeaders(false, _ -> 1);
    client.callCommand(watchesBeforeTheMove ? "PING" : "WATCH b");

    assertThat(client.callCommands("MULTI", "SET b 1")).containsExactly("+OK", "+QUEUED");
    assertThat(client.callCommand("EXEC").text()).startsWith("CROSSSLOT");
  }

  @Test
  void redirectsAReadBehindARedirectedWriteOfAMovedWatch() throws IOException {
    client.callCommand("WATCH a");
    server.setLeaders(false, _ -> 1);

    assertThat(client.callCommands("SET a 1", "GET a", "SET a 2", "GET a"))
        .endsWith("$-1", "-ASK 15495 127.0.0.1:1", "-ASK 15495 127.0.0.1:1");
    assertThat(runTransaction("SET a 3")).isEqualTo(ABORTED);
    assertThat(client.callCommand("SET a 3").text()).startsWith("MOVED");
  }

  @Test
  void reportsClusterDownToAForgottenWatchAfterTheStallTimeout() throws IOException {
    try (var smallServer = new TestServer(createSmallLimits(Duration.ofMillis(200)))) {
      WireClient sender = smallServer.connectClient();
      sender.callCommand("WATCH a");
      smallServer.setLeaders(false, _ -> TestServer.NO_LEADER);

      await().until(() -> sender.callCommand("GET a").text().startsWith("CLUSTERDOWN"));
    }
  }

  @Test
  void redirectsAWriteWhoseKeyWasWatchedAtAFollower() throws IOException {
    server.setLeaders(false, _ -> 1);

    assertThat(client.callCommands("READONLY", "WATCH a", "MULTI", "SET a 1"))
        .containsExactly("+OK", "+OK", "+OK", "-MOVED 15495 127.0.0.1:1");
  }

  @Test
  void givesNoRetriedErrorIfTheResultOfAQueryLacksMemory() throws IOException {
    try (var smallServer = new TestServer(SMALL_LIMITS)) {
      WireClient sender = smallServer.connectClient();
      sender.callCommands("WATCH a", "MULTI");
      for (int index = 0; index < 100; index++) {
        sender.callCommand("COMMAND");
      }

      assertThat(sender.callCommand("EXEC").text()).startsWith("EXECABORT").contains("memory");
    }
  }

  private static ClientLimits createSmallLimits(Duration stallTimeout) {
    return new ClientLimits(
        10,
        1 << 20,
        100,
        4096,
        1 << 18,
        1 << 19,
        Duration.ofMillis(50),
        stallTimeout,
        false,
        Duration.ofSeconds(5));
  }

  private String failTransaction() throws IOException {
    client.callCommands("MULTI", "SET a 1");
    server.service.holding = true;
    client.sendCommands("EXEC");
    server.service.takeSubmission().operation().onFailure(Failure.SOURCE_UNREACHABLE);
    server.service.holding = false;
    return client.readReply().text();
  }

  private void failWatch() throws IOException {
    server.setLeaders(false, _ -> 1);
    assertThat(client.callCommand("WATCH a").text()).startsWith("MOVED");
    server.setLeaders(false, _ -> 0);
  }

  private String runTransaction(String command) throws IOException {
    return client.callCommands("MULTI", command, "EXEC").getLast();
  }
}
