package io.headwater.replication;

import io.headwater.codec.Statement;
import io.headwater.link.SiteLink;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Repeats a former source's lost writes at the current source, one page per round trip. */
final class LostWriteRestore {
  private static final int PAGE_SIZE = 256;

  private final LeaderContext context;
  private final SessionChannel channel;
  private final boolean overwrite;
  private final CompletableFuture<ReplicationControl.ApplyResult> result;
  private List<LostWriteTable.Row> page = List.of();
  private long appliedCount;
  private long conflictCount;

  /** At the former source, starts sending. */
  LostWriteRestore(
      LeaderContext context,
      SessionChannel channel,
      boolean overwrite,
      CompletableFuture<ReplicationControl.ApplyResult> result) {
    this.context = context;
    this.channel = channel;
    this.overwrite = overwrite;
    this.result = result;
    sendPage(Version.ZERO);
  }

  /**
   * At the current source, writes those of {@code statements} that do not conflict, and replies
   * once they are durable.
   */
  static void applyWrites(
      LeaderContext context,
      boolean acceptingWrites,
      SinkMessage.Restore restore,
      List<Statement> statements,
      Consumer<SourceMessage> reply) {
    BitSet appliedWrites = new BitSet();
    if (!acceptingWrites) {
      reply.accept(new SourceMessage.RestoreReply(false, appliedWrites));
      return;
    }
    statements.forEach(Statements::getWholeRecord);
    context.leader().prefetchKeys(Statements.getKeys(statements));
    for (int index = 0; index < statements.size(); index++) {
      Statement statement = statements.get(index);
      Key key = Statements.getKey(statement);
      byte[] record = Statements.getWholeRecord(statement);
      KeyState current = context.leader().getKeyState(key);
      byte[] currentRecord = current == null ? null : current.record();
      boolean unchanged =
          !restore.supersededWrites().get(index) && isUnchanged(context, current, statement);
      if (Arrays.equals(currentRecord, record)) {
        appliedWrites.set(index);
      } else if (unchanged || restore.overwrite()) {
        context.leader().writeRecord(key, record, null, true);
        appliedWrites.set(index);
      }
    }
    context
        .leader()
        .commitEntry(() -> reply.accept(new SourceMessage.RestoreReply(true, appliedWrites)));
  }

  /**
   * Returns whether the key still has the record at the base version of {@code lostWrite} or, if
   * that is null, has no record and provably no newer delete.
   */
  private static boolean isUnchanged(
      LeaderContext context, @Nullable KeyState current, Statement lostWrite) {
    if (current != null && current.record() != null) {
      return current.metadata().version().equals(lostWrite.baseVersion());
    }
    Version deleteOrigin = current == null ? Version.ZERO : current.metadata().origin();
    return lostWrite.baseVersion() == null
        && !context.state().isOwnEpoch(deleteOrigin.epoch())
        && !deleteOrigin.isAfter(lostWrite.version())
        && hasAllTombstonesAfter(context, lostWrite.version());
  }

  /** Only the source of an epoch is certain to have had a tombstone for each of its deletes. */
  private static boolean hasAllTombstonesAfter(LeaderContext context, Version version) {
    ReplicationState state = context.state();
    return !context.getTombstoneHorizon().isAfter(version)
        && state.history.branches().stream()
            .allMatch(
                branch -> branch.epoch() <= version.epoch() || state.isOwnEpoch(branch.epoch()));
  }

  /**
   * At a sink, returns whether it has a lost write that the source can check against the tombstones
   * of the current epoch.
   */
  static boolean hasCheckableWrites(LeaderContext context) {
    List<History.Branch> branches = context.state().history.branches();
    if (branches.size() < 2) {
      return false;
    }
    var previousEpochStart = new Version(branches.get(branches.size() - 2).epoch(), 0);
    return !LostWriteTable.readRows(context.getStore(), previousEpochStart, 1).isEmpty();
  }

  /** Returns whether every remaining lost write has been found to conflict. */
  boolean hasSucceeded() {
    return result.state() == Future.State.SUCCESS;
  }

  boolean isDone() {
    return result.isDone();
  }

  void failRestore(String cause) {
    result.completeExceptionally(
        new RequestRefusedException(
            cause + " after " + appliedCount + " lost writes were applied"));
  }

  void receiveReply(SourceMessage.RestoreReply reply) {
    if (!reply.accepted() || page.isEmpty()) {
      failRestore("the source stopped accepting writes");
      return;
    }
    for (int index = 0; index < page.size(); index++) {
      if (reply.appliedWrites().get(index)) {
        LostWriteTable.deleteRow(context.leader(), page.get(index));
        appliedCount++;
      } else {
        conflictCount++;
      }
    }
    context
        .leader()
        .commitEntry(
            () -> {
              if (!isDone()) {
                sendPage(page.getLast().write().version());
              }
            });
  }

  private void sendPage(Version after) {
    page = LostWriteTable.readRows(context.getStore(), after, PAGE_SIZE);
    if (page.isEmpty()) {
      result.complete(new ReplicationControl.ApplyResult(appliedCount, conflictCount));
      return;
    }
    BitSet supersededWrites = new BitSet();
    List<Statement> statements = new ArrayList<>();
    for (LostWriteTable.Row row : page) {
      ReplicationControl.LostWrite write = row.write();
      supersededWrites.set(statements.size(), write.superseded());
      statements.add(
          Statements.createWhole(
              new Key(write.key()),
              write.version(),
              write.version(),
              row.replacedBy(),
              OptionalInt.empty(),
              write.record()));
    }
    channel.sendPacket(
        new SinkMessage.Restore(overwrite, supersededWrites), statements, SiteLink.Traffic.STREAM);
  }
}
