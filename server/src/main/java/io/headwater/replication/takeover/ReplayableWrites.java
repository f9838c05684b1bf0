package io.headwater.replication.takeover;

import static io.headwater.replication.takeover.ReplayableRow.isAbsent;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.command.CommandReplay;
import io.headwater.keyspace.ReplayableWrite;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.MissedRemovals;
import io.headwater.replication.protocol.EvidenceBounds;
import io.headwater.replication.protocol.EvidenceRow;
import io.headwater.replication.protocol.History;
import io.headwater.replication.state.EvidenceState;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.takeover.ReplayableRow.Span;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * While an offer is awaited, the keys that have had only {@link ReplayableWrite}s since a takeover.
 * Their values may be older than a sink's, so adoption takes the sink's value and repeats the
 * writes on it. The rows are {@link AdoptionEvidence}. Each change of a row has a position, and the
 * stream carries it there.
 */
public final class ReplayableWrites {
  private static final long MAX_ABSENT_KEY_BYTES = 32 << 20;

  /** The versions and lengths in one write's change, row, index entries and attachment. */
  private static final int WRITE_OVERHEAD_BYTES = 400;

  /** A row with the most commands and spans, without its key. */
  public static final long MAX_ROW_BYTES = 5 << 10;

  /** Up to this many rows are estimated without reading them. */
  private static final int MAX_UNREAD_ROWS = 16;

  private ReplayableWrites() {}

  /** Call this once {@code write} is evaluated. {@code previous} is the metadata before it. */
  public static void recordWrite(
      LeaderContext context, Key key, @Nullable KeyMetadata previous, ReplayableWrite write) {
    if (isFirstEpoch(context)) {
      return;
    }
    boolean recording = AdoptionEvidence.updateRecording(context);
    long epoch = context.state().epoch;
    ReplayableRow row = findCurrentRow(context, key, previous);
    if (row == null && previous != null && previous.origin().epoch() == epoch) {
      return;
    }
    EvidenceBounds bounds = context.state().evidence.bounds;
    if (!recording && bounds.discardedWriteEpoch() == epoch) {
      return;
    }
    if (!write.changesRecord()) {
      context.leader().advancePosition();
    }
    if (!recording) {
      // The bounds precede the stream, so a sink that confirms this position has them.
      AdoptionEvidence.setBounds(context, bounds.withDiscardedWrite(epoch));
      return;
    }
    Version position = context.leader().getState().position();
    ReplayableRow next;
    if (row == null) {
      next =
          new ReplayableRow(
              position, position, List.of(new Span(position, position, previous, write)));
    } else {
      Span last = row.spans().getLast();
      Span span =
          last.first().epoch() == epoch
              ? new Span(last.first(), position, last.base(), last.write().appendWrite(write))
              : new Span(position, position, row.findBase(previous), write);
      next =
          new ReplayableRow(row.start(), position, row.spans()).addSpans(List.of(span), previous);
    }
    if (isAbsent(previous)) {
      EvidenceState evidence = context.state().evidence;
      int addedBytes =
          next.encodeRow().length + (row == null ? key.getBytes().length : -row.encodeRow().length);
      if (addedBytes > 0 && evidence.absentKeyBytes >= MAX_ABSENT_KEY_BYTES) {
        AdoptionEvidence.setBounds(context, evidence.bounds.withUnrecordedWrite(epoch));
        return;
      }
      evidence.absentKeyBytes += addedBytes;
    }
    writeRow(context, key, next, row, write);
  }

  /** Returns the bytes that {@link #recordWrite} adds to a log entry for {@code writes}. */
  public static long estimateEntryBytes(LeaderContext context, Map<Key, ReplayableWrite> writes) {
    if (isFirstEpoch(context)
        || (!context.state().evidence.bounds.isRecording()
            && !AdoptionEvidence.isAwaitingOffer(context))) {
      return 0;
    }
    long byteCount = 0;
    for (Map.Entry<Key, ReplayableWrite> write : writes.entrySet()) {
      Key key = write.getKey();
      byteCount +=
          WRITE_OVERHEAD_BYTES + 2L * (key.getBytes().length + write.getValue().countBytes());
      if (writes.size() <= MAX_UNREAD_ROWS) {
        byteCount += MAX_ROW_BYTES;
      } else {
        ReplayableRow row = findRow(context, key);
        // The attachment repeats all but the commands.
        byteCount +=
            row == null
                ? 0
                : 2L * row.encodeRow().length - row.getWritesAfter(Version.ZERO).countBytes();
      }
    }
    return byteCount;
  }

  /** No sink can offer a value that preceded the first epoch. */
  private static boolean isFirstEpoch(LeaderContext context) {
    return context.state().history.branches().size() == 1;
  }

