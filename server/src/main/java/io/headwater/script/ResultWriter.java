package io.headwater.script;

import io.headwater.command.ReplyWriter;

/** Converts the result of a script to its reply. */
record ResultWriter(Execution execution, LuaStack stack, ReplyWriter reply) {
  /** Writes the value at the positive {@code index}, which is inside {@code depth} tables. */
  void writeValue(int index, int depth) {
    execution.startValue(stack);
    reply.requireCapacity(0);
    switch (stack.getType(index)) {
      case STRING -> reply.writeBulk(stack.getBytes(index));
      case NUMBER -> {
        double value = stack.getNumber(index);
        reply.writeInteger(Math.abs(value) < 0x1p63 ? (long) value : Long.MIN_VALUE);
      }
      case BOOLEAN -> writeBoolean(stack.getBoolean(index));
      case TABLE -> {
        if (depth >= Execution.MAX_NESTING_DEPTH) {
          throw new LuaException(
              "reply exceeds the limit of " + Execution.MAX_NESTING_DEPTH + " nested tables");
        }
        int top = stack.getTop();
        writeTable(index, top + 1, depth + 1);
        stack.setTop(top);
      }
      case NONE, NIL, LIGHT_USERDATA, FUNCTION -> reply.writeNull();
    }
  }

  private void writeBoolean(boolean value) {
    if (execution.resp3) {
      reply.writeBoolean(value);
    } else if (value) {
      reply.writeInteger(1);
    } else {
      reply.writeNull();
    }
  }

  private void writeTable(int tableIndex, int fieldIndex, int depth) {
    if (tryPushField(tableIndex, "err", LuaType.STRING)) {
      reply.writeError(stack.getText(fieldIndex, Replies.MAX_LINE_LENGTH));
    } else if (tryPushField(tableIndex, "ok", LuaType.STRING)) {
      String status = stack.getText(fieldIndex, Replies.MAX_LINE_LENGTH);
      reply.writeStatus(ReplyWriter.replaceLineBreaks(status));
    } else if (tryPushField(tableIndex, "double", LuaType.NUMBER)) {
      reply.writeDouble(stack.getNumber(fieldIndex));
    } else if (tryPushField(tableIndex, "big_number", LuaType.STRING)
        || tryPushField(tableIndex, "verbatim_string", LuaType.TABLE)) {
      throw new LuaException("big_number and verbatim_string replies are not supported");
    } else if (tryPushField(tableIndex, "map", LuaType.TABLE)) {
      reply.writeMapHeader(stack.visitEntries(fieldIndex, (_, _) -> {}));
      stack.visitEntries(
          fieldIndex,
          (keyIndex, valueIndex) -> {
            writeValue(keyIndex, depth);
            writeValue(valueIndex, depth);
          });
    } else if (tryPushField(tableIndex, "set", LuaType.TABLE)) {
      reply.writeSetHeader(stack.visitEntries(fieldIndex, (_, _) -> {}));
      stack.visitEntries(fieldIndex, (keyIndex, _) -> writeValue(keyIndex, depth));
    } else {
      int elementCount = countLeadingElements(tableIndex);
      reply.writeArrayHeader(elementCount);
      stack.visitElements(tableIndex, elementCount, valueIndex -> writeValue(valueIndex, depth));
    }
  }

  private int countLeadingElements(int tableIndex) {
    for (int elementCount = 0; ; elementCount++) {
      stack.pushElement(tableIndex, elementCount + 1);
      boolean absent = stack.getType(-1).isAbsent();
      stack.popValues(1);
      if (absent) {
        return elementCount;
      }
    }
  }

  private boolean tryPushField(int tableIndex, String name, LuaType expectedType) {
    boolean found = stack.pushField(tableIndex, name) == expectedType;
    if (!found) {
      stack.popValues(1);
    }
    return found;
  }
}
