package io.headwater.codec;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Records;

/**
 * Deltas between two records. A delta is a list of edits that move a cursor over the base.
 *
 * <pre>
 * 1 byte            format version
 * for each edit:
 *   varint          number of bytes to copy from the cursor, which advances
 *   signed varint   number of bytes to skip; a negative number moves the cursor back
 *   varint, bytes   literal to insert
 * </pre>
 *
 * <p>After the last edit, the rest of the base is copied. A delta does not identify its base; the
 * caller does that with a version or a checksum. All methods are thread-safe.
 */
public final class Deltas {
  static final int FORMAT_VERSION = 1;

  private Deltas() {}

  /** Returns a delta from {@code base} to {@code target}, in time linear in their lengths. */
  public static byte[] encodeDelta(byte[] base, byte[] target) {
    return new DeltaEncoder(base, target).encodeDelta();
  }

  /**
   * Returns the target of {@code delta}.
   *
   * @throws MalformedDataException if {@code delta} is invalid, refers to bytes outside {@code
   *     base}, or produces more than {@link Records#MAX_RECORD_BYTES}
   */
  public static byte[] applyDelta(byte[] base, byte[] delta) {
    byte[] target = new byte[computeTargetLength(base.length, delta)];
    ByteReader reader = new ByteReader(delta, 1, delta.length - 1);
    int cursor = 0;
    int length = 0;
    while (reader.getRemaining() > 0) {
      int copyLength = (int) reader.readVarint();
      System.arraycopy(base, cursor, target, length, copyLength);
      cursor += copyLength + (int) reader.readSignedVarint();
      length += copyLength;
      int literalLength = (int) reader.readVarint();
      System.arraycopy(delta, reader.skipBytes(literalLength), target, length, literalLength);
      length += literalLength;
    }
    System.arraycopy(base, cursor, target, length, base.length - cursor);
    return target;
  }

  /** Validates every edit of {@code delta}. */
  private static int computeTargetLength(int baseLength, byte[] delta) {
    ByteReader reader = new ByteReader(delta);
    reader.readFormatVersion("delta", FORMAT_VERSION);
    long cursor = 0;
    long length = 0;
    while (reader.getRemaining() > 0) {
      int copyLength = reader.readVarintAsInt();
      long skipLength = reader.readSignedVarint();
      long copyEnd = cursor + copyLength;
      if (copyEnd > baseLength || skipLength < -copyEnd || skipLength > baseLength - copyEnd) {
        throw new MalformedDataException(
            "delta with copyLength=%d skipLength=%d at cursor=%d does not fit baseLength=%d"
                .formatted(copyLength, skipLength, cursor, baseLength));
      }
      cursor = copyEnd + skipLength;
      int literalLength = reader.readVarintAsInt();
      reader.skipBytes(literalLength);
      length += (long) copyLength + literalLength;
    }
    length += baseLength - cursor;
    if (length > Records.MAX_RECORD_BYTES) {
      throw new MalformedDataException(
          "delta produces %d bytes; the limit is %d".formatted(length, Records.MAX_RECORD_BYTES));
    }
    return (int) length;
  }
}
