package io.headwater.simulation.sites;

import io.headwater.partition.Role;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/** What the source of one epoch did in one partition. */
final class EpochHistory {
  final PartitionLog source;
  final Version start;

  /** The source's {@link PartitionLog#sourcePeriod}. */
  final int sourcePeriod;

  /** Whether the source has lost its disks since it started this epoch. */
  boolean sourceDataLost;

  /** Whether the epoch started with the data of a backup. */
  final boolean restored;

  /** The sinks at the start of this epoch, and those that were added and have started a stream. */
  final Set<String> memberNames;

  /** The highest epoch that the source knew before, and the epoch of its data. */
  final List<Long> previousEpochs;

  /** Whether {@code --above-epoch} or a skipped number told the source of epochs in between. */
  private final boolean passesEpochs;

  /** The epochs in which other sites were still sources when this one started. */
  private final List<Long> unfencedEpochs;

  /** The last epoch of each site that was wiped and not yet refilled when this one started. */
  private final Map<PartitionLog, Long> wipedEpochs = new HashMap<>();

  /** All epochs of the partition. */
  private final NavigableMap<Long, EpochHistory> epochs;

  /** The size of the source's log at the start and after each position of the epoch. */
  final List<Integer> changeCounts = new ArrayList<>();

  EpochHistory(
      PartitionLog source,
      Version start,
      List<PartitionLog> logs,
      NavigableMap<Long, EpochHistory> epochs) {
    this.epochs = epochs;
    this.unfencedEpochs =
        logs.stream()
            .filter(log -> log.role == Role.SOURCE && !log.equals(source))
            .map(log -> log.position.epoch())
            .toList();
    logs.stream().filter(log -> !log.hasData).forEach(log -> wipedEpochs.put(log, log.lostEpoch));
    this.source = source;
    this.start = start;
    this.restored = source.storedState.restorePending;
    this.memberNames = new HashSet<>(source.storedState.source.sinks.keySet());
    this.sourcePeriod = source.sourcePeriod;
    this.previousEpochs = List.of(source.replication.epoch(), source.position.epoch());
    long knownEpoch = source.replication.epoch();
    this.passesEpochs =
        !Epochs.hasSameIdentifier(start.epoch(), knownEpoch)
            && (source.role == Role.SOURCE
                || Epochs.getNumber(start.epoch()) > Epochs.getNumber(knownEpoch) + 1);
    changeCounts.add(source.changeHashes.size());
  }

  /** Returns whether the loss window of this epoch must cover the writes of {@code other}. */
  boolean coversEpoch(EpochHistory other) {
    long epoch = other.start.epoch();
    return previousEpochs.contains(epoch)
        || (epoch < start.epoch() && wipedEpochs.getOrDefault(other.source, Epochs.NONE) == epoch)
        || (epoch < start.epoch() && unfencedEpochs.contains(epoch))
        || (epoch < start.epoch() && Epochs.getNumber(epoch) == Epochs.getNumber(start.epoch()))
        || (passesEpochs && epoch > previousEpochs.getFirst() && epoch < start.epoch());
  }

  /** Returns whether the source held {@code write} or a later one when it started this epoch. */
  boolean startsWith(SourceWrite write) {
    KeyHistory.State state = write.key.getTimeline(source.site).findState(changeCounts.getFirst());
    Version version =
        state.record == null ? write.key.deleteVersions.lower(start) : state.write.version;
    return version != null && !write.version.isAfter(version);
  }

  /** Records that the remaining positions through {@code sequence} have changed no key. */
  void skipThrough(long sequence) {
    while (getLastSequence() < sequence) {
      changeCounts.add(changeCounts.getLast());
    }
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
              ? !state.tombstoneReplaced && !isDroppedByRestore(key, state)
              : state.write.version.epoch() == start.epoch())) {
        return state.write;
      }
      if (inherited) {
        break;
      }
    }
    return null;
  }

  /**
   * Returns whether this epoch has adopted a sink's absence over {@code state} of its backup, a
   * write that a failover had lost.
   */
  private boolean isDroppedByRestore(KeyHistory key, KeyHistory.State state) {
    return restored
        && epochs.tailMap(state.write.version.epoch(), false).values().stream()
            .anyMatch(other -> !other.equals(this) && !other.startsWith(state.write))
        && key.getTimeline(source.site).states.stream()
            .filter(later -> later.changeCount > state.changeCount)
            .findFirst()
            .filter(next -> next.changeCount <= changeCounts.getLast())
            .filter(next -> next.record == null && next.write == null)
            .isPresent();
  }
}
