package io.headwater.replication.takeover;

import static io.headwater.replication.takeover.ReplayableRow.isAbsent;

import io.headwater.binary.ByteReader;
import io.headwater.command.CommandReplay;
import io.headwater.keyspace.ReplayableWrite;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.EvidenceCursor;
import io.headwater.replication.protocol.EvidenceRow;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.session.SessionOwner;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.takeover.ReplayableRow.Span;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes over the {@link ReplayableWrites} of earlier epochs that a sink has and this source lacks.
 * It precedes the {@link Adoption} of records, which must know the versions that are no write of a
 * value.
 */
public record EvidenceAdoption(
    LeaderContext context,
    SessionOwner sink,
    SendWindow window,
    SinkMessage.Hello hello,
    AdoptionCheckpoint checkpoint,
    Runnable onFinished) {
  public void requestRows() {
    window.sendMessage(new SourceMessage.PullEvidence(checkpoint.findEvidenceCursor(hello)));
  }

  public void receiveOffer(SinkMessage.EvidenceOffer offer) {
    window.sendMessage(SourceMessage.Pull.RECEIPT);
    adoptRows(offer.rows().iterator(), offer.nextCursor());
  }

  private void adoptRows(Iterator<EvidenceRow> rows, @Nullable EvidenceCursor nextCursor) {
    if (Adoption.closeIfDraining(context, sink)) {
      return;
    }
    if (rows.hasNext() && AdoptionEvidence.updateRecording(context)) {
      do {
        EvidenceRow row = rows.next();
        adoptRow(new Key(row.key()), ReplayableRow.readFrom(new ByteReader(row.value())));
      } while (rows.hasNext() && context.leader().getEntryBytes() < Adoption.MAX_ENTRY_BYTES);
      window.getScope().commitState(() -> adoptRows(rows, nextCursor));
    } else if (nextCursor != null) {
      checkpoint.recordEvidenceCursor(hello, nextCursor);
      requestRows();
    } else {
      onFinished.run();
    }
  }

  private void adoptRow(Key key, ReplayableRow offered) {
    KeyMetadata current = context.leader().getKeyMetadata(key);
    ReplayableRow own = ReplayableWrites.findCurrentRow(context, key, current);
    if (own != null && own.containsChanges(offered)) {
      return;
    }
    ReplayableRow row = own == null ? offered : own.mergeRow(offered, current);
    KeyMetadata base = row.findBase(current);
    Version deleted = findDeleteBeforeRepetition(key, base, offered);
    if (deleted != null && isAbsent(current)) {
      // The tombstone needs a higher origin than the repetition. The row keeps that of the delete.
      context.leader().writeRecord(key, null, null, false);
      AdoptedKeys.addKey(context, key, offered.end(), offered.end());
      writeAdoptedRow(
          key, row, ReplayableRow.createBase(deleted, deleted, Version.ZERO, true), current);
      return;
    }
    if (isWrittenAfter(key, base, offered)) {
      if (lacksOrigin(base) && offered.getLastChange().isAfter(offered.end())) {
        // A delete may have followed the writes, but the repeated record needs its value's origin.
        ReplayableRow spans = offered.withOnlyWrite(ReplayableWrite.NONE);
        context.leader().advancePosition();
        writeAdoptedRow(key, own == null ? spans : own.mergeRow(spans, current), base, current);
      }
      return;
    }
    KeyMetadata offeredBase = offered.spans().getLast().base();
    if (lacksOrigin(base) && offeredBase != null && offeredBase.isTombstone()) {
      // A sink's row can be ahead of its record, which then still has the deleted value.
      offeredBase = findLastKnownValue(offered).orElse(offeredBase);
    }
    PurgedKeys.Purge purge = PurgedKeys.findLastPurge(context, key);
    if (lacksOrigin(base)
        && purge.ownDelete()
        && offeredBase != null
        && purge.version().isAfter(offeredBase.origin())) {
      base = ReplayableRow.createBase(purge.version(), purge.version(), Version.ZERO, true);
    } else if (lacksOrigin(base)
        && offeredBase != null
        && !offeredBase.isTombstone()
        && context.state().history.containsChange(offeredBase)) {
      // This source had the offered value, so its absence stands for a later delete.
      base =
          ReplayableRow.createBase(offeredBase.version(), offeredBase.origin(), Version.ZERO, true);
    }
    int order =
        base == null || offeredBase == null
            ? Boolean.compare(!isAbsent(base), !isAbsent(offeredBase))
            : ReplayableWrites.compareValues(base, offeredBase);
    // In the other cases, the sink's record includes the writes and is adopted next.
    boolean repeats =
        order > 0 || (order == 0 && current != null && current.origin().isAfter(offered.end()));
    if (!repeats
        || !repeatWrites(
            key,
            row.getWritesAfter(base == null ? Version.ZERO : base.origin()),
            offered,
            order > 0)) {
      context.leader().advancePosition();
    }
    writeAdoptedRow(key, row, base, current);
  }

  private void writeAdoptedRow(
      Key key, ReplayableRow row, @Nullable KeyMetadata base, @Nullable KeyMetadata current) {
    Version position = context.leader().getState().position();
    ReplayableWrites.writeRow(
        context,
        key,
        row.addSpans(List.of(new Span(position, base)), current),
        null,
        ReplayableWrite.NONE);
  }

  /**
   * Returns whether the value {@code base} of {@code key} may be newer than {@code row}. An
   * adoption at its last change can have given an older value that origin.
   */
  private boolean isWrittenAfter(Key key, @Nullable KeyMetadata base, ReplayableRow row) {
    Version position = row.end();
    return context.state().takeover.flushEpoch > position.epoch()
        || (base != null && base.origin().isAfter(row.getLastChange()))
        || (lacksOrigin(base) && PurgedKeys.getHorizon(context, key).isAfter(position));
  }

  /**
   * Returns a lower bound for the version of a flush or purged delete of {@code key} that followed
   * the writes of {@code row}, if a later adoption has repeated them on a value from before it.
   */
  private @Nullable Version findDeleteBeforeRepetition(
      Key key, @Nullable KeyMetadata base, ReplayableRow row) {
    KeyMetadata value = row.spans().getLast().base();
    if (value == null || value.isTombstone()) {
      return null;
    }
    PurgedKeys.Purge purge = PurgedKeys.findLastPurge(context, key);
    long flushEpoch = context.state().takeover.flushEpoch;
    Version deleted;
    if (purge.ownDelete()
        && purge.version().isAfter(row.end())
        && context.state().history.containsVersion(purge.version())) {
      deleted = purge.version();
    } else if (flushEpoch >= row.end().epoch() && flushEpoch > value.origin().epoch()) {
      deleted = Version.max(new Version(flushEpoch, 0), row.end());
    } else {
      return null;
    }
    return deleted.isAfter(value.origin())
            && (base == null || deleted.isAfter(base.origin()))
            && row.getLastChange().epoch() > Math.max(deleted.epoch(), flushEpoch)
        ? deleted
        : null;
  }

  /** Returns the last base of {@code row} that is a record in this source's history. */
  private Optional<KeyMetadata> findLastKnownValue(ReplayableRow row) {
    return row.spans().reversed().stream()
        .flatMap(span -> Stream.ofNullable(span.base()))
        .filter(base -> !base.isTombstone() && context.state().history.containsChange(base))
        .findFirst();
  }

  private static boolean lacksOrigin(@Nullable KeyMetadata metadata) {
    return metadata == null || metadata.origin().equals(Version.ZERO);
  }

  /**
   * Repeats {@code write} on the source's record, and returns whether it got a version.
   *
   * @param newerValue whether the {@code offered} writes were made without that record's value
   */
  private boolean repeatWrites(
      Key key, ReplayableWrite write, ReplayableRow offered, boolean newerValue) {
    ReplayableWrite offeredWrite = offered.getWritesAfter(Version.ZERO);
    KeyState state = context.leader().getKeyState(key);
    byte[] record = state == null ? null : state.record();
    byte[] result = CommandReplay.replayWrite(key, record, write);
    if (newerValue
        && state != null
        && record != null
        && (offeredWrite.commands() == null
            || !Arrays.equals(result, CommandReplay.replayExpiry(record, write)))) {
      AdoptionConflicts.addSingleKey(
          context, hello.history(), key, state.metadata().origin(), record);
    }
    // The result must not have a lower origin than the state that the sink has shown.
    boolean needsOrigin =
        offeredWrite.changesRecord()
            && (state == null || offered.getLastChange().isAfter(state.metadata().origin()));
    if (!needsOrigin && Arrays.equals(result, record)) {
      return false;
    }
    context.leader().writeRecord(key, result, null, false);
    AdoptedKeys.addKey(context, key, offered.end(), offered.end());
    return true;
  }
}
