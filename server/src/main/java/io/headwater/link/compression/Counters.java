package io.headwater.link.compression;

import java.util.Arrays;

/**
 * Adaptive probabilities of binary decisions. A counter is an {@code int}: a signed 22-bit offset
 * from probability 1/2, above a 10-bit count of observations that sets the learning rate. Zero is
 * the initial state.
 */
final class Counters {
  private static final int COUNT_BITS = 10;
  private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;
  private static final int MAX_OFFSET = (1 << 21) - 64;
  private static final int[] RATES = new int[MAX_COUNT + 1];

  static {
    Arrays.setAll(RATES, count -> (2 << 16) / (2 * count + 3));
  }

  private Counters() {}

  /** Returns the probability of a 1 in units of 1/65536, from 1 to 65535. */
  static int getProbability(int counter) {
    return (counter >> 16) + (1 << 15);
  }

  /** Returns {@code counter} after it has observed {@code bit}. */
  static int updateCounter(int counter, int bit) {
    int count = counter & MAX_COUNT;
    long error = bit * (2L * MAX_OFFSET) - MAX_OFFSET - (counter >> COUNT_BITS);
    int step = (int) ((error * RATES[count]) >> 16);
    return counter + (step << COUNT_BITS) + ((count - MAX_COUNT) >>> 31);
  }
}
