package io.headwater.replication.lostwrites;

import io.headwater.link.SiteLink;
import io.headwater.link.Statement;
import io.headwater.partition.repair.Quarantine;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Groups;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Row;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.protocol.Statements;
import io.headwater.replication.session.ReplyMemory;
import io.headwater.replication.session.SessionScope;
import io.headwater.replication.state.CommandCounts;
import io.headwater.replication.state.Incident;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.storage.Table;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a site's lost writes to the {@link LostWriteReceiver}, one page per round trip. It deletes
 * the applied groups, and releases their keys from quarantine, once this site holds the repeated
 * writes. If a session ends, the next one of the same epoch repeats the unfinished page, which the
 * source applies at most once.
 */
public final class LostWriteRestore {
  /** Covers a change of gateway and an election at the source. */
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_ATTEMPTS_PER_PAGE = 5;

  private record Session(
      BiConsumer<SinkMessage.Restore, List<Statement>> sender,
      SessionScope scope,
      ReplyMemory memory) {}

  private record AnsweredPage(RestorePage page, SourceMessage.RestoreReply reply) {}

  private final LeaderContext context;
  private final long commandId;
  private final long epoch;
  private final String sourceSite;
  private final boolean overwrite;
  private final SinkMessage.@Nullable OverwriteLimit overwriteLimit;
  private final CompletableFuture<ApplyResult> result;
  private final Deque<Groups> remainingGroups = new ArrayDeque<>();
  private final boolean wholeIncidents;
  private final long minEpoch;
  private @Nullable Session session;

  /** The unanswered page of the first of {@link #remainingGroups}. */
  private @Nullable RestorePage sentPage;

  /** That page once it is answered, until this site has reached the position of the reply. */
  private @Nullable AnsweredPage answeredPage;

  private int attemptCount;
  private long lastLiveNanos;
  private long conflictCount;
  private long refusedCount;
  private long preUpgradeRefusedCount;

