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

  /** {@link #resizeCache} leaves at least this size, and this part of the initial capacity. */
  private static final long MIN_RESIZED_BYTES = 64 << 20;

  private static final double MIN_RESIZED_FRACTION = 0.4;

  /** A multiple of the page size on all supported systems. */
  private static final long PAGE_ALIGNMENT_BYTES = 64 << 10;

  private static final int MADV_DONTNEED = 4;

  private static final LibcFunction MADVISE =
      new LibcFunction(
          "madvise",
          FunctionDescriptor.of(
              ValueLayout.JAVA_INT,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_INT));
  private static final LibcFunction MALLOC =
      new LibcFunction("malloc", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG));
  private static final LibcFunction FREE =
      new LibcFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

  private final @Nullable Arena arena;
  private final CacheShard[] shards;
  private final LruCache<RecordHash, byte[]> largeRecords;
  private final AtomicInteger lastOwner = new AtomicInteger();
  private final long maxUnusedBytes;
  private long unusedBytes;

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
    long minBytes = Math.max(MIN_RESIZED_BYTES, (long) (capacityBytes * MIN_RESIZED_FRACTION));
    maxUnusedBytes = Math.max(0, capacityBytes - minBytes);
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

  /**
   * Adds {@code deltaBytes} to the capacity, up to its initial value and down to a minimum. A
   * negative value evicts entries and returns their pages to the system. Does nothing once closed.
   */
  public synchronized void resizeCache(long deltaBytes) {
    long newUnusedBytes = Math.clamp(unusedBytes - deltaBytes, 0, maxUnusedBytes);
    if (newUnusedBytes == unusedBytes || arena == null || !arena.scope().isAlive()) {
      return;
    }
    unusedBytes = newUnusedBytes;
    for (CacheShard shard : shards) {
      releasePages(shard.setUnusedBytes(unusedBytes / shards.length));
    }
  }

  private static void releasePages(MemorySegment memory) {
    long startAddress = (memory.address() + PAGE_ALIGNMENT_BYTES - 1) & -PAGE_ALIGNMENT_BYTES;
    long endAddress = (memory.address() + memory.byteSize()) & -PAGE_ALIGNMENT_BYTES;
    if (startAddress < endAddress) {
      // A failure only leaves the pages resident.
      var _ = MADVISE.callFunction(startAddress, endAddress - startAddress, MADV_DONTNEED);
    }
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
