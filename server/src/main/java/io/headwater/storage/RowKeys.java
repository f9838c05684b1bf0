package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.Arrays;

/**
 * The engine keys of a partition. Integers are big-endian, so byte order is numeric order. For an
 * encoded key, see {@link Key}.
 *
 * <pre>
 * METADATA, RECORDS  slot group (1) | key hash (8) | encoded key
 * STATE              section (1) | suffix
 *
 * section            suffix
 * TREE_LOG           index (4)
 * TOMBSTONES         epoch (8) | sequence (8) | encoded key
 * EXPIRY             expiry time with the sign bit flipped (8) | encoded key
 * each Table         the caller's key
 * </pre>
 *
 * <p>The slot group repeats the top bits of the hash, because RocksDB cuts files only at whole
 * bytes of a prefix.
 */
public final class RowKeys {
  /**
   * Covers these keys, the values of all families, the delta format of patches, and the layout of a
   * partition's directory.
   */
  public static final int FORMAT_VERSION = 3;

  static final int KEY_OFFSET = 1 + Long.BYTES;
  static final int TOMBSTONE_KEY_OFFSET = Section.SUFFIX_OFFSET + 2 * Long.BYTES;
  static final int EXPIRY_KEY_OFFSET = Section.SUFFIX_OFFSET + Long.BYTES;

  private RowKeys() {}

  /** Returns the key of a row of METADATA or RECORDS. */
  static Key decodeKey(byte[] rowKey) {
    long hash = new ByteReader(rowKey, 1, Long.BYTES).readLong();
    return Key.decodeKey(rowKey, KEY_OFFSET, rowKey.length, hash);
  }

  static Key decodeKey(byte[] rowKey, int keyOffset) {
    return Key.decodeKey(rowKey, keyOffset, rowKey.length);
  }

  /** Returns the lowest key above {@code rowKey}. */
  static byte[] getSuccessor(byte[] rowKey) {
    return Arrays.copyOf(rowKey, rowKey.length + 1);
  }

  /** Returns the row key of {@code key} in the METADATA and RECORDS families. */
  public static byte[] encodeKey(Key key) {
    return key.writeEncoding(beginKey(key.getHash(), key.getEncodedLength())).getBuffer();
  }

  /** Returns the lower bound of the row keys of every family. */
  public static byte[] getPartitionStart() {
    return getSlotGroupStart(0);
  }

  /** Returns the exclusive upper bound of the row keys of METADATA and RECORDS. */
  public static byte[] getPartitionEnd() {
    return getSlotGroupStart(Key.SLOT_GROUP_COUNT);
  }

  private static byte[] getSlotGroupStart(int slotGroup) {
    return new byte[] {(byte) slotGroup};
  }

  /** Returns the lower bound of the keys in {@code leaf}, which may be {@link Key#LEAF_COUNT}. */
  static byte[] getLeafStart(int leaf) {
    return leaf == Key.LEAF_COUNT ? getPartitionEnd() : getHashStart(Key.getFirstHash(leaf));
  }

  /** Returns the lower bound of the row keys of the keys with {@code hash}. */
  static byte[] getHashStart(long hash) {
    return beginKey(hash, 0).getBuffer();
  }

  static byte[] encodeTreeLogKey(int index) {
    return Section.TREE_LOG.beginRowKey(Integer.BYTES).writeInt(index).getBuffer();
  }

  /** Returns the lower bound of the row keys of the tombstones with {@code version}. */
  static byte[] getTombstoneStart(Version version) {
    return Section.TOMBSTONES.encodeRowKey(version.encodeSortable());
  }

  public static byte[] encodeTombstoneKey(Version version, Key key) {
    ByteWriter writer = Section.TOMBSTONES.beginRowKey(2 * Long.BYTES + key.getEncodedLength());
    writer.writeLong(version.epoch()).writeLong(version.sequence());
    return key.writeEncoding(writer).getBuffer();
  }

  /** Returns the lower bound of the row keys of the keys that expire at {@code expiryMillis}. */
  static byte[] getExpiryStart(long expiryMillis) {
    return beginExpiryKey(expiryMillis, 0).getBuffer();
  }

  public static byte[] encodeExpiryKey(long expiryMillis, Key key) {
    return key.writeEncoding(beginExpiryKey(expiryMillis, key.getEncodedLength())).getBuffer();
  }

  static long decodeExpiryMillis(byte[] expiryKey) {
    return new ByteReader(expiryKey, Section.SUFFIX_OFFSET, Long.BYTES).readLong() ^ Long.MIN_VALUE;
  }

  private static ByteWriter beginExpiryKey(long expiryMillis, int keyBytes) {
    return Section.EXPIRY
        .beginRowKey(Long.BYTES + keyBytes)
        .writeLong(expiryMillis ^ Long.MIN_VALUE);
  }

  private static ByteWriter beginKey(long hash, int keyBytes) {
    return new ByteWriter(KEY_OFFSET + keyBytes).writeByte(Key.getSlotGroup(hash)).writeLong(hash);
  }
}
