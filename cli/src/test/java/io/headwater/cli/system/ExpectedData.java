package io.headwater.cli.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.Reply;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes to the source and records what it must hold as a result.
 *
 * <p>A value is an increasing version, a colon and incompressible bytes, so link bytes are
 * predictable. A key has at most one write in flight, and none after a write whose outcome is
 * unknown, because that write may still take effect.
 */
public final class ExpectedData {
  /** The write has no effect. */
  static final String DISK_FULL_ERROR = "ERR disk full";

  private final SiteClient source;
  private final Map<String, Optional<String>> acknowledged = new ConcurrentHashMap<>();
  private final Map<String, Optional<String>> indeterminate = new ConcurrentHashMap<>();
  private final AtomicLong lastVersion = new AtomicLong();

  public ExpectedData(SiteClient source) {
    this.source = source;
  }

  /** Returns the keys {@code prefix:0} to {@code prefix:(count - 1)}. */
  public static List<String> createKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + ":" + index).toList();
  }

  static long parseVersion(String value) {
    return Long.parseLong(value.substring(0, value.indexOf(':')));
  }

  /** Sets each key to a new value of {@code valueBytes}, and asserts that all writes succeed. */
  public void writeKeys(List<String> keys, int valueBytes) {
    assertAllSucceed(keys, key -> sendSet(key, valueBytes));
  }

  /** Deletes each key, and asserts that all writes succeed. */
  public void deleteKeys(List<String> keys) {
    assertAllSucceed(keys, this::sendDelete);
  }

  /** Asserts that {@code actual} has every acknowledged write and nothing that was not written. */
  public void assertMatches(Map<String, String> actual) {
    assertMatches(Stream.concat(acknowledged.keySet().stream(), actual.keySet().stream()), actual);
  }

  /** Like {@link #assertMatches(Map)}, for {@code keys} only. */
  public void assertMatches(Stream<String> keys, Map<String, String> actual) {
    List<String> wrongKeys =
        keys.distinct()
            .filter(key -> !isAllowed(key, Optional.ofNullable(actual.get(key))))
            .map(key -> key + (actual.containsKey(key) ? " has a wrong value" : " is missing"))
            .toList();
    assertThat(wrongKeys.stream().limit(20)).as("%d wrong keys", wrongKeys.size()).isEmpty();
  }

  boolean isWritable(String key) {
    return !indeterminate.containsKey(key);
  }

  CompletableFuture<Reply> sendSet(String key, int valueBytes) {
    long version = lastVersion.incrementAndGet();
    String prefix = version + ":";
    byte[] padding = new byte[Math.max(0, valueBytes - prefix.length())];
    new SplittableRandom(version).nextBytes(padding);
    String value = prefix + new String(padding, ISO_8859_1);
    return source
        .sendCommand("SET", key, value)
        .thenApply(reply -> recordOutcome(key, Optional.of(value), reply));
  }

  CompletableFuture<Reply> sendDelete(String key) {
    return source
        .sendCommand("DEL", key)
        .thenApply(reply -> recordOutcome(key, Optional.empty(), reply));
  }

  private boolean isAllowed(String key, Optional<String> value) {
    return value.equals(acknowledged.getOrDefault(key, Optional.empty()))
        || value.equals(indeterminate.get(key));
  }

  private Reply recordOutcome(String key, Optional<String> value, Reply reply) {
    switch (reply.outcome()) {
      case SUCCEEDED -> acknowledged.put(key, value);
      case UNKNOWN -> {
        if (!reply.error().startsWith(DISK_FULL_ERROR)) {
          indeterminate.put(key, value);
        }
      }
      case NOT_APPLIED -> {}
    }
    return reply;
  }

  private static void assertAllSucceed(
      List<String> keys, Function<String, CompletableFuture<Reply>> write) {
    assertThat(
            SiteClient.sendPipelined(keys, write).stream()
                .filter(reply -> !reply.isSuccess())
                .limit(5))
        .as("failed writes")
        .isEmpty();
  }
}
