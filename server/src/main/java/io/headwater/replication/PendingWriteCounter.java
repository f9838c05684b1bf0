package io.headwater.replication;

import io.headwater.partition.log.PartitionState;
import io.headwater.replication.state.SinkRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Counts the writes that one sink has not confirmed. Consecutive writes of a key can share one
 * change, so the difference of the sequence numbers omits {@link PartitionState#mergedWriteCount}.
 * Samples relate that count to positions. A missing sample makes the result too high, never too
 * low.
 */
final class PendingWriteCounter {
  private static final int MAX_SAMPLE_COUNT = 256;

  private record Sample(long sequence, long mergedWriteCount) {}

  private final SinkRecord record;

  /** Above the sink's confirmed sequence number, in ascending order. */
  private final List<Sample> samples = new ArrayList<>();

  private long lastConfirmedSequence;

  PendingWriteCounter(SinkRecord record) {
    this.record = record;
    lastConfirmedSequence = record.getConfirmedSequence();
  }

  void recordSample(PartitionState applied) {
    if (record.getConfirmedSequence() < lastConfirmedSequence) {
      // The sink has lost data, and the samples of those positions are gone.
      record.confirmedMergedWriteCount = Math.min(0, record.confirmedMergedWriteCount);
    }
    lastConfirmedSequence = record.getConfirmedSequence();
    long lastCount =
        samples.isEmpty() ? record.confirmedMergedWriteCount : samples.getLast().mergedWriteCount;
    if (applied.mergedWriteCount() > lastCount) {
      if (samples.size() == MAX_SAMPLE_COUNT) {
        // Halves the resolution of a long backlog.
        for (int index = samples.size() - 2; index >= 0; index -= 2) {
          samples.remove(index);
        }
      }
      samples.add(new Sample(applied.position().sequence(), applied.mergedWriteCount()));
    }
    while (!samples.isEmpty() && samples.getFirst().sequence <= record.getConfirmedSequence()) {
      record.confirmedMergedWriteCount = samples.removeFirst().mergedWriteCount;
    }
  }

  long countWrites(PartitionState applied) {
    recordSample(applied);
    long changeCount = applied.position().sequence() - record.getConfirmedSequence();
    return Math.max(0, changeCount) + record.countMergedWrites(applied);
  }
}
