package io.headwater.resp;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Lets subscribers drain while a message is copied for many of them, so that the copies alone do
 * not exhaust the memory for clients. Confined to the broker's thread.
 */
final class FanOutPacer {
  /** Subscribers that release no memory for this long are not awaited. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private final LongSupplier unsentMessageBytes;
  private final LongSupplier usedBytes;
  private final long totalMemoryBytes;

  /** The unsent bytes that have outlasted {@link #DRAIN_TIMEOUT}. They are not awaited again. */
  private long stalledBytes;

  /** {@code usedBytes} is the memory of all clients, including {@code unsentMessageBytes}. */
  FanOutPacer(LongSupplier unsentMessageBytes, LongSupplier usedBytes, long totalMemoryBytes) {
    this.unsentMessageBytes = unsentMessageBytes;
    this.usedBytes = usedBytes;
    this.totalMemoryBytes = totalMemoryBytes;
  }

  /** Call this before queueing a message for a subscriber. */
  void awaitCapacity() {
    long minBytes = Long.MAX_VALUE;
    long progressNanos = 0;
    while (!hasCapacity()) {
      long bytes = unsentMessageBytes.getAsLong();
      if (bytes < minBytes) {
        minBytes = bytes;
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos >= DRAIN_TIMEOUT.toNanos()) {
        stalledBytes = bytes;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Messages get a quarter of the memory, and less once all clients approach half of it. */
  boolean hasCapacity() {
    long bytes = unsentMessageBytes.getAsLong();
    stalledBytes = Math.min(stalledBytes, bytes);
    boolean memoryLow = usedBytes.getAsLong() > totalMemoryBytes / 8 * 3;
    return bytes - stalledBytes <= totalMemoryBytes / (memoryLow ? 16 : 4);
  }
}
