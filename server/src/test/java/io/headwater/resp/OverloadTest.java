package io.headwater.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.config.ClientLimits;
import io.headwater.testing.ExpectedFailure;
import io.netty.channel.ChannelConfig;
import io.netty.channel.RecvByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** No request waits without a limit for an overloaded node. */
class OverloadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  @AutoClose
  private final TestServer server =
      new TestServer(
          new ClientLimits(
              200, 1 << 20, 100, 50, 8 << 20, 64 << 20, TIMEOUT, TIMEOUT, false, TIMEOUT));

  @Test
  void requestsThatWaitInAPartitionTimeOutAndDoNotStart() throws IOException {
    WireClient client = server.connectClient();
    server.service.holding = true;

    assertThat(client.callCommands("SET a " + "x".repeat(10_000), "GET b", "PING"))
        .containsExactly(
            "-" + Routing.WRITE_TIMEOUT_ERROR, "-" + Routing.READ_TIMEOUT_ERROR, "+PONG");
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
    assertThat(client.readReplies(1)).containsExactly("-" + Routing.WRITE_TIMEOUT_ERROR);

    write.operation().onSuccess();

    assertThat(client.callCommands("SET a 5")).containsExactly("+OK");
  }

  @Test
  void messageDoesNotOvertakeAWriteThatHasTimedOut() throws IOException {
    WireClient client = server.connectClient();
    server.service.holding = true;
    client.sendCommands("SET a 1", "PUBLISH news ready");
    assertThat(client.readReplies(1)).containsExactly("-" + Routing.WRITE_TIMEOUT_ERROR);
    server.connectClient().callCommand("SUBSCRIBE news");

    server.service.completeSubmission(server.service.takeSubmission());

    assertThat(client.readReplies(1)).containsExactly(":1");
  }

  @Test
  void watchTimesOut() throws IOException {
    WireClient watcher = server.connectClient();
    server.service.holding = true;
    watcher.sendCommands("WATCH a");
    server.service.takeSubmission();

    // Each of these waits for its own timeout.
    server.connectClient().callCommand("GET a");
    server.connectClient().callCommand("GET a");

    ExpectedFailure.assertStillFails(
        24,
        "reply bytes",
        () ->
            assertThat(watcher.socket.getInputStream().available()).as("reply bytes").isPositive());
  }

  @Test
  void acceptsHundredsOfConnectionsInOneIteration() {
    ChannelConfig config = server.server.listener.config();
    var handle = (RecvByteBufAllocator.ExtendedHandle) config.getRecvByteBufAllocator().newHandle();
    handle.reset(config);

    handle.incMessagesRead(500);

    assertThat(handle.continueReading()).isTrue();
  }
}
