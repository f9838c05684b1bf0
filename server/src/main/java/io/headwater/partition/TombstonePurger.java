package io.headwater.partition;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.storage.KeyReads;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** Removes a partition's oldest tombstones, through the log. */
public final class TombstonePurger {
  private static final int BATCH_SIZE = 128;
  private static final long IDLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Leader leader;
  private final LongSupplier maxBytes;
  private final BiConsumer<Key, KeyMetadata> beforePurge;
  private final LeaderPermit permit;
  private boolean committing;
  private long nextPurgeNanos;

  public TombstonePurger(
      Leader leader, LongSupplier maxBytes, BiConsumer<Key, KeyMetadata> beforePurge) {
    this.leader = leader;
    this.maxBytes = maxBytes;
    this.beforePurge = beforePurge;
    this.nextPurgeNanos = getNanoTime();
    this.permit = leader.getReplica().getContext().permits().purgeBacklog;
  }

  /**
   * Removes a batch of the tombstones through {@code confirmed}, which no site needs. While
   * tombstones exceed their byte bound, it also removes those through {@code limit}.
   */
  public void purgeTombstones(Version confirmed, Version limit) {
    PartitionStore store = leader.getReplica().getStore();
    long tombstoneBytes = store.getTombstoneBytes();

    boolean overBound = tombstoneBytes > maxBytes.getAsLong();
    if (committing || tombstoneBytes == 0 || (!overBound && getNanoTime() - nextPurgeNanos < 0)) {
      return;
    }
    Version through = overBound ? limit : Version.min(confirmed, limit);

    List<Key> keys = new ArrayList<>();
    store.scanTombstones(
        Version.ZERO,
        (key, metadata) ->
            !metadata.version().isAfter(through) && keys.add(key) && keys.size() < BATCH_SIZE);
    if (keys.size() < BATCH_SIZE) {
      nextPurgeNanos = getNanoTime() + IDLE_INTERVAL_NANOS;
    } else if (!overBound && !permit.tryAcquire(leader)) {
      // All partitions release their tombstones at the end of a catch-up.
      return;
    }
    if (keys.isEmpty()) {
      return;
    }
    leader.prefetchKeys(new KeyReads(List.of(), keys));
    for (Key key : keys) {
      KeyMetadata current = leader.getKeyMetadata(key);
      if (current != null && current.isTombstone() && !current.version().isAfter(through)) {
        beforePurge.accept(key, current);
        leader.changeKey(key, null, null);
        leader.setState(leader.getState().withPurgedThrough(current.version()));
      }
    }
    committing = true;
    leader.commitEntry(
        () -> {
          committing = false;
          permit.releasePermit(leader);
        });
  }

  private long getNanoTime() {
    return leader.getReplica().getContext().clock().getNanoTime();
  }
}
