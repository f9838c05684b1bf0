package io.headwater.simulation.sites;

import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Every state that one key has had at each site. */
final class KeyHistory {
  /** A committed state of the key at one site. */
  static final class State {
    /** The number of changes in the site's {@link PartitionLog} through this one. */
    final int changeCount;

    /** Null if the key is absent. */
    final byte[] record;

    /** Null for an absence whose delete the site does not know. */
    final SourceWrite write;

    /** Whether the site has held this state only while it was rejoining or refilling. */
    boolean hidden;

    /** Whether the tombstone of another delete has replaced that of {@link #write}. */
    boolean tombstoneReplaced;

    State(int changeCount, byte[] record, SourceWrite write) {
      this.changeCount = changeCount;
      this.record = record;
      this.write = write;
    }
  }

  /** The key at one site. */
  static final class Timeline {
    /** Consecutive absences are one element. */
    final List<State> states = new ArrayList<>(List.of(new State(0, null, null)));

    /** The index in {@link #states} that completed operations prove the site to have reached. */
    int observedIndex;

    /** The last completed read whose state was not recorded yet, or null. */
    EarlyRead lastEarlyRead;

    /** The last acknowledged write, until a replica applies it. */
    EarlyRead unappliedWrite;

    /** The original version of the newest write that the site has made readable. */
    Version shownVersion = Version.ZERO;

    /** The write behind the last stored record or tombstone; null if that has no known origin. */
    SourceWrite currentWrite;

    /** The delete whose tombstone was purged last. */
    SourceWrite purgedDelete;

    /** The highest original version that the site has ever held. */
    Version maxReceivedVersion = Version.ZERO;

    /** The site's position when its last absence ended. */
    Version lastAbsentPosition = Version.ZERO;

    /** The executed operations that wrote the key and kept its payload, oldest first. */
    final List<ClientOperation> samePayloadWrites = new ArrayList<>();

    /** Returns the {@link #samePayloadWrites} of {@code epoch} that read the current payload. */
    List<ClientOperation> listSamePayloadWrites(long epoch) {
      int writeId = Values.getWriteId(states.getLast().record);
      return samePayloadWrites.stream()
          .filter(
              write ->
                  write.executedEpoch == epoch
                      && Values.getWriteId(write.readRecords[0]) == writeId)
          .toList();
    }

    Version getAbsentThrough() {
      return states.getLast().record == null ? new Version(Long.MAX_VALUE, 0) : lastAbsentPosition;
    }

    /** A rejoin of {@code source} rolls a purged delete back without a change of the key. */
    void recordRejoin(Site source) {
      if (purgedDelete != null
          && purgedDelete.equals(currentWrite)
          && purgedDelete.getReceivedNanos(source) == Long.MAX_VALUE) {
        currentWrite = null;
        states.getLast().tombstoneReplaced |= purgedDelete.equals(states.getLast().write);
      }
    }

    void recordDataLoss(int changeCount) {
      states.add(new State(changeCount, null, null));
      states.getLast().hidden = true;
      observedIndex = states.size() - 1;
      lastEarlyRead = null;
      currentWrite = null;
      unappliedWrite = null;
      maxReceivedVersion = Version.ZERO;
      lastAbsentPosition = Version.ZERO;
    }

    State findState(int changeCount) {
      int index = states.size() - 1;
      while (states.get(index).changeCount > changeCount) {
        index--;
      }
      return states.get(index);
    }
  }

  final Key key;
  final int partition;
  final NavigableSet<Version> deleteVersions = new TreeSet<>();

  /** What all sources have written to this key. */
  final List<SourceWrite> writes = new ArrayList<>();

  /** Operations that have deleted this key and have not been matched with a committed delete. */
  final List<ClientOperation> pendingDeletes = new ArrayList<>();

  /** Null unless this key is an account. */
  Bank bank;

  private final List<Timeline> timelines =
      Stream.generate(Timeline::new).limit(RunParameters.MAX_SITE_COUNT).toList();

  KeyHistory(int partition, Key key) {
    this.key = key;
    this.partition = partition;
  }

  Timeline getTimeline(Site site) {
    return timelines.get(site.index);
  }

  byte[] getRecord(Site site) {
    return getTimeline(site).states.getLast().record;
  }

  /**
   * Returns the deletes that an absence may stand for if it replaces the record of {@code write}.
   */
  List<SourceWrite> listDeletesAfter(SourceWrite write) {
    return writes.stream()
        .filter(later -> later.record == null && later.version.isAfter(write.version))
        .toList();
  }

  /** Returns whether {@code site} has held {@code write} or a state that supersedes it. */
  boolean hasReceived(Site site, SourceWrite write) {
    Timeline timeline = getTimeline(site);
    Version nextDelete = deleteVersions.ceiling(write.version);
    // An absence supersedes the write only if the key was deleted with or after it.
    return !write.version.isAfter(timeline.maxReceivedVersion)
        || (nextDelete != null && !nextDelete.isAfter(timeline.getAbsentThrough()));
  }

  @Override
  public String toString() {
    return "key=" + key;
  }
}
