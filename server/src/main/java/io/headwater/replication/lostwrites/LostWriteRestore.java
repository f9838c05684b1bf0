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
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends a former source's lost writes to the {@link LostWriteReceiver}, one page per round trip,
 * and deletes the groups that it has applied. If a session ends, the next one of the same epoch
 * repeats the unanswered page, which the source applies at most once.
 */
public final class LostWriteRestore {
  public static final String NOT_REJOINED = "this site has not finished rejoining its source";

  /** Covers a change of gateway and an election at the source. */
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_ATTEMPTS_PER_PAGE = 5;

  private record Session(SessionChannel channel, SessionScope scope, ReplyMemory memory) {}

  private final LeaderContext context;
  private final long epoch;
  private final boolean overwrite;
  private final CompletableFuture<ApplyResult> result;
  private final Deque<Groups> remainingGroups = new ArrayDeque<>();
  private final boolean wholeIncidents;
  private @Nullable Session session;

  /** The unanswered page of the first of {@link #remainingGroups}. */
  private @Nullable RestorePage sentPage;

  private int attemptCount;
  private long lastLiveNanos;
  private long appliedCount;
  private long conflictCount;
  private long refusedCount;

  /** Each of {@code selected} is a whole incident if {@code wholeIncidents} is set. */
  public LostWriteRestore(
      LeaderContext context,
      long epoch,
      List<Groups> selected,
      boolean wholeIncidents,
      boolean overwrite,
      CompletableFuture<ApplyResult> result) {
    this.context = context;
    this.epoch = epoch;
    this.wholeIncidents = wholeIncidents;
    this.overwrite = overwrite;
    this.result = result;
    lastLiveNanos = context.getNanoTime();
    remainingGroups.addAll(selected);
  }

  /** Returns whether the restore waits for {@link #attachSession}. */
  public boolean needsSession() {
    return session == null || session.scope.isClosed();
  }

  /** Returns whether a page is unanswered. A reply does not name its page. */
  public boolean isAwaitingReply() {
    return sentPage != null;
  }

  public boolean isDone() {
    return result.isDone();
  }

  /** Fails the restore if it cannot continue; {@code sourceLive} tells that the stream arrives. */
  public void checkProgress(boolean sourceLive) {
    if (sourceLive) {
      lastLiveNanos = context.getNanoTime();
    }
    if (context.state().epoch != epoch) {
      failRestore("the epoch changed");
    } else if (context.hasElapsed(SESSION_TIMEOUT, lastLiveNanos)) {
      failRestore("this site is not connected to its source");
    } else if (needsSession() && attemptCount >= MAX_ATTEMPTS_PER_PAGE) {
      failRestore(attemptCount + " sessions with the source have ended without a reply");
    }
  }

  /** Starts or continues in the session of {@code channel}, until {@code scope} closes. */
  public void attachSession(SessionChannel channel, SessionScope scope) {
    var attached = new Session(channel, scope, new ReplyMemory(context, scope));
    attemptCount++;
    session = attached;
    sentPage = null;
    scope.executeTask(() -> readPage(attached));
  }

  private void failRestore(String cause) {
    result.completeExceptionally(
        new RequestRefusedException(
            cause + " after " + appliedCount + " lost writes were applied"));
  }

  public void receiveReply(SourceMessage.RestoreReply reply) {
    Session current = Objects.requireNonNull(session);
    RestorePage page = sentPage;
    sentPage = null;
    if (!reply.accepted() || page == null || isDone()) {
      current.memory.releasePage();
      failRestore("the source stopped accepting writes");
      return;
    }
    attemptCount = 1;
    List<List<Row>> sentGroups = page.groups;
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
    finishPage(page);
    current.scope.commitState(() -> readPage(current));
  }

  private void readPage(Session current) {
    Groups groups = remainingGroups.peek();
    if (groups != null && !result.isDone()) {
      current.memory.readPage(
          view -> new RestorePage(view, groups),
          RestorePage::countBytes,
          page -> sendPage(current, groups, page));
      return;
    }
    current.memory.releasePage();
    long remainingCount = context.state().incidents.countWrites(UnresolvedWrite.Kind.LOST);
    var totals =
        new ApplyResult(
            appliedCount,
            conflictCount,
            refusedCount,
            remainingCount - conflictCount - refusedCount);
    current.scope.commitState(() -> result.complete(totals));
  }

  private void finishPage(RestorePage page) {
    Groups groups = remainingGroups.remove();
    if (page.lastRow != null) {
      remainingGroups.addFirst(groups.withRange(groups.range().skipThrough(page.lastRow.rowKey())));
    } else if (wholeIncidents) {
      context.state().incidents.getOrCreateIncident(groups.kind(), groups.epoch()).checked = true;
    }
    refusedCount += page.refusedCount;
  }

  private void sendPage(Session current, Groups groups, RestorePage page) {
    if (isDone()) {
      current.memory.releasePage();
      return;
    }
    List<List<Row>> sentGroups = page.groups;
    if (sentGroups.isEmpty()) {
      finishPage(page);
      readPage(current);
      return;
    }
    sentPage = page;
    Incident incident =
        context.state().incidents.getOrCreateIncident(groups.kind(), groups.epoch());
    // Any write may follow an unlisted delete of its key and of others.
    boolean incomplete = groups.grouping() == Incident.Grouping.INCOMPLETE_SLOTS;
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
            incomplete
                || write.superseded()
                || (write.marked() && incident.dependsOnForeignChanges));
        statements.add(
            Statements.createWhole(
                write.key(),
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
    current.scope.commitState(
        () -> current.channel.sendPacket(restore, statements, SiteLink.Traffic.STREAM));
  }
}
