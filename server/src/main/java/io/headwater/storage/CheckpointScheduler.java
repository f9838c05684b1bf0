package io.headwater.storage;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds what all write buffers of a node cost together: heap, and the replay after a crash. A
 * replay takes time by the number of unflushed key changes, which no limit in bytes bounds
 * (journal/node-failure.md). Thread-safe.
 */
public final class CheckpointScheduler {
  /**
   * Each partition is flushed once per this many key changes of the node. They take turns, so a
   * crash leaves about half as many to replay.
   */
  public static final long CHANGES_PER_FLUSH = 1_200_000;

  public static final int MAX_RUNNING_CHECKPOINTS = 4;

  private static final long MAX_CHECKPOINT_BYTES = 32L << 20;

  private final long bufferBytes;
  private final AtomicLong changeCount = new AtomicLong();
  private final AtomicLong flushCount = new AtomicLong();
  private final List<Checkpointer> partitions = new CopyOnWriteArrayList<>();
  private final Semaphore permits = new Semaphore(MAX_RUNNING_CHECKPOINTS);

  /** {@code bufferBytes} is the sum of the sizes at which the write buffers start a checkpoint. */
  CheckpointScheduler(long bufferBytes) {
    this.bufferBytes = bufferBytes;
  }

  void addPartition(Checkpointer partition) {
    partitions.add(partition);
  }

  /** Returns the size at which one partition's write buffer starts a checkpoint. */
  long getPartitionBufferBytes() {
    return bufferBytes / partitions.size();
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
    long changesPerTurn = CHANGES_PER_FLUSH / partitions.size();
    long endCount = changeCount.addAndGet(count);
    for (long turn = (endCount - count) / changesPerTurn;
        turn < endCount / changesPerTurn;
        turn++) {
      partitions
          .get(Math.floorMod(flushCount.getAndIncrement(), partitions.size()))
          .flush(() -> {});
    }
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
