package io.headwater.checker.load;

import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts between stored values and the states of {@link Operation}. A register's value is its
 * token inside up to 2 KB of text that depends on the key, so that overwrites travel as deltas and
 * every byte that a read returns is verified.
 */
public final class Values {
  private static final int MAX_PADDING_LENGTH = 2000;

  private Values() {}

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
      var states = elements.stream().map(element -> decodeState(key, element));
      return kind == KeyKind.PAIR
          ? states.distinct().collect(Collectors.joining("|"))
          : states.collect(Collectors.joining(","));
    }
    if (!(reply instanceof byte[] bytes)) {
      return reply == null ? Operation.ABSENT : "corrupt-" + reply;
    }
    String value = new String(bytes, StandardCharsets.ISO_8859_1);
    if (kind == KeyKind.COUNTER || kind == KeyKind.LIST) {
      return value;
    }
    int start = value.indexOf('<') + 1;
    String token = value.substring(start, Math.max(start, value.indexOf('>')));
    return value.equals(encodeValue(key, token))
        ? token
        : "corrupt-" + Integer.toHexString(value.hashCode());
  }
}
