package io.headwater.link.compression;

import io.headwater.binary.ByteWriter;
import io.headwater.delta.Bytes;
import io.headwater.delta.Decimals;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A decimal number, or an identifier in hexadecimal or Base64. Mutable, so that coding allocates
 * nothing.
 */
final class Token {
  // Forms of numbers. A form from 2 to 18 is a number with leading zeros and that many digits.
  static final int PLAIN = 0;
  static final int NEGATIVE = 1;

  // The form of an identifier is its encoding, that encoding's flags, and its number of digits
  // minus 1.
  private static final int BASE64 = 0x40;
  private static final int URL_SAFE = 0x20;
  private static final int HEXADECIMAL = 0x80;
  private static final int UPPERCASE = 0x40;
  private static final int HYPHENATED = 0x20;
  private static final int MIN_HEX_DIGITS = 8;
  private static final int MAX_HEX_DIGITS = 32;
  private static final int MAX_BASE64_DIGITS = 21;

  /** Bit n is set if a UUID has a hyphen after n digits. */
  private static final long HYPHEN_POSITIONS = 1 << 8 | 1 << 12 | 1 << 16 | 1 << 20;

  private static final byte[] HEX_DIGITS =
      "0123456789abcdef0123456789ABCDEF".getBytes(StandardCharsets.US_ASCII);

  /** For each byte, its last index in {@link #HEX_DIGITS}, or -1. */
  private static final byte[] HEX_INDEXES = new byte[256];

  static {
    Arrays.fill(HEX_INDEXES, (byte) -1);
    for (int index = 0; index < HEX_DIGITS.length; index++) {
      HEX_INDEXES[HEX_DIGITS[index]] = (byte) index;
    }
  }

  int form;
  long high;
  long low;

  private final byte[] text = new byte[MAX_HEX_DIGITS + 4];

  /** The end of the last run of Base64 digits that was examined, and whether it looks random. */
  private int runEnd;

  private boolean isRunRandom;

  /** Prepares for {@link #parseToken} on another text. */
  void startText() {
    runEnd = 0;
  }

  boolean isIdentifier() {
    return form >= BASE64;
  }

  /** Returns the number of value bits of an identifier. */
  int countIdentifierBits() {
    return (form >= HEXADECIMAL ? 4 : Base64Digits.DIGIT_BITS)
        * ((form & (MAX_HEX_DIGITS - 1)) + 1);
  }

  /**
   * Parses the token at {@code start} and returns its end, or {@code start} if there is none. A
   * digit always starts a token.
   *
   * @param inWord whether a letter precedes {@code start}, which excludes identifiers
   */
  int parseToken(byte[] bytes, int start, boolean inWord) {
    if (inWord || Base64Digits.getDigit(bytes[start]) == 0) {
      return Decimals.isDigit(bytes[start]) ? parseNumber(bytes, start) : start;
    }
    if (start >= runEnd) {
      runEnd = Base64Digits.findRunEnd(bytes, start);
      isRunRandom = Base64Digits.isRandom(bytes, start, runEnd);
    }
    if (isRunRandom) {
      return parseBase64(bytes, start);
    }
    if (bytes[start] == '-') {
      boolean isSign =
          (start == 0 || !Bytes.isLetterOrDigit(bytes[start - 1]))
              && start + 1 < bytes.length
              && Decimals.isDigit(bytes[start + 1])
              && bytes[start + 1] != '0';
      if (!isSign) {
        return start;
      }
      int end = parseNumber(bytes, start + 1);
      form = NEGATIVE;
      return end;
    }
    if (start + MIN_HEX_DIGITS <= bytes.length
        && HEX_INDEXES[bytes[start + MIN_HEX_DIGITS - 1] & 0xFF] >= 0) {
      int end = parseIdentifier(bytes, start, true);
      end = end > start ? end : parseIdentifier(bytes, start, false);
      if (end > start) {
        return end;
      }
    }
    return parseNumber(bytes, start);
  }

