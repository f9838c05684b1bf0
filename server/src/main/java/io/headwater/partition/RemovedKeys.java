package io.headwater.partition;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The last versions of the keys whose tombstones a replica purged most recently. They tell {@code
 * WATCH} whether a key without a tombstone was written and deleted meanwhile. Thread-safe.
 */
final class RemovedKeys {
  /** A watch of an absent key survives this many deletes of other keys of its partition. */
  private static final int CAPACITY = 1024;

  private record Removal(long keyHash, Version version) {}

  private final Deque<Removal> removals = new ArrayDeque<>();

  /** At or above the version of every removed key that {@link #removals} lacks. */
  private Version evictedThrough = Version.ZERO;

  /** Starts again for a store that has purged tombstones through {@code purgedThrough}. */
  synchronized void resetRemovals(Version purgedThrough) {
    removals.clear();
    evictedThrough = purgedThrough;
  }

  /** Call this before the store loses {@code metadata}. */
  synchronized void recordRemoval(Key key, KeyMetadata metadata) {
    if (removals.size() == CAPACITY) {
      evictedThrough = Version.max(evictedThrough, removals.remove().version);
    }
    removals.add(new Removal(key.getHash(), metadata.version()));
  }

  /**
   * Returns whether {@code key}, which the store lacks, may have had a version after {@code
   * version}.
   */
  synchronized boolean mayHaveChangedAfter(Key key, Version version) {
    for (Removal removal : removals) {
      if (removal.keyHash == key.getHash() && removal.version.isAfter(version)) {
        return true;
      }
    }
    return evictedThrough.isAfter(version);
  }
}
