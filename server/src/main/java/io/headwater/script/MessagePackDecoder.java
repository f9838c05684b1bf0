package io.headwater.script;

import static java.nio.ByteOrder.BIG_ENDIAN;

/** {@code cmsgpack.unpack}. The hexadecimal numbers are the type bytes of MessagePack. */
final class MessagePackDecoder {
  private final Execution execution;
  private final LuaStack stack;
  private final StringInput input;
  private int offset;

  private MessagePackDecoder(Execution execution, LuaStack stack) {
    this.execution = execution;
    this.stack = stack;
    input = new StringInput(stack.getString(1));
  }

  static int decodeArgument(Execution execution, LuaStack stack) {
    MessagePackDecoder decoder = new MessagePackDecoder(execution, stack);
    stack.setTop(1);
    while (decoder.offset < decoder.input.length()) {
      decoder.pushValue(0);
    }
    return stack.getTop() - 1;
  }

  private void pushValue(int depth) {
    if (depth > Execution.MAX_NESTING_DEPTH) {
      throw new LuaException("Too many nested tables in input.");
    }
    execution.startValue(stack);
    int type = input.getByte(skipBytes(1));
    switch (type >> 4) {
      case 0x8 -> pushMap(type & 0xf, depth);
      case 0x9 -> pushArray(type & 0xf, depth);
      case 0xa, 0xb -> pushString(type & 0x1f);
      case 0xc, 0xd -> pushTypedValue(type, depth);
      default -> stack.pushNumber((byte) type);
    }
  }

  private void pushTypedValue(int type, int depth) {
    switch (type) {
      case 0xc0 -> stack.pushNil();
      case 0xc2, 0xc3 -> stack.pushBoolean(type == 0xc3);
      case 0xca, 0xcb -> {
        int byteCount = Float.BYTES << (type - 0xca);
        stack.pushNumber(input.getFloat(skipBytes(byteCount), byteCount, BIG_ENDIAN));
      }
      case 0xcc, 0xcd, 0xce, 0xcf -> stack.pushNumber(readInteger(1 << (type - 0xcc), false));
      case 0xd0, 0xd1, 0xd2, 0xd3 -> stack.pushNumber(readInteger(1 << (type - 0xd0), true));
      case 0xd9, 0xda, 0xdb -> pushString((int) readInteger(1 << (type - 0xd9), false));
      case 0xdc, 0xdd -> pushArray((int) readInteger(2 << (type - 0xdc), false), depth);
      case 0xde, 0xdf -> pushMap((int) readInteger(2 << (type - 0xde), false), depth);
      default -> throw new LuaException("Bad data format in input.");
    }
  }

  private void pushString(int length) {
    int startOffset = skipBytes(length);
    stack.pushString(input.getRange(startOffset, offset));
  }

  private void pushArray(int elementCount, int depth) {
    stack.pushTable(0);
    for (int index = 1; index <= elementCount; index++) {
      pushValue(depth + 1);
      stack.setElement(-2, index);
    }
  }

  private void pushMap(int entryCount, int depth) {
    stack.pushTable(0);
    for (int index = 0; index < entryCount; index++) {
      pushValue(depth + 1);
      pushValue(depth + 1);
      stack.setEntry();
    }
  }

  private double readInteger(int byteCount, boolean signed) {
    return input.getIntegerAsNumber(skipBytes(byteCount), byteCount, BIG_ENDIAN, signed);
  }

  /** Returns the offset of the first skipped byte. */
  private int skipBytes(int count) {
    if (count > input.length() - offset) {
      throw new LuaException("Missing bytes in input.");
    }
    offset += count;
    return offset - count;
  }
}
