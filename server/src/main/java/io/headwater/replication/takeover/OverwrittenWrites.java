package io.headwater.replication.takeover;

import io.headwater.command.CommandReplay;
import io.headwater.keyspace.ExpiryChange;
import io.headwater.keyspace.ReplayableWrite;
import io.headwater.partition.StagedChangePublisher;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.LostWriteExporter;
import io.headwater.replication.lostwrites.UnresolvedWriteTable;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.takeover.ReplayableRow.Span;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists the unreplicated writes that a later change undoes. One that changed no byte has only a
 * record that is older than the source's, so it is listed as a conflict, which {@code apply} never
 * repeats. It stays in its key's {@link ReplayableRow} while an offer can undo it, or is listed
 * when that row drops it.
 */
public record OverwrittenWrites(LeaderContext context) implements StagedChangePublisher.Listener {
  @Override
  public void beforeChange(Key key, KeyState next, @Nullable Version streamedBaseVersion) {
    // A streamed change with a new origin is a client's write, or is followed by its row.
    if (context.state().incidents.export != null
        || context.state().coverage.hasGap()
        || next.metadata().origin().epoch() < next.metadata().version().epoch()) {
      listUndoneWrites(key, next.record());
    }
    LostWriteExporter.exportIfLost(
        context, key, next, streamedBaseVersion, held -> hasOnlyReplayableWrites(key, held));
  }

  /** Call this before {@code record} replaces that of {@code key}. */
  void listUndoneWrites(Key key, byte @Nullable [] record) {
    findLostSpans(key).forEach(span -> listIfUndone(key, span, record));
  }

  /** Call this before {@code replacement} becomes the row of {@code key}. */
  void listDroppedWrites(Key key, ReplayableRow replacement) {
    for (Span span : findLostSpans(key)) {
      if (!replacement.getWritesAfter(Version.ZERO).includesWrite(getUnchangedWrite(span))
          && !LostWriteExporter.holdsLostWrite(context, key)) {
        KeyState held = context.leader().getKeyState(key);
        addConflict(key, span.last(), held == null ? null : held.record());
      }
    }
  }

  /** Returns whether an offer can undo a lost write of {@code key}, which has {@code held}. */
  boolean hasLostWrite(Key key, KeyMetadata held) {
    return findLostSpans(key).stream().anyMatch(span -> precedesWrite(held, span));
  }

  private boolean hasOnlyReplayableWrites(Key key, KeyMetadata held) {
    ReplayableRow row = ReplayableWrites.findRow(context, key);
    return row != null && row.spans().stream().anyMatch(span -> span.hasProduced(held));
  }

  /** Returns the spans that may have a lost write of this site that changed no byte. */
  private List<Span> findLostSpans(Key key) {
    long lastEpoch = context.state().takeover.missedRemovalEpoch;
    ReplayableRow row = lastEpoch == Epochs.NONE ? null : ReplayableWrites.findRow(context, key);
    return row == null
        ? List.of()
        : row.spans().reversed().stream()
            .takeWhile(span -> !context.state().history.containsVersion(span.last()))
            .filter(span -> span.last().epoch() <= lastEpoch)
            .filter(span -> !getUnchangedWrite(span).equals(ReplayableWrite.NONE))
            .toList();
  }

  /** Returns the writes of {@code span} that are not exported with a lost record. */
  private ReplayableWrite getUnchangedWrite(Span span) {
    ReplayableWrite write = span.write();
    if (!write.changesRecord()) {
      return write;
    }
    // The change of the record may be replicated, and a later command of the span lost.
    return context.state().history.containsVersion(span.first())
        ? new ReplayableWrite(false, ExpiryChange.NONE, write.commands())
        : ReplayableWrite.NONE;
  }

  /** Returns whether no client has written the value of {@code held} since {@code span}. */
  private boolean precedesWrite(@Nullable KeyMetadata held, Span span) {
    return held == null
        || held.origin().epoch() < span.last().epoch()
        || (span.hasProduced(held) && context.state().history.containsVersion(held.version()));
  }

  private void listIfUndone(Key key, Span span, byte @Nullable [] replacement) {
    KeyState held = context.leader().getKeyState(key);
    byte[] record = held == null ? null : held.record();
    if (precedesWrite(held == null ? null : held.metadata(), span)
        && !Arrays.equals(record, replacement)
        && mayChangeRecord(getUnchangedWrite(span), key, replacement)) {
      addConflict(key, span.last(), record);
    }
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
