package io.headwater.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.command.Arguments;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.command.TaskBatch;
import io.headwater.command.TaskCodec;
import io.headwater.config.ClientLimits;
import io.headwater.forwarding.Confirmation;
import io.headwater.forwarding.CrossSiteService;
import io.headwater.forwarding.ForwardedBatch;
import io.headwater.frontend.blocking.BlockedCommand;
import io.headwater.frontend.blocking.WaitCommand;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import io.headwater.record.Version;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client port of a sink that forwards writes, and {@code WAIT}. Key a is slot 15495. */
class ForwardingTest {
  private final TestServer server =
      new TestServer(
          new ClientLimits(
              10,
              1 << 20,
              100,
              4096,
              64 << 20,
              160 << 20,
              Duration.ofMinutes(1),
              Duration.ofMinutes(1),
              true,
              Duration.ofSeconds(5)));
  private final ScriptedCrossSiteService source = server.crossSite;
  private WireClient client;

  @BeforeEach
  void connectToSink() throws IOException {
    server.setLeaders(true, _ -> 0);
    client = server.connectClient();
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void forwardsWritesAndTheReadsBetweenThem() throws IOException {
    client.sendCommands("GET a", "SET a 1", "GET a", "INCR a", "GET a");
    ForwardedBatch batch = source.takeBatch();
    assertThat(batch.getTasks().getTaskCount()).isEqualTo(3);
    completeBatch(batch, 3, 0);
    assertThat(client.readReplies(5))
        .containsExactly("$-1", "+source", "+source", "+source", "$-1");
  }

  @Test
  void forwardsTheNextBatchOfASlotOnlyAfterThePreviousOne() throws IOException {
    client.sendCommands("INCR a");
    ForwardedBatch first = source.takeBatch();
    client.sendCommands("INCR a", "INCR b");
    ForwardedBatch otherSlot = source.takeBatch();
    assertThat(otherSlot.getTasks().getKeys()).singleElement().hasToString("b");
    assertThat(source.batches).isEmpty();

    first.onFailure(Failure.SOURCE_UNAVAILABLE);
    assertThat(source.takeBatch().getTasks().getTaskCount()).isEqualTo(2);
  }

  @Test
  void popReleasesItsReplyReservationWhenAnotherClientTakesTheElement() throws IOException {
    client.sendCommands("BLPOP a 0");
    completeBatch(source.takeBatch(), 0, 1 << 20);
    ForwardedBatch retry = source.takeBatch();
    assertThat(server.metrics.getMemoryBytes()).isGreaterThan(1 << 20);
    server.service.holding = true;

    completeWithoutElement(retry);

    server.service.takeSubmission();
    assertThat(server.metrics.getMemoryBytes()).isZero();
  }

  @Test
  void waitingPopsForwardOneAttemptPerElement() throws IOException {
    writeLocally("RPUSH a 1 2");
    ForwardedBatch attempt = startCountedAttempt();
    server.connectClient().sendCommands("BLPOP a 0");
    server.connectClient().sendCommands("BLPOP a 0");
    source.takeBatch();

    waitForPolls();
    assertThat(source.batches).isEmpty();

    completeBatch(attempt, 1, 0);
    source.takeBatch();
  }

  @Test
  void waitingPopsShareOneReadOfALargeRecordUntilAnAttemptFindsNoElement() throws IOException {
    writeLocally("RPUSH a " + "x".repeat(100_000));
    ForwardedBatch attempt = startCountedAttempt();
    int recordReadCount = server.service.recordReadCount.get();

    server.connectClient().sendCommands("BLPOP a 0");
    waitForPolls();
    assertThat(server.service.recordReadCount).hasValue(recordReadCount);

    completeWithoutElement(attempt);
    await().until(() -> server.service.recordReadCount.get() > recordReadCount);
  }

  @ParameterizedTest
  @CsvSource({"BLPOP a 0", "BLPOP a 0.001"})
  void recordSizeLimitsTheAttemptsInProgress(String command) throws IOException {
    writeLargePackedList();
    ForwardedBatch attempt = startCountedAttempt();
    server.connectClient().sendCommands(command);
    source.takeBatch();

    server.connectClient().sendCommands(command);
    waitForPolls();
    assertThat(source.batches).isEmpty();

    completeBatch(attempt, 1, 0);
    source.takeBatch();
  }

  @ParameterizedTest
  @CsvSource({"BLPOP a {a}small 0", "BLPOP a {a}absent 0", "BLPOP {a}absent a 0"})
  void recordSizeLimitsTheAttemptsOfAPopWithSeveralKeys(String command) throws IOException {
    writeLargePackedList();
    writeLocally("RPUSH {a}small 1");
    ForwardedBatch attempt = startCountedAttempt();
    startPop("BLPOP a 0");
    source.takeBatch();

    startPop(command);
    waitForPolls();
    assertThat(source.batches).isEmpty();

    completeBatch(attempt, 1, 0);
    source.takeBatch();
  }

  @Test
  void popsOfALargeRecordStartInTheOrderOfTheirArrival() throws IOException {
    writeLargePackedList();
    var _ = startCountedAttempt();
    startPop("BLPOP a 0");
    ForwardedBatch attempt = source.takeBatch();
    List<String> commands =
        IntStream.range(1, 4).mapToObj(count -> "BLMPOP 0 1 a LEFT COUNT " + count).toList();
    for (String command : commands) {
      startQueuedPop(command);
    }

    for (int expectedCount = 1; expectedCount <= commands.size(); expectedCount++) {
      startPop("BLMPOP 0 1 a LEFT COUNT 100");
      completeBatch(attempt, 1, 0);
      attempt = source.takeBatch();
      assertThat(attempt.getTasks().getTask(0).getArguments().getKeyword(6))
          .isEqualTo(Integer.toString(expectedCount));
    }
  }

  @Test
  void closedConnectionLeavesTheQueueOfALargeRecord() throws IOException {
    writeLargePackedList();
    ForwardedBatch attempt = startCountedAttempt();
    startPop("BLPOP a 0");
    source.takeBatch();
    WireClient closingConsumer = startQueuedPop("BLPOP a 0");
    WireClient consumer = startPop("BLPOP a 0");

    closingConsumer.close();
    await().until(() -> server.metrics.getConnectionCount() == 3);
    completeBatch(attempt, 1, 0);

    completeBatch(source.takeBatch(), 1, 0);
    assertThat(consumer.readReplies(1)).containsExactly("+source");
  }

  @Test
  void popProceedsToItsNextKeyIfEachElementOfTheFirstHasAnAttempt() throws IOException {
    writeLocally("RPUSH a 1");
    writeLocally("RPUSH {a}other 1");
    var _ = startCountedAttempt();

    WireClient consumer = startPop("BLPOP a {a}other 0");

    completeBatch(source.takeBatch(), 1, 0);
    assertThat(consumer.readReplies(1)).containsExactly("+source");
  }

  @ParameterizedTest
  @CsvSource({
    "BLMPOP 0 1 a UP, -ERR syntax error",
    "BLMPOP 0 1 a LEFT COUNT 0, -ERR count should be greater than 0",
    "BZMPOP 0 1 a LEFT, -ERR syntax error",
    "BLMOVE a {a}other UP LEFT 0, -ERR syntax error"
  })
  void invalidPopBehindAnotherWaiterFailsWithoutWaiting(String command, String expectedReply)
      throws IOException {
    server.connectClient().sendCommands("BLPOP a 0");
    completeWithoutElement(source.takeBatch());

    client.sendCommands(command);

    try (var sourceServer = new TestServer()) {
      runNextBatch(sourceServer);
    }
    assertThat(client.readReplies(1)).containsExactly(expectedReply);
  }

  @Test
  void popThatWaitsForItsClientToReadBlocksNoOtherWaiter() throws IOException {
    writeLocally("RPUSH a 1");
    writeLocally("SETRANGE b 16000000 x");
    client.sendCommands("GET b", "GET b", "GET b");
    completeBatch(startCountedAttempt(), 0, 20 << 20);

    WireClient consumer = server.connectClient();
    consumer.sendCommands("BLPOP a 0");

    completeBatch(source.takeBatch(), 1, 0);
    assertThat(consumer.readReplies(1)).containsExactly("+source");
  }

  @Test
  void popBehindAnotherWaiterAsksTheSourceBeforeItTimesOut() throws IOException {
    server.connectClient().sendCommands("BLPOP a 0");
    completeWithoutElement(source.takeBatch());

    client.sendCommands("BLPOP a 0.001");

    completeBatch(source.takeBatch(), 1, 0);
    assertThat(client.readReplies(1)).containsExactly("+source");
  }

  @Test
  void timedOutPopsShareAnAttemptThatStartedAfterThemAndCoversTheirKeys() throws IOException {
    client.sendCommands("BLPOP a {a}other 0");
    completeWithoutElement(source.takeBatch());
    startPop("BLPOP a 0.001");
    ForwardedBatch earlierAttempt = source.takeBatch();
    List<WireClient> consumers = List.of(startPop("BLPOP a 0.001"), startPop("BRPOP a 0.001"));
    startPop("BLPOP a {a}other 0.001");
    ForwardedBatch twoKeyAttempt = source.takeBatch();
    WireClient twoKeyConsumer = startPop("BLPOP {a}other a 0.001");
    waitForPolls();
    assertThat(source.batches).isEmpty();

    completeWithoutElement(earlierAttempt);
    completeWithoutElement(source.takeBatch());
    for (WireClient consumer : consumers) {
      assertThat(consumer.readReplies(1)).containsExactly("*-1");
    }

    completeWithoutElement(twoKeyAttempt);
    completeBatch(source.takeBatch(), 1, 0);
    assertThat(twoKeyConsumer.readReplies(1)).containsExactly("+source");
  }

  @Test
  void redirectsAWriteToTheLeaderOfTheSink() throws IOException {
    server.setLeaders(true, _ -> 1);
    assertThat(client.callCommands("READONLY", "SET a 1")).endsWith("-MOVED 15495 127.0.0.1:1");
  }

  @ParameterizedTest
  @CsvSource({
    "UNKNOWN_OUTCOME, ERR unknown outcome",
    "UNANSWERED, ERR unknown outcome",
    "UNREPLICATED, ERR unknown outcome",
    "SOURCE_UNREACHABLE, TRYAGAIN The write did not take effect",
    "DISK_FULL, ERR disk full"
  })
  void reportsAFinalFailureWithoutForwardingAgain(Failure failure, String expectedPrefix)
      throws IOException {
    client.sendCommands("INCR a");
    source.takeBatch().onFailure(failure);
    assertThat(client.readReply().text()).startsWith(expectedPrefix);
    assertThat(source.batches).isEmpty();
  }

  @Test
  void runsARefusedWriteLocallyOnceTheSiteIsTheSource() throws IOException {
    client.sendCommands("INCR a");
    ForwardedBatch batch = source.takeBatch();
    server.setLeaders(false, _ -> 0);
    batch.onFailure(Failure.SOURCE_UNAVAILABLE);
    assertThat(client.readReplies(1)).containsExactly(":1");
  }

  @Test
  void forwardsALocalWriteThatAFormerSourceHasRefused() throws IOException {
    server.setLeaders(false, _ -> 0);
    server.service.holding = true;
    client.sendCommands("INCR a");
    MemoryService.Submission write = server.service.takeSubmission();
    server.setLeaders(true, _ -> 0);
    write.operation().onFailure(Failure.READ_ONLY);
    completeBatch(source.takeBatch(), 1, 0);
    assertThat(client.readReplies(1)).containsExactly("+source");
  }

  @Test
  void chargesALargeReplyBeforeItsWriteRuns() throws IOException {
    client.sendCommands("GETDEL a");
    completeBatch(source.takeBatch(), 0, 1 << 20);
    ForwardedBatch repeated = source.takeBatch();
    assertThat(repeated.getMaxReplyBytes()).isGreaterThanOrEqualTo(1 << 20);
    assertThat(server.metrics.getMemoryBytes()).isGreaterThanOrEqualTo(1 << 20);

    completeBatch(repeated, 0, CrossSiteService.MAX_FORWARDED_BYTES + 1);
    assertThat(client.readReply().text())
        .startsWith("ERR forwarded reply of 20971521 bytes exceeds");
    await().until(() -> server.metrics.getMemoryBytes() == 0);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "0, 'PUBLISH', 'news', 2, 1",
        "0, 'PUBLISH', 'ne'..'ws', 2, 1",
        "0, 'PUBLISH', 'other', 0, 1",
        "0, 'PUB'..'LISH', 'news', 2, 2",
        "2000, 'PUBLISH', ARGV[1], 2, 1",
        "2000, 'PUBLISH', KEYS[1], 0, 1",
        "2000, 'PUBLISH', 'channel'..1999, 1, 2",
        "2000, 'PUBLISH', 'other', 0, 2"
      })
  void forwardedScriptCountsTheSubscribersOfTheSink(
      int otherChannelCount, String command, String channel, int expectedCount, int roundTripCount)
      throws IOException {
    subscribeToChannels(otherChannelCount);
    client.sendCommands("EVAL return(redis.call(" + command + "," + channel + ",1)) 1 a news");

    try (var sourceServer = new TestServer()) {
      sourceServer.connectClient().callCommand("PSUBSCRIBE *");
      for (int index = 0; index < roundTripCount; index++) {
        runNextBatch(sourceServer);
      }
    }
    assertThat(client.readReplies(1)).containsExactly(":" + expectedCount);
  }

