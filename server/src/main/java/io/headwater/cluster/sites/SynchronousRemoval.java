package io.headwater.cluster.sites;

import static io.headwater.cluster.model.OperationException.Kind.REFUSED;

import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.replication.state.ReplicationStatus.State;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Precedes the removal of a sink. That sink may be the only one with an acknowledged write of a
 * synchronous key, and no later promotion asks it. So it is paused until another sink has all
 * writes.
 */
record SynchronousRemoval(SiteContext context, String sinkName) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Returns once the sink may be removed. It is resumed if this fails. */
  CompletableFuture<SiteMetadata> awaitOtherCopy(SiteMetadata document) {
    if (context.control().config().replication().synchronousKeys().isEmpty()
        || !document.epochs().isSource()
        || sinkName.equals(context.getSiteName())
        || !document.membership().isMember(sinkName)
        || document.membership().listMembers().size() <= 2) {
      return CompletableFuture.completedFuture(document);
    }
    boolean wasPaused = document.getSinkSettings(sinkName).paused();
    long deadlineNanos = context.control().computeDeadline(TIMEOUT);
    return setPaused(true)
        .thenCompose(_ -> awaitEndOfSessions(deadlineNanos))
        .thenCompose(
            ended ->
                ended ? awaitOtherSink(deadlineNanos) : CompletableFuture.completedFuture(false))
        .exceptionally(_ -> false)
        .thenCompose(
            copied ->
                copied
                    ? CompletableFuture.completedFuture(document)
                    : setPaused(wasPaused)
                        .thenApply(
                            _ -> {
                              throw new OperationException(
                                  REFUSED,
                                  "%s may be the only sink with some writes of synchronous keys, because no other one is current. Repeat the command once another is `streaming`, or add --force, after which a promotion can lose them"
                                      .formatted(sinkName));
                            }));
  }

  private CompletableFuture<SiteMetadata> setPaused(boolean paused) {
    return context
        .metadata()
        .updateDocument(
            current ->
                current.updateSinkSettings(sinkName, settings -> settings.withPaused(paused)));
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
