package io.headwater.simulation.sites;

import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.operations.DataOperations;
import io.headwater.cluster.operations.PromotionOptions;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.backup.RestoreStep;
import io.headwater.simulation.PartitionBackup;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.sites.EndedCommandNeverActs.Action;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Repeats {@code restore} at an emptied site until it succeeds or is refused, while faults
 * continue.
 */
final class SiteRestore {
  private static final long RESTORE_ID = 1;
  private static final int MAX_REFUSAL_COUNT = 3;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);

  private final Deployment deployment;
  private final Site site;
  private final List<PartitionBackup> backup;
  private final boolean asSource;
  private final long dataLossNanos;
  private final Runnable reinstallSite;
  private boolean ended;
  private int refusalCount;
  private SimulatedProcess process;
  private CompletableFuture<?> attempt;

  /** {@code reinstallSite} empties {@code site} again if its restore cannot be finished. */
  SiteRestore(
      Deployment deployment,
      Site site,
      List<PartitionBackup> backup,
      boolean asSource,
      Runnable reinstallSite) {
    this.deployment = deployment;
    this.site = site;
    this.backup = backup;
    this.asSource = asSource;
    this.dataLossNanos = site.dataLossNanos;
    this.reinstallSite = reinstallSite;
  }

  void startRestore(Runnable onEnded) {
    deployment.history.sourceRestored |= asSource;
    deployment.history.overrides.setRestoreOverriding(site, false);
    deployment.operator.trackProcedure(() -> ended);
    pollAttempt(onEnded);
  }

  private void pollAttempt(Runnable onEnded) {
    if (site.dataLossNanos != dataLossNanos) {
      ended = true;
    } else if (attempt != null && attempt.isDone() && !attempt.isCompletedExceptionally()) {
      deployment.log.countEvent(asSource ? "sources restored" : "sinks restored");
      ended = true;
    } else if (isRefused() && !(asSource && ++refusalCount < MAX_REFUSAL_COUNT)) {
      deployment.log.countEvent("restores refused");
      ended = true;
      if (IntStream.range(0, backup.size())
          .mapToObj(
              partition -> deployment.history.getLog(site, partition).state.getReplicationState())
          .anyMatch(state -> state.restoreId != 0 && state.history.isEmpty())) {
        reinstallSite.run();
      }
    } else if (attempt == null || attempt.isDone() || process.isCrashed()) {
      startAttempt();
    }
    if (ended) {
      onEnded.run();
    } else {
      deployment.simulator.schedule(RETRY_INTERVAL, () -> pollAttempt(onEnded));
    }
  }

  /** A restart loses the copied files, and a repetition copies them again. */
  private boolean isRefused() {
    return attempt != null
        && attempt.isCompletedExceptionally()
        && attempt.exceptionNow() instanceof OperationException failure
        && failure.getKind() == OperationException.Kind.REFUSED
        && !failure.getMessage().contains("has not received the files");
  }

  private void startAttempt() {
    SiteNode node = site.pickActiveNode(deployment.random);
    if (node != null) {
      process = node.process;
      attempt =
          deployment.operator.submitAction(
              node,
              Action.PROMOTE,
              site.name,
              operations ->
                  loadBackup(operations.getDataOperations())
                      .thenCompose(
                          _ ->
                              asSource
                                  ? promoteSite(operations)
                                  : CompletableFuture.completedFuture(null)));
    }
  }

  /** After a refusal, the operator waits for the missing sites, or does without them. */
  private CompletableFuture<?> promoteSite(SiteOperations operations) {
    boolean overrides = refusalCount > 0 && deployment.random.nextBoolean();
    boolean force = overrides && deployment.random.nextBoolean();
    List<String> ignoredSites =
        overrides && !force
            ? deployment.sites.stream().map(other -> other.name).toList()
            : List.of();
    if (overrides) {
      deployment.history.overrides.setRestoreOverriding(site, true);
    }
    deployment.log.traceEvent(
        () ->
            "promote the restored %s, force=%s ignoredSites=%s"
                .formatted(site, force, ignoredSites));
    return deployment.operator.trackPromotion(
        site, operations.runPromotion(PromotionOptions.createRestore(0, force, ignoredSites)));
  }

  private CompletableFuture<Void> loadBackup(DataOperations operations) {
    var request = new DataOperations.BeginRequest(RESTORE_ID, backup.size(), asSource);
    return operations
        .beginRestore(request)
        .thenCompose(
            plan ->
                installFiles(operations, plan)
                    .thenCompose(_ -> finishPartitions(operations, plan)));
  }

  private CompletableFuture<Void> installFiles(
      DataOperations operations, DataOperations.RestorePlan plan) {
    var step = new RestoreStep.Install(RESTORE_ID, RESTORE_ID);
    return runForPartitions(
        plan,
        partition -> {
          site.nodes.forEach(node -> copyFiles(node, partition));
          return operations.installRestore(new DataOperations.InstallRequest(partition, step));
        });
  }

  private void copyFiles(SiteNode node, int partition) {
    ReplicatedPartition hosted = node.isRunning() ? node.core.findPartition(partition) : null;
    if (hosted != null && !hosted.getReplica().hasHeldData()) {
      backup.get(partition).copyTo(hosted.getReplica(), RESTORE_ID);
    }
  }

  private CompletableFuture<Void> finishPartitions(
      DataOperations operations, DataOperations.RestorePlan plan) {
    return runForPartitions(
        plan,
        partition -> {
          var step = new RestoreStep.Finish(RESTORE_ID, backup.get(partition).descriptor());
          return operations.finishRestore(new DataOperations.FinishRequest(partition, step));
        });
  }

  private static CompletableFuture<Void> runForPartitions(
      DataOperations.RestorePlan plan, IntFunction<CompletableFuture<?>> step) {
    return CompletableFuture.allOf(
        plan.partitions().stream().map(step::apply).toArray(CompletableFuture<?>[]::new));
  }
}
