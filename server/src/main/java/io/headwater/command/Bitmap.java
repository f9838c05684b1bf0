package io.headwater.command;

import io.headwater.collection.ValueType;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The bits of a string's record. Bit 0 is the highest bit of the first byte. */
final class Bitmap {
  final byte[] record;
  final int payloadOffset;

  private Bitmap(byte[] record) {
    this.record = record;
    payloadOffset = Records.getPayloadOffset(record);
  }

  /** Returns a read-only view of the string at {@code key}, which is empty if the key is absent. */
  static Bitmap readBitmap(Call call, Key key) {
    byte[] record = call.getRecord(key, ValueType.STRING);
    return record == null ? createZeros(0) : new Bitmap(record);
  }

  static Bitmap createZeros(int byteCount) {
    ValueType.requireValueSize(byteCount);
    return new Bitmap(
        Records.startRecord(ValueType.STRING.code, Records.NO_EXPIRY, byteCount).getBuffer());
  }

  /**
   * Parses a bit index. With the prefix {@code #}, it counts fields of a positive {@code width}.
   */
  static long parseBitIndex(byte[] text, int width) {
    boolean scaled = width > 0 && text.length > 1 && text[0] == '#';
    Long value = Numbers.tryParseLong(scaled ? Arrays.copyOfRange(text, 1, text.length) : text);
    int unit = scaled ? width : 1;
    if (value == null || value < 0 || value > 0xFFFF_FFFFL / unit) {
      throw new CommandException("ERR bit offset is not an integer or out of range");
    }
    return value * unit;
  }

  int getByteCount() {
    return record.length - payloadOffset;
  }

  /** Returns a writable copy that has at least {@code bitCount} bits. */
  Bitmap createCopy(long bitCount) {
    long byteCount = Math.max(getByteCount(), Math.ceilDiv(bitCount, Byte.SIZE));
    ValueType.requireValueSize(byteCount);
    return new Bitmap(Arrays.copyOf(record, payloadOffset + (int) byteCount));
  }

  /** Returns the unsigned value of {@code width} bits. Bits beyond the end are 0. */
  long getBits(long start, int width) {
    long value = 0;
    for (long index = start; index < start + width; index++) {
      int octet = index / Byte.SIZE < getByteCount() ? record[getOffset(index)] : 0;
      value = value << 1 | ((octet & getMask(index)) == 0 ? 0 : 1);
    }
    return value;
  }

  /** Stores the lowest {@code width} bits of {@code value}. */
  void setBits(long start, int width, long value) {
    for (int shift = 0; shift < width; shift++) {
      long index = start + width - 1 - shift;
      int cleared = record[getOffset(index)] & ~getMask(index);
      record[getOffset(index)] =
          (byte) (((value >>> shift) & 1) == 0 ? cleared : cleared | getMask(index));
    }
  }

  /** Counts the set bits from {@code start} to {@code end}, exclusive. */
  long countBits(long start, long end) {
    ByteBuffer words = ByteBuffer.wrap(record);
    long count = 0;
    long index = start;
    while (index < end) {
      boolean wholeWord = isWholeWord(index, end);
      count += wholeWord ? Long.bitCount(words.getLong(getOffset(index))) : getBits(index, 1);
      index += wholeWord ? Long.SIZE : 1;
    }
    return count;
  }

  /** Returns the first index of {@code bit} from {@code start} to {@code end}, exclusive, or -1. */
  long findBit(long bit, long start, long end) {
    ByteBuffer words = ByteBuffer.wrap(record);
    long index = start;
    while (index < end) {
      if (isWholeWord(index, end) && words.getLong(getOffset(index)) == bit - 1) {
        index += Long.SIZE;
      } else if (getBits(index, 1) == bit) {
        return index;
      } else {
        index++;
      }
    }
    return -1;
  }

  private static boolean isWholeWord(long bitIndex, long end) {
    return bitIndex % Byte.SIZE == 0 && end - bitIndex >= Long.SIZE;
  }

  private int getOffset(long bitIndex) {
    return payloadOffset + (int) (bitIndex / Byte.SIZE);
  }

  private static int getMask(long bitIndex) {
    return 0x80 >>> (int) (bitIndex % Byte.SIZE);
  }
}
