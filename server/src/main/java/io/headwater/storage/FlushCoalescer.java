package io.headwater.storage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Serves all flush requests that arrive close together with one flush, off the caller's thread. */
final class FlushCoalescer implements AutoCloseable {
  /** Long enough for every partition to react to the same log truncation. */
  private static final Duration FLUSH_DELAY = Duration.ofMillis(100);

  /**
   * RocksDB takes a second to discard each flush requested after an error, and recovers only once
   * none is left. Faster retries would keep it from ever recovering.
   */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  private final BooleanSupplier flush;
  private final ScheduledExecutorService executor;

  /** The requests not yet served. While there are any, one flush is scheduled or running. */
  private final List<Runnable> callbacks = new ArrayList<>();

  /**
   * Takes ownership of {@code executor}. {@code flush} blocks, and returns false if it failed; it
   * is then retried.
   */
  FlushCoalescer(ScheduledExecutorService executor, BooleanSupplier flush) {
    this.executor = executor;
    this.flush = flush;
  }

  synchronized void requestFlush(Runnable callback) {
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      scheduleFlush(FLUSH_DELAY);
    }
  }

  /** Drops the waiting requests. A flush in progress continues. */
  @Override
  public synchronized void close() {
    executor.shutdownNow();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // runFlush reports its own exceptions.
  private synchronized void scheduleFlush(Duration delay) {
    if (!executor.isShutdown()) {
      executor.schedule(this::runFlush, delay.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  private void runFlush() {
    List<Runnable> servedCallbacks;
    synchronized (this) {
      servedCallbacks = List.copyOf(callbacks);
    }
    try {
      if (!flush.getAsBoolean()) {
        scheduleFlush(RETRY_DELAY);
        return;
      }
      synchronized (this) {
        callbacks.subList(0, servedCallbacks.size()).clear();
        if (!callbacks.isEmpty()) {
          scheduleFlush(FLUSH_DELAY);
        }
      }
      servedCallbacks.forEach(Runnable::run);
    } catch (RuntimeException exception) {
      if (!executor.isShutdown()) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, exception);
      }
    }
  }
}
