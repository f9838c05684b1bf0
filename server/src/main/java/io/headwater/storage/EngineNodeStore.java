package io.headwater.storage;

import io.headwater.binary.ByteReader;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Stores all partitions of a node in one {@link Engine}, which it owns. */
public final class EngineNodeStore implements NodeStore {
  /** Covers {@link RowKeys}, the values of all families, and the delta format of patches. */
  static final int FORMAT_VERSION = 1;

  private final Engine engine;
  private final RecordCache cache;
  private final int patchDivisor;
  private final ReplayLimiter replayLimiter;
  private final Map<Integer, EnginePartitionStore> partitions = new ConcurrentHashMap<>();

  /**
   * Opens the store, or creates it if {@code engine} is empty. Closes {@code engine} if it fails.
   *
   * @throws io.headwater.binary.MalformedDataException if the stored format version is unknown
   */
  public EngineNodeStore(Engine engine) {
    this(engine, engine.getRecordCacheBytes(), KeyRows.DEFAULT_PATCH_DIVISOR);
  }

  EngineNodeStore(Engine engine, long cacheBytes, int patchDivisor) {
    this.engine = engine;
    this.patchDivisor = patchDivisor;
    try {
      byte[] format = engine.getValue(Family.STATE, RowKeys.FORMAT_KEY);
      if (format == null) {
        engine.writeBatch(
            List.of(
                new Mutation.Put(Family.STATE, RowKeys.FORMAT_KEY, new byte[] {FORMAT_VERSION})));
      } else {
        new ByteReader(format).readFormatVersion("the node's store", FORMAT_VERSION);
      }
    } catch (RuntimeException exception) {
      engine.close();
      throw exception;
    }
    cache = new RecordCache(cacheBytes, engine::runInBackground);
    replayLimiter = new ReplayLimiter(engine, engine.getFlushPhase());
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
              new EnginePartitionStore(engine, groupId, cache, patchDivisor, replayLimiter);
          store.loadState();
          return store;
        });
  }

  @Override
  public boolean hasCorruptFile() {
    return engine.hasCorruptFile();
  }

  @Override
  public void close() {
    engine.close();
    cache.close();
  }
}
