package io.headwater.replication.takeover;

import io.headwater.command.CommandReplay;
import io.headwater.keyspace.ReplayableWrite;
import io.headwater.partition.StagedChangePublisher;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.LostWriteExporter;
import io.headwater.replication.lostwrites.UnresolvedWriteTable;
import io.headwater.replication.state.Incidents;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.takeover.ReplayableRow.Span;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * At a sink, lists the unreplicated writes that a change from the source undoes. One that changed
 * no byte has only a record that is older than the source's, so it is listed as a conflict, which
 * {@code apply} never repeats.
 */
public record OverwrittenWrites(LeaderContext context) implements StagedChangePublisher.Listener {
  @Override
  public void beforeChange(Key key, KeyState next, @Nullable Version streamedBaseVersion) {
    Incidents incidents = context.state().incidents;
    // After the rejoin, only adoption brings a value that preceded this site's writes.
    if (incidents.export != null || next.metadata().origin().epoch() < incidents.currentEpoch) {
      listUnchangedWrites(key, next.record());
    }
    LostWriteExporter.exportIfLost(
        context, key, next, streamedBaseVersion, held -> hasOnlyReplayableWrites(key, held));
  }

  private boolean hasOnlyReplayableWrites(Key key, KeyMetadata held) {
    ReplayableRow row = ReplayableWrites.findRow(context, key);
    return row != null && row.spans().stream().anyMatch(span -> span.hasProduced(held));
  }

  private void listUnchangedWrites(Key key, byte @Nullable [] replacement) {
    ReplayableRow row = ReplayableWrites.findRow(context, key);
    if (row == null) {
      return;
    }
    for (Span span : row.spans()) {
      if (isLostUnchangedWrite(span)) {
        KeyState held = context.leader().getKeyState(key);
        byte[] record = held == null ? null : held.record();
        if (span.hasBase(held == null ? null : held.metadata())
            && !Arrays.equals(record, replacement)
            && mayChangeRecord(span.write(), key, replacement)) {
          addConflict(key, span.last(), record);
        }
      }
    }
  }

  private boolean isLostUnchangedWrite(Span span) {
    return Epochs.hasSameIdentifier(span.last().epoch(), context.state().incidents.currentEpoch)
        && !context.state().history.containsVersion(span.last())
        && !span.write().changesRecord();
  }

  private static boolean mayChangeRecord(ReplayableWrite write, Key key, byte @Nullable [] record) {
    return write.commands() == null
        || !Arrays.equals(CommandReplay.replayWrite(key, record, write), record);
  }

  private void addConflict(Key key, Version version, byte @Nullable [] record) {
    // A small change can replace a large record, and the stream cannot defer it.
    boolean entryFull = context.leader().getEntryBytes() > Adoption.MAX_ENTRY_BYTES;
    UnresolvedWriteTable.addRow(
        context,
        context
            .state()
            .incidents
            .getOrCreateIncident(UnresolvedWrite.Kind.CONFLICT, version.epoch()),
        new UnresolvedWriteTable.Content(
            key, version, entryFull ? null : record, false, version.sequence(), true, null));
  }
}
