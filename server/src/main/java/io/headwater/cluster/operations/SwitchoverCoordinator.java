package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.REFUSED;
import static io.headwater.cluster.model.OperationException.Kind.UNAVAILABLE;

import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.PromotionReport.RemovedSite;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.SiteMetadata.Drain;
import io.headwater.cluster.operations.DrainMessages.Reply;
import io.headwater.cluster.operations.SiteOperations.SwitchoverReport;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.status.StatusAggregator;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.record.Epochs;
import io.headwater.replication.protocol.EpochClaim;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves the source role to a sink without losing a write, for {@code switchover} at this site or
 * {@code promote} at that sink.
 *
 * <ol>
 *   <li>Commit a {@link Drain}, which makes partitions refuse writes.
 *   <li>Record it in every partition's log. Otherwise a node that has missed it could win an
 *       election and accept a write after the next step.
 *   <li>Wait until every confirmed leader has no write in progress and none pending for the target,
 *       and the target has confirmed a packet that was sent after step 2.
 *   <li>Commit the new epoch, provided that the same drain is still in force. It counts as followed
 *       only once the target has accepted it.
 * </ol>
 */
public final class SwitchoverCoordinator {

  /** How long to wait for the target to stream, while writes continue. Covers a leader change. */
  private static final Duration STREAMING_TIMEOUT = Duration.ofSeconds(3);

  /** Bounds the write outage of a promotion's drain, and the lag at which one is attempted. */
  private static final Duration PROMOTION_DRAIN_TIMEOUT = Duration.ofSeconds(5);

  private record CommittedSwitchover(long epoch, List<RemovedSite> removedSites) {}

  private final ControlContext context;
  private final MetadataClient metadata;
  private final StatusCollector collector;
  private final CallClient calls;
  private final Set<Long> runningDrainIds = new HashSet<>();

  public SwitchoverCoordinator(
      ControlContext context,
      MetadataClient metadata,
      StatusCollector collector,
      CallClient calls) {
    this.context = context;
    this.metadata = metadata;
    this.collector = collector;
    this.calls = calls;
  }

  /** Ends a drain of this node whose command no longer runs, as after a restart. */
  public SiteMetadata computeDocument(SiteMetadata current) {
    Drain drain = current.drain();
    return drain != null
            && drain.coordinatorNodeId() == context.getLocalNodeId()
            && !runningDrainIds.contains(drain.drainId())
        ? current.endDrain(drain.drainId())
        : current;
  }

  /**
   * {@code document} is current, names this site as the source, and has the site {@code target}.
   */
  CompletableFuture<SwitchoverReport> switchSource(
      SiteMetadata document, String target, Duration drainTimeout) {
    long startNanos = context.clock().getNanoTime();
    return drainForSwitchover(document.epoch(), target, drainTimeout)
        .thenCompose(
            result -> awaitNewSource(result.epoch(), target, drainTimeout).thenApply(_ -> result))
        .thenApply(
            result ->
                new SwitchoverReport(
                    Epochs.getNumber(result.epoch()),
                    target,
                    context.getElapsedMillis(startNanos) / 1000.0,
                    result.removedSites()));
  }

  /** Commits an epoch of {@code target}. A raise of {@code epoch} restarts the drain. */
  private CompletableFuture<CommittedSwitchover> drainForSwitchover(
      long epoch, String target, Duration drainTimeout) {
    return awaitStreaming(target, Long.MAX_VALUE)
        .thenCompose(
            statuses -> {
              requireStreaming(statuses, target, Long.MAX_VALUE);
              List<RemovedSite> removedSites =
                  PromotionReport.listRemovedSites(
                      statuses.stream()
                          .map(status -> status.replication().promotion())
                          .filter(Objects::nonNull)
                          .toList());
              return drainAndCommit(epoch, target, drainTimeout, () -> true)
                  .thenApply(newEpoch -> new CommittedSwitchover(newEpoch, removedSites));
            })
        .exceptionallyCompose(
            failure ->
                recoverFromRaise(
                    epoch,
                    failure,
                    raisedEpoch -> drainForSwitchover(raisedEpoch, target, drainTimeout)));
  }

