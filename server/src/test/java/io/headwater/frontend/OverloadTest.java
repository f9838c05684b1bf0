package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.config.ClientLimits;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.frontend.dispatch.Dispatcher;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Operation;
import io.headwater.runtime.Scheduler;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No request waits without a limit for an overloaded node. */
class OverloadTest {
  private static final int MAX_CONNECTION_COUNT = 200;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final String READ_TIMEOUT = "-" + ClientErrors.READ_TIMEOUT_ERROR;
  private static final String WRITE_TIMEOUT = "-" + ClientErrors.WRITE_TIMEOUT_ERROR;

  @AutoClose
  private final TestServer server =
      new TestServer(
          new ClientLimits(
              MAX_CONNECTION_COUNT,
              1 << 20,
              100,
              50,
              8 << 20,
              64 << 20,
              TIMEOUT,
              TIMEOUT,
              false,
              TIMEOUT));

  @Test
  void requestsThatWaitInAPartitionTimeOutAndDoNotStart() throws IOException {
    WireClient client = server.connectClient();
    server.service.holding = true;

    assertThat(client.callCommands("SET a " + "x".repeat(10_000), "GET b", "PING"))
        .containsExactly(
            "-" + ClientErrors.WRITE_TIMEOUT_ERROR, "-" + ClientErrors.READ_TIMEOUT_ERROR, "+PONG");
    assertThat(server.metrics.getMemoryBytes()).isPositive();

    server.service.holding = false;
    server.service.heldSubmissions.forEach(server.service::completeSubmission);
    await().until(() -> server.metrics.getMemoryBytes() == 0);
    assertThat(client.callCommands("EXISTS a")).containsExactly(":0");
  }

  @Test
  void writeThatCompletesAfterItsTimeoutSendsNoSecondReply() throws IOException {
    WireClient client = server.connectClient();
    server.service.holding = true;
    client.sendCommands("INCR a");
    MemoryService.Submission write = server.service.takeSubmission();
    server.service.holding = false;
    server.service.executeWithoutEffect(write);
    assertThat(client.readReplies(1)).containsExactly("-" + ClientErrors.WRITE_TIMEOUT_ERROR);

    write.operation().onSuccess();

    assertThat(client.callCommands("SET a 5")).containsExactly("+OK");
  }

  @Test
  void messageDoesNotOvertakeAWriteThatHasTimedOut() throws IOException {
    WireClient subscriber = server.connectClient();
    subscriber.callCommand("SUBSCRIBE news");
    WireClient client = server.connectClient();
    MemoryService.Submission write = holdCommand(client, "SET a 1");
    client.sendCommands("PUBLISH news early");
    assertThat(client.readReplies(2)).containsExactly(WRITE_TIMEOUT, READ_TIMEOUT);

    server.service.completeSubmission(write);

    assertThat(client.callCommands("PUBLISH news late")).containsExactly(":1");
    assertThat(subscriber.readReplies(1).getFirst()).contains("late");
  }

  @Test
  void transactionIsAnsweredWhileItsMessageWaitsForATimedOutWrite() throws IOException {
    WireClient subscriber = server.connectClient();
    subscriber.callCommand("SUBSCRIBE news");
    WireClient client = server.connectClient();
    MemoryService.Submission write = holdCommand(client, "SET a 1");
    client.sendCommands("MULTI", "SET b 1", "PUBLISH news second", "EXEC", "PING");
    assertThat(client.readReplies(6)).startsWith(WRITE_TIMEOUT).endsWith("*[+OK, :1]", "+PONG");
    server.connectClient().callCommand("PUBLISH news first");
    assertThat(subscriber.readReplies(1).getFirst()).contains("first");

    server.service.completeSubmission(write);

    client.callCommand("PUBLISH news third");
    assertThat(subscriber.readReplies(1).getFirst()).contains("second");
    assertThat(subscriber.readReplies(1).getFirst()).contains("third");
    subscriber.close();
    await().until(() -> server.metrics.getMemoryBytes() == 0);
  }

  @Test
  void flushTimesOutBehindATimedOutWriteAndNeverRuns() throws IOException {
    WireClient client = server.connectClient();
    client.callCommand("SET b 1");
    MemoryService.Submission write = holdCommand(client, "SET a 1");
    client.sendCommands("FLUSHALL");
    assertThat(client.readReplies(2)).containsExactly(WRITE_TIMEOUT, READ_TIMEOUT);

    server.service.completeSubmission(write);

    assertThat(client.callCommands("PUBLISH news 1", "EXISTS b")).containsExactly(":0", ":1");
  }

  @Test
  void independentCommandsDoNotWaitForATimedOutWrite() throws IOException {
    WireClient client = server.connectClient();
    client.callCommand("SET b 1");
    holdCommand(client, "SET a 1");
    assertThat(client.readReplies(1)).containsExactly(WRITE_TIMEOUT);

    assertThat(
            client.callCommands(
                "WAIT 1 10",
                "BLPOP jobs 0.01",
                "WATCH b",
                "DBSIZE",
                "EVAL return(7) 0",
                "SUBSCRIBE news"))
        .startsWith(":0", "*-1", "+OK", ":1", ":7")
        .doesNotContain(READ_TIMEOUT);
  }

