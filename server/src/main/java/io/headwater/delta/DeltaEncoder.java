package io.headwater.delta;

import io.headwater.record.Records;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes one delta greedily. After a mismatch it looks for, in this order, a changed number, the
 * end of a short in-place change, and a match in a small window of the base. If the result is
 * missing or short, a hash index of the whole base may offer a longer match. Every search takes
 * constant time per target byte that it passes.
 */
final class DeltaEncoder {
  private static final int MAX_IN_PLACE_BYTES = 16;
  private static final int MAX_IN_PLACE_SHIFT = 2;
  private static final int MIN_UNSHIFTED_BYTES = 3;
  private static final int MIN_SHIFTED_BYTES = 6;
  private static final int WINDOW_BYTES = 255;

  /** A local match of this length is accepted without a search of the index. */
  private static final int GOOD_MATCH_BYTES = 32;

  /** How much further than the local match a match from the index must reach. */
  private static final int MIN_JUMP_GAIN_BYTES = 32;

  private static final int MIN_JUMP_BYTES = 40;
  private static final int MIN_CONTINUATION_BYTES = 128;
  private static final int INDEXED_BYTES = 16;
  private static final int MIN_INDEX_STRIDE = 8;
  private static final int MAX_SEARCH_STEP = 31;
  private static final int MAX_INDEX_ENTRIES = 1 << 18;

  /**
   * The first searches in a large base index only this many bytes on each side of the cursor. That
   * finds the end of a few small edits, for a fraction of the cost of indexing the whole base.
   */
  private static final int NEARBY_BYTES = 4 << 10;

  private static final int MAX_NEARBY_SEARCHES = 16;

  /** A literal grows by at most this much to start or end at a word boundary. */
  private static final int MAX_ALIGNMENT_BYTES = 3;

  private static final int MAX_REUSED_INDEX_BITS = 12;

  /**
   * Each thread's small indexes, by the logarithm of their length. A new one would be larger than
   * its record, and in no processor cache. An encoder uses one index at a time.
   */
  private static final ThreadLocal<int[][]> REUSED_INDEXES =
      ThreadLocal.withInitial(
          () ->
              IntStream.rangeClosed(0, MAX_REUSED_INDEX_BITS)
                  .mapToObj(bitCount -> new int[1 << bitCount])
                  .toArray(int[][]::new));

  private record Match(int baseOffset, int targetOffset, int length) {
    int getTargetEnd() {
      return targetOffset + length;
    }
  }

  private final byte[] base;
  private final byte[] target;
  private final DeltaBuilder builder;
  private int @Nullable [] index;
  private byte @Nullable [] windowIndex;
  private int nearbySearchCount;

  /** {@code base} is the result of {@code reordering}. */
  DeltaEncoder(Reordering reordering, byte[] base, byte[] target) {
    this.base = base;
    this.target = target;
    this.builder = new DeltaBuilder(reordering, base.length, target);
  }

  byte[] encodeDelta() {
    builder.addMatch(0, 0, extendForward(0, 0).length());
    boolean matched = true;
    while (matched && builder.getTargetEnd() < target.length) {
      matched = addNextEdit();
    }
    addMatch(extendMatch(base.length, target.length));
    return builder.finishDelta();
  }

  /** Returns false if the rest of the target has no match. */
  private boolean addNextEdit() {
    int commonDigits = countCommonDigits();
    Match afterNumber = findMatchAfterNumber(commonDigits);
    Match local = afterNumber != null ? afterNumber : findInPlaceMatch();
    if (local == null) {
      local = findWindowMatch();
    }
    Match jump = findJump(local);
    if (jump != null) {
      addMatch(jump);
    } else if (afterNumber != null) {
      builder.shortenMatch(commonDigits);
      long difference =
          Decimals.parseDigits(target, builder.getTargetEnd(), afterNumber.targetOffset())
              - Decimals.parseDigits(base, builder.getBaseEnd(), afterNumber.baseOffset());
      builder.addDifference(difference, afterNumber.baseOffset(), afterNumber.targetOffset());
      builder.addMatch(afterNumber.baseOffset(), afterNumber.targetOffset(), afterNumber.length());
    } else if (local != null) {
      addMatch(local);
    }
    return jump != null || local != null;
  }

  /** Returns the number of digits at the end of the last match, without leading zeros. */
  private int countCommonDigits() {
    int end = builder.getTargetEnd();
    int maxCount = Math.min(builder.getCopyLength(), Decimals.MAX_DIGITS);
    int count = 0;
    while (count < maxCount && Decimals.isDigit(target[end - count - 1])) {
      count++;
    }
    while (count > 0 && target[end - count] == '0') {
      count--;
    }
    return count;
  }