  @Test
  void transactionThatLacksASubscriberCountTakesEffectOnceAndInOrder() throws IOException {
    subscribeToChannels(2000);
    client.callCommands(
        "MULTI", "INCR a", "EVAL return(redis.call('PUBLISH','channel'..1999,1)) 1 a");
    client.sendCommands("EXEC", "INCR a");

    try (var sourceServer = new TestServer()) {
      runNextBatch(sourceServer);
      runNextBatch(sourceServer);
    }
    assertThat(client.readReplies(2)).containsExactly("*[:1, :1]", ":2");
  }

  @Test
  void oneRoundTripRequestsTheMissingCountsOfAPipeline() throws IOException {
    subscribeToChannels(2000);
    String script = "EVAL redis.call('PUBLISH','other',1)return(redis.call('INCR','a')) 1 a";
    client.sendCommands(script, "INCR a", script, script);

    try (var sourceServer = new TestServer()) {
      runNextBatch(sourceServer);
      runNextBatch(sourceServer);
      assertThat(sourceServer.connectClient().callCommands("GET a")).containsExactly("$4");
    }
    assertThat(client.readReplies(4)).containsExactly(":1", ":2", ":3", ":4");
  }

  @Test
  void oneRoundTripRequestsTheMissingCountsOfATransaction() throws IOException {
    subscribeToChannels(2000);
    String script = "EVAL return(redis.call('PUBLISH','other'..redis.call('INCR','a'),1)) 1 a";
    client.callCommands("MULTI", script, "INCR a", script, script);
    client.sendCommands("EXEC");

    try (var sourceServer = new TestServer()) {
      runNextBatch(sourceServer);
      runNextBatch(sourceServer);
      assertThat(sourceServer.connectClient().callCommands("GET a")).containsExactly("$4");
    }
    assertThat(client.readReplies(1)).containsExactly("*[:0, :2, :0, :0]");
  }

