package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import io.headwater.config.ClientLimits;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.dispatch.RequestBatch;
import io.headwater.frontend.dispatch.StallDetector;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.keyspace.WorkMeter;
import io.headwater.runtime.RequestBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests whose time or memory far exceeds the size of their inputs. */
class RequestCostTest {
  private static final String SLOW_PATTERN = "*" + "a".repeat(1000) + "b";

  @AutoClose private final TestServer server = new TestServer();
  private final WireClient client = server.connectClient();

  RequestCostTest() throws IOException {}

  @Test
  void randomMembersExceedTheLimitOfAnEventLoop() throws IOException {
    client.callCommand("SADD a member");
    assertExceedsLimit(WorkMeter.EVENT_LOOP_UNITS, "SRANDMEMBER a -100000");
  }

  @Test
  void repeatedInputExceedsTheLimitOfAnEventLoop() throws IOException {
    client.callCommand("SADD a" + joinNumbers(100));
    assertExceedsLimit(WorkMeter.EVENT_LOOP_UNITS, "ZINTERCARD 50" + " a".repeat(50));
  }

  @Test
  void growingTransactionExceedsTheLimitOfAPartitionThread() throws IOException {
    List<String> commands = new ArrayList<>(List.of("MULTI"));
    IntStream.range(0, 100)
        .forEach(index -> commands.add("SETBIT a " + (8_000_000 + index) + " 1"));
    client.callCommands(commands.toArray(String[]::new));
    assertExceedsLimit(WorkMeter.SHARED_THREAD_UNITS, "EXEC");
  }

  @Test
  void replyOfManyMediumValuesIsALargeRequest() throws IOException {
    client.callWithArguments("SET", "a", "v".repeat(50_000));
    MemoryService.Submission submission = holdCommand("MGET" + " a".repeat(100));

    assertThatThrownBy(
            () ->
                new RequestBudget(RequestBudget.Kind.SMALL_REQUEST)
                    .runWithin(() -> server.service.executeWithoutEffect(submission)))
        .isInstanceOf(RequestBudget.RefusedException.class);
  }

