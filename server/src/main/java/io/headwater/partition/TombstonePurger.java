package io.headwater.partition;

import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Removes a partition's oldest tombstones, through the log. */
public final class TombstonePurger {
  private static final int MAX_BATCH_SIZE = 128;
  private static final long IDLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * Beyond keeping up with new deletes, a backlog is purged at this rate. All partitions release
   * theirs at the end of a catch-up, and each purge costs every replica as much as a write
   * (journal/latency.md).
   */
  private static final int BACKLOG_BATCH_SIZE = 16;

  private static final long BACKLOG_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** Below the size of any tombstone, so that the growth in bytes overestimates the new deletes. */
  private static final int MIN_TOMBSTONE_BYTES = 16;

  private final Leader leader;
  private final LongSupplier maxBytes;
  private boolean committing;
  private long nextPurgeNanos;
  private long lastTombstoneBytes;

  /** How many tombstones may be purged without a pause, because as many have arrived. */
  private long allowance;

  public TombstonePurger(Leader leader, LongSupplier maxBytes) {
    this.leader = leader;
    this.maxBytes = maxBytes;
    this.nextPurgeNanos = getNanoTime();
    this.lastTombstoneBytes = leader.getReplica().getStore().getTombstoneBytes();
  }

  /**
   * Removes a batch of the tombstones through {@code confirmed}, which no site needs. While
   * tombstones exceed their byte bound, it also removes those through {@code limit}.
   */
  public void purgeTombstones(Version confirmed, Version limit) {
    PartitionStore store = leader.getReplica().getStore();
    long tombstoneBytes = store.getTombstoneBytes();
    allowance += Math.max(0, tombstoneBytes - lastTombstoneBytes) / MIN_TOMBSTONE_BYTES;
    lastTombstoneBytes = tombstoneBytes;
    boolean overBound = tombstoneBytes > maxBytes.getAsLong();
    if (committing || tombstoneBytes == 0 || (!overBound && getNanoTime() - nextPurgeNanos < 0)) {
      return;
    }
    Version through = overBound ? limit : Version.min(confirmed, limit);
    long batchSize =
        overBound ? MAX_BATCH_SIZE : Math.min(MAX_BATCH_SIZE, BACKLOG_BATCH_SIZE + allowance);
    List<Key> keys = new ArrayList<>();
    store.scanTombstones(
        (key, metadata) ->
            !metadata.version().isAfter(through) && keys.add(key) && keys.size() < batchSize);
    boolean exhausted = keys.size() < batchSize;
    allowance = exhausted ? 0 : Math.max(0, allowance - batchSize);
    nextPurgeNanos =
        getNanoTime()
            + (exhausted
                ? IDLE_INTERVAL_NANOS
                : allowance >= MAX_BATCH_SIZE ? 0 : BACKLOG_INTERVAL_NANOS);
    if (keys.isEmpty()) {
      return;
    }
    leader.prefetchKeys(keys);
    for (Key key : keys) {
      KeyState current = leader.getKeyState(key);
      if (current != null
          && current.record() == null
          && !current.metadata().version().isAfter(through)) {
        leader.changeKey(key, null, null);
        leader.setState(leader.getState().withPurgedThrough(current.metadata().version()));
      }
    }
    committing = true;
    leader.commitEntry(() -> committing = false);
  }

  private long getNanoTime() {
    return leader.getReplica().getContext().clock().getNanoTime();
  }
}
