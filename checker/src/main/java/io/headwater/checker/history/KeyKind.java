package io.headwater.checker.history;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The data type of a key. A key's name is {@code RUN:kind:ID}. */
public enum KeyKind {
  REGISTER,
  /** A register that is also written with a time to live. */
  EXPIRING,
  COUNTER,
  LIST,
  /** A register whose value is spread over the fields of a hash. */
  HASH,
  /** Likewise over the members of a set. */
  SET,
  /** Likewise over the members of a sorted set. */
  SORTED_SET,
  /** Two registers in one slot, written together by transactions. */
  PAIR,
  /** {@link #ACCOUNT_COUNT} collections in one slot, between which transactions move amounts. */
  BANK;

  public static final int ACCOUNT_COUNT = 4;

  /** Precedes the run's identifier in the keys that local sites treat as synchronous. */
  public static final String SYNCHRONOUS_PREFIX = "synchronous-";

  public static boolean isSynchronous(String key) {
    return key.startsWith(SYNCHRONOUS_PREFIX);
  }

  public static KeyKind parseKind(String key) {
    return valueOf(
        key.substring(key.indexOf(':') + 1, key.lastIndexOf(':')).toUpperCase(Locale.ROOT));
  }

  public String formatKey(String runId, String keyId) {
    return runId + ":" + name().toLowerCase(Locale.ROOT) + ":" + keyId;
  }

  /**
   * Returns the names under which the store holds {@code key}. All have the slot of {@code key}
   * under different hash tags, because leading zero bytes do not change a CRC-16/XMODEM.
   */
  public static List<String> listStoredKeys(String key) {
    int keyCount = parseKind(key) == BANK ? ACCOUNT_COUNT : parseKind(key) == PAIR ? 2 : 1;
    return IntStream.range(0, keyCount)
        .mapToObj(index -> index == 0 ? key : "{" + "\0".repeat(index) + key + "}")
        .toList();
  }

  /** Returns the key for which {@link #listStoredKeys} returns {@code storedKey}. */
  public static String parseStoredKey(String storedKey) {
    return storedKey.replaceAll("[{}\\x00]", "");
  }
}
