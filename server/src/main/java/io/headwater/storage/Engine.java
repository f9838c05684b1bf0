package io.headwater.storage;

import java.util.List;

/**
 * An ordered key-value store without a log of its own. After a crash it holds a prefix of its
 * writes, across all families, that includes every flushed write. Thread-safe.
 */
public interface Engine extends EngineView, AutoCloseable {
  /** An immutable view. No read may run during or after {@link #close}. */
  interface Snapshot extends EngineView, AutoCloseable {
    @Override
    void close();
  }

  /** Applies {@code mutations} atomically and in order. Takes ownership of their arrays. */
  void writeBatch(List<Mutation> mutations);

  Snapshot openSnapshot();

  /** Returns whether a read has found a corrupt file since the engine was opened. */
  default boolean hasCorruptFile() {
    return false;
  }

  /** Returns the part of the memory budget that the engine leaves to the store's record cache. */
  long getRecordCacheBytes();

  /** Runs {@code callback}, on any thread, once all earlier writes are durable. Does not block. */
  void flush(Runnable callback);

  @Override
  void close();

  /**
   * Returns a value in [0, 1) that keeps nodes with equal writes from flushing at the same time.
   */
  default double getFlushPhase() {
    return 0;
  }

  /** Runs {@code task}, on another thread if the engine has any. Nobody waits for its result. */
  default void runInBackground(Runnable task) {
    task.run();
  }
}
