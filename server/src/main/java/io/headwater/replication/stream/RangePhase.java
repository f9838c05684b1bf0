package io.headwater.replication.stream;

import io.headwater.record.Key;
import org.jspecify.annotations.Nullable;

/** How far the repair of a {@link GapTracker.ActiveRange} is. */
public sealed interface RangePhase {
  /**
   * Its changed keys are being listed and sent, in key order.
   *
   * @param lastSentKey null before the first repair
   */
  record Repairing(@Nullable Key lastSentKey) implements RangePhase {}

  /** Its hash is being compared, after {@code sketchCount} rounds of {@link Sketching}. */
  record Comparing(int sketchCount) implements RangePhase {}

  /**
   * Sketches, or the receiver's list of its diverged keys, are finding the keys of {@code
   * partCount} parts that still differ.
   */
  record Sketching(int sketchCount, int partCount) implements RangePhase {}
}
