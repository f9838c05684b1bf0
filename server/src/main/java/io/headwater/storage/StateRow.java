package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The start of a partition's state row, which every checkpoint overwrites:
 *
 * <pre>
 * see QueueRange        the queue's range
 * nullable sized bytes  header; absent while the partition is incomplete
 * varint                tombstone bytes
 * see HashTreeLog       the number of log rows and the latest leaves
 * 4 bytes               checksum
 * </pre>
 */
record StateRow(QueueRange queueRange, byte @Nullable [] header, long tombstoneBytes) {
  static StateRow readFrom(ByteReader reader) {
    return new StateRow(
        QueueRange.readFrom(reader),
        reader.readNullable(ByteReader::readSizedBytes),
        reader.readVarint());
  }

  /** Returns a writer to which the caller appends the hash tree's part and the checksum. */
  ByteWriter beginEncoding() {
    ByteWriter writer = new ByteWriter(512);
    queueRange.writeTo(writer);
    return writer.writeNullableBytes(header).writeVarint(tombstoneBytes);
  }
}
