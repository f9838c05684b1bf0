package io.headwater.collection;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** Applies a {@link CollectionEdit} to a packed collection, or to the leaves of a tree in order. */
final class PageMerge {
  final IndexSet removed;

  /** In the order of the pages. */
  final PackedCollection added;

  /** In a list, the index of the entry before which all of {@link #added} belongs. */
  final int insertionIndex;

  private int nextAddedIndex;

  PageMerge(IndexSet removed, PackedCollection added, int insertionIndex) {
    this.removed = removed;
    this.added = added;
    this.insertionIndex = insertionIndex;
  }

  /** Returns the {@link PagedHeader#fingerprint} that follows {@code previous} after this edit. */
  int extendFingerprint(int previous) {
    Hasher64 hasher = Hashing.xxh3_64();
    long[] hash = {
      hasher.hashLongLongLongToLong(previous, insertionIndex, hasher.hashBytesToLong(added.record))
    };
    removed.visitRanges(
        (start, end) -> hash[0] = hasher.hashLongLongLongToLong(hash[0], start, end));
    return (int) hash[0];
  }

  /** Returns the index of the first added entry that is in no page yet. */
  int getNextAddedIndex() {
    return nextAddedIndex;
  }

  /**
   * Returns {@code page}, whose first entry has the index {@code pageStart}, without its removed
   * entries and with the remaining added ones below {@code addedEnd}.
   */
  PackedCollection editPage(PackedCollection page, int pageStart, int addedEnd) {
    var builder = new CollectionBuilder(page);
    int end = Math.min(addedEnd, added.getCount());
    int copiedEnd = 0;
    while (nextAddedIndex < end) {
      int found =
          page.order == EntryOrder.POSITION
              ? -(insertionIndex - pageStart) - 1
              : page.searchKey(added.getSortKey(nextAddedIndex), copiedEnd);
      int index = found >= 0 ? found : -found - 1;
      boolean restFollows = page.order == EntryOrder.POSITION || index == page.getCount();
      int runEnd = restFollows ? end : nextAddedIndex + 1;
      builder.copyRange(copiedEnd, index, removed, pageStart);
      builder.addEntries(added, nextAddedIndex, runEnd);
      copiedEnd = found >= 0 ? index + 1 : index;
      nextAddedIndex = runEnd;
    }
    return builder
        .copyRange(copiedEnd, page.getCount(), removed, pageStart)
        .createCollection(page.expiryMillis);
  }
}
