package io.headwater.cluster.operations;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.operations.DrainMessages.Exchange;
import io.headwater.cluster.operations.DrainMessages.Reply;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.record.Epochs;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * One promotion's attempt to make its source switch over. The source counts as reachable while it
 * replies, or while any partition receives its stream.
 */
final class SourceDrain {
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

  /** Covers a reconnection after the failure of one node. */
  private static final Duration LINK_DOWN_TIMEOUT = Duration.ofMillis(500);

  private static final Duration TOTAL_TIMEOUT = Duration.ofSeconds(15);

  private final ControlContext context;
  private final StatusCollector collector;
  private final CallClient calls;
  private DrainMessages.Request request;
  private long lastContactNanos;
  private boolean answered;

  /** {@code document} names the source and its epoch. */
  SourceDrain(
      ControlContext context, StatusCollector collector, CallClient calls, SiteMetadata document) {
    this.context = context;
    this.collector = collector;
    this.calls = calls;
    this.request =
        new DrainMessages.Request(
            context.random().nextLong(), document.sourceSite(), document.epoch());
    this.lastContactNanos = context.clock().getNanoTime();
  }

  /** Returns a reply that has a result. Fails if the source is reachable but does not hand over. */
  CompletableFuture<Reply> drainSource() {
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
            (exchange, statuses) -> evaluatePoll(exchange.requireAll().getFirst(), statuses));
  }

  private Reply evaluatePoll(Exchange exchange, Collection<TakeoverStatus> statuses) {
    for (TakeoverStatus status : statuses) {
      ReplicationStatus partition = status.replication();
      // The source's partitions announce the new epoch too.
      if (partition.epoch() > request.epoch()
          && partition.sourceSite().equals(context.getSiteName())) {
        return new Reply(DrainResult.DRAINED, partition.epoch(), null);
      }
      if (partition.epoch() > request.epoch()
          && Epochs.hasSameIdentifier(partition.epoch(), request.epoch())) {
        request =
            new DrainMessages.Request(
                context.random().nextLong(), request.sourceSite(), partition.epoch());
      }
    }
    Reply reply = exchange.reply();
    if (reply != null
        || statuses.stream().anyMatch(status -> status.hasPeer(TakeoverStatus.Peer::live))) {
      answered |= reply != null;
      lastContactNanos = context.clock().getNanoTime();
      return Objects.requireNonNullElse(reply, Reply.IN_PROGRESS);
    }
    Duration timeout = exchange.sent() ? SILENCE_TIMEOUT : LINK_DOWN_TIMEOUT;
    return context.hasPassed(lastContactNanos + timeout.toNanos())
        ? Reply.createUndrained(answered ? DrainResult.INTERRUPTED : DrainResult.UNREACHABLE)
        : Reply.IN_PROGRESS;
  }

  private Reply requireResult(Reply reply) {
    if (reply.result() != null) {
      return reply;
    }
    throw new OperationException(
        OperationException.Kind.REFUSED,
        ("the source %s is reachable but was not drained: %s. Repeat the command once that is"
                + " resolved, or add --force to lose the writes that `promote --dry-run` reports")
            .formatted(
                request.sourceSite(),
                Objects.requireNonNullElse(
                    reply.failure(),
                    "it did not hand over within %d s".formatted(TOTAL_TIMEOUT.toSeconds()))));
  }
}
