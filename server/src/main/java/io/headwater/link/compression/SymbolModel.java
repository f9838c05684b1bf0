package io.headwater.link.compression;

import io.headwater.binary.MalformedDataException;
import io.headwater.delta.Bytes;

/** Codes integers as sequences of symbols of 4 bits, which a subclass predicts. */
abstract sealed class SymbolModel permits DirectModel, MixingModel {
  static final int SYMBOL_BITS = 4;

  private static final int LENGTH_ESCAPE = 15;

  final RangeCoder coder;

  /** The number of symbols coded so far, which dominates the CPU time of a frame. */
  long symbolCount;

  SymbolModel(RangeCoder coder) {
    this.coder = coder;
  }

  /** Codes {@code symbol}, from 0 to 15, in {@code context}. */
  abstract int codeSymbol(int context, int symbol);

  /**
   * Codes the unsigned {@code value}: its number of bits, then {@code modelledBits} bits after the
   * leading 1 with learned probabilities, then the other bits with equal probabilities.
   */
  final long codeInteger(int context, int modelledBits, long value) {
    int length = 0;
    int part = LENGTH_ESCAPE;
    while (part == LENGTH_ESCAPE) {
      int expected = Math.min(Bytes.countBits(value) - length, LENGTH_ESCAPE);
      part = codeSymbol(Bytes.computeHash(context, ~length), expected);
      length += part;
      if (length > Long.SIZE) {
        throw new MalformedDataException("frame has an integer of " + length + " bits");
      }
    }
    if (length <= 1) {
      return length;
    }
    long result = 1;
    int remaining = length - 1;
    int uniformBits = Math.max(0, remaining - modelledBits);
    while (remaining > uniformBits) {
      int count = Math.min(remaining - uniformBits, SYMBOL_BITS);
      int prefixContext = Bytes.computeHash(context, (int) result << 7 | length);
      remaining -= count;
      int mask = (1 << count) - 1;
      result =
          result << count | (codeSymbol(prefixContext, (int) (value >>> remaining) & mask) & mask);
    }
    return result << uniformBits | coder.codeUniformBits(uniformBits, value);
  }

  /** Like {@link #codeInteger}, with the sign of {@code value} inserted after the leading 1. */
  final long codeSignedInteger(int context, int modelledBits, long value) {
    long leadingBit = Long.highestOneBit(Math.abs(value));
    long folded = Math.abs(value) + (value < 0 ? 2 * leadingBit : leadingBit);
    // No other value folds to 1.
    folded = codeInteger(context, modelledBits + 1, value == Long.MIN_VALUE ? 1 : folded);
    if (folded == 1) {
      return Long.MIN_VALUE;
    }
    long signBit = Long.highestOneBit(folded) >>> 1;
    return (folded & signBit) != 0 ? 2 * signBit - folded : folded - signBit;
  }

  /** Codes a length or a count from 0 to {@code max}. */
  final int codeLength(int context, int max, int length) {
    long value = codeInteger(context, 2 * SYMBOL_BITS, length);
    if (value < 0 || value > max) {
      throw new MalformedDataException(
          "frame has length=%s; the limit is %d".formatted(Long.toUnsignedString(value), max));
    }
    return (int) value;
  }

  final int codeByte(int context, int value) {
    int high = codeSymbol(context, value >> SYMBOL_BITS & 15);
    return high << SYMBOL_BITS | codeSymbol(Bytes.computeHash(context, high), value & 15);
  }
}
