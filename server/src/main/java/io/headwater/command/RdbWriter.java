package io.headwater.command;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import org.jspecify.annotations.Nullable;

/** Encodes a record as an uncompressed RDB value. */
final class RdbWriter {
  /** Room for the type, a length and the footer, so that a string's buffer never grows. */
  private static final int RESERVED_BYTES = 16;

  private RdbWriter() {}

  static ByteWriter encodeRecord(@Nullable Key key, byte[] record) {
    ValueType type = ValueType.getTypeOf(record);
    RequestBudget.getCurrent().reserveBytes(record.length);
    ByteWriter output =
        new ByteWriter(record.length + RESERVED_BYTES).writeByte(RdbType.getPlainType(type).code);
    if (type == ValueType.STRING) {
      int offset = Records.getPayloadOffset(record);
      return writeLength(output, record.length - offset)
          .writeBytes(record, offset, record.length - offset);
    }
    var collection = new PackedCollection(type, key, record);
    writeLength(output, collection.getCount());
    for (int index = 0; index < collection.getCount(); index++) {
      writeString(output, collection.getMember(index));
      if (type == ValueType.HASH) {
        writeString(output, collection.getValue(index));
      } else if (type == ValueType.SORTED_SET) {
        output.writeLong(Long.reverseBytes(Double.doubleToLongBits(collection.getScore(index))));
      }
    }
    return output;
  }

  private static void writeString(ByteWriter output, byte[] bytes) {
    writeLength(output, bytes.length).writeBytes(bytes);
  }

  /** The two highest bits select 6, 14 or, after the byte 0x80, 32 big-endian bits. */
  private static ByteWriter writeLength(ByteWriter output, int length) {
    if (length < 1 << 6) {
      return output.writeByte(length);
    }
    return length < 1 << 14
        ? output.writeByte(0x40 | (length >>> 8)).writeByte(length)
        : output.writeByte(0x80).writeInt(length);
  }
}
