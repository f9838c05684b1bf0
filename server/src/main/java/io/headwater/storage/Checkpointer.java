package io.headwater.storage;

import io.headwater.runtime.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves a partition's {@link WriteBuffer} to the engine. A buffer that reaches its share of the
 * node's memory is written in the background. At twice its share, the committing thread waits for
 * that. Thread-safe; no method may be called with the partition's lock held, except {@link
 * #onBatchPublished}.
 */
final class Checkpointer {
  /** Frozen changes, with the mutations that bring the STATE family to their last batch. */
  private record Checkpoint(BufferedChanges changes, List<Mutation> stateMutations) {}

  private final Engine engine;
  private final WriteBuffer buffer;
  private final CheckpointScheduler scheduler;
  private final Object partitionLock;
  private final Supplier<List<Mutation>> stateEncoder;
  private final Supplier<CheckpointWriter> writerFactory;
  private final AtomicBoolean requested = new AtomicBoolean();

  /** Remains after a failed write, for the next attempt. Guarded by this object's lock. */
  private @Nullable Checkpoint unwrittenCheckpoint;

  /** The flushes whose checkpoint has not been written yet. Guarded by this object's lock. */
  private final List<Runnable> waitingFlushes = new ArrayList<>();

  private volatile boolean hasActiveBatch;

  /** {@code stateEncoder} is called with {@code partitionLock} held, once per checkpoint. */
  Checkpointer(
      Engine engine,
      WriteBuffer buffer,
      CheckpointScheduler scheduler,
      Object partitionLock,
      Supplier<List<Mutation>> stateEncoder,
      Supplier<CheckpointWriter> writerFactory) {
    this.engine = engine;
    this.buffer = buffer;
    this.scheduler = scheduler;
    this.partitionLock = partitionLock;
    this.stateEncoder = stateEncoder;
    this.writerFactory = writerFactory;
  }

  void onBatchPublished() {
    hasActiveBatch = true;
  }

  /** Enforces the bounds after a batch with {@code changeCount} key changes. May block. */
  void enforceBounds(int changeCount) {
    if (exceedsShares(1)) {
      if (exceedsShares(2)) {
        WorkerPool.runBlocking(() -> writeCheckpointIfAbove(2));
      } else if (!requested.getAndSet(true)) {
        engine.runInBackground(
            () -> {
              try {
                writeCheckpointIfAbove(1);
              } finally {
                requested.set(false);
              }
            });
      }
    }
    scheduler.addChanges(changeCount);
  }

  /** See {@link PartitionStore#flush}. */
  void flush(Runnable callback) {
    engine.runInBackground(
        () -> {
          try {
            synchronized (this) {
              waitingFlushes.add(callback);
              writeCheckpoint();
            }
          } catch (DamagedDataException exception) {
            // The flush follows the next checkpoint, or the replacement of the contents.
          }
        });
  }

  /** Returns once the engine holds every batch that was committed before this call. */
  synchronized void writeCheckpoint() {
    if (unwrittenCheckpoint != null) {
      writeFrozenChanges(unwrittenCheckpoint);
    }
    if (hasActiveBatch) {
      scheduler.runCheckpoint(() -> writeFrozenChanges(freezeChanges()));
    }
    startWaitingFlushes();
  }

  private void startWaitingFlushes() {
    List<Runnable> callbacks = List.copyOf(waitingFlushes);
    waitingFlushes.clear();
    callbacks.forEach(engine::flush);
  }

  /**
   * Runs {@code replacement}, which replaces the engine's contents, and discards the buffered
   * changes. It runs with the partition's lock held, while no checkpoint does.
   */
  synchronized void replaceContents(Runnable replacement) {
    synchronized (partitionLock) {
      unwrittenCheckpoint = null;
      hasActiveBatch = false;
      buffer.discardChanges();
      replacement.run();
    }
    startWaitingFlushes();
  }

  private synchronized void writeCheckpointIfAbove(int shareCount) {
    if (exceedsShares(shareCount)) {
      writeCheckpoint();
    }
  }

  private boolean exceedsShares(int shareCount) {
    synchronized (partitionLock) {
      return buffer.getHeapBytes() >= shareCount * scheduler.getPartitionBufferBytes()
          || buffer.getCheckpointBytes() >= shareCount * scheduler.getCheckpointBytes();
    }
  }

  private Checkpoint freezeChanges() {
    synchronized (partitionLock) {
      var checkpoint = new Checkpoint(buffer.freezeChanges(), stateEncoder.get());
      hasActiveBatch = false;
      return checkpoint;
    }
  }

  private void writeFrozenChanges(Checkpoint checkpoint) {
    unwrittenCheckpoint = checkpoint;
    writerFactory.get().writeChanges(checkpoint.changes, checkpoint.stateMutations);
    unwrittenCheckpoint = null;
    synchronized (partitionLock) {
      buffer.dropFrozenChanges();
    }
  }
}