  /** Returns the possibly empty match after the mismatch, if that is within a number in both. */
  private @Nullable Match findMatchAfterNumber(int commonDigits) {
    int baseStart = builder.getBaseEnd() - commonDigits;
    int targetStart = builder.getTargetEnd() - commonDigits;
    int baseEnd = Decimals.findEnd(base, baseStart);
    int targetEnd = Decimals.findEnd(target, targetStart);
    if (!Decimals.isCanonical(base, baseStart, baseEnd)
        || !Decimals.isCanonical(target, targetStart, targetEnd)) {
      return null;
    }
    Match match = extendForward(baseEnd, targetEnd);
    boolean isDelimited =
        match.length() > 0
            ? !Bytes.isLetter(target[targetEnd])
            : targetEnd == target.length && baseEnd == base.length;
    return isDelimited ? match : null;
  }

  private @Nullable Match findInPlaceMatch() {
    int baseEnd = builder.getBaseEnd();
    int targetEnd = builder.getTargetEnd();
    int remaining = Math.min(target.length - targetEnd, base.length - baseEnd - MAX_IN_PLACE_SHIFT);
    int maxLiteral = Math.min(MAX_IN_PLACE_BYTES, remaining - Long.BYTES);
    for (int literal = 0; literal <= maxLiteral; literal++) {
      long word = Bytes.getLong(target, targetEnd + literal);
      for (int shift = -Math.min(literal, MAX_IN_PLACE_SHIFT);
          shift <= MAX_IN_PLACE_SHIFT;
          shift++) {
        long differentBits = word ^ Bytes.getLong(base, baseEnd + literal + shift);
        int minLength = shift == 0 ? MIN_UNSHIFTED_BYTES : MIN_SHIFTED_BYTES;
        if (Long.numberOfTrailingZeros(differentBits) >= Byte.SIZE * minLength) {
          return extendMatch(baseEnd + literal + shift, targetEnd + literal);
        }
      }
    }
    return null;
  }

  private @Nullable Match findWindowMatch() {
    int baseEnd = builder.getBaseEnd();
    int maxSkip = Math.min(WINDOW_BYTES, base.length - Long.BYTES - baseEnd);
    if (maxSkip < 0) {
      return null;
    }
    if (windowIndex == null) {
      windowIndex = new byte[1024];
    }
    Arrays.fill(windowIndex, (byte) 0);
    for (int skip = maxSkip; skip >= 0; skip--) {
      int hash = Bytes.computeHash(Bytes.getLong(base, baseEnd + skip));
      windowIndex[hash & (windowIndex.length - 1)] = (byte) skip;
    }
    int last = Math.min(builder.getTargetEnd() + WINDOW_BYTES, target.length - Long.BYTES);
    for (int offset = builder.getTargetEnd(); offset <= last; offset++) {
      long word = Bytes.getLong(target, offset);
      int skip = windowIndex[Bytes.computeHash(word) & (windowIndex.length - 1)] & 0xFF;
      if (Bytes.getLong(base, baseEnd + skip) == word) {
        return extendMatch(baseEnd + skip, offset);
      }
    }
    return null;
  }

  /** Returns a match from the index that is clearly better than {@code local}. */
  private @Nullable Match findJump(@Nullable Match local) {
    int last = target.length - INDEXED_BYTES;
    int minEnd = 0;
    if (local != null) {
      last = Math.min(last, local.targetOffset() + MIN_INDEX_STRIDE);
      minEnd = local.getTargetEnd() + MIN_JUMP_GAIN_BYTES;
      if (local.length() >= GOOD_MATCH_BYTES
          || minEnd > target.length
          || isContinuedAfterEdits(local)) {
        return null;
      }
    }
    if (base.length < INDEXED_BYTES) {
      return null;
    }
    if (base.length >= Records.MIN_LARGE_BYTES
        && index == null
        && nearbySearchCount++ < MAX_NEARBY_SEARCHES) {
      int baseEnd = builder.getBaseEnd();
      int[] nearbyIndex =
          buildIndex(
              Math.max(0, baseEnd - NEARBY_BYTES),
              Math.min(base.length, baseEnd + NEARBY_BYTES),
              MIN_INDEX_STRIDE);
      int nearbyLast = Math.min(last, builder.getTargetEnd() + NEARBY_BYTES);
      Match match = searchIndex(nearbyIndex, nearbyLast, minEnd);
      if (match != null || nearbyLast == last) {
        return match;
      }
    }
    if (index == null) {
      if (local == null && isRemainderUnrelated()) {
        return null;
      }
      index = buildIndex(0, base.length, MIN_INDEX_STRIDE);
    }
    return searchIndex(index, last, minEnd);
  }

