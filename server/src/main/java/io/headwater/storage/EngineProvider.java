package io.headwater.storage;

/**
 * The {@link Engine}s of one node, one per partition. Each is durable independently. Thread-safe.
 */
public interface EngineProvider extends AutoCloseable {
  /** Returns the same engine for the same {@code groupId}. An unknown group's engine is empty. */
  Engine openEngine(int groupId);

  /** Returns the status as of the last half second. Never blocks. */
  StoreStatus getStatus();

  /** Returns the part of the memory budget that the engines leave to the store's record cache. */
  long getRecordCacheBytes();

  /** Runs {@code task}, on another thread if there is any. Nobody waits for its result. */
  default void runInBackground(Runnable task) {
    task.run();
  }

  /** Flushes and closes all engines. */
  @Override
  void close();
}
