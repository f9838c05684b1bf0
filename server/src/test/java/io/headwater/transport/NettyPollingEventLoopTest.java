package io.headwater.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.runtime.PollListener;
import io.headwater.runtime.Scheduler;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NettyPollingEventLoopTest {
  private static final Duration INTERVAL = Duration.ofMillis(4);

  private final NettyNetwork network = new NettyNetwork(_ -> {});
  private final Scheduler primary = network.createScheduler("primary");
  private final EventLoopGroup group = NettyNetwork.createEventLoopGroup("client", 1);
  private final EventLoop client = group.next();
  private volatile boolean batching;

  NettyPollingEventLoopTest() {
    NettyNetwork.sharePolling(primary, group);
  }

  @AfterEach
  void closeLoops() {
    network.close();
    group.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }

  @Test
  void primaryThreadRunsTheClientLoopOnlyWhileItPolls() throws Exception {
    assertThat(runClientTask(0)).startsWith("client");

    startBatches();
    waitUntilClientRunsOn("primary", 0);
    var timerThread = client.schedule(() -> Thread.currentThread().getName(), 1, MILLISECONDS);
    assertThat(timerThread.get(20, SECONDS)).isNotEmpty();
    assertThat(client.inEventLoop()).isFalse();

    batching = false;
    waitUntilClientRunsOn("client", 0);
  }

  @Test
  void busyClientLoopReturnsToItsOwnThreadUntilItsLoadEnds() throws Exception {
    startBatches();
    waitUntilClientRunsOn("primary", 0);

    waitUntilClientRunsOn("client", 4 * INTERVAL.toNanos());

    waitUntilClientRunsOn("primary", 0);
  }

  /** A sleeping task stands for one that waits for the CPU: neither adds CPU time. */
  @Test
  void clientLoopLeavesAPrimaryLoopWhosePollsAreLateWithoutCpuTime() throws Exception {
    startBatches();
    waitUntilClientRunsOn("primary", 0);
    Callable<String> starvedTask =
        () -> {
          Thread.sleep(INTERVAL.multipliedBy(10));
          return Thread.currentThread().getName();
        };

    await()
        .pollInterval(Duration.ofNanos(1))
        .until(() -> client.submit(starvedTask).get().startsWith("client"));
  }

  @Test
  void attachedLoopCanStopBeforeItsPrimaryLoop() throws Exception {
    startBatches();
    waitUntilClientRunsOn("primary", 0);

    assertThat(group.shutdownGracefully(0, 5, SECONDS).await(20, SECONDS)).isTrue();
  }

  @Test
  void attachedLoopOutlivesItsPrimaryLoop() throws Exception {
    startBatches();
    waitUntilClientRunsOn("primary", 0);

    network.close();

    assertThat(runClientTask(0)).startsWith("client");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void tellsTheListenerWhichPollPrecedesABatch(int intervalFactor) throws Exception {
    List<Boolean> polls = new CopyOnWriteArrayList<>();
    var stopped = new CompletableFuture<Boolean>();
    NettyNetwork.setMaxPollPeriod(primary, INTERVAL.multipliedBy(intervalFactor).dividedBy(4));
    NettyNetwork.setBatchIntervalFactor(primary, intervalFactor);
    NettyNetwork.setPollListener(
        primary,
        new PollListener() {
          @Override
          public void onPoll(boolean precedesBatch) {
            polls.add(precedesBatch);
            batching &= polls.size() < 8;
          }

          @Override
          public void onPollingStopped() {
            stopped.complete(true);
          }
        });

    startBatches();

    stopped.get(20, SECONDS);
    assertThat(polls).containsExactly(false, false, false, true, false, false, false, true, false);
  }

  private void startBatches() {
    batching = true;
    primary.execute(this::scheduleNextBatch);
  }

  private void scheduleNextBatch() {
    if (batching) {
      primary.scheduleBatch(INTERVAL, this::scheduleNextBatch);
    }
  }

  private void waitUntilClientRunsOn(String threadNamePrefix, long taskNanos) throws Exception {
    String threadName;
    do {
      threadName = runClientTask(taskNanos);
    } while (!threadName.startsWith(threadNamePrefix));
  }

  /** Returns the name of the thread that ran the task. */
  private String runClientTask(long taskNanos) throws Exception {
    return CompletableFuture.supplyAsync(
            () -> {
              assertThat(client.inEventLoop()).isTrue();
              long deadlineNanos = System.nanoTime() + taskNanos;
              while (System.nanoTime() < deadlineNanos) {
                Thread.onSpinWait();
              }
              return Thread.currentThread().getName();
            },
            client)
        .get(20, SECONDS);
  }
}
