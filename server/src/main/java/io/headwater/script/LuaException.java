package io.headwater.script;

/** An error of a {@link HostFunction}, which the script can catch. */
final class LuaException extends RuntimeException {
  private final int argumentIndex;

  /** Raises the value at the top of the stack. */
  LuaException() {
    super(null, null, false, false);
    argumentIndex = 0;
  }

  LuaException(String message) {
    this(0, message);
  }

  /** Reports a bad argument; the first has {@code argumentIndex} 1. */
  LuaException(int argumentIndex, String message) {
    super(message, null, false, false);
    this.argumentIndex = argumentIndex;
  }

  /** Leaves the Lua value of this error at the top of {@code stack}. */
  void pushValue(LuaStack stack, String functionName) {
    String message = getMessage();
    if (message == null) {
      return;
    }
    if (argumentIndex > 0) {
      message = "bad argument #" + argumentIndex + " to '" + functionName + "' (" + message + ")";
    }
    stack.setTop(0);
    String position = stack.getPosition(1);
    stack.pushText(
        (position.startsWith(Interpreter.SETUP_CHUNK_NAME) ? stack.getPosition(2) : position)
            + message);
  }
}
