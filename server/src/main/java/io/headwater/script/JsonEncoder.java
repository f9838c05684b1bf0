package io.headwater.script;

import java.util.HexFormat;

/** {@code cjson.encode}, with the default settings of Lua CJSON. */
record JsonEncoder(Execution execution, LuaStack stack, StringOutput output) {
  /** The characters that have a short escape sequence, and the letters of those sequences. */
  static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";

  static final String ESCAPE_LETTERS = "\"\\/bfnrt";

  private static final int MAX_SPARSE_RATIO = 2;
  private static final int MAX_SPARSE_ARRAY_LENGTH = 10;

  static int encodeArgument(Execution execution, LuaStack stack) {
    requireOneArgument(stack);
    StringOutput output = new StringOutput();
    new JsonEncoder(execution, stack, output).writeValue(1, 0);
    output.pushResult(stack);
    return 1;
  }

  static void requireOneArgument(LuaStack stack) {
    if (stack.getTop() != 1) {
      throw new LuaException(1, "expected 1 argument");
    }
  }

  private void writeValue(int index, int depth) {
    execution.startValue(stack);
    LuaType type = stack.getType(index);
    switch (type) {
      case NONE, NIL, LIGHT_USERDATA -> output.writeText("null");
      case BOOLEAN -> output.writeText(Boolean.toString(stack.getBoolean(index)));
      case NUMBER -> writeNumber(index);
      case STRING -> writeString(index);
      case TABLE -> writeTable(index, depth + 1);
      case FUNCTION -> throw createError(type, "type not supported");
    }
  }

  private void writeNumber(int index) {
    double value = stack.getNumber(index);
    if (!Double.isFinite(value)) {
      throw createError(LuaType.NUMBER, "must not be NaN or Inf");
    }
    // Lua's conversion prints 14 digits, as CJSON does, but it allocates a string.
    if (value != 0 && Math.abs(value) < 1e14 && value == Math.rint(value)) {
      output.writeText(Long.toString((long) value));
    } else {
      output.writeString(stack.getString(index));
    }
  }

  private void writeString(int index) {
    StringInput string = new StringInput(stack.getString(index));
    output.writeByte('"');
    for (int offset = 0; offset < string.length(); offset++) {
      int character = string.getByte(offset);
      int escapeIndex =
          character > '/' && character != '\\' ? -1 : ESCAPED_CHARACTERS.indexOf(character);
      if (escapeIndex >= 0) {
        output.writeByte('\\');
        output.writeByte(ESCAPE_LETTERS.charAt(escapeIndex));
      } else if (character < ' ' || character == 0x7f) {
        output.writeText("\\u" + HexFormat.of().toHexDigits((char) character));
      } else {
        output.writeByte(character);
      }
    }
    output.writeByte('"');
  }

  private void writeTable(int tableIndex, int depth) {
    if (depth > Execution.MAX_NESTING_DEPTH) {
      throw new LuaException("Cannot serialise, excessive nesting (" + depth + ")");
    }
    TableShape shape = new TableShape(stack, tableIndex);
    if (!shape.indexed || shape.entryCount == 0) {
      writeObject(tableIndex, depth);
    } else if (shape.maxIndex
        > Math.max(MAX_SPARSE_RATIO * shape.entryCount, MAX_SPARSE_ARRAY_LENGTH)) {
      throw createError(LuaType.TABLE, "excessively sparse array");
    } else {
      output.writeByte('[');
      int startLength = output.getLength();
      stack.visitElements(
          tableIndex,
          (int) shape.maxIndex,
          valueIndex -> {
            writeSeparator(startLength);
            writeValue(valueIndex, depth);
          });
      output.writeByte(']');
    }
  }

  private void writeObject(int tableIndex, int depth) {
    output.writeByte('{');
    int startLength = output.getLength();
    stack.visitEntries(
        tableIndex,
        (keyIndex, valueIndex) -> {
          if (!stack.getType(keyIndex).isConvertibleToString()) {
            throw createError(stack.getType(keyIndex), "table key must be a number or string");
          }
          writeSeparator(startLength);
          writeString(keyIndex);
          output.writeByte(':');
          writeValue(valueIndex, depth);
        });
    output.writeByte('}');
  }

  private void writeSeparator(int startLength) {
    if (output.getLength() > startLength) {
      output.writeByte(',');
    }
  }

  private static LuaException createError(LuaType type, String reason) {
    return new LuaException("Cannot serialise " + type.displayName + ": " + reason);
  }
}
