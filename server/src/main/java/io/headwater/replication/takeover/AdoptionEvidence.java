package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.Leader;
import io.headwater.record.Version;
import io.headwater.replication.protocol.EvidenceBounds;
import io.headwater.replication.protocol.EvidenceCursor;
import io.headwater.replication.protocol.EvidenceRow;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.state.EvidenceState;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RowRange;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores the rows of {@link PurgedKeys} and {@link ReplayableWrites}, which adoption needs beside
 * records and tombstones. The source keeps them while a site may yet make an offer, and its sinks
 * keep a copy, because one of them may be the source by then.
 *
 * <p>A row's key is the result of {@link #encodeRowKey}. Its value starts with its {@link
 * IndexEntries} and the caller's key. {@link Table#EVIDENCE_INDEX} maps a zero byte and an {@link
 * EvidenceCursor} (24) to the row's table (1) and key, so the rows that another site lacks are
 * found without a scan.
 */
public final class AdoptionEvidence {
  private static final RowRange ALL_ROWS = RowRange.matchPrefix(new byte[] {0});
  private static final int MAX_OMITTED_ROWS = 256;
  private static final int DIGEST_BYTES = 32;

  /** Freeing less than this does not justify the reset of a removed sink. */
  private static final long MIN_BOUND_BYTES = 1 << 20;

  /** The rows that changed through {@code end}, and whether later ones exist. */
  record Page(List<EvidenceRow> rows, EvidenceCursor end, boolean truncated) {}

  /**
   * A row's entries in the index.
   *
   * @param retained its last change before {@link #pinIndex}. Without that entry, a reader would
   *     have to follow the changing rows to the end of the index, which it might never reach.
   */
  private record IndexEntries(EvidenceCursor latest, @Nullable EvidenceCursor retained) {
    static IndexEntries readFrom(ByteReader reader) {
      return new IndexEntries(
          EvidenceCursor.readFrom(reader), reader.readNullable(EvidenceCursor::readFrom));
    }

    void writeTo(ByteWriter writer) {
      latest.writeTo(writer);
      writer.writeNullable(retained, EvidenceCursor::writeTo);
    }
  }

  private AdoptionEvidence() {}

  /** At the source, starts or stops keeping the tables. Returns whether this site keeps them. */
  public static boolean updateRecording(LeaderContext context) {
    ReplicationState state = context.state();
    EvidenceBounds bounds = state.evidence.bounds;
    if (!context.isSourceSite()) {
      return bounds.isRecording();
    }
    if (isAwaitingOffer(context)) {
      setBounds(context, bounds.withPurgedKeysStart(getUnlistedHorizon(context)));
    } else if (bounds.isRecording() && !hasUnrepairedSink(state, null)) {
      // The rows of a backup are not counted.
      boolean hasWrites =
          state.evidence.writeRowBytes > 0
              || ALL_ROWS.findFirstValue(context.getStore(), Table.REPLAYABLE_WRITES) != null;
      setBounds(
          context, (hasWrites ? bounds.withDiscardedWrite(state.epoch) : bounds).endRecording());
    }
    return state.evidence.bounds.isRecording();
  }

  static boolean isAwaitingOffer(LeaderContext context) {
    return context
        .state()
        .isAwaitingOffer(Math.max(MIN_BOUND_BYTES, context.getConfig().tombstoneMaxBytes()));
  }

  /**
   * Returns whether a sink other than {@code ignoredSink} may hold a value that this source has not
   * replaced yet. It may take over with that value.
   */
  static boolean hasUnrepairedSink(ReplicationState state, @Nullable String ignoredSink) {
    return state.source.sinks.entrySet().stream()
        .filter(sink -> !sink.getKey().equals(ignoredSink))
        .map(Map.Entry::getValue)
        .anyMatch(
            sink ->
                sink.completePosition.epoch() != state.epoch
                    || state.takeover.lacksAdoptedChange(sink));
  }

  /** At a sink, stores a page of the source's rows. The caller commits the replication state. */
  public static void applyPage(LeaderContext context, SourceMessage.Evidence page) {
    EvidenceBounds bounds = page.bounds();
    // The source's horizon concerns this site only once a repair omits a tombstone.
    setBounds(
        context,
        bounds.isRecording() ? bounds.withPurgedKeysStart(getUnlistedHorizon(context)) : bounds);
    page.rows().forEach(row -> mergeRow(context, row));
    EvidenceState evidence = context.state().evidence;
    evidence.sourcePurgedKeysStart = bounds.purgedKeysStart();
    evidence.receivedCursor = page.cursor();
    evidence.receivedEpoch = context.state().epoch;
  }

