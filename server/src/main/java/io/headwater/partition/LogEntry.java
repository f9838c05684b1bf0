package io.headwater.partition;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.storage.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a partition's Raft entry. The format is one version byte and then the components.
 *
 * @param state the state after the entry
 * @param replicationState the new replication state, or null if it is unchanged
 * @param queued whether {@code changes} also become a row of the real-time queue
 * @param changes see {@link Change#encodeChanges}
 */
record LogEntry(
    PartitionState state,
    byte @Nullable [] replicationState,
    List<RowChange> rows,
    boolean queued,
    byte[] changes) {
  private static final int FORMAT_VERSION = 1;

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
        reader.readSizedBytes());
  }

  byte[] encodeEntry() {
    ByteWriter writer = new ByteWriter(changes.length + 256).writeByte(FORMAT_VERSION);
    state.writeTo(writer);
    writer.writeNullableBytes(replicationState).writeList(rows, RowChange::writeTo);
    return writer.writeBoolean(queued).writeSizedBytes(changes).toByteArray();
  }

  List<Change> decodeChanges() {
    return Change.decodeChanges(new ByteReader(changes), state.position().epoch());
  }
}
