package io.headwater.delta;

import io.headwater.binary.ByteWriter;

/**
 * Writes a delta: a format version byte, in version 2 a {@link Reordering} of the base, then edits.
 * Each edit starts with a varint of {@code 4 * copyLength + type}. It copies {@code copyLength}
 * bytes from the cursor in the base, and then:
 *
 * <pre>
 * type     fields                          effect
 * REPLACE  varint length, literal          inserts the literal and skips as many bytes of the base
 * SPLICE   signed varint skip,             inserts the literal and moves the cursor by skip
 *          varint length, literal
 * ADD      signed varint difference        reads 1 to 18 decimal digits at the cursor, and inserts
 *                                          their sum with difference, without leading zeros
 * </pre>
 *
 * <p>After the last edit, the rest of the base is copied. The number that {@code ADD} reads has no
 * leading zeros, no digit follows it, and the next edit copies at least one byte. The target alone
 * therefore determines the length of both numbers, which {@link Patches} relies on.
 */
public final class EditWriter {
  static final int FORMAT_VERSION = 2;

  /** The version of a delta without a reordering. */
  static final int PLAIN_VERSION = 1;

  static final int REPLACE = 0;
  public static final int SPLICE = 1;
  public static final int ADD = 2;
  public static final int TYPE_BITS = 2;

  private static final int DEFAULT_CAPACITY = 128;

  private final ByteWriter output;

  public EditWriter() {
    this(Reordering.NONE);
  }

  EditWriter(int capacity) {
    output = new ByteWriter(capacity).writeByte(PLAIN_VERSION);
  }

  public EditWriter(Reordering reordering) {
    output = new ByteWriter(DEFAULT_CAPACITY);
    if (reordering.permutations().isEmpty()) {
      output.writeByte(PLAIN_VERSION);
    } else {
      reordering.writeTo(output.writeByte(FORMAT_VERSION));
    }
  }

  /** Writes a {@code REPLACE} or a {@code SPLICE} of {@code length} bytes of {@code source}. */
  public void writeLiteral(int copyLength, long skip, byte[] source, int offset, int length) {
    output.writeVarint((long) copyLength << TYPE_BITS | (skip == length ? REPLACE : SPLICE));
    if (skip != length) {
      output.writeSignedVarint(skip);
    }
    output.writeVarint(length).writeBytes(source, offset, length);
  }

  /** Copies {@code length} bytes that hold whole edits of {@code delta}. */
  void writeEncodedEdits(byte[] delta, int offset, int length) {
    output.writeBytes(delta, offset, length);
  }

  public void writeAddition(int copyLength, long difference) {
    output.writeVarint((long) copyLength << TYPE_BITS | ADD).writeSignedVarint(difference);
  }

  public int getLength() {
    return output.getLength();
  }

  public byte[] toByteArray() {
    // After a large last literal the buffer has the exact size, and a later write would replace it.
    return output.getLength() == output.getBuffer().length
        ? output.getBuffer()
        : output.toByteArray();
  }
}
