package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.link.Statement;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RowRange;
import io.headwater.replication.state.SinkRecord;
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
 * sink's name, the group's last version and its size.
 */
public final class LostWriteReceiver {
  private final LeaderContext context;
  private final String sinkName;
  private final SinkRecord sink;

  public LostWriteReceiver(LeaderContext context, String sinkName, SinkRecord sink) {
    this.context = context;
    this.sinkName = sinkName;
    this.sink = sink;
  }

  public void recordAck(SinkMessage.Ack ack) {
    boolean resolved =
        (sink.lostWriteCount > 0 || !sink.tombstonesReleased)
            && ack.lostWriteCount() == 0
            && !ack.needsTombstones();
    sink.lostWriteCount = ack.lostWriteCount();
    sink.conflictCount = ack.conflictCount();
    sink.tombstonesReleased |= !ack.needsTombstones();
    if (resolved) {
      RowRange.matchPrefix(new ByteWriter().writeString(sinkName).toByteArray())
          .deleteRows(context.leader(), Table.APPLIED_GROUPS);
      MissedRemovals.releaseRows(context);
      context.commitState(() -> {});
    }
  }

  /**
   * Writes the groups of {@code statements} that do not conflict, and replies once they are
   * durable.
   */
  public void applyGroups(
      SinkMessage.Restore restore, List<Statement> statements, Consumer<SourceMessage> reply) {
    BitSet appliedGroups = new BitSet();
    if (context.leader().getWriteFailure() != null
        || context.getReplica().getContext().diskFull().getAsBoolean()) {
      reply.accept(new SourceMessage.RestoreReply(false, appliedGroups));
      return;
    }
    if (restore.groupEnds().length() != statements.size()) {
      throw new MalformedDataException(
          "the groups of a Restore have %d statements; expected %d"
              .formatted(restore.groupEnds().length(), statements.size()));
    }
    statements.forEach(Statements::getWholeRecord);
    context.leader().prefetchKeys(Statements.getKeys(statements));
    for (int groupIndex = 0, start = 0; start < statements.size(); groupIndex++) {
      int end = restore.groupEnds().nextSetBit(start) + 1;
      boolean superseded = !restore.supersededWrites().get(start, end).isEmpty();
      appliedGroups.set(
          groupIndex,
          applyGroup(
              statements.subList(start, end),
              superseded,
              restore.unconfirmedGroups().get(groupIndex),
              restore));
      start = end;
    }
    context
        .leader()
        .commitEntry(() -> reply.accept(new SourceMessage.RestoreReply(true, appliedGroups)));
  }

  /**
   * Returns whether {@code group} has taken effect, now or earlier.
   *
   * @param unconfirmed whether an earlier source may have applied it
   */
  private boolean applyGroup(
      List<Statement> group, boolean superseded, boolean unconfirmed, SinkMessage.Restore restore) {
    byte[] rowKey =
        new ByteWriter()
            .writeString(sinkName)
            .writeBytes(group.getLast().version().encodeSortable())
            .writeInt(group.size())
            .toByteArray();
    if (RowRange.matchPrefix(rowKey).findFirstValue(context.getStore(), Table.APPLIED_GROUPS)
        != null) {
      return true;
    }
    // One equal key proves nothing: both epochs may have spent the same balance.
    boolean equal = group.stream().allMatch(this::hasEqualRecord);
    boolean permitted =
        restore.overwrite()
            ? !unconfirmed || group.stream().allMatch(this::hasBaseRecord)
            : !superseded && group.stream().allMatch(write -> isUnchanged(write, restore.fork()));
    // An equal record needs a new origin too, or adoption could replace it with an earlier write.
    List<Statement> writes =
        group.stream()
            .filter(write -> !equal || write.version().isAfter(getOrigin(write)))
            .toList();
    if (!permitted && (!equal || (superseded && !restore.overwrite() && !writes.isEmpty()))) {
      return false;
    }
    for (Statement write : writes) {
      context
          .leader()
          .writeRecord(
              Statements.getKey(write), Statements.getWholeRecord(write), null, group.size() > 1);
    }
    context.leader().changeRow(Table.APPLIED_GROUPS, rowKey, new byte[0]);
    return true;
  }

  private Version getOrigin(Statement lostWrite) {
    KeyMetadata current = context.leader().getKeyMetadata(Statements.getKey(lostWrite));
    return current == null ? Version.ZERO : current.origin();
  }

  /** Returns whether the key has the record that the former source found when it rejoined. */
  private boolean hasBaseRecord(Statement lostWrite) {
    KeyMetadata current = context.leader().getKeyMetadata(Statements.getKey(lostWrite));
    return current != null && current.version().equals(lostWrite.baseVersion());
  }

  private boolean hasEqualRecord(Statement lostWrite) {
    KeyState current = context.leader().getKeyState(Statements.getKey(lostWrite));
    return Arrays.equals(
        current == null ? null : current.record(), Statements.getWholeRecord(lostWrite));
  }

  /**
   * Returns whether the key still has the record at the base version of {@code lostWrite} or, if
   * that is null, has no record and provably no newer delete. A record that preceded the lost write
   * and was adopted after the rejoin is no change.
   *
   * @param fork see {@link SinkMessage.Restore}
   */
  private boolean isUnchanged(Statement lostWrite, @Nullable Version fork) {
    // A later takeover may have lost a transaction of which the write includes a part.
    if ((fork != null && !context.state().history.containsVersion(fork))
        || context.state().takeover.flushEpoch > lostWrite.version().epoch()
        || !hasRecordedAllWritesAfter(lostWrite.version())
        || MissedRemovals.mayContainKey(context, Statements.getKey(lostWrite))) {
      return false;
    }
    KeyState current = context.leader().getKeyState(Statements.getKey(lostWrite));
    Version version = lostWrite.version();
    Version origin = getOrigin(lostWrite);
    if (origin.isAfter(version)) {
      return false;
    }
    if (current != null && current.record() != null) {
      return hasBaseRecord(lostWrite) || origin.epoch() == version.epoch();
    }
    return lostWrite.baseVersion() == null
        && !context.state().takeover.isOwnEpoch(origin.epoch())
        && precedesLostWrite(origin, version, fork)
        && precedesLostWrite(context.getTombstoneHorizon(), version, fork)
        && !context.state().takeover.isOwnEpoch(context.getTombstoneHorizon().epoch());
  }

  /**
   * Returns whether the lost write at {@code version} was made with the change from {@code origin}.
   */
  private boolean precedesLostWrite(Version origin, Version version, @Nullable Version fork) {
    return (fork == null || origin.equals(Version.ZERO) || origin.epoch() == version.epoch())
        ? !origin.isAfter(version)
        : !origin.isAfter(fork) && context.state().history.containsVersion(origin);
  }

  /**
   * A write that changes no byte leaves a tombstone or a row of {@link MissedRemovals} only at the
   * source that made it, and only from its takeover until the sink has released them.
   */
  private boolean hasRecordedAllWritesAfter(Version version) {
    ReplicationState state = context.state();
    return !sink.tombstonesReleased
        && state.history.branches().stream()
            .allMatch(
                branch ->
                    branch.epoch() <= version.epoch() || state.takeover.isOwnEpoch(branch.epoch()));
  }
}
