package io.headwater.simulation.sites;

import io.headwater.record.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Every write of one key, and every state that the key has had at each site. */
final class KeyHistory {
  /** A committed state of the key at one site. */
  static final class State {
    final SourceWrite write;

    /** Whether no client may see this state, because the site refused the key meanwhile. */
    boolean hidden;

    State(SourceWrite write, boolean hidden) {
      this.write = write;
      this.hidden = hidden;
    }
  }

  /** The key at one site. */
  static final class Timeline {
    /** Includes the states between two observed ones, which a replica may have served. */
    final List<State> states = new ArrayList<>();

    /** The index in {@link #states} that completed operations prove the site to have reached. */
    int observedIndex;

    /** The last completed read whose state was not recorded yet, or null. */
    EarlyRead lastEarlyRead;

    /** The last acknowledged write, until a replica applies it. */
    EarlyRead unappliedWrite;

    /** Whether the site serves the last state. */
    boolean readable;

    /** Whether the site stores a tombstone for the last state. */
    boolean hasTombstone;

    /** Since when the site has refused the key as diverged, or -1. */
    long quarantinedNanos = -1;

    /** The last time at which a quarantine has ended or could have begun, or -1. */
    long lastRefusalNanos = -1;

    /** The last position that the site has served as a sink, or null, and when it got there. */
    EpochHistory.Position servedPosition;

    long servedPositionNanos;

    /** The last write that the site has served as a sink. */
    SourceWrite shownWrite;

    /** The writes that the site has left for a state that does not reflect them. */
    final List<SourceWrite> abandonedWrites = new ArrayList<>();

    /** The executed writes that kept the key's payload or absence, oldest first. */
    final List<ClientOperation> samePayloadWrites = new ArrayList<>();

    private Timeline(SourceWrite initialAbsence) {
      states.add(new State(initialAbsence, /* hidden= */ true));
      shownWrite = initialAbsence;
    }

    SourceWrite getCurrentWrite() {
      return states.getLast().write;
    }

    /**
     * Appends the states that lead to {@code next}. A replica may have served them if the key was
     * readable, and on another branch only if it {@code staysReadable}.
     */
    void moveTo(SourceWrite next, boolean staysReadable, Site site, long nowNanos) {
      SourceWrite current = getCurrentWrite();
      SourceWrite ancestor = next.findCommonAncestor(current);
      boolean diverged = !ancestor.equals(current);
      if (diverged) {
        abandonedWrites.add(current);
      }
      for (SourceWrite write : next.listPathFrom(ancestor)) {
        if (!write.equals(current)) {
          write.recordReceipt(site, nowNanos);
          states.add(new State(write, !readable || (diverged && !staysReadable)));
        }
      }
    }

    /** A replica serves {@code write}, possibly after another one has applied later states. */
    void revealState(SourceWrite write) {
      int index = states.size() - 1;
      while (index >= 0 && !states.get(index).write.equals(write)) {
        index--;
      }
      if (index >= 0) {
        states.subList(index, readable ? states.size() : index + 1).stream()
            .filter(state -> state.write.reflectsWrite(write))
            .forEach(state -> state.hidden = false);
      }
    }

    void recordDataLoss() {
      states.add(new State(states.getFirst().write, /* hidden= */ true));
      observedIndex = states.size() - 1;
      lastEarlyRead = null;
      unappliedWrite = null;
      readable = false;
      hasTombstone = false;
      quarantinedNanos = -1;
    }
  }

  final Key key;

  /** Null if the values are strings. */
  PagedValues pagedValues;

  final int partition;
  final SourceWrite initialAbsence = new SourceWrite(this);

  /** What all sources have written to this key. */
  final List<SourceWrite> writes = new ArrayList<>();

  /** Operations that have deleted this key and have not been matched with a committed delete. */
  final List<ClientOperation> pendingDeletes = new ArrayList<>();

  /** Null unless this key is an account. */
  Bank bank;

  private final List<Timeline> timelines =
      Stream.generate(() -> new Timeline(initialAbsence))
          .limit(RunParameters.MAX_SITE_COUNT)
          .toList();

  KeyHistory(int partition, Key key) {
    this.key = key;
    this.partition = partition;
  }

  Timeline getTimeline(Site site) {
    return timelines.get(site.index);
  }

  byte[] getRecord(Site site) {
    return getTimeline(site).getCurrentWrite().record;
  }

  boolean isQuarantined(Site site) {
    return getTimeline(site).quarantinedNanos >= 0;
  }

  @Override
  public String toString() {
    return "key=" + key;
  }

  /** Returns the value in the stored {@code record}, and in the pages that it refers to. */
  byte[] readValue(byte[] record, Function<Key, byte[]> pageReader) {
    return pagedValues == null ? record : pagedValues.readValue(record, pageReader);
  }

  /** Like {@link #readValue}, for a record whose pages may not be written yet. */
  byte[] findValue(byte[] record) {
    return pagedValues == null ? record : pagedValues.findValue(record);
  }
}
