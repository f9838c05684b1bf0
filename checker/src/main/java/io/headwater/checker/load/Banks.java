package io.headwater.checker.load;

import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * The commands and states of a {@link KeyKind#BANK}. Its accounts are a hash, a set, a sorted set
 * and a list of entries, each a token and an amount. A token determines its transfer: two entries
 * whose amounts add up to 0 or, as a single-key write, one entry of 0.
 */
final class Banks {
  private static final int HASH = 0;
  private static final int SET = 1;
  private static final int SORTED_SET = 2;
  private static final int MAX_AMOUNT = 1000;

  /** The accounts of some banks are paged from about this many entries. */
  private static final int PACKED_ENTRY_COUNT = 8;

  private record Entry(int accountIndex, String amount) {}

  private Banks() {}

  static List<String[]> createTransfer(String key, String token) {
    List<String[]> commands = new ArrayList<>();
    for (Entry entry : listEntries(token)) {
      String account = KeyKind.listStoredKeys(key).get(entry.accountIndex());
      String name = Values.extendMember(key, token, PACKED_ENTRY_COUNT);
      commands.add(
          switch (entry.accountIndex()) {
            case HASH -> new String[] {"HINCRBY", account, name, entry.amount()};
            case SET -> new String[] {"SADD", account, name + " " + entry.amount()};
            case SORTED_SET -> new String[] {"ZINCRBY", account, entry.amount(), name};
            default -> new String[] {"RPUSH", account, name, entry.amount()};
          });
    }
    return commands;
  }

  static List<String[]> createRead(String key) {
    List<String> accounts = KeyKind.listStoredKeys(key);
    return List.of(
        new String[] {"HGETALL", accounts.get(HASH)},
        new String[] {"SMEMBERS", accounts.get(SET)},
        new String[] {"ZRANGE", accounts.get(SORTED_SET), "0", "-1", "WITHSCORES"},
        new String[] {"LRANGE", accounts.getLast(), "0", "-1"});
  }

  /** Returns the state that the {@code replies} to {@link #createRead} denote. */
  static String decodeState(List<?> replies) {
    Map<String, List<Entry>> entriesByToken = new TreeMap<>();
    for (int accountIndex = 0; accountIndex < replies.size(); accountIndex++) {
      if (!(replies.get(accountIndex) instanceof List<?> elements)) {
        return "corrupt-" + replies.get(accountIndex);
      }
      for (List<String> pair : Values.decodePairs(elements)) {
        entriesByToken
            .computeIfAbsent(pair.getFirst(), _ -> new ArrayList<>())
            .add(new Entry(accountIndex, pair.getLast()));
      }
    }
    var wholeTokens = new StringJoiner(",");
    var partialTokens = new StringJoiner(",", Operation.PARTIAL_SEPARATOR, "").setEmptyValue("");
    entriesByToken.forEach(
        (token, entries) ->
            (entries.equals(listEntries(token)) ? wholeTokens : partialTokens).add(token));
    return wholeTokens.toString() + partialTokens;
  }

  /** Returns the entries of the transfer {@code token}, in the order of their accounts. */
  private static List<Entry> listEntries(String token) {
    var random = new SplittableRandom(token.hashCode());
    int[] indexes = random.ints(2, 0, KeyKind.ACCOUNT_COUNT).sorted().toArray();
    int amount = random.nextInt(1, MAX_AMOUNT);
    return indexes[0] == indexes[1]
        ? List.of(new Entry(indexes[0], "0"))
        : List.of(
            new Entry(indexes[0], "-" + amount), new Entry(indexes[1], Integer.toString(amount)));
  }
}
