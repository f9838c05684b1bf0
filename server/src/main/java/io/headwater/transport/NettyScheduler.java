package io.headwater.transport;

import io.headwater.runtime.EventExecutorScheduler;
import java.time.Duration;
import java.util.function.Consumer;

/** A scheduler that can own connections. */
final class NettyScheduler extends EventExecutorScheduler {
  final NettyPollingEventLoop eventLoop;

  NettyScheduler(NettyPollingEventLoop eventLoop, Consumer<Throwable> fatalErrorHandler) {
    super(eventLoop, fatalErrorHandler);
    this.eventLoop = eventLoop;
  }

  @Override
  public void scheduleBatch(Duration interval, Runnable task) {
    eventLoop.scheduleBatch(interval.toNanos(), () -> runInline(task));
  }

  /** Runs {@code task} after the other tasks of this turn, and before the loop sleeps. */
  void executeAfterTurn(Runnable task) {
    if (!eventLoop.isShuttingDown()) {
      eventLoop.executeAfterEventLoopIteration(() -> runInline(task));
    }
  }
}
