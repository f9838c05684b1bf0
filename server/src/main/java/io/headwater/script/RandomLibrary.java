package io.headwater.script;

import java.util.List;
import java.util.Random;

/** {@code math.random} with a generator for each run, instead of the C library's shared one. */
final class RandomLibrary {
  static final List<HostFunction> FUNCTIONS =
      List.of(
          new HostFunction("math", "random", RandomLibrary::drawNumber),
          new HostFunction("math", "randomseed", RandomLibrary::setSeed));

  // Random is the generator of lrand48, which Valkey uses. These undo the difference in seeding.
  private static final long RAND48_SEED_SUFFIX = 0x330E;
  private static final long RANDOM_SEED_MASK = 0x5DEECE66DL;

  private RandomLibrary() {}

  private static int setSeed(Execution execution, LuaStack stack) {
    long seed = (long) stack.getNumber(1);
    execution.random = new Random(((seed << 16) | RAND48_SEED_SUFFIX) ^ RANDOM_SEED_MASK);
    return 0;
  }

  private static int drawNumber(Execution execution, LuaStack stack) {
    if (execution.random == null) {
      execution.random = new Random();
    }
    int bits = execution.random.nextInt() >>> 1;
    double fraction = (double) (bits % Integer.MAX_VALUE) / Integer.MAX_VALUE;
    int argumentCount = stack.getTop();
    if (argumentCount == 0) {
      stack.pushNumber(fraction);
      return 1;
    }
    if (argumentCount > 2) {
      throw new LuaException("wrong number of arguments");
    }
    double minimum = argumentCount == 1 ? 1 : (int) stack.getNumber(1);
    double maximum = (int) stack.getNumber(argumentCount);
    if (minimum > maximum) {
      throw new LuaException(argumentCount, "interval is empty");
    }
    stack.pushNumber(Math.floor(fraction * (maximum - minimum + 1)) + minimum);
    return 1;
  }
}