  @Test
  void scriptsOfATransactionShareOneSetOfCounts() throws IOException {
    subscribeToChannels(300);
    client.callCommand("MULTI");
    for (int index = 0; index < 100; index++) {
      client.callCommand("EVAL return(redis.call('PUBLISH','news',1)) 1 a");
    }
    client.sendCommands("EXEC");
    // A request encodes each array once.
    Set<byte[]> arguments = Collections.newSetFromMap(new IdentityHashMap<>());

    TaskCodec.writeTask(source.takeBatch().getTasks().getTask(0), new ByteWriter(), arguments::add);

    assertThat(arguments).filteredOn(argument -> argument.length > 1000).hasSize(1);
  }

  @Test
  void callsOfABatchLoadTheirSharedScriptOnce() throws IOException {
    client.sendCommands("EVAL return(1) 1 a");
    Arguments call = source.takeBatch().getTasks().getTask(0).getArguments();

    try (var sourceServer = new TestServer()) {
      WireClient observer = sourceServer.connectClient();
      String digest = observer.callCommand("SCRIPT LOAD return(1)").text();
      var _ = sourceServer.crossSite.taskFactory.apply(call);
      observer.callCommand("SCRIPT FLUSH");
      var _ = sourceServer.crossSite.taskFactory.apply(call);

      assertThat(observer.callCommands("SCRIPT EXISTS " + digest)).containsExactly("*[:0]");
    }
  }