  @Test
  void waitEndsAtItsTimeoutIfALeaderDoesNotAnswer() throws IOException {
    server.crossSite.stalled = true;

    assertThat(server.connectClient().callCommands("SET a 1", "WAIT 1 10"))
        .containsExactly("+OK", ":0");
  }

  @Test
  void watchTimesOutAndItsLateResultGuardsNoTransaction() throws IOException {
    WireClient client = server.connectClient();
    MemoryService.Submission watch = holdCommand(client, "WATCH a");
    server.service.executeWithoutEffect(watch);
    assertThat(client.readReplies(1)).containsExactly(READ_TIMEOUT);

    watch.operation().onSuccess();

    client.callCommand("GET a");
    assertThat(client.callCommands("MULTI", "SET a 1", "EXEC", "EXISTS a")).endsWith(":0");
  }

  @Test
  void popTimesOutInAStalledPartitionAndTakesNoElement() throws IOException {
    WireClient client = server.connectClient();
    client.callCommand("RPUSH a 1");
    MemoryService.Submission pop = holdCommand(client, "BLPOP a 0");
    assertThat(client.readReplies(1)).containsExactly(WRITE_TIMEOUT);
    assertThat(client.callCommands("PING")).containsExactly("+PONG");

    server.service.completeSubmission(pop);

    assertThat(client.callCommands("LLEN a")).containsExactly(":1");
    await().until(() -> server.metrics.getMemoryBytes() == 0);
  }

  @Test
  void popWithoutAStallOutlastsTheRequestTimeout() throws IOException {
    assertThat(server.connectClient().callCommands("BLPOP a 5")).containsExactly("*-1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SCAN 0", "DBSIZE"})
  void scanTimesOutInAStalledPartition(String command) throws IOException {
    WireClient client = server.connectClient();
    server.service.holding = true;
    assertThat(client.callCommands(command, "PING")).containsExactly(READ_TIMEOUT, "+PONG");

    server.service.holding = false;
    server.service.heldSubmissions.forEach(server.service::completeSubmission);

    await().until(() -> server.metrics.getMemoryBytes() == 0);
    assertThat(client.callCommands("DBSIZE")).containsExactly(":0");
  }

  @Test
  void queuedKeylessScriptTimesOutAndNeverRuns() throws IOException {
    WireClient subscriber = server.connectClient();
    subscriber.callCommand("SUBSCRIBE news");
    WireClient client = server.connectClient();
    var blocker = new Semaphore(0);
    server.server.state.keylessScriptRunner.getExecutor().execute(blocker::acquireUninterruptibly);
    assertThat(client.callCommands("EVAL redis.call('publish','news','early') 0"))
        .containsExactly(READ_TIMEOUT);

    blocker.release();

    client.callCommand("EVAL redis.call('publish','news','late') 0");
    assertThat(subscriber.readReplies(1).getFirst()).contains("late");
  }

