package io.headwater.storage;

import java.util.List;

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

  /** Returns the heap for the store's write buffers: under a tenth of a node's heap. */
  default long getWriteBufferBytes() {
    return getRecordCacheBytes() / 8;
  }

  /** Runs {@code writes} before {@link #close}, and abandons those that a failure prevents. */
  default void runFinalWrites(List<Runnable> writes) {
    writes.forEach(Runnable::run);
  }

  /** Flushes and closes all engines. */
  @Override
  void close();
}
