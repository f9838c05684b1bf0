package io.headwater.storage;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** Bounds the heap of all write buffers of a node, and counts their key changes. Thread-safe. */
public final class CheckpointScheduler {
  public static final int MAX_RUNNING_CHECKPOINTS = 4;

  private static final long MAX_CHECKPOINT_BYTES = 32L << 20;

  private final long bufferBytes;
  private final LongAdder changeCount = new LongAdder();
  private final AtomicInteger partitionCount = new AtomicInteger();
  private final Semaphore permits = new Semaphore(MAX_RUNNING_CHECKPOINTS);

  /** {@code bufferBytes} is the sum of the sizes at which the write buffers start a checkpoint. */
  CheckpointScheduler(long bufferBytes) {
    this.bufferBytes = bufferBytes;
  }

  void addPartition() {
    partitionCount.incrementAndGet();
  }

  /** Returns the size at which one partition's write buffer starts a checkpoint. */
  long getPartitionBufferBytes() {
    return bufferBytes / partitionCount.get();
  }

  /**
   * Returns the size of the write buffer that a long-lived snapshot may keep. A buffer grows a
   * little between the request of its checkpoint and the start.
   */
  long getSnapshotBufferBytes() {
    return getPartitionBufferBytes() * 5 / 4;
  }

  /** Returns the {@link WriteBuffer#getCheckpointBytes} that starts a checkpoint too. */
  long getCheckpointBytes() {
    return Math.min(MAX_CHECKPOINT_BYTES, bufferBytes / (2 * MAX_RUNNING_CHECKPOINTS));
  }

  /** Records that a batch has made {@code count} key changes. */
  void addChanges(int count) {
    changeCount.add(count);
  }

  long getChangeCount() {
    return changeCount.sum();
  }

  /** Runs {@code checkpoint} on this thread, once few enough others run. */
  void runCheckpoint(Runnable checkpoint) {
    permits.acquireUninterruptibly();
    try {
      checkpoint.run();
    } finally {
      permits.release();
    }
  }
}
