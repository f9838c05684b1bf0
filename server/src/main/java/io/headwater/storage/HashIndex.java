package io.headwater.storage;

import java.util.Arrays;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;

/**
 * Maps key hashes to addresses. It has one hash table per leading byte of the hash, so that an
 * ordered iteration sorts only the tables that it reaches. A table holds each hash beside its
 * address, so that a lookup misses the processor's cache once. Thread-safe.
 */
final class HashIndex {
  static final long ABSENT = 0;

  private static final int TABLE_COUNT = 1 << Byte.SIZE;
  private static final int INITIAL_SLOT_COUNT = 4;
  private static final int ARRAY_OVERHEAD_BYTES = 32;

  /** A slot is a hash and then its address. At most three quarters of a table's slots are used. */
  private final long[][] tables = new long[TABLE_COUNT][];

  private final int[] hashCounts = new int[TABLE_COUNT];
  private long heapBytes;

  synchronized long getAddress(long hash) {
    long[] table = tables[getTableIndex(hash)];
    return table == null ? ABSENT : table[findSlot(table, hash) + 1];
  }

  /**
   * Returns the address of each of {@code hashes}. A first pass loads their slots without branching
   * on them, so that the processor's cache misses overlap.
   */
  synchronized long[] getAddresses(long[] hashes) {
    long[] addresses = new long[hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      long[] table = tables[getTableIndex(hashes[index])];
      addresses[index] =
          table == null ? ABSENT : table[((int) hashes[index] & (table.length - 2)) + 1];
    }
    for (int index = 0; index < hashes.length; index++) {
      if (addresses[index] != ABSENT) {
        long[] table = tables[getTableIndex(hashes[index])];
        addresses[index] = table[findSlot(table, hashes[index]) + 1];
      }
    }
    return addresses;
  }

  synchronized void putAddress(long hash, long address) {
    int tableIndex = getTableIndex(hash);
    long[] table = tables[tableIndex];
    if (table == null || hashCounts[tableIndex] >= table.length / 8 * 3) {
      table = growTable(tableIndex);
    }
    int slot = findSlot(table, hash);
    hashCounts[tableIndex] += table[slot + 1] == ABSENT ? 1 : 0;
    table[slot] = hash;
    table[slot + 1] = address;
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
    long[] table = tables[tableIndex];
    long[] hashes = new long[hashCounts[tableIndex]];
    for (int slot = 0, count = 0; count < hashes.length; slot += 2) {
      if (table[slot + 1] != ABSENT) {
        hashes[count++] = table[slot];
      }
    }
    return hashes;
  }

  private long[] growTable(int tableIndex) {
    long[] previous = tables[tableIndex];
    long[] table = new long[previous == null ? 2 * INITIAL_SLOT_COUNT : 2 * previous.length];
    for (int slot = 0; previous != null && slot < previous.length; slot += 2) {
      if (previous[slot + 1] != ABSENT) {
        System.arraycopy(previous, slot, table, findSlot(table, previous[slot]), 2);
      }
    }
    heapBytes +=
        previous == null
            ? ARRAY_OVERHEAD_BYTES + (long) Long.BYTES * table.length
            : (long) Long.BYTES * previous.length;
    tables[tableIndex] = table;
    return table;
  }

  /** Returns the offset of the slot that has {@code hash}, or else of the free one for it. */
  private static int findSlot(long[] table, long hash) {
    int mask = table.length - 2;
    int slot = (int) hash & mask;
    while (table[slot + 1] != ABSENT && table[slot] != hash) {
      slot = (slot + 2) & mask;
    }
    return slot;
  }

  private static int getTableIndex(long hash) {
    return (int) (hash >>> (Long.SIZE - Byte.SIZE));
  }
}
