package io.headwater.keyspace;

import static io.headwater.record.Records.NO_EXPIRY;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.util.Set;

/**
 * The effect of a sequence of expiry commands, with their conditions, on any expiry time.
 *
 * @param minMillis the lower bound for the new time of a key that expires
 * @param maxMillis the upper bound for it
 * @param defaultMillis the new time of a key that does not expire
 */
public record ExpiryChange(long minMillis, long maxMillis, long defaultMillis) {
  public static final ExpiryChange NONE = new ExpiryChange(Long.MIN_VALUE, NO_EXPIRY, NO_EXPIRY);

  public static ExpiryChange createUnconditional(long expiryMillis) {
    return createConditional(expiryMillis, Set.of());
  }

  /** {@code options} are those of {@code EXPIRE}, in lower case. */
  public static ExpiryChange createConditional(long expiryMillis, Set<String> options) {
    return new ExpiryChange(
        options.contains("nx") || options.contains("lt") ? Long.MIN_VALUE : expiryMillis,
        options.contains("nx") || options.contains("gt") ? NO_EXPIRY : expiryMillis,
        options.contains("xx") || options.contains("gt") ? NO_EXPIRY : expiryMillis);
  }

  static ExpiryChange readFrom(ByteReader reader) {
    return new ExpiryChange(reader.readLong(), reader.readLong(), reader.readLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(minMillis).writeLong(maxMillis).writeLong(defaultMillis);
  }

  public long computeExpiry(long previousMillis) {
    return previousMillis == NO_EXPIRY
        ? defaultMillis
        : Math.min(Math.max(previousMillis, minMillis), maxMillis);
  }

  /** Returns this change followed by {@code next}. */
  ExpiryChange appendChange(ExpiryChange next) {
    // An absent upper bound stands for finite times, unless every key loses its expiry time.
    boolean unbounded = maxMillis == NO_EXPIRY && minMillis != NO_EXPIRY;
    return new ExpiryChange(
        next.computeExpiry(minMillis),
        unbounded ? next.maxMillis : next.computeExpiry(maxMillis),
        next.computeExpiry(defaultMillis));
  }
}
