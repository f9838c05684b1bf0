package io.headwater.delta;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Iterates over the edits that {@link EditWriter} wrote. The getters describe the current edit. */
public final class EditReader {
  private static final VarHandle LITTLE_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ByteReader reader;
  private final Reordering reordering;
  private int type;
  private int copyLength;
  private long operand;
  private int literalOffset;
  private int literalLength;

  public EditReader(byte[] delta) {
    reader = new ByteReader(delta);
    boolean isPlain = delta.length > 0 && delta[0] == EditWriter.PLAIN_VERSION;
    reader.readFormatVersion(
        "delta", isPlain ? EditWriter.PLAIN_VERSION : EditWriter.FORMAT_VERSION);
    reordering = isPlain ? Reordering.NONE : Reordering.readFrom(reader);
  }

  /** Returns what to do to the base before the first edit. */
  public Reordering getReordering() {
    return reordering;
  }

  /** Returns false after the last edit. */
  public boolean readNextEdit() {
    if (reader.getRemaining() >= Long.BYTES && tryReadShortLiteral()) {
      return true;
    }
    if (reader.getRemaining() == 0) {
      return false;
    }
    int header = reader.readVarintAsInt();
    copyLength = header >>> EditWriter.TYPE_BITS;
    type = header - (copyLength << EditWriter.TYPE_BITS);
    if (type > EditWriter.ADD) {
      throw new MalformedDataException("delta has an edit of unknown type=" + type);
    }
    long signedField = type == EditWriter.REPLACE ? 0 : reader.readSignedVarint();
    literalLength = type == EditWriter.ADD ? 0 : reader.readVarintAsInt();
    literalOffset = reader.skipBytes(literalLength);
    operand = type == EditWriter.REPLACE ? literalLength : signedField;
    return true;
  }

  /**
   * Reads a {@code REPLACE} or {@code SPLICE} whose header has up to two bytes and whose other
   * fields have one. That is nearly every edit of a patch, but which of these forms comes next is
   * unpredictable, so this does not branch on it.
   */
  private boolean tryReadShortLiteral() {
    long bytes = (long) LITTLE_ENDIAN_LONG.get(reader.getBuffer(), reader.getOffset());
    int secondByteBit = (int) (bytes >>> 7) & 1;
    int header = ((int) bytes & 0x7F) | ((int) (bytes >>> 1) & 0x7F80 & -secondByteBit);
    int fields = (int) (bytes >>> (Byte.SIZE << secondByteBit));
    int spliceBit = header & EditWriter.SPLICE;
    int zigzagSkip = fields & 0xFF;
    int length = (fields >>> (Byte.SIZE * spliceBit)) & 0xFF;
    if (((header & (0x4000 | EditWriter.ADD)) | ((zigzagSkip | length) & 0x80)) != 0) {
      return false;
    }
    int fieldBytes = 2 + secondByteBit + spliceBit;
    type = spliceBit;
    copyLength = header >>> EditWriter.TYPE_BITS;
    literalLength = length;
    operand = (long) length + ((((zigzagSkip >>> 1) ^ -(zigzagSkip & 1)) - length) & -spliceBit);
    literalOffset = reader.skipBytes(fieldBytes + length) + fieldBytes;
    return true;
  }

  /** Returns the offset of the next edit in the delta. */
  int getNextOffset() {
    return reader.getOffset();
  }

  /** Makes the edit at {@code offset}, an earlier {@link #getNextOffset}, the next one. */
  void seekEdit(int offset) {
    byte[] delta = reader.getBuffer();
    reader = new ByteReader(delta, offset, delta.length - offset);
  }

  public int getType() {
    return type;
  }

  public int getCopyLength() {
    return copyLength;
  }

  /** Returns the difference of an {@code ADD}, and otherwise the number of base bytes to skip. */
  public long getOperand() {
    return operand;
  }

  /** Returns the offset of the literal in the delta. */
  public int getLiteralOffset() {
    return literalOffset;
  }

  public int getLiteralLength() {
    return literalLength;
  }
}
