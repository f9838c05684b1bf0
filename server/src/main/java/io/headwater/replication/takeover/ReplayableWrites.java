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
import io.headwater.replication.state.EvidenceState;
import io.headwater.replication.state.LeaderContext;
import io.headwater.storage.Table;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * While an offer is awaited, the keys that have had only {@link ReplayableWrite}s since a takeover.
 * Their values may be older than a sink's, so adoption takes the sink's value and repeats the
 * writes on it. The rows are {@link AdoptionEvidence}; the key of one is a zero byte and the
 * written key.
 */
public final class ReplayableWrites {
  private static final long MAX_ABSENT_KEY_BYTES = 32 << 20;

  /**
   * A row of {@link Table#REPLAYABLE_WRITES}.
   *
   * @param start the source's position after the first of the writes
   * @param end its position after the last one
   * @param base the key's metadata without {@code write}
   * @param firstBase the same before any adoption
   */
  private record Row(
      Version start,
      Version end,
      @Nullable KeyMetadata base,
      @Nullable KeyMetadata firstBase,
      ReplayableWrite write) {
    static Row readFrom(ByteReader reader) {
      return new Row(
          Version.readFrom(reader),
          Version.readFrom(reader),
          reader.readNullable(KeyMetadata::readFrom),
          reader.readNullable(KeyMetadata::readFrom),
          ReplayableWrite.readFrom(reader));
    }

    byte[] encodeRow() {
      var writer = new ByteWriter();
      start.writeTo(writer);
      end.writeTo(writer);
      write.writeTo(
          writer
              .writeNullable(base, KeyMetadata::writeTo)
              .writeNullable(firstBase, KeyMetadata::writeTo));
      return writer.toByteArray();
    }

    /**
     * Returns whether {@code current} results from the writes. A sink can lack the last of them.
     */
    boolean hasProduced(@Nullable KeyMetadata current) {
      return current != null
          && base != null
          && !current.origin().equals(Version.ZERO)
          && !Version.max(start, base.version()).isAfter(current.version())
          && !current.version().isAfter(end);
    }

    /** Returns whether no other write has followed, if the key has {@code current}. */
    boolean isCurrent(@Nullable KeyMetadata current) {
      if (current != null && !current.isTombstone()) {
        return hasProduced(current) || (base != null && base.version().equals(current.version()));
      }
      // Sites can hold different tombstones of one absent key, or none.
      boolean deletedLater =
          current != null
              && !current.origin().equals(Version.ZERO)
              && current.version().isAfter(end);
      return hasProduced(current) || (isAbsent(base) && !deletedLater);
    }

    /** Returns whether the change from {@code origin} is older than all of the writes. */
    boolean followsChange(Version origin) {
      return origin.epoch() < start.epoch();
    }
  }

  private ReplayableWrites() {}

  /** Call this once {@code write} is evaluated. {@code previous} is the metadata before it. */
  public static void recordWrite(
      LeaderContext context, Key key, @Nullable KeyMetadata previous, ReplayableWrite write) {
    if (!AdoptionEvidence.updateRecording(context)) {
      return;
    }
    Version position = context.leader().getState().position();
    Row row = findCurrentRow(context, key, previous);
    if (row == null && previous != null && previous.origin().epoch() == position.epoch()) {
      return;
    }
    byte[] value =
        row == null
            ? new Row(position, position, previous, previous, write).encodeRow()
            : new Row(row.start, position, row.base, row.firstBase, row.write.appendWrite(write))
                .encodeRow();
    if (isAbsent(previous)) {
      EvidenceState evidence = context.state().evidence;
      int addedBytes =
          value.length + (row == null ? key.getBytes().length : -row.encodeRow().length);
      if (addedBytes > 0 && evidence.absentKeyBytes >= MAX_ABSENT_KEY_BYTES) {
        AdoptionEvidence.setBounds(context, evidence.bounds.withUnrecordedWrite(position.epoch()));
        return;
      }
      evidence.absentKeyBytes += addedBytes;
    }
    AdoptionEvidence.putRow(context, Table.REPLAYABLE_WRITES, encodeKey(key), value);
  }

  /** Returns the metadata of the key of {@code change} without the writes that it may lack. */
  static @Nullable KeyMetadata findBaseMetadata(LeaderContext context, OfferedChange change) {
    KeyMetadata current = context.leader().getKeyMetadata(change.key());
    Row row = findMissingWrites(context, change);
    return row != null && row.hasProduced(current) ? row.base : current;
  }

