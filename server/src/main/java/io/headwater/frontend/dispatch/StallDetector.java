package io.headwater.frontend.dispatch;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Detects partitions that complete none of one event loop's writes, as during a storage stall. A
 * submitted write cannot be withdrawn, so further ones are held instead, and can still be refused.
 */
public final class StallDetector {
  public static final Duration MIN_STALL_DURATION = Duration.ofSeconds(2);

  private static final long IDLE = Long.MIN_VALUE;

  private static final class Progress {
    int unfinishedBatchCount;
    long lastChangeNanos;
  }

  private final Int2ObjectOpenHashMap<Progress> progressByPartition = new Int2ObjectOpenHashMap<>();
  private final long stallNanos;

  /** The batches of all partitions, reads included. */
  private int totalBatchCount;

  /** When the last of those was completed or the first was submitted, or {@link #IDLE}. */
  private final AtomicLong lastChangeNanos = new AtomicLong(IDLE);

  StallDetector(Duration holdTimeout) {
    stallNanos = Math.max(holdTimeout.toNanos(), MIN_STALL_DURATION.toNanos());
  }

  void recordSubmission(RequestBatch batch, long nowNanos) {
    if (totalBatchCount++ == 0) {
      lastChangeNanos.setRelease(nowNanos);
    }
    if (batch.ordered) {
      Progress progress = progressByPartition.computeIfAbsent(batch.partition, _ -> new Progress());
      if (progress.unfinishedBatchCount++ == 0) {
        progress.lastChangeNanos = nowNanos;
      }
    }
  }

  void recordCompletion(RequestBatch batch, long nowNanos) {
    lastChangeNanos.setRelease(--totalBatchCount == 0 ? IDLE : nowNanos);
    if (batch.ordered) {
      Progress progress = progressByPartition.get(batch.partition);
      progress.unfinishedBatchCount--;
      progress.lastChangeNanos = nowNanos;
    }
  }

  /** Returns for how long no partition has completed a batch while one was due. Thread-safe. */
  long getTotalStallNanos(long nowNanos) {
    long startNanos = lastChangeNanos.get();
    return startNanos == IDLE ? 0 : Math.max(0, nowNanos - startNanos);
  }

  boolean isStalled(int partition, long nowNanos) {
    Progress progress = progressByPartition.get(partition);
    return progress != null
        && progress.unfinishedBatchCount > 0
        && nowNanos - progress.lastChangeNanos > stallNanos;
  }
}
