package io.headwater.script;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;

/** {@code cmsgpack.pack}. The hexadecimal numbers are the type bytes of MessagePack. */
record MessagePackEncoder(Execution execution, LuaStack stack, StringOutput output) {
  /** As in Valkey, a deeper table is encoded as nil. */
  private static final int MAX_NESTING_DEPTH = 16;

  static int encodeArguments(Execution execution, LuaStack stack) {
    int argumentCount = stack.getTop();
    if (argumentCount == 0) {
      throw new LuaException("bad argument #0 to 'pack' (MessagePack pack needs input.)");
    }
    MessagePackEncoder encoder = new MessagePackEncoder(execution, stack, new StringOutput());
    for (int index = 1; index <= argumentCount; index++) {
      encoder.writeValue(index, 0);
    }
    encoder.output.pushResult(stack);
    return 1;
  }

  private void writeValue(int index, int depth) {
    execution.startValue(stack);
    LuaType type = stack.getType(index);
    if (type == LuaType.BOOLEAN) {
      output.writeByte(stack.getBoolean(index) ? 0xc3 : 0xc2);
    } else if (type == LuaType.NUMBER) {
      writeNumber(stack.getNumber(index));
    } else if (type == LuaType.STRING) {
      writeString(stack.getString(index));
    } else if (type == LuaType.TABLE && depth < MAX_NESTING_DEPTH) {
      writeTable(index, depth + 1);
    } else {
      output.writeByte(0xc0);
    }
  }

  private void writeNumber(double value) {
    if (value == Math.rint(value) && value >= -0x1p63 && value < 0x1p63) {
      long integer = (long) value;
      if (integer >= -32 && integer <= Byte.MAX_VALUE) {
        output.writeByte((int) integer);
      } else {
        writeShortestForm(integer < 0 ? 0xd0 : 0xcc, 1, integer);
      }
    } else if (value == (float) value) {
      writeTypedInteger(0xca, Float.BYTES, Float.floatToRawIntBits((float) value));
    } else {
      writeTypedInteger(0xcb, Double.BYTES, Double.doubleToRawLongBits(value));
    }
  }

  private void writeString(MemorySegment string) {
    if (string.byteSize() < 32) {
      output.writeByte(0xa0 | (int) string.byteSize());
    } else {
      writeShortestForm(0xd9, 1, string.byteSize());
    }
    output.writeString(string);
  }

  private void writeTable(int tableIndex, int depth) {
    TableShape shape = new TableShape(stack, tableIndex);
    boolean array = shape.indexed && shape.maxIndex == shape.entryCount;
    if (shape.entryCount < 16) {
      output.writeByte((array ? 0x90 : 0x80) | shape.entryCount);
    } else {
      writeShortestForm(array ? 0xdc : 0xde, 2, shape.entryCount);
    }
    if (array) {
      stack.visitElements(tableIndex, shape.entryCount, index -> writeValue(index, depth));
    } else {
      stack.visitEntries(
          tableIndex,
          (keyIndex, valueIndex) -> {
            writeValue(keyIndex, depth);
            writeValue(valueIndex, depth);
          });
    }
  }

  /** Chooses among consecutive types, each of which has twice the bytes of the one before. */
  private void writeShortestForm(int type, int byteCount, long value) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value << 1 : value);
    if (bitCount > Byte.SIZE * byteCount) {
      writeShortestForm(type + 1, 2 * byteCount, value);
    } else {
      writeTypedInteger(type, byteCount, value);
    }
  }

  private void writeTypedInteger(int type, int byteCount, long value) {
    output.writeByte(type);
    output.writeInteger(value, byteCount, ByteOrder.BIG_ENDIAN);
  }
}