  private void subscribeToChannels(int otherChannelCount) throws IOException {
    WireClient subscriber = server.connectClient();
    subscriber.callCommands("SUBSCRIBE news", "PSUBSCRIBE n*");
    for (int index = 0; index < otherChannelCount; index++) {
      subscriber.callCommand("SUBSCRIBE channel" + index);
    }
  }

  /** Runs a decoded copy of the next forwarded batch on {@code sourceServer}. */
  private void runNextBatch(TestServer sourceServer) {
    ForwardedBatch batch = source.takeBatch();
    TaskBatch tasks = batch.getTasks();
    var decoded =
        new TaskBatch() {
          @Override
          public List<Key> getKeys() {
            return tasks.getKeys();
          }

          @Override
          public boolean containsScript() {
            return false;
          } // Disables the limit on elapsed time.

          @Override
          public int getTaskCount() {
            return tasks.getTaskCount();
          }

          @Override
          public Task getTask(int index) {
            var writer = new ByteWriter();
            TaskCodec.writeTask(tasks.getTask(index), writer, writer::writeSizedBytes);
            var reader = new ByteReader(writer.toByteArray());
            return TaskCodec.readTask(
                reader, sourceServer.crossSite.taskFactory, reader::readSizedBytes);
          }

          @Override
          public ReplyWriter getReply(int index) {
            return tasks.getReply(index);
          }

          @Override
          public boolean tryChargeReply(int index) {
            return true;
          }
        };
    var operation =
        new Operation() {
          private int executedCount;

          @Override
          public List<Key> getKeys() {
            return tasks.getKeys();
          }

          @Override
          public void execute(Keyspace keyspace) {
            executedCount = decoded.executeTasks(keyspace);
          }

          @Override
          public void onSuccess() {
            batch.onSuccess(executedCount, 0, new Version(1, 1));
          }

          @Override
          public void onFailure(Failure failure) {
            batch.onFailure(failure);
          }
        };
    sourceServer.service.submitWrites(
        Slots.getPartition(15495, TestServer.PARTITION_COUNT), List.of(operation));
  }

