package io.headwater.script;

import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The state of one run of a script, outside Lua. */
final class Execution {
  /**
   * For tables in replies, JSON and MessagePack. A level takes over 1 KiB of the thread's stack,
   * whose overflow in a call from C would end the process.
   */
  static final int MAX_NESTING_DEPTH = 100;

  /** More than any function pushes for one level of a nested table. */
  private static final int SLOTS_PER_LEVEL = 8;

  final Interpreter interpreter;
  final CommandRunner commandRunner;

  /** The protocol of the replies to {@code redis.call}. */
  boolean resp3;

  @Nullable Random random;

  Execution(Interpreter interpreter, CommandRunner commandRunner) {
    this.interpreter = interpreter;
    this.commandRunner = commandRunner;
  }

  /** Throws if the script was aborted. Every loop that is not linear in memory calls this. */
  void checkAbort() {
    interpreter.checkAbort();
  }

  /** Prepares the conversion of one value, which may be an element of a nested table. */
  void startValue(LuaStack stack) {
    checkAbort();
    stack.reserveSlots(SLOTS_PER_LEVEL);
  }
}
