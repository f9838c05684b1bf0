package io.headwater.script;

import static io.headwater.script.NativeFunction.linkFunction;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.runtime.RequestBudget;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.IntConsumer;

/**
 * The value stack of a Lua state, through the API functions that raise no Lua error. As in C, the
 * caller ensures that indexes and types are valid, and that a push has room. Text is ISO 8859-1.
 */
final class LuaStack {
  static final int REGISTRY_INDEX = -10_000;
  static final int FIRST_UPVALUE_INDEX = -10_003;

  private static final int SCRATCH_BYTES = 16 << 10;

  @SuppressWarnings("restricted")
  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final NativeFunction GET_TOP = linkFunction("lua_gettop", "i:p");
  private static final NativeFunction SET_TOP = linkFunction("lua_settop", "v:pi");
  private static final NativeFunction CHECK_STACK = linkFunction("lua_checkstack", "i:pi");
  private static final NativeFunction TYPE = linkFunction("lua_type", "i:pi");
  private static final NativeFunction IS_NUMBER = linkFunction("lua_isnumber", "i:pi");
  private static final NativeFunction TO_BOOLEAN = linkFunction("lua_toboolean", "i:pi");
  private static final NativeFunction TO_NUMBER = linkFunction("lua_tonumber", "d:pi");
  private static final NativeFunction TO_STRING = linkFunction("lua_tolstring", "p:pip");
  private static final NativeFunction PUSH_NIL = linkFunction("lua_pushnil", "v:p");
  private static final NativeFunction PUSH_BOOLEAN = linkFunction("lua_pushboolean", "v:pi");
  private static final NativeFunction PUSH_NUMBER = linkFunction("lua_pushnumber", "v:pd");
  private static final NativeFunction PUSH_STRING = linkFunction("lua_pushlstring", "v:ppp");
  private static final NativeFunction PUSH_POINTER = linkFunction("lua_pushlightuserdata", "v:pp");
  private static final NativeFunction PUSH_CLOSURE = linkFunction("lua_pushcclosure", "v:ppi");
  private static final NativeFunction PUSH_VALUE = linkFunction("lua_pushvalue", "v:pi");
  private static final NativeFunction WHERE = linkFunction("luaL_where", "v:pi");
  private static final NativeFunction CREATE_TABLE = linkFunction("lua_createtable", "v:pii");
  private static final NativeFunction RAW_GET = linkFunction("lua_rawget", "v:pi");
  private static final NativeFunction RAW_SET = linkFunction("lua_rawset", "v:pi");
  private static final NativeFunction RAW_GET_ELEMENT = linkFunction("lua_rawgeti", "v:pii");
  private static final NativeFunction RAW_SET_ELEMENT = linkFunction("lua_rawseti", "v:pii");
  private static final NativeFunction NEXT = linkFunction("lua_next", "i:pi");

  private final long state;
  private final MemorySegment scratch;

  /** Wraps the {@code lua_State} at address {@code state}, for the lifetime of {@code arena}. */
  LuaStack(long state, Arena arena) {
    this.state = state;
    scratch = arena.allocate(SCRATCH_BYTES, Long.BYTES);
  }

  int getTop() {
    return (int) GET_TOP.callFunction(state);
  }

  void setTop(int index) {
    SET_TOP.callFunction(state, index);
  }

  void popValues(int count) {
    setTop(-count - 1);
  }

  /** Makes room for {@code count} more values. A function starts with room for 20. */
  void reserveSlots(int count) {
    if (CHECK_STACK.callFunction(state, count) == 0) {
      throw new LuaException("stack overflow (too many values)");
    }
  }

  LuaType getType(int index) {
    return LuaType.VALUES.get((int) TYPE.callFunction(state, index) + 1);
  }

  /** Returns whether the value is a number, or a string that converts to one. */
  boolean isNumber(int index) {
    return IS_NUMBER.callFunction(state, index) != 0;
  }

  boolean getBoolean(int index) {
    return TO_BOOLEAN.callFunction(state, index) != 0;
  }

  /** Returns a number, or fails as for a bad argument. */
  double getNumber(int index) {
    double value = Double.longBitsToDouble(TO_NUMBER.callFunction(state, index));
    if (value == 0 && !isNumber(index)) {
      throw createTypeError(index, LuaType.NUMBER);
    }
    return value;
  }

  long getOptionalInteger(int index, long defaultValue) {
    return getType(index).isAbsent() ? defaultValue : (long) getNumber(index);
  }

  /**
   * Returns a view of a string, which is valid while the string is on the stack, or fails as for a
   * bad argument. A number is converted in place.
   */
  MemorySegment getString(int index) {
    long address = TO_STRING.callFunction(state, index, scratch.address());
    if (address == 0) {
      throw createTypeError(index, LuaType.STRING);
    }
    return ADDRESS_SPACE.asSlice(address, scratch.get(JAVA_LONG, 0));
  }

