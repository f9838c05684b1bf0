package io.headwater.record;

import java.util.stream.IntStream;

/** Sets of slot groups, as masks with one bit for each of the {@link Key#SLOT_GROUP_COUNT}. */
public final class SlotGroups {
  public static final long NONE = 0;
  public static final long ALL = -1;

  private SlotGroups() {}

  public static long createMask(int group) {
    return 1L << group;
  }

  public static boolean containsGroup(long groups, int group) {
    return (groups & createMask(group)) != NONE;
  }

  public static boolean containsKey(long groups, Key key) {
    return containsGroup(groups, key.getSlotGroup());
  }

  /** Returns the members of {@code groups} in ascending order. */
  public static int[] listGroups(long groups) {
    return IntStream.range(0, Key.SLOT_GROUP_COUNT)
        .filter(group -> containsGroup(groups, group))
        .toArray();
  }
}