  /** Returns whether adopting {@code change} with {@code origin} may undo a write of its key. */
  static boolean hasUnrepeatableWrite(LeaderContext context, OfferedChange change, Version origin) {
    if (context.state().evidence.bounds.unrecordedWriteEpoch() > origin.epoch()
        && isAbsent(context.leader().getKeyMetadata(change.key()))) {
      return true;
    }
    Row row = findMissingWrites(context, change);
    return row == null
        ? context.state().takeover.hasMissedRemoval()
            && MissedRemovals.mayContainKey(context, change.key())
        : row.write.commands() == null || !row.followsChange(origin);
  }

  /**
   * Writes the record of the adopted {@code change}, after repeating its key's writes on it.
   *
   * @return whether a repeated command has changed its value
   */
  static boolean writeAdoptedRecord(
      LeaderContext context, OfferedChange change, Version origin, boolean transactional) {
    Key key = change.key();
    byte[] record = change.record();
    Row row = findMissingWrites(context, change);
    if (row == null) {
      context.leader().writeRecord(key, record, origin, transactional);
      return false;
    }
    boolean repeats = row.followsChange(origin);
    byte[] renewed = repeats ? CommandReplay.replayExpiry(record, row.write) : record;
    byte[] result = repeats ? CommandReplay.replayWrite(key, record, row.write) : record;
    // The result must not get a lower origin than a state that this source has shown.
    KeyMetadata current = context.leader().getKeyMetadata(key);
    boolean ownWrite =
        !Arrays.equals(result, record) || (current != null && current.origin().isAfter(origin));
    context.leader().writeRecord(key, result, ownWrite ? null : origin, transactional);
    Version version = context.leader().getState().position();
    KeyState base =
        KeyState.createState(key, version, origin, transactional ? version : Version.ZERO, record);
    AdoptionEvidence.putRow(
        context,
        Table.REPLAYABLE_WRITES,
        encodeKey(key),
        new Row(row.start, version, base.metadata(), row.firstBase, row.write).encodeRow());
    return !Arrays.equals(result, renewed);
  }

  /** Call this when {@code tombstone} is purged, which bounds the table. */
  static void deleteOutdatedRow(LeaderContext context, Key key, KeyMetadata tombstone) {
    Row row = findRow(context, key);
    if (row != null && !(row.isCurrent(tombstone) && row.isCurrent(null))) {
      AdoptionEvidence.deleteRow(context, Table.REPLAYABLE_WRITES, encodeKey(key));
    }
  }

  /** Returns the row of the key of {@code change}, unless that change was made after its writes. */
  private static @Nullable Row findMissingWrites(LeaderContext context, OfferedChange change) {
    Row row = findCurrentRow(context, change.key(), context.leader().getKeyMetadata(change.key()));
    long epoch = change.getFirstVersion().epoch();
    return row != null && epoch >= row.end.epoch() && context.state().history.containsEpoch(epoch)
        ? null
        : row;
  }

  /** Ignores the writes that a takeover has lost. */
  private static @Nullable Row findCurrentRow(
      LeaderContext context, Key key, @Nullable KeyMetadata metadata) {
    Row row = findRow(context, key);
    if (row != null
        && row.base != null
        && !context.state().history.containsVersion(row.base.version())
        && (metadata == null || row.base.version().isAfter(metadata.version()))) {
      // This site took over with the row of an adoption, but without the adopted record.
      row = new Row(row.start, row.end, row.firstBase, row.firstBase, row.write);
    }
    if (row == null || row.hasProduced(metadata)) {
      return row;
    }
    return row.isCurrent(metadata) && context.state().history.containsVersion(row.start)
        ? row
        : null;
  }

  private static @Nullable Row findRow(LeaderContext context, Key key) {
    ByteReader reader =
        context.state().evidence.bounds.isRecording()
            ? AdoptionEvidence.findRow(context, Table.REPLAYABLE_WRITES, encodeKey(key))
            : null;
    return reader == null ? null : Row.readFrom(reader);
  }

  private static boolean isAbsent(@Nullable KeyMetadata metadata) {
    return metadata == null || metadata.isTombstone();
  }

  private static byte[] encodeKey(Key key) {
    return new ByteWriter().writeByte(0).writeBytes(key.getBytes()).toByteArray();
  }
}