  /**
   * {@code selected} is the result of {@code selection}. A page can arrive after the command has
   * failed, so {@code overwrite} replaces no change after {@code start} of the command.
   */
  public LostWriteRestore(
      LeaderContext context,
      long commandId,
      long epoch,
      List<Groups> selected,
      WriteSelection selection,
      boolean overwrite,
      SinkMessage.OverwriteLimit start,
      CompletableFuture<ApplyResult> result) {
    this.context = context;
    this.commandId = commandId;
    this.epoch = epoch;
    sourceSite = context.state().sourceSite;
    wholeIncidents = selection.keys().isEmpty();
    this.overwrite = overwrite;
    overwriteLimit =
        overwrite && context.getDirective().clusterVersion() >= ClusterVersionRange.RELEASE_0_5
            ? start
            : null;
    this.result = result;
    lastLiveNanos = context.getNanoTime();
    // Releases before 0.4.0 did not record every write that the conflict check needs.
    minEpoch =
        overwrite || selection.isExplicit() ? Epochs.NONE : context.state().incidents.upgradeEpoch;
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
      // The repeated request continues, also where the new epoch has changed the list.
      failRestore(
          "the epoch changed", /* retryable= */ sourceSite.equals(context.state().sourceSite));
    } else if (context.hasElapsed(SESSION_TIMEOUT, lastLiveNanos)) {
      failRestore("this site is not connected to its source", /* retryable= */ false);
    } else if (needsSession() && attemptCount >= MAX_ATTEMPTS_PER_PAGE) {
      failRestore(
          attemptCount + " sessions with the source have ended without a reply",
          /* retryable= */ false);
    } else {
      tryFinishAnsweredPage();
    }
  }

  /** Starts or continues in the session of {@code channel}, until {@code scope} closes. */
  public void attachSession(SessionChannel channel, SessionScope scope) {
    attachSender(
        (restore, statements) -> channel.sendPacket(restore, statements, SiteLink.Traffic.STREAM),
        scope);
  }

  /** Runs at a site that is the source itself, until {@code scope} closes. */
  public void attachLocalSource(LostWriteReceiver receiver, SessionScope scope) {
    attachSender(
        (restore, statements) ->
            receiver.applyGroups(
                restore,
                statements,
                reply -> {
                  if (!scope.isClosed()) {
                    receiveReply(reply);
                  }
                }),
        scope);
  }

  private void attachSender(
      BiConsumer<SinkMessage.Restore, List<Statement>> sender, SessionScope scope) {
    var attached = new Session(sender, scope, new ReplyMemory(context, scope));
    attemptCount++;
    session = attached;
    sentPage = null;
    answeredPage = null;
    scope.executeTask(() -> readPage(attached));
  }

  private void failRestore(String cause, boolean retryable) {
    result.completeExceptionally(
        new RequestRefusedException(
            cause + " after " + getCounts().lostWriteCount() + " lost writes were applied",
            retryable));
  }

  public void receiveReply(SourceMessage.RestoreReply reply) {
    Session current = Objects.requireNonNull(session);
    RestorePage page = sentPage;
    sentPage = null;
    if (!reply.accepted()
        || page == null
        || isDone()
        || reply.appliedGroups().length() > page.groups.size()) {
      current.memory.releasePage();
      failRestore("the source stopped accepting writes", /* retryable= */ true);
      return;
    }
    attemptCount = 1;
    answeredPage = new AnsweredPage(page, reply);
    tryFinishAnsweredPage();
  }

  private CommandCounts getCounts() {
    return context.state().incidents.getCommandCounts(commandId);
  }

  /** Until this site holds the repeated writes, a read would return their keys' older states. */
  private boolean hasAppliedWrites(AnsweredPage answered) {
    return answered.reply.appliedGroups().stream()
        .map(index -> answered.page.groups.get(index).getFirst().content().key().getSlotGroup())
        .noneMatch(
            slotGroup ->
                answered
                    .reply
                    .position()
                    .isAfter(context.getPositions().getExactPosition(slotGroup).version()));
  }

  private void tryFinishAnsweredPage() {
    AnsweredPage answered = answeredPage;
    if (answered == null || isDone() || needsSession() || !hasAppliedWrites(answered)) {
      return;
    }
    answeredPage = null;
    Session current = Objects.requireNonNull(session);
    List<List<Row>> sentGroups = answered.page.groups;
    for (int index = 0; index < sentGroups.size(); index++) {
      List<Row> group = sentGroups.get(index);
      if (answered.reply.appliedGroups().get(index)) {
        deleteGroup(group, answered.reply.position());
      } else if (answered.reply.unconfirmedGroups().get(index)) {
        refusedCount += group.size();
      } else {
        conflictCount += group.size();
        SentGroups.removeGroup(context, group);
      }
    }
    finishPage(answered.page);
    current.scope.commitState(() -> readPage(current));
  }

  private void deleteGroup(List<Row> group, Version appliedPosition) {
    for (Row row : group) {
      UnresolvedWriteTable.Content write = row.content();
      RepeatedWrites.addWrite(
          context, write.key(), write.version(), write.record(), appliedPosition);
      context.getEntryBuilder().changeRow(Table.UNRESOLVED_WRITES, row.rowKey(), null);
      if (write.quarantined()) {
        Quarantine.releaseKey(context.leader(), write.key());
      }
    }
    context
        .state()
        .incidents
        .subtractWrites(
            commandId,
            UnresolvedWrite.Kind.LOST,
            group.getFirst().epoch(),
            group.size(),
            0,
            group.stream()
                .anyMatch(row -> row.precedesEpoch(context.state().incidents.upgradeEpoch)));
    SentGroups.removeGroup(context, group);
  }

  private void readPage(Session current) {
    Groups groups = remainingGroups.peek();
    if (groups != null && !result.isDone()) {
      current.memory.readPage(
          view -> new RestorePage(view, groups, minEpoch),
          RestorePage::countBytes,
          page -> sendPage(current, groups, page));
      return;
    }
    current.memory.releasePage();
    long remainingCount = context.state().incidents.countWrites(UnresolvedWrite.Kind.LOST);
    var totals =
        new ApplyResult(
            getCounts().lostWriteCount(),
            conflictCount,
            refusedCount,
            remainingCount - conflictCount - refusedCount,
            getCounts().preUpgradeCount(),
            preUpgradeRefusedCount);
    current.scope.commitState(() -> result.complete(totals));
  }

  private void finishPage(RestorePage page) {
    Groups groups = remainingGroups.remove();
    preUpgradeRefusedCount += page.preUpgradeRefusedCount;
    if (page.lastRow != null) {
      remainingGroups.addFirst(groups.withRange(groups.range().skipThrough(page.lastRow.rowKey())));
    } else if (wholeIncidents && preUpgradeRefusedCount == 0) {
      // The source then releases the tombstones, which an explicit selection would still need.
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
    List<SinkMessage.RestoreGroup> restoreGroups = new ArrayList<>();
    List<Statement> statements = new ArrayList<>();
    for (List<Row> group : sentGroups) {
      boolean superseded = incomplete;
      for (Row row : group) {
        UnresolvedWriteTable.Content write = row.content();
        superseded |= write.superseded() || (write.marked() && incident.dependsOnForeignChanges);
        statements.add(
            Statements.createWhole(
                write.key(),
                write.version(),
                write.replacedBy(),
                OptionalInt.empty(),
                write.record()));
      }
      Version fork =
          group.stream()
              .map(row -> row.content().fork())
              .filter(Objects::nonNull)
              .reduce(Version::min)
              .orElse(incident.fork);
      restoreGroups.add(
          new SinkMessage.RestoreGroup(
              group.size(), superseded, SentGroups.getSentEpoch(context, group), fork));
      SentGroups.addGroup(context, group);
    }
    var restore = new SinkMessage.Restore(overwrite, overwriteLimit, restoreGroups);
    current.scope.commitState(() -> current.sender.accept(restore, statements));
  }
}
