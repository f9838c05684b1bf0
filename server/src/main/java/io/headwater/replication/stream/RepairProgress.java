package io.headwater.replication.stream;

import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The share of one sink's catch-up that has been sent, across its sessions. Each slot group counts
 * by the changes that it lacks, because after a second cut some lack far fewer than others. Only
 * reports use it.
 */
public final class RepairProgress {
  /** By slot group: the sequence number through which earlier sessions have sent its changes. */
  private final double[] sentSequences = new double[Key.SLOT_GROUP_COUNT];

  /** The start of the oldest gap since the sink last had none. */
  private long startSequence = Long.MAX_VALUE;

  private @Nullable GapTracker gaps;

  /** Continues with {@code nextGaps}, of a session whose sink is at {@code sinkPosition}. */
  public void beginSession(GapTracker nextGaps, Version sinkPosition) {
    GapTracker previous = gaps;
    if (previous == null
        || !previous.getCoverage().hasGap()
        || previous.getSkippedThrough().isAfter(sinkPosition)) {
      resetProgress();
    } else {
      long endSequence = previous.getSkippedThrough().sequence();
      Arrays.setAll(sentSequences, group -> endSequence - countUnsentChanges(previous, group));
    }
    gaps = nextGaps;
    updateStart(nextGaps);
  }

  /** Returns a share from 0 to 1. It is 1 only if the repairs of every gap have been sent. */
  public double computeSentFraction() {
    GapTracker current = gaps;
    if (current == null) {
      return 0;
    }
    if (!current.getCoverage().hasGap()) {
      resetProgress();
      return 1;
    }
    updateStart(current);
    double unsentCount = 0;
    for (int group = 0; group < Key.SLOT_GROUP_COUNT; group++) {
      unsentCount += countUnsentChanges(current, group);
    }
    double totalCount = Key.SLOT_GROUP_COUNT * countChangesAfter(current, (double) startSequence);
    return Math.max(0, 1 - unsentCount / totalCount);
  }

  private void resetProgress() {
    startSequence = Long.MAX_VALUE;
    Arrays.fill(sentSequences, 0);
  }

  private void updateStart(GapTracker current) {
    Version complete = current.getCoverage().getCompletePosition(current.getSkippedThrough());
    startSequence = Math.min(startSequence, complete.sequence());
  }

  /** Counts the changes of the whole partition, which are proportional to those of the group. */
  private double countUnsentChanges(GapTracker current, int group) {
    if (!current.getCoverage().hasGap(LeafRange.getSlotGroupLeaves(group).start())) {
      return 0;
    }
    double sequence =
        Math.max(sentSequences[group], (double) current.getRepairedThrough(group).sequence());
    return (1 - current.getSentFraction(group)) * countChangesAfter(current, sequence);
  }

  /** Returns at least 1, because a gap that a comparison has found has no skipped change. */
  private static double countChangesAfter(GapTracker current, double sequence) {
    return Math.max(1, (double) current.getSkippedThrough().sequence() - sequence);
  }
}
