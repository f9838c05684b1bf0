package io.headwater.delta;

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

  /**
   * Returns a base that {@code patch}, and every composition that starts with it, turns into the
   * same record as the real base. The bytes that the patch does not copy are zeros.
   *
   * @param target the result of {@code patch}
   */
  public static byte[] restoreBase(byte[] patch, byte[] target) {
    int baseLength = target.length;
    for (var edit = new EditReader(patch); edit.readNextEdit(); ) {
      baseLength += (int) edit.getOperand() - edit.getLiteralLength();
    }
    byte[] base = new byte[baseLength];
    int baseOffset = 0;
    int targetOffset = 0;
    for (var edit = new EditReader(patch); edit.readNextEdit(); ) {
      System.arraycopy(target, targetOffset, base, baseOffset, edit.getCopyLength());
      baseOffset += edit.getCopyLength() + (int) edit.getOperand();
      targetOffset += edit.getCopyLength() + edit.getLiteralLength();
    }
    System.arraycopy(target, targetOffset, base, baseOffset, target.length - targetOffset);
    return base;
  }

  /** Returns one patch with the effect of the non-empty list {@code patches}, oldest first. */
  public static byte[] composePatches(List<byte[]> patches) {
    // The first patch is usually the longest, so it is copied only once.
    return patches.size() == 1
        ? patches.getFirst()
        : PatchComposer.composePatches(
            patches.getFirst(), composeHalves(patches, 1, patches.size()));
  }

  /**
   * Copies each edit from {@code start} to {@code end}, exclusive, a logarithmic number of times.
   */
  private static byte[] composeHalves(List<byte[]> patches, int start, int end) {
    int middle = (start + end) >>> 1;
    return end - start == 1
        ? patches.get(start)
        : PatchComposer.composePatches(
            composeHalves(patches, start, middle), composeHalves(patches, middle, end));
  }
}
