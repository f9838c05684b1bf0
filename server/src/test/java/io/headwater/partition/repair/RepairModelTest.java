package io.headwater.partition.repair;

import static io.headwater.partition.PartitionHarness.createKey;
import static io.headwater.partition.repair.RepairedPartition.ABSENT;
import static io.headwater.partition.repair.RepairedPartition.DIVERGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Keyspace;
import io.headwater.partition.PartitionHarness.Node;
import io.headwater.partition.log.DivergenceHook.Verdict;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.SlotGroups;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the reads during random repairs, rollbacks, listings and faults with two maps. */
class RepairModelTest {
  /** The tags are in the first, in some middle and in the last slot group. */
  private static final List<Key> KEYS =
      IntStream.of(0, 30, 31, 63)
          .mapToObj(RepairModelTest::findTag)
          .flatMap(tag -> IntStream.range(0, 5).mapToObj(index -> createKey(tag + index)))
          .sorted()
          .toList();

  private final RepairedPartition partition = new RepairedPartition();
  private final Map<Key, String> published = new HashMap<>();
  private final Map<Key, String> unpublished = new HashMap<>();
  private final Map<Key, Verdict> unpublishedVerdicts = new HashMap<>();
  private final Set<Key> quarantinedKeys = new HashSet<>();
  private final Map<Key, String> listing = new HashMap<>();
  private SplittableRandom random;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsMatchThePublishedState(int seed) {
    random = new SplittableRandom(seed);
    for (int step = 0; step < 250; step++) {
      runStep(KEYS.get(random.nextInt(KEYS.size())));
      assertReads(partition.harness.nodes.get(random.nextInt(3)));
    }
    partition.waitUntilSettled();

    assertThat(partition.readListing(partition.harness.waitForLeader())).isEqualTo(listing);
  }

  private void runStep(Key key) {
    Node leader = partition.harness.waitForLeader();
    PartitionState state = leader.replica.getAppliedState();
    KeyMetadata stored = leader.replica.getStore().getMetadata(key);
    int choice = random.nextInt(100);
    if (choice < 2) {
      List.of(Fault.values()).get(random.nextInt(Fault.values().length)).injectInto(partition);
    } else if (choice < 5) {
      partition.discardChanges();
      unpublished.clear();
      unpublishedVerdicts.clear();
    } else if (choice < 15 && stored != null && stored.isTombstone()) {
      partition.purgeTombstone(key);
    } else if (choice < 20 || state.isRollingBack()) {
      partition.runFinisherStep();
    } else if (choice < 30) {
      publishGroup(key);
    } else if (choice < 40 && state.isSettled()) {
      partition.commitEntry(entry -> Quarantine.releaseKey(entry, key));
      quarantinedKeys.remove(key);
    } else if (choice < 60 && !SlotGroups.containsKey(state.getUnpublishedGroups(), key)) {
      published.put(key, createValue());
      partition.writeKeys(List.of(key), published.get(key));
    } else {
      repairKey(key, !SlotGroups.containsKey(state.divergence().listingGroups(), key));
    }
  }

  private void repairKey(Key key, boolean mayDiverge) {
    Verdict verdict = List.of(Verdict.values()).get(random.nextInt(Verdict.values().length));
    partition.verdicts.put(key, verdict);
    unpublishedVerdicts.put(key, mayDiverge ? verdict : Verdict.NONE);
    String value = createValue();
    unpublished.put(key, value);
    if (random.nextInt(10) == 0) {
      partition.commitEntry(
          leader -> partition.repairKey(leader, key, 1 + random.nextInt(9), value));
    } else {
      partition.repairKeys(List.of(key), value);
    }
  }

  private void publishGroup(Key member) {
    partition.publishGroup(member);
    for (Key key : KEYS) {
      if (key.getSlotGroup() == member.getSlotGroup() && unpublished.containsKey(key)) {
        Verdict verdict = unpublishedVerdicts.remove(key);
        if (verdict != Verdict.NONE) {
          listing.merge(key, getValue(key), (first, second) -> first + "," + second);
        }
        if (verdict == Verdict.QUARANTINE) {
          quarantinedKeys.add(key);
        }
        published.put(key, unpublished.remove(key));
      }
    }
  }

  /** Returns a delete, a short value, or one that differs little from other long ones. */
  private String createValue() {
    return switch (random.nextInt(4)) {
      case 0 -> ABSENT;
      case 1 -> "value" + random.nextInt();
      default -> "x".repeat(200) + random.nextInt();
    };
  }

  private void assertReads(Node node) {
    for (Key key : KEYS) {
      assertThat(partition.readValue(node, key))
          .as("key=%s", key)
          .isEqualTo(quarantinedKeys.contains(key) ? DIVERGED : getValue(key));
    }
    List<Key> presentKeys = KEYS.stream().filter(key -> !getValue(key).equals(ABSENT)).toList();
    assertThat(partition.scanKeys(node, 1 + random.nextInt(20)))
        .isEqualTo(presentKeys.stream().filter(key -> !quarantinedKeys.contains(key)).toList());
    assertThat(partition.runRead(node, List.of(), Keyspace::getKeyCount))
        .isEqualTo(String.valueOf(presentKeys.size()));
  }

  private String getValue(Key key) {
    return published.getOrDefault(key, ABSENT);
  }

  private static String findTag(int group) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "{" + index + "}")
        .filter(tag -> createKey(tag).getSlotGroup() == group)
        .findFirst()
        .orElseThrow();
  }
}