  /** At a sink, stores the results of {@link #queueRow} once it has reached their position. */
  public static void applyAttachments(LeaderContext context, List<byte[]> attachments) {
    attachments.forEach(bytes -> mergeRow(context, EvidenceRow.readFrom(new ByteReader(bytes))));
  }

  static void queueRow(LeaderContext context, EvidenceRow row) {
    var writer = new ByteWriter();
    row.writeTo(writer);
    context.leader().queueAttachment(writer.toByteArray());
  }

  private static void mergeRow(LeaderContext context, EvidenceRow row) {
    if (!context.state().evidence.bounds.isRecording()) {
      return;
    }
    if (row.kind() == EvidenceRow.Kind.PURGES) {
      PurgedKeys.mergeRow(context, row.key(), row.value());
    } else {
      ReplayableWrites.mergeRow(context, row);
    }
  }

  /**
   * Adds {@code bounds} to the leader's entry, and empties the tables if they end the recording.
   */
  public static void setBounds(LeaderContext context, EvidenceBounds bounds) {
    EvidenceState evidence = context.state().evidence;
    if (bounds.equals(evidence.bounds)) {
      return;
    }
    if (evidence.bounds.isRecording() && !bounds.isRecording()) {
      for (Table table : Table.EVIDENCE_TABLES) {
        ALL_ROWS.deleteRows(context.leader(), table);
      }
      ALL_ROWS.deleteRows(context.leader(), Table.REPLACED_CHANGES);
      evidence.absentKeyBytes = 0;
      evidence.writeRowBytes = 0;
    }
    evidence.bounds = bounds;
    context.addStateToEntry();
  }

  /** Returns the version through which tombstones may be missing without a row that names them. */
  static Version getUnlistedHorizon(LeaderContext context) {
    return Objects.requireNonNullElse(
        context.state().evidence.bounds.purgedKeysStart(),
        Version.max(context.state().inheritedHorizon, context.leader().getState().purgedThrough()));
  }

  /** Returns a reader of the evaluated value that {@link #putRow} has stored, or null. */
  static @Nullable ByteReader findRow(LeaderContext context, Table table, byte[] key) {
    return skipToValue(context.leader().findRow(table, encodeRowKey(key)));
  }

  static @Nullable ByteReader findRow(PartitionView view, Table table, byte[] key) {
    return skipToValue(view.findRow(table, encodeRowKey(key)));
  }

  private static @Nullable ByteReader skipToValue(byte @Nullable [] stored) {
    if (stored == null) {
      return null;
    }
    var reader = new ByteReader(stored);
    var _ = IndexEntries.readFrom(reader);
    var _ = reader.readSizedBytes();
    return reader;
  }

  static void putRow(LeaderContext context, Table table, byte[] key, byte[] value) {
    Leader leader = context.leader();
    EvidenceState evidence = context.state().evidence;
    EvidenceCursor retained = null;
    IndexEntries previous = releaseRow(context, table, key);
    if (previous != null) {
      boolean pinned =
          table == Table.REPLAYABLE_WRITES && previous.latest.sequence() <= evidence.pinnedSequence;
      retained = pinned ? previous.latest : previous.retained;
      deleteIndexEntry(leader, pinned ? previous.retained : previous.latest);
    }
    evidence.writeRowBytes += table == Table.REPLAYABLE_WRITES ? key.length + value.length : 0;
    var latest = new EvidenceCursor(leader.getState().position(), ++evidence.lastSequence);
    var stored = new ByteWriter();
    new IndexEntries(latest, retained).writeTo(stored);
    leader.changeRow(
        table, encodeRowKey(key), stored.writeSizedBytes(key).writeBytes(value).toByteArray());
    leader.changeRow(
        Table.EVIDENCE_INDEX,
        encodeIndexKey(latest),
        new ByteWriter().writeEnum(table).writeSizedBytes(encodeRowKey(key)).toByteArray());
    context.addStateToEntry();
  }

  /** The deletion is not sent to sinks, each of which repeats it when it purges the key. */
  static void deleteRow(LeaderContext context, Table table, byte[] key) {
    IndexEntries entries = releaseRow(context, table, key);
    if (entries != null) {
      deleteIndexEntry(context.leader(), entries.latest);
      deleteIndexEntry(context.leader(), entries.retained);
      context.leader().changeRow(table, encodeRowKey(key), null);
    }
  }

