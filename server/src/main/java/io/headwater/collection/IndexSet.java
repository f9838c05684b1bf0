package io.headwater.collection;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Indexes of entries, whose memory depends on the number of their ranges and not on their values.
 */
public final class IndexSet {
  /** Receives the indexes from {@code start} to {@code end}, exclusive. */
  @FunctionalInterface
  interface RangeVisitor {
    void visitRange(int start, int end);
  }

  /** Each has its start in the high half and its end in the low one. */
  private final LongArrayList ranges = new LongArrayList();

  /** Whether the ranges ascend, with a gap between each two. */
  private boolean normalized = true;

  public void addIndex(int index) {
    addRange(index, index + 1);
  }

  /** Adds the indexes from {@code start} to {@code end}, exclusive. */
  public void addRange(int start, int end) {
    int last = ranges.size() - 1;
    if (start >= end) {
      return;
    } else if (last >= 0 && start <= getEnd(last) && end >= getStart(last)) {
      normalized &= last == 0 || start >= getStart(last);
      ranges.set(last, encodeRange(Math.min(start, getStart(last)), Math.max(end, getEnd(last))));
    } else {
      SizeLimitException.requireWorkingSetSize((long) Long.BYTES * ranges.size());
      normalized &= last < 0 || start > getEnd(last);
      ranges.add(encodeRange(start, end));
    }
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public int getCount() {
    normalizeRanges();
    int count = 0;
    for (int range = 0; range < ranges.size(); range++) {
      count += getEnd(range) - getStart(range);
    }
    return count;
  }

  /** Returns the indexes below {@code count} that this set lacks. */
  public IndexSet computeComplement(int count) {
    var complement = new IndexSet();
    for (int start = findNextAbsent(0); start < count; ) {
      int end = Math.min(count, findNextPresent(start));
      complement.addRange(start, end);
      start = findNextAbsent(end);
    }
    return complement;
  }

  void visitRanges(RangeVisitor visitor) {
    normalizeRanges();
    for (int range = 0; range < ranges.size(); range++) {
      visitor.visitRange(getStart(range), getEnd(range));
    }
  }

  /** Returns the first index of this set from {@code index} on, or {@link Integer#MAX_VALUE}. */
  int findNextPresent(int index) {
    int range = findRangeEndingAfter(index);
    return range == ranges.size() ? Integer.MAX_VALUE : Math.max(index, getStart(range));
  }

  /** Returns the first index from {@code index} on that this set lacks. */
  int findNextAbsent(int index) {
    int range = findRangeEndingAfter(index);
    return range < ranges.size() && getStart(range) <= index ? getEnd(range) : index;
  }

  private int findRangeEndingAfter(int index) {
    normalizeRanges();
    int next =
        -LongArrays.binarySearch(ranges.elements(), 0, ranges.size(), encodeRange(index, 0)) - 1;
    return next > 0 && getEnd(next - 1) > index ? next - 1 : next;
  }

  private void normalizeRanges() {
    if (!normalized) {
      long[] unordered = ranges.toLongArray();
      LongArrays.unstableSort(unordered);
      ranges.clear();
      normalized = true;
      for (long range : unordered) {
        addRange((int) (range >>> Integer.SIZE), (int) range);
      }
    }
  }

  private static long encodeRange(int start, int end) {
    return (long) start << Integer.SIZE | end;
  }

  private int getStart(int range) {
    return (int) (ranges.getLong(range) >>> Integer.SIZE);
  }

  private int getEnd(int range) {
    return (int) ranges.getLong(range);
  }
}
