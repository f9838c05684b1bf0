package io.headwater.link.compression;

import io.headwater.delta.Bytes;

/**
 * A hash table from contexts to histograms of 4-bit symbols.
 *
 * <p>A histogram is two {@code long}s with one byte per symbol: a 7-bit count, and one bit of a
 * 16-bit hash of the context. Masking a word with {@link #COUNT_LANES}, before or after a shift by
 * one byte, yields the counts of four consecutive symbols in 16-bit lanes, on which ordinary
 * arithmetic works in parallel.
 */
final class Histograms {
  static final long COUNT_LANES = 0x007F_007F_007F_007FL;
  static final long LANE_ONES = 0x0001_0001_0001_0001L;
  static final int MAX_TOTAL = 16 * 127;

  private static final long CHECK_BITS = 0x8080_8080_8080_8080L;
  private static final long HALVED_COUNT_BITS = 0x3F3F_3F3F_3F3F_3F3FL;

  /** With the 16-byte array header, this aligns pairs of histograms within cache lines. */
  private static final int PADDING = 2;

  private final long[] words;
  private final int indexMask;

  Histograms(int histogramCount) {
    words = new long[2 * histogramCount + PADDING];
    indexMask = 2 * histogramCount - 2;
  }

  /** Returns the first word at the index of {@code hash}, for {@link #findHistogram}. */
  long loadFirstWord(long hash) {
    return words[((int) (hash >>> 40) & indexMask) + PADDING];
  }

  /**
   * Returns the index of the histogram of {@code hash}. If neither of its two candidates has it,
   * the one with fewer observations is cleared. Loading {@code firstWord} in a separate step lets
   * the cache misses of several contexts overlap.
   */
  int findHistogram(long hash, long firstWord) {
    int index = (int) (hash >>> 40) & indexMask;
    long check0 = (hash * Bytes.HASH_MULTIPLIER) & CHECK_BITS;
    long check1 = ((hash * Bytes.HASH_MULTIPLIER) << 1) & CHECK_BITS;
    int first = index + PADDING;
    if ((((firstWord ^ check0) | (words[first + 1] ^ check1)) & CHECK_BITS) == 0) {
      return first;
    }
    int second = (index ^ 2) + PADDING;
    if ((((words[second] ^ check0) | (words[second + 1] ^ check1)) & CHECK_BITS) == 0) {
      return second;
    }
    int victim =
        sumCounts(firstWord, words[first + 1]) <= sumCounts(words[second], words[second + 1])
            ? first
            : second;
    words[victim] = check0;
    words[victim + 1] = check1;
    return victim;
  }

  long getWord(int index) {
    return words[index];
  }

  /** Increments the count of {@code symbol} and returns its previous value. */
  int addSymbol(int index, int symbol) {
    int wordIndex = index + (symbol >> 3);
    int shift = (symbol & 3) << 4 | (symbol & 4) << 1;
    int count = (int) (words[wordIndex] >>> shift) & 127;
    if (count == 127) {
      words[index] = halveCounts(words[index]);
      words[index + 1] = halveCounts(words[index + 1]);
    }
    words[wordIndex] += 1L << shift;
    return count;
  }

  static int sumCounts(long low, long high) {
    long pairs = (low & ~CHECK_BITS) + (high & ~CHECK_BITS);
    long byteLanes = 0x00FF_00FF_00FF_00FFL;
    return (int) ((((pairs & byteLanes) + (pairs >>> 8 & byteLanes)) * LANE_ONES) >>> 48);
  }

  /** Returns the number of symbols with a count above zero. */
  static int countSymbols(long low, long high) {
    long lowFlags = ((low & ~CHECK_BITS) + ~CHECK_BITS) & CHECK_BITS;
    long highFlags = ((high & ~CHECK_BITS) + ~CHECK_BITS) & CHECK_BITS;
    return Long.bitCount(lowFlags | highFlags >>> 1);
  }

  private static long halveCounts(long word) {
    return (word & CHECK_BITS) | (word >>> 1 & HALVED_COUNT_BITS);
  }
}
