package io.headwater.storage;

import io.headwater.binary.ByteWriter;

/**
 * A key range of the STATE family, whose row keys are the byte {@code number} and a suffix. Each
 * {@link Table} has a section too. A number is never reused.
 */
public record Section(int number) {
  /** One row without a suffix: see {@link StateRow}. */
  public static final Section STATE = new Section(0);

  /** One row without a suffix: see {@link HashTreeLog}. */
  public static final Section TREE_CHECKPOINT = new Section(1);

  public static final Section TREE_LOG = new Section(2);
  public static final Section TOMBSTONES = new Section(3);
  public static final Section EXPIRY = new Section(4);

  /** One row without a suffix or a checksum, which belongs to the engine. */
  public static final Section FORMAT = new Section(255);

  public static final int SUFFIX_OFFSET = 1;

  public byte[] getStartKey() {
    return new byte[] {(byte) number};
  }

  /** Returns the exclusive upper bound of the row keys. {@link #FORMAT} has none. */
  public byte[] getEndKey() {
    return new byte[] {(byte) (number + 1)};
  }

  public byte[] encodeRowKey(byte[] suffix) {
    return beginRowKey(suffix.length).writeBytes(suffix).getBuffer();
  }

  /** Returns a writer whose buffer is a row key once {@code suffixBytes} bytes are added. */
  public ByteWriter beginRowKey(int suffixBytes) {
    return new ByteWriter(SUFFIX_OFFSET + suffixBytes).writeByte(number);
  }
}
