package io.headwater.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses and formats numbers as Valkey does. */
public final class Numbers {
  static final String NOT_AN_INTEGER = "ERR value is not an integer or out of range";
  static final String NOT_A_FLOAT = "ERR value is not a valid float";

  private static final int MAX_LONG_LENGTH = 20;
  private static final int MAX_FLOAT_LENGTH = 512;
  private static final int FRACTION_DIGIT_COUNT = 17;
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?+(\\d++\\.?+\\d*+|\\.\\d++)([eE][+-]?+\\d{1,4})?+");
  private static final Pattern INFINITY = Pattern.compile("(?i)[+-]?inf(inity)?");

  private Numbers() {}

  /** Returns the integer whose shortest decimal form is {@code text}, or null. */
  static @Nullable Long tryParseLong(byte[] text) {
    int start = text.length > 1 && text[0] == '-' ? 1 : 0;
    if (text.length == 0
        || text.length > MAX_LONG_LENGTH
        || (text[start] == '0' && text.length > 1)) {
      return null;
    }
    long negated = 0;
    for (int index = start; index < text.length; index++) {
      int digit = text[index] - '0';
      if (digit < 0 || digit > 9 || negated < (Long.MIN_VALUE + digit) / 10) {
        return null;
      }
      negated = negated * 10 - digit;
    }
    if (start == 0 && negated == Long.MIN_VALUE) {
      return null;
    }
    return start == 1 ? negated : -negated;
  }

  static byte[] formatLong(long value) {
    return Long.toString(value).getBytes(ISO_8859_1);
  }

  /** Returns the integer in {@code text}, or 0 if it is null, plus {@code increment}. */
  static long addToInteger(byte @Nullable [] text, long increment, String parseErrorMessage) {
    Long value = text == null ? Long.valueOf(0) : tryParseLong(text);
    if (value == null) {
      throw new CommandException(parseErrorMessage);
    }
    try {
      return Math.addExact(value, increment);
    } catch (ArithmeticException _) {
      throw new CommandException("ERR increment or decrement would overflow");
    }
  }

  /** Parses a decimal number or an infinity, or fails with {@code errorMessage}. */
  static double parseDouble(byte[] bytes, String errorMessage) {
    String text = bytes.length > MAX_FLOAT_LENGTH ? "" : new String(bytes, ISO_8859_1);
    if (DECIMAL.matcher(text).matches()) {
      double value = Double.parseDouble(text);
      if (Double.isFinite(value) && (value != 0 || new BigDecimal(text).signum() == 0)) {
        return value;
      }
    } else if (INFINITY.matcher(text).matches()) {
      return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    throw new CommandException(errorMessage);
  }

  /**
   * Like {@link #parseDouble}, but rounds a number beyond the range to zero or an infinity. An
   * empty text is 0, as for {@code strtod}.
   */
  static double parseRoundedDouble(byte[] bytes, String errorMessage) {
    if (bytes.length == 0) {
      return 0;
    }
    String text = bytes.length > MAX_FLOAT_LENGTH ? "" : new String(bytes, ISO_8859_1);
    return DECIMAL.matcher(text).matches()
        ? Double.parseDouble(text)
        : parseDouble(bytes, errorMessage);
  }

  /** Returns the decimal sum, to 17 fractional digits, of {@code text} and {@code increment}. */
  static byte[] addToDecimal(byte @Nullable [] text, byte[] increment, String parseErrorMessage) {
    double estimate = text == null ? 0 : parseDouble(text, parseErrorMessage);
    if (!Double.isFinite(estimate + parseDouble(increment, NOT_A_FLOAT))) {
      throw new CommandException("ERR increment would produce NaN or Infinity");
    }
    BigDecimal value =
        text == null ? BigDecimal.ZERO : new BigDecimal(new String(text, ISO_8859_1));
    return value
        .add(new BigDecimal(new String(increment, ISO_8859_1)))
        .setScale(FRACTION_DIGIT_COUNT, RoundingMode.HALF_EVEN)
        .stripTrailingZeros()
        .toPlainString()
        .getBytes(ISO_8859_1);
  }

  /** Returns the shortest text that parses to {@code value}, in Valkey's choice of notation. */
  public static String formatDouble(double value) {
    if (Double.isNaN(value)) {
      return "nan";
    }
    if (Double.isInfinite(value)) {
      return value > 0 ? "inf" : "-inf";
    }
    if (Math.abs(value) <= 0x1p62 && value == Math.rint(value)) {
      return Long.toString((long) value);
    }
    BigDecimal decimal = BigDecimal.valueOf(value).stripTrailingZeros();
    int digitCount = decimal.precision();
    int exponent = digitCount - decimal.scale() - 1;
    boolean plain =
        decimal.scale() <= 0
            ? exponent < digitCount + 7
            : (decimal.scale() < 7 || Math.abs(exponent) < 4);
    return plain
        ? decimal.toPlainString()
        : decimal.movePointLeft(exponent).stripTrailingZeros().toPlainString()
            + (exponent < 0 ? "e" : "e+")
            + exponent;
  }
}
