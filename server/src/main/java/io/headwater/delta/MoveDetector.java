package io.headwater.delta;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Tells from a delta without a reordering whether one is worth the parsing of both records. Bytes
 * have moved if the delta skips them and inserts or copies them elsewhere, and if they do not recur
 * nearby, as the field names in an array's elements do.
 */
final class MoveDetector {
  /** Even one move of a long member takes three splices. */
  private static final int MIN_LITERAL_COUNT = 3;

  private static final int SAMPLE_BYTES = 6;
  private static final int COPY_SAMPLE_COUNT = 32;

  /** A delta needs one moved sample for each such part, and one more. */
  private static final int DELTA_BYTES_PER_SAMPLE = 64;

  private static final int MAX_SAMPLE_COUNT = 8;
  private static final int NEARBY_BYTES = 384;
  private static final int TABLE_SIZE = 1024;

  /** The base offset of a skipped sample, by its hash. */
  private final int[] skippedOffsets = new int[TABLE_SIZE];

  private final byte[] base;
  private final byte[] target;

  private int missingSampleCount;

  private MoveDetector(byte[] base, byte[] target) {
    this.base = base;
    this.target = target;
  }

  static boolean hasMovedBytes(byte[] base, byte[] target, byte[] delta) {
    return base.length >= Long.BYTES
        && countReplacements(base, delta) >= MIN_LITERAL_COUNT
        && new MoveDetector(base, target).inspectEdits(delta);
  }

  /** Counts the literals and the additions to a name, up to {@link #MIN_LITERAL_COUNT}. */
  private static int countReplacements(byte[] base, byte[] delta) {
    int count = 0;
    int cursor = 0;
    for (EditReader edit = new EditReader(delta);
        count < MIN_LITERAL_COUNT && edit.readNextEdit(); ) {
      cursor += edit.getCopyLength();
      boolean isAddition = edit.getType() == EditWriter.ADD;
      count += !isAddition || isNumberInName(base, cursor) ? 1 : 0;
      cursor = isAddition ? Decimals.findEnd(base, cursor) : cursor + (int) edit.getOperand();
    }
    return count;
  }

  /** Members such as {@code "item12":7} and {@code "12":7} move by additions to such numbers. */
  private static boolean isNumberInName(byte[] base, int offset) {
    int end = Decimals.findEnd(base, offset);
    return end < base.length - Long.BYTES
        && ((offset > 0 && Bytes.isLetter(base[offset - 1]))
            || (base[end] == '"' && base[end + 1] == ':'));
  }

  private boolean inspectEdits(byte[] delta) {
    IntArrayList literalBounds = new IntArrayList();
    int cursor = 0;
    int length = 0;
    missingSampleCount = 1 + Math.min(delta.length / DELTA_BYTES_PER_SAMPLE, MAX_SAMPLE_COUNT);
    for (EditReader edit = new EditReader(delta); missingSampleCount > 0 && edit.readNextEdit(); ) {
      cursor += edit.getCopyLength();
      length += edit.getCopyLength();
      if (edit.getType() == EditWriter.ADD) {
        if (isNumberInName(base, cursor)) {
          skippedOffsets[getSlot(getSample(base, cursor))] = cursor;
          literalBounds.add(length);
          literalBounds.add(length + SAMPLE_BYTES / 2 + 1);
        }
        cursor = Decimals.findEnd(base, cursor);
        length = Decimals.findEnd(target, length);
        continue;
      }
      int skip = (int) edit.getOperand();
      int end = Math.min(cursor + Math.min(skip, TABLE_SIZE), base.length - Long.BYTES);
      for (int offset = cursor; offset + SAMPLE_BYTES / 2 < end; offset++) {
        skippedOffsets[getSlot(getSample(base, offset))] = offset;
      }
      cursor += skip;
      literalBounds.add(length);
      length += edit.getLiteralLength();
      literalBounds.add(length);
      if (skip < -COPY_SAMPLE_COUNT) {
        countMovedSamples(length, length + COPY_SAMPLE_COUNT, true);
      }
    }
    for (int index = 0; index < literalBounds.size() && missingSampleCount > 0; index += 2) {
      countMovedSamples(
          literalBounds.getInt(index), literalBounds.getInt(index + 1) - SAMPLE_BYTES / 2, false);
    }
    return missingSampleCount == 0;
  }

  /** Counts in a range of the target, which is a copy from before the cursor or else a literal. */
  private void countMovedSamples(int start, int end, boolean isCopy) {
    for (int offset = start;
        offset < Math.min(end, target.length - Long.BYTES) && missingSampleCount > 0;
        offset++) {
      long sample = getSample(target, offset);
      if (isCopy || sample == getSample(base, skippedOffsets[getSlot(sample)])) {
        missingSampleCount -= recursNearby(offset) ? 0 : 1;
        offset += SAMPLE_BYTES - 1;
      }
    }
  }

  private boolean recursNearby(int offset) {
    long sample = getSample(target, offset);
    for (int distance = 1; distance <= NEARBY_BYTES; distance++) {
      if ((distance <= offset && getSample(target, offset - distance) == sample)
          || (offset + distance <= target.length - Long.BYTES
              && getSample(target, offset + distance) == sample)) {
        return true;
      }
    }
    return false;
  }

  private static long getSample(byte[] bytes, int offset) {
    return Bytes.getLong(bytes, offset) << (Long.SIZE - Byte.SIZE * SAMPLE_BYTES);
  }

  private static int getSlot(long sample) {
    return Bytes.computeHash(sample) & (TABLE_SIZE - 1);
  }
}
