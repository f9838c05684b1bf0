package io.headwater.checker.load;

import io.headwater.checker.history.KeyKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Selects keys from three populations. A few contended keys of every kind expose races; each is
 * replaced after a fixed number of writes, which bounds lists and preserves its last write for
 * later reads. Warm registers are read often at every site for the whole run. Cold registers keep a
 * lost write or a missed delete visible for a long time.
 */
final class KeySelector {
  private static final int CONTENDED_KEY_COUNT = 10;
  private static final int WRITES_PER_CONTENDED_KEY = 40;
  private static final int WARM_KEY_COUNT = 64;
  private static final int COLD_KEY_COUNT = 3000;
  private static final List<KeyKind> KINDS = List.of(KeyKind.values());

  private final String runId;
  private final SplittableRandom random;
  private final int[] writeCounts = new int[CONTENDED_KEY_COUNT];
  private final Set<String> writtenKeys = new LinkedHashSet<>();
  private long tokenCount;

  KeySelector(String runId, SplittableRandom random) {
    this.runId = runId;
    this.random = random;
  }

  String selectKey(boolean write) {
    String key =
        switch (random.nextInt(4)) {
          case 0 -> KeyKind.REGISTER.formatKey(runId, "warm" + random.nextInt(WARM_KEY_COUNT));
          case 1 -> KeyKind.REGISTER.formatKey(runId, "cold" + random.nextInt(COLD_KEY_COUNT));
          default -> selectContendedKey(write);
        };
    if (write) {
      writtenKeys.add(key);
    }
    return key;
  }

  String createToken() {
    return "t" + Long.toString(++tokenCount, Character.MAX_RADIX);
  }

  List<String> listWrittenKeys() {
    return new ArrayList<>(writtenKeys);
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