  /** A long run becomes several tokens, each of which has the digits of one alphabet. */
  private int parseBase64(byte[] bytes, int start) {
    high = 0;
    low = 0;
    int alphabets = Base64Digits.STANDARD | Base64Digits.URL_SAFE;
    int end = start;
    for (; end < Math.min(runEnd, start + MAX_BASE64_DIGITS); end++) {
      int digit = Base64Digits.getDigit(bytes[end]);
      if ((alphabets & digit) == 0) {
        break;
      }
      alphabets &= digit;
      high = high << Base64Digits.DIGIT_BITS | low >>> (Long.SIZE - Base64Digits.DIGIT_BITS);
      low = low << Base64Digits.DIGIT_BITS | (digit & Base64Digits.VALUE_MASK);
    }
    form = BASE64 | (alphabets == Base64Digits.URL_SAFE ? URL_SAFE : 0) | (end - start - 1);
    return end;
  }

  private int parseNumber(byte[] bytes, int start) {
    int end = Decimals.findEnd(bytes, start);
    form = bytes[start] == '0' && end > start + 1 ? end - start : PLAIN;
    high = 0;
    low = Decimals.parseDigits(bytes, start, end);
    return end;
  }

  private int parseIdentifier(byte[] bytes, int start, boolean hyphenated) {
    long hyphens = hyphenated ? HYPHEN_POSITIONS : 0;
    if (hyphenated && (start + text.length > bytes.length || bytes[start + 8] != '-')) {
      return start;
    }
    high = 0;
    low = 0;
    long seenIndexes = 0;
    int digitCount = 0;
    int end = start;
    while (digitCount < MAX_HEX_DIGITS && end < bytes.length) {
      if ((hyphens >>> digitCount & 1) != 0 && bytes[end++] != '-') {
        return start;
      }
      int index = HEX_INDEXES[bytes[end] & 0xFF];
      if (index < 0) {
        break;
      }
      seenIndexes |= 1L << index;
      high = high << 4 | low >>> 60;
      low = low << 4 | (index & 15);
      digitCount++;
      end++;
    }
    boolean hasLowercase = (seenIndexes & 0xFFFF) != 0;
    boolean hasUppercase = seenIndexes >>> 26 != 0;
    boolean isNumber = !hasLowercase && !hasUppercase && digitCount <= Decimals.MAX_DIGITS;
    if (digitCount < (hyphenated ? MAX_HEX_DIGITS : MIN_HEX_DIGITS)
        || isNumber
        || (hasLowercase && hasUppercase)) {
      return start;
    }
    form = HEXADECIMAL | (hasUppercase ? UPPERCASE : 0) | (hyphenated ? HYPHENATED : 0);
    form |= digitCount - 1;
    return end;
  }

  /** Writes the text of this token. It accepts any field values, as a corrupt frame may have. */
  void writeTo(ByteWriter output) {
    int length = 0;
    if (form >= HEXADECIMAL) {
      long hyphens = (form & HYPHENATED) != 0 ? HYPHEN_POSITIONS : 0;
      int firstDigit = (form & UPPERCASE) != 0 ? 16 : 0;
      for (int shift = countIdentifierBits() - 4; shift >= 0; shift -= 4) {
        if ((hyphens & 1) != 0) {
          text[length++] = '-';
        }
        hyphens >>>= 1;
        long bits = (shift >= Long.SIZE ? high : low) >>> shift;
        text[length++] = HEX_DIGITS[firstDigit + ((int) bits & 15)];
      }
    } else if (form >= BASE64) {
      for (int shift = countIdentifierBits() - Base64Digits.DIGIT_BITS;
          shift >= 0;
          shift -= Base64Digits.DIGIT_BITS) {
        long bits = shift >= Long.SIZE ? high >>> shift : low >>> shift | high << 1 << ~shift;
        text[length++] = Base64Digits.getCharacter((int) bits, (form & URL_SAFE) != 0);
      }
    } else {
      if (form == NEGATIVE) {
        text[length++] = '-';
      }
      long value = Math.clamp(low, 0, Decimals.MAX_VALUE);
      int digitCount =
          form > NEGATIVE ? Math.min(form, Decimals.MAX_DIGITS) : Decimals.countDigits(value);
      Decimals.writeDigits(value, text, length, digitCount);
      length += digitCount;
    }
    output.writeBytes(text, 0, length);
  }
}
