package io.headwater.delta;

import org.jspecify.annotations.Nullable;

/** Derives the {@link Patches patch} that undoes a delta from its edits, without any search. */
public final class ReversePatches {
  private ReversePatches() {}

  /**
   * Returns a patch from {@code target} to {@code base}, or null if {@code delta} is one of {@link
   * InflatedDeltas} or does not fit the lengths of the two records.
   */
  public static byte @Nullable [] invertDelta(byte[] base, byte[] delta, byte[] target) {
    byte[] patch =
        InflatedDeltas.hasMarker(delta) ? null : Patches.createPatch(base.length, delta, target);
    if (patch == null) {
      return null;
    }
    DeltaBuilder builder = new DeltaBuilder(target.length, base);
    int baseOffset = 0;
    int targetOffset = 0;
    for (EditReader edit = new EditReader(patch); edit.readNextEdit(); ) {
      addCopy(builder, baseOffset, targetOffset, edit.getCopyLength());
      baseOffset += edit.getCopyLength() + (int) edit.getOperand();
      targetOffset += edit.getCopyLength() + edit.getLiteralLength();
    }
    addCopy(builder, baseOffset, targetOffset, base.length - baseOffset);
    return builder.finishDelta();
  }

  /** The builder takes matches in the order of the base, so a backward copy loses its overlap. */
  private static void addCopy(DeltaBuilder builder, int baseOffset, int targetOffset, int length) {
    int overlap = Math.max(0, builder.getTargetEnd() - baseOffset);
    if (length > overlap) {
      builder.addMatch(targetOffset + overlap, baseOffset + overlap, length - overlap);
    }
  }
}