  /**
   * Returns whether a long match, aligned like {@code local}, starts too soon for a jump to gain.
   */
  private boolean isContinuedAfterEdits(Match local) {
    int targetOffset = local.getTargetEnd() + MIN_JUMP_GAIN_BYTES;
    int baseOffset = local.baseOffset() + local.length() + MIN_JUMP_GAIN_BYTES;
    if (targetOffset + MIN_CONTINUATION_BYTES > target.length
        || baseOffset + MAX_IN_PLACE_SHIFT + MIN_CONTINUATION_BYTES > base.length) {
      return false;
    }
    for (int shift = -MAX_IN_PLACE_SHIFT; shift <= MAX_IN_PLACE_SHIFT; shift++) {
      if (Bytes.countEqualBytes(
              base, baseOffset + shift, target, targetOffset, MIN_CONTINUATION_BYTES)
          == MIN_CONTINUATION_BYTES) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the rest of the target is large and a sample of it has no match in the base.
   * The sample expects at least one hit for each 64th of that rest that matches, so a wrong result
   * lengthens the delta by a few percent.
   */
  private boolean isRemainderUnrelated() {
    int remaining = target.length - builder.getTargetEnd();
    if (Math.min(remaining, base.length) < Records.MIN_LARGE_BYTES) {
      return false;
    }
    int stride = Integer.highestOneBit((int) Math.sqrt(remaining / 128.0));
    int[] table = buildIndex(0, base.length, stride);
    for (int offset = builder.getTargetEnd();
        offset <= target.length - INDEXED_BYTES;
        offset += 2 * stride - 1) {
      if (findIndexedMatch(table, offset) != null) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the first match that starts by target offset {@code last} and reaches {@code minEnd}.
   */
  private @Nullable Match searchIndex(int[] table, int last, int minEnd) {
    int first = builder.getTargetEnd();
    for (int offset = first; offset <= last; offset += getSearchStep(offset - first)) {
      Match match = findIndexedMatch(table, offset);
      if (match != null && match.getTargetEnd() >= minEnd) {
        return match;
      }
    }
    return null;
  }

  private @Nullable Match findIndexedMatch(int[] table, int targetOffset) {
    int candidate = table[computeIndexHash(target, targetOffset) & (table.length - 1)];
    if (Bytes.getLong(base, candidate) != Bytes.getLong(target, targetOffset)) {
      return null;
    }
    Match match = extendMatch(candidate, targetOffset);
    return match.length() >= MIN_JUMP_BYTES ? match : null;
  }

  /**
   * Speeds up over data without matches. The step is odd and the stride of the index is a power of
   * two, so the search still finds every match that is longer than their product.
   */
  private static int getSearchStep(int distance) {
    return Math.min(distance / WINDOW_BYTES, MAX_SEARCH_STEP) | 1;
  }

  private int[] buildIndex(int start, int end, int minStride) {
    int stride = Math.max(minStride, Integer.highestOneBit((end - start) / MAX_INDEX_ENTRIES));
    int[] table = prepareEmptyIndex(4 * Integer.highestOneBit((end - start) / stride));
    for (int offset = end - INDEXED_BYTES; offset >= start; offset -= stride) {
      table[computeIndexHash(base, offset) & (table.length - 1)] = offset;
    }
    return table;
  }

  /** {@code length} is a power of two. */
  private static int[] prepareEmptyIndex(int length) {
    int bitCount = Integer.numberOfTrailingZeros(length);
    if (bitCount > MAX_REUSED_INDEX_BITS) {
      return new int[length];
    }
    int[] table = REUSED_INDEXES.get()[bitCount];
    Arrays.fill(table, 0);
    return table;
  }

  private static int computeIndexHash(byte[] bytes, int offset) {
    long first = Bytes.getLong(bytes, offset) * Bytes.HASH_MULTIPLIER;
    return Bytes.computeHash(first + Bytes.getLong(bytes, offset + Long.BYTES));
  }

  private Match extendForward(int baseOffset, int targetOffset) {
    int maxLength = Math.min(base.length - baseOffset, target.length - targetOffset);
    int length = Bytes.countEqualBytes(base, baseOffset, target, targetOffset, maxLength);
    return new Match(baseOffset, targetOffset, length);
  }

  /** Returns the longest match around the two offsets that starts after the last match. */
  private Match extendMatch(int baseOffset, int targetOffset) {
    int maxCount = Math.min(baseOffset, targetOffset - builder.getTargetEnd());
    int count = 0;
    while (count < maxCount && base[baseOffset - count - 1] == target[targetOffset - count - 1]) {
      count++;
    }
    return extendForward(baseOffset - count, targetOffset - count);
  }

  /**
   * Adds {@code match}. A literal before it is widened to whole words, because frames compress a
   * whole identifier or number better than a fragment of one.
   */
  private void addMatch(Match match) {
    int after = 0;
    if (match.targetOffset() > builder.getTargetEnd()) {
      builder.shortenMatch(
          countSplitWordBytes(builder.getTargetEnd(), -1, builder.getCopyLength()));
      after = countSplitWordBytes(match.targetOffset() - 1, 1, match.length());
    }
    builder.addMatch(
        match.baseOffset() + after, match.targetOffset() + after, match.length() - after);
  }

  /** Returns by how much the word at {@code offset} continues in direction {@code step}, or 0. */
  private int countSplitWordBytes(int offset, int step, int available) {
    if (!Bytes.isLetterOrDigit(target[offset])) {
      return 0;
    }
    for (int count = 0; count < available && count <= MAX_ALIGNMENT_BYTES; count++) {
      if (!Bytes.isLetterOrDigit(target[offset + step * (count + 1)])) {
        return count;
      }
    }
    return 0;
  }
}
