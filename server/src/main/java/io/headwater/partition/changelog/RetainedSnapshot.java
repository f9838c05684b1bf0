package io.headwater.partition.changelog;

import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.PartitionView;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a source replica from the position that all sinks have confirmed, or close to it.
 * There is none while they have confirmed everything. After a cut it holds the records that the
 * sinks hold, so a repair can be one exact delta however often the key was written. It is only an
 * optimization: a restart or its byte bound discards it. If it keeps too large a write buffer on
 * the heap, it goes back to the preceding checkpoint, so a reader must compare the version of each
 * record.
 */
public final class RetainedSnapshot {
  /** A reference to the snapshot. Thread-safe. */
  public static final class Lease implements AutoCloseable {
    private final PartitionSnapshot snapshot;
    private final Version position;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private Lease(PartitionSnapshot snapshot, Version position) {
      this.snapshot = snapshot;
      this.position = position;
    }

    public Version getPosition() {
      return position;
    }

    public PartitionView getView() {
      return snapshot;
    }

    @Override
    public void close() {
      if (referenceCount.decrementAndGet() == 0) {
        snapshot.close();
      }
    }
  }

  /** Far above 1, because a key that changed after the snapshot and is confirmed is sent whole. */
  private static final long MAX_UNCONFIRMED_PER_PASSED_CHANGE = 32;

  /** The overwritten records may compress less than the others, or may not be in a file yet. */
  private static final double MIN_COMPRESSION_RATIO = 0.25;

  private final PartitionStore store;
  private final LongSupplier maxBytes;
  private @Nullable Lease lease;
  private Version position = Version.ZERO;
  private long retainedBytes;
  private long changeCount;
  private long rewriteCount;

  /** From before the snapshot, whose retained rows would count as poor compression. */
  private double compressionRatio = 1;

  private volatile long bytesWithQueue;
  private volatile long compressionSavingBytes;

  /** {@code maxBytes} bounds the snapshot and the queue together; 0 permits no snapshot. */
  public RetainedSnapshot(PartitionStore store, LongSupplier maxBytes) {
    this.store = store;
    this.maxBytes = maxBytes;
  }

  /** Returns a reference that the caller must close, or null if there is no snapshot. */
  public @Nullable Lease acquireLease() {
    if (lease != null) {
      lease.referenceCount.incrementAndGet();
    }
    return lease;
  }

  /** Returns the uncompressed size of the overwritten records that only the snapshot keeps. */
  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns what counts toward the bound of the queue. Any thread may call this method. */
  public long getBytesWithQueue() {
    return bytesWithQueue;
  }

  /**
   * Returns about how much less than {@link #getBytesWithQueue} the disk holds, because the
   * retained records are compressed there. Any thread may call this method.
   */
  public long getCompressionSavingBytes() {
    return compressionSavingBytes;
  }

  public boolean isPresent() {
    return lease != null;
  }

  /** Returns the share of the changes since the snapshot that overwrote another of them. */
  public double getRewriteShare() {
    return (double) rewriteCount / Math.max(1, changeCount);
  }

  public void recordOverwrite(@Nullable KeyMetadata previous) {
    if (lease == null) {
      return;
    }
    changeCount++;
    if (previous != null && previous.version().isAfter(position)) {
      rewriteCount++;
    } else if (previous != null) {
      retainedBytes += previous.recordBytes();
    }
  }

  /**
   * Opens the snapshot before the first change that the sinks lack. The store must be at {@code
   * state}, with a batch that leads to {@code nextState} about to be committed.
   */
  public void prepareCommit(PartitionState state, PartitionState nextState) {
    if (lease == null
        && state.role() == PartitionRole.SOURCE
        && isConfirmed(state)
        && isNeeded(nextState)) {
      replaceSnapshot(state);
    }
  }

  /**
   * Moves the snapshot forward once the sinks have passed it. The store must be at {@code state}.
   */
  public void updateSnapshot(PartitionState state) {
    if (!isNeeded(state)) {
      discardSnapshot();
    } else if (isOutdated(state) || position.equals(Version.ZERO)) {
      replaceSnapshot(state);
    }
    if (lease != null && lease.snapshot.exceedsHeapShare()) {
      try (Lease buffered = lease) {
        lease = new Lease(buffered.snapshot.openCheckpointSnapshot(), position);
      }
    }
    bytesWithQueue = retainedBytes + state.getQueueBytes();
    compressionSavingBytes = (long) ((1 - compressionRatio) * retainedBytes);
  }

  /**
   * The last confirmations before a cut may arrive only after it. A new snapshot would then lack
   * the bases of the whole cut, and keep the queue that is about to be dropped.
   */
  private boolean isOutdated(PartitionState state) {
    Version confirmed = state.confirmedPosition();
    long passedCount = confirmed.sequence() - position.sequence();
    long unconfirmedCount = state.position().sequence() - confirmed.sequence();
    return confirmed.isAfter(position)
        && (confirmed.epoch() != position.epoch()
            || passedCount * MAX_UNCONFIRMED_PER_PASSED_CHANGE >= unconfirmedCount);
  }

  private static boolean isConfirmed(PartitionState state) {
    return !state.position().isAfter(state.confirmedPosition());
  }

  private boolean isNeeded(PartitionState state) {
    return state.role() == PartitionRole.SOURCE
        && !isConfirmed(state)
        && retainedBytes + state.getQueueBytes() < maxBytes.getAsLong();
  }

  private void replaceSnapshot(PartitionState state) {
    discardSnapshot();
    lease = new Lease(store.openSnapshot(), state.position());
    position = state.position();
    compressionRatio = Math.clamp(store.estimateCompressionRatio(), MIN_COMPRESSION_RATIO, 1);
  }

  public void discardSnapshot() {
    if (lease != null) {
      lease.close();
      lease = null;
    }
    retainedBytes = 0;
    changeCount = 0;
    rewriteCount = 0;
  }
}
