package io.headwater.workload;

/**
 * Writes the Protocol Buffers wire format: zigzag varints, length-prefixed strings and nested
 * messages, arrays as repeated fields, and identifiers as raw bytes. A number that grows by a byte
 * also changes the length prefix of every enclosing message.
 */
final class BinaryDocumentWriter extends DocumentWriter {
  private static final int WIRE_TYPE_VARINT = 0;
  private static final int WIRE_TYPE_LENGTH_PREFIXED = 2;

  /** For each open container: an object's start offset, or an array's field number. */
  private final int[] containers = new int[MAX_DEPTH];

  private int depth;
  private int stringStart;

  @Override
  void beginObject(Field field) {
    if (depth > 0) {
      appendTag(field, WIRE_TYPE_LENGTH_PREFIXED);
    }
    containers[depth++] = output.getLength();
  }

  @Override
  void endObject() {
    if (--depth > 0) {
      output.insertLengthPrefix(containers[depth]);
    }
  }

  @Override
  void beginArray(Field field) {
    containers[depth++] = field.number();
  }

  @Override
  void endArray() {
    depth--;
  }

  @Override
  void beginString(Field field) {
    appendTag(field, WIRE_TYPE_LENGTH_PREFIXED);
    stringStart = output.getLength();
  }

  @Override
  void endString() {
    output.insertLengthPrefix(stringStart);
  }

  @Override
  void writeNumber(Field field, long number) {
    appendTag(field, WIRE_TYPE_VARINT);
    output.appendVarint((number << 1) ^ (number >> 63));
  }

  @Override
  void writeBoolean(Field field, boolean value) {
    appendTag(field, WIRE_TYPE_VARINT);
    output.appendVarint(value ? 1 : 0);
  }

  @Override
  void writeIdentifier(Field field, long bits, int byteCount) {
    beginString(field);
    output.appendBigEndian(bits, byteCount);
    endString();
  }

  @Override
  void appendUuid(long high, long low) {
    output.appendBigEndian((high & ~0xF000L) | 0x4000L, Long.BYTES);
    output.appendBigEndian(0x8000 | (low >>> 50), 2);
    output.appendBigEndian(low, 6);
  }

  private void appendTag(Field field, int wireType) {
    long number = field.isUnnamed() ? containers[depth - 1] : field.number();
    output.appendVarint((number << 3) | wireType);
  }
}