  @Test
  void abandonedRequestKeepsNoPartialReply() throws IOException {
    client.callWithArguments("SET", "a", "v".repeat(50_000));
    MemoryService.Submission submission = holdCommand("MGET" + " a".repeat(100));

    assertThatThrownBy(
            () ->
                new RequestBudget(RequestBudget.Kind.SMALL_REQUEST)
                    .runWithin(() -> server.service.executeWithoutEffect(submission)))
        .isInstanceOf(RequestBudget.RefusedException.class);

    assertThat(((RequestBatch) submission.operation()).getReply(0).getHeapBytes())
        .isLessThan(Request.REPLY_ALLOWANCE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MGET", "DEL"})
  void pipelineOfMultiKeyCommandsIsSubmittedInBatchesThatRunWhole(String name) throws IOException {
    List<String> commands = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      commands.add(name + joinNumbers(100).replace(" ", " {a}" + index + ":"));
    }
    server.service.holding = true;
    client.sendCommands(commands.toArray(String[]::new));

    for (int keyCount = 0; keyCount < 4000; ) {
      MemoryService.Submission submission = server.service.takeSubmission();
      int batchKeyCount = submission.operation().getKeys().size();
      assertThat(batchKeyCount).isLessThanOrEqualTo(1024);
      keyCount += batchKeyCount;
      server.service.completeSubmission(submission);
    }

    assertThat(client.readReplies(40)).noneMatch(reply -> reply.startsWith("-"));
  }

  @Test
  void costlyTransactionAcrossSlotsIsRefused() throws IOException {
    server.connectClient().callWithArguments("PSUBSCRIBE", SLOW_PATTERN);

    List<String> replies =
        client.callCommands(
            "MULTI", "PUBLISH " + "a".repeat(4000) + " 1", "SET a 1", "SET b 1", "EXEC");

    assertThat(replies.getLast()).startsWith("-CROSSSLOT");
    assertThat(client.callCommands("EXISTS a")).containsExactly(":0");
  }

  @Test
  void integersCountTowardTheReplyLimitAndTheRequestBudget() {
    Runnable writeIntegers =
        () -> {
          var reply = new ReplyWriter(false);
          IntStream.range(0, 4_000_000).forEach(_ -> reply.writeInteger(Long.MAX_VALUE));
        };

    assertThatThrownBy(writeIntegers::run)
        .isInstanceOf(CommandException.class)
        .hasMessageStartingWith("ERR reply of");
    assertThatThrownBy(
            () -> new RequestBudget(RequestBudget.Kind.SMALL_REQUEST).runWithin(writeIntegers))
        .isInstanceOf(RequestBudget.RefusedException.class);
  }

  /** Without the limit, each command would outlast the client's timeout. */
  @ParameterizedTest
  @ValueSource(strings = {"sscan", "zunionstore"})
  void scriptEndsAtItsTimeLimitInsideACommand(String command) throws IOException {
    client.callWithArguments("SADD", "{a}text", "a".repeat(8 << 20));
    client.callCommand("SADD {a}numbers" + joinNumbers(200_000));
    String script =
        command.equals("sscan")
            ? "redis.pcall('sscan', '{a}text', 0, 'match', '*' .. ('[a]'):rep(300) .. 'b')"
            : "local t = {} for i = 1, 7000 do t[i] = '{a}numbers' end"
                + " redis.pcall('zunionstore', KEYS[1], #t, unpack(t))";

    assertThat(client.callWithArguments("EVAL", script, "1", "a"))
        .startsWith("-ERR script exceeds the time limit");
  }

  @Test
  void scriptCopiesNoCaptureBeyondItsMemoryLimit() throws IOException {
    String script =
        "local s = ('a'):rep(1e3):rep(8e3) s:match(('(.'):rep(32) .. '*' .. (')'):rep(32))";
    MemoryService.Submission submission = holdCommand("EVAL", script, "1", "a");

    long[] announcedBytes = new long[1];
    new RequestBudget(RequestBudget.Kind.LARGE_REQUEST)
        .runWithin(
            () -> {
              server.service.executeWithoutEffect(submission);
              announcedBytes[0] = RequestBudget.getCurrent().getReservedBytes();
            });

    assertThat(announcedBytes[0]).isBetween(32L << 20, 96L << 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"PUBLISH %s first", "MULTI; PUBLISH %s first; EXEC", "PUBSUB CHANNELS %2$s"})
  void costlyMatchingLeavesTheEventLoop(String template) throws IOException {
    String channel = "a".repeat(4000);
    WireClient subscriber = server.connectClient();
    subscriber.callWithArguments("PSUBSCRIBE", SLOW_PATTERN);
    subscriber.callWithArguments("SUBSCRIBE", channel);
    String threadName = template.startsWith("PUBLISH") ? "publish" : "script";
    List<Thread> earlierThreads = findThreads(threadName);

    List<String> replies =
        client.callCommands(template.formatted(channel, SLOW_PATTERN).split("; "));

    assertThat(replies.getLast()).isIn(":1", "*[:1]", "*[]");
    assertThat(findThreads(threadName)).anyMatch(thread -> !earlierThreads.contains(thread));
  }

  @Test
  void messagesKeepTheirOrderBehindACostlyOne() throws IOException {
    String channel = "a".repeat(4000);
    WireClient subscriber = server.connectClient();
    subscriber.callWithArguments("PSUBSCRIBE", SLOW_PATTERN);
    subscriber.callWithArguments("SUBSCRIBE", channel);
    subscriber.callWithArguments("SUBSCRIBE", "b");

    client.callCommands("MULTI", "PUBLISH " + channel + " 1", "PUBLISH b 2", "EXEC", "PUBLISH b 3");

    assertThat(subscriber.readReplies(3))
        .containsExactly(
            "*[$message, $" + channel + ", $1]", "*[$message, $b, $2]", "*[$message, $b, $3]");
  }

  @Test
  void messageWhoseCopiesExceedTheClientMemoryReachesAllSubscribersOffTheEventLoop()
      throws IOException {
    var timeout = Duration.ofSeconds(60);
    var limits =
        new ClientLimits(500, 1 << 20, 100, 50, 1 << 20, 2 << 20, timeout, timeout, false, timeout);
    String payload = "p".repeat(16 << 10);
    List<Thread> earlierThreads = findThreads("publish");
    try (var smallServer = new TestServer(limits)) {
      List<WireClient> subscribers = new ArrayList<>();
      while (subscribers.size() < 400) {
        subscribers.add(smallServer.connectClient());
        subscribers.getLast().callCommand("SUBSCRIBE news");
      }

      assertThat(smallServer.connectClient().callWithArguments("PUBLISH", "news", payload))
          .isEqualTo(":400");

      for (WireClient subscriber : subscribers) {
        assertThat(subscriber.readReply().getElement(2).text()).isEqualTo(payload);
      }
      assertThat(findThreads("publish")).anyMatch(thread -> !earlierThreads.contains(thread));
      await().until(() -> smallServer.metrics.getUnsentMessageBytes() == 0);
    }
  }

  @Test
  void queryReplyBeyondTheClientMemoryIsRefused() throws IOException {
    var timeout = Duration.ofSeconds(60);
    var limits =
        new ClientLimits(
            3, 4 << 20, 100_000, 50, 2 << 20, 2 << 20, timeout, timeout, false, timeout);
    try (var smallServer = new TestServer(limits)) {
      assertThat(smallServer.connectClient().callCommands("COMMAND INFO" + " get".repeat(20_000)))
          .containsExactly("-" + ClientErrors.MEMORY_ERROR);
    }
  }

  @Test
  void deferredWriteIsNoStall() throws IOException {
    MemoryService.Submission large = holdCommand("INCR a");
    large.operation().onDeferred();
    server.service.holding = false;
    server.connectClient().callCommand("PING");
    WireClient second = server.connectClient(); // On the event loop of the first.
    await()
        .during(StallDetector.MIN_STALL_DURATION.plusMillis(100))
        .until(() -> second.callCommands("GET a").equals(List.of("$-1")));

    assertThat(second.callCommands("INCR a")).containsExactly(":1");
  }

  private void assertExceedsLimit(long maxUnits, String command) throws IOException {
    MemoryService.Submission submission = holdCommand(command);
    assertThatThrownBy(
            () ->
                WorkMeter.runWithLimit(
                    maxUnits, () -> server.service.executeWithoutEffect(submission)))
        .isInstanceOf(TimeSliceException.class);
  }

  private MemoryService.Submission holdCommand(String... arguments) throws IOException {
    server.service.holding = true;
    client.sendBytes(
        WireClient.encodeRequest(
            List.of(arguments.length == 1 ? arguments[0].split(" ") : arguments)));
    return server.service.takeSubmission();
  }

  private static String joinNumbers(int count) {
    return " " + String.join(" ", IntStream.range(0, count).mapToObj(Integer::toString).toList());
  }

  private static List<Thread> findThreads(String name) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals(name))
        .toList();
  }
}
