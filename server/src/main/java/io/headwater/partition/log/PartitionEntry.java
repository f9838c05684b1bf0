package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.KeyMetadata;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.Table;
import io.headwater.storage.migration.LegacyRowKeys;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a partition's Raft entry. The format is one version byte and then the components.
 *
 * @param state the state after the entry
 * @param replicationState null if it is unchanged
 * @param queued whether {@code changes} also become a row of the real-time queue
 * @param changes see {@link Change#encodeChanges}
 * @param writes a {@link LoggedWrite} for each change, if {@code hasLoggedWrites}
 * @param hasLoggedWrites not encoded, and false in versions 2 and 3. Their {@code writes} hold, for
 *     each change without a delta, the nullable metadata that it replaces.
 * @param restoredCopyId see {@code EntryBuilder.installRestoredCopy}; 0, which is not encoded, in
 *     other entries
 */
public record PartitionEntry(
    PartitionState state,
    @Nullable ReplicationStateChange replicationState,
    List<RowChange> rows,
    boolean queued,
    byte[] changes,
    byte[] writes,
    boolean hasLoggedWrites,
    long restoredCopyId) {
  private static final int FORMAT_VERSION = 4;

  /** Version 3 only adds flags, tables and optional components. */
  private static final int OLDEST_READ_VERSION = 2;

  /**
   * A change of a table.
   *
   * @param argument the value for {@code PUT}, the exclusive end key for {@code DELETE_RANGE}, and
   *     otherwise empty
   */
  public record RowChange(Table table, byte[] key, Kind kind, byte[] argument) {
    /** The ordinal is part of the log format. */
    public enum Kind {
      DELETE,
      PUT,
      DELETE_RANGE
    }

    private static RowChange readFrom(ByteReader reader, int entryVersion) {
      Table table = reader.readEnum(Table.values());
      byte[] key = reader.readSizedBytes();
      Kind kind = reader.readEnum(Kind.values());
      if (entryVersion < 4 && table == Table.STAGED_CHANGES && kind != Kind.DELETE_RANGE) {
        // Earlier releases deleted ranges of this table only as a whole.
        key = LegacyRowKeys.convertStagedKey(key);
      }
      return new RowChange(
          table, key, kind, kind == Kind.DELETE ? new byte[0] : reader.readSizedBytes());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeEnum(table).writeSizedBytes(key).writeEnum(kind);
      if (kind != Kind.DELETE) {
        writer.writeSizedBytes(argument);
      }
    }

    public void addToBatch(StoreBatch batch) {
      if (table == Table.CHANGE_INDEX) {
        return;
      }
      switch (kind) {
        case DELETE -> batch.deleteRow(table, key);
        case PUT -> batch.putRow(table, key, argument);
        case DELETE_RANGE -> batch.deleteRows(table, key, argument);
      }
    }
  }

  public static PartitionEntry decodeEntry(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    int version =
        reader.readFormatVersion("partition log entry", OLDEST_READ_VERSION, FORMAT_VERSION);
    return new PartitionEntry(
        PartitionState.readFrom(reader),
        ReplicationStateChange.readNullable(reader),
        reader.readList(input -> RowChange.readFrom(input, version)),
        reader.readBoolean(),
        reader.readSizedBytes(),
        version == FORMAT_VERSION ? reader.readSizedBytes() : readReplacedMetadata(reader),
        version == FORMAT_VERSION,
        reader.getRemaining() > 0 ? reader.readLong() : 0);
  }

  private static byte[] readReplacedMetadata(ByteReader reader) {
    int count = reader.readVarintAsInt();
    int startOffset = reader.getOffset();
    for (int index = 0; index < count; index++) {
      var _ = reader.readNullable(KeyMetadata::readFrom);
    }
    return Arrays.copyOfRange(reader.getBuffer(), startOffset, reader.getOffset());
  }

  /** Encodes an entry that {@link #hasLoggedWrites}. */
  public byte[] encodeEntry() {
    int capacity =
        ByteWriter.countBufferedBytes(changes) + ByteWriter.countBufferedBytes(writes) + 256;
    for (RowChange row : rows) {
      capacity += row.key.length + ByteWriter.countBufferedBytes(row.argument) + 32;
    }
    ByteWriter writer = ByteWriter.createGathering(capacity).writeByte(FORMAT_VERSION);
    state.writeTo(writer);
    ReplicationStateChange.writeNullable(replicationState, writer)
        .writeList(rows, RowChange::writeTo);
    writer.writeBoolean(queued).writeSizedBytes(changes);
    writer.writeSizedBytes(writes);
    if (restoredCopyId != 0) {
      writer.writeLong(restoredCopyId);
    }
    return writer.toByteArray();
  }

  public List<Change> decodeChanges() {
    return Change.decodeChanges(new ByteReader(changes), state.position().epoch());
  }
}
