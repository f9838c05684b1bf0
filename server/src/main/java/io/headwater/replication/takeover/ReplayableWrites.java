package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.command.CommandReplay;
import io.headwater.keyspace.ReplayableWrite;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.MissedRemovals;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RowRange;
import io.headwater.storage.Table;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * At a source that awaits an offer, the keys that have had only {@link ReplayableWrite}s since it
 * took over. Their values may be older than a sink's, so adoption takes the sink's value and
 * repeats the writes on it. A write that changes no byte gives its key no new origin, so without
 * its row the sink's value wins.
 *
 * <pre>
 * key    0 (1) | 0 (1) | key, for a key with a record or a tombstone
 *        0 (1) | 1 (1) | low bits of the key hash (2), for any other key; that bounds the table
 * value  key hash (8) | epoch (8) | version | optional base metadata | write
 * </pre>
 */
public final class ReplayableWrites {
  private static final RowRange ALL_ROWS = RowRange.matchPrefix(new byte[] {0});

  /**
   * A row of {@link Table#REPLAYABLE_WRITES}.
   *
   * @param epoch the epoch of the first of the writes
   * @param version the row is valid while the key has this version; zero for no metadata
   * @param base the key's metadata without {@code write}
   */
  private record Row(
      long epoch, Version version, @Nullable KeyMetadata base, ReplayableWrite write) {}

  private ReplayableWrites() {}

  /** Call this once {@code write} is evaluated. {@code previous} is the metadata before it. */
  public static void recordWrite(
      LeaderContext context, Key key, @Nullable KeyMetadata previous, ReplayableWrite write) {
    if (!PurgedKeys.updateRecording(context)) {
      return;
    }
    long epoch = context.state().epoch;
    Version version = getVersion(context.leader().getKeyMetadata(key));
    Row row = findRow(context, key, previous);
    if (row != null) {
      var merged = new Row(row.epoch, version, row.base, row.write.appendWrite(write));
      if (!merged.equals(row)) {
        storeRow(context, key, merged);
      }
    } else if (previous == null || previous.origin().epoch() != epoch) {
      storeRow(context, key, new Row(epoch, version, previous, write));
    }
  }

  /** Returns the metadata of {@code key} without the writes that adoption would repeat. */
  static @Nullable KeyMetadata findBaseMetadata(LeaderContext context, Key key) {
    KeyMetadata current = context.leader().getKeyMetadata(key);
    Row row = findRow(context, key, current);
    return row == null ? current : row.base;
  }

  /** Returns whether adopting the change from {@code origin} may undo a write of {@code key}. */
  static boolean hasUnrepeatableWrite(LeaderContext context, Key key, Version origin) {
    if (context.state().takeover.purgedKeysStart == null) {
      return false;
    }
    Row row = findRow(context, key, context.leader().getKeyMetadata(key));
    return row == null
        ? MissedRemovals.mayContainKey(context, key)
        : row.write.commands() == null || origin.epoch() > row.epoch;
  }

  /**
   * Writes the adopted {@code record} of {@code key}, after repeating that key's writes on it.
   *
   * @return whether a repeated command has changed its value
   */
  static boolean writeAdoptedRecord(
      LeaderContext context,
      Key key,
      byte @Nullable [] record,
      Version origin,
      boolean transactional) {
    KeyMetadata current = context.leader().getKeyMetadata(key);
    Row row = findRow(context, key, current);
    if (row == null) {
      context.leader().writeRecord(key, record, origin, transactional);
      return false;
    }
    // A change of a higher epoch may be newer than the writes.
    boolean repeats = origin.epoch() <= row.epoch;
    byte[] renewed = repeats ? CommandReplay.replayExpiry(record, row.write) : record;
    byte[] result =
        repeats
            ? CommandReplay.replayWrite(
                key, record, row.write, context.getClock().getWallTimeMillis())
            : record;
    // The result must not get a lower origin than a state that this source has shown.
    boolean ownWrite =
        !Arrays.equals(result, record) || (current != null && current.origin().isAfter(origin));
    context.leader().writeRecord(key, result, ownWrite ? null : origin, transactional);
    Version version = Objects.requireNonNull(context.leader().getKeyMetadata(key)).version();
    KeyState base =
        KeyState.createState(key, version, origin, transactional ? version : Version.ZERO, record);
    storeRow(context, key, new Row(row.epoch, version, base.metadata(), row.write));
    return !Arrays.equals(result, renewed);
  }

  /** Call this when the tombstone of {@code key} is purged, which bounds the table. */
  static void deleteRow(LeaderContext context, Key key) {
    context.leader().changeRow(Table.REPLAYABLE_WRITES, encodeKey(key, true), null);
  }

  static void deleteAllRows(LeaderContext context) {
    ALL_ROWS.deleteRows(context.leader(), Table.REPLAYABLE_WRITES);
  }

  private static @Nullable Row findRow(
      LeaderContext context, Key key, @Nullable KeyMetadata metadata) {
    if (context.state().takeover.purgedKeysStart == null) {
      return null;
    }
    byte[] value =
        context.leader().findRow(Table.REPLAYABLE_WRITES, encodeKey(key, metadata != null));
    if (value == null) {
      return null;
    }
    var reader = new ByteReader(value);
    long keyHash = reader.readLong();
    var row =
        new Row(
            reader.readLong(),
            Version.readFrom(reader),
            reader.readNullable(KeyMetadata::readFrom),
            ReplayableWrite.readFrom(reader));
    boolean valid =
        keyHash == key.getHash()
            && context.state().takeover.isOwnEpoch(row.epoch)
            && row.version.equals(getVersion(metadata));
    return valid ? row : null;
  }

  private static void storeRow(LeaderContext context, Key key, Row row) {
    ByteWriter value = new ByteWriter().writeLong(key.getHash()).writeLong(row.epoch);
    row.version.writeTo(value);
    row.write.writeTo(value.writeNullable(row.base, KeyMetadata::writeTo));
    byte[] rowKey = encodeKey(key, !row.version.equals(Version.ZERO));
    context.leader().changeRow(Table.REPLAYABLE_WRITES, rowKey, value.toByteArray());
  }

  private static Version getVersion(@Nullable KeyMetadata metadata) {
    return metadata == null ? Version.ZERO : metadata.version();
  }

  private static byte[] encodeKey(Key key, boolean hasMetadata) {
    return hasMetadata
        ? new ByteWriter().writeByte(0).writeByte(0).writeBytes(key.getBytes()).toByteArray()
        : new byte[] {0, 1, (byte) (key.getHash() >>> Byte.SIZE), (byte) key.getHash()};
  }
}
