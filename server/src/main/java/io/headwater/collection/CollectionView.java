package io.headwater.collection;

import io.headwater.record.Records;
import java.util.Arrays;

/**
 * The entries of a collection by index, however it is stored. A view is valid until its {@link
 * CollectionEdit} is applied; only its count stays so.
 */
public abstract sealed class CollectionView permits PackedCollection, PageTree {
  /** Receives the entries of {@code page} from {@code start} to {@code end}, exclusive. */
  @FunctionalInterface
  interface RunVisitor {
    void visitRun(PackedCollection page, int start, int end);
  }

  public final ValueType type;
  public final long expiryMillis;
  final EntryOrder order;

  CollectionView(ValueType type, long expiryMillis, EntryOrder order) {
    this.type = type;
    this.expiryMillis = expiryMillis;
    this.order = order;
  }

  public abstract int getCount();

  /** Returns the size of the entries, with their length prefixes. */
  public abstract long getByteCount();

  public abstract byte[] getMember(int index);

  public abstract byte[] getValue(int index);

  public abstract double getScore(int index);

  public abstract void writeMember(int index, EntryOutput output);

  /** Writes a hash's value or a sorted set's score. */
  public abstract void writeValue(int index, EntryOutput output);

  /** Compares the member at {@code index} with {@code member}, as unsigned bytes. */
  public abstract int compareMember(int index, byte[] member);

  /** Returns the index of {@code member} in a sorted set that is in the order of scores, or -1. */
  abstract int findScoredMember(byte[] member);

  /** Searches like {@link Arrays#binarySearch(int[], int)}. Not for a list. */
  abstract int searchKey(SortKey key);

  /**
   * Visits the entries from {@code start} to {@code end}, exclusive, in runs that are not empty.
   */
  abstract void visitRuns(int start, int end, RunVisitor visitor);

  /** Returns the same entries in the order in which {@link #findMember} is fastest. */
  public CollectionView getMemberIndex() {
    return this;
  }

  public final boolean isPaged() {
    return this instanceof PageTree;
  }

  /** Returns the index of {@code member}, or -1. Not for a list. */
  public final int findMember(byte[] member) {
    if (order == EntryOrder.SCORE) {
      return findScoredMember(member);
    }
    long prefix = order == EntryOrder.MEMBER_HASH ? computeCursor(member) : 0;
    return Math.max(-1, searchKey(new SortKey(prefix, member)));
  }

  /** Returns the position of {@code member} in a scan, which is below 2^32. */
  public static long computeCursor(byte[] member) {
    return EntryOrder.computeMemberHash(member, 0, member.length);
  }

  /**
   * In the {@link #getMemberIndex} of a paged collection, counts the members before {@code cursor}.
   */
  public final int countBeforeCursor(long cursor) {
    return countEntriesBelow(new SortKey(cursor, SortKey.NO_MEMBER));
  }

  /**
   * Counts the entries of a sorted set with a score below or, if {@code inclusive}, at {@code
   * score}.
   */
  public final int countScoresBelow(double score, boolean inclusive) {
    long prefix = EntryOrder.encodeScore(score) + (inclusive ? 1 : 0);
    return countEntriesBelow(new SortKey(prefix, SortKey.NO_MEMBER));
  }

  /** Like {@link #countScoresBelow}, for a sorted set whose members ascend with their indexes. */
  public final int countMembersBelow(byte[] member, boolean inclusive) {
    byte[] bound = inclusive ? Arrays.copyOf(member, member.length + 1) : member;
    int low = 0;
    int high = getCount();
    if (high > 0 && getScore(0) == getScore(high - 1)) {
      // One descent of a page tree, instead of one per comparison.
      return countEntriesBelow(new SortKey(EntryOrder.encodeScore(getScore(0)), bound));
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareMember(middle, bound) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  final int countEntriesBelow(SortKey key) {
    int found = searchKey(key);
    return found >= 0 ? found : -found - 1;
  }

  /**
   * Writes the members from {@code start} to {@code end}, exclusive, with a hash's values. Not for
   * a sorted set.
   */
  public final void writeEntries(int start, int end, EntryOutput output) {
    visitRuns(start, end, (page, runStart, runEnd) -> page.writeRun(runStart, runEnd, output));
  }

  /** Returns all entries as one packed collection, which may exceed the value limit. */
  public final PackedCollection packEntries() {
    return this instanceof PackedCollection packed ? packed : packRange(0, getCount());
  }

  /** Like {@link #packEntries()}, from {@code start} to {@code end}, exclusive. */
  public final PackedCollection packRange(int start, int end) {
    var indexes = new IndexSet();
    indexes.addRange(start, end);
    return copyEntries(indexes).sortEntries(type.packedOrder);
  }

  /** Returns the entries at {@code indexes}, in the order of this view. */
  final PackedCollection copyEntries(IndexSet indexes) {
    if (indexes.getCount() == getCount()) {
      SizeLimitException.requireWorkingSetSize(getByteCount());
    }
    var builder = new CollectionBuilder(new PackedCollection(type, order));
    indexes.visitRanges((start, end) -> visitRuns(start, end, builder::addEntries));
    return builder.createCollection(Records.NO_EXPIRY);
  }
}
