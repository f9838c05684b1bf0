package io.headwater.collection;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The order of a collection's entries. All but the first are that of their {@link SortKey}s. */
enum EntryOrder {
  /** A list's entries stay where they were inserted. */
  POSITION,
  MEMBER,
  /** Members are in the order of a scan's cursor. */
  MEMBER_HASH,
  SCORE;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** Returns the unsigned 32-bit hash of a member. */
  static long computeMemberHash(byte[] source, int offset, int length) {
    return HASHER.hashBytesToLong(source, offset, length) >>> Integer.SIZE;
  }

  /** Returns a number in the order of scores, which is equal for both zeros. */
  static long encodeScore(double score) {
    long bits = Double.doubleToLongBits(score + 0.0);
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }
}
