package io.headwater.script;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.binary.ByteWriter;
import io.headwater.command.ReplyWriter;
import io.headwater.runtime.RequestBudget;
import java.lang.foreign.MemorySegment;

/** Converts the reply of a command to a Lua value. */
final class Replies {
  /** A longer status or error of a script is truncated. */
  static final int MAX_LINE_LENGTH = 64 << 10;

  private final Execution execution;
  private final LuaStack stack;
  private final byte[] bytes;
  private int offset;

  private Replies(Execution execution, LuaStack stack, byte[] bytes) {
    this.execution = execution;
    this.stack = stack;
    this.bytes = bytes;
  }

  static void pushReply(Execution execution, LuaStack stack, ReplyWriter reply) {
    RequestBudget.getCurrent().reserveBytes(reply.getLength());
    ByteWriter encoded = new ByteWriter(reply.getLength());
    reply.copyTo(encoded::writeBytes);
    new Replies(execution, stack, encoded.getBuffer()).pushValue();
  }

  /** Pushes a table whose only field is {@code name}, with the value of {@code valuePusher}. */
  static void pushWrapper(LuaStack stack, String name, Runnable valuePusher) {
    stack.pushTable(0);
    stack.pushText(name);
    valuePusher.run();
    stack.setEntry();
  }

  private void pushValue() {
    execution.startValue(stack);
    char type = (char) bytes[offset++];
    String line = readLine();
    if ((type == '$' || type == '*') && line.equals("-1")) {
      stack.pushBoolean(false);
      return;
    }
    switch (type) {
      case '_' -> stack.pushNil();
      case ':' -> stack.pushNumber((double) Long.parseLong(line));
      case '+' -> pushWrapper(stack, "ok", () -> stack.pushText(line));
      case '-' -> pushWrapper(stack, "err", () -> stack.pushText(line));
      case ',' -> {
        double value = Double.parseDouble(line.replace("inf", "Infinity"));
        pushWrapper(stack, "double", () -> stack.pushNumber(value));
      }
      case '$' -> {
        int length = Integer.parseInt(line);
        stack.pushString(MemorySegment.ofArray(bytes).asSlice(offset, length));
        offset += length + 2;
      }
      case '*' -> pushArray(Integer.parseInt(line));
      case '%' -> pushWrapper(stack, "map", () -> pushEntries(line, this::pushValue));
      case '~' -> pushWrapper(stack, "set", () -> pushEntries(line, () -> stack.pushBoolean(true)));
      default -> throw new IllegalStateException("a script cannot receive a reply of type " + type);
    }
  }

  private void pushArray(int elementCount) {
    stack.pushTable(elementCount);
    for (int index = 1; index <= elementCount; index++) {
      pushValue();
      stack.setElement(-2, index);
    }
  }

  private void pushEntries(String entryCount, Runnable valuePusher) {
    stack.pushTable(0);
    for (int remaining = Integer.parseInt(entryCount); remaining > 0; remaining--) {
      pushValue();
      valuePusher.run();
      stack.setEntry();
    }
  }

  private String readLine() {
    int startOffset = offset;
    while (bytes[offset] != '\r') {
      offset++;
    }
    offset += 2;
    return new String(bytes, startOffset, offset - 2 - startOffset, ISO_8859_1);
  }
}
