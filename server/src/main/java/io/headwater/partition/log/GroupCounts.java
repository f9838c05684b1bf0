package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.SlotGroups;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A signed count for each slot group. Immutable. The encoding is the mask of the groups whose count
 * is not zero, and then those counts as signed varints.
 */
public final class GroupCounts {
  public static final GroupCounts ZERO = new GroupCounts(new long[Key.SLOT_GROUP_COUNT]);

  private final long[] counts;
  private final long nonzeroGroups;

  private GroupCounts(long[] counts) {
    this.counts = counts;
    long groups = SlotGroups.NONE;
    for (int group = 0; group < counts.length; group++) {
      groups |= counts[group] == 0 ? SlotGroups.NONE : SlotGroups.createMask(group);
    }
    this.nonzeroGroups = groups;
  }

  static GroupCounts readFrom(ByteReader reader) {
    long[] counts = new long[Key.SLOT_GROUP_COUNT];
    for (int group : SlotGroups.listGroups(reader.readLong())) {
      counts[group] = reader.readSignedVarint();
    }
    return new GroupCounts(counts);
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(nonzeroGroups);
    for (long count : counts) {
      if (count != 0) {
        writer.writeSignedVarint(count);
      }
    }
  }

  public long getNonzeroGroups() {
    return nonzeroGroups;
  }

  public long getCount(int group) {
    return counts[group];
  }

  public long computeSum() {
    return Arrays.stream(counts).sum();
  }

  public GroupCounts addCount(int group, long addend) {
    if (addend == 0) {
      return this;
    }
    long[] sums = counts.clone();
    sums[group] += addend;
    return new GroupCounts(sums);
  }

  GroupCounts clearGroups(long groups) {
    long[] remaining = new long[Key.SLOT_GROUP_COUNT];
    Arrays.setAll(remaining, group -> SlotGroups.containsGroup(groups, group) ? 0 : counts[group]);
    return new GroupCounts(remaining);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GroupCounts that && Arrays.equals(counts, that.counts);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(counts);
  }

  @Override
  public String toString() {
    return Arrays.toString(counts);
  }
}
