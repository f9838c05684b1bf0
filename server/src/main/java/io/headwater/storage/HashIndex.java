package io.headwater.storage;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps key hashes to addresses. It has one hash table per leading byte of the hash, so that an
 * ordered iteration sorts only the tables that it reaches. Thread-safe.
 */
final class HashIndex {
  static final long ABSENT = 0;

  private static final int TABLE_BYTES = 192;

  /** Two longs in a table that has just doubled. */
  private static final int ENTRY_BYTES = 44;

  private final @Nullable Long2LongOpenHashMap[] tables = new Long2LongOpenHashMap[1 << Byte.SIZE];
  private long heapBytes;

  synchronized long getAddress(long hash) {
    Long2LongOpenHashMap table = tables[getTableIndex(hash)];
    return table == null ? ABSENT : table.get(hash);
  }

  synchronized void putAddress(long hash, long address) {
    Long2LongOpenHashMap table = tables[getTableIndex(hash)];
    if (table == null) {
      table = new Long2LongOpenHashMap(2);
      tables[getTableIndex(hash)] = table;
      heapBytes += TABLE_BYTES;
    }
    if (table.put(hash, address) == ABSENT) {
      heapBytes += ENTRY_BYTES;
    }
  }

  synchronized long getHeapBytes() {
    return heapBytes;
  }

  /** Iterates from {@code firstHash} in unsigned order. Later insertions may be included. */
  PrimitiveIterator.OfLong iterateHashes(long firstHash) {
    return LongStream.range(getTableIndex(firstHash), tables.length)
        .flatMap(
            tableIndex ->
                Arrays.stream(copyHashes((int) tableIndex))
                    .filter(hash -> Long.compareUnsigned(hash, firstHash) >= 0)
                    .sorted())
        .iterator();
  }

  private synchronized long[] copyHashes(int tableIndex) {
    Long2LongOpenHashMap table = tables[tableIndex];
    return table == null ? new long[0] : table.keySet().toLongArray();
  }

  private static int getTableIndex(long hash) {
    return (int) (hash >>> (Long.SIZE - Byte.SIZE));
  }
}
