package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.REFUSED;
import static io.headwater.cluster.model.OperationException.Kind.UNAVAILABLE;

import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.PromotionReport.RemovedSite;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.SiteMetadata.Drain;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.DrainMessages.Reply;
import io.headwater.cluster.operations.SiteOperations.SwitchoverReport;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.cluster.sites.SiteQueries;
import io.headwater.cluster.status.StatusAggregator;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.cluster.status.WriteFaults;
import io.headwater.record.Epochs;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The source's part in a change of source that loses no write, for {@code switchover} at this site
 * or {@code promote} at a sink.
 *
 * <ol>
 *   <li>Commit a {@link Drain}, which makes partitions refuse writes.
 *   <li>Record it in every partition's log. Otherwise a node that has missed it could win an
 *       election and accept a write after the next step.
 *   <li>Wait until every confirmed leader has no write in progress and none pending for the target,
 *       and the target has confirmed a packet that was sent after step 2.
 *   <li>The target stores a candidacy. This site promises its epoch only while the same drain is in
 *       force, and otherwise accepts writes again.
 * </ol>
 */
public final class SwitchoverCoordinator {
  /** Asks the site with {@code incarnation} to store {@code candidacy}. */
  record Handover(Candidacy candidacy, long incarnation) {}

  private record DrainedEpoch(long epoch, Drain drain) {}

  /** The result is empty, or says why the site is no candidate. */
  private static final Procedure<Handover, String> START_CANDIDACY =
      new Procedure<>("start_candidacy", Handover.class, String.class);

  /** How long to wait for an unreachable target, while writes continue. Covers a reconnection. */
  private static final Duration STREAMING_TIMEOUT = Duration.ofSeconds(3);

  /** Bounds the write outage of a promotion's drain, and the lag at which one is attempted. */
  private static final Duration PROMOTION_DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /** How long a finished drain waits for the target's request for a promise. */
  private static final Duration PROMISE_TIMEOUT = Duration.ofSeconds(3);

  private final SiteContext sites;
  private final SiteQueries queries;
  private final ControlContext context;
  private final MetadataClient metadata;
  private final StatusCollector collector;
  private final CallClient calls;

  private final Set<Long> runningDrainIds = new HashSet<>();

