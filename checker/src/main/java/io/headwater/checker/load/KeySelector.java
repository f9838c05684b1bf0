package io.headwater.checker.load;

import io.headwater.checker.history.KeyKind;
import io.headwater.client.ClusterClient;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Selects keys from four populations. A few contended keys of every kind expose races; each is
 * replaced after a fixed number of writes, which bounds lists and preserves its last write for
 * later reads. Warm registers are read often at every site for the whole run. Cold registers keep a
 * lost write or a missed delete visible for a long time. Cold banks are written so rarely that a
 * takeover changes only some of their accounts. Synchronous keys, if the sites have them, are a
 * fifth population.
 */
final class KeySelector {
  private static final int CONTENDED_KEY_COUNT = 13;
  private static final int WRITES_PER_CONTENDED_KEY = 40;
  private static final int WARM_KEY_COUNT = 64;
  private static final int COLD_KEY_COUNT = 3000;
  private static final int SYNCHRONOUS_KEY_COUNT = 100;
  private static final List<KeyKind> SYNCHRONOUS_KINDS =
      List.of(KeyKind.REGISTER, KeyKind.REGISTER, KeyKind.COUNTER, KeyKind.HASH, KeyKind.PAIR);
  private static final int COLD_BANK_COUNT = 150;
  private static final int WRITES_PER_COLD_BANK = 30;

  /** The slots below this are in one partition, for up to 256 partitions. */
  private static final int HOT_SLOT_COUNT = 64;

  private static final List<KeyKind> KINDS = List.of(KeyKind.values());

  private final String runId;
  private final boolean synchronousKeys;
  private final SplittableRandom random;
  private final int[] writeCounts = new int[CONTENDED_KEY_COUNT];
  private final Set<String> writtenKeys = new LinkedHashSet<>();
  private long tokenCount;
  private long bankWriteCount;

  /** While this is not empty, nearly all operations go to its keys. */
  private List<String> hotPartitionKeys = List.of();

  KeySelector(String runId, boolean synchronousKeys, SplittableRandom random) {
    this.synchronousKeys = synchronousKeys;
    this.runId = runId;
    this.random = random;
  }

  String selectKey(boolean write) {
    String key =
        !hotPartitionKeys.isEmpty() && random.nextInt(10) > 0
            ? hotPartitionKeys.get(random.nextInt(hotPartitionKeys.size()))
            : switch (random.nextInt(synchronousKeys ? 10 : 9)) {
              case 0, 1 ->
                  KeyKind.REGISTER.formatKey(runId, "warm" + random.nextInt(WARM_KEY_COUNT));
              case 2, 3 ->
                  KeyKind.REGISTER.formatKey(runId, "cold" + random.nextInt(COLD_KEY_COUNT));
              case 4 -> selectColdBank(write);
              case 9 -> selectSynchronousKey();
              default -> selectContendedKey(write);
            };
    if (write) {
      writtenKeys.add(key);
    }
    return key;
  }

  /** Starts or ends a period in which new banks and pairs of one partition get the load. */
  void setHotPartition(boolean enabled) {
    hotPartitionKeys =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(
                index ->
                    (index % 3 == 0 ? KeyKind.PAIR : KeyKind.BANK)
                        .formatKey(runId, "hot" + tokenCount + "-" + index))
            .filter(
                key ->
                    ClusterClient.computeSlot(key.getBytes(StandardCharsets.UTF_8))
                        < HOT_SLOT_COUNT)
            .limit(enabled ? COLD_BANK_COUNT : 0)
            .toList();
  }

  /**
   * Returns whether the collections of {@code key} get large members. Few do, because each such
   * write overflows a small queue, and a recovery ends only once all sinks stream.
   */
  static boolean isPaged(String key) {
    String keyId = key.substring(key.lastIndexOf(':') + 1);
    int period = keyId.startsWith("cold") ? 64 : 6;
    return !keyId.startsWith("hot") && new SplittableRandom(key.hashCode()).nextInt(period) == 0;
  }

  String createToken() {
    return "t" + Long.toString(++tokenCount, Character.MAX_RADIX);
  }

  List<String> listWrittenKeys() {
    return new ArrayList<>(writtenKeys);
  }

  private String selectSynchronousKey() {
    int index = random.nextInt(SYNCHRONOUS_KEY_COUNT);
    return SYNCHRONOUS_KINDS
        .get(index % SYNCHRONOUS_KINDS.size())
        .formatKey(KeyKind.SYNCHRONOUS_PREFIX + runId, Integer.toString(index));
  }

  private String selectColdBank(boolean write) {
    long generation =
        (write ? bankWriteCount++ : bankWriteCount) / (COLD_BANK_COUNT * WRITES_PER_COLD_BANK);
    return KeyKind.BANK.formatKey(
        runId, "cold" + random.nextInt(COLD_BANK_COUNT) + "-" + generation);
  }

  private String selectContendedKey(boolean write) {
    int index = random.nextInt(CONTENDED_KEY_COUNT);
    int generation = (write ? writeCounts[index]++ : writeCounts[index]) / WRITES_PER_CONTENDED_KEY;
    // A lagging sink is still applying earlier generations.
    while (!write && generation > 0 && random.nextInt(3) == 0) {
      generation--;
    }
    return KINDS.get(index % KINDS.size()).formatKey(runId, index + "-" + generation);
  }
}
