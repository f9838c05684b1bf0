package io.headwater.link.compression;

import java.nio.charset.StandardCharsets;

/** The digits of Base64, in its standard and its URL-safe alphabet. */
final class Base64Digits {
  static final int DIGIT_BITS = 6;
  static final int VALUE_MASK = 63;

  // The alphabets that contain a digit.
  static final int STANDARD = 64;
  static final int URL_SAFE = 128;

  private static final int MIN_RANDOM_DIGITS = 20;
  private static final String SHARED_CHARACTERS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
  private static final byte[] CHARACTERS =
      (SHARED_CHARACTERS + "+/" + SHARED_CHARACTERS + "-_").getBytes(StandardCharsets.US_ASCII);
  private static final byte[] DIGITS = new byte[256];

  static {
    for (int value = 0; value <= VALUE_MASK; value++) {
      DIGITS[getCharacter(value, false)] |= (byte) (STANDARD | value);
      DIGITS[getCharacter(value, true)] |= (byte) (URL_SAFE | value);
    }
  }

  private Base64Digits() {}

  /** Returns the value and the alphabets of {@code character}, or 0 if it is no digit. */
  static int getDigit(byte character) {
    return DIGITS[character & 0xFF] & 0xFF;
  }

  static byte getCharacter(int value, boolean isUrlSafe) {
    return CHARACTERS[(value & VALUE_MASK) + (isUrlSafe ? VALUE_MASK + 1 : 0)];
  }

  static int findRunEnd(byte[] text, int start) {
    int end = start;
    while (end < text.length && getDigit(text[end]) != 0) {
      end++;
    }
    return end;
  }

  /**
   * Returns whether a run of digits looks like encoded random bytes. Those have 41% of each letter
   * case, whereas names, paths and hexadecimal identifiers have few letters of one of the cases.
   */
  static boolean isRandom(byte[] text, int start, int end) {
    if (end - start < MIN_RANDOM_DIGITS) {
      return false;
    }
    int uppercaseCount = 0;
    int lowercaseCount = 0;
    for (int offset = start; offset < end; offset++) {
      uppercaseCount += (char) (text[offset] - 'A') < 26 ? 1 : 0;
      lowercaseCount += text[offset] >= 'a' ? 1 : 0;
    }
    return 9 * Math.min(uppercaseCount, lowercaseCount) > 2 * (end - start);
  }
}
