package io.headwater.storage.cache;

import io.headwater.record.LruCache;
import io.headwater.record.RecordHash;
import io.headwater.runtime.LibcFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A node's cache of current records with their metadata. It lives outside the Java heap: there
 * every write would replace an array that has survived several collections. Large records are the
 * exception, because copying one out would cost more than the command that reads it. Thread-safe.
 */
public final class RecordCache implements AutoCloseable {
  private static final int MIN_SHARD_COUNT = 64;
  private static final long MAX_SHARD_BYTES = 64 << 20;

  /** Large records take this part of the capacity on the heap: at most a seventh of the heap. */
  private static final int LARGE_RECORD_DIVISOR = 8;

  private static final LibcFunction MALLOC =
      new LibcFunction("malloc", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG));
  private static final LibcFunction FREE =
      new LibcFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

  private final @Nullable Arena arena;
  private final CacheShard[] shards;
  private final LruCache<RecordHash, byte[]> largeRecords;
  private final AtomicInteger lastOwner = new AtomicInteger();

  /** A {@code capacityBytes} of 0 caches nothing. */
  @SuppressWarnings("MustBeClosedChecker")
  public // close() closes the arena.
  RecordCache(long capacityBytes) {
    int shardCount =
        capacityBytes < (1 << 20)
            ? 1
            : (int) Math.max(MIN_SHARD_COUNT, Math.ceilDiv(capacityBytes, MAX_SHARD_BYTES));
    long shardBytes = (capacityBytes / shardCount) & -Long.BYTES;
    arena = shardBytes == 0 ? null : Arena.ofShared();
    MemorySegment memory =
        arena == null ? MemorySegment.NULL : allocateMemory(shardBytes * shardCount, arena);
    largeRecords = new LruCache<>(capacityBytes / LARGE_RECORD_DIVISOR, record -> record.length);
    shards = new CacheShard[shardCount];
    for (int index = 0; index < shardCount; index++) {
      shards[index] = new CacheShard(memory.asSlice(index * shardBytes, shardBytes));
    }
  }

  /** Returns a new namespace of keys. The entries of an abandoned one are evicted over time. */
  public int createOwner() {
    return lastOwner.incrementAndGet();
  }

  /**
   * Returns the large records. A hash covers key, version and content, so no entry is ever stale.
   */
  public LruCache<RecordHash, byte[]> getLargeRecords() {
    return largeRecords;
  }

  public CacheShard getShard(long keyHash) {
    return shards[(int) (((keyHash & 0xFFFF_FFFFL) * shards.length) >>> Integer.SIZE)];
  }

  /** Frees the memory. Later accesses throw {@link IllegalStateException}. */
  @Override
  public synchronized void close() {
    if (arena != null && arena.scope().isAlive()) {
      arena.close();
    }
  }

  /** Unlike {@link Arena#allocate}, {@code malloc} leaves pages unmapped until their first use. */
  @SuppressWarnings("restricted")
  private static MemorySegment allocateMemory(long byteCount, Arena arena) {
    MemorySegment memory = (MemorySegment) MALLOC.callFunction(byteCount);
    if (memory.address() == 0) {
      throw new IllegalStateException(
          "cannot allocate a record cache of %d bytes; lower node.memory".formatted(byteCount));
    }
    return memory.reinterpret(byteCount, arena, FREE::callFunction);
  }
}
