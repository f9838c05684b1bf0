package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Which hash tree leaves of a sink partition have a gap, and the position through which each of
 * those is complete. A leaf without a gap is complete through the stream position, and stays so as
 * the stream advances.
 */
public final class Coverage {
  private static final Version CURRENT = new Version(Long.MAX_VALUE, 0);

  /**
   * Maps the first leaf of each run of equal leaves to their complete position or {@link #CURRENT}.
   */
  private final NavigableMap<Integer, Version> runs = new TreeMap<>();

  /** Creates the coverage of an empty sink. */
  public Coverage() {
    runs.put(0, Version.ZERO);
  }

  public static Coverage readFrom(ByteReader reader) {
    Coverage coverage = new Coverage();
    for (Map.Entry<Integer, Version> run :
        reader.readList(input -> Map.entry(input.readVarintAsInt(), Version.readFrom(input)))) {
      coverage.updateRange(new LeafRange(run.getKey(), Key.LEAF_COUNT), _ -> run.getValue());
    }
    return coverage;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeList(
        runs.entrySet(), (run, output) -> run.getValue().writeTo(output.writeVarint(run.getKey())));
  }

  public Coverage createCopy() {
    Coverage copy = new Coverage();
    copy.runs.putAll(runs);
    return copy;
  }

  /** Records that {@code range} is complete at most through {@code position}. */
  public void openGap(LeafRange range, Version position) {
    updateRange(range, complete -> Version.min(complete, position));
  }

  /** Gives {@code slotGroup} a gap from {@code position} on, even if it had an earlier one. */
  public void setGap(int slotGroup, Version position) {
    updateRange(LeafRange.getSlotGroupLeaves(slotGroup), _ -> position);
  }

  /**
   * Returns the position through which {@code slotGroup} is complete, given {@code streamPosition}.
   */
  public Version getGroupPosition(int slotGroup, Version streamPosition) {
    return getCompletePosition(LeafRange.getSlotGroupLeaves(slotGroup).start(), streamPosition);
  }

  /** Gives every leaf the lowest complete position of any leaf. */
  public void extendGapToAllLeaves() {
    openGap(LeafRange.ALL, getCompletePosition(CURRENT));
  }

  public void closeGap(LeafRange range) {
    updateRange(range, _ -> CURRENT);
  }

  public boolean hasGap() {
    return runs.size() > 1 || hasGap(0);
  }

  public boolean hasGap(int leaf) {
    return !getRun(leaf).equals(CURRENT);
  }

  /** Returns the position through which {@code leaf} is complete, given {@code streamPosition}. */
  public Version getCompletePosition(int leaf, Version streamPosition) {
    return Version.min(getRun(leaf), streamPosition);
  }

  /** Returns the position through which every leaf is complete, given {@code streamPosition}. */
  public Version getCompletePosition(Version streamPosition) {
    return Version.min(Collections.min(runs.values()), streamPosition);
  }

  /**
   * Returns the mask of the slot groups in which some leaf is not complete through {@code
   * streamPosition}.
   */
  public long getGapGroups(Version streamPosition) {
    long groups = SlotGroups.NONE;
    int end = Key.LEAF_COUNT;
    int leavesPerGroup = Key.LEAF_COUNT / Key.SLOT_GROUP_COUNT;
    for (Map.Entry<Integer, Version> run : runs.descendingMap().entrySet()) {
      if (streamPosition.isAfter(run.getValue())) {
        for (int group = run.getKey() / leavesPerGroup; group * leavesPerGroup < end; group++) {
          groups |= SlotGroups.createMask(group);
        }
      }
      end = run.getKey();
    }
    return groups;
  }

  /** Returns the first of the leaves that are furthest behind. */
  public int findOldestLeaf() {
    return Collections.min(runs.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** Returns the share of the leaves without a gap. */
  public double getCurrentFraction() {
    int currentCount = 0;
    int end = Key.LEAF_COUNT;
    for (Map.Entry<Integer, Version> run : runs.descendingMap().entrySet()) {
      currentCount += run.getValue().equals(CURRENT) ? end - run.getKey() : 0;
      end = run.getKey();
    }
    return (double) currentCount / Key.LEAF_COUNT;
  }

  private Version getRun(int leaf) {
    return Objects.requireNonNull(runs.floorEntry(leaf)).getValue();
  }

  private void updateRange(LeafRange range, UnaryOperator<Version> update) {
    if (range.end() < Key.LEAF_COUNT) {
      runs.put(range.end(), getRun(range.end()));
    }
    runs.put(range.start(), getRun(range.start()));
    runs.subMap(range.start(), range.end()).replaceAll((_, complete) -> update.apply(complete));
    Version previous = null;
    for (Iterator<Version> values = runs.values().iterator(); values.hasNext(); ) {
      Version complete = values.next();
      if (complete.equals(previous)) {
        values.remove();
      }
      previous = complete;
    }
  }
}
