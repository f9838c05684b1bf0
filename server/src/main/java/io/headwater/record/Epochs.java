package io.headwater.record;

import java.util.random.RandomGenerator;

/**
 * An epoch is a period with one source site. It is a {@code long} that holds a number above a
 * random 40-bit identifier, so epochs are totally ordered even if two sites choose the same number.
 */
public final class Epochs {
  /** Precedes every epoch. A sink has it until it first hears from a source. */
  public static final long NONE = 0;

  private static final int IDENTIFIER_BITS = 40;

  private Epochs() {}

  /** Returns a new epoch whose number is one above that of {@code epoch}. */
  public static long createSuccessor(long epoch, RandomGenerator random) {
    return (getNumber(epoch) + 1L) << IDENTIFIER_BITS | random.nextLong(1L << IDENTIFIER_BITS);
  }

  /** Returns a new epoch whose number is above that of {@code epoch} and above {@code number}. */
  public static long createAbove(long epoch, int number, RandomGenerator random) {
    return createSuccessor(Math.max(epoch, (long) number << IDENTIFIER_BITS), random);
  }

  /** Returns the highest epoch that has {@code number}. */
  public static long getHighestEpoch(int number) {
    return ((number + 1L) << IDENTIFIER_BITS) - 1;
  }

  /**
   * Returns an epoch with the identifier of {@code epoch} and a number above those of both
   * arguments.
   */
  public static long raiseAbove(long epoch, long otherEpoch) {
    return epoch
        + ((Math.max(0, getNumber(otherEpoch) - getNumber(epoch)) + 1L) << IDENTIFIER_BITS);
  }

  /** Returns whether one epoch came from the other by {@link #raiseAbove}, or they are equal. */
  public static boolean hasSameIdentifier(long epoch, long otherEpoch) {
    return getIdentifier(epoch) == getIdentifier(otherEpoch);
  }

  /** Returns the number that operators see: 1 for the first epoch of a deployment. */
  public static int getNumber(long epoch) {
    return (int) (epoch >>> IDENTIFIER_BITS);
  }

  /** Returns the number and the identifier, for example {@code 2.9f3c01a2b4}. */
  public static String formatEpoch(long epoch) {
    return "%d.%010x".formatted(getNumber(epoch), getIdentifier(epoch));
  }

  private static long getIdentifier(long epoch) {
    return epoch & ((1L << IDENTIFIER_BITS) - 1);
  }
}
