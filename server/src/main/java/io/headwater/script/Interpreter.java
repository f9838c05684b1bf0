package io.headwater.script;

import static io.headwater.script.NativeFunction.createCallback;
import static io.headwater.script.NativeFunction.linkFunction;

import io.headwater.command.CommandException;
import io.headwater.runtime.RequestBudget;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One Lua state: the calls between Java and Lua, its memory limit, and aborts. */
final class Interpreter {
  static final long MAX_MEMORY_BYTES = 64 << 20;
  static final String SETUP_CHUNK_NAME = "library";

  private static final NativeFunction NEW_STATE = linkFunction("lua_newstate", "p:pp");
  private static final NativeFunction CLOSE = linkFunction("lua_close", "v:p");
  private static final NativeFunction LOAD = linkFunction("luaL_loadbuffer", "i:pppp");
  private static final NativeFunction PROTECTED_CALL = linkFunction("lua_pcall", "i:piii");
  private static final NativeFunction GET_HOOK = linkFunction("lua_gethook", "p:p");
  private static final NativeFunction SET_HOOK = linkFunction("lua_sethook", "i:ppii");
  private static final NativeFunction USE_LOCALE = linkFunction("uselocale", "p:p");
  private static final long ALLOCATOR =
      createCallback(MethodHandles.lookup(), "resizeBlock", "p:pppp");
  private static final long DISPATCHER =
      createCallback(MethodHandles.lookup(), "dispatchCall", "i:p");

  /** The JVM adopts the environment's locale, which would change numbers and string order. */
  private static final long C_LOCALE =
      linkFunction("newlocale", "p:ipp")
          .callFunction(0, Arena.global().allocateFrom("C").address(), 0);

  /** {@code LUA_MASKRET | LUA_MASKCOUNT}. */
  private static final int HOOK_MASK = 2 | 8;

  /** Nested calls from Java to Lua; see {@link Execution#MAX_NESTING_DEPTH}. */
  private static final int MAX_CALL_DEPTH = 8;

  private static final int PENDING_ERROR_KEY = 1;
  private static final ThreadLocal<Interpreter> CURRENT = new ThreadLocal<>();

  final LuaStack stack;
  final LuaHeap heap = new LuaHeap();

  /** The argument of host functions. */
  @Nullable Execution execution;

  private final Arena arena = Arena.ofAuto();
  private final List<HostFunction> functions = new ArrayList<>();
  private final long state;
  private long hookAddress;
  private int callDepth;

  /** Whether no Java frame lies between the running code and the innermost protected call. */
  private boolean errorAllowed;

  private volatile @Nullable RuntimeException abortCause;

  Interpreter() {
    CURRENT.set(this);
    state = NEW_STATE.callFunction(ALLOCATOR, 0);
    if (state == 0 || !heap.isStackPadded()) {
      throw new IllegalStateException("lua_newstate did not allocate the expected stack");
    }
    stack = new LuaStack(state, arena);
  }

  /** Runs {@code action}, which may use this interpreter. */
  void runAttached(Runnable action) {
    CURRENT.set(this);
    heap.startAnnouncements();
    long previousLocale = USE_LOCALE.callFunction(C_LOCALE);
    try {
      action.run();
    } finally {
      USE_LOCALE.callFunction(previousLocale);
    }
  }

  /**
   * Runs the trusted {@code source} with {@code hostFunctions} and a JSON null as its arguments. It
   * must set a hook that raises the result of {@code host.take_error}.
   */
  void runSetup(byte[] source, List<HostFunction> hostFunctions, int resultCount) {
    for (String library : List.of("base", "string", "table", "math", "debug")) {
      stack.pushNil();
      stack.pushClosure(NativeFunction.findSymbol("luaopen_" + library).address());
      callTrusted(0, 0);
    }
    long sourceAddress = arena.allocateFrom(ValueLayout.JAVA_BYTE, source).address();
    LOAD.callFunction(
        state, sourceAddress, source.length, arena.allocateFrom("=" + SETUP_CHUNK_NAME).address());
    functions.addAll(hostFunctions);
    functions.add(new HostFunction("host", "take_error", (_, _) -> takeError()));
    stack.pushTable(0);
    for (int index = 0; index < functions.size(); index++) {
      stack.pushText(functions.get(index).libraryName() + "." + functions.get(index).name());
      stack.pushNumber(index);
      stack.pushClosure(DISPATCHER);
      stack.setEntry();
    }
    stack.pushJsonNull();
    callTrusted(2, resultCount);
    hookAddress = GET_HOOK.callFunction(state);
    setHookEnabled(false);
  }

