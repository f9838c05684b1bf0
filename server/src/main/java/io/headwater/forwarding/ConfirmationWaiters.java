package io.headwater.forwarding;

import io.headwater.partition.leader.PartitionLeader;
import io.headwater.record.Version;
import io.headwater.replication.LeaderView;
import io.headwater.replication.ReplicationControl.NotLeaderException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The {@link ConfirmationQuery}s that wait at a partition's leader. */
final class ConfirmationWaiters {
  /** Which writes a query is about. */
  enum Scope {
    /** Those of the present history through its position. */
    POSITION,
    /** Also those that the site had acknowledged and has rolled back. */
    SITE
  }

  private record Waiter(
      ConfirmationQuery query,
      Scope scope,
      long startNanos,
      CompletableFuture<Confirmation> result) {}

  private record PositionRead(long startNanos, CompletableFuture<Version> result) {}

  private final ForwardingContext context;
  private final LeaderView view;
  private final ReplyQueue replies;
  private final List<Waiter> waiters = new ArrayList<>();
  private final List<PositionRead> positionReads = new ArrayList<>();

  ConfirmationWaiters(ForwardingContext context, LeaderView view, ReplyQueue replies) {
    this.context = context;
    this.view = view;
    this.replies = replies;
  }

  void addWaiter(ConfirmationQuery query, Scope scope, CompletableFuture<Confirmation> result) {
    var waiter = new Waiter(query, scope, context.clock().getNanoTime(), result);
    if (!tryAnswerWaiter(waiter)) {
      waiters.add(waiter);
      view.getSinkNames().forEach(replies::scheduleFlush);
    }
  }

  /**
   * Completes {@code result} with a committed position that includes every acknowledged write. A
   * write is acknowledged before it is applied, and may have been acknowledged by a later leader.
   */
  void readAcknowledgedPosition(CompletableFuture<Version> result) {
    positionReads.add(new PositionRead(context.clock().getNanoTime(), result));
    PartitionLeader leader = view.getLeader();
    leader
        .getScheduler()
        .confirmLeadership(() -> result.complete(leader.getReplica().getAppliedState().position()));
  }

  void answerWaiters() {
    waiters.removeIf(this::tryAnswerWaiter);
    positionReads.removeIf(this::tryEndRead);
  }

  void failWaiters(RuntimeException cause) {
    waiters.forEach(waiter -> waiter.result.completeExceptionally(cause));
    positionReads.forEach(read -> read.result.completeExceptionally(cause));
  }

  private boolean tryEndRead(PositionRead read) {
    if (!read.result.isDone()
        && context.hasElapsed(ConfirmationQuery.MAX_TIMEOUT, read.startNanos)) {
      read.result.completeExceptionally(
          new NotLeaderException(view.getLeader().getReplica().getPartition()));
    }
    return read.result.isDone();
  }

  private boolean tryAnswerWaiter(Waiter waiter) {
    ConfirmationQuery query = waiter.query;
    boolean coversSite = waiter.scope == Scope.SITE;
    boolean rolledBack = coversSite && view.hasLostWrites();
    Set<String> sinkNames =
        rolledBack || (coversSite && view.isListingLostWrites())
            ? Set.of()
            : view.listConfirmedSinks(query.position());
    // Libraries probe with WAIT 0, whose count of 0 claims nothing.
    if (view.isLost(query.position()) || (rolledBack && query.requiredCount() > 0)) {
      waiter.result.complete(Confirmation.LOST);
    } else if (sinkNames.size() >= query.requiredCount()
        || context.hasElapsed(Duration.ofMillis(query.timeoutMillis()), waiter.startNanos)) {
      waiter.result.complete(new Confirmation(sinkNames, false));
    }
    return waiter.result.isDone();
  }
}
