package io.headwater.command;

import io.headwater.binary.ByteWriter;
import io.headwater.collection.CollectionView;
import io.headwater.collection.ValueType;
import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import java.util.function.Function;

/** Encodes a record as an uncompressed RDB value. */
final class RdbWriter {
  /** Room for the type, a length and the footer, so that a string's buffer never grows. */
  private static final int RESERVED_BYTES = 16;

  private RdbWriter() {}

  /** {@code opener} returns the collection that has {@code record}. */
  static ByteWriter encodeRecord(byte[] record, Function<ValueType, CollectionView> opener) {
    ValueType type = ValueType.getTypeOf(record);
    if (type == ValueType.STRING) {
      int offset = Records.getPayloadOffset(record);
      return writeLength(startValue(type, record.length), record.length - offset)
          .writeBytes(record, offset, record.length - offset);
    }
    CollectionView collection = opener.apply(type);
    ByteWriter output =
        writeLength(startValue(type, collection.getByteCount()), collection.getCount());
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

  private static ByteWriter startValue(ValueType type, long byteCount) {
    ReplyWriter.requireReplySize(byteCount);
    RequestBudget.getCurrent().reserveBytes(byteCount);
    return new ByteWriter((int) byteCount + RESERVED_BYTES)
        .writeByte(RdbType.getPlainType(type).code);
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
