package io.headwater.cluster;

import static io.headwater.cluster.OperationException.Kind.REFUSED;
import static io.headwater.cluster.OperationException.Kind.UNAVAILABLE;

import io.headwater.cluster.SiteMetadata.Drain;
import io.headwater.cluster.SiteOperations.SwitchoverReport;
import io.headwater.record.Epochs;
import io.headwater.replication.ReplicationStatus;
import io.headwater.replication.ReplicationStatus.State;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Moves the source role to a sink without losing a write.
 *
 * <ol>
 *   <li>Commit a {@link Drain}, which makes partitions refuse writes.
 *   <li>Record it in every partition's log. Otherwise a node that has missed it could win an
 *       election and accept a write after the next step.
 *   <li>Wait until every confirmed leader has no write in progress and none pending for the target.
 *   <li>Commit the new epoch, provided that the same drain is still in force.
 * </ol>
 */
final class SwitchoverCoordinator {

  private static final Duration ROLE_CHANGE_TIMEOUT = Duration.ofMinutes(2);

  private final ControlContext context;
  private final MetadataClient metadata;
  private final StatusCollector collector;
  private final CallClient calls;

  SwitchoverCoordinator(
      ControlContext context,
      MetadataClient metadata,
      StatusCollector collector,
      CallClient calls) {
    this.context = context;
    this.metadata = metadata;
    this.collector = collector;
    this.calls = calls;
  }

  /**
   * {@code document} is current, names this site as the source, and has the site {@code target}.
   */
  CompletableFuture<SwitchoverReport> switchSource(
      SiteMetadata document, String target, Duration drainTimeout) {
    long startNanos = context.clock().getNanoTime();
    var drain =
        new Drain(
            context.random().nextLong(), target, context.getLocalNodeId(), drainTimeout.toMillis());
    long newEpoch = Epochs.createSuccessor(document.epoch(), context.random());
    return requireStreaming(target)
        .thenCompose(_ -> drainAndCommit(document.epoch(), newEpoch, drain))
        .thenCompose(_ -> awaitNewSource(newEpoch, target))
        .thenApply(
            _ ->
                new SwitchoverReport(
                    Epochs.getNumber(newEpoch),
                    target,
                    context.getElapsedMillis(startNanos) / 1000.0));
  }

  private CompletableFuture<Void> requireStreaming(String target) {
    return collector
        .getConfirmedStatuses()
        .thenAccept(
            results -> {
              for (ReplicationStatus status : results.requireAll()) {
                ReplicationStatus.Sink sink = StatusAggregator.findSink(status, target);
                if (sink == null || sink.progress().state() != State.STREAMING) {
                  throw new OperationException(
                      REFUSED,
                      "a switchover requires %s to be streaming: %s"
                          .formatted(
                              target,
                              sink == null ? "it has no session" : sink.progress().cause()));
                }
              }
            });
  }

  private CompletableFuture<SiteMetadata> drainAndCommit(long epoch, long newEpoch, Drain drain) {
    long deadlineNanos = context.computeDeadline(Duration.ofMillis(drain.timeoutMillis()));
    return metadata
        .updateDocument(current -> startDrain(current, epoch, drain))
        .thenCompose(draining -> recordDrain(draining, drain))
        .thenCompose(
            _ ->
                awaitPartitions(
                    status -> isDrained(status, epoch, drain.target()),
                    deadlineNanos,
                    "still had writes pending for %s after %d ms; the switchover was cancelled"
                        .formatted(drain.target(), drain.timeoutMillis())))
        .thenCompose(_ -> metadata.updateDocument(current -> commitEpoch(current, newEpoch, drain)))
        .exceptionallyCompose(
            failure ->
                metadata
                    .updateDocument(current -> current.endDrain(drain.drainId()))
                    .thenCompose(
                        current ->
                            current.epoch() == newEpoch
                                ? CompletableFuture.completedFuture(current)
                                : CompletableFuture.failedFuture(failure)));
  }

  private static SiteMetadata startDrain(SiteMetadata current, long epoch, Drain drain) {
    if (current.epoch() != epoch
        || (current.drain() != null && !current.hasDrain(drain.drainId()))) {
      throw new OperationException(REFUSED, "another switchover or a promotion is in progress");
    }
    return current.withDrain(drain);
  }

  private static SiteMetadata commitEpoch(SiteMetadata current, long newEpoch, Drain drain) {
    if (current.epoch() != newEpoch && !current.hasDrain(drain.drainId())) {
      throw new OperationException(
          UNAVAILABLE, "the drain ended before the epoch changed; the switchover was cancelled");
    }
    return current.raiseEpoch(newEpoch, drain.target());
  }

  private static boolean isDrained(ReplicationStatus status, long epoch, String target) {
    ReplicationStatus.Sink sink = StatusAggregator.findSink(status, target);
    return status.epoch() == epoch
        && !status.acceptingWrites()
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

  private CompletableFuture<Void> awaitNewSource(long newEpoch, String target) {
    return awaitPartitions(
        status -> {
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
        context.computeDeadline(ROLE_CHANGE_TIMEOUT),
        "are not streaming from %s yet; the switchover is committed and continues once the sites are connected"
            .formatted(target));
  }

  private CompletableFuture<Void> awaitPartitions(
      Predicate<ReplicationStatus> condition, long deadlineNanos, String timeoutMessage) {
    return context
        .pollUntil(
            collector::getConfirmedStatuses,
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

  private static List<ReplicationStatus> listUnfinished(
      CallResults<ReplicationStatus> results, Predicate<ReplicationStatus> condition) {
    return results.values().values().stream().filter(condition.negate()).toList();
  }
}