  /** At a sink, adds the source's {@code received} row to this site's. */
  static void mergeRow(LeaderContext context, EvidenceRow received) {
    var key = new Key(received.key());
    var reader = new ByteReader(received.value());
    ReplayableRow row = ReplayableRow.readFrom(reader);
    ReplayableRow local = findRow(context, key);
    KeyMetadata current = context.leader().getKeyMetadata(key);
    boolean partial = received.kind() == EvidenceRow.Kind.ADDED_WRITES;
    if (local != null
        && context.state().history.containsVersion(local.getLastChange())
        && local.getLastChange().compareTo(row.getLastChange()) >= (partial ? 0 : 1)) {
      // A page can be ahead of the stream.
      row = local;
    } else {
      if (partial) {
        row = row.appendToRow(local, Version.readRelative(reader, row.end().epoch()), current);
      }
      if (local != null) {
        row = local.replaceBy(row, current);
        new OverwrittenWrites(context).listDroppedWrites(key, row);
      }
    }
    AdoptionEvidence.putRow(context, Table.REPLAYABLE_WRITES, received.key(), row.encodeRow());
  }

  /** Returns the metadata of the key of {@code change} without the writes that it may lack. */
  static @Nullable KeyMetadata findBaseMetadata(LeaderContext context, OfferedChange change) {
    KeyMetadata current = context.leader().getKeyMetadata(change.key());
    ReplayableRow row = findMissingWrites(context, change);
    return row == null ? current : row.findBase(current);
  }

  /** Returns the delete that an adoption has renewed as {@code tombstone}, or else that. */
  static KeyMetadata findRenewedDelete(LeaderContext context, Key key, KeyMetadata tombstone) {
    ReplayableRow row = findRow(context, key);
    KeyMetadata delete = row == null ? null : row.findLaterDelete();
    return row != null && delete != null && row.getLastChange().equals(tombstone.version())
        ? delete
        : tombstone;
  }

  /** Returns the origin of the value that {@code change} has kept, or else that of the change. */
  static Version findValueOrigin(LeaderContext context, OfferedChange change) {
    ReplayableRow row = findRow(context, change.key());
    KeyMetadata base = row == null ? null : row.findOfferedBase(change);
    return base == null || base.isTombstone() ? change.origin() : base.origin();
  }

  /** Returns the row of {@code key}, if its writes have produced {@code current} from a record. */
  static @Nullable ReplayableRow findProducingRow(
      PartitionView view, Key key, KeyMetadata current) {
    ByteReader reader = AdoptionEvidence.findRow(view, Table.REPLAYABLE_WRITES, key.getBytes());
    ReplayableRow row = reader == null ? null : ReplayableRow.readFrom(reader);
    KeyMetadata base = row == null ? null : row.findBase(current);
    return base == null || base.isTombstone() || base.equals(current) ? null : row;
  }

  /**
   * Returns whether {@code change} results from writes that this source has already repeated, on
   * the same value or a newer one.
   */
  static boolean hasRepeatedChange(LeaderContext context, OfferedChange change) {
    KeyMetadata current = context.leader().getKeyMetadata(change.key());
    ReplayableRow row = findCurrentRow(context, change.key(), current);
    if (row == null || current == null) {
      return false;
    }
    KeyMetadata offered = row.findOfferedBase(change);
    KeyMetadata local = row.findBase(current);
    return offered != null
        && local != null
        && compareValues(local, offered) >= (change.origin().isAfter(current.origin()) ? 1 : 0);
  }

  /** A delete that was adopted by absence has the origin of the record that it removed. */
  static int compareValues(KeyMetadata first, KeyMetadata second) {
    int order = first.origin().compareTo(second.origin());
    return order != 0 ? order : Boolean.compare(first.isTombstone(), second.isTombstone());
  }

  /** Returns whether adopting {@code change} with {@code origin} may undo a write of its key. */
  static boolean hasUnrepeatableWrite(LeaderContext context, OfferedChange change, Version origin) {
    KeyMetadata current = context.leader().getKeyMetadata(change.key());
    if (context.state().evidence.bounds.unrecordedWriteEpoch() > origin.epoch()
        && isAbsent(current)) {
      return true;
    }
    ReplayableRow row = findMissingWrites(context, change);
    if (row == null) {
      return context.state().takeover.hasMissedRemoval()
          && MissedRemovals.mayContainKey(context, change.key());
    }
    KeyMetadata offered = row.findOfferedBase(change);
    Version valueOrigin = offered == null ? origin : offered.origin();
    return row.getWritesAfter(valueOrigin).commands() == null
        || row.hasConcurrentWrite(valueOrigin);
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
    KeyMetadata current = context.leader().getKeyMetadata(key);
    ReplayableRow row = findMissingWrites(context, change);
    ReplayableRow previous = row;
    if (change.lostRow() != null && AdoptionEvidence.updateRecording(context)) {
      // Without its row, the change would count as a write of its value in later adoptions.
      row = row == null ? change.lostRow() : row.mergeRow(change.lostRow(), current);
      previous = null;
    }
    if (row == null) {
      new OverwrittenWrites(context).listUndoneWrites(key, record);
      context.leader().writeRecord(key, record, origin, transactional);
      return false;
    }
    Version version = context.leader().getState().position().getNext();
    KeyMetadata base = row.findOfferedBase(change);
    if (base == null) {
      base =
          ReplayableRow.createBase(
              version, origin, transactional ? version : Version.ZERO, record == null);
    }
    ReplayableWrite write = row.getWritesAfter(base.origin());
    byte[] renewed = CommandReplay.replayExpiry(record, write);
    byte[] result = CommandReplay.replayWrite(key, record, write);
    // The result must not get a lower origin than a state that this source or a sink has shown.
    boolean ownWrite =
        !Arrays.equals(result, record)
            || (current != null && current.origin().isAfter(origin))
            || row.getWritesAfter(origin).changesRecord()
            || (current == null && row.findLaterDelete() != null);
    context.leader().writeRecord(key, result, ownWrite ? null : origin, transactional);
    if (ownWrite) {
      ReplacedChanges.putRow(context, key, base.origin());
    }
    writeRow(
        context,
        key,
        row.addSpans(List.of(new Span(version, base)), null),
        previous,
        ReplayableWrite.NONE);
    return !Arrays.equals(result, renewed);
  }

