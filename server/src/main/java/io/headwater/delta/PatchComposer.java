package io.headwater.delta;

import io.headwater.binary.ByteWriter;
import java.util.Arrays;

/**
 * Composes a patch with the one that follows it. The earlier patch is usually much longer, so its
 * edits that the later one does not touch are copied in runs, without encoding them again.
 *
 * <p>The <i>intermediate</i> record is the target of the earlier patch and the base of the later.
 */
final class PatchComposer {
  /** A backward seek starts at one of the edits that are this far apart. */
  private static final int EDITS_PER_SEEK_POINT = 32;

  /** An offset in the patch, one in the intermediate record, and one in the base. */
  private static final int SEEK_POINT_FIELDS = 3;

  /** The end of the last copy, which takes the rest of a base of unknown length. */
  private static final int UNBOUNDED = Integer.MAX_VALUE;

  private final byte[] earlier;
  private final EditReader edit;
  private final EditWriter output;
  private int[] seekPoints = new int[4 * SEEK_POINT_FIELDS];
  private int seekPointCount;

  // The current edit of the earlier patch. The last one only copies, and ends at UNBOUNDED.
  private int editIndex;
  private int editOffset;
  private int editBaseStart;
  private int editStart;
  private int editCopyEnd;
  private int editEnd;

  // The output's next edit, which copies the base up to copiedBaseEnd.
  private int copyLength;
  private int copiedBaseEnd;
  private final ByteWriter literal = new ByteWriter();

  private PatchComposer(byte[] earlier, int capacity) {
    this.earlier = earlier;
    edit = new EditReader(earlier);
    output = new EditWriter(capacity);
    readEdit();
  }

  static byte[] composePatches(byte[] earlier, byte[] later) {
    var composer = new PatchComposer(earlier, earlier.length + later.length + Long.BYTES);
    int offset = 0;
    for (var laterEdit = new EditReader(later); laterEdit.readNextEdit(); ) {
      if (laterEdit.getCopyLength() > 0) {
        composer.copyIntermediate(offset, offset + laterEdit.getCopyLength());
      }
      composer.literal.writeBytes(
          later, laterEdit.getLiteralOffset(), laterEdit.getLiteralLength());
      offset += laterEdit.getCopyLength() + (int) laterEdit.getOperand();
    }
    composer.copyIntermediate(offset, UNBOUNDED);
    return composer.output.toByteArray();
  }

  /** Outputs the intermediate record from {@code start} to the greater {@code end}. */
  private void copyIntermediate(int start, int end) {
    seekEdit(start);
    while (true) {
      if (start <= editStart && editCopyEnd > editStart && editEnd < end && !continuesCopy()) {
        copyWholeEdits(end);
      }
      int copyStart = Math.max(start, editStart);
      if (copyStart < editCopyEnd) {
        moveInBase(editBaseStart + copyStart - editStart);
        int length =
            editCopyEnd == UNBOUNDED && end == UNBOUNDED
                ? 0
                : Math.min(end, editCopyEnd) - copyStart;
        copyLength += length;
        copiedBaseEnd += length;
      }
      int literalStart = Math.max(start, editCopyEnd);
      int literalEnd = Math.min(end, editEnd);
      if (literalStart < literalEnd) {
        literal.writeBytes(
            earlier,
            edit.getLiteralOffset() + literalStart - editCopyEnd,
            literalEnd - literalStart);
      }
      if (end <= editEnd) {
        return;
      }
      advanceEdit();
    }
  }

  /** Returns whether the copy of the current edit would extend that of the output's next edit. */
  private boolean continuesCopy() {
    return copyLength > 0 && literal.getLength() == 0 && copiedBaseEnd == editBaseStart;
  }

  /** Outputs the current edit, and the following ones that end before {@code end}. */
  private void copyWholeEdits(int end) {
    moveInBase(editBaseStart);
    int firstOffset = editOffset;
    while (editEnd < end) {
      advanceEdit();
    }
    output.writeEncodedEdits(earlier, firstOffset, editOffset - firstOffset);
    copiedBaseEnd = editBaseStart;
  }

  /** Ends the output's next edit, unless its copy can continue at {@code baseOffset}. */
  private void moveInBase(int baseOffset) {
    if (literal.getLength() > 0 || baseOffset != copiedBaseEnd) {
      output.writeLiteral(
          copyLength, baseOffset - copiedBaseEnd, literal.getBuffer(), 0, literal.getLength());
      literal.clear();
      copyLength = 0;
      copiedBaseEnd = baseOffset;
    }
  }

  /** Moves to the edit that produces the byte at {@code offset} of the intermediate record. */
  private void seekEdit(int offset) {
    int low = 0;
    for (int high = seekPointCount - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (seekPoints[middle * SEEK_POINT_FIELDS + 1] <= offset) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    if (offset < editStart || low * EDITS_PER_SEEK_POINT > editIndex) {
      editIndex = low * EDITS_PER_SEEK_POINT;
      edit.seekEdit(seekPoints[low * SEEK_POINT_FIELDS]);
      editStart = seekPoints[low * SEEK_POINT_FIELDS + 1];
      editBaseStart = seekPoints[low * SEEK_POINT_FIELDS + 2];
      readEdit();
    }
    while (editEnd <= offset) {
      advanceEdit();
    }
  }

  private void advanceEdit() {
    editIndex++;
    editBaseStart += edit.getCopyLength() + (int) edit.getOperand();
    editStart = editEnd;
    readEdit();
  }

  private void readEdit() {
    editOffset = edit.getNextOffset();
    if (editIndex == seekPointCount * EDITS_PER_SEEK_POINT) {
      addSeekPoint();
    }
    boolean found = edit.readNextEdit();
    editCopyEnd = found ? editStart + edit.getCopyLength() : UNBOUNDED;
    editEnd = found ? editCopyEnd + edit.getLiteralLength() : UNBOUNDED;
  }

  private void addSeekPoint() {
    int index = seekPointCount++ * SEEK_POINT_FIELDS;
    if (index == seekPoints.length) {
      seekPoints = Arrays.copyOf(seekPoints, 2 * index);
    }
    seekPoints[index] = editOffset;
    seekPoints[index + 1] = editStart;
    seekPoints[index + 2] = editBaseStart;
  }
}
