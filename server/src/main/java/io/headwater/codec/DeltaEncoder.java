package io.headwater.codec;

import org.jspecify.annotations.Nullable;

/**
 * Finds the matches of one delta. After a mismatch it first looks for the end of a short in-place
 * change. Only if that fails does it build and search a hash index of the base.
 */
final class DeltaEncoder {
  private static final int MAX_NEARBY_LITERAL_BYTES = 40;
  private static final int MAX_NEARBY_SHIFT = 3;
  private static final int INDEXED_BYTES = 16;
  private static final int MIN_INDEX_STRIDE = 4;
  private static final int MAX_INDEX_ENTRIES = 1 << 18;

  private final byte[] base;
  private final byte[] target;
  private final DeltaWriter writer;
  private int @Nullable [] index;

  DeltaEncoder(byte[] base, byte[] target) {
    this.base = base;
    this.target = target;
    this.writer = new DeltaWriter(base.length, target);
  }

  byte[] encodeDelta() {
    addExtendedMatch(0, 0);
    boolean matched = true;
    while (matched && writer.getTargetEnd() < target.length) {
      matched = addNearbyMatch() || addIndexedMatch();
    }
    addExtendedMatch(base.length, target.length);
    return writer.finishDelta();
  }

  private boolean addNearbyMatch() {
    int baseEnd = writer.getBaseEnd();
    int targetEnd = writer.getTargetEnd();
    int maxLiteral = Math.min(MAX_NEARBY_LITERAL_BYTES, target.length - Long.BYTES - targetEnd);
    for (int literal = 0; literal <= maxLiteral; literal++) {
      long word = Bytes.getLong(target, targetEnd + literal);
      int first = baseEnd + Math.max(0, literal - MAX_NEARBY_SHIFT);
      int last = Math.min(baseEnd + literal + MAX_NEARBY_SHIFT, base.length - Long.BYTES);
      for (int offset = first; offset <= last; offset++) {
        if (Bytes.getLong(base, offset) == word) {
          addExtendedMatch(offset, targetEnd + literal);
          return true;
        }
      }
    }
    return false;
  }

  private boolean addIndexedMatch() {
    if (base.length < INDEXED_BYTES) {
      return false;
    }
    if (index == null) {
      index = buildIndex();
    }
    for (int offset = writer.getTargetEnd(); offset <= target.length - INDEXED_BYTES; offset++) {
      int candidate = index[computeHash(target, offset) & (index.length - 1)];
      if (Bytes.getLong(base, candidate) == Bytes.getLong(target, offset)
          && Bytes.getLong(base, candidate + 8) == Bytes.getLong(target, offset + 8)) {
        addExtendedMatch(candidate, offset);
        return true;
      }
    }
    return false;
  }

  private int[] buildIndex() {
    int stride = Math.max(MIN_INDEX_STRIDE, base.length / MAX_INDEX_ENTRIES);
    int[] table = new int[4 * Integer.highestOneBit(base.length / stride)];
    for (int offset = base.length - INDEXED_BYTES; offset >= 0; offset -= stride) {
      table[computeHash(base, offset) & (table.length - 1)] = offset;
    }
    return table;
  }

  /** Adds the longest match that contains the two offsets. */
  private void addExtendedMatch(int baseOffset, int targetOffset) {
    int maxBefore = Math.min(baseOffset, targetOffset - writer.getTargetEnd());
    int before = 0;
    while (before < maxBefore
        && base[baseOffset - before - 1] == target[targetOffset - before - 1]) {
      before++;
    }
    int maxAfter = Math.min(base.length - baseOffset, target.length - targetOffset);
    int after = Bytes.countEqualBytes(base, baseOffset, target, targetOffset, maxAfter);
    writer.addMatch(baseOffset - before, targetOffset - before, before + after);
  }

  private static int computeHash(byte[] bytes, int offset) {
    long first = Bytes.getLong(bytes, offset) * Bytes.HASH_MULTIPLIER;
    return (int) (((first + Bytes.getLong(bytes, offset + 8)) * Bytes.HASH_MULTIPLIER) >>> 40);
  }
}
