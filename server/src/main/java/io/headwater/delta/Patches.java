package io.headwater.delta;

import io.headwater.binary.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A patch is a delta, in the format of {@link Deltas}, without {@code ADD} edits or a reordering.
 * Consecutive patches can therefore be composed without any of their records. In the result, a
 * field that changed many times takes space once.
 */
public final class Patches {
  private Patches() {}

  /**
   * Returns {@code delta} as a patch, or null if it does not turn a record of {@code baseLength}
   * bytes into one of the length of {@code target}.
   */
  public static byte @Nullable [] createPatch(int baseLength, byte[] delta, byte[] target) {
    DeltaBuilder builder = new DeltaBuilder(baseLength, target);
    EditReader edit = new EditReader(delta);
    int baseOffset = 0;
    int targetOffset = 0;
    while (edit.readNextEdit()) {
      int literalOffset = targetOffset + edit.getCopyLength();
      if (literalOffset + edit.getLiteralLength() > target.length) {
        return null;
      }
      addCopy(builder, edit.getReordering(), baseOffset, targetOffset, edit.getCopyLength());
      long skip = edit.getOperand();
      targetOffset = literalOffset + edit.getLiteralLength();
      if (edit.getType() == EditWriter.ADD) {
        targetOffset = Decimals.findEnd(target, literalOffset);
        long sum = Decimals.parseDigits(target, literalOffset, targetOffset);
        skip = Decimals.countDigits(Math.clamp(sum - edit.getOperand(), 0, Decimals.MAX_VALUE));
      }
      baseOffset += edit.getCopyLength() + (int) skip;
    }
    if (baseLength - baseOffset != target.length - targetOffset) {
      return null;
    }
    addCopy(builder, edit.getReordering(), baseOffset, targetOffset, baseLength - baseOffset);
    return builder.finishDelta();
  }

  /** Omits the part that {@code reordering} may have moved, whose offset only the base can tell. */
  private static void addCopy(
      DeltaBuilder builder, Reordering reordering, int baseOffset, int targetOffset, int length) {
    int movedStart = Math.clamp((long) reordering.getStartOffset() - baseOffset, 0, length);
    int movedEnd = Math.clamp((long) reordering.getEndOffset() - baseOffset, 0, length);
    if (movedStart > 0) {
      builder.addMatch(baseOffset, targetOffset, movedStart);
    }
    if (movedEnd < length) {
      builder.addMatch(baseOffset + movedEnd, targetOffset + movedEnd, length - movedEnd);
    }
  }

  /** Returns one patch with the effect of the non-empty list {@code patches}, oldest first. */
  public static byte[] composePatches(List<byte[]> patches) {
    if (patches.size() == 1) {
      return patches.getFirst();
    }
    ByteWriter literals = new ByteWriter(2 * patches.getFirst().length);
    return composeSegments(patches, literals).encodePatch(literals.getBuffer());
  }

  /** Composes halves, so that each edit is copied a logarithmic number of times. */
  private static Segments composeSegments(List<byte[]> patches, ByteWriter literals) {
    if (patches.size() == 1) {
      return Segments.decodePatch(patches.getFirst(), literals);
    }
    int middle = patches.size() / 2;
    return composeSegments(patches.subList(0, middle), literals)
        .composeWith(composeSegments(patches.subList(middle, patches.size()), literals));
  }

  /**
   * A patch's target as consecutive, non-empty segments. A source offset that is not negative is in
   * the base; any other is {@link #LITERAL_ORIGIN} plus an offset in a buffer of literals. The last
   * segment copies the rest of the base, whose length is unknown.
   */
  private static final class Segments {
    private static final int LITERAL_ORIGIN = Integer.MIN_VALUE;

    private int[] sourceOffsets;
    private int[] targetOffsets;
    private int count;

    Segments(int capacity) {
      sourceOffsets = new int[capacity];
      targetOffsets = new int[capacity];
    }

    /** Appends {@code patch} to {@code literals}, which the result refers to. */
    static Segments decodePatch(byte[] patch, ByteWriter literals) {
      Segments segments = new Segments(patch.length / 2 + 1);
      int patchOffset = LITERAL_ORIGIN + literals.getLength();
      literals.writeBytes(patch);
      int baseOffset = 0;
      int targetOffset = 0;
      for (EditReader edit = new EditReader(patch); edit.readNextEdit(); ) {
        if (edit.getCopyLength() > 0) {
          segments.addSegment(baseOffset, targetOffset);
          targetOffset += edit.getCopyLength();
        }
        if (edit.getLiteralLength() > 0) {
          segments.addSegment(patchOffset + edit.getLiteralOffset(), targetOffset);
          targetOffset += edit.getLiteralLength();
        }
        baseOffset += edit.getCopyLength() + (int) edit.getOperand();
      }
      segments.addSegment(baseOffset, targetOffset);
      return segments;
    }

    /** Replaces each copy of {@code later} with the segments of this patch that it covers. */
    Segments composeWith(Segments later) {
      Segments result = new Segments(count + later.count);
      for (int index = 0; index < later.count; index++) {
        int start = later.sourceOffsets[index];
        if (start < 0) {
          result.addSegment(start, later.targetOffsets[index]);
          continue;
        }
        int end = index == later.count - 1 ? Integer.MAX_VALUE : start + later.getLength(index);
        for (int other = findSegment(start); other < count && targetOffsets[other] < end; other++) {
          int overlapStart = Math.max(start, targetOffsets[other]);
          result.addSegment(
              sourceOffsets[other] + overlapStart - targetOffsets[other],
              later.targetOffsets[index] + overlapStart - start);
        }
      }
      return result;
    }

    byte[] encodePatch(byte[] literals) {
      EditWriter writer = new EditWriter();
      ByteWriter literal = new ByteWriter();
      int baseOffset = 0;
      int copyLength = 0;
      for (int index = 0; index < count; index++) {
        int sourceOffset = sourceOffsets[index];
        int length = index == count - 1 ? 0 : getLength(index);
        if (sourceOffset < 0) {
          literal.writeBytes(literals, sourceOffset - LITERAL_ORIGIN, length);
          continue;
        }
        if (literal.getLength() > 0 || sourceOffset != baseOffset) {
          writer.writeLiteral(
              copyLength, sourceOffset - baseOffset, literal.getBuffer(), 0, literal.getLength());
          literal.clear();
          copyLength = 0;
        }
        copyLength += length;
        baseOffset = sourceOffset + length;
      }
      return writer.toByteArray();
    }

    private void addSegment(int sourceOffset, int targetOffset) {
      if (count == sourceOffsets.length) {
        sourceOffsets = Arrays.copyOf(sourceOffsets, 2 * count);
        targetOffsets = Arrays.copyOf(targetOffsets, 2 * count);
      }
      sourceOffsets[count] = sourceOffset;
      targetOffsets[count++] = targetOffset;
    }

    private int getLength(int index) {
      return targetOffsets[index + 1] - targetOffsets[index];
    }

    private int findSegment(int targetOffset) {
      int index = Arrays.binarySearch(targetOffsets, 0, count, targetOffset);
      return index >= 0 ? index : -index - 2;
    }
  }
}
