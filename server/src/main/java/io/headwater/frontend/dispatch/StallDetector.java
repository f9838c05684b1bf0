package io.headwater.frontend.dispatch;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;

/**
 * Detects partitions that complete none of one event loop's writes, as during a storage stall. A
 * submitted write cannot be withdrawn, so further ones are held instead, and can still be refused.
 */
public final class StallDetector {
  public static final Duration MIN_STALL_DURATION = Duration.ofSeconds(2);

  private static final class Progress {
    int unfinishedBatchCount;
    long lastChangeNanos;
  }

  private final Int2ObjectOpenHashMap<Progress> progressByPartition = new Int2ObjectOpenHashMap<>();
  private final long stallNanos;

  StallDetector(Duration holdTimeout) {
    stallNanos = Math.max(holdTimeout.toNanos(), MIN_STALL_DURATION.toNanos());
  }

  void recordSubmission(int partition, long nowNanos) {
    Progress progress = progressByPartition.computeIfAbsent(partition, _ -> new Progress());
    if (progress.unfinishedBatchCount++ == 0) {
      progress.lastChangeNanos = nowNanos;
    }
  }

  void recordCompletion(int partition, long nowNanos) {
    Progress progress = progressByPartition.get(partition);
    progress.unfinishedBatchCount--;
    progress.lastChangeNanos = nowNanos;
  }

  boolean isStalled(int partition, long nowNanos) {
    Progress progress = progressByPartition.get(partition);
    return progress != null
        && progress.unfinishedBatchCount > 0
        && nowNanos - progress.lastChangeNanos > stallNanos;
  }
}
