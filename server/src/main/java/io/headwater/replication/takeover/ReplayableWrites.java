package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.command.CommandReplay;
import io.headwater.keyspace.ReplayableWrite;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RowRange;
import io.headwater.storage.Table;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * At a source that awaits an offer, the keys that have had only {@link ReplayableWrite}s since it
 * took over. Their values may be older than a sink's, so adoption takes the sink's value and
 * repeats the writes on it. That keeps both. Without its row, such a key wins like any written key.
 *
 * <pre>
 * key    0 (1) | key
 * value  version | optional base metadata | write
 * </pre>
 */
public final class ReplayableWrites {
  private static final RowRange ALL_ROWS = RowRange.matchPrefix(new byte[] {0});

  /**
   * A row of {@link Table#REPLAYABLE_WRITES}.
   *
   * @param version the row is valid while the key has this version
   * @param base the key's metadata without {@code write}
   */
  private record Row(Version version, @Nullable KeyMetadata base, ReplayableWrite write) {}

  private ReplayableWrites() {}

  /** Call this once {@code write} is evaluated. {@code previous} is the metadata before it. */
  public static void recordWrite(
      LeaderContext context, Key key, @Nullable KeyMetadata previous, ReplayableWrite write) {
    if (!PurgedKeys.updateRecording(context)) {
      return;
    }
    Row row = findRow(context, key, previous);
    if (row != null) {
      ReplayableWrite merged = row.write.appendWrite(write);
      if (!merged.equals(row.write) || !row.version.equals(getVersion(context, key))) {
        storeRow(context, key, row.base, merged);
      }
    } else if (previous == null || previous.origin().epoch() != context.state().epoch) {
      storeRow(context, key, previous, write);
    }
  }

  /** Returns the metadata of {@code key} without the writes that adoption would repeat. */
  static @Nullable KeyMetadata findBaseMetadata(LeaderContext context, Key key) {
    KeyMetadata current = context.leader().getKeyMetadata(key);
    Row row = findRow(context, key, current);
    return row == null ? current : row.base;
  }

  /** Writes the adopted {@code record} of {@code key}, after repeating that key's writes on it. */
  static void writeAdoptedRecord(
      LeaderContext context,
      Key key,
      byte @Nullable [] record,
      Version origin,
      boolean transactional) {
    Row row = findRow(context, key, context.leader().getKeyMetadata(key));
    if (row == null) {
      context.leader().writeRecord(key, record, origin, transactional);
      return;
    }
    long timeMillis = context.getClock().getWallTimeMillis();
    // The result replaces a write of this source, so it needs a higher origin than that.
    context
        .leader()
        .writeRecord(
            key,
            CommandReplay.replayWrite(key, record, row.write, timeMillis),
            null,
            transactional);
    Version version = getVersion(context, key);
    KeyState base =
        KeyState.createState(key, version, origin, transactional ? version : Version.ZERO, record);
    storeRow(context, key, base.metadata(), row.write);
  }

  /** Call this when the tombstone of {@code key} is purged, which bounds the table. */
  static void deleteRow(LeaderContext context, Key key) {
    context.leader().changeRow(Table.REPLAYABLE_WRITES, encodeKey(key), null);
  }

  static void deleteAllRows(LeaderContext context) {
    ALL_ROWS.deleteRows(context.leader(), Table.REPLAYABLE_WRITES);
  }

  private static @Nullable Row findRow(
      LeaderContext context, Key key, @Nullable KeyMetadata metadata) {
    if (metadata == null || !context.state().takeover.isOwnEpoch(metadata.origin().epoch())) {
      return null;
    }
    byte[] value = context.leader().findRow(Table.REPLAYABLE_WRITES, encodeKey(key));
    if (value == null) {
      return null;
    }
    var reader = new ByteReader(value);
    var row =
        new Row(
            Version.readFrom(reader),
            reader.readNullable(KeyMetadata::readFrom),
            ReplayableWrite.readFrom(reader));
    return row.version.equals(metadata.version()) ? row : null;
  }

  private static void storeRow(
      LeaderContext context, Key key, @Nullable KeyMetadata base, ReplayableWrite write) {
    if (write.commands() == null) {
      deleteRow(context, key);
      return;
    }
    var value = new ByteWriter();
    getVersion(context, key).writeTo(value);
    write.writeTo(value.writeNullable(base, KeyMetadata::writeTo));
    context.leader().changeRow(Table.REPLAYABLE_WRITES, encodeKey(key), value.toByteArray());
  }

  private static Version getVersion(LeaderContext context, Key key) {
    return Objects.requireNonNull(context.leader().getKeyMetadata(key)).version();
  }

  private static byte[] encodeKey(Key key) {
    return new ByteWriter().writeByte(0).writeBytes(key.getBytes()).toByteArray();
  }
}