  /** Calls the function below its arguments. After false, the error is at the top of the stack. */
  boolean tryCall(int argumentCount, int resultCount) {
    if (callDepth == MAX_CALL_DEPTH) {
      throw new LuaException("too many nested callbacks");
    }
    callDepth++;
    errorAllowed = true;
    long status = PROTECTED_CALL.callFunction(state, argumentCount, resultCount, 0);
    errorAllowed = false;
    callDepth--;
    checkAbort();
    return status == 0;
  }

  /** Calls a function that fails only if the script is aborted. */
  void callTrusted(int argumentCount, int resultCount) {
    if (!tryCall(argumentCount, resultCount)) {
      abortScript(new CommandException("ERR " + stack.getText(-1, Replies.MAX_LINE_LENGTH)));
      checkAbort();
    }
  }

  /**
   * Makes every further instruction, return and allocation fail, so that a script cannot continue
   * by catching the error. Any thread may call this before {@link #closeState}, since Lua allows
   * {@code lua_sethook} to be called asynchronously.
   */
  void abortScript(RuntimeException cause) {
    if (abortCause == null) {
      abortCause = cause;
    }
    setHookEnabled(true);
  }

  boolean isAborted() {
    return abortCause != null;
  }

  void checkAbort() {
    RuntimeException cause = abortCause;
    if (cause != null) {
      throw cause;
    }
  }

  void closeState() {
    runAttached(() -> CLOSE.callFunction(state));
    CURRENT.remove();
  }

  private void setHookEnabled(boolean enabled) {
    SET_HOOK.callFunction(state, hookAddress, enabled ? HOOK_MASK : 0, 1);
  }

  private int takeError() {
    setHookEnabled(isAborted());
    stack.pushElement(LuaStack.REGISTRY_INDEX, PENDING_ERROR_KEY);
    stack.pushBoolean(false);
    stack.setElement(LuaStack.REGISTRY_INDEX, PENDING_ERROR_KEY);
    return 1;
  }

  private int callHostFunction() {
    HostFunction function = functions.get((int) stack.getNumber(LuaStack.FIRST_UPVALUE_INDEX));
    try {
      return function.body().callFunction(Objects.requireNonNull(execution), stack);
    } catch (LuaException error) {
      error.pushValue(stack, function.name());
      stack.setElement(LuaStack.REGISTRY_INDEX, PENDING_ERROR_KEY);
      setHookEnabled(true);
      return 0;
    }
  }

  @SuppressWarnings({"UnusedMethod", "UnusedVariable"}) // A lua_CFunction.
  private static int dispatchCall(long state) {
    Interpreter interpreter = CURRENT.get();
    interpreter.errorAllowed = false;
    try {
      return interpreter.callHostFunction();
    } catch (Throwable failure) {
      interpreter.abortScript(
          failure instanceof RuntimeException exception
              ? exception
              : new IllegalStateException("a function of a script failed", failure));
      return 0;
    } finally {
      interpreter.errorAllowed = true;
    }
  }

  @SuppressWarnings({"UnusedMethod", "UnusedVariable"}) // A lua_Alloc.
  private static long resizeBlock(long userData, long address, long oldBytes, long newBytes) {
    Interpreter interpreter = CURRENT.get();
    if (newBytes > oldBytes) {
      long requiredBytes = interpreter.heap.getUsedBytes() + newBytes - oldBytes;
      if (requiredBytes > MAX_MEMORY_BYTES) {
        interpreter.abortScript(
            CommandException.createSizeError("script memory", requiredBytes, MAX_MEMORY_BYTES));
      }
      try {
        interpreter.heap.announceGrowth(requiredBytes);
      } catch (RequestBudget.RefusedException refusal) {
        // An exception that reaches the calling C function would end the process.
        interpreter.abortScript(refusal);
      }
      if (interpreter.errorAllowed && interpreter.isAborted()) {
        return 0;
      }
    }
    return interpreter.heap.resizeBlock(address, oldBytes, newBytes);
  }
}
