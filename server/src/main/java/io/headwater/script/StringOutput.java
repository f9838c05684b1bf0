package io.headwater.script;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.headwater.command.CommandException;
import io.headwater.runtime.RequestBudget;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Builds a Lua string of bounded length on the Java heap. */
final class StringOutput {
  static final int MAX_BYTES = 32 << 20;

  private byte[] buffer = new byte[64];
  private int length;

  int getLength() {
    return length;
  }

  void writeByte(int value) {
    reserveBytes(1);
    buffer[length++] = (byte) value;
  }

  void writeText(String text) {
    for (int index = 0; index < text.length(); index++) {
      writeByte(text.charAt(index));
    }
  }

  void writeString(MemorySegment string) {
    reserveBytes(string.byteSize());
    MemorySegment.copy(string, JAVA_BYTE, 0, buffer, length, (int) string.byteSize());
    length += (int) string.byteSize();
  }

  /** Writes the low {@code byteCount} bytes of {@code value}; at most 8. */
  void writeInteger(long value, int byteCount, ByteOrder order) {
    for (int index = 0; index < byteCount; index++) {
      int significance = order == ByteOrder.BIG_ENDIAN ? byteCount - 1 - index : index;
      writeByte((int) (value >>> (Byte.SIZE * significance)));
    }
  }

  /** Pushes the string, and starts a new one. */
  void pushResult(LuaStack stack) {
    stack.pushString(MemorySegment.ofArray(buffer).asSlice(0, length));
    length = 0;
  }

  private void reserveBytes(long count) {
    long requiredBytes = length + count;
    if (requiredBytes > buffer.length) {
      if (requiredBytes > MAX_BYTES) {
        throw CommandException.createSizeError("script string", requiredBytes, MAX_BYTES);
      }
      int capacity = Math.clamp(2L * buffer.length, (int) requiredBytes, MAX_BYTES);
      RequestBudget.getCurrent().reserveBytes(capacity);
      buffer = Arrays.copyOf(buffer, capacity);
    }
  }
}
