package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The start of a partition's state row, which every checkpoint overwrites:
 *
 * <pre>
 * varint                the partition, which no row key names
 * see QueueRange        the queue's range
 * nullable sized bytes  header; absent while the partition is incomplete
 * varint                the first slot group that the partition owns
 * list of varint        the tombstone bytes of each slot group that it owns, in ascending order
 * see HashTreeLog       the number of log rows and the latest leaves
 * 4 bytes               checksum
 * </pre>
 *
 * @param tombstoneBytes one element for each of the {@link Key#SLOT_GROUP_COUNT} slot groups
 */
public record StateRow(
    int partition, QueueRange queueRange, byte @Nullable [] header, List<Long> tombstoneBytes) {
  /** Throws {@link DamagedDataException} if the row is that of another partition. */
  static StateRow readFrom(ByteReader reader, int partition) {
    int storedPartition = reader.readVarintAsInt();
    if (storedPartition != partition) {
      throw new DamagedDataException(
          "the files are those of partition=%d; expected partition=%d"
              .formatted(storedPartition, partition));
    }
    QueueRange queueRange = QueueRange.readFrom(reader);
    byte[] header = reader.readNullable(ByteReader::readSizedBytes);
    int firstSlotGroup = reader.readVarintAsInt();
    List<Long> tombstoneBytes = reader.readList(ByteReader::readVarint);
    if (firstSlotGroup != 0 || tombstoneBytes.size() != Key.SLOT_GROUP_COUNT) {
      throw new DamagedDataException(
          "the state row has %d slot groups from firstSlotGroup=%d; expected %d from 0"
              .formatted(tombstoneBytes.size(), firstSlotGroup, Key.SLOT_GROUP_COUNT));
    }
    return new StateRow(partition, queueRange, header, tombstoneBytes);
  }

  /** Returns a writer to which the caller appends the hash tree's part and the checksum. */
  public ByteWriter beginEncoding() {
    ByteWriter writer = new ByteWriter(512);
    queueRange.writeTo(writer.writeVarint(partition));
    return writer
        .writeNullableBytes(header)
        .writeVarint(0)
        .writeList(tombstoneBytes, (byteCount, output) -> output.writeVarint(byteCount));
  }
}
