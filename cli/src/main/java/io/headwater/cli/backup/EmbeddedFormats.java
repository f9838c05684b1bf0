package io.headwater.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes the data structures that Redis stores in a string or sorted set. */
final class EmbeddedFormats {
  private static final byte[] HYPERLOGLOG_MAGIC = {'H', 'Y', 'L', 'L'};
  private static final int HYPERLOGLOG_HEADER_BYTES = 16;

  /** Geohashes are integers of 52 bits. Those below this one are in Antarctica. */
  private static final double MIN_GEOHASH = 0x1p44;

  private static final double GEOHASH_LIMIT = 0x1p52;

  private EmbeddedFormats() {}

  /** Returns which commands Headwater lacks for the value with {@code elements}, or null. */
  static @Nullable String findMissingCommands(RedisType type, List<byte[]> elements) {
    if (type == RedisType.STRING && isHyperLogLog(elements.getFirst())) {
      return "it is a HyperLogLog, and there are no PF commands";
    }
    boolean hasGeohashes =
        type == RedisType.ZSET
            && !elements.isEmpty()
            && IntStream.range(0, elements.size() / 2)
                .allMatch(index -> isGeohash(elements.get(2 * index + 1)));
    return hasGeohashes ? "its scores may be geohashes, and there are no GEO commands" : null;
  }

  private static boolean isHyperLogLog(byte[] value) {
    return value.length >= HYPERLOGLOG_HEADER_BYTES
        && Arrays.equals(Arrays.copyOf(value, HYPERLOGLOG_MAGIC.length), HYPERLOGLOG_MAGIC);
  }

  private static boolean isGeohash(byte[] scoreText) {
    double score = Double.parseDouble(new String(scoreText, ISO_8859_1).replace("inf", "Infinity"));
    return score >= MIN_GEOHASH && score < GEOHASH_LIMIT && score == Math.rint(score);
  }
}
