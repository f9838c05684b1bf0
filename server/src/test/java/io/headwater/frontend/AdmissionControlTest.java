package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.config.ClientLimits;
import io.headwater.frontend.connection.AdmissionControl;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.InputAllocator;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.dispatch.StallDetector;
import io.netty.channel.RecvByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private static final int PIPELINE_DEPTH = 3000;
  private static final int MAX_ADMITTED_COUNT =
      (int) (AdmissionControl.MAX_UNFINISHED_BYTES / Request.REPLY_ALLOWANCE_BYTES);

  /** Lower than the maximum, because arguments count too. */
  private static final int MIN_ADMITTED_COUNT = MAX_ADMITTED_COUNT * 9 / 10;

  @Test
  void admitsOnlyConnectionsBelowAnEqualShareAtTheLimit() {
    var control = new AdmissionControl();
    AdmissionControl.Share first = control.createShare();
    AdmissionControl.Share second = control.createShare();
    first.chargeBytes(AdmissionControl.MAX_UNFINISHED_BYTES);
    assertThat(first.hasRoom()).isFalse();
    second.chargeBytes(AdmissionControl.MAX_UNFINISHED_BYTES / 2 - 1);
    assertThat(second.hasRoom()).isTrue();
    second.chargeBytes(1);
    assertThat(second.hasRoom()).isFalse();
    first.chargeBytes(1 - AdmissionControl.MAX_UNFINISHED_BYTES);
    assertThat(second.hasRoom()).isTrue();
  }

  @Test
  void limitFollowsTheThroughputOnlyWhilePartitionsWaitForWorkers() {
    var control = new AdmissionControl();
    AdmissionControl.Share share = control.createShare();
    long periodBytes = 1 << 20;
    Consumer<Duration> runPeriods =
        queueingDelay -> {
          for (int period = 0; period < 20; period++) {
            share.chargeBytes(periodBytes);
            share.chargeBytes(-periodBytes);
            control.adjustLimit(queueingDelay);
          }
        };

    runPeriods.accept(Duration.ofSeconds(1));
    share.chargeBytes(periodBytes - 1);
    assertThat(share.hasRoom()).isTrue();
    share.chargeBytes(1);
    assertThat(share.hasRoom()).isFalse();

    runPeriods.accept(Duration.ZERO);
    share.chargeBytes(AdmissionControl.MAX_UNFINISHED_BYTES - periodBytes - 1);
    assertThat(share.hasRoom()).isTrue();
  }

  @Test
  void submitsSingleRequestsBeforeTheRestOfADeepPipeline() throws IOException {
    try (var server = startServer(Duration.ofMinutes(5))) {
      WireClient pipelined = sendHeldPipeline(server);
      await()
          .during(Duration.ofMillis(200))
          .until(() -> server.service.heldSubmissions.size() <= MAX_ADMITTED_COUNT);
      server.service.holding = false;
      // Connections alternate between the two event loops.
      assertThat(server.connectClient().callCommands("INCR a")).containsExactly(":1");
      assertThat(server.connectClient().callCommands("INCR a")).containsExactly(":2");
      assertThat(server.service.getStoredRecord(Integer.toString(PIPELINE_DEPTH - 1))).isNull();
      server.service.heldSubmissions.forEach(server.service::completeSubmission);
      assertThat(pipelined.readReplies(PIPELINE_DEPTH)).containsOnly(":1");
    }
  }

  @Test
  void refusesWritesOfAStalledPartitionUntilItCompletesOne() throws IOException {
    try (var server = startServer(Duration.ofMillis(100))) {
      WireClient first = server.connectClient();
      server.service.holding = true;
      first.sendCommands("INCR a");
      MemoryService.Submission stalled = server.service.takeSubmission();
      server.service.holding = false;
      server.connectClient().callCommand("PING");
      WireClient second = server.connectClient(); // On the event loop of the first.
      await()
          .during(StallDetector.MIN_STALL_DURATION.plusMillis(100))
          .until(() -> second.callCommands("GET a").equals(List.of("$-1")));
      assertThat(second.callCommands("INCR a", "INCR b"))
          .containsExactly("-" + ClientErrors.STALL_ERROR, ":1");
      server.service.completeSubmission(stalled);
      assertThat(first.readReplies(1)).containsExactly(":1");
      assertThat(second.callCommands("INCR a")).containsExactly(":2");
    }
  }

  @Test
  void shrinksReadsWhileManyBuffersAreRetained() {
    var allocator = new InputAllocator();
    RecvByteBufAllocator.ExtendedHandle handle = allocator.newHandle();
    handle.lastBytesRead(InputAllocator.LARGE_READ_BYTES);
    allocator.addRetainedBuffers(InputAllocator.MAX_LARGE_BUFFER_COUNT);
    assertThat(handle.guess()).isEqualTo(InputAllocator.SMALL_READ_BYTES);
    allocator.addRetainedBuffers(-1);
    assertThat(handle.guess()).isEqualTo(InputAllocator.LARGE_READ_BYTES);
  }

  private static TestServer startServer(Duration holdTimeout) {
    return new TestServer(
        new ClientLimits(
            10,
            1 << 20,
            100,
            4096,
            64 << 20,
            160 << 20,
            holdTimeout,
            Duration.ofMinutes(5),
            false,
            holdTimeout));
  }

  private static WireClient sendHeldPipeline(TestServer server) throws IOException {
    server.service.holding = true;
    WireClient client = server.connectClient();
    client.sendCommands(
        IntStream.range(0, PIPELINE_DEPTH)
            .mapToObj(index -> "INCR " + index)
            .toArray(String[]::new));
    await().until(() -> server.service.heldSubmissions.size() >= MIN_ADMITTED_COUNT);
    return client;
  }
}