  /**
   * At a restored source, deletes the row of {@code key} if it has a change of the backup that
   * {@code sinkHistory} has lost. Adoption then treats that change like any other lost write.
   */
  static void deleteLostRow(LeaderContext context, Key key, History sinkHistory) {
    ReplayableRow row = findRow(context, key);
    History history = context.state().history;
    if (row != null
        && row.spans().stream()
            .map(Span::last)
            .anyMatch(
                version ->
                    !version.isAfter(history.getTakeoverPosition())
                        && history.containsVersion(version)
                        && !sinkHistory.containsVersion(version))) {
      AdoptionEvidence.deleteRow(context, Table.REPLAYABLE_WRITES, key.getBytes());
    }
  }

  /** Call this when {@code tombstone} is purged, which bounds the table. */
  static void deleteOutdatedRow(LeaderContext context, Key key, KeyMetadata tombstone) {
    ReplayableRow row = findRow(context, key);
    History history = context.state().history;
    // A sink's row can be ahead of its records.
    if (row != null
        && !row.getLastChange()
            .isAfter(
                context
                    .state()
                    .coverage
                    .getCompletePosition(key.getLeaf(), context.leader().getState().position()))
        && !(row.isCurrent(tombstone, history) && row.isCurrent(null, history))
        && !new OverwrittenWrites(context).hasLostWrite(key, tombstone)) {
      AdoptionEvidence.deleteRow(context, Table.REPLAYABLE_WRITES, key.getBytes());
    }
  }

  /**
   * At the source, stores {@code row} and queues it at the position that the caller has taken.
   *
   * @param previous the row to which sinks append {@code addedWrite}; null if they need all writes
   */
  static void writeRow(
      LeaderContext context,
      Key key,
      ReplayableRow row,
      @Nullable ReplayableRow previous,
      ReplayableWrite addedWrite) {
    if (previous == null) {
      new OverwrittenWrites(context).listDroppedWrites(key, row);
    }
    byte[] value = row.encodeRow();
    AdoptionEvidence.putRow(context, Table.REPLAYABLE_WRITES, key.getBytes(), value);
    // A new span at the limit can have moved the writes of another one.
    boolean writesMoved =
        row.spans().size() == ReplayableRow.MAX_SPAN_COUNT
            && row.spans().getLast().first().equals(row.getLastChange());
    if (previous == null || writesMoved) {
      AdoptionEvidence.queueRow(
          context, new EvidenceRow(EvidenceRow.Kind.ALL_WRITES, key.getBytes(), value));
      return;
    }
    ByteWriter added = new ByteWriter().writeBytes(row.withOnlyWrite(addedWrite).encodeRow());
    previous.getLastChange().writeRelative(added, row.end().epoch());
    AdoptionEvidence.queueRow(
        context,
        new EvidenceRow(EvidenceRow.Kind.ADDED_WRITES, key.getBytes(), added.toByteArray()));
  }

  /** Returns the row of the key of {@code change}, unless its value was written after that row. */
  private static @Nullable ReplayableRow findMissingWrites(
      LeaderContext context, OfferedChange change) {
    ReplayableRow row =
        findCurrentRow(context, change.key(), context.leader().getKeyMetadata(change.key()));
    long epoch = change.getFirstVersion().epoch();
    return row != null
            && row.findOfferedBase(change) == null
            && epoch >= row.getLastChange().epoch()
            && context.state().history.containsEpoch(epoch)
        ? null
        : row;
  }

  static @Nullable ReplayableRow findCurrentRow(
      LeaderContext context, Key key, @Nullable KeyMetadata metadata) {
    ReplayableRow row = findRow(context, key);
    return row != null && row.isCurrent(metadata, context.state().history) ? row : null;
  }

  static @Nullable ReplayableRow findRow(LeaderContext context, Key key) {
    ByteReader reader =
        context.state().evidence.bounds.isRecording()
            ? AdoptionEvidence.findRow(context, Table.REPLAYABLE_WRITES, key.getBytes())
            : null;
    return reader == null ? null : ReplayableRow.readFrom(reader);
  }
}
