package io.headwater.delta;

/** Non-negative decimal numbers in ASCII. */
public final class Decimals {
  public static final int MAX_DIGITS = 18;
  public static final long MAX_VALUE = 999_999_999_999_999_999L;

  private Decimals() {}

  public static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /** Returns the offset after the digits at {@code start}, of which it takes at most 18. */
  public static int findEnd(byte[] bytes, int start) {
    int limit = Math.min(bytes.length, start + MAX_DIGITS);
    int end = start;
    while (end < limit && isDigit(bytes[end])) {
      end++;
    }
    return end;
  }

  /** Returns whether the digits in the range are a whole number without leading zeros. */
  static boolean isCanonical(byte[] bytes, int start, int end) {
    return end > start
        && (bytes[start] != '0' || end == start + 1)
        && (end == bytes.length || !isDigit(bytes[end]));
  }

  public static long parseDigits(byte[] bytes, int start, int end) {
    long value = 0;
    for (int offset = start; offset < end; offset++) {
      value = 10 * value + (bytes[offset] - '0');
    }
    return value;
  }

  /** Returns the number of digits of {@code value}, which is at most {@link #MAX_VALUE}. */
  public static int countDigits(long value) {
    int count = 1;
    for (long power = 10; power <= value; power *= 10) {
      count++;
    }
    return count;
  }

  /** Writes the last {@code digitCount} digits of {@code value}. */
  public static void writeDigits(long value, byte[] bytes, int start, int digitCount) {
    for (int offset = start + digitCount - 1; offset >= start; offset--) {
      bytes[offset] = (byte) ('0' + value % 10);
      value /= 10;
    }
  }
}
