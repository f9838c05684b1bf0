package io.headwater.script;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Reads a Lua string in place. It is valid while the string is on the stack. */
record StringInput(MemorySegment bytes, int length) {
  static final int END = -1;

  StringInput(MemorySegment bytes) {
    this(bytes, (int) bytes.byteSize());
  }

  /** Returns an unsigned byte, or {@link #END} if {@code offset} is past the last one. */
  int getByte(int offset) {
    return offset < length ? bytes.get(ValueLayout.JAVA_BYTE, offset) & 0xff : END;
  }

  MemorySegment getRange(int startOffset, int endOffset) {
    return bytes.asSlice(startOffset, endOffset - startOffset);
  }

  /** Returns an integer of 1 to 8 bytes. */
  long getInteger(int offset, int byteCount, ByteOrder order, boolean signed) {
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      int next = getByte(offset + (order == ByteOrder.BIG_ENDIAN ? index : byteCount - 1 - index));
      value = index == 0 && signed ? (byte) next : (value << Byte.SIZE) | next;
    }
    return value;
  }

  /** Returns {@link #getInteger} as a Lua number. */
  double getIntegerAsNumber(int offset, int byteCount, ByteOrder order, boolean signed) {
    long value = getInteger(offset, byteCount, order, signed);
    return signed || value >= 0 ? (double) value : 2.0 * (double) ((value >>> 1) | (value & 1));
  }

  /** Returns an IEEE 754 number of 4 or 8 bytes. */
  double getFloat(int offset, int byteCount, ByteOrder order) {
    long bits = getInteger(offset, byteCount, order, false);
    return byteCount == Float.BYTES
        ? Float.intBitsToFloat((int) bits)
        : Double.longBitsToDouble(bits);
  }

  boolean containsAt(int offset, MemorySegment expected) {
    long endOffset = offset + expected.byteSize();
    return endOffset <= length
        && MemorySegment.mismatch(bytes, offset, endOffset, expected, 0, expected.byteSize()) < 0;
  }
}
