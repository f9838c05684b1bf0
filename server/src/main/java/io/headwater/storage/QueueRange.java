package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import java.util.Arrays;

/**
 * The row keys from {@code start}, inclusive, to {@code end}, exclusive, that hold a partition's
 * queue. A read past the end needs no engine call, and no read visits trimmed rows.
 */
public record QueueRange(byte[] start, byte[] end) {
  public static final QueueRange EMPTY =
      new QueueRange(
          Table.QUEUE.getSection().getStartKey(), Table.QUEUE.getSection().getStartKey());

  static QueueRange readFrom(ByteReader reader) {
    return new QueueRange(reader.readSizedBytes(), reader.readSizedBytes());
  }

  void writeTo(ByteWriter writer) {
    writer.writeSizedBytes(start).writeSizedBytes(end);
  }

  public QueueRange includeRow(byte[] rowKey) {
    return new QueueRange(
        Arrays.compareUnsigned(rowKey, start) < 0 ? rowKey : start,
        Arrays.compareUnsigned(rowKey, end) < 0 ? end : RowKeys.getSuccessor(rowKey));
  }

  QueueRange trimRowsBefore(byte[] endKey) {
    byte[] nextStart = Arrays.compareUnsigned(endKey, end) < 0 ? endKey : end;
    return Arrays.compareUnsigned(nextStart, start) > 0 ? new QueueRange(nextStart, end) : this;
  }
}
