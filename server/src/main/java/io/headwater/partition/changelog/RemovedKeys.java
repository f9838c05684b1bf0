package io.headwater.partition.changelog;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The last versions of the keys whose tombstones a replica purged most recently. They tell {@code
 * WATCH} whether a key without a tombstone was written and deleted meanwhile. Thread-safe.
 */
public final class RemovedKeys {
  /**
   * An unregistered watch of an absent key survives this many deletes of other keys of its
   * partition.
   */
  private static final int CAPACITY = 1024;

  private record Removal(long keyHash, Version version) {}

  /** The registered watches of one key hash. */
  private static final class Watch {
    int referenceCount;

    /**
     * Like {@link RemovedKeys#evictedThrough}, but later removals of other keys do not raise it.
     */
    Version evictedThrough;

    Watch(Version evictedThrough) {
      this.evictedThrough = evictedThrough;
    }
  }

  private final Long2ObjectOpenHashMap<Watch> watchesByKeyHash = new Long2ObjectOpenHashMap<>();
  private final Deque<Removal> removals = new ArrayDeque<>();

  /** At or above the version of every removed key that {@link #removals} lacks. */
  private Version evictedThrough = Version.ZERO;

  /** Starts again for a store that has purged tombstones through {@code purgedThrough}. */
  public synchronized void resetRemovals(Version purgedThrough) {
    removals.clear();
    evictedThrough = purgedThrough;
    watchesByKeyHash.values().forEach(watch -> watch.evictedThrough = purgedThrough);
  }

  /** Remembers the last removal of each of {@code keys}, until the result runs. */
  public synchronized Runnable registerWatch(List<Key> keys) {
    for (Key key : keys) {
      watchesByKeyHash.computeIfAbsent(key.getHash(), _ -> new Watch(evictedThrough))
          .referenceCount++;
    }
    return () -> unregisterWatch(keys);
  }

  private synchronized void unregisterWatch(List<Key> keys) {
    for (Key key : keys) {
      if (--watchesByKeyHash.get(key.getHash()).referenceCount == 0) {
        watchesByKeyHash.remove(key.getHash());
      }
    }
  }

  /** Call this before the store loses {@code metadata}. */
  public synchronized void recordRemoval(Key key, KeyMetadata metadata) {
    if (removals.size() == CAPACITY) {
      Removal evicted = removals.remove();
      evictedThrough = Version.max(evictedThrough, evicted.version);
      Watch watch = watchesByKeyHash.get(evicted.keyHash);
      if (watch != null) {
        watch.evictedThrough = Version.max(watch.evictedThrough, evicted.version);
      }
    }
    removals.add(new Removal(key.getHash(), metadata.version()));
  }

  /**
   * Returns whether {@code key}, which the store lacks, may have had a version after {@code
   * version}.
   */
  public synchronized boolean mayHaveChangedAfter(Key key, Version version) {
    for (Removal removal : removals) {
      if (removal.keyHash == key.getHash() && removal.version.isAfter(version)) {
        return true;
      }
    }
    Watch watch = watchesByKeyHash.get(key.getHash());
    return (watch == null ? evictedThrough : watch.evictedThrough).isAfter(version);
  }
}
