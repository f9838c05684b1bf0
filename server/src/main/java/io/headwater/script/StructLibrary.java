package io.headwater.script;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.List;

/** The {@code struct} library. An instance iterates over the fields of one call's format. */
final class StructLibrary {
  static final List<HostFunction> FUNCTIONS =
      List.of(
          new HostFunction(
              "struct", "pack", (run, stack) -> new StructLibrary(run, stack).packFields()),
          new HostFunction(
              "struct", "unpack", (run, stack) -> new StructLibrary(run, stack).unpackFields()),
          new HostFunction(
              "struct", "size", (run, stack) -> new StructLibrary(run, stack).computeSize()));

  private final Execution execution;
  private final LuaStack stack;
  private final StringInput format;
  private int formatOffset;
  private ByteOrder order = ByteOrder.LITTLE_ENDIAN;
  private int maxAlignment = 1;
  private int fieldType;
  private int fieldBytes;

  private StructLibrary(Execution execution, LuaStack stack) {
    this.execution = execution;
    this.stack = stack;
    format = new StringInput(stack.getString(1));
  }

  private int packFields() {
    StringOutput output = new StringOutput();
    int argumentIndex = 2;
    while (readField()) {
      output.writeInteger(0, computePadding(output.getLength()), order);
      if (fieldType == 'x') {
        output.writeByte(0);
      } else if (fieldType == 'c' || fieldType == 's') {
        packString(argumentIndex++, output);
      } else {
        output.writeInteger(encodeNumber(stack.getNumber(argumentIndex++)), fieldBytes, order);
      }
    }
    output.pushResult(stack);
    return 1;
  }

  private long encodeNumber(double value) {
    return switch (fieldType) {
      case 'f' -> Float.floatToRawIntBits((float) value);
      case 'd' -> Double.doubleToRawLongBits(value);
      default -> (long) (value < 0x1p63 ? value : value - 0x1p64);
    };
  }

  private void packString(int argumentIndex, StringOutput output) {
    MemorySegment string = stack.getString(argumentIndex);
    if (string.byteSize() < fieldBytes) {
      throw new LuaException(argumentIndex, "string too short");
    }
    output.writeString(fieldBytes == 0 ? string : string.asSlice(0, fieldBytes));
    if (fieldType == 's') {
      output.writeByte(0);
    }
  }

  private int unpackFields() {
    StringInput input = new StringInput(stack.getString(2));
    long position = stack.getOptionalInteger(3, 1);
    if (position < 1) {
      throw new LuaException(3, "offset must be 1 or greater");
    }
    int offset = (int) Math.min(position - 1, input.length() + 1L);
    stack.setTop(2);
    while (readField()) {
      execution.startValue(stack);
      offset += computePadding(offset);
      if (fieldType == 'c' && fieldBytes == 0) {
        fieldBytes = popLength();
      }
      if (fieldBytes < 0 || fieldBytes > input.length() - offset) {
        throw new LuaException(2, "data string too short");
      }
      unpackField(input, offset);
      offset += fieldBytes;
    }
    stack.pushNumber(offset + 1);
    return stack.getTop() - 2;
  }

  private int popLength() {
    if (stack.getTop() == 2 || !stack.isNumber(-1)) {
      throw new LuaException("format 'c0' needs a previous size");
    }
    int length = (int) stack.getNumber(-1);
    stack.popValues(1);
    return length;
  }

  private void unpackField(StringInput input, int offset) {
    switch (fieldType) {
      case 'x' -> {}
      case 'f', 'd' -> stack.pushNumber(input.getFloat(offset, fieldBytes, order));
      case 'c' -> stack.pushString(input.getRange(offset, offset + fieldBytes));
      case 's' -> {
        int endOffset = offset;
        while (input.getByte(endOffset) > 0) {
          endOffset++;
        }
        if (endOffset == input.length()) {
          throw new LuaException("unfinished string in data");
        }
        stack.pushString(input.getRange(offset, endOffset));
        fieldBytes = endOffset - offset + 1;
      }
      default ->
          stack.pushNumber(
              input.getIntegerAsNumber(
                  offset, fieldBytes, order, Character.isLowerCase(fieldType)));
    }
  }

  private int computeSize() {
    long totalBytes = 0;
    while (readField()) {
      if (fieldBytes == 0) {
        throw new LuaException(
            1, "option '" + (fieldType == 's' ? "s" : "c0") + "' has no fixed size");
      }
      totalBytes += (long) computePadding(totalBytes) + fieldBytes;
    }
    stack.pushNumber((double) totalBytes);
    return 1;
  }

  private int computePadding(long offset) {
    return fieldBytes == 0 || fieldType == 'c'
        ? 0
        : (int) (-offset & (Math.min(fieldBytes, maxAlignment) - 1));
  }

  /** Applies the options before the next field, and returns false if there is no further field. */
  private boolean readField() {
    while (formatOffset < format.length()) {
      execution.checkAbort();
      fieldType = format.getByte(formatOffset++);
      switch (fieldType) {
        case ' ' -> {}
        case '>' -> order = ByteOrder.BIG_ENDIAN;
        case '<' -> order = ByteOrder.LITTLE_ENDIAN;
        case '!' -> {
          maxAlignment = readCount(Long.BYTES);
          if (Integer.bitCount(maxAlignment) != 1) {
            throw new LuaException("alignment " + maxAlignment + " is not a power of 2");
          }
        }
        default -> {
          fieldBytes = readFieldSize();
          return true;
        }
      }
    }
    return false;
  }

  private int readFieldSize() {
    return switch (fieldType) {
      case 's' -> 0;
      case 'b', 'B', 'x' -> 1;
      case 'h', 'H' -> Short.BYTES;
      case 'f' -> Float.BYTES;
      case 'l', 'L', 'T', 'd' -> Long.BYTES;
      case 'c' -> readCount(1);
      case 'i', 'I' -> {
        int byteCount = readCount(Integer.BYTES);
        if (byteCount < 1 || byteCount > Long.BYTES) {
          throw new LuaException("integral size " + byteCount + " is not between 1 and 8");
        }
        yield byteCount;
      }
      default -> throw new LuaException(1, "invalid format option '" + (char) fieldType + "'");
    };
  }

  private int readCount(int defaultCount) {
    int startOffset = formatOffset;
    long count = 0;
    while (Character.isDigit(format.getByte(formatOffset))) {
      count = 10 * count + format.getByte(formatOffset++) - '0';
      if (count > Integer.MAX_VALUE) {
        throw new LuaException("integral size overflow");
      }
    }
    return formatOffset == startOffset ? defaultCount : (int) count;
  }
}
