package io.headwater.simulation.sites;

import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.List;

/** What the source of one epoch did in one partition. */
final class EpochHistory {
  final PartitionLog source;
  final Version start;

  /** The highest epoch that the source knew before, and the epoch of its data. */
  final List<Long> previousEpochs;

  /** The size of the source's log at the start and after each position of the epoch. */
  final List<Integer> changeCounts = new ArrayList<>();

  EpochHistory(PartitionLog source, Version start) {
    this.source = source;
    this.start = start;
    this.previousEpochs = List.of(source.replication.epoch(), source.position.epoch());
    changeCounts.add(source.changeHashes.size());
  }

  long getLastSequence() {
    return start.sequence() + changeCounts.size() - 1;
  }

  /** Returns the source's record of {@code key} at {@code position}, or null. */
  byte[] findRecord(KeyHistory key, Version position) {
    int changeCount = changeCounts.get(Math.toIntExact(position.sequence() - start.sequence()));
    return key.getTimeline(source.site).findState(changeCount).record;
  }

  /**
   * Returns the last write of {@code key} that was acknowledged before {@code timeNanos} and that
   * the source made in this epoch or held at its start; null if there is none.
   */
  SourceWrite findAcknowledgedWrite(KeyHistory key, long timeNanos) {
    for (KeyHistory.State state : key.getTimeline(source.site).states.reversed()) {
      boolean inherited = state.changeCount <= changeCounts.getFirst();
      if (state.write != null
          && state.write.acknowledgedNanos < timeNanos
          && (inherited
              ? !state.tombstoneReplaced
              : state.write.version.epoch() == start.epoch())) {
        return state.write;
      }
      if (inherited) {
        break;
      }
    }
    return null;
  }
}
