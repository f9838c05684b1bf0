package io.headwater.cluster.operations;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.DrainMessages.Exchange;
import io.headwater.cluster.operations.DrainMessages.Reply;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.link.Bottleneck;
import io.headwater.record.Epochs;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One promotion's attempt to have its source drained. The source counts as reachable while it
 * replies, while any partition receives its stream, while its data waits for the link, or while it
 * refuses handshakes. Silence counts only while this node runs and all partitions answer it.
 */
final class SourceDrain {
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

  /** Covers a reconnection after the failure of one node. */
  private static final Duration LINK_DOWN_TIMEOUT = Duration.ofMillis(500);

  /** Covers a reconnection after a pause of this site's nodes, in which a handshake times out. */
  private static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(4);

  /** A longer time between two polls shows that a node of this site did not run. */
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

  private static final Duration MAX_SILENCE_PER_POLL = Duration.ofMillis(200);

  /** Covers the source's wait for the stream, and its drain. */
  private static final Duration TOTAL_TIMEOUT =
      ControlContext.TRANSIENT_STATE_TIMEOUT.plusSeconds(10);

  private final ControlContext context;
  private final StatusCollector collector;
  private final CallClient calls;

  private DrainMessages.Request request;

  private long lastPollNanos;
  private long silenceNanos;
  private boolean observationInterrupted;
  private boolean sourceObserved;
  private boolean answered;
  private @Nullable String handshakeRefusal;

  SourceDrain(
      ControlContext context, StatusCollector collector, CallClient calls, String sourceSite) {
    this.context = context;
    this.collector = collector;
    this.calls = calls;
    this.request =
        new DrainMessages.Request(
            context.random().nextLong(), sourceSite, Epochs.NONE, /* permitsDrain= */ false);
    this.lastPollNanos = context.clock().getNanoTime();
  }

  /** Measures the source's silence until {@code end} completes, and has no effect there. */
  CompletableFuture<?> observeSource(CompletableFuture<?> end) {
    return context
        .pollUntil(this::pollSource, _ -> end.isDone(), context.computeDeadline(TOTAL_TIMEOUT))
        .exceptionally(_ -> Reply.IN_PROGRESS);
  }

  /** Returns a reply that has a result. Fails if the source is reachable but is not drained. */
  CompletableFuture<Reply> drainSource(long epoch) {
    request =
        new DrainMessages.Request(
            request.requestId(), request.sourceSite(), epoch, /* permitsDrain= */ true);
    return context
        .pollUntil(
            this::pollSource,
            reply -> !reply.equals(Reply.IN_PROGRESS),
            context.computeDeadline(TOTAL_TIMEOUT))
        .thenApply(this::requireResult);
  }

  private CompletableFuture<Reply> pollSource() {
    return calls
        .callLeaders(DrainMessages.SEND_REQUEST, request, List.of(0), TOTAL_TIMEOUT)
        .thenCombine(
            collector.sampleTakeoverStatuses(),
            (exchange, statuses) ->
                evaluatePoll(exchange.requireAll().getFirst(), statuses.values().values()))
        .thenCompose(
            reply ->
                reply.result() == DrainResult.UNREACHABLE
                        || reply.result() == DrainResult.INTERRUPTED
                    ? confirmSilence(reply)
                    : CompletableFuture.completedFuture(reply));
  }

  /**
   * Returns {@code verdict}, unless the source's replies may be queued behind its data, or its
   * nodes refuse this site's handshakes.
   */
  private CompletableFuture<Reply> confirmSilence(Reply verdict) {
    return collector
        .getSiteStatus()
        .thenApply(
            status -> {
              List<SiteStatus.Link> links = status.listLinks(request.sourceSite());
              handshakeRefusal = status.findHandshakeRefusal(request.sourceSite());
              if (handshakeRefusal == null
                  && links.stream()
                      .allMatch(link -> link.inbound().bottleneck() == Bottleneck.NONE)) {
                return verdict;
              }
              recordContact();
              return Reply.IN_PROGRESS;
            });
  }

  private Reply evaluatePoll(Exchange exchange, Collection<TakeoverStatus> statuses) {

    long intervalNanos = context.clock().getNanoTime() - lastPollNanos;
    lastPollNanos += intervalNanos;
    silenceNanos += Math.min(intervalNanos, MAX_SILENCE_PER_POLL.toNanos());
    if (intervalNanos > MAX_POLL_INTERVAL.toNanos()
        || statuses.size() < context.config().cluster().partitionCount()) {
      observationInterrupted = true;
      silenceNanos = 0;
    }
    Reply reply = exchange.reply();
    if (reply != null
        || statuses.stream().anyMatch(status -> status.hasPeer(TakeoverStatus.Peer::live))) {
      answered |= reply != null;
      recordContact();
      return Objects.requireNonNullElse(reply, Reply.IN_PROGRESS);
    }
    Duration timeout = exchange.sent() ? SILENCE_TIMEOUT : LINK_DOWN_TIMEOUT;
    return silenceNanos >= (observationInterrupted ? RECONNECTION_TIMEOUT : timeout).toNanos()
        ? Reply.createUndrained(answered ? DrainResult.INTERRUPTED : DrainResult.UNREACHABLE)
        : Reply.IN_PROGRESS;
  }

  private void recordContact() {
    sourceObserved = true;
    silenceNanos = 0;
  }

  private Reply requireResult(Reply reply) {
    if (reply.result() != null) {
      return reply;
    }
    if (!sourceObserved) {
      throw new OperationException(
          OperationException.Kind.UNAVAILABLE,
          "the nodes of %s answered too slowly to tell whether the source %s is reachable. Repeat the command, or add --force"
              .formatted(context.getSiteName(), request.sourceSite()));
    }
    throw new OperationException(
        OperationException.Kind.REFUSED,
        ("the source %s is reachable but was not drained: %s. Repeat the command once that is"
                + " resolved, or add --force to lose the writes that `promote --dry-run` reports")
            .formatted(
                request.sourceSite(),
                Objects.requireNonNullElse(
                    reply.failure(),
                    Objects.requireNonNullElse(
                        handshakeRefusal == null
                            ? null
                            : "it refuses connections: " + handshakeRefusal,
                        "it did not finish within %d s".formatted(TOTAL_TIMEOUT.toSeconds())))));
  }
}
