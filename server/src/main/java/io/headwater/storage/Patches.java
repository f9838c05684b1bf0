package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.codec.Deltas;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A patch is the delta, in the format of {@link Deltas}, from a key's stored base record to its
 * current record. Each write composes the patch with its own delta, without the base. A field that
 * changes many times therefore takes space once, and a read applies one delta.
 */
final class Patches {
  /** The version of the delta format that this class reads and writes. */
  private static final int DELTA_FORMAT_VERSION = 1;

  /** A shorter copy takes more bytes to describe than to insert. */
  private static final int MIN_COPY_BYTES = 4;

  private Patches() {}

  /**
   * Returns the delta from the base of {@code patch} to {@code target}, or null if {@code delta}
   * does not produce a record of that length.
   *
   * @param patch empty if the previous record is the base
   * @param previousLength the length of the record that {@code patch} produces
   * @param delta from that record to {@code target}
   */
  static byte @Nullable [] composePatch(
      byte[] patch, int previousLength, byte[] delta, byte[] target) {
    Copies earlier = new Copies();
    int baseLength = earlier.readEdits(patch);
    int lastCopyLength = previousLength - earlier.targetLength;
    earlier.addCopy(baseLength, lastCopyLength);
    baseLength += lastCopyLength;

    Copies later = new Copies();
    int previousOffset = later.readEdits(delta);
    later.addCopy(previousOffset, previousLength - previousOffset);
    if (later.targetLength != target.length) {
      return null;
    }

    PatchWriter writer = new PatchWriter(target, patch.length + delta.length);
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
          writer.addCopy(
              earlier.sourceOffsets[other] + overlapStart - otherStart,
              later.targetOffsets[index] + overlapStart - start,
              overlapLength);
        }
      }
    }
    writer.addCopy(baseLength, target.length, 0);
    return writer.output.toByteArray();
  }

  /** The non-empty ranges that a delta copies from its source, in target order. */
  private static final class Copies {
    private int[] sourceOffsets = new int[16];
    private int[] targetOffsets = new int[16];
    private int[] lengths = new int[16];
    private int count;
    private int targetLength;

    /** Adds the copies of {@code delta} but the implicit last one; returns its source offset. */
    int readEdits(byte[] delta) {
      if (delta.length == 0) {
        return 0;
      }
      ByteReader reader = new ByteReader(delta);
      reader.readFormatVersion("delta", DELTA_FORMAT_VERSION);
      int sourceOffset = 0;
      while (reader.getRemaining() > 0) {
        int copyLength = reader.readVarintAsInt();
        addCopy(sourceOffset, copyLength);
        sourceOffset += copyLength + (int) reader.readSignedVarint();
        int literalLength = reader.readVarintAsInt();
        reader.skipBytes(literalLength);
        targetLength += literalLength;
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

  /** Turns copies, in target order, into edits. The target bytes between them become literals. */
  private static final class PatchWriter {
    private final byte[] target;
    private final ByteWriter output;
    private int copyLength;
    private int baseEnd;
    private int targetEnd;

    PatchWriter(byte[] target, int expectedLength) {
      this.target = target;
      output = new ByteWriter(expectedLength + 16).writeByte(DELTA_FORMAT_VERSION);
    }

    void addCopy(int baseOffset, int targetOffset, int length) {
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
  }
}
