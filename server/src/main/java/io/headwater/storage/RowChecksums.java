package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * Every value outside the RECORDS family ends with the CRC-32C of its row key and its content. This
 * covers the path that an engine's block checksums do not: memtables, caches and compaction.
 */
public final class RowChecksums {
  private static final int MAX_REPORTED_KEY_BYTES = 64;

  private RowChecksums() {}

  /** Returns the bytes of {@code content} followed by their checksum. */
  public static byte[] appendChecksum(byte[] rowKey, ByteWriter content) {
    content.writeInt(computeChecksum(rowKey, content.getBuffer(), content.getLength()));
    boolean exactSize = content.getLength() == content.getBuffer().length;
    return exactSize ? content.getBuffer() : content.toByteArray();
  }

  public static Mutation.Put createPut(Family family, byte[] rowKey, ByteWriter content) {
    return new Mutation.Put(family, rowKey, appendChecksum(rowKey, content));
  }

  /** Returns a reader of the content of {@code value}, or throws {@link DamagedDataException}. */
  public static ByteReader verifyChecksum(byte[] rowKey, byte[] value) {
    int length = value.length - Integer.BYTES;
    if (length < 0
        || new ByteReader(value, length, Integer.BYTES).readInt()
            != computeChecksum(rowKey, value, length)) {
      throw new DamagedDataException(
          "row with key prefix 0x%s does not match its checksum"
              .formatted(
                  HexFormat.of()
                      .formatHex(rowKey, 0, Math.min(rowKey.length, MAX_REPORTED_KEY_BYTES))));
    }
    return new ByteReader(value, 0, length);
  }

  private static int computeChecksum(byte[] rowKey, byte[] content, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(rowKey);
    checksum.update(content, 0, length);
    return (int) checksum.getValue();
  }
}
