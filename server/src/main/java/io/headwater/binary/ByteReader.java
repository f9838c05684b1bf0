package io.headwater.binary;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link ByteWriter} wrote. Every method checks lengths before it allocates, and throws
 * {@link MalformedDataException} on invalid input.
 */
public final class ByteReader {
  private final byte[] buffer;
  private final int limit;
  private int offset;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.offset = offset;
    this.limit = offset + length;
  }

  /** Returns an unsigned byte. */
  public int readByte() {
    return buffer[skipBytes(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  /** Reads one byte as an index into {@code values}. */
  public <T extends Enum<T>> T readEnum(T[] values) {
    int ordinal = readByte();
    if (ordinal >= values.length) {
      throw new MalformedDataException(
          "ordinal=%d is not one of %s".formatted(ordinal, Arrays.toString(values)));
    }
    return values[ordinal];
  }

  public int readInt() {
    return (int) ByteWriter.INT_VIEW.get(buffer, skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG_VIEW.get(buffer, skipBytes(Long.BYTES));
  }

  public long readVarint() {
    int start = offset;
    if (start < limit && buffer[start] >= 0) {
      offset = start + 1;
      return buffer[start];
    }
    if (start + 1 < limit && buffer[start + 1] >= 0) {
      offset = start + 2;
      return (buffer[start] & 0x7F) | (long) buffer[start + 1] << 7;
    }
    return readLongVarint();
  }

  private long readLongVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint at offset=" + offset + " is longer than 10 bytes");
  }

  public long readSignedVarint() {
    long zigzag = readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads a varint that must be a non-negative {@code int}. */
  public int readVarintAsInt() {
    long value = readVarint();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("varint=" + value + " is not a non-negative int");
    }
    return (int) value;
  }

  public byte[] readBytes(int count) {
    int start = skipBytes(count);
    return Arrays.copyOfRange(buffer, start, start + count);
  }

  public byte[] readSizedBytes() {
    return readBytes(readVarintAsInt());
  }

  public BitSet readBitSet() {
    return BitSet.valueOf(readSizedBytes());
  }

  public String readString() {
    return new String(readSizedBytes(), StandardCharsets.UTF_8);
  }

  /** Reads a list; {@code decoder} must consume at least one byte per element. */
  public <T> List<T> readList(Function<ByteReader, T> decoder) {
    int count = readVarintAsInt();
    requireRemaining(count);
    List<T> elements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      elements.add(decoder.apply(this));
    }
    return elements;
  }

  public <T> @Nullable T readNullable(Function<ByteReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  /**
   * Reads one byte and checks that it is {@code expectedVersion} of the format {@code formatName}.
   */
  public void readFormatVersion(String formatName, int expectedVersion) {
    var _ = readFormatVersion(formatName, expectedVersion, expectedVersion);
  }

  /**
   * Returns one byte, after checking that it is a readable version of the format {@code
   * formatName}.
   */
  public int readFormatVersion(String formatName, int minVersion, int maxVersion) {
    int version = readByte();
    if (version < minVersion || version > maxVersion) {
      throw new MalformedDataException(
          "%s has format version %d; expected %s%d"
              .formatted(
                  formatName,
                  version,
                  minVersion < maxVersion ? minVersion + " to " : "",
                  maxVersion));
    }
    return version;
  }

  /** Skips {@code count} bytes and returns the offset of the first in {@link #getBuffer}. */
  public int skipBytes(int count) {
    requireRemaining(count);
    offset += count;
    return offset - count;
  }

  public int getRemaining() {
    return limit - offset;
  }

  public int getOffset() {
    return offset;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  private void requireRemaining(int count) {
    if (count < 0 || count > getRemaining()) {
      throw createTruncationException(count);
    }
  }

  /** A method of its own keeps the callers small enough to be inlined. */
  private MalformedDataException createTruncationException(int count) {
    return new MalformedDataException(
        "expected %d bytes at offset=%d, but %d remain".formatted(count, offset, getRemaining()));
  }
}
