package io.headwater.link.compression;

import static io.headwater.link.compression.Histograms.LANE_ONES;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * An arithmetic coder that either encodes or decodes. When it encodes, a {@code code} method writes
 * its argument and returns it. When it decodes, the method ignores that argument and returns the
 * decoded value. The models follow the same convention, so one piece of code serves both ends of a
 * connection and their states cannot diverge.
 */
final class RangeCoder {
  static final int PROBABILITY_BITS = 16;

  /** The limit on the sum of the frequencies in {@link #codeSymbol}. */
  static final int MAX_TOTAL = (1 << 15) - 1;

  private static final int RANGE_BYTES = 5;
  private static final long FULL_RANGE = 1L << (Byte.SIZE * RANGE_BYTES);
  private static final long MIN_RANGE = FULL_RANGE >>> Byte.SIZE;
  private static final int MAX_BITS_PER_STEP = 24;
  private static final long LANE_SIGNS = Histograms.LANE_ONES << 15;

  /** The cumulative frequencies of 16 symbols in 16-bit lanes, after an element that stays 0. */
  private final long[] cumulative = new long[5];

  private ByteWriter output = new ByteWriter(0);
  private @Nullable ByteReader input;
  private long range;

  /** The lower bound of the interval, minus the code value when decoding. */
  private long low;

  void startEncoding(ByteWriter newOutput) {
    output = newOutput;
    range = FULL_RANGE;
    low = 0;
  }

  void finishEncoding() {
    for (int count = 0; count < RANGE_BYTES; count++) {
      shiftByte();
    }
    output = new ByteWriter(0);
  }

  void startDecoding(ByteReader newInput) {
    input = newInput;
    range = FULL_RANGE;
    low = -(Integer.toUnsignedLong(newInput.readInt()) << Byte.SIZE | newInput.readByte());
  }

  int getOutputLength() {
    return output.getLength();
  }

  boolean isDecoding() {
    return input != null;
  }

  /** Codes {@code bit}, which is 1 with {@code probability} / 65536, for 1 to 65535. */
  int codeBit(int probability, int bit) {
    long bound = (range * probability) >>> PROBABILITY_BITS;
    long zeroMask = input != null ? (bound + low - 1) >> 63 : bit - 1;
    low += bound & zeroMask;
    range = bound + ((range - 2 * bound) & zeroMask);
    if (range < MIN_RANGE) {
      normalizeRange();
    }
    return (int) zeroMask + 1;
  }

  /**
   * Codes {@code symbol}, from 0 to 15. The other arguments hold the frequencies of the symbols,
   * each at least 1, in 16-bit lanes from the lowest lane of {@code first} upward.
   */
  int codeSymbol(long first, long second, long third, long fourth, int symbol) {
    long sums0 = first * LANE_ONES;
    long sums1 = (second + (sums0 >>> 48)) * LANE_ONES;
    long sums2 = (third + (sums1 >>> 48)) * LANE_ONES;
    long sums3 = (fourth + (sums2 >>> 48)) * LANE_ONES;
    cumulative[1] = sums0;
    cumulative[2] = sums1;
    cumulative[3] = sums2;
    cumulative[4] = sums3;
    long unit = range / (sums3 >>> 48);
    int result = symbol;
    if (input != null) {
      long value = -low / unit;
      requireBelow(value, sums3 >>> 48);
      long values = value * LANE_ONES | LANE_SIGNS;
      result =
          Long.bitCount((values - sums0) & LANE_SIGNS)
              + Long.bitCount((values - sums1) & LANE_SIGNS)
              + Long.bitCount((values - sums2) & LANE_SIGNS)
              + Long.bitCount((values - sums3) & LANE_SIGNS);
    }
    int start = getCumulativeFrequency(result + 3);
    low += unit * start;
    range = unit * (getCumulativeFrequency(result + 4) - start);
    normalizeRange();
    return result;
  }

  /** Codes the low {@code bitCount} bits of {@code value} with equal probabilities. */
  long codeUniformBits(int bitCount, long value) {
    long result = 0;
    int remaining = bitCount;
    while (remaining > 0) {
      int count = Math.min(remaining, MAX_BITS_PER_STEP);
      remaining -= count;
      range >>>= count;
      long part = input != null ? -low / range : (value >>> remaining) & ((1 << count) - 1);
      requireBelow(part, 1 << count);
      low += part * range;
      result = result << count | part;
      normalizeRange();
    }
    return result;
  }

  private int getCumulativeFrequency(int lane) {
    return (char) (cumulative[lane >> 2] >>> (lane << 4));
  }

  private static void requireBelow(long value, long limit) {
    if (value >= limit) {
      throw new MalformedDataException("frame has a code value outside the coder's range");
    }
  }

  private void normalizeRange() {
    while (range < MIN_RANGE) {
      range <<= Byte.SIZE;
      if (input != null) {
        low = (low << Byte.SIZE) - input.readByte();
      } else {
        shiftByte();
      }
    }
  }

  private void shiftByte() {
    if (low >= FULL_RANGE) {
      byte[] written = output.getBuffer();
      int carryOffset = output.getLength() - 1;
      while (++written[carryOffset] == 0) {
        carryOffset--;
      }
    }
    output.writeByte((int) (low / MIN_RANGE));
    low = (low << Byte.SIZE) & (FULL_RANGE - 1);
  }
}
