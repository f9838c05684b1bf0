package io.headwater.storage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Serves all flush requests that arrive close together with one flush, off the caller's thread. */
final class FlushCoalescer implements AutoCloseable {
  /** Long enough for every partition to react to the same log truncation. */
  private static final Duration FLUSH_DELAY = Duration.ofMillis(100);

  private final BooleanSupplier flush;
  private final ScheduledExecutorService executor;
  private List<Runnable> callbacks = new ArrayList<>();

  /** Takes ownership of {@code executor}. {@code flush} blocks, and returns false if it failed; it is then retried. */
  FlushCoalescer(ScheduledExecutorService executor, BooleanSupplier flush) {
    this.executor = executor;
    this.flush = flush;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // runFlush reports its own exceptions.
  synchronized void requestFlush(Runnable callback) {
    if (callbacks.isEmpty() && !executor.isShutdown()) {
      executor.schedule(this::runFlush, FLUSH_DELAY.toMillis(), TimeUnit.MILLISECONDS);
    }
    callbacks.add(callback);
  }

  /** Drops the waiting requests. A flush in progress continues. */
  @Override
  public synchronized void close() {
    executor.shutdownNow();
  }

  private void runFlush() {
    List<Runnable> servedCallbacks;
    synchronized (this) {
      servedCallbacks = callbacks;
      callbacks = new ArrayList<>();
    }
    try {
      servedCallbacks.forEach(flush.getAsBoolean() ? Runnable::run : this::requestFlush);
    } catch (RuntimeException exception) {
      if (!executor.isShutdown()) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, exception);
      }
    }
  }
}
