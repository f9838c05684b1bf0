package io.headwater.record;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The hash tree leaves from {@code start}, inclusive, to {@code end}, exclusive. Never empty. */
public record LeafRange(int start, int end) {
  public static final LeafRange ALL = new LeafRange(0, Key.LEAF_COUNT);

  private static final int SLOT_GROUP_LEAF_COUNT = Key.LEAF_COUNT / Key.SLOT_GROUP_COUNT;

  public LeafRange {
    if (start < 0 || start >= end || end > Key.LEAF_COUNT) {
      throw new MalformedDataException(
          "expected 0 <= start < end <= %d; got start=%d end=%d"
              .formatted(Key.LEAF_COUNT, start, end));
    }
  }

  public static LeafRange readFrom(ByteReader reader) {
    return new LeafRange(reader.readVarintAsInt(), reader.readVarintAsInt());
  }

  /** Returns the leaves of the keys whose {@link Key#getSlotGroup} is {@code slotGroup}. */
  public static LeafRange getSlotGroupLeaves(int slotGroup) {
    return ALL.getPart(slotGroup, Key.SLOT_GROUP_COUNT);
  }

  /** Returns the runs of set bits of {@code leaves}, in order. */
  public static List<LeafRange> findRanges(BitSet leaves) {
    List<LeafRange> ranges = new ArrayList<>();
    for (int start = leaves.nextSetBit(0);
        start >= 0;
        start = leaves.nextSetBit(ranges.getLast().end)) {
      ranges.add(new LeafRange(start, leaves.nextClearBit(start)));
    }
    return ranges;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarint(start).writeVarint(end);
  }

  public int getFirstSlotGroup() {
    return start / SLOT_GROUP_LEAF_COUNT;
  }

  /** Returns the slot group after the last one that has a leaf in this range. */
  public int getEndSlotGroup() {
    return Math.ceilDiv(end, SLOT_GROUP_LEAF_COUNT);
  }

  /** Returns the slot groups that have a leaf in this range, as a bit mask. */
  public long getSlotGroups() {
    return (-1L >>> (Long.SIZE - getEndSlotGroup())) & (-1L << getFirstSlotGroup());
  }

  public boolean hasWholeSlotGroups() {
    return start % SLOT_GROUP_LEAF_COUNT == 0 && end % SLOT_GROUP_LEAF_COUNT == 0;
  }

  public boolean containsKey(Key key) {
    return key.getLeaf() >= start && key.getLeaf() < end;
  }

  public int getLeafCount() {
    return end - start;
  }

  /** Returns part {@code index} of {@code partCount} nearly equal parts. */
  public LeafRange getPart(int index, int partCount) {
    return new LeafRange(
        start + getLeafCount() * index / partCount,
        start + getLeafCount() * (index + 1) / partCount);
  }
}
