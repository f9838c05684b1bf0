package io.headwater.replication.lostwrites;

import io.headwater.link.SiteLink;
import io.headwater.link.Statement;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Groups;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Row;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.session.ReplyMemory;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.Incident;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.storage.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a former source's lost writes to the {@link LostWriteReceiver}, one page per round trip,
 * and deletes the groups that it has applied.
 */
public final class LostWriteRestore {
  public static final String NOT_REJOINED = "this site has not finished rejoining its source";

  private final LeaderContext context;
  private final SessionChannel channel;
  private final SessionScope scope;
  private final ReplyMemory memory;
  private final boolean overwrite;
  private final CompletableFuture<ApplyResult> result;
  private final Deque<Groups> remainingGroups = new ArrayDeque<>();
  private List<List<Row>> sentGroups = List.of();
  private boolean wholeIncidents;
  private long appliedCount;
  private long conflictCount;
  private long refusedCount;

  public LostWriteRestore(
      LeaderContext context,
      SessionChannel channel,
      SessionScope scope,
      boolean overwrite,
      CompletableFuture<ApplyResult> result) {
    this.context = context;
    this.channel = channel;
    this.scope = scope;
    this.memory = new ReplyMemory(context, scope);
    this.overwrite = overwrite;
    this.result = result;
  }

  /**
   * Starts sending {@code selected}, each of which is a whole incident if {@code allKeys} is set.
   */
  public void sendGroups(List<Groups> selected, boolean allKeys) {
    remainingGroups.addAll(selected);
    wholeIncidents = allKeys;
    scope.executeTask(this::readPage);
  }

  public void failRestore(String cause) {
    memory.releasePage();
    result.completeExceptionally(
        new RequestRefusedException(
            cause + " after " + appliedCount + " lost writes were applied"));
  }

  public void receiveReply(SourceMessage.RestoreReply reply) {
    if (!reply.accepted() || sentGroups.isEmpty()) {
      failRestore("the source stopped accepting writes");
      return;
    }
    for (int index = 0; index < sentGroups.size(); index++) {
      List<Row> group = sentGroups.get(index);
      if (reply.appliedGroups().get(index)) {
        group.forEach(
            row -> context.leader().changeRow(Table.UNRESOLVED_WRITES, row.rowKey(), null));
        context
            .state()
            .incidents
            .subtractWrites(UnresolvedWrite.Kind.LOST, group.getFirst().epoch(), group.size());
        appliedCount += group.size();
        SentGroups.removeGroup(context, group);
      } else if (SentGroups.wasSentToOtherSource(context, group)) {
        refusedCount += group.size();
      } else {
        conflictCount += group.size();
        SentGroups.removeGroup(context, group);
      }
    }
    sentGroups = List.of();
    scope.commitState(this::readPage);
  }

  private void readPage() {
    Groups groups = remainingGroups.poll();
    if (groups != null) {
      memory.readPage(
          view -> new RestorePage(view, groups),
          RestorePage::countBytes,
          page -> sendPage(groups, page));
      return;
    }
    memory.releasePage();
    long remainingCount = context.state().incidents.countWrites(UnresolvedWrite.Kind.LOST);
    var totals =
        new ApplyResult(
            appliedCount,
            conflictCount,
            refusedCount,
            remainingCount - conflictCount - refusedCount);
    scope.commitState(() -> result.complete(totals));
  }

  private void sendPage(Groups groups, RestorePage page) {
    if (page.lastRow != null) {
      remainingGroups.addFirst(groups.withRange(groups.range().skipThrough(page.lastRow.rowKey())));
    } else if (wholeIncidents) {
      context.state().incidents.getOrCreateIncident(groups.kind(), groups.epoch()).checked = true;
    }
    refusedCount += page.refusedCount;
    sentGroups = page.groups;
    if (sentGroups.isEmpty()) {
      readPage();
      return;
    }
    Incident incident =
        context.state().incidents.getOrCreateIncident(groups.kind(), groups.epoch());
    BitSet groupEnds = new BitSet();
    BitSet supersededWrites = new BitSet();
    BitSet unconfirmedGroups = new BitSet();
    List<Statement> statements = new ArrayList<>();
    for (int index = 0; index < sentGroups.size(); index++) {
      List<Row> group = sentGroups.get(index);
      unconfirmedGroups.set(index, SentGroups.wasSentToOtherSource(context, group));
      SentGroups.addGroup(context, group);
      for (Row row : group) {
        UnresolvedWriteTable.Content write = row.content();
        supersededWrites.set(
            statements.size(),
            write.superseded() || (write.marked() && incident.dependsOnForeignChanges));
        statements.add(
            Statements.createWhole(
                write.key(),
                write.version(),
                write.version(),
                write.replacedBy(),
                OptionalInt.empty(),
                write.record()));
      }
      groupEnds.set(statements.size() - 1);
    }
    var restore =
        new SinkMessage.Restore(
            overwrite, groupEnds, supersededWrites, unconfirmedGroups, incident.fork);
    scope.commitState(() -> channel.sendPacket(restore, statements, SiteLink.Traffic.STREAM));
  }
}