  /** Also answers other sites. */
  public SwitchoverCoordinator(SiteContext sites, SiteQueries queries) {
    this.sites = sites;
    this.queries = queries;
    context = sites.control();
    metadata = sites.metadata();
    collector = sites.collector();
    calls = sites.calls();
    sites.remoteCalls().registerProcedure(START_CANDIDACY, this::startCandidacy);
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

  /** This site is the source, and has the sink {@code target}. */
  CompletableFuture<SwitchoverReport> switchSource(String target, Duration drainTimeout) {
    long startNanos = context.clock().getNanoTime();
    return awaitStreaming(target, Long.MAX_VALUE)
        .thenCompose(
            statuses -> {
              requireStreaming(statuses, target, Long.MAX_VALUE);
              List<RemovedSite> removedSites =
                  PromotionReport.addUnfencedSites(
                      PromotionReport.listRemovedSites(
                          statuses.stream()
                              .map(status -> status.replication().promotion())
                              .filter(Objects::nonNull)
                              .toList()),
                      sites.getDocument().membership().sites());
              return runSwitchover(target, drainTimeout)
                  .thenApply(
                      epoch ->
                          new SwitchoverReport(
                              Epochs.getNumber(epoch),
                              target,
                              context.getElapsedMillis(startNanos) / 1000.0,
                              removedSites));
            });
  }

  /** Returns the epoch of {@code target}. */
  private CompletableFuture<Long> runSwitchover(String target, Duration drainTimeout) {
    var planner = new PromotionPlanner(sites, queries, target, PromotionOptions.DEFAULT);
    return planner
        .planCandidacy(Candidacy.Kind.HANDOVER, null, /* checksSource= */ false)
        .thenApply(PromotionPlanner.Plan::requireAccepted)
        .thenCompose(
            plan ->
                drainSource(target, drainTimeout, () -> true)
                    .thenCompose(drained -> handOverEpoch(planner, plan, drained)))
        .thenCompose(epoch -> awaitNewSource(epoch, target, drainTimeout).thenApply(_ -> epoch));
  }

  /**
   * Serves the promotion of {@code target}, which follows this site in {@code epoch}. The drain
   * starts and ends successfully only while {@code isRequested} holds.
   */
  CompletableFuture<Reply> drainForPromotion(
      long epoch, String target, BooleanSupplier isRequested) {
    long maxLagMillis = PROMOTION_DRAIN_TIMEOUT.toMillis();
    return metadata
        .readDocument()
        .thenCompose(
            document -> {
              if (!isSourceOf(document, epoch)) {
                return CompletableFuture.completedFuture(
                    Reply.createUndrained(DrainResult.NOT_SOURCE));
              }
              return awaitStreaming(target, maxLagMillis)
                  .thenCompose(
                      statuses -> {
                        if (hasLostData(statuses)) {
                          return CompletableFuture.completedFuture(
                              Reply.createUndrained(DrainResult.SOURCE_LOST_DATA));
                        }
                        requireStreaming(statuses, target, maxLagMillis);
                        return drainSource(target, PROMOTION_DRAIN_TIMEOUT, isRequested)
                            .thenApply(this::awaitPromiseInBackground);
                      });
            })
        .exceptionallyCompose(
            failure ->
                metadata
                    .readDocument()
                    .thenCompose(
                        document ->
                            document.sourceSite().equals(target)
                                ? CompletableFuture.completedFuture(
                                    Reply.createUndrained(DrainResult.NOT_SOURCE))
                                : CompletableFuture.failedFuture(failure)));
  }

  private static boolean isSourceOf(SiteMetadata document, long epoch) {
    return document.epochs().isSource()
        && epoch >= document.epochs().sourceSinceEpoch()
        && (document.epochs().findRecord(epoch) != null || document.epochs().hasCandidacy(epoch));
  }

  private Reply awaitPromiseInBackground(DrainedEpoch drained) {
    var _ = awaitPromise(drained.drain(), () -> false);
    return new Reply(DrainResult.DRAINED, drained.epoch(), drained.drain().drainId(), null);
  }

  /** Returns the epoch of the target, which this site has promised. */
  private CompletableFuture<Long> handOverEpoch(
      PromotionPlanner planner, PromotionPlanner.Plan plan, DrainedEpoch drained) {
    String target = drained.drain().target();
    Candidacy candidacy =
        planner.createHandover(
            plan.candidacy(), context.getSiteName(), drained.drain().drainId(), drained.epoch());
    CompletableFuture<Optional<String>> refusal =
        sites
            .remoteCalls()
            .callSite(
                target,
                START_CANDIDACY,
                new Handover(candidacy, plan.quorum().getIncarnation()),
                PROMISE_TIMEOUT);
    return awaitPromise(
            drained.drain(), () -> !refusal.getNow(Optional.empty()).orElse("").isEmpty())
        .thenApply(
            document -> {
              if (document.sourceSite().equals(target)) {
                return document.epoch();
              }
              requireEpoch(drained.epoch(), document.epoch(), document.sourceSite());
              throw new OperationException(
                  UNAVAILABLE,
                  "%s has not taken over: %s; the switchover was cancelled"
                      .formatted(
                          target,
                          refusal
                              .getNow(Optional.empty())
                              .filter(cause -> !cause.isEmpty())
                              .orElse("it has not asked for the promise in time")));
            });
  }

  /** At the target of a switchover, stores its candidacy. */
  private CompletableFuture<String> startCandidacy(Handover handover) {
    SiteStatus status = collector.getLastStatus();
    String fault = status == null ? null : WriteFaults.findFault(sites.getDocument(), status);
    Candidacy received = handover.candidacy();
    long epoch = received.getEpoch();
    var candidacy =
        new Candidacy(
            EpochRecord.create(
                epoch, context.getSiteName(), context.clock().getWallTimeMillis(), false),
            Candidacy.Kind.HANDOVER,
            received.baseEpoch(),
            received.drainId(),
            received.expectedSites(),
            false);
    return metadata
        .updateDocument(
            current -> {
              if (current.epochs().hasCandidacy(epoch) || current.epoch() == epoch) {
                return current;
              }
              if (fault != null) {
                throw new OperationException(REFUSED, fault);
              }
              if (current.siteId() != handover.incarnation()
                  || current.epoch() != candidacy.baseEpoch()
                  || current.epochs().candidacy() != null) {
                throw new OperationException(REFUSED, "its state has changed since the probe");
              }
              return PromotionPlanner.storeCandidacy(
                  current, candidacy, current.membership(), current.epochs().rootEpoch());
            })
        .handle(
            (_, failure) ->
                failure == null
                    ? ""
                    : String.valueOf(OperationException.unwrapFailure(failure).getMessage()));
  }

  /** Returns a document without {@code drain}. The site promises nothing for that drain later. */
  private CompletableFuture<SiteMetadata> awaitPromise(Drain drain, BooleanSupplier isRefused) {
    return context
        .pollUntil(
            () -> CompletableFuture.completedFuture(sites.group().getDocument()),
            document -> !document.hasDrain(drain.drainId()) || isRefused.getAsBoolean(),
            context.computeDeadline(PROMISE_TIMEOUT))
        .thenCompose(_ -> endDrain(drain));
  }

  private CompletableFuture<SiteMetadata> endDrain(Drain drain) {
    return metadata
        .updateDocument(current -> current.endDrain(drain.drainId()))
        .whenComplete((_, _) -> runningDrainIds.remove(drain.drainId()));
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

  /** Returns the partitions' statuses once they decide whether to drain, or after a timeout. */
  private CompletableFuture<List<TakeoverStatus>> awaitStreaming(String target, long maxLagMillis) {
    long unreachableDeadlineNanos = context.computeDeadline(STREAMING_TIMEOUT);
    return context.pollUntil(
        collector::awaitTakeoverStatuses,
        statuses ->
            hasLostData(statuses)
                || findRefusal(statuses, target, maxLagMillis) == null
                || (isUnreachable(statuses, target) && context.hasPassed(unreachableDeadlineNanos)),
        context.computeDeadline(ControlContext.TRANSIENT_STATE_TIMEOUT));
  }

  /**
   * Returns whether {@code target} is paused, refuses a partition, or has no link to its leader.
   */
  private static boolean isUnreachable(List<TakeoverStatus> statuses, String target) {
    return statuses.stream()
        .map(status -> StatusAggregator.findSink(status.replication(), target))
        .anyMatch(
            sink ->
                sink != null
                    && sink.progress().state().compareTo(State.DISCONNECTED) >= 0
                    && sink.progress().delayedState() == null);
  }

  private static boolean hasLostData(List<TakeoverStatus> statuses) {
    return statuses.stream()
        .anyMatch(
            status ->
                status.hasPeer(TakeoverStatus.Peer::aheadOfSource)
                    || status.replication().loadingCause() == LoadingCause.FORMER_DISKS);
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

  /**
   * Completes once {@code target} has every write. The caller must then end the drain. A drain
   * toward the same target is shared, since two nodes serve a request after a leader change.
   */
  private CompletableFuture<DrainedEpoch> drainSource(
      String target, Duration timeout, BooleanSupplier isRequested) {
    var own =
        new Drain(
            context.random().nextLong(),
            target,
            context.getLocalNodeId(),
            timeout.plus(PROMISE_TIMEOUT).toMillis());
    runningDrainIds.add(own.drainId());
    return context
        .pollUntil(
            metadata::readDocument,
            document -> document.epochs().candidacy() == null,
            context.computeDeadline(ControlContext.TRANSIENT_STATE_TIMEOUT))
        .thenCompose(_ -> metadata.updateDocument(current -> startDrain(current, own, isRequested)))
        .thenCompose(
            draining -> {
              Drain drain = Objects.requireNonNull(draining.drain());
              if (!drain.equals(own)) {
                runningDrainIds.remove(own.drainId());
              }
              long deadlineNanos = context.computeDeadline(timeout);
              return recordDrain(draining, timeout)
                  .thenCompose(
                      _ ->
                          awaitPartitions(
                              status -> isDrained(status, draining.epoch(), target),
                              deadlineNanos,
                              "had no confirmation of all their writes from %s after %d ms; the switchover was cancelled"
                                  .formatted(target, timeout.toMillis())))
                  .thenApply(
                      _ -> {
                        requireRequested(drain, isRequested);
                        return new DrainedEpoch(draining.epoch(), drain);
                      });
            })
        .exceptionallyCompose(
            failure -> endDrain(own).thenCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  private static void requireRequested(Drain drain, BooleanSupplier isRequested) {
    if (!isRequested.getAsBoolean()) {
      throw new OperationException(
          UNAVAILABLE,
          "the requests of %s have stopped arriving; the switchover was cancelled"
              .formatted(drain.target()));
    }
  }

  private SiteMetadata startDrain(SiteMetadata current, Drain drain, BooleanSupplier isRequested) {
    current.requireSource(context.getSiteName());
    Drain running = current.drain();
    if (running != null && running.target().equals(drain.target())) {
      return current;
    }
    if (running != null || current.epochs().candidacy() != null || !current.epochs().isSource()) {
      throw new OperationException(REFUSED, "another switchover or a promotion is in progress");
    }
    requireRequested(drain, isRequested);
    return current.withDrain(drain);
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

  private CompletableFuture<List<Boolean>> recordDrain(SiteMetadata draining, Duration timeout) {
    return calls
        .callLeaders(
            Procedures.RECORD_DRAIN,
            draining.revision(),
            draining.placement().getPartitions(),
            timeout)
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
