package io.headwater.partition;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.KeyMetadata;
import io.headwater.storage.StoreBatch;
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
 * @param restoredCopyId see {@link Leader#installRestoredCopy}; 0, which is not encoded, in other
 *     entries
 */
record LogEntry(
    PartitionState state,
    byte @Nullable [] replicationState,
    List<RowChange> rows,
    boolean queued,
    byte[] changes,
    List<Optional<KeyMetadata>> replacedMetadata,
    long restoredCopyId) {
  private static final int FORMAT_VERSION = 3;

  /**
   * Version 3 only adds flags and an optional component, so every entry of version 2 is one of
   * version 3.
   */
  private static final int OLDEST_READ_VERSION = 2;

  /**
   * A change of a table.
   *
   * @param argument the value for {@code PUT}, the exclusive end key for {@code DELETE_RANGE}, and
   *     otherwise empty
   */
  record RowChange(Table table, byte[] key, Kind kind, byte[] argument) {
    /** The ordinal is part of the log format. */
    enum Kind {
      DELETE,
      PUT,
      DELETE_RANGE
    }

    private static RowChange readFrom(ByteReader reader) {
      Table table = reader.readEnum(Table.values());
      byte[] key = reader.readSizedBytes();
      Kind kind = reader.readEnum(Kind.values());
      return new RowChange(
          table, key, kind, kind == Kind.DELETE ? new byte[0] : reader.readSizedBytes());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeEnum(table).writeSizedBytes(key).writeEnum(kind);
      if (kind != Kind.DELETE) {
        writer.writeSizedBytes(argument);
      }
    }

    void addToBatch(StoreBatch batch) {
      switch (kind) {
        case DELETE -> batch.deleteRow(table, key);
        case PUT -> batch.putRow(table, key, argument);
        case DELETE_RANGE -> batch.deleteRows(table, key, argument);
      }
    }
  }

  static LogEntry decodeEntry(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    reader.readFormatVersion("partition log entry", OLDEST_READ_VERSION, FORMAT_VERSION);
    return new LogEntry(
        PartitionState.readFrom(reader),
        reader.readBoolean() ? reader.readSizedBytes() : null,
        reader.readList(RowChange::readFrom),
        reader.readBoolean(),
        reader.readSizedBytes(),
        reader.readList(input -> Optional.ofNullable(input.readNullable(KeyMetadata::readFrom))),
        reader.getRemaining() > 0 ? reader.readLong() : 0);
  }

  byte[] encodeEntry() {
    int capacity = ByteWriter.countBufferedBytes(changes) + 256;
    for (RowChange row : rows) {
      capacity += row.key.length + ByteWriter.countBufferedBytes(row.argument) + 32;
    }
    ByteWriter writer = ByteWriter.createGathering(capacity).writeByte(FORMAT_VERSION);
    state.writeTo(writer);
    writer.writeNullableBytes(replicationState).writeList(rows, RowChange::writeTo);
    writer.writeBoolean(queued).writeSizedBytes(changes);
    writer.writeList(
        replacedMetadata,
        (metadata, output) -> output.writeNullable(metadata.orElse(null), KeyMetadata::writeTo));
    if (restoredCopyId != 0) {
      writer.writeLong(restoredCopyId);
    }
    return writer.toByteArray();
  }

  List<Change> decodeChanges() {
    return Change.decodeChanges(new ByteReader(changes), state.position().epoch());
  }
}
