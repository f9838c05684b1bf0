package io.headwater.storage.migration;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.storage.Section;
import java.util.Arrays;

/**
 * The row keys of one partition in store formats 1 and 2. Sections have the current numbers.
 *
 * <pre>
 * METADATA, RECORDS  partition (2) | key hash (8) | key
 * other families     partition (2) | section (1)  | suffix, with the plain key for an encoded key
 * </pre>
 *
 * <p>In format 1, the key hash lacks the slot group.
 */
public record LegacyRowKeys(int partition) {
  private static final int PREFIX_BYTES = 2;

  /** In the STATE family, the row whose first byte is the format version. */
  public static byte[] getFormatKey() {
    return new byte[] {(byte) 0xFF, (byte) 0xFF};
  }

  /** Converts a key of {@code Table.STAGED_CHANGES}: a zero byte, the key hash and the key. */
  public static byte[] convertStagedKey(byte[] tableKey) {
    return encodeTrailingKey(tableKey, 1 + Long.BYTES);
  }

  /** Returns {@code suffix} with an encoded key in place of the plain key at {@code keyOffset}. */
  static byte[] encodeTrailingKey(byte[] suffix, int keyOffset) {
    var reader = new ByteReader(suffix);
    reader.skipBytes(keyOffset);
    Key key = new Key(reader.readBytes(reader.getRemaining()));
    var writer = new ByteWriter(keyOffset + key.getEncodedLength());
    return key.writeEncoding(writer.writeBytes(suffix, 0, keyOffset)).getBuffer();
  }

  /** Returns the key of a row of METADATA or RECORDS. */
  static Key decodeKey(byte[] rowKey) {
    return new Key(Arrays.copyOfRange(rowKey, PREFIX_BYTES + Long.BYTES, rowKey.length));
  }

  static byte[] getSuffix(byte[] sectionRowKey) {
    return Arrays.copyOfRange(sectionRowKey, PREFIX_BYTES + 1, sectionRowKey.length);
  }

  public byte[] getPartitionStart() {
    return addPrefix(new byte[0]);
  }

  public byte[] getPartitionEnd() {
    return new LegacyRowKeys(partition + 1).getPartitionStart();
  }

  public byte[] getStateKey() {
    return addPrefix(Section.STATE.getStartKey());
  }

  /** Returns the row key of the row of METADATA or RECORDS that has {@code hash} and a key. */
  byte[] encodeKey(long hash, byte[] keyBytes) {
    return addPrefix(new ByteWriter().writeLong(hash).writeBytes(keyBytes).toByteArray());
  }

  /** Returns the lower bound of the keys in {@code leaf}, which may be {@link Key#LEAF_COUNT}. */
  byte[] getLeafStart(int leaf) {
    return leaf == Key.LEAF_COUNT
        ? getPartitionEnd()
        : encodeKey(Key.getFirstHash(leaf), new byte[0]);
  }

  byte[] addPrefix(byte[] remainder) {
    return new ByteWriter(PREFIX_BYTES + remainder.length)
        .writeByte(partition >>> Byte.SIZE)
        .writeByte(partition)
        .writeBytes(remainder)
        .getBuffer();
  }
}
