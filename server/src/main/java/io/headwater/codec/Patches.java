package io.headwater.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A patch is the delta, in the format of {@link Deltas}, from a key's stored base record to its
 * current record. Each write composes the patch with its own delta, without the base. A field that
 * changes many times therefore takes space once, and a read applies one delta. A patch has no
 * {@code ADD} edits, so it can be composed without the record that it produced.
 */
public final class Patches {
  /** A shorter copy takes more bytes to describe than to insert. */
  private static final int MIN_COPY_BYTES = 4;

  private Patches() {}

  /**
   * Returns the delta from the base of {@code patch} to {@code target}, or null if {@code delta}
   * does not produce a record of that length.
   *
   * @param patch an earlier result, or empty if the previous record is the base
   * @param previousLength the length of the record that {@code patch} produces
   * @param delta from that record to {@code target}
   */
  public static byte @Nullable [] composePatch(
      byte[] patch, int previousLength, byte[] delta, byte[] target) {
    Copies earlier = new Copies();
    int baseLength = earlier.readEdits(patch, new byte[0]);
    int lastCopyLength = previousLength - earlier.targetLength;
    earlier.addCopy(baseLength, lastCopyLength);
    baseLength += lastCopyLength;

    Copies later = new Copies();
    int previousOffset = later.readEdits(delta, target);
    later.addCopy(previousOffset, previousLength - previousOffset);
    if (later.targetLength != target.length) {
      return null;
    }

    DeltaBuilder builder = new DeltaBuilder(baseLength, target);
    for (int index = 0; index < later.count; index++) {
      int start = later.sourceOffsets[index];
      int end = start + later.lengths[index];
      for (int other = earlier.findCopy(start);
          other < earlier.count && earlier.targetOffsets[other] < end;
          other++) {
        int otherStart = earlier.targetOffsets[other];
        int overlapStart = Math.max(start, otherStart);
        int overlapLength = Math.min(end, otherStart + earlier.lengths[other]) - overlapStart;
        if (overlapLength >= MIN_COPY_BYTES) {
          builder.addMatch(
              earlier.sourceOffsets[other] + overlapStart - otherStart,
              later.targetOffsets[index] + overlapStart - start,
              overlapLength);
        }
      }
    }
    return builder.finishDelta();
  }

  /** The non-empty ranges that a delta copies from its source, in target order. */
  private static final class Copies {
    private int[] sourceOffsets = new int[16];
    private int[] targetOffsets = new int[16];
    private int[] lengths = new int[16];
    private int count;
    private int targetLength;

    /** Adds the copies of {@code delta} but the implicit last one; returns its source offset. */
    int readEdits(byte[] delta, byte[] target) {
      if (delta.length == 0) {
        return 0;
      }
      int sourceOffset = 0;
      for (EditReader edit = new EditReader(delta); edit.readNextEdit(); ) {
        addCopy(sourceOffset, edit.getCopyLength());
        sourceOffset += edit.getCopyLength();
        if (edit.getType() == EditWriter.ADD) {
          int end = Decimals.findEnd(target, targetLength);
          long previous = Decimals.parseDigits(target, targetLength, end) - edit.getOperand();
          sourceOffset += Decimals.countDigits(Math.clamp(previous, 0, Decimals.MAX_VALUE));
          targetLength = end;
        } else {
          sourceOffset += (int) edit.getOperand();
          targetLength += edit.getLiteralLength();
        }
      }
      return sourceOffset;
    }

    void addCopy(int sourceOffset, int length) {
      if (length <= 0) {
        return;
      }
      if (count == lengths.length) {
        sourceOffsets = Arrays.copyOf(sourceOffsets, 4 * count);
        targetOffsets = Arrays.copyOf(targetOffsets, 4 * count);
        lengths = Arrays.copyOf(lengths, 4 * count);
      }
      sourceOffsets[count] = sourceOffset;
      targetOffsets[count] = targetLength;
      lengths[count++] = length;
      targetLength += length;
    }

    /** Returns the index of the last copy that starts at or before {@code targetOffset}, or 0. */
    int findCopy(int targetOffset) {
      int index = Arrays.binarySearch(targetOffsets, 0, count, targetOffset);
      return index >= 0 ? index : Math.max(0, -index - 2);
    }
  }
}
