package io.headwater.delta;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Hashing, classification and word-at-a-time access for byte arrays. */
public final class Bytes {
  /** An odd constant for multiplicative hashing: 2^64 divided by the golden ratio. */
  public static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  /** Returns 8 bytes at {@code offset} in little-endian order. */
  static long getLong(byte[] bytes, int offset) {
    return (long) LONG_VIEW.get(bytes, offset);
  }

  public static int computeHash(long value) {
    return (int) (((value ^ (value >>> 29)) * HASH_MULTIPLIER) >>> Integer.SIZE);
  }

  public static int computeHash(int first, int second) {
    return computeHash((long) first << Integer.SIZE | Integer.toUnsignedLong(second));
  }

  /** Returns whether {@code character} is an ASCII letter. */
  public static boolean isLetter(int character) {
    return (char) ((character | 0x20) - 'a') < 26;
  }

  public static boolean isLetterOrDigit(int character) {
    return isLetter(character) || Decimals.isDigit(character);
  }

  /** Returns the number of bits of {@code value} without leading zeros. */
  public static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Maps 0, -1, 1, -2 and so on to 0, 1, 2, 3 and so on. */
  public static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public static long decodeZigzag(long zigzag) {
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Returns the number of equal bytes from the two offsets, at most {@code maxLength}. */
  public static int countEqualBytes(
      byte[] first, int firstOffset, byte[] second, int secondOffset, int maxLength) {
    int mismatch =
        Arrays.mismatch(
            first,
            firstOffset,
            firstOffset + maxLength,
            second,
            secondOffset,
            secondOffset + maxLength);
    return mismatch < 0 ? maxLength : mismatch;
  }
}
