package io.headwater.collection;

import java.util.Arrays;

/**
 * A point in an {@link EntryOrder}: first by the signed {@code prefix}, which is a member's hash, a
 * score or 0, and then by {@code member} as unsigned bytes.
 */
record SortKey(long prefix, byte[] member) implements Comparable<SortKey> {
  static final byte[] NO_MEMBER = {};
  static final SortKey ZERO = new SortKey(0, NO_MEMBER);

  @Override
  public int compareTo(SortKey other) {
    int result = Long.compare(prefix, other.prefix);
    return result != 0 ? result : Arrays.compareUnsigned(member, other.member);
  }

  /** Returns the shortest key above {@code lower} and at most this one, which must be greater. */
  SortKey shortenAbove(SortKey lower) {
    int length = prefix != lower.prefix ? 0 : Arrays.mismatch(lower.member, member) + 1;
    return new SortKey(prefix, Arrays.copyOf(member, length));
  }
}
