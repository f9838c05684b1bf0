package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.collection.PageTree;
import io.headwater.collection.PagedHeader;
import io.headwater.link.Statement;
import io.headwater.partition.write.SubRowWriter;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SinkMessage.RestoreGroup;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RowRange;
import io.headwater.replication.state.SinkRecord;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.synchronous.PendingWrites;
import io.headwater.storage.Table;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * At the source, repeats each group of one sink's lost writes as one write, or not at all.
 *
 * <p>An applied group leaves a row in {@link Table#APPLIED_GROUPS} until the sink has no lost
 * write, so a request that is repeated after a lost reply has no effect. The row's key is the
 * sink's name, the group's last version, its size and its last key. Releases before 0.4.0 omitted
 * that key.
 */
public final class LostWriteReceiver {
  private final LeaderContext context;
  private final PendingWrites synchronousWrites;
  private final String sinkName;
  private final SinkRecord sink;

  public LostWriteReceiver(
      LeaderContext context, PendingWrites synchronousWrites, String sinkName, SinkRecord sink) {
    this.synchronousWrites = synchronousWrites;
    this.context = context;
    this.sinkName = sinkName;
    this.sink = sink;
  }

  /** Returns the receiver of this source's own lost writes, for which it has kept no tombstone. */
  public static LostWriteReceiver createLocal(
      LeaderContext context, PendingWrites synchronousWrites) {
    var record = new SinkRecord();
    record.tombstonesReleased = true;
    return new LostWriteReceiver(
        context, synchronousWrites, context.getConfig().siteName(), record);
  }

  /** Call this on the result of {@link #createLocal} when an apply has ended. */
  public void releaseLocalRows() {
    if (context.state().incidents.countWrites(UnresolvedWrite.Kind.LOST) == 0) {
      releaseRows();
    }
  }

  public void recordReport(SinkMessage.LostWriteReport report) {
    boolean resolved =
        (sink.lostWriteCount > 0 || !sink.tombstonesReleased)
            && report.lostWriteCount() == 0
            && !report.needsTombstones();
    sink.lostWriteCount = report.lostWriteCount();
    sink.conflictCount = report.conflictCount();
    sink.quarantinedKeyCount = report.quarantinedKeyCount();
    sink.tombstonesReleased |= !report.needsTombstones();
    if (resolved) {
      releaseRows();
    }
  }

  private void releaseRows() {
    RowRange.matchPrefix(new ByteWriter().writeString(sinkName).toByteArray())
        .deleteRows(context.leader(), Table.APPLIED_GROUPS);
    MissedRemovals.releaseRows(context);
    if (!MissedRemovals.mayHaveLostWrites(context.state())) {
      RepeatedWrites.deleteRows(context);
    }
    context.commitState(() -> {});
  }

  /**
   * Writes the groups of {@code statements} that do not conflict, and replies once they are
   * durable.
   */
  public void applyGroups(
      SinkMessage.Restore restore,
      List<Statement> statements,
      Consumer<SourceMessage.RestoreReply> reply) {
    BitSet appliedGroups = new BitSet();
    BitSet unconfirmedGroups = new BitSet();
    if (context.leader().getWriteFailure() != null
        || context.getReplica().getContext().diskFull().getAsBoolean()) {
      reply.accept(
          new SourceMessage.RestoreReply(false, appliedGroups, unconfirmedGroups, Version.ZERO));
      return;
    }
    List<RestoreGroup> groups = restore.groups();
    long writeCount = groups.stream().mapToLong(RestoreGroup::writeCount).sum();
    if (writeCount != statements.size()
        || groups.stream().anyMatch(group -> group.writeCount() == 0)) {
      throw new MalformedDataException(
          "a Restore has %d statements; expected writeCount=%d in groups that are not empty"
              .formatted(statements.size(), writeCount));
    }
    statements.forEach(Statements::getWholeRecord);
    context.getPendingState().prefetchKeys(Statements.getKeys(statements));
    int start = 0;
    for (int index = 0; index < groups.size(); index++) {
      RestoreGroup group = groups.get(index);
      List<Statement> writes = statements.subList(start, start + group.writeCount());
      boolean refused = restore.overwrite() && isPartlyRepeated(writes);
      appliedGroups.set(index, !refused && applyGroup(restore, group, writes));
      unconfirmedGroups.set(index, refused || isUnconfirmed(group));
      start += group.writeCount();
    }
    var result =
        new SourceMessage.RestoreReply(
            true,
            appliedGroups,
            unconfirmedGroups,
            context.getPendingState().getState().position());
    context.getEntryBuilder().commitEntry(() -> reply.accept(result));
  }

  /** Another site may list some of {@code writes} as a group of their own. */
  private boolean isPartlyRepeated(List<Statement> writes) {
    long repeatedCount =
        writes.stream().filter(write -> RepeatedWrites.containsWrite(context, write)).count();
    return repeatedCount > 0 && repeatedCount < writes.size();
  }

  /** Returns whether {@code group}, which has {@code writes}, has taken effect, now or earlier. */
  private boolean applyGroup(
      SinkMessage.Restore restore, RestoreGroup group, List<Statement> writes) {
    boolean overwrite = restore.overwrite();
    ByteWriter keyWriter =
        new ByteWriter()
            .writeString(sinkName)
            .writeBytes(writes.getLast().version().encodeSortable())
            .writeInt(writes.size());
    byte[] formerRowKey = keyWriter.toByteArray();
    byte[] rowKey =
        keyWriter.writeBytes(Statements.getKey(writes.getLast()).getBytes()).toByteArray();
    if (context.getPendingState().findRow(Table.APPLIED_GROUPS, rowKey) != null
        || context.getPendingState().findRow(Table.APPLIED_GROUPS, formerRowKey) != null
        || writes.stream().allMatch(write -> RepeatedWrites.containsWrite(context, write))) {
      return true;
    }
    if (writes.stream()
        .allMatch(write -> hasEqualRecord(write) && (overwrite || isProvenByEquality(write)))) {
      // Another site may list an earlier lost write of these keys.
      writes.forEach(write -> MissedRemovals.recordRemoval(context, Statements.getKey(write)));
    } else {
      boolean permitted =
          overwrite
              ? mayOverwrite(group, writes, restore.overwriteLimit())
              : !group.superseded()
                  && writes.stream().allMatch(write -> isUnchanged(write, group.fork()));
      if (!permitted) {
        return false;
      }
      var subRows = new SubRowWriter(context.leader());
      Version start = context.getPendingState().getState().position();
      for (Statement write : writes) {
        Key key = Statements.getKey(write);
        byte[] record = Statements.getWholeRecord(write);
        subRows.observeChange(key, record);
        context.getEntryBuilder().writeRecord(key, record, writes.size() > 1);
      }
      subRows.writeSubRows(null);
      synchronousWrites.addInternalWrite(Statements.getKeys(writes), start);
    }
    context.getEntryBuilder().changeRow(Table.APPLIED_GROUPS, rowKey, new byte[0]);
    Version position = context.getPendingState().getState().position();
    for (Statement write : writes) {
      RepeatedWrites.addWrite(
          context,
          Statements.getKey(write),
          write.version(),
          Statements.getWholeRecord(write),
          position);
    }
    return true;
  }

  /**
   * Returns whether an equal record shows that {@code lostWrite} has taken effect. In general it
   * does not: both epochs may have added the same amount.
   */
  private boolean isProvenByEquality(Statement lostWrite) {
    KeyMetadata current = context.getPendingState().getKeyMetadata(Statements.getKey(lostWrite));
    return current == null
        || current.isTombstone()
        || current.version().equals(lostWrite.version())
        || RepeatedWrites.containsWrite(context, lostWrite);
  }

  private boolean mayOverwrite(
      RestoreGroup group, List<Statement> writes, SinkMessage.@Nullable OverwriteLimit limit) {
    return (!isUnconfirmed(group) || writes.stream().allMatch(this::hasBaseRecord))
        && (limit == null
            || writes.stream()
                .noneMatch(write -> mayHaveChangedAfter(Statements.getKey(write), limit)));
  }

  private boolean mayHaveChangedAfter(Key key, SinkMessage.OverwriteLimit limit) {
    KeyMetadata current = context.getPendingState().getKeyMetadata(key);
    return MissedRemovals.mayContainKeyAfter(context, key, limit.time())
        || (current != null
            ? current.version().isAfter(limit.position())
            : context.leader().mayHavePurgedChangeAfter(key, limit.position()));
  }

  /** A source knows what it has applied since its fork, also in the epochs before a raise. */
  private boolean isUnconfirmed(RestoreGroup group) {
    return group.sentEpoch() != Epochs.NONE
        && !context.state().takeover.isOwnEpoch(group.sentEpoch());
  }

  /** Returns whether the key has the record that the diverged site found when it rejoined. */
  private boolean hasBaseRecord(Statement lostWrite) {
    KeyMetadata current = context.getPendingState().getKeyMetadata(Statements.getKey(lostWrite));
    return current != null && current.version().equals(lostWrite.baseVersion());
  }

  private boolean hasEqualRecord(Statement lostWrite) {
    Key key = Statements.getKey(lostWrite);
    byte[] current = readRecord(key);
    byte[] lost = Statements.getWholeRecord(lostWrite);
    return (current != null && lost != null && PagedHeader.isHeader(current))
        ? new PageTree(key, PagedHeader.decodeHeader(current), this::readRecord).hasValue(lost)
        : Arrays.equals(current, lost);
  }

  private byte @Nullable [] readRecord(Key key) {
    KeyState state = context.getPendingState().getKeyState(key);
    return state == null ? null : state.record();
  }

  /**
   * Returns whether the key still has the record at the base version of {@code lostWrite} or, if
   * that is null, has no record and provably no delete after {@code fork}.
   *
   * @param fork see {@link RestoreGroup}
   */
  private boolean isUnchanged(Statement lostWrite, @Nullable Version fork) {
    Key key = Statements.getKey(lostWrite);
    ReplicationState state = context.state();
    // A later takeover may have lost a transaction of which the write includes a part.
    if ((fork != null && !state.history.containsVersion(key.getSlotGroup(), fork))
        || state.takeover.flushEpoch > lostWrite.version().epoch()
        || !hasRecordedAllWritesAfter(key.getSlotGroup(), lostWrite.version())
        || MissedRemovals.mayContainKey(context, key)) {
      return false;
    }
    KeyMetadata current = context.getPendingState().getKeyMetadata(key);
    if (current != null && !current.isTombstone()) {
      return hasBaseRecord(lostWrite) && !current.version().isAfter(lostWrite.version());
    }
    Version lastDelete =
        Version.max(
            current == null ? Version.ZERO : current.version(),
            context.getTombstoneHorizon(key.getSlotGroup()));
    return lostWrite.baseVersion() == null
        && !lastDelete.isAfter(fork != null ? fork : lostWrite.version());
  }

  /**
   * A write that changes no byte leaves a row of {@link MissedRemovals} only at the source that
   * made it, and only from its takeover until the sink has released them. An epoch outside the
   * lineage may have run beside an earlier source.
   */
  private boolean hasRecordedAllWritesAfter(int slotGroup, Version version) {
    ReplicationState state = context.state();
    List<Long> epochs =
        state.history.listLineage(slotGroup).stream()
            .map(segment -> segment.end().epoch())
            .toList();
    return !sink.tombstonesReleased
        && epochs.contains(version.epoch())
        && epochs.stream()
            .allMatch(epoch -> epoch <= version.epoch() || state.takeover.isOwnEpoch(epoch));
  }
}
