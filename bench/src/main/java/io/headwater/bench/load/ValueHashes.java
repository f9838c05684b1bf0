package io.headwater.bench.load;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The 64-bit hashes by which the version of a value is identified. */
final class ValueHashes {
  /** The hash of a missing key, which is also that of a hash without fields. */
  static final long ABSENT = 0;

  private static final long MALFORMED = -1;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private ValueHashes() {}

  static long hashString(byte[] value) {
    return HASHER.hashBytesToLong(value);
  }

  /**
   * Hashes alternating names and values. The result is a sum over the fields, so it does not depend
   * on their order and can be updated for changed fields alone.
   */
  static long hashFields(List<?> fields) {
    long sum = 0;
    for (int index = 0; index < fields.size(); index += 2) {
      if (index + 1 == fields.size()
          || !(fields.get(index) instanceof byte[] name)
          || !(fields.get(index + 1) instanceof byte[] value)) {
        return MALFORMED;
      }
      sum += HASHER.hashLongLongToLong(hashString(name), hashString(value));
    }
    return sum;
  }

  /** Hashes the reply to {@code GET} or {@code HGETALL}. */
  static long hashReply(@Nullable Object value) {
    return switch (value) {
      case null -> ABSENT;
      case byte[] bytes -> hashString(bytes);
      case List<?> fields -> hashFields(fields);
      default -> MALFORMED;
    };
  }
}