  @Test
  void waitCountsTheSinksThatHoldEveryWriteOfTheConnection() throws IOException {
    server.setLeaders(false, _ -> 0);
    source.confirmer =
        position -> position.sequence() == 1 ? confirmSinks("b") : confirmSinks("b", "c");
    client.callCommand("SET a 1");
    server.service.position = new Version(1, 2);
    assertThat(client.callCommands("SET b 1", "WAIT 1 0", "WAIT 2 50"))
        .containsExactly("+OK", ":1", ":1");
    assertThat(server.connectClient().callCommands("WAIT 2 0")).containsExactly(":2");

    client.sendCommands("WAIT 2 0");
    source.confirmer = _ -> confirmSinks("b", "c");
    assertThat(client.readReplies(1)).containsExactly(":2");
  }

  @ParameterizedTest
  @CsvSource({"PING", "SET a 1"})
  void waitCountsNoSinkThatLacksAWriteOfAnotherConnection(String earlierCommand)
      throws IOException {
    server.setLeaders(false, _ -> 0);
    source.confirmer = _ -> confirmSinks("b", "c");
    client.callCommand(earlierCommand);

    source.siteConfirmer = partition -> partition == 3 ? confirmSinks("b") : confirmSinks("b", "c");
    assertThat(client.callCommands("WAIT 2 50", "WAIT 0 0")).containsExactly(":1", ":1");
    source.siteConfirmer = partition -> partition == 3 ? null : confirmSinks("b", "c");
    assertThat(client.callCommands("WAIT 1 50")).containsExactly(":0");
    source.siteConfirmer = partition -> partition == 3 ? Confirmation.LOST : confirmSinks("b", "c");
    assertThat(client.callCommands("WAIT 1 0")).containsExactly("-" + WaitCommand.SITE_LOST_ERROR);
  }

