package io.headwater.keyspace;

import io.headwater.record.Key;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs operations on the partitions of this node. Methods are thread-safe and do not block. */
public interface KeyValueService {
  /** The limit on the keys and records that one operation writes. */
  int MAX_OPERATION_BYTES = 20 << 20;

  /**
   * The same with the pages of collections. A sorted set of the largest packed size has two trees
   * of that size.
   */
  int MAX_OPERATION_BYTES_WITH_PAGES = 34 << 20;

  /**
   * The limit on the keys and pages that one operation writes or deletes. Each takes about 1 KiB of
   * heap.
   */
  int MAX_OPERATION_KEYS = 20_000;

  /**
   * Runs linearizable reads. They are not ordered with each other or with unfinished writes. One
   * call with many operations costs much less than many calls.
   */
  void submitReads(int partition, boolean followerAllowed, List<? extends Operation> operations);

  /**
   * Runs operations on the source's leader, those of one slot in the order of submission, and
   * completes each once a majority has synced its changes. They may also only read.
   */
  void submitWrites(int partition, List<? extends Operation> operations);

  /**
   * Keeps {@link Keyspace#hasChangedSince} of the local replica exact for {@code keys} and the
   * tokens that are read from now on. Run the result once to end that.
   */
  Runnable registerWatch(int partition, List<Key> keys);

  /** Returns the number of keys in the local replica, which may be stale; 0 without one. */
  long getKeyCount(int partition);

  /**
   * Returns the current key counts of at least the non-empty ones of {@code slots}, which belong to
   * {@code partition}. With fewer than 256 partitions, those of large slots are estimates.
   */
  CompletableFuture<Map<Integer, Long>> countKeysBySlot(int partition, BitSet slots);

  /**
   * Returns whether the local replica of {@code partition} knows a Raft leader. That leader may
   * still be applying its log, or handing the partition over.
   */
  default boolean hasElectedLeader(int partition) {
    return false;
  }

  /** Returns whether some partition of the site is known to lack its data. */
  default boolean isLoading() {
    return false;
  }
}
