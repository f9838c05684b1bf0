package io.headwater.simulation.sites;

import io.headwater.record.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the source of one epoch did in one partition. */
final class EpochHistory {
  /** The state that the source of {@code history} had at {@code sequence}. */
  record Position(EpochHistory history, long sequence) {
    SourceWrite findWrite(KeyHistory key) {
      return history.findWrite(key, sequence);
    }

    /** Returns whether the slot group of {@code key} has passed through {@code other}. */
    boolean includesPosition(Position other, KeyHistory key) {
      if (history.epoch <= other.history.epoch) {
        return history.equals(other.history) && sequence >= other.sequence;
      }
      Position fork = history.forks[key.key.getSlotGroup()];
      return fork != null && fork.includesPosition(other, key);
    }
  }

  final PartitionLog source;
  final long epoch;
  final long forkNanos;

  /** By slot group, the state that this epoch continues; null for an empty one. */
  final Position[] forks;

  /** The epoch that the source has raised to this one without a pause, or null. */
  final EpochHistory raisedEpoch;

  /** What the source had written in this epoch before its disks were rolled back, or null. */
  final EpochHistory rolledBackBranch;

  final NavigableMap<Long, SourceWrite> writesBySequence = new TreeMap<>();

  /** Whether the source has lost its disks since it started this epoch. */
  boolean sourceDataLost;

  /** See {@link PromotionKeepsShownWrites#isSeparateSource}, as of the fork. */
  boolean separateSource;

  private final Map<KeyHistory, SourceWrite> lastWrites = new HashMap<>();

  EpochHistory(
      PartitionLog source,
      long epoch,
      long forkNanos,
      EpochHistory raisedEpoch,
      EpochHistory rolledBackBranch) {
    this.raisedEpoch = raisedEpoch;
    this.source = source;
    this.epoch = epoch;
    this.forkNanos = forkNanos;
    forks = new Position[Key.SLOT_GROUP_COUNT];
    this.rolledBackBranch = rolledBackBranch;
  }

  /** Creates the branch of a source on older disks, which reuses the later sequence numbers. */
  EpochHistory(EpochHistory rolledBackBranch, long lastSharedSequence) {
    this.rolledBackBranch = rolledBackBranch;
    source = rolledBackBranch.source;
    epoch = rolledBackBranch.epoch;
    forkNanos = rolledBackBranch.forkNanos;
    forks = rolledBackBranch.forks;
    raisedEpoch = rolledBackBranch.raisedEpoch;
    separateSource = rolledBackBranch.separateSource;
    rolledBackBranch.writesBySequence.headMap(lastSharedSequence, true).values().stream()
        .forEach(this::addWrite);
  }

  void addWrite(SourceWrite write) {
    writesBySequence.put(write.version.sequence(), write);
    lastWrites.put(write.key, write);
  }

  /** Returns the epoch with which the site became the source. */
  EpochHistory findTakeover() {
    return raisedEpoch == null ? this : raisedEpoch.findTakeover();
  }

  /** Returns whether the slot group of {@code key} continues a state of {@code ancestorEpoch}. */
  boolean hasAncestor(long ancestorEpoch, KeyHistory key) {
    Position fork = forks[key.key.getSlotGroup()];
    return fork != null
        && (fork.history.epoch == ancestorEpoch || fork.history.hasAncestor(ancestorEpoch, key));
  }

  /** Returns the epoch that the slot group of {@code key} continues, or null. */
  EpochHistory findParent(KeyHistory key) {
    Position fork = forks[key.key.getSlotGroup()];
    return fork == null ? null : fork.history;
  }

  /** Returns the write behind the state of {@code key} with which this epoch started. */
  SourceWrite findInheritedWrite(KeyHistory key) {
    Position fork = forks[key.key.getSlotGroup()];
    return fork == null ? key.initialAbsence : fork.findWrite(key);
  }

  SourceWrite findLastWrite(KeyHistory key) {
    SourceWrite write = lastWrites.get(key);
    return write != null ? write : findInheritedWrite(key);
  }

  private SourceWrite findWrite(KeyHistory key, long sequence) {
    SourceWrite write = findLastWrite(key);
    while (write.version.epoch() == epoch && write.version.sequence() > sequence) {
      write = write.parent;
    }
    return write;
  }
}
