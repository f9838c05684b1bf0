package io.headwater.checker.load;

import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import io.headwater.collection.CollectionStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts between stored values and the states of {@link Operation}. A register's value is its
 * token inside up to 2 KB of text that depends on the key, so that overwrites travel as deltas and
 * every byte that a read returns is verified. A hash, set or sorted set holds that value as pairs
 * of a chunk and its offset.
 */
public final class Values {
  private static final int MAX_PADDING_LENGTH = 2000;

  private static final int CHUNK_LENGTH = 100;

  private static final String FILLER = "#";

  private Values() {}

  /**
   * Returns {@code name}, and for a paged key a filler that makes {@code memberCount} such members
   * exceed the size at which a collection is paged. It compresses well, so a slow link is not
   * flooded.
   */
  static String extendMember(String key, String name, int memberCount) {
    return KeySelector.isPaged(key)
        ? name + FILLER.repeat(CollectionStore.MAX_PACKED_BYTES / memberCount)
        : name;
  }

  /** Returns the command that adds the chunks of {@code token} to the collection {@code key}. */
  static String[] createAddCommand(String key, String token) {
    KeyKind kind = KeyKind.parseKind(key);
    List<String> command =
        new ArrayList<>(
            List.of(kind == KeyKind.HASH ? "HSET" : kind == KeyKind.SET ? "SADD" : "ZADD", key));
    String value = encodeValue(key, token);
    for (int start = 0; start < value.length(); start += CHUNK_LENGTH) {
      String chunk =
          extendMember(
              key,
              value.substring(start, Math.min(value.length(), start + CHUNK_LENGTH)),
              Math.ceilDiv(value.length(), CHUNK_LENGTH));
      String offset = Integer.toString(start);
      command.addAll(
          kind == KeyKind.HASH
              ? List.of(chunk, offset)
              : kind == KeyKind.SET ? List.of(chunk + " " + offset) : List.of(offset, chunk));
    }
    return command.toArray(String[]::new);
  }

  /** Returns the pairs of a name and a number in {@code elements}. A set joins each by a space. */
  static List<List<String>> decodePairs(List<?> elements) {
    return elements.stream()
        .map(
            element ->
                element instanceof byte[] bytes
                    ? new String(bytes, StandardCharsets.ISO_8859_1)
                    : "corrupt")
        .flatMap(text -> Stream.of(text.replace(FILLER, "").split(" ", -1)))
        .gather(Gatherers.windowFixed(2))
        .toList();
  }

  /** Joins the chunks of a collection. Returns an invalid value if an offset is wrong. */
  private static String joinChunks(List<?> elements) {
    Map<String, String> chunksByOffset = new HashMap<>();
    List<List<String>> pairs = decodePairs(elements);
    // `lost-writes list` prints a score with a fraction.
    pairs.forEach(pair -> chunksByOffset.put(pair.getLast().replace(".0", ""), pair.getFirst()));
    return IntStream.range(0, pairs.size())
        .mapToObj(index -> chunksByOffset.getOrDefault(Integer.toString(index * CHUNK_LENGTH), "?"))
        .collect(Collectors.joining());
  }

  static String encodeValue(String key, String token) {
    var random = new SplittableRandom(key.hashCode());
    var text = new StringBuilder();
    random.ints(random.nextInt(MAX_PADDING_LENGTH), 'a', 'z' + 1).forEach(text::appendCodePoint);
    return text.insert(Math.floorMod(token.hashCode(), text.length() + 1), "<" + token + ">")
        .toString();
  }

  /** Returns the state that {@code reply}, a bulk string, an array of them or null, denotes. */
  public static String decodeState(String key, @Nullable Object reply) {
    KeyKind kind = KeyKind.parseKind(key);
    if (reply instanceof List<?> elements) {
      if (isCollection(kind)) {
        return elements.isEmpty() ? Operation.ABSENT : decodeToken(key, joinChunks(elements));
      }
      var states = elements.stream().map(element -> decodeState(key, element));
      return kind == KeyKind.PAIR
          ? states.distinct().collect(Collectors.joining("|"))
          : states.collect(Collectors.joining(","));
    }
    if (!(reply instanceof byte[] bytes)) {
      return reply == null ? Operation.ABSENT : "corrupt-" + reply;
    }
    String value = new String(bytes, StandardCharsets.ISO_8859_1);
    return kind == KeyKind.COUNTER || kind == KeyKind.LIST ? value : decodeToken(key, value);
  }

  /** Returns whether {@code kind} is a register that a collection holds. */
  static boolean isCollection(KeyKind kind) {
    return kind == KeyKind.HASH || kind == KeyKind.SET || kind == KeyKind.SORTED_SET;
  }

  private static String decodeToken(String key, String value) {
    int start = value.indexOf('<') + 1;
    String token = value.substring(start, Math.max(start, value.indexOf('>')));
    return value.equals(encodeValue(key, token))
        ? token
        : "corrupt-" + Integer.toHexString(value.hashCode());
  }
}