  /**
   * Returns the end of the index. In this term, each present row keeps an entry at or below {@link
   * EvidenceState#pinnedSequence}.
   */
  static EvidenceCursor pinIndex(LeaderContext context) {
    EvidenceState evidence = context.state().evidence;
    evidence.pinnedSequence = evidence.lastSequence;
    return new EvidenceCursor(context.leader().getState().position(), evidence.lastSequence);
  }

  /**
   * Returns the next rows that changed after {@code start}, until they have {@code maxBytes}. Omits
   * the rows of writes whose changes are all after {@code maxWriteSequence}.
   */
  static Page readPage(
      PartitionView view, EvidenceCursor start, long maxWriteSequence, int maxBytes) {
    List<EvidenceRow> rows = new ArrayList<>();
    List<EvidenceCursor> cursors = new ArrayList<>(List.of(start));
    int[] byteCount = {0};
    boolean[] truncated = {false};
    ALL_ROWS
        .skipThrough(encodeIndexKey(start))
        .scanRows(
            view,
            Table.EVIDENCE_INDEX,
            (indexKey, reference) -> {
              EvidenceCursor cursor = decodeIndexKey(indexKey);
              EvidenceRow row = readIndexedRow(view, cursor, reference, maxWriteSequence);
              truncated[0] =
                  cursors.size() - rows.size() > MAX_OMITTED_ROWS
                      || (row != null && byteCount[0] >= maxBytes);
              if (truncated[0]) {
                return false;
              }
              if (row != null) {
                rows.add(row);
                byteCount[0] += row.key().length + row.value().length;
              }
              return cursors.add(cursor);
            });
    return new Page(rows, cursors.getLast(), truncated[0]);
  }

  private static @Nullable EvidenceRow readIndexedRow(
      PartitionView view, EvidenceCursor cursor, byte[] reference, long maxWriteSequence) {
    var referenceReader = new ByteReader(reference);
    Table table = referenceReader.readEnum(Table.values());
    boolean listsPurges = table == Table.PURGED_KEYS;
    if (!listsPurges && cursor.sequence() > maxWriteSequence) {
      return null;
    }
    byte[] stored = view.findRow(table, referenceReader.readSizedBytes());
    if (stored == null) {
      throw new DamagedDataException("table=%s lacks the row of %s".formatted(table, cursor));
    }
    var reader = new ByteReader(stored);
    EvidenceCursor latest = IndexEntries.readFrom(reader).latest;
    return latest.isAfter(cursor) && latest.sequence() <= maxWriteSequence
        ? null
        : new EvidenceRow(
            listsPurges ? EvidenceRow.Kind.PURGES : EvidenceRow.Kind.ALL_WRITES,
            reader.readSizedBytes(),
            reader.readBytes(reader.getRemaining()));
  }

  /** Subtracts the size of a row that is about to change, and returns its index entries. */
  private static @Nullable IndexEntries releaseRow(LeaderContext context, Table table, byte[] key) {
    byte[] stored = context.leader().findRow(table, encodeRowKey(key));
    if (stored == null) {
      return null;
    }
    var reader = new ByteReader(stored);
    IndexEntries entries = IndexEntries.readFrom(reader);
    if (table == Table.REPLAYABLE_WRITES) {
      EvidenceState evidence = context.state().evidence;
      int rowBytes = reader.readSizedBytes().length + reader.getRemaining();
      evidence.writeRowBytes = Math.max(0, evidence.writeRowBytes - rowBytes);
    }
    return entries;
  }

  private static void deleteIndexEntry(Leader leader, @Nullable EvidenceCursor cursor) {
    if (cursor != null) {
      leader.changeRow(Table.EVIDENCE_INDEX, encodeIndexKey(cursor), null);
    }
  }

  /** Returns a zero byte and {@code key} or, if that is no longer, its SHA-256. */
  static byte[] encodeRowKey(byte[] key) {
    try {
      return new ByteWriter()
          .writeByte(0)
          .writeBytes(
              key.length < DIGEST_BYTES ? key : MessageDigest.getInstance("SHA-256").digest(key))
          .toByteArray();
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static byte[] encodeIndexKey(EvidenceCursor cursor) {
    return new ByteWriter()
        .writeByte(0)
        .writeBytes(cursor.position().encodeSortable())
        .writeLong(cursor.sequence())
        .toByteArray();
  }

  private static EvidenceCursor decodeIndexKey(byte[] indexKey) {
    var reader = new ByteReader(indexKey, 1, indexKey.length - 1);
    return new EvidenceCursor(new Version(reader.readLong(), reader.readLong()), reader.readLong());
  }
}
