package io.headwater.command;

import io.headwater.collection.IndexSet;

/** The entries of a collection from {@code start}, inclusive, to {@code end}, exclusive. */
record IndexRange(int start, int end) {
  IndexRange {
    end = Math.max(start, end);
  }

  /**
   * Resolves inclusive indexes, which count from the end if negative, for {@code count} entries.
   */
  static IndexRange resolveIndexes(long first, long last, int count) {
    return new IndexRange(
        Math.clamp(first < 0 ? count + first : first, 0, count),
        Math.clamp(last < 0 ? count + last : last, -1, count - 1) + 1);
  }

  /** Returns up to {@code length} entries at the start or the end of {@code count} entries. */
  static IndexRange selectEnd(boolean atStart, long length, int count) {
    return new IndexRange(0, count).limitRange(0, length, !atStart);
  }

  int getLength() {
    return end - start;
  }

  /** Returns the index at {@code offset} from the start or, if {@code reversed}, from the end. */
  int getIndex(int offset, boolean reversed) {
    return reversed ? end - 1 - offset : start + offset;
  }

  /** Skips {@code offset} entries and keeps {@code length}, counting from the end if reversed. */
  IndexRange limitRange(long offset, long length, boolean reversed) {
    int skippedCount = (int) Math.min(offset, getLength());
    int keptCount = (int) Math.min(length, getLength() - skippedCount);
    int first = reversed ? end - skippedCount - keptCount : start + skippedCount;
    return new IndexRange(first, first + keptCount);
  }

  IndexSet toIndexSet() {
    var indexes = new IndexSet();
    indexes.addRange(start, end);
    return indexes;
  }
}
