package io.headwater.replication.takeover;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.Leader;
import io.headwater.record.Version;
import io.headwater.replication.protocol.EvidenceBounds;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.state.EvidenceState;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RowRange;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores the rows of {@link PurgedKeys} and {@link ReplayableWrites}, which adoption needs beside
 * records and tombstones. The source keeps them while a site may yet make an offer, and its sinks
 * keep a copy, because one of them may be the source by then.
 *
 * <p>The value of each row starts with the varint sequence number of its last change. {@link
 * Table#EVIDENCE_INDEX} maps a zero byte and that number (8) to the row's table (1) and key, so one
 * number describes what a sink has.
 */
public final class AdoptionEvidence {
  private static final RowRange ALL_ROWS = RowRange.matchPrefix(new byte[] {0});
  private static final int MAX_PAGE_ROWS = 256;
  private static final int MAX_PAGE_BYTES = 32 << 10;

  /** The rows that changed through {@code lastSequence}, and whether later ones exist. */
  record Page(List<SourceMessage.EvidenceRow> rows, long lastSequence, boolean truncated) {}

  private AdoptionEvidence() {}

  /** At the source, starts or stops keeping the tables. Returns whether this site keeps them. */
  public static boolean updateRecording(LeaderContext context) {
    ReplicationState state = context.state();
    EvidenceBounds bounds = state.evidence.bounds;
    if (context.isSourceSite() && state.isAwaitingOffer() != bounds.isRecording()) {
      setBounds(
          context,
          bounds.isRecording()
              ? EvidenceBounds.NONE
              : bounds.withPurgedKeysStart(getUnlistedHorizon(context)));
    }
    return state.evidence.bounds.isRecording();
  }

  /** At a sink, stores a page of the source's rows. The caller commits the replication state. */
  public static void applyPage(LeaderContext context, SourceMessage.Evidence page) {
    EvidenceBounds bounds = page.bounds();
    // The source's horizon concerns this site only once a repair omits a tombstone.
    setBounds(
        context,
        bounds.isRecording() ? bounds.withPurgedKeysStart(getUnlistedHorizon(context)) : bounds);
    for (SourceMessage.EvidenceRow row : page.rows()) {
      if (row.listsPurges()) {
        PurgedKeys.mergeRow(context, row.key(), row.value());
      } else {
        putRow(context, Table.REPLAYABLE_WRITES, row.key(), row.value());
      }
    }
    EvidenceState evidence = context.state().evidence;
    evidence.sourcePurgedKeysStart = bounds.purgedKeysStart();
    evidence.receivedSequence = page.lastSequence();
    evidence.receivedEpoch = context.state().epoch;
    evidence.inheritedSequence = evidence.lastSequence;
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
      for (Table table :
          List.of(Table.PURGED_KEYS, Table.REPLAYABLE_WRITES, Table.EVIDENCE_INDEX)) {
        ALL_ROWS.deleteRows(context.leader(), table);
      }
      evidence.absentKeyBytes = 0;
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
  static @Nullable ByteReader findRow(LeaderContext context, Table table, byte[] rowKey) {
    byte[] stored = context.leader().findRow(table, rowKey);
    return stored == null ? null : new ByteReader(removeSequence(stored));
  }

  static void putRow(LeaderContext context, Table table, byte[] rowKey, byte[] value) {
    Leader leader = context.leader();
    deleteIndexRow(leader, table, rowKey);
    long sequence = ++context.state().evidence.lastSequence;
    leader.changeRow(
        table, rowKey, new ByteWriter().writeVarint(sequence).writeSizedBytes(value).toByteArray());
    leader.changeRow(
        Table.EVIDENCE_INDEX,
        encodeIndexKey(sequence),
        new ByteWriter().writeEnum(table).writeSizedBytes(rowKey).toByteArray());
    context.addStateToEntry();
  }

  /** The deletion is not sent to sinks, each of which repeats it when it purges the key. */
  static void deleteRow(LeaderContext context, Table table, byte[] rowKey) {
    deleteIndexRow(context.leader(), table, rowKey);
    context.leader().changeRow(table, rowKey, null);
  }

  private static void deleteIndexRow(Leader leader, Table table, byte[] rowKey) {
    byte[] stored = leader.findRow(table, rowKey);
    if (stored != null) {
      leader.changeRow(
          Table.EVIDENCE_INDEX, encodeIndexKey(new ByteReader(stored).readVarint()), null);
    }
  }

  static Page readPage(PartitionView view, long previousSequence) {
    List<SourceMessage.EvidenceRow> rows = new ArrayList<>();
    long[] lastSequence = {previousSequence};
    int[] byteCount = {0};
    boolean[] truncated = {false};
    view.scanTable(
        Table.EVIDENCE_INDEX,
        encodeIndexKey(previousSequence + 1),
        (indexKey, reference) -> {
          truncated[0] = rows.size() == MAX_PAGE_ROWS || byteCount[0] >= MAX_PAGE_BYTES;
          if (truncated[0]) {
            return false;
          }
          var reader = new ByteReader(reference);
          Table table = reader.readEnum(Table.values());
          byte[] rowKey = reader.readSizedBytes();
          lastSequence[0] = new ByteReader(indexKey, 1, Long.BYTES).readLong();
          byte[] stored = view.findRow(table, rowKey);
          if (stored == null) {
            throw new DamagedDataException(
                "table=%s lacks the row with sequence=%d".formatted(table, lastSequence[0]));
          }
          byteCount[0] += rowKey.length + stored.length;
          return rows.add(
              new SourceMessage.EvidenceRow(
                  table == Table.PURGED_KEYS, rowKey, removeSequence(stored)));
        });
    return new Page(rows, lastSequence[0], truncated[0]);
  }

  private static byte[] removeSequence(byte[] stored) {
    var reader = new ByteReader(stored);
    var _ = reader.readVarint();
    return reader.readSizedBytes();
  }

  private static byte[] encodeIndexKey(long sequence) {
    return new ByteWriter().writeByte(0).writeLong(sequence).toByteArray();
  }
}
