package io.headwater.cluster.operations;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.DrainMessages.Exchange;
import io.headwater.cluster.operations.DrainMessages.Reply;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.link.Bottleneck;
import io.headwater.link.LinkFailure;
import io.headwater.record.Epochs;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One promotion's attempt to make its source switch over. The source counts as reachable while it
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
  private static final Duration TOTAL_TIMEOUT = Duration.ofSeconds(15);

  private final ControlContext context;
  private final StatusCollector collector;
  private final CallClient calls;

  /** When each process of the source loses its lease, unless it has ended the request itself. */
  private final Map<Long, Long> leaseExpiryNanosByIssuerId = new HashMap<>();

  private DrainMessages.Request request;
  private long lastPollNanos;
  private long silenceNanos;
  private boolean observationInterrupted;
  private boolean sourceObserved;
  private boolean answered;
  private @Nullable String handshakeRefusal;

  /** {@code document} names the source and its epoch. */
  SourceDrain(
      ControlContext context, StatusCollector collector, CallClient calls, SiteMetadata document) {
    this.context = context;
    this.collector = collector;
    this.calls = calls;
    this.request =
        new DrainMessages.Request(
            context.random().nextLong(), document.sourceSite(), document.epoch());
    this.lastPollNanos = context.clock().getNanoTime();
  }

  /** Returns a reply that has a result. Fails if the source is reachable but does not hand over. */
  CompletableFuture<Reply> drainSource() {
    return context
        .pollUntil(
            this::pollSource,
            reply -> !reply.equals(Reply.IN_PROGRESS),
            context.computeDeadline(TOTAL_TIMEOUT))
        .thenCompose(
            reply ->
                reply.result() == null
                    ? awaitLeaseExpiry(reply)
                    : CompletableFuture.completedFuture(reply))
        .thenApply(this::requireResult);
  }

  /**
   * Returns the source's epoch, including the raises that partitions have seen during the drain.
   */
  long getSourceEpoch() {
    return request.epoch();
  }

  /**
   * Sends no further request, and returns {@code refusal} unless the source hands over. Any of its
   * nodes that has received a request can do so until that request's lease expires.
   */
  private CompletableFuture<Reply> awaitLeaseExpiry(Reply refusal) {
    long remainingNanos =
        leaseExpiryNanosByIssuerId.values().stream()
            .mapToLong(expiryNanos -> expiryNanos - context.clock().getNanoTime())
            .reduce(0, Math::max);
    return context
        .pollUntil(
            () -> collector.sampleTakeoverStatuses().thenApply(this::findHandover),
            reply -> !reply.equals(Reply.IN_PROGRESS),
            context.clock().getNanoTime() + remainingNanos)
        .thenApply(reply -> reply.result() == null ? refusal : reply);
  }

  /** The source's partitions announce the new epoch too. */
  private Reply findHandover(Collection<TakeoverStatus> statuses) {
    for (TakeoverStatus status : statuses) {
      ReplicationStatus partition = status.replication();
      if (partition.epoch() > request.epoch()
          && partition.sourceSite().equals(context.getSiteName())) {
        return new Reply(DrainResult.DRAINED, partition.epoch(), null);
      }
    }
    return Reply.IN_PROGRESS;
  }

  private CompletableFuture<Reply> pollSource() {
    return calls
        .callLeaders(DrainMessages.SEND_REQUEST, request, List.of(0), TOTAL_TIMEOUT)
        .thenCombine(
            collector.sampleTakeoverStatuses(),
            (exchange, statuses) -> evaluatePoll(exchange.requireAll().getFirst(), statuses))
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
              List<SiteStatus.Link> links =
                  status.nodes().stream()
                      .flatMap(
                          node ->
                              node.report() == null
                                  ? Stream.empty()
                                  : node.report().links().stream())
                      .filter(link -> link.site().equals(request.sourceSite()))
                      .toList();
              handshakeRefusal = findHandshakeRefusal(links);
              if (handshakeRefusal == null
                  && links.stream()
                      .allMatch(link -> link.inbound().bottleneck() == Bottleneck.NONE)) {
                return verdict;
              }
              recordContact();
              return Reply.IN_PROGRESS;
            });
  }

  private static @Nullable String findHandshakeRefusal(List<SiteStatus.Link> links) {
    for (SiteStatus.Link link : links) {
      LinkFailure failure = link.failure();
      if (!link.connected()
          && failure != null
          && failure.kind() == LinkFailure.Kind.HANDSHAKE_REFUSED) {
        return "it refuses connections: " + failure.cause();
      }
    }
    return null;
  }

  private Reply evaluatePoll(Exchange exchange, Collection<TakeoverStatus> statuses) {
    Reply handover = findHandover(statuses);
    if (handover.result() != null) {
      return handover;
    }
    long intervalNanos = context.clock().getNanoTime() - lastPollNanos;
    lastPollNanos += intervalNanos;
    silenceNanos += Math.min(intervalNanos, MAX_SILENCE_PER_POLL.toNanos());
    if (intervalNanos > MAX_POLL_INTERVAL.toNanos()
        || statuses.size() < context.config().cluster().partitionCount()) {
      observationInterrupted = true;
      silenceNanos = 0;
    }
    for (TakeoverStatus status : statuses) {
      ReplicationStatus partition = status.replication();
      if (partition.epoch() > request.epoch()
          && Epochs.hasSameIdentifier(partition.epoch(), request.epoch())) {
        request =
            new DrainMessages.Request(
                context.random().nextLong(), request.sourceSite(), partition.epoch());
      }
    }
    Reply reply = exchange.reply();
    if (Reply.IN_PROGRESS.equals(reply)) {
      leaseExpiryNanosByIssuerId.put(
          exchange.issuerId(), context.computeDeadline(DrainMessages.LEASE_DURATION));
    } else if (reply != null) {
      leaseExpiryNanosByIssuerId.remove(exchange.issuerId());
    }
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
                        handshakeRefusal,
                        "it did not hand over within %d s".formatted(TOTAL_TIMEOUT.toSeconds())))));
  }
}
