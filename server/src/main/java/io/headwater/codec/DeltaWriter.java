package io.headwater.codec;

import io.headwater.binary.ByteWriter;

/** Turns matches between a base and a target, in target order, into the {@link Deltas} format. */
final class DeltaWriter {
  private final ByteWriter output = new ByteWriter(128).writeByte(Deltas.FORMAT_VERSION);
  private final int baseLength;
  private final byte[] target;
  private int copyLength;
  private int baseEnd;
  private int targetEnd;

  DeltaWriter(int baseLength, byte[] target) {
    this.baseLength = baseLength;
    this.target = target;
  }

  /** Adds a match. Target bytes between the previous match and this one become a literal. */
  void addMatch(int baseOffset, int targetOffset, int length) {
    if (baseOffset != baseEnd || targetOffset != targetEnd) {
      output.writeVarint(copyLength).writeSignedVarint(baseOffset - baseEnd);
      output.writeVarint(targetOffset - targetEnd);
      output.writeBytes(target, targetEnd, targetOffset - targetEnd);
      copyLength = 0;
    }
    copyLength += length;
    baseEnd = baseOffset + length;
    targetEnd = targetOffset + length;
  }

  /** Returns the base offset after the last match. */
  int getBaseEnd() {
    return baseEnd;
  }

  /** Returns the target offset after the last match. */
  int getTargetEnd() {
    return targetEnd;
  }

  byte[] finishDelta() {
    addMatch(baseLength, target.length, 0);
    return output.toByteArray();
  }
}
