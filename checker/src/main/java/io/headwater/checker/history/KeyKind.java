package io.headwater.checker.history;

import java.util.List;
import java.util.Locale;

/** The data type of a key. A key's name is {@code RUN:kind:ID}. */
public enum KeyKind {
  REGISTER,
  /** A register that is also written with a time to live. */
  EXPIRING,
  COUNTER,
  LIST,
  /** Two registers in one slot, written together by transactions. */
  PAIR;

  public static KeyKind parseKind(String key) {
    return valueOf(
        key.substring(key.indexOf(':') + 1, key.lastIndexOf(':')).toUpperCase(Locale.ROOT));
  }

  public String formatKey(String runId, String keyId) {
    return runId + ":" + name().toLowerCase(Locale.ROOT) + ":" + keyId;
  }

  /**
   * Returns the names under which the store holds {@code key}. All have the slot of {@code key}.
   */
  public static List<String> listStoredKeys(String key) {
    return parseKind(key) == PAIR ? List.of(key, "{" + key + "}") : List.of(key);
  }
}
