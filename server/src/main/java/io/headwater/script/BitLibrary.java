package io.headwater.script;

import java.util.HexFormat;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.ToIntFunction;

/** The {@code bit} library: operations on signed 32-bit integers. */
final class BitLibrary {
  static final List<HostFunction> FUNCTIONS =
      List.of(
          defineFunction("tobit", stack -> getBits(stack, 1)),
          defineFunction("bnot", stack -> ~getBits(stack, 1)),
          defineFunction("bswap", stack -> Integer.reverseBytes(getBits(stack, 1))),
          defineReduction("band", (left, right) -> left & right),
          defineReduction("bor", (left, right) -> left | right),
          defineReduction("bxor", (left, right) -> left ^ right),
          defineShift("lshift", (bits, distance) -> bits << distance),
          defineShift("rshift", (bits, distance) -> bits >>> distance),
          defineShift("arshift", (bits, distance) -> bits >> distance),
          defineShift("rol", Integer::rotateLeft),
          defineShift("ror", Integer::rotateRight),
          new HostFunction("bit", "tohex", (_, stack) -> formatHex(stack)));

  /** Adding this rounds a number to an integer in the low bits of the sum. */
  private static final double ROUNDING_ADDEND = 0x1.8p52;

  private static final int MAX_HEX_DIGITS = 8;

  private BitLibrary() {}

  private static HostFunction defineFunction(String name, ToIntFunction<LuaStack> function) {
    return new HostFunction(
        "bit",
        name,
        (_, stack) -> {
          stack.pushNumber(function.applyAsInt(stack));
          return 1;
        });
  }

  private static HostFunction defineShift(String name, IntBinaryOperator operator) {
    return defineFunction(name, stack -> operator.applyAsInt(getBits(stack, 1), getBits(stack, 2)));
  }

  private static HostFunction defineReduction(String name, IntBinaryOperator operator) {
    return defineFunction(
        name,
        stack -> {
          int result = getBits(stack, 1);
          for (int index = stack.getTop(); index > 1; index--) {
            result = operator.applyAsInt(result, getBits(stack, index));
          }
          return result;
        });
  }

  private static int getBits(LuaStack stack, int index) {
    return (int) Double.doubleToRawLongBits(stack.getNumber(index) + ROUNDING_ADDEND);
  }

  private static int formatHex(LuaStack stack) {
    int bits = getBits(stack, 1);
    long width = stack.getTop() < 2 ? MAX_HEX_DIGITS : getBits(stack, 2);
    HexFormat format = width < 0 ? HexFormat.of().withUpperCase() : HexFormat.of();
    stack.pushText(format.toHexDigits(bits, (int) Math.min(Math.abs(width), MAX_HEX_DIGITS)));
    return 1;
  }
}
