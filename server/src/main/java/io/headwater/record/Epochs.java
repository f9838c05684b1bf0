package io.headwater.record;

import java.util.random.RandomGenerator;

/**
 * An epoch is a period with one source site. It is a {@code long} that holds a number, an 8-bit
 * level and 32 random bits, so epochs are totally ordered even if two sites choose the same number.
 *
 * <p>The level is 255 if a majority of the sites was asked to promise the epoch, and otherwise the
 * count of consecutive promotions without one. The number rises only after level 255, so a
 * majority's epoch outranks every minority epoch with the same predecessor. Releases before 0.4.0
 * chose the level at random.
 */
public final class Epochs {
  /** Precedes every epoch. A sink has it until it first hears from a source. */
  public static final long NONE = 0;

  private static final int IDENTIFIER_BITS = 40;
  private static final int RANDOM_BITS = 32;
  private static final long MAJORITY_LEVEL = 255;

  private Epochs() {}

  /** Returns a new epoch of the majority level that is above {@code epoch}. */
  public static long createSuccessor(long epoch, RandomGenerator random) {
    boolean keepsNumber = epoch != NONE && !hasMajorityLevel(epoch);
    return createEpoch(getNumber(epoch) + (keepsNumber ? 0 : 1), MAJORITY_LEVEL, random);
  }

  /** Returns a new epoch of the lowest minority level that is above {@code epoch}. */
  public static long createMinoritySuccessor(long epoch, RandomGenerator random) {
    return epoch != NONE && getLevel(epoch) + 1 < MAJORITY_LEVEL
        ? createEpoch(getNumber(epoch), getLevel(epoch) + 1, random)
        : createEpoch(getNumber(epoch) + 1, 1, random);
  }

  public static boolean hasMajorityLevel(long epoch) {
    return getLevel(epoch) == MAJORITY_LEVEL;
  }

  /** Returns the highest epoch that has {@code number}. */
  public static long getHighestEpoch(int number) {
    return ((number + 1L) << IDENTIFIER_BITS) - 1;
  }

  /** Returns the number that operators see: 1 for the first epoch of a deployment. */
  public static int getNumber(long epoch) {
    return (int) (epoch >>> IDENTIFIER_BITS);
  }

  /** Returns the number and the identifier, for example {@code 2.9f3c01a2b4}. */
  public static String formatEpoch(long epoch) {
    return "%d.%010x".formatted(getNumber(epoch), getIdentifier(epoch));
  }

  private static long createEpoch(long number, long level, RandomGenerator random) {
    return number << IDENTIFIER_BITS | level << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
  }

  private static long getLevel(long epoch) {
    return getIdentifier(epoch) >>> RANDOM_BITS;
  }

  private static long getIdentifier(long epoch) {
    return epoch & ((1L << IDENTIFIER_BITS) - 1);
  }
}
