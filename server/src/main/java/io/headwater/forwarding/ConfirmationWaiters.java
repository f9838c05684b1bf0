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
import org.jspecify.annotations.Nullable;

/** The {@link ConfirmationQuery}s that wait at a partition's leader. */
final class ConfirmationWaiters {
  /**
   * A query that is not answered yet.
   *
   * @param siteWaitAge for a query about all writes that the site has acknowledged, the age of its
   *     wait at {@code startNanos}; null for one about its position alone
   */
  private record Waiter(
      ConfirmationQuery query,
      @Nullable Duration siteWaitAge,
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

  void addWaiter(
      ConfirmationQuery query,
      @Nullable Duration siteWaitAge,
      CompletableFuture<Confirmation> result) {
    var waiter = new Waiter(query, siteWaitAge, context.clock().getNanoTime(), result);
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
    Duration siteWaitAge = waiter.siteWaitAge;
    boolean rolledBack = siteWaitAge != null && view.hasLostWrites();
    Set<String> sinkNames =
        siteWaitAge == null
            ? view.listConfirmedSinks(query.position())
            : listSinksOfSiteWait(query.position(), waiter.startNanos - siteWaitAge.toNanos());
    // Libraries probe with WAIT 0, whose count of 0 claims nothing.
    if (view.isLost(query.position()) || (rolledBack && query.requiredCount() > 0)) {
      waiter.result.complete(Confirmation.LOST);
    } else if (sinkNames.size() >= query.requiredCount()
        || context.hasElapsed(Duration.ofMillis(query.timeoutMillis()), waiter.startNanos)) {
      waiter.result.complete(new Confirmation(sinkNames, false));
    }
    return waiter.result.isDone();
  }

  /**
   * Returns the sinks that hold every write that the site acknowledged before {@code waitNanos}.
   */
  private Set<String> listSinksOfSiteWait(Version position, long waitNanos) {
    return view.hasLostWrites() || view.isListingLostWrites()
        ? Set.of()
        : view.listConfirmedSinks(position, waitNanos);
  }
}
