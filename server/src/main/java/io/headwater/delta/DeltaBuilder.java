package io.headwater.delta;

/** Turns matches between a base and a target, in target order, into edits. */
final class DeltaBuilder {
  private final EditWriter writer;
  private final int baseLength;
  private final byte[] target;
  private int copyLength;
  private int baseEnd;
  private int targetEnd;

  DeltaBuilder(int baseLength, byte[] target) {
    this(Reordering.NONE, baseLength, target);
  }

  DeltaBuilder(Reordering reordering, int baseLength, byte[] target) {
    writer = new EditWriter(reordering);
    this.baseLength = baseLength;
    this.target = target;
  }

  /** Adds a match. Target bytes between the previous match and this one become a literal. */
  void addMatch(int baseOffset, int targetOffset, int length) {
    if (baseOffset != baseEnd || targetOffset != targetEnd) {
      writer.writeLiteral(
          copyLength, baseOffset - baseEnd, target, targetEnd, targetOffset - targetEnd);
      copyLength = 0;
    }
    copyLength += length;
    baseEnd = baseOffset + length;
    targetEnd = targetOffset + length;
  }

  /** Adds a change of the number that follows the last match and ends at the two offsets. */
  void addDifference(long difference, int baseOffset, int targetOffset) {
    writer.writeAddition(copyLength, difference);
    copyLength = 0;
    baseEnd = baseOffset;
    targetEnd = targetOffset;
  }

  /** Removes the last {@code count} bytes, at most {@link #getCopyLength}, of the last match. */
  void shortenMatch(int count) {
    copyLength -= count;
    baseEnd -= count;
    targetEnd -= count;
  }

  /** Returns the number of bytes matched since the last edit. */
  int getCopyLength() {
    return copyLength;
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
    return writer.toByteArray();
  }
}