  @Test
  void waitDoesNotFollowLaterWritesOfTheSite() throws IOException {
    source.siteConfirmer = _ -> Confirmation.NONE;
    client.sendCommands("WAIT 1 0");
    await().until(() -> source.siteQueries.size() >= 3);
    source.siteConfirmer = _ -> confirmSinks("b");

    assertThat(client.readReplies(1)).containsExactly(":1");
    assertThat(source.siteQueries.stream().skip(1))
        .allSatisfy(
            query -> assertThat(query.positions().values()).containsOnly(new Version(1, 1)));
  }

  @Test
  void waitFailsIfTheNodeStopsBeforeItsTimeout() throws IOException {
    server.setLeaders(false, _ -> 0);
    client.callCommand("SET a 1");
    var queried = new AtomicBoolean();
    source.confirmer =
        _ -> {
          queried.set(true);
          return Confirmation.NONE;
        };
    client.sendCommands("WAIT 1 0");
    await().untilTrue(queried);

    server.server.drainConnections();

    assertThat(client.readReply().toString()).startsWith("-ERR");
  }

  @Test
  void waitCountsNoSinkThatLacksTheWriteOfOnePartition() throws IOException {
    server.setLeaders(false, _ -> 0);
    source.confirmer = position -> confirmSinks(position.sequence() == 1 ? "b" : "c");
    client.callCommand("SET a 1");
    server.service.position = new Version(1, 2);
    assertThat(client.callCommands("SET b 1", "WAIT 1 50")).endsWith(":0");
  }

  @Test
  void waitCountsNoSinkThatWasAddedAfterAConfirmation() throws IOException {
    server.setLeaders(false, _ -> 0);
    source.confirmer = _ -> confirmSinks("b", "c");
    assertThat(client.callCommands("SET a 1", "WAIT 2 0")).endsWith(":2");
    source.sinkNames = Set.of("b", "c", "d");
    assertThat(client.callCommands("WAIT 3 50")).endsWith(":2");
  }

  @ParameterizedTest
  @CsvSource({"SET a 1", "GET a"})
  void waitCoversAFlushEvenIfItDeletesNothing(String otherCommand) throws IOException {
    server.setLeaders(false, _ -> 0);
    server.connectClient().callCommand(otherCommand);
    assertThat(client.callCommands("FLUSHALL", "WAIT 1 50")).containsExactly("+OK", ":0");
    source.confirmer = _ -> confirmSinks("b");
    assertThat(client.callCommands("WAIT 1 0")).containsExactly(":1");
  }

  @Test
  void waitReportsALostWriteOnceAlthoughALaterWriteIsConfirmed() throws IOException {
    server.setLeaders(false, _ -> 0);
    source.confirmer =
        position -> position.epoch() == 1 ? Confirmation.LOST : confirmSinks("b", "c");
    client.callCommand("SET a 1");
    server.service.position = new Version(2, 1);
    assertThat(client.callCommands("SET a 2", "WAIT 1 0", "WAIT 1 0"))
        .containsExactly("+OK", "-" + WaitCommand.LOST_ERROR, ":2");
  }

