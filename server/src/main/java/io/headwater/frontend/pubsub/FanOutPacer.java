package io.headwater.frontend.pubsub;

import io.headwater.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Lets subscribers drain while a message is copied for many of them, so that the copies alone do
 * not exhaust the memory for clients. Confined to the broker's thread.
 */
public final class FanOutPacer {
  /** Subscribers that release no memory for this long are not awaited. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private final LongSupplier unsentMessageBytes;
  private final LongSupplier usedBytes;
  private final long totalMemoryBytes;
  private final Clock clock;

  /** The paced bytes, less all that subscribers have drained since. Zero after a drain timeout. */
  private long pacedBytes;

  /** The value of {@link #unsentMessageBytes} if nothing has drained since it was last read. */
  private long expectedUnsentBytes;

  /** {@code usedBytes} is the memory of all clients, including {@code unsentMessageBytes}. */
  public FanOutPacer(
      LongSupplier unsentMessageBytes, LongSupplier usedBytes, long totalMemoryBytes, Clock clock) {
    this.clock = clock;
    this.unsentMessageBytes = unsentMessageBytes;
    this.usedBytes = usedBytes;
    this.totalMemoryBytes = totalMemoryBytes;
  }

  /** Call this before queueing {@code byteCount} for a subscriber. */
  void awaitCapacity(long byteCount) {
    long minBytes = Long.MAX_VALUE;
    long progressNanos = 0;
    while (!hasCapacity()) {
      long bytes = unsentMessageBytes.getAsLong();
      if (bytes < minBytes) {
        minBytes = bytes;
        progressNanos = clock.getNanoTime();
      } else if (clock.getNanoTime() - progressNanos >= DRAIN_TIMEOUT.toNanos()) {
        pacedBytes = 0;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    pacedBytes += byteCount;
    expectedUnsentBytes += byteCount;
  }

  /** Messages get a quarter of the memory, and less once all clients approach half of it. */
  boolean hasCapacity() {
    long bytes = unsentMessageBytes.getAsLong();
    pacedBytes -= Math.clamp(expectedUnsentBytes - bytes, 0, pacedBytes);
    expectedUnsentBytes = bytes;
    boolean memoryLow = usedBytes.getAsLong() > totalMemoryBytes / 8 * 3;
    return pacedBytes <= totalMemoryBytes / (memoryLow ? 16 : 4);
  }
}
