package io.headwater.transport;

import io.headwater.runtime.EventExecutorScheduler;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A scheduler that can own connections. */
final class NettyScheduler extends EventExecutorScheduler {
  /** The poll between two batches answers the peers' messages and takes their replies. */
  private static final int POLLS_PER_BATCH = 2;

  private static final int MAX_MISSED_POLL_COUNT = 8;
  private static final Duration POLL_CHECK_INTERVAL = Duration.ofMillis(50);

  final SingleThreadEventLoop eventLoop;
  private volatile long lastPollNanos = System.nanoTime();
  private volatile long pollPeriodNanos;

  NettyScheduler(EventLoop eventLoop, Consumer<Throwable> fatalErrorHandler) {
    super(eventLoop, fatalErrorHandler);
    this.eventLoop = (SingleThreadEventLoop) eventLoop;
  }

  /**
   * Sleeps outside the selector, so that no packet and no other thread wakes the loop. A wakeup
   * costs both threads more than a request does (journal/event-loop.md).
   */
  @Override
  public void scheduleBatch(Duration interval, Runnable task) {
    pollPeriodNanos = interval.toNanos() / POLLS_PER_BATCH;
    pollBefore(task, POLLS_PER_BATCH, pollPeriodNanos);
  }

  /** From now on, polls midway between the polls of {@code other} whenever that loop polls. */
  void followPolls(NettyScheduler other) {
    long periodNanos = other.pollPeriodNanos;
    long otherPollNanos = other.lastPollNanos;
    if (System.nanoTime() - otherPollNanos < MAX_MISSED_POLL_COUNT * periodNanos) {
      // The nearest midpoint, so that two polls are at least half a period apart.
      long pollNanos = lastPollNanos;
      lastPollNanos =
          pollNanos + periodNanos / 2 - Math.floorMod(pollNanos - otherPollNanos, periodNanos);
      pollBefore(() -> followPolls(other), 1, periodNanos);
    } else {
      schedule(POLL_CHECK_INTERVAL, () -> followPolls(other));
    }
  }

  /** Runs {@code task} after the other tasks of this turn, and before the loop sleeps. */
  void executeAfterTurn(Runnable task) {
    if (!eventLoop.isShuttingDown()) {
      eventLoop.executeAfterEventLoopIteration(() -> runInline(task));
    }
  }

  private void pollBefore(Runnable task, int pollCount, long periodNanos) {
    Runnable sleep =
        () -> {
          LockSupport.parkNanos(lastPollNanos + periodNanos - System.nanoTime());
          lastPollNanos = System.nanoTime();
          // A timer runs after the poll, and after the tasks that the poll's events submit.
          schedule(
              Duration.ZERO,
              pollCount == 1 ? task : () -> pollBefore(task, pollCount - 1, periodNanos));
        };
    executeAfterTurn(() -> executeAfterTurn(sleep));
  }
}