  @Test
  void waitWithoutATimeoutEndsWhenItsClientDisconnects() throws IOException {
    server.setLeaders(false, _ -> 0);
    client.callCommand("SET a 1");
    client.sendCommands("WAIT 1 0");
    client.close();
    await().until(() -> server.metrics.getConnectionCount() == 0);
  }

  @Test
  void discardsTheCommandsBehindTheWaitOfAClosedConnection() throws IOException {
    server.setLeaders(false, _ -> 0);
    client.callCommand("SET a 1");
    client.sendCommands("WAIT 1 0", "SET b 1");
    client.close();
    await().until(() -> server.metrics.getConnectionCount() == 0);

    assertThat(server.service.getStoredRecord("b")).isNull();
  }

  @Test
  void waitRejectsInvalidArguments() throws IOException {
    assertThat(client.callCommands("WAIT x 0", "WAIT 1 x", "WAIT 1 -1"))
        .containsExactly(
            "-ERR value is not an integer or out of range",
            "-ERR timeout is not an integer or out of range",
            "-ERR timeout is negative");
  }

  /** Returns a new client once its blocking {@code command} has started. */
  private WireClient startPop(String command) throws IOException {
    WireClient consumer = server.connectClient();
    long sessionId = Long.parseLong(consumer.callCommand("CLIENT ID").text());
    consumer.sendCommands(command);
    try (var observer = new WireClient(server.server.getAddress().getPort())) {
      await()
          .until(
              () -> observer.callCommand("CLIENT LIST ID " + sessionId).text().contains("flags=b"));
    }
    return consumer;
  }

  /** Returns a new client once {@code command} has finished its first read of key {@code a}. */
  private WireClient startQueuedPop(String command) throws IOException {
    WireClient consumer = startPop(command);
    BlockedCommand pop =
        server.server.state.keyWaiters.getWaiters(new Key("a".getBytes(UTF_8))).getLast();
    await().until(pop::isWaitingForCheck);
    return consumer;
  }

  private void writeLocally(String command) throws IOException {
    server.setLeaders(false, _ -> 0);
    client.callCommand(command);
    server.setLeaders(true, _ -> 0);
  }

  /**
   * A pop rewrites the whole list {@code a} only if it is packed, as earlier releases stored it.
   */
  private void writeLargePackedList() throws IOException {
    for (int index = 0; index < 12; index++) {
      writeLocally("RPUSH a " + "x".repeat(1_000_000));
    }
    server.service.packCollection("a");
  }

  /** Returns the attempt of a {@code BLPOP} that follows its read of the existing key {@code a}. */
  private ForwardedBatch startCountedAttempt() throws IOException {
    client.sendCommands("BLPOP a 0");
    completeWithoutElement(source.takeBatch());
    return source.takeBatch();
  }

  /** Waits until blocked pops have polled several times, or one has forwarded an attempt. */
  private void waitForPolls() {
    int readCount = server.service.submitCallCount.get();
    await()
        .until(
            () ->
                server.service.submitCallCount.get() > readCount + 3 || !source.batches.isEmpty());
  }

  private static void completeBatch(
      ForwardedBatch batch, int executedCount, int requiredReplyBytes) {
    for (int index = 0; index < executedCount; index++) {
      batch.getTasks().getReply(index).writeStatus("source");
    }
    batch.onSuccess(executedCount, requiredReplyBytes, new Version(1, 1));
  }

  private static void completeWithoutElement(ForwardedBatch batch) {
    batch.getTasks().getReply(0).writeNullArray();
    batch.onSuccess(1, 0, new Version(1, 1));
  }

  private static Confirmation confirmSinks(String... sinkNames) {
    return new Confirmation(Set.of(sinkNames), false);
  }
}
