package io.headwater.partition.write;

import io.headwater.partition.leader.EntryBuilder;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.PendingState;
import io.headwater.partition.scheduling.LeaderPermit;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.storage.KeyReads;
import io.headwater.storage.PartitionStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Removes a partition's oldest tombstones, through the log. */
public final class TombstonePurger {
  private static final int BATCH_SIZE = 128;
  private static final long BATCH_KEY_BYTES = 64 << 10;

  /**
   * Deletes can outpace one batch per tick. A partition whose tombstones exceed their bound by a
   * quarter purges this many batches at once, about the keys of the largest write.
   */
  private static final int OVERFLOW_BATCH_COUNT = 160;

  private static final long IDLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** The oldest tombstones: one batch, and further ones until {@code excessBytes} are freed. */
  private static final class Batch implements BiPredicate<Key, KeyMetadata> {
    private final List<Key> keys = new ArrayList<>();
    private final Version through;
    private final @Nullable Version resumeVersion;
    private final long excessBytes;
    private long keyBytes;
    private long freedBytes;

    Batch(Version through, @Nullable Version resumeVersion, long excessBytes) {
      this.through = through;
      this.resumeVersion = resumeVersion;
      this.excessBytes = excessBytes;
    }

    void collectKeys(PartitionStore store) {
      store.scanTombstones(Version.ZERO, this);
      if (resumeVersion != null && !isFull()) {
        store.scanTombstones(Version.max(resumeVersion, through.getNext()), this);
      }
    }

    boolean isPurgeable(Version version) {
      return !version.isAfter(through)
          || (resumeVersion != null && !resumeVersion.isAfter(version));
    }

    @Override
    public boolean test(Key key, KeyMetadata metadata) {
      if (!isPurgeable(metadata.version())) {
        return false;
      }
      keys.add(key);
      keyBytes += key.getBytes().length;
      freedBytes += PartitionStore.estimateTombstoneBytes(key);
      return !isFull();
    }

    boolean isFull() {
      int batchCount = freedBytes < excessBytes ? OVERFLOW_BATCH_COUNT : 1;
      return keys.size() >= batchCount * BATCH_SIZE || keyBytes >= batchCount * BATCH_KEY_BYTES;
    }
  }

  private final PartitionLeader leader;
  private final PendingState pending;
  private final EntryBuilder entry;
  private final LongSupplier maxBytes;
  private final LeaderPermit permit;
  private boolean committing;
  private long nextPurgeNanos;

  public TombstonePurger(PartitionLeader leader, LongSupplier maxBytes) {
    this.leader = leader;
    this.pending = leader.getPendingState();
    this.entry = leader.getEntryBuilder();
    this.maxBytes = maxBytes;
    this.nextPurgeNanos = getNanoTime();
    this.permit = leader.getReplica().getContext().permits().purgeBacklog;
  }

  /**
   * Removes a batch of the tombstones through {@code confirmed}, which no site needs. While
   * tombstones exceed their byte bound, it also removes those through {@code limit}.
   */
  public void purgeTombstones(Version confirmed, Version limit) {
    purgeTombstones(confirmed, limit, null);
  }

  /**
   * Like the other overload. While tombstones exceed their byte bound, it also removes those from
   * {@code resumeVersion} on, unless that is null.
   */
  public void purgeTombstones(Version confirmed, Version limit, @Nullable Version resumeVersion) {
    PartitionStore store = leader.getReplica().getStore();
    long tombstoneBytes = store.getTombstoneBytes();
    long excessBytes = tombstoneBytes - maxBytes.getAsLong();
    boolean overBound = excessBytes > 0;
    if (committing || tombstoneBytes == 0 || (!overBound && getNanoTime() - nextPurgeNanos < 0)) {
      return;
    }
    Version through = overBound ? limit : Version.min(confirmed, limit);
    // The permit bounds the heap of the large entries of a node.
    boolean overflowing =
        excessBytes > maxBytes.getAsLong() / 4 && permit.tryAcquire(leader.getScheduler());
    var batch = new Batch(through, overBound ? resumeVersion : null, overflowing ? excessBytes : 0);
    batch.collectKeys(store);
    List<Key> keys = batch.keys;
    if (!batch.isFull()) {
      nextPurgeNanos = getNanoTime() + IDLE_INTERVAL_NANOS;
    } else if (!overBound && !permit.tryAcquire(leader.getScheduler())) {
      // All partitions release their tombstones at the end of a catch-up.
      return;
    }
    if (keys.isEmpty()) {
      permit.releasePermit(leader.getScheduler());
      return;
    }
    pending.prefetchKeys(new KeyReads(List.of(), keys));
    for (Key key : keys) {
      KeyMetadata current = pending.getKeyMetadata(key);
      if (current != null && current.isTombstone() && batch.isPurgeable(current.version())) {
        entry.changeKey(key, null, null);
        entry.setState(pending.getState().withPurgedThrough(current.version()));
      }
    }
    committing = true;
    entry.commitEntry(
        () -> {
          committing = false;
          permit.releasePermit(leader.getScheduler());
        });
  }

  private long getNanoTime() {
    return leader.getReplica().getContext().clock().getNanoTime();
  }
}
