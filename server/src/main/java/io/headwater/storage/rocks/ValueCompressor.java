package io.headwater.storage.rocks;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.binary.ZstdFrames;
import io.headwater.storage.BaseRecord;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Family;
import java.util.Arrays;

/**
 * Compresses each medium-sized value of {@link Family#RECORDS} by itself, once. Compactions then
 * only copy it, and a read decompresses none of its neighbors (journal/decisions/store-cost.md).
 * Other values are left to RocksDB's compression of blocks. Thread-safe.
 *
 * <p>A stored value that starts with zstd's magic number is one frame. Any other is the value,
 * after {@link #ESCAPE_PREFIX} if that starts with either of the two.
 */
final class ValueCompressor {
  private static final byte[] MAGIC_NUMBER = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD};
  private static final byte[] ESCAPE_PREFIX = {0x28, (byte) 0xB5, 0x2F, 0};

  private ValueCompressor() {}

  /** Returns the stored form of {@code value}, which may be {@code value} itself. */
  static byte[] encodeValue(Family family, byte[] value) {
    if (family != Family.RECORDS) {
      return value;
    }
    byte[] frame = ZstdFrames.tryCompressValue(value);
    if (frame != null) {
      return frame;
    }
    if (!startsWith(value, MAGIC_NUMBER) && !startsWith(value, ESCAPE_PREFIX)) {
      return value;
    }
    return new ByteWriter(ESCAPE_PREFIX.length + value.length)
        .writeBytes(ESCAPE_PREFIX)
        .writeBytes(value)
        .getBuffer();
  }

  /** Reverses {@link #encodeValue}, or throws {@link DamagedDataException}. */
  static byte[] decodeValue(Family family, byte[] storedValue) {
    if (family != Family.RECORDS) {
      return storedValue;
    }
    if (startsWith(storedValue, MAGIC_NUMBER)) {
      return decompressFrame(storedValue);
    }
    return startsWith(storedValue, ESCAPE_PREFIX)
        ? Arrays.copyOfRange(storedValue, ESCAPE_PREFIX.length, storedValue.length)
        : storedValue;
  }

  /** Like {@link #decodeValue} in {@link Family#RECORDS}. */
  static BaseRecord decodeBaseRecord(byte[] storedValue) {
    return new BaseRecord(
        decodeValue(Family.RECORDS, storedValue),
        startsWith(storedValue, MAGIC_NUMBER) ? storedValue : null);
  }

  private static boolean startsWith(byte[] bytes, byte[] prefix) {
    return bytes.length >= prefix.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }

  private static byte[] decompressFrame(byte[] frame) {
    try {
      return ZstdFrames.decompressFrame(frame);
    } catch (MalformedDataException exception) {
      throw new DamagedDataException(
          "a compressed record of %d bytes is malformed: %s"
              .formatted(frame.length, exception.getMessage()));
    }
  }
}
