package io.headwater.partition;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.KeyMetadata;
import io.headwater.storage.Table;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a partition's Raft entry. The format is one version byte and then the components.
 *
 * @param state the state after the entry
 * @param replicationState the new replication state, or null if it is unchanged
 * @param queued whether {@code changes} also become a row of the real-time queue
 * @param changes see {@link Change#encodeChanges}
 * @param replacedMetadata for each change without a delta, what its key held before, so that a
 *     follower applies it without a read.
 */
record LogEntry(
    PartitionState state,
    byte @Nullable [] replicationState,
    List<RowChange> rows,
    boolean queued,
    byte[] changes,
    List<Optional<KeyMetadata>> replacedMetadata) {
  private static final int FORMAT_VERSION = 2;

  /** Puts a table row or, if {@code value} is null, deletes it. */
  record RowChange(Table table, byte[] key, byte @Nullable [] value) {
    private static RowChange readFrom(ByteReader reader) {
      return new RowChange(
          reader.readEnum(Table.values()),
          reader.readSizedBytes(),
          reader.readBoolean() ? reader.readSizedBytes() : null);
    }

    private void writeTo(ByteWriter writer) {
      writer.writeEnum(table).writeSizedBytes(key).writeNullableBytes(value);
    }
  }

  static LogEntry decodeEntry(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    reader.readFormatVersion("partition log entry", FORMAT_VERSION);
    return new LogEntry(
        PartitionState.readFrom(reader),
        reader.readBoolean() ? reader.readSizedBytes() : null,
        reader.readList(RowChange::readFrom),
        reader.readBoolean(),
        reader.readSizedBytes(),
        reader.readList(input -> Optional.ofNullable(input.readNullable(KeyMetadata::readFrom))));
  }

  byte[] encodeEntry() {
    ByteWriter writer = new ByteWriter(changes.length + 256).writeByte(FORMAT_VERSION);
    state.writeTo(writer);
    writer.writeNullableBytes(replicationState).writeList(rows, RowChange::writeTo);
    writer.writeBoolean(queued).writeSizedBytes(changes);
    writer.writeList(
        replacedMetadata,
        (metadata, output) -> output.writeNullable(metadata.orElse(null), KeyMetadata::writeTo));
    return writer.toByteArray();
  }

  List<Change> decodeChanges() {
    return Change.decodeChanges(new ByteReader(changes), state.position().epoch());
  }
}