  @Test
  void resetAbandonsAReadButNoWriteThatIsInItsTurn() throws IOException {
    WireClient client = server.connectClient();
    Operation read = holdCommand(client, "GET a").operation();
    Operation write = holdCommand(client, "SET b 1").operation();
    assertThat(read.isAbandoned()).isFalse();

    resetConnection(client);

    await().until(read::isAbandoned);
    assertThat(write.isAbandoned()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET a", "SET a 1"})
  void endOfInputAbandonsACommandThatKeepsWaitingForLargeOnes(String command) throws IOException {
    try (var defaultServer = new TestServer()) {
      WireClient client = defaultServer.connectClient();
      defaultServer.service.holding = true;
      client.sendCommands(command);
      Operation operation = defaultServer.service.takeSubmission().operation();
      operation.onDeferred();

      client.socket.shutdownOutput();

      await().until(operation::isAbandoned);
      operation.onFailure(Failure.OVERLOADED);
      assertThat(client.readReplies(1)).containsExactly("-" + ClientErrors.CLOSING_ERROR);
    }
  }

  @Test
  void closedConnectionCountsTowardTheLimitUntilItsWorkEnds() throws IOException {
    server.service.holding = true;
    for (int index = 0; index < MAX_CONNECTION_COUNT; index++) {
      WireClient client = server.connectClient();
      client.sendCommands("GET a");
      int submissionCount = index + 1;
      await()
          .pollInterval(Duration.ofMillis(1))
          .until(() -> server.service.heldSubmissions.size() == submissionCount);
      resetConnection(client);
    }
    await().until(() -> server.metrics.getBusyClosedConnectionCount() == MAX_CONNECTION_COUNT);

    assertThat(server.connectClient().readReplies(1))
        .containsExactly("-ERR max number of clients reached");

    server.service.heldSubmissions.forEach(server.service::completeSubmission);
    await().until(() -> server.metrics.getBusyClosedConnectionCount() == 0);
    assertThat(server.connectClient().callCommands("PING")).containsExactly("+PONG");
  }

  @Test
  void longTurnYieldsToTheEventLoopAndContinues() {
    Queue<Runnable> loopTasks = new ArrayDeque<>();
    var loop =
        new Scheduler() {
          @Override
          public void execute(Runnable task) {
            loopTasks.add(task);
          }

          @Override
          public void schedule(Duration delay, Runnable task) {
            loopTasks.add(task);
          }
        };
    var dispatcher = new Dispatcher(loop, server.server.state.node);
    List<Integer> finishedSteps = new ArrayList<>();
    for (int step : List.of(0, 1, 2)) {
      dispatcher.runInTurn(
          () -> {
            server.clockOffsetNanos.addAndGet(Duration.ofMillis(100).toNanos());
            finishedSteps.add(step);
          });
    }

    loopTasks.remove().run();
    assertThat(finishedSteps).containsExactly(0);

    while (!loopTasks.isEmpty()) {
      loopTasks.remove().run();
    }
    assertThat(finishedSteps).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET a", "SET a 1"})
  void unansweredCommandCountsAsAStallUntilItCompletes(String command) throws IOException {
    WireClient client = server.connectClient();
    MemoryService.Submission submission = holdCommand(client, command);

    server.clockOffsetNanos.addAndGet(TIMEOUT.toNanos());
    assertThat(server.metrics.getStallNanos()).isGreaterThanOrEqualTo(TIMEOUT.toNanos());

    server.service.completeSubmission(submission);
    await().until(() -> server.metrics.getStallNanos() == 0);
  }

  @Test
  void writeThatMeetsAHandoverAfterALongQueueIsRepeated() throws IOException {
    try (var defaultServer = new TestServer()) {
      WireClient client = defaultServer.connectClient();
      defaultServer.service.holding = true;
      client.sendCommands("SET a 1");
      Operation write = defaultServer.service.takeSubmission().operation();
      defaultServer.clockOffsetNanos.addAndGet(Duration.ofSeconds(3).toNanos());
      defaultServer.service.holding = false;

      write.onFailure(Failure.NOT_LEADER);

      assertThat(client.readReplies(1)).containsExactly("+OK");
    }
  }

  @Test
  void writeIsHeldWhileAnElectedLeaderIsNotServingYet() throws IOException {
    try (var defaultServer = new TestServer()) {
      WireClient client = defaultServer.connectClient();
      MemoryService service = defaultServer.service;
      service.leaderElected = true;
      defaultServer.setLeaders(false, _ -> TestServer.NO_LEADER);
      client.sendCommands("SET a 1");
      await().until(() -> defaultServer.metrics.getCount(Counter.HELD_COMMANDS) == 1);

      defaultServer.clockOffsetNanos.addAndGet(Duration.ofSeconds(3).toNanos());
      int queryCount = service.leaderQueryCount.get();
      await().until(() -> service.leaderQueryCount.get() > queryCount + 1);
      defaultServer.setLeaders(false, _ -> 0);

      assertThat(client.readReplies(1)).containsExactly("+OK");
    }
  }

  private static void resetConnection(WireClient client) throws IOException {
    client.socket.setSoLinger(true, 0);
    client.close();
  }

  private MemoryService.Submission holdCommand(WireClient client, String command)
      throws IOException {
    server.service.holding = true;
    client.sendCommands(command);
    MemoryService.Submission submission = server.service.takeSubmission();
    server.service.holding = false;
    return submission;
  }

  @Test
  void acceptsAllWaitingConnectionsInOneIteration() throws Exception {
    int connectionCount = 100;
    Channel listener = server.server.listener;
    var firstIterationCount = new CompletableFuture<Integer>();
    var counter =
        new ChannelInboundHandlerAdapter() {
          private int acceptedCount;

          @Override
          public void channelRead(ChannelHandlerContext context, Object message) {
            acceptedCount++;
            context.fireChannelRead(message);
          }

          @Override
          public void channelReadComplete(ChannelHandlerContext context) {
            firstIterationCount.complete(acceptedCount);
          }
        };

    // The connections fill the accept queue while the listener's event loop runs this task.
    Callable<WireClient> connectClients =
        () -> {
          listener.pipeline().addFirst(counter);
          for (int count = 1; count < connectionCount; count++) {
            server.connectClient();
          }
          return server.connectClient();
        };
    WireClient lastClient = listener.eventLoop().submit(connectClients).get();

    assertThat(lastClient.callCommands("PING")).containsExactly("+PONG");
    assertThat(firstIterationCount.get(20, TimeUnit.SECONDS)).isEqualTo(connectionCount);
  }
}
