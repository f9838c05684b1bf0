package io.headwater.partition.read;

import io.headwater.partition.log.GroupCounts;
import io.headwater.partition.log.StoreHeader;
import io.headwater.partition.repair.PublishedView;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.record.Slots;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;

/**
 * Counts the published keys of slots. The hash tree has the count of each slot group, which is one
 * slot with 256 or more partitions. Otherwise a scan of the group's first keys, which are in the
 * order of their hashes, divides the count among its slots.
 */
public final class SlotKeyCounter {
  /** Larger slots get an estimate with a standard error of 6%. */
  private static final int SCANNED_ROWS_PER_SLOT = 256;

  private SlotKeyCounter() {}

  /**
   * Returns the counts of at least the non-empty ones of {@code slots}, by slot.
   *
   * @param partitionSlots all slots of the partition of {@code replica}
   */
  public static CompletableFuture<Map<Integer, Long>> countKeys(
      ReadPipeline.Host replica, BitSet partitionSlots, BitSet slots) {
    var current = new CompletableFuture<Boolean>();
    replica
        .getReadBarrier()
        .awaitCurrentState(() -> current.complete(true), () -> current.complete(false));
    CompletableFuture<long[]> groupCounts =
        current.thenApplyAsync(
            isCurrent -> readGroupCounts(replica, isCurrent), replica.getScheduler());
    Executor readExecutor = replica.getContext().readExecutor();
    CompletableFuture<Map<Integer, Long>> result = groupCounts.thenApply(_ -> new TreeMap<>());
    long groups =
        slots.stream()
            .mapToLong(slot -> SlotGroups.createMask(slot % Key.SLOT_GROUP_COUNT))
            .reduce(SlotGroups.NONE, (first, second) -> first | second);
    // One task per group lets clients' reads run in between.
    for (int group : SlotGroups.listGroups(groups)) {
      int[] groupSlots =
          partitionSlots.stream().filter(slot -> slot % Key.SLOT_GROUP_COUNT == group).toArray();
      result =
          result.thenApplyAsync(
              counts -> {
                counts.putAll(
                    divideCount(replica.getStore(), groupSlots, groupCounts.resultNow()[group]));
                return counts;
              },
              readExecutor);
    }
    return result;
  }

  private static long[] readGroupCounts(ReadPipeline.Host replica, boolean current) {
    if (!current || !replica.isServing()) {
      throw new IllegalStateException("the replica has no leader or lacks its data");
    }
    long[] counts = new long[Key.SLOT_GROUP_COUNT];
    GroupCounts unpublished = replica.getAppliedState().undo().addedKeyCounts();
    for (int group = 0; group < counts.length; group++) {
      counts[group] =
          replica.getStore().summarizeLeaves(LeafRange.getSlotGroupLeaves(group)).keyCount()
              - unpublished.getCount(group);
    }
    return counts;
  }

  private static Map<Integer, Long> divideCount(PartitionStore store, int[] slots, long keyCount) {
    if (slots.length == 1 || keyCount == 0) {
      return Map.of(slots[0], keyCount);
    }
    var sample = new Sample(SCANNED_ROWS_PER_SLOT * slots.length);
    try (PartitionSnapshot snapshot = store.openSnapshot()) {
      PublishedView.createView(snapshot, StoreHeader.decodeHeader(snapshot.readHeader()).state())
          .scanMetadata(LeafRange.getSlotGroupLeaves(slots[0] % Key.SLOT_GROUP_COUNT), sample);
    }
    if (sample.remainingRowCount == 0) {
      long sampledCount = sample.counts.values().stream().mapToLong(count -> count).sum();
      for (int slot : slots) {
        double share =
            sampledCount == 0
                ? 1.0 / slots.length
                : (double) sample.counts.getOrDefault(slot, 0L) / sampledCount;
        sample.counts.put(slot, Math.round(share * keyCount));
      }
    }
    return sample.counts;
  }

  private static final class Sample implements BiPredicate<Key, KeyMetadata> {
    final Map<Integer, Long> counts = new TreeMap<>();
    int remainingRowCount;

    Sample(int maxRowCount) {
      remainingRowCount = maxRowCount;
    }

    @Override
    public boolean test(Key key, KeyMetadata metadata) {
      if (!key.hasSuffix() && !metadata.isTombstone()) {
        counts.merge(Slots.computeSlot(key.getBytes()), 1L, Long::sum);
      }
      return --remainingRowCount > 0;
    }
  }
}