  byte[] getBytes(int index) {
    MemorySegment string = getString(index);
    RequestBudget.getCurrent().reserveBytes(string.byteSize());
    return string.toArray(JAVA_BYTE);
  }

  /** Returns at most the first {@code maxLength} characters of a string. */
  String getText(int index, int maxLength) {
    MemorySegment string = getString(index);
    return new String(
        string.asSlice(0, Math.min(maxLength, string.byteSize())).toArray(JAVA_BYTE), ISO_8859_1);
  }

  void pushNil() {
    PUSH_NIL.callFunction(state);
  }

  void pushJsonNull() {
    PUSH_POINTER.callFunction(state, 0);
  }

  void pushBoolean(boolean value) {
    PUSH_BOOLEAN.callFunction(state, value ? 1 : 0);
  }

  void pushNumber(double value) {
    PUSH_NUMBER.callFunction(state, Double.doubleToRawLongBits(value));
  }

  void pushString(MemorySegment string) {
    long length = string.byteSize();
    if (string.isNative()) {
      PUSH_STRING.callFunction(state, string.address(), length);
    } else if (length <= SCRATCH_BYTES) {
      PUSH_STRING.callFunction(state, scratch.copyFrom(string).address(), length);
    } else {
      try (Arena arena = Arena.ofConfined()) {
        pushString(arena.allocateFrom(JAVA_BYTE, string, JAVA_BYTE, 0, length));
      }
    }
  }

  void pushBytes(byte[] bytes) {
    pushString(MemorySegment.ofArray(bytes));
  }

  void pushText(String text) {
    pushBytes(text.getBytes(ISO_8859_1));
  }

  void pushCopy(int index) {
    PUSH_VALUE.callFunction(state, index);
  }

  /** Replaces the top value with a C function that has it as its upvalue. */
  void pushClosure(long functionAddress) {
    PUSH_CLOSURE.callFunction(state, functionAddress, 1);
  }

  /** Returns the chunk name and line at a {@code level} of the call stack, as a message prefix. */
  String getPosition(int level) {
    WHERE.callFunction(state, level);
    String position = getText(-1, Integer.MAX_VALUE);
    popValues(1);
    return position;
  }

  void pushTable(int elementCapacity) {
    CREATE_TABLE.callFunction(state, elementCapacity, 0);
  }

  /** Pushes a field of the table at the positive {@code tableIndex}, and returns its type. */
  LuaType pushField(int tableIndex, String name) {
    pushText(name);
    RAW_GET.callFunction(state, tableIndex);
    return getType(-1);
  }

  void pushElement(int tableIndex, int elementIndex) {
    RAW_GET_ELEMENT.callFunction(state, tableIndex, elementIndex);
  }

  /** Pops a value into a table. */
  void setElement(int tableIndex, int elementIndex) {
    RAW_SET_ELEMENT.callFunction(state, tableIndex, elementIndex);
  }

  /** Pops a value and its key into the table below them. */
  void setEntry() {
    LuaType keyType = getType(-2);
    if (keyType == LuaType.NIL || (keyType == LuaType.NUMBER && Double.isNaN(getNumber(-2)))) {
      throw new LuaException("table index is " + (keyType == LuaType.NIL ? "nil" : "NaN"));
    }
    RAW_SET.callFunction(state, -3);
  }

  /** Receives the stack indexes of one entry of a table. */
  @FunctionalInterface
  interface EntryVisitor {
    void visitEntry(int keyIndex, int valueIndex);
  }

  /** Visits the table at the positive {@code tableIndex}, and returns its number of entries. */
  int visitEntries(int tableIndex, EntryVisitor visitor) {
    int top = getTop();
    int entryCount = 0;
    pushNil();
    while (NEXT.callFunction(state, tableIndex) != 0) {
      // The visitor gets a copy, because lua_next raises an error for a converted key.
      pushCopy(top + 1);
      visitor.visitEntry(top + 3, top + 2);
      setTop(top + 1);
      entryCount++;
    }
    return entryCount;
  }

  /** Gives {@code visitor} the stack index of each of the elements 1 to {@code elementCount}. */
  void visitElements(int tableIndex, int elementCount, IntConsumer visitor) {
    int top = getTop();
    for (int elementIndex = 1; elementIndex <= elementCount; elementIndex++) {
      pushElement(tableIndex, elementIndex);
      visitor.accept(top + 1);
      setTop(top);
    }
  }

  private LuaException createTypeError(int index, LuaType expectedType) {
    return new LuaException(
        index, expectedType.displayName + " expected, got " + getType(index).displayName);
  }
}
