package io.headwater.cluster.operations;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.LocalNode.HostedReplica;
import io.headwater.cluster.model.LocalNode.ScrubTotals;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Scrubs this node's replicas one at a time: all of them on request, and each one periodically. */
public final class ScrubScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScrubScheduler.class);

  private final ControlContext context;
  private final LocalNode node;
  private CompletableFuture<ScrubTotals> runningPass =
      CompletableFuture.completedFuture(ScrubTotals.ZERO);
  private @Nullable CompletableFuture<ScrubTotals> queuedPass;
  private int nextPeriodicIndex;
  private int remainingReplicaCount;

  public ScrubScheduler(ControlContext context, LocalNode node) {
    this.context = context;
    this.node = node;
  }

  public void startPeriodicScrubs() {
    // A random start gives every replica its turn on a node that restarts often.
    nextPeriodicIndex = context.random().nextInt(Integer.MAX_VALUE / 2);
    scheduleNextScrub();
  }

  private void scheduleNextScrub() {
    int replicaCount = node.getReplicas().size();
    Duration delay =
        replicaCount == 0
            ? Duration.ofSeconds(1)
            : context.config().storage().scrubInterval().dividedBy(replicaCount);
    context
        .scheduler()
        .schedule(
            delay,
            () -> {
              if (replicaCount > 0) {
                scrubNextReplica();
              }
              scheduleNextScrub();
            });
  }

  /** Returns the number of replicas that the running pass has not finished. */
  int getRemainingReplicaCount() {
    return remainingReplicaCount;
  }

  /**
   * Scrubs every replica in a pass that starts after this call. Waiting requests share one pass.
   */
  CompletableFuture<ScrubTotals> scrubAllReplicas() {
    if (runningPass.isDone()) {
      return startPass(List.copyOf(node.getReplicas().values()));
    }
    if (queuedPass == null) {
      queuedPass =
          runningPass
              .exceptionally(_ -> ScrubTotals.ZERO)
              .thenCompose(
                  _ -> {
                    queuedPass = null;
                    return startPass(List.copyOf(node.getReplicas().values()));
                  });
    }
    return queuedPass;
  }

  private void scrubNextReplica() {
    if (runningPass.isDone() && !node.getReplicas().isEmpty()) {
      List<HostedReplica> replicas = List.copyOf(node.getReplicas().values());
      nextPeriodicIndex = (nextPeriodicIndex + 1) % replicas.size();
      var _ = startPass(List.of(replicas.get(nextPeriodicIndex)));
    }
  }

  private CompletableFuture<ScrubTotals> startPass(List<HostedReplica> replicas) {
    remainingReplicaCount = replicas.size();
    CompletableFuture<ScrubTotals> pass = CompletableFuture.completedFuture(ScrubTotals.ZERO);
    for (HostedReplica replica : replicas) {
      pass =
          pass.thenCompose(
              totals ->
                  replica
                      .scrubStore()
                      .thenApply(totals::add)
                      .whenCompleteAsync((_, _) -> remainingReplicaCount--, context.scheduler()));
    }
    runningPass =
        pass.whenComplete(
            (_, failure) -> {
              remainingReplicaCount = 0;
              if (failure != null) {
                LOGGER.warn("scrub failed", failure);
              }
            });
    return runningPass;
  }
}
