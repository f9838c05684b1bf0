package io.headwater.record;

/** Redis Cluster slots, and their mapping to partitions of consecutive slots. */
public final class Slots {
  public static final int SLOT_COUNT = 16384;

  private static final char[] CRC16_TABLE = createCrc16Table();

  private Slots() {}

  /**
   * Returns the CRC-16/XMODEM of the hash tag of {@code key}, or of the whole key, modulo 16384.
   */
  public static int computeSlot(byte[] key) {
    int open = findByte(key, '{', 0);
    int close = findByte(key, '}', open + 1);
    boolean hasTag = close < key.length && close > open + 1;
    int end = hasTag ? close : key.length;
    int crc = 0;
    for (int index = hasTag ? open + 1 : 0; index < end; index++) {
      crc = (crc << 8) ^ CRC16_TABLE[((crc >>> 8) ^ key[index]) & 0xFF];
    }
    return crc & (SLOT_COUNT - 1);
  }

  public static int getPartition(int slot, int partitionCount) {
    return slot * partitionCount / SLOT_COUNT;
  }

  /** Returns the first slot of {@code partition}, or 16384 if it equals {@code partitionCount}. */
  public static int getFirstSlot(int partition, int partitionCount) {
    return Math.ceilDiv(partition * SLOT_COUNT, partitionCount);
  }

  private static int findByte(byte[] bytes, char expected, int start) {
    int index = start;
    while (index < bytes.length && bytes[index] != expected) {
      index++;
    }
    return index;
  }

  private static char[] createCrc16Table() {
    char[] table = new char[256];
    for (int index = 0; index < table.length; index++) {
      int crc = index << 8;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        crc = (crc & 0x8000) != 0 ? (crc << 1) ^ 0x1021 : crc << 1;
      }
      table[index] = (char) crc;
    }
    return table;
  }
}
