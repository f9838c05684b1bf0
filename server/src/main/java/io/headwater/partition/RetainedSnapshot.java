package io.headwater.partition;

import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.PartitionView;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a source replica from just after the position that all sinks have confirmed. After
 * a cut it holds the records that the sinks hold, so a repair can be one exact delta however often
 * the key was written. It is only an optimization: a restart or its byte bound discards it.
 */
public final class RetainedSnapshot {
  /** A reference to the snapshot. Thread-safe. */
  public static final class Lease implements AutoCloseable {
    private final PartitionSnapshot snapshot;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private Lease(PartitionSnapshot snapshot) {
      this.snapshot = snapshot;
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

  private final PartitionStore store;
  private final LongSupplier maxBytes;
  private @Nullable Lease lease;
  private Version position = Version.ZERO;
  private long retainedBytes;
  private long changeCount;
  private long rewriteCount;
  private volatile long bytesWithQueue;

  /** {@code maxBytes} bounds the snapshot and the queue together. */
  RetainedSnapshot(PartitionStore store, LongSupplier maxBytes) {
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

  public boolean isPresent() {
    return lease != null;
  }

  /** Returns the share of the changes since the snapshot that overwrote another of them. */
  public double getRewriteShare() {
    return (double) rewriteCount / Math.max(1, changeCount);
  }

  void recordOverwrite(@Nullable KeyMetadata previous) {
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
   * Moves the snapshot forward once the sinks have passed it. The store must be at {@code state}.
   */
  void updateSnapshot(PartitionState state) {
    if (state.role() != Role.SOURCE
        || retainedBytes + state.getQueueBytes() > maxBytes.getAsLong()) {
      discardSnapshot();
    } else if (!position.isAfter(state.confirmedPosition()) && state.position().isAfter(position)) {
      discardSnapshot();
      lease = new Lease(store.openSnapshot());
      position = state.position();
    }
    bytesWithQueue = retainedBytes + state.getQueueBytes();
  }

  void discardSnapshot() {
    if (lease != null) {
      lease.close();
      lease = null;
    }
    retainedBytes = 0;
    changeCount = 0;
    rewriteCount = 0;
  }
}
