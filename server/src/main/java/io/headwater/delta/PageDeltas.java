package io.headwater.delta;

import org.jspecify.annotations.Nullable;

/**
 * Deltas between the pages of a collection. Most change a few counts or scores in place, and gain
 * or lose one run of entries. Entries resemble each other, which makes a search for that run slow.
 */
public final class PageDeltas {
  /** A longer difference is a run that was inserted or removed, or is left to a search. */
  private static final int MAX_IN_PLACE_BYTES = 8;

  /** This many equal bytes end a difference in place. */
  private static final int MIN_EQUAL_BYTES = 8;

  private static final int MAX_IN_PLACE_EDITS = 16;

  private PageDeltas() {}

  /** Like {@link Deltas#encodeDelta}. */
  public static byte[] encodeDelta(byte[] base, byte[] target) {
    byte[] delta = tryEncodeWithoutSearch(base, target);
    return delta != null ? delta : new DeltaEncoder(Reordering.NONE, base, target).encodeDelta();
  }

  private static byte @Nullable [] tryEncodeWithoutSearch(byte[] base, byte[] target) {
    var builder = new DeltaBuilder(base.length, target);
    int length = Math.min(base.length, target.length);
    int offset = 0;
    for (int editCount = 0; editCount < MAX_IN_PLACE_EDITS && offset >= 0; editCount++) {
      int equalCount = Bytes.countEqualBytes(base, offset, target, offset, length - offset);
      builder.addMatch(offset, offset, equalCount);
      offset += equalCount;
      int restLength = length - offset;
      int baseOffset = base.length - restLength;
      int targetOffset = target.length - restLength;
      if (Bytes.countEqualBytes(base, baseOffset, target, targetOffset, restLength) == restLength) {
        builder.addMatch(baseOffset, targetOffset, restLength);
        return builder.finishDelta();
      }
      // Where the lengths differ, only the count at the start changes in place.
      offset =
          base.length == target.length
              ? findDifferenceEnd(base, target, offset)
              : editCount == 0 ? offset + 1 : -1;
    }
    return null;
  }

  /** Returns the end of the short difference at {@code start}, or -1. */
  private static int findDifferenceEnd(byte[] base, byte[] target, int start) {
    for (int end = start + 1; end <= start + MAX_IN_PLACE_BYTES; end++) {
      int count = Math.min(MIN_EQUAL_BYTES, base.length - end);
      if (Bytes.countEqualBytes(base, end, target, end, count) == count) {
        return end;
      }
    }
    return -1;
  }
}
