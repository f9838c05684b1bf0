package io.headwater.delta;

import io.headwater.binary.MalformedDataException;
import io.headwater.record.Records;
import org.jspecify.annotations.Nullable;

/**
 * Deltas between two records. A delta is a list of edits that move a cursor over the base; {@link
 * EditWriter} describes the format. A delta does not identify its base; the caller does that with a
 * version or a checksum. All methods are thread-safe.
 */
public final class Deltas {
  /** A shorter delta gains too little from a {@link Reordering}. */
  private static final int MIN_REORDERED_BYTES = 48;

  private Deltas() {}

  /** Returns a delta from {@code base} to {@code target}, in time linear in their lengths. */
  public static byte[] encodeDelta(byte[] base, byte[] target) {
    byte[] delta = new DeltaEncoder(Reordering.NONE, base, target).encodeDelta();
    if (delta.length < MIN_REORDERED_BYTES
        || Math.max(base.length, target.length) > Reordering.MAX_BASE_BYTES
        || !MoveDetector.hasMovedBytes(base, target, delta)) {
      return delta;
    }
    MemberTree members = MemberParser.parseRecord(base);
    Reordering reordering = MemberMatcher.findReordering(members, MemberParser.parseRecord(target));
    if (reordering.permutations().isEmpty()) {
      return delta;
    }
    byte[] reordered =
        new DeltaEncoder(reordering, reordering.reorderMembers(members), target).encodeDelta();
    return reordered.length < delta.length ? reordered : delta;
  }

  /**
   * Returns the target of {@code delta}, which may be one of {@link InflatedDeltas}.
   *
   * @throws MalformedDataException if {@code delta} is invalid, does not fit {@code base}, or
   *     produces more than {@link Records#MAX_RECORD_BYTES}
   */
  public static byte[] applyDelta(byte[] base, byte[] delta) {
    return InflatedDeltas.hasMarker(delta)
        ? InflatedDeltas.applyDelta(base, delta)
        : applyOrdinaryDelta(base, delta);
  }

  static byte[] applyOrdinaryDelta(byte[] base, byte[] delta) {
    byte[] reordered = new EditReader(delta).getReordering().reorderMembers(base);
    byte[] target = new byte[applyEdits(reordered, delta, null)];
    applyEdits(reordered, delta, target);
    return target;
  }

  /** Validates the edits, fills {@code target} unless it is null, and returns its length. */
  private static int applyEdits(byte[] base, byte[] delta, byte @Nullable [] target) {
    EditReader edit = new EditReader(delta);
    int cursor = 0;
    int length = 0;
    boolean followsAddition = false;
    while (edit.readNextEdit()) {
      if (followsAddition && edit.getCopyLength() == 0) {
        throw new MalformedDataException("delta has copyLength=0 after an addition");
      }
      followsAddition = edit.getType() == EditWriter.ADD;
      int copyEnd = moveCursor(cursor, edit.getCopyLength(), base);
      length = appendBytes(base, cursor, edit.getCopyLength(), target, length);
      if (edit.getType() == EditWriter.ADD) {
        cursor = Decimals.findEnd(base, copyEnd);
        long sum = Decimals.parseDigits(base, copyEnd, cursor) + edit.getOperand();
        if (!Decimals.isCanonical(base, copyEnd, cursor) || sum < 0 || sum > Decimals.MAX_VALUE) {
          throw new MalformedDataException(
              "delta cannot add %d at cursor=%d".formatted(edit.getOperand(), copyEnd));
        }
        int digitCount = Decimals.countDigits(sum);
        if (target != null) {
          Decimals.writeDigits(sum, target, length, digitCount);
        }
        length += digitCount;
      } else {
        cursor = moveCursor(copyEnd, edit.getOperand(), base);
        length =
            appendBytes(delta, edit.getLiteralOffset(), edit.getLiteralLength(), target, length);
      }
    }
    return appendBytes(base, cursor, base.length - cursor, target, length);
  }

  private static int moveCursor(int cursor, long distance, byte[] base) {
    if (distance < -cursor || distance > base.length - cursor) {
      throw new MalformedDataException(
          "delta moves cursor=%d by %d, which does not fit baseLength=%d"
              .formatted(cursor, distance, base.length));
    }
    return cursor + (int) distance;
  }

  private static int appendBytes(
      byte[] source, int offset, int count, byte @Nullable [] target, int length) {
    if (count > Records.MAX_RECORD_BYTES - length) {
      throw new MalformedDataException(
          "delta produces more than the limit of " + Records.MAX_RECORD_BYTES + " bytes");
    }
    if (target != null) {
      System.arraycopy(source, offset, target, length, count);
    }
    return length + count;
  }
}