  /**
   * Fails with {@code failure}, unless this site has raised {@code epoch} and is still the source,
   * as after a {@code sink reset} or the rejection of a rival. {@code recovery} then gets the new
   * epoch.
   */
  private <T> CompletableFuture<T> recoverFromRaise(
      long epoch, Throwable failure, LongFunction<CompletableFuture<T>> recovery) {
    return metadata
        .readDocument()
        .thenApply(document -> isOwnEpoch(document, epoch) ? document.epoch() : epoch)
        .exceptionally(_ -> epoch)
        .thenCompose(
            currentEpoch ->
                currentEpoch > epoch
                    ? recovery.apply(currentEpoch)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Returns whether this site is the source in {@code epoch} or in a raise of it. */
  private boolean isOwnEpoch(SiteMetadata document, long epoch) {
    return document.sourceSite().equals(context.getSiteName())
        && document.epoch() >= epoch
        && Epochs.hasSameIdentifier(document.epoch(), epoch);
  }

  /**
   * Serves the promotion of {@code target}, which follows this site in {@code epoch}. The drain
   * starts and commits only while {@code isRequested} holds.
   */
  CompletableFuture<Reply> handOverEpoch(long epoch, String target, BooleanSupplier isRequested) {
    return metadata
        .readDocument()
        .thenCompose(
            document -> {
              if (isOwnEpoch(document, epoch)) {
                // A request from before a raise may outlive its command. One that still runs sends
                // another.
                return document.epoch() > epoch
                    ? CompletableFuture.completedFuture(Reply.IN_PROGRESS)
                    : drainForPromotion(epoch, target, isRequested)
                        .exceptionallyCompose(
                            failure ->
                                recoverFromRaise(
                                    epoch,
                                    failure,
                                    _ -> CompletableFuture.completedFuture(Reply.IN_PROGRESS)))
                        .exceptionallyCompose(failure -> awaitOtherDrain(target, failure));
              }
              EpochClaim claim = document.getClaim();
              return CompletableFuture.completedFuture(
                  claim.isHandover()
                          && claim.sourceSite().equals(target)
                          && Epochs.hasSameIdentifier(claim.baseEpoch(), epoch)
                      ? new Reply(DrainResult.DRAINED, document.epoch(), null)
                      : Reply.createUndrained(DrainResult.NOT_SOURCE));
            });
  }

  /** Throws if the site has left {@code drainedEpoch} for {@code epoch} of {@code sourceSite}. */
  private static void requireEpoch(long drainedEpoch, long epoch, String sourceSite) {
    if (epoch > drainedEpoch) {
      throw new OperationException(
          REFUSED,
          "the switchover was cancelled because the epoch changed from %s to %s, whose source is %s"
              .formatted(Epochs.formatEpoch(drainedEpoch), Epochs.formatEpoch(epoch), sourceSite));
    }
  }

  /** After a leader change in partition 0, two nodes serve the same request, and one fails. */
  private CompletableFuture<Reply> awaitOtherDrain(String target, Throwable failure) {
    return context
        .pollUntil(
            metadata::readDocument,
            document -> document.drain() == null,
            context.computeDeadline(PROMOTION_DRAIN_TIMEOUT))
        .thenCompose(
            document ->
                document.sourceSite().equals(target)
                    ? CompletableFuture.completedFuture(
                        new Reply(DrainResult.DRAINED, document.epoch(), null))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Reply> drainForPromotion(
      long epoch, String target, BooleanSupplier isRequested) {
    long maxLagMillis = PROMOTION_DRAIN_TIMEOUT.toMillis();
    return awaitStreaming(target, maxLagMillis)
        .thenCompose(
            statuses -> {
              if (hasLostData(statuses)) {
                return CompletableFuture.completedFuture(
                    Reply.createUndrained(DrainResult.SOURCE_LOST_DATA));
              }
              requireStreaming(statuses, target, maxLagMillis);
              return drainAndCommit(epoch, target, PROMOTION_DRAIN_TIMEOUT, isRequested)
                  .thenApply(newEpoch -> new Reply(DrainResult.DRAINED, newEpoch, null));
            });
  }

  /** Returns the partitions' statuses once they decide whether to drain, or after a timeout. */
  private CompletableFuture<List<TakeoverStatus>> awaitStreaming(String target, long maxLagMillis) {
    return context.pollUntil(
        () -> collector.getTakeoverStatuses().thenApply(CallResults::requireAll),
        statuses -> hasLostData(statuses) || findRefusal(statuses, target, maxLagMillis) == null,
        context.computeDeadline(STREAMING_TIMEOUT));
  }

  private static boolean hasLostData(List<TakeoverStatus> statuses) {
    return statuses.stream().anyMatch(status -> status.hasPeer(TakeoverStatus.Peer::aheadOfSource));
  }

  private static void requireStreaming(
      List<TakeoverStatus> statuses, String target, long maxLagMillis) {
    String cause = findRefusal(statuses, target, maxLagMillis);
    if (cause != null) {
      throw new OperationException(
          REFUSED, "a switchover requires %s to be streaming: %s".formatted(target, cause));
    }
  }

  /** Returns why no drain toward {@code target} can start, or null if one can. */
  private static @Nullable String findRefusal(
      List<TakeoverStatus> statuses, String target, long maxLagMillis) {
    for (TakeoverStatus status : statuses) {
      ReplicationStatus.Sink sink = StatusAggregator.findSink(status.replication(), target);
      if (sink == null) {
        return "it has no session";
      }
      if (sink.progress().state() != State.STREAMING) {
        return sink.progress().cause();
      }
      if (sink.progress().lagMillis() > maxLagMillis) {
        return "its lag is %d ms; expected at most %d ms"
            .formatted(sink.progress().lagMillis(), maxLagMillis);
      }
    }
    return null;
  }

  /** Returns the committed epoch of {@code target}. */
  private CompletableFuture<Long> drainAndCommit(
      long epoch, String target, Duration timeout, BooleanSupplier isRequested) {
    var drain =
        new Drain(
            context.random().nextLong(), target, context.getLocalNodeId(), timeout.toMillis());
    long newEpoch = Epochs.createSuccessor(epoch, context.random());
    EpochClaim handover = EpochClaim.createHandover(newEpoch, target, epoch);
    long deadlineNanos = context.computeDeadline(timeout);
    runningDrainIds.add(drain.drainId());
    return metadata
        .updateDocument(current -> startDrain(current, epoch, drain, isRequested))
        .thenCompose(draining -> recordDrain(draining, drain))
        .thenCompose(
            _ ->
                awaitPartitions(
                    status -> isDrained(status, epoch, drain.target()),
                    deadlineNanos,
                    "had no confirmation of all their writes from %s after %d ms; the switchover was cancelled"
                        .formatted(drain.target(), drain.timeoutMillis())))
        .thenCompose(
            _ ->
                metadata.updateDocument(
                    current -> commitEpoch(current, handover, drain, isRequested)))
        .exceptionallyCompose(
            failure ->
                metadata
                    .updateDocument(current -> current.endDrain(drain.drainId()))
                    .thenCompose(
                        current ->
                            current.epoch() == newEpoch
                                ? CompletableFuture.completedFuture(current)
                                : CompletableFuture.failedFuture(failure)))
        .whenComplete((_, _) -> runningDrainIds.remove(drain.drainId()))
        .thenApply(_ -> newEpoch);
  }

  private static void requireRequested(Drain drain, BooleanSupplier isRequested) {
    if (!isRequested.getAsBoolean()) {
      throw new OperationException(
          UNAVAILABLE,
          "the requests of %s have stopped arriving; the switchover was cancelled"
              .formatted(drain.target()));
    }
  }

  private static SiteMetadata startDrain(
      SiteMetadata current, long epoch, Drain drain, BooleanSupplier isRequested) {
    requireEpoch(epoch, current.epoch(), current.sourceSite());
    if (current.drain() != null && !current.hasDrain(drain.drainId())) {
      throw new OperationException(REFUSED, "another switchover or a promotion is in progress");
    }
    requireRequested(drain, isRequested);
    return current.withDrain(drain);
  }

  private static SiteMetadata commitEpoch(
      SiteMetadata current, EpochClaim handover, Drain drain, BooleanSupplier isRequested) {
    if (current.epoch() == handover.epoch()) {
      return current;
    }
    requireEpoch(handover.baseEpoch(), current.epoch(), current.sourceSite());
    if (!current.hasDrain(drain.drainId())) {
      throw new OperationException(
          UNAVAILABLE, "the drain ended before the epoch changed; the switchover was cancelled");
    }
    requireRequested(drain, isRequested);
    return current.claimEpoch(handover);
  }

  private static boolean isDrained(TakeoverStatus partition, long epoch, String target) {
    ReplicationStatus status = partition.replication();
    requireEpoch(epoch, status.epoch(), status.sourceSite());
    ReplicationStatus.Sink sink = StatusAggregator.findSink(status, target);
    return status.epoch() == epoch
        && !status.acceptingWrites()
        && partition.hasPeer(peer -> peer.site().equals(target) && peer.drainConfirmed())
        && sink != null
        && sink.pendingWrites() == 0
        && sink.progress().state() == State.STREAMING;
  }

  private CompletableFuture<List<Boolean>> recordDrain(SiteMetadata draining, Drain drain) {
    return calls
        .callLeaders(
            Procedures.RECORD_DRAIN,
            draining.revision(),
            draining.placement().getPartitions(),
            Duration.ofMillis(drain.timeoutMillis()))
        .thenApply(CallResults::requireAll);
  }

  private CompletableFuture<Void> awaitNewSource(long newEpoch, String target, Duration timeout) {
    return awaitPartitions(
        partition -> {
          ReplicationStatus status = partition.replication();
          if (status.epoch() > newEpoch && !status.sourceSite().equals(target)) {
            throw new OperationException(
                REFUSED,
                "the switchover was superseded: %s is the source in the higher epoch %s"
                    .formatted(status.sourceSite(), Epochs.formatEpoch(status.epoch())));
          }
          return status.epoch() >= newEpoch
              && status.upstream() != null
              && status.upstream().state() == State.STREAMING;
        },
        context.computeDeadline(timeout),
        ("are not streaming from %1$s after %2$d ms. The switchover is committed, so %3$s refuses"
                + " writes; it completes once the sites are connected. %1$s has every write: to"
                + " finish now, run `promote` there or, if that site is lost, at %3$s")
            .formatted(target, timeout.toMillis(), context.getSiteName()));
  }

  private CompletableFuture<Void> awaitPartitions(
      Predicate<TakeoverStatus> condition, long deadlineNanos, String timeoutMessage) {
    return context
        .pollUntil(
            collector::getTakeoverStatuses,
            results -> listUnfinished(results, condition).isEmpty() && results.errors().isEmpty(),
            deadlineNanos)
        .thenAccept(
            results -> {
              int count = listUnfinished(results, condition).size() + results.errors().size();
              if (count > 0) {
                throw new OperationException(UNAVAILABLE, count + " partitions " + timeoutMessage);
              }
            });
  }

  private static List<TakeoverStatus> listUnfinished(
      CallResults<TakeoverStatus> results, Predicate<TakeoverStatus> condition) {
    return results.values().values().stream().filter(condition.negate()).toList();
  }
}
