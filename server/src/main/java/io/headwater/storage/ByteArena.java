package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.util.Arrays;

/**
 * Append-only memory for many small byte strings in few arrays, which the garbage collector then
 * need not trace one by one. Addresses are positive and increase. One thread at a time appends; any
 * thread may read at an address that was safely published to it.
 */
final class ByteArena {
  private static final int OFFSET_BITS = 16;
  private static final int MIN_BLOCK_BYTES = 256;
  private static final int MAX_BLOCK_BYTES = (1 << OFFSET_BITS) - 1;

  /** An array's header and its element of {@link #arrays}. */
  private static final int ARRAY_OVERHEAD_BYTES = 32;

  /** An address is an index into this array and an offset. The first block is empty. */
  @SuppressWarnings("VolatileArray") // An element is published with its address.
  private volatile byte[][] arrays = {{}};

  private int arrayCount = 1;
  private int blockIndex;
  private int blockOffset;
  private long lastAddress;
  private long heapBytes;

  /** Copies the bytes of {@code content}, and returns their address. */
  long appendBytes(ByteWriter content) {
    int length = content.getLength();
    if (length > arrays[blockIndex].length - blockOffset) {
      int blockBytes = Math.clamp(heapBytes / 4, MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
      blockIndex = addArray(new byte[Math.max(length, blockBytes)]);
      blockOffset = 0;
    }
    System.arraycopy(content.getBuffer(), 0, arrays[blockIndex], blockOffset, length);
    lastAddress = (long) blockIndex << OFFSET_BITS | blockOffset;
    blockOffset += length;
    return lastAddress;
  }

  /** Keeps {@code array} without copying it, and returns its address for {@link #getArray}. */
  long adoptArray(byte[] array) {
    return (long) addArray(array) << OFFSET_BITS;
  }

  byte[] getArray(long address) {
    return arrays[(int) (address >>> OFFSET_BITS)];
  }

  byte getByte(long address) {
    return getArray(address)[(int) address & MAX_BLOCK_BYTES];
  }

  /** Returns a reader that starts at {@code address}. The caller must know where to stop. */
  ByteReader openReader(long address) {
    byte[] block = getArray(address);
    int offset = (int) address & MAX_BLOCK_BYTES;
    return new ByteReader(block, offset, block.length - offset);
  }

  /** Returns a value above each past, and at most each future, result of {@link #appendBytes}. */
  long getEndAddress() {
    return lastAddress + 1;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  private int addArray(byte[] array) {
    byte[][] current = arrays;
    if (arrayCount == current.length) {
      current = Arrays.copyOf(current, 2 * arrayCount);
      arrays = current;
    }
    current[arrayCount] = array;
    heapBytes += ARRAY_OVERHEAD_BYTES + array.length;
    return arrayCount++;
  }
}
