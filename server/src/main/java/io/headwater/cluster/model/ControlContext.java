package io.headwater.cluster.model;

import io.headwater.config.Addresses;
import io.headwater.config.NodeConfig;
import io.headwater.replication.ReplicationControl;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import io.headwater.transport.PeerMesh;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * What the parts of the control plane share.
 *
 * @param scheduler the control scheduler, on which nothing blocks
 */
public record ControlContext(
    NodeConfig config,
    Clock clock,
    RandomGenerator random,
    Scheduler scheduler,
    PeerMesh network,
    SiteMarker siteMarker,
    Map<String, Addresses> configuredAddressesByName) {
  /**
   * How long a command waits for a site that answers to leave a transient state, such as an
   * election, a stall or a change of the epoch (journal/decisions/transient-states.md).
   */
  public static final Duration TRANSIENT_STATE_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration POLL_PERIOD = Duration.ofMillis(50);

  public ControlContext(
      NodeConfig config,
      Clock clock,
      RandomGenerator random,
      Scheduler scheduler,
      PeerMesh network,
      SiteMarker siteMarker) {
    this(
        config,
        clock,
        random,
        scheduler,
        network,
        siteMarker,
        config.cluster().nodes().stream()
            .collect(
                Collectors.toMap(NodeConfig.ClusterNode::name, NodeConfig.ClusterNode::addresses)));
  }

  public String getSiteName() {
    return config.cluster().site();
  }

  public int getLocalNodeId() {
    return network.getLocalNodeId();
  }

  /** The configuration overrides the metadata, so that a restart can change addresses. */
  public Addresses resolveAddresses(Member member) {
    return configuredAddressesByName.getOrDefault(member.name(), member.addresses());
  }

  public long computeDeadline(Duration timeout) {
    return clock.getNanoTime() + timeout.toNanos();
  }

  public boolean hasPassed(long deadlineNanos) {
    return clock.getNanoTime() - deadlineNanos >= 0;
  }

  public long getElapsedMillis(long startNanos) {
    return Math.ceilDiv(clock.getNanoTime() - startNanos, 1_000_000);
  }

  /** Starts {@code operation} on the control scheduler. Thread-safe. */
  public <T> CompletableFuture<T> runOperation(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, scheduler);
  }

  /**
   * Like {@link #runOperation}, but reports a failure of {@code step} as a forwarded call does,
   * unless another node leads.
   */
  public <T> CompletableFuture<T> runLocalCall(Supplier<CompletableFuture<T>> step) {
    return runOperation(step)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = OperationException.unwrapFailure(failure);
              return CompletableFuture.failedFuture(
                  cause instanceof ReplicationControl.NotLeaderException
                      ? cause
                      : new OperationException(
                          OperationException.Kind.REFUSED,
                          "node %s reported: %s"
                              .formatted(config.node().name(), cause.getMessage())));
            });
  }

  /**
   * Repeats {@code query} until its result satisfies {@code condition} or {@code deadlineNanos} has
   * passed, and returns the last result.
   */
  public <T> CompletableFuture<T> pollUntil(
      Supplier<CompletableFuture<T>> query, Predicate<T> condition, long deadlineNanos) {
    var result = new CompletableFuture<T>();
    pollOnce(query, condition, deadlineNanos, result);
    return result;
  }

  private <T> void pollOnce(
      Supplier<CompletableFuture<T>> query,
      Predicate<T> condition,
      long deadlineNanos,
      CompletableFuture<T> result) {
    var _ =
        query
            .get()
            .thenAccept(
                value -> {
                  if (condition.test(value) || hasPassed(deadlineNanos)) {
                    result.complete(value);
                  } else {
                    scheduler.schedule(
                        POLL_PERIOD, () -> pollOnce(query, condition, deadlineNanos, result));
                  }
                })
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  }
                });
  }
}
