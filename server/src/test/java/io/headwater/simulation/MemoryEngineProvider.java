package io.headwater.simulation;

import io.headwater.record.Key;
import io.headwater.storage.EngineProvider;
import io.headwater.storage.StoreStatus;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** The {@link MemoryEngine}s of one run of a process. */
public final class MemoryEngineProvider implements EngineProvider {
  /** The immutable contents of the engines, by group. */
  public record Image(Map<Integer, MemoryEngine.Image> engineImages) {
    public static final Image EMPTY = new Image(Map.of());
  }

  private final Map<Integer, MemoryEngine> engines = new TreeMap<>();
  private final Image initialImage;
  private final SplittableRandom random;
  private final Executor flushExecutor;
  private int maxReplicaCount = Integer.MAX_VALUE;
  private long writeBufferBytes;
  private long fileBytes;

  /** Creates a provider of empty engines. */
  public MemoryEngineProvider(long seed, Executor flushExecutor) {
    this(Image.EMPTY, seed, flushExecutor);
  }

  public MemoryEngineProvider(Image image, long seed, Executor flushExecutor) {
    this.initialImage = image;
    this.random = new SplittableRandom(seed);
    this.flushExecutor = flushExecutor;
  }

  /** Returns what a crash at this moment would leave. */
  public synchronized Image getDurableImage() {
    var images = new TreeMap<>(initialImage.engineImages);
    engines.forEach((groupId, engine) -> images.put(groupId, engine.getDurableImage()));
    return new Image(images);
  }

  public synchronized int getOpenSnapshotCount() {
    return engines.values().stream().mapToInt(MemoryEngine::getOpenSnapshotCount).sum();
  }

  /** See {@link MemoryEngine#damageRecord}. */
  public boolean damageRecord(int partition, Key key) {
    return openEngine(partition).damageRecord(key);
  }

  @Override
  public synchronized MemoryEngine openEngine(int groupId) {
    return engines.computeIfAbsent(
        groupId,
        _ ->
            new MemoryEngine(
                initialImage.engineImages.getOrDefault(groupId, MemoryEngine.Image.EMPTY),
                random.nextLong(),
                flushExecutor));
  }

  @Override
  public StoreStatus getStatus() {
    return new StoreStatus(null, false, false, fileBytes, 0, 0, 0, maxReplicaCount);
  }

  public void setFileBytes(long fileBytes) {
    this.fileBytes = fileBytes;
  }

  public void setMaxReplicaCount(int maxReplicaCount) {
    this.maxReplicaCount = maxReplicaCount;
  }

  /** Returns 0, so that every read sees injected damage at once. */
  @Override
  public long getRecordCacheBytes() {
    return 0;
  }

  @Override
  public long getWriteBufferBytes() {
    return writeBufferBytes;
  }

  /** With the default of 0, each batch reaches its engine when it is committed. */
  public void setWriteBufferBytes(long byteCount) {
    writeBufferBytes = byteCount;
  }

  @Override
  public synchronized void close() {
    engines.values().forEach(MemoryEngine::makeDurable);
  }
}
