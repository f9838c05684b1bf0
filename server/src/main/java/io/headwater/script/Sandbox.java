package io.headwater.script;

import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** An interpreter with the environment of {@code sandbox.lua}, and its compiled scripts. */
final class Sandbox {
  /** A larger sandbox is closed after its script. This also bounds the compiled scripts. */
  private static final long MAX_RETAINED_BYTES = 4 << 20;

  // The permanent values at the bottom of the stack.
  private static final int COMPILE_FUNCTION_INDEX = 1;
  private static final int RUN_FUNCTION_INDEX = 2;
  private static final int COMPILED_SCRIPTS_INDEX = 3;

  private static final byte[] SETUP_SOURCE = readSetupSource();
  private static final List<HostFunction> HOST_FUNCTIONS =
      Stream.of(
              RedisLibrary.FUNCTIONS,
              PatternLibrary.FUNCTIONS,
              RandomLibrary.FUNCTIONS,
              BitLibrary.FUNCTIONS,
              StructLibrary.FUNCTIONS,
              List.of(
                  new HostFunction("cjson", "encode", JsonEncoder::encodeArgument),
                  new HostFunction("cjson", "decode", JsonDecoder::decodeArgument),
                  new HostFunction("cmsgpack", "pack", MessagePackEncoder::encodeArguments),
                  new HostFunction("cmsgpack", "unpack", MessagePackDecoder::decodeArgument)))
          .flatMap(List::stream)
          .toList();

  final Interpreter interpreter = new Interpreter();
  final Watchdog watchdog = new Watchdog(interpreter);

  private final LuaStack stack = interpreter.stack;
  private boolean environmentIntact = true;

  Sandbox() {
    interpreter.runAttached(
        () -> {
          interpreter.runSetup(SETUP_SOURCE, HOST_FUNCTIONS, 2);
          stack.pushTable(0);
        });
  }

  /** Returns whether the next script would find no trace of the earlier ones. */
  boolean isReusable() {
    return environmentIntact
        && !interpreter.isAborted()
        && interpreter.heap.getUsedBytes() <= MAX_RETAINED_BYTES;
  }

  /** Pushes the function of {@code script}, or throws {@link CommandException}. */
  void compileScript(Script script) {
    if (stack.pushField(COMPILED_SCRIPTS_INDEX, script.getDigest()) == LuaType.FUNCTION) {
      return;
    }
    stack.popValues(1);
    stack.pushCopy(COMPILE_FUNCTION_INDEX);
    stack.pushString(script.getCode());
    interpreter.callTrusted(1, 1);
    if (stack.getType(-1) != LuaType.FUNCTION) {
      script.markInvalid();
      throw new CommandException(
          "ERR Error compiling script (new function): "
              + stack.getText(-1, Replies.MAX_LINE_LENGTH));
    }
    stack.pushCopy(COMPILED_SCRIPTS_INDEX);
    stack.pushText(script.getDigest());
    stack.pushCopy(-3);
    stack.setEntry();
    stack.popValues(1);
  }

  void runScript(ScriptCall call, CommandRunner commandRunner, ReplyWriter reply) {
    Execution execution = new Execution(interpreter, commandRunner);
    interpreter.execution = execution;
    stack.pushCopy(RUN_FUNCTION_INDEX);
    compileScript(call.script());
    pushList(call.keys());
    pushList(call.arguments());
    interpreter.callTrusted(3, 3);
    environmentIntact = stack.getBoolean(-3);
    if (!stack.getBoolean(-2)) {
      throw new CommandException(stack.getText(-1, Replies.MAX_LINE_LENGTH));
    }
    try {
      new ResultWriter(execution, stack, reply).writeValue(stack.getTop(), 0);
    } catch (LuaException error) {
      throw new CommandException("ERR " + error.getMessage());
    }
  }

  /** Drops the references to the last script's arguments and result. */
  void clearExecution() {
    interpreter.execution = null;
    stack.setTop(COMPILED_SCRIPTS_INDEX);
  }

  private void pushList(List<byte[]> elements) {
    stack.pushTable(elements.size());
    for (int index = 0; index < elements.size(); index++) {
      interpreter.checkAbort();
      stack.pushBytes(elements.get(index));
      stack.setElement(-2, index + 1);
    }
  }

  private static byte[] readSetupSource() {
    try (InputStream input = Sandbox.class.getResourceAsStream("sandbox.lua")) {
      return Objects.requireNonNull(input).readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
