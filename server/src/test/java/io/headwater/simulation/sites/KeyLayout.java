package io.headwater.simulation.sites;

import io.headwater.record.Key;
import io.headwater.record.Slots;
import java.nio.charset.StandardCharsets;

/**
 * Names the keys of a partition. Of every {@link #PERIOD} keys, the first {@link #BANK_SIZE} are
 * the accounts of a {@link Bank}, which share a slot under different hash tags. Two other keys are
 * in that slot too, and consecutive banks have slots that are 64 apart.
 */
final class KeyLayout {
  static final int PERIOD = 18;
  static final int BANK_SIZE = 6;

  private static final int TAGS_PER_SLOT = 3;

  /** By slot. */
  private static final int[][] HASH_TAGS = findHashTags();

  private KeyLayout() {}

  static Key createKey(int partition, int partitionCount, int keyIndex) {
    int firstSlot = Slots.getFirstSlot(partition, partitionCount);
    int slotCount = Slots.getFirstSlot(partition + 1, partitionCount) - firstSlot;
    int bankIndex = keyIndex / PERIOD;
    int offset = keyIndex % PERIOD;
    boolean inBankSlot = offset < BANK_SIZE || offset == 10 || offset == 11;
    int slot =
        firstSlot
            + (inBankSlot ? bankIndex / 2 * 37 + bankIndex % 2 * 64 : keyIndex * 23) % slotCount;
    return new Key(
        "{%d}p%dk%d"
            .formatted(HASH_TAGS[slot][keyIndex % TAGS_PER_SLOT], partition, keyIndex)
            .getBytes(StandardCharsets.UTF_8));
  }

  private static int[][] findHashTags() {
    int[][] tags = new int[Slots.SLOT_COUNT][TAGS_PER_SLOT];
    int[] tagCounts = new int[Slots.SLOT_COUNT];
    int missingCount = Slots.SLOT_COUNT * TAGS_PER_SLOT;
    for (int tag = 0; missingCount > 0; tag++) {
      int slot = Slots.computeSlot(Integer.toString(tag).getBytes(StandardCharsets.UTF_8));
      if (tagCounts[slot] < TAGS_PER_SLOT) {
        tags[slot][tagCounts[slot]++] = tag;
        missingCount--;
      }
    }
    return tags;
  }
}
