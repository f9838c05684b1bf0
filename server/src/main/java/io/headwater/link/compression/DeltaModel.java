package io.headwater.link.compression;

import io.headwater.binary.MalformedDataException;
import io.headwater.delta.Bytes;
import io.headwater.delta.EditReader;
import io.headwater.delta.EditWriter;
import io.headwater.record.Records;
import java.util.Arrays;

/**
 * Codes the edits of a delta. The base is unknown here, so the lengths of the preceding copies and
 * the offset in the base stand in for the name of the changed field.
 */
final class DeltaModel {
  private static final byte[] EMPTY_DELTA = new EditWriter().toByteArray();
  private static final int END = 3;
  private static final int MODELLED_DIFFERENCE_BITS = 3;
  private static final int MODELLED_SKIP_BITS = 7;
  private static final int MAX_CONTEXT_COPY_BYTES = 80;
  private static final int REGION_BITS = 8;

  /** The offset in the base predicts this many first edits; later ones follow their predecessor. */
  private static final int EARLY_EDIT_COUNT = 8;

  private static final int SKIP_WEIGHTS = SequenceModel.WEIGHT_SET_COUNT;

  // Contexts that separate the fields of an edit.
  private static final int TYPE_CONTEXT = 0x100;
  private static final int COPY_CONTEXT = 0x200;
  private static final int DIFFERENCE_CONTEXT = 0x300;
  private static final int SKIP_CONTEXT = 0x400;

  private final RangeCoder coder;
  private final DirectModel direct;
  private final MixingModel mixing;
  private final ContentModel content;
  private final ReorderingModel reorderings;

  /** The approximate position of the cursor. */
  private int baseOffset;

  /** The copy length and the type of the last edit. */
  private int lastEdit;

  /** The size of the last edit's change and its type, in 8 bits. */
  private int lastShape;

  DeltaModel(RangeCoder coder, DirectModel direct, MixingModel mixing, ContentModel content) {
    this.direct = direct;
    this.coder = coder;
    this.mixing = mixing;
    this.content = content;
    reorderings = new ReorderingModel(coder, direct);
  }

  /** Returns whether {@link #codeDelta} reproduces {@code payload} exactly. */
  static boolean canModel(byte[] payload) {
    if (payload.length > ContentModel.MAX_MODELLED_BYTES) {
      return false;
    }
    try {
      EditReader edit = new EditReader(payload);
      EditWriter writer = new EditWriter(edit.getReordering());
      while (edit.readNextEdit()) {
        if (edit.getCopyLength() > Records.MAX_RECORD_BYTES) {
          return false;
        } else if (edit.getType() == EditWriter.ADD) {
          writer.writeAddition(edit.getCopyLength(), edit.getOperand());
        } else {
          writer.writeLiteral(
              edit.getCopyLength(),
              edit.getOperand(),
              payload,
              edit.getLiteralOffset(),
              edit.getLiteralLength());
        }
      }
      return Arrays.equals(writer.toByteArray(), payload);
    } catch (MalformedDataException exception) {
      return false;
    }
  }

  /** Codes {@code delta}, for which {@link #canModel} is true. */
  byte[] codeDelta(int context, byte[] delta) {
    EditReader edit = new EditReader(coder.isDecoding() ? EMPTY_DELTA : delta);
    EditWriter writer = new EditWriter(reorderings.codeReordering(context, edit.getReordering()));
    baseOffset = 0;
    lastEdit = 0;
    lastShape = context & 0xFF;
    for (int index = 0; ; index++) {
      int stage = lastShape << 2 | Math.min(index, 3);
      int editContext =
          index < EARLY_EDIT_COUNT
              ? Bytes.computeHash(baseOffset >> REGION_BITS, stage)
              : Bytes.computeHash(~lastEdit, lastShape);
      int nextType = edit.readNextEdit() ? edit.getType() : END;
      int type = direct.codeSymbol(editContext + TYPE_CONTEXT, nextType);
      if (type >= END) {
        return coder.isDecoding() ? writer.toByteArray() : delta;
      }
      int copyContext = editContext + COPY_CONTEXT + type;
      int copyLength =
          direct.codeLength(copyContext, Records.MAX_RECORD_BYTES, edit.getCopyLength());
      baseOffset += copyLength;
      lastEdit = copyLength << EditWriter.TYPE_BITS | type;
      int size =
          type == EditWriter.ADD
              ? codeAddition(stage, copyLength, edit, writer)
              : codeLiteral(type, copyLength, delta, edit, writer);
      lastShape = size << EditWriter.TYPE_BITS | type;
      ContentModel.checkModelledLength(writer.getLength());
    }
  }

  /** Returns the sign and the order of magnitude of the difference, in 6 bits. */
  private int codeAddition(int stage, int copyLength, EditReader edit, EditWriter writer) {
    int shortCopy = Math.min(copyLength, MAX_CONTEXT_COPY_BYTES);
    int context = Bytes.computeHash(DIFFERENCE_CONTEXT + shortCopy, stage);
    long difference =
        direct.codeSignedInteger(context, MODELLED_DIFFERENCE_BITS, edit.getOperand());
    writer.writeAddition(copyLength, difference);
    return Bytes.countBits(Math.abs(difference)) / 3 + (difference < 0 ? 32 : 0);
  }

  /** Returns the order of magnitude of the literal's length, in 6 bits. */
  private int codeLiteral(
      int type, int copyLength, byte[] delta, EditReader edit, EditWriter writer) {
    int start = edit.getLiteralOffset();
    byte[] literal = Arrays.copyOfRange(delta, start, start + edit.getLiteralLength());
    int shortCopy = Math.min(copyLength, MAX_CONTEXT_COPY_BYTES);
    int context = Bytes.computeHash(SKIP_CONTEXT + type, shortCopy << Byte.SIZE | lastShape);
    literal = content.codeBytes(context, true, literal);
    int length = literal.length;
    long skip = length;
    if (type == EditWriter.SPLICE) {
      mixing.setContexts(
          SKIP_WEIGHTS, length, Bytes.computeHash(lastEdit, length), context + Math.min(length, 1));
      skip = mixing.codeSignedInteger(SKIP_CONTEXT, MODELLED_SKIP_BITS, edit.getOperand());
    }
    writer.writeLiteral(copyLength, skip, literal, 0, length);
    baseOffset += (int) skip;
    return Bytes.countBits(length);
  }
}
