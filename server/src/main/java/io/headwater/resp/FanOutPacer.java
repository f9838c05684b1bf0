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

  private final LongSupplier usedBytes;
  private final long stepBytes;
  private long unpacedBytes;

  FanOutPacer(LongSupplier usedBytes, long totalMemoryBytes) {
    this.usedBytes = usedBytes;
    this.stepBytes = totalMemoryBytes / 8;
  }

  /** Call this before queueing {@code byteCount} for a subscriber. It may block. */
  void paceBytes(long byteCount) {
    unpacedBytes += byteCount;
    if (unpacedBytes < stepBytes) {
      return;
    }
    unpacedBytes = 0;
    long minBytes = Long.MAX_VALUE;
    long progressNanos = System.nanoTime();
    for (long bytes = usedBytes.getAsLong();
        bytes > 2 * stepBytes && System.nanoTime() - progressNanos < DRAIN_TIMEOUT.toNanos();
        bytes = usedBytes.getAsLong()) {
      if (bytes < minBytes) {
        minBytes = bytes;
        progressNanos = System.nanoTime();
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
