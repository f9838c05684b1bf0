package io.headwater.storage;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Stores each partition of a node in its own {@link Engine}. */
public final class EngineNodeStore implements NodeStore {
  private final EngineProvider engines;
  private final RecordCache cache;
  private final int patchDivisor;
  private final ReplayLimiter replayLimiter;
  private final Map<Integer, EnginePartitionStore> partitions = new ConcurrentHashMap<>();

  /** Takes ownership of {@code engines}. */
  public EngineNodeStore(EngineProvider engines) {
    this(engines, engines.getRecordCacheBytes(), KeyRows.DEFAULT_PATCH_DIVISOR);
  }

  EngineNodeStore(EngineProvider engines, long cacheBytes, int patchDivisor) {
    this.engines = engines;
    this.patchDivisor = patchDivisor;
    cache = new RecordCache(cacheBytes, engines::runInBackground);
    replayLimiter =
        new ReplayLimiter(
            () ->
                partitions
                    .keySet()
                    .forEach(groupId -> engines.openEngine(groupId).flush(() -> {})));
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
              new EnginePartitionStore(
                  engines.openEngine(groupId), groupId, cache, patchDivisor, replayLimiter);
          store.loadState();
          return store;
        });
  }

  @Override
  public StoreStatus getStatus() {
    return engines.getStatus();
  }

  @Override
  public void close() {
    engines.close();
    cache.close();
  }
}
