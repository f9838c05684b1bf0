package io.headwater.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sizes and durations written with a unit, such as {@code 64MiB} and {@code 1.5s}. */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("\\s*([0-9]{1,19}(?:\\.[0-9]{1,9})?)\\s*([A-Za-z]+)\\s*");

  private static final Map<String, Long> BYTES_PER_UNIT =
      Map.of(
          "b", 1L,
          "kb", 1_000L,
          "mb", 1_000_000L,
          "gb", 1_000_000_000L,
          "tb", 1_000_000_000_000L,
          "kib", 1L << 10,
          "mib", 1L << 20,
          "gib", 1L << 30,
          "tib", 1L << 40);

  private static final Map<String, Long> NANOS_PER_UNIT =
      Map.of(
          "ms", Duration.ofMillis(1).toNanos(),
          "s", Duration.ofSeconds(1).toNanos(),
          "m", Duration.ofMinutes(1).toNanos(),
          "min", Duration.ofMinutes(1).toNanos(),
          "h", Duration.ofHours(1).toNanos(),
          "d", Duration.ofDays(1).toNanos());

  private Units() {}

  /** Returns the bytes of {@code text}, or throws {@link IllegalArgumentException}. */
  public static long parseSize(String text) {
    return parseQuantity(text, BYTES_PER_UNIT, "a size such as 64MiB");
  }

  /** Returns the duration of {@code text}, or throws {@link IllegalArgumentException}. */
  public static Duration parseDuration(String text) {
    return Duration.ofNanos(parseQuantity(text, NANOS_PER_UNIT, "a duration such as 30s"));
  }

  /** Returns {@code bytes} in the largest binary unit that keeps the number at or above 1. */
  public static String formatSize(long bytes) {
    int exponent = Math.min(4, (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes | 1)) / 10);
    if (exponent == 0) {
      return bytes + "B";
    }
    String number = String.format(Locale.ROOT, "%.1f", bytes / (double) (1L << (10 * exponent)));
    return number.replace(".0", "") + "KMGT".charAt(exponent - 1) + "iB";
  }

  private static long parseQuantity(String text, Map<String, Long> factors, String expected) {
    Matcher matcher = QUANTITY.matcher(text);
    Long factor = matcher.matches() ? factors.get(matcher.group(2).toLowerCase(Locale.ROOT)) : null;
    if (factor != null) {
      var value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor));
      if (value.toBigInteger().bitLength() < Long.SIZE) {
        return value.longValue();
      }
    }
    throw new IllegalArgumentException("\"%s\" is not %s".formatted(text, expected));
  }
}
