package io.headwater.cluster.sites;

import static io.headwater.cluster.model.OperationException.Kind.REFUSED;

import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SinkSettings;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Precedes the removal of a sink. That sink may be the only one with an acknowledged write of a
 * synchronous key, and no later promotion asks it. So it is paused until another sink has all
 * writes.
 */
final class SynchronousRemoval {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final SiteContext context;
  private final String sinkName;
  private boolean awaitsCopy;

  /** Null unless this command owns the pause; see {@link RemovalPauses}. */
  private @Nullable Long removalId;

  SynchronousRemoval(SiteContext context, String sinkName) {
    this.context = context;
    this.sinkName = sinkName;
  }

  /** Returns once the sink may be removed. It is resumed if this fails. */
  CompletableFuture<SiteMetadata> awaitOtherCopy(SiteMetadata document) {
    if (context.control().config().replication().synchronousKeys().isEmpty()
        || !document.epochs().isSource()
        || sinkName.equals(context.getSiteName())
        || !document.membership().isMember(sinkName)
        || document.membership().listMembers().size() <= 2) {
      return CompletableFuture.completedFuture(document);
    }
    awaitsCopy = true;
    SinkSettings initial = document.getSinkSettings(sinkName);
    boolean pausedByOperator = initial.paused() && initial.removalId() == null;
    if (!pausedByOperator && document.clusterVersion() >= ClusterVersionRange.RELEASE_0_5) {
      removalId = context.control().random().nextLong();
    }
    long deadlineNanos = context.control().computeDeadline(TIMEOUT);
    return updateSettings(
            sink -> removalId == null ? sink.withPaused(true) : sink.pauseForRemoval(removalId))
        .thenCompose(_ -> awaitEndOfSessions(deadlineNanos))
        .thenCompose(
            ended ->
                ended ? awaitOtherSink(deadlineNanos) : CompletableFuture.completedFuture(false))
        .exceptionally(_ -> false)
        .thenCompose(
            copied ->
                copied
                    ? CompletableFuture.completedFuture(document)
                    : updateSettings(
                            sink -> hasOwnPause(sink) ? sink.withPaused(pausedByOperator) : sink)
                        .thenApply(
                            _ -> {
                              throw createRefusal();
                            }));
  }

  /** Returns {@code document}, unless the sink may have confirmed writes since its pause. */
  SiteMetadata requirePause(SiteMetadata document) {
    if (awaitsCopy
        && document.epochs().isSource()
        && document.membership().isMember(sinkName)
        && !hasOwnPause(document.getSinkSettings(sinkName))) {
      throw createRefusal();
    }
    return document;
  }

  private boolean hasOwnPause(SinkSettings sink) {
    return sink.paused() && Objects.equals(sink.removalId(), removalId);
  }

  private OperationException createRefusal() {
    return new OperationException(
        REFUSED,
        "%s may be the only sink with some writes of synchronous keys, because no other one has become current during its pause. Repeat the command once another is `streaming`, or add --force, after which a promotion can lose them"
            .formatted(sinkName));
  }

  private CompletableFuture<SiteMetadata> updateSettings(UnaryOperator<SinkSettings> change) {
    return context
        .metadata()
        .updateDocument(current -> current.updateSinkSettings(sinkName, change));
  }

  private CompletableFuture<Boolean> awaitEndOfSessions(long deadlineNanos) {
    return context
        .control()
        .pollUntil(
            () ->
                context
                    .collector()
                    .awaitTakeoverStatuses()
                    .thenApply(
                        statuses ->
                            statuses.stream()
                                .flatMap(status -> status.peers().stream())
                                .noneMatch(peer -> peer.site().equals(sinkName) && peer.live())),
            ended -> ended,
            deadlineNanos);
  }

  /** The time is read before the status, so that the status cannot be older than the lag says. */
  private CompletableFuture<Boolean> awaitOtherSink(long deadlineNanos) {
    long pausedNanos = context.control().clock().getNanoTime();
    return context
        .control()
        .pollUntil(
            () -> {
              double elapsedSeconds = (context.control().clock().getNanoTime() - pausedNanos) / 1e9;
              Predicate<SiteStatus.Sink> hasAllWrites =
                  sink ->
                      sink.member()
                          && !sink.name().equals(sinkName)
                          && sink.progress().state() == State.STREAMING
                          && sink.progress().lagSeconds() < elapsedSeconds;
              return context
                  .collector()
                  .getSiteStatus()
                  .thenApply(status -> status.sinks().stream().anyMatch(hasAllWrites));
            },
            copied -> copied,
            deadlineNanos);
  }
}
