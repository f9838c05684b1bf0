package io.headwater.storage;

import io.headwater.storage.cache.RecordCache;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Stores each partition of a node in its own {@link Engine}. */
public final class EngineNodeStore implements NodeStore {
  private final EngineProvider engines;
  private final RecordCache cache;
  private final CheckpointScheduler scheduler;
  private final Map<Integer, EnginePartitionStore> partitions = new ConcurrentHashMap<>();

  /** Takes ownership of {@code engines}. */
  public EngineNodeStore(EngineProvider engines) {
    this(engines, engines.getRecordCacheBytes(), engines.getWriteBufferBytes());
  }

  public EngineNodeStore(EngineProvider engines, long cacheBytes, long writeBufferBytes) {
    this.engines = engines;
    cache = new RecordCache(cacheBytes);
    scheduler = new CheckpointScheduler(writeBufferBytes);
  }

  /**
   * {@inheritDoc} Returns the same object for the same {@code groupId}. A partition whose header or
   * hash tree is damaged opens empty.
   */
  @Override
  public PartitionStore openPartition(int groupId) {
    return partitions.computeIfAbsent(
        groupId,
        _ -> {
          EnginePartitionStore store =
              new EnginePartitionStore(engines.openEngine(groupId), groupId, cache, scheduler);
          store.loadState();
          return store;
        });
  }

  @Override
  public void reclaimSpace(long spareBytes, long minFreeBytes) {
    for (EnginePartitionStore partition : partitions.values()) {
      partition.reclaimer.reclaimSpace(spareBytes, minFreeBytes, partitions.size());
    }
  }

  @Override
  public void resizeCache(long deltaBytes) {
    cache.resizeCache(deltaBytes);
  }

  @Override
  public long getChangeCount() {
    return scheduler.getChangeCount();
  }

  @Override
  public StoreStatus getStatus() {
    return engines.getStatus();
  }

  @Override
  public void close() {
    engines.runFinalWrites(
        partitions.values().stream().<Runnable>map(store -> store::writeCheckpoint).toList());
    engines.close();
    cache.close();
  }
}
