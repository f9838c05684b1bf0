package io.headwater.simulation.sites;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * With healthy sites and links, neither {@code promote} nor {@code switchover} loses a write: the
 * new source starts its epoch with everything that the former source ever committed.
 */
final class LosslessHandover {
  private LosslessHandover() {}

  /**
   * Moves the role of {@code source}, whose sinks are streaming, to one without a quarantined key,
   * under load.
   */
  static void checkHandover(Deployment deployment, Site source) {
    List<Site> targets =
        deployment.getOtherSites(source).stream()
            .filter(site -> !deployment.history.hasQuarantinedKey(site))
            .toList();
    if (targets.isEmpty()) {
      return;
    }
    Site target = RunParameters.pickElement(deployment.random, targets);
    List<EpochHistory> formerEpochs =
        deployment.history.partitions.stream()
            .map(
                partition ->
                    partition.epochs.get(partition.logs.get(source.index).position.epoch()))
            .toList();
    boolean promotes = deployment.random.nextInt(4) > 0;
    CompletableFuture<?> command =
        promotes
            ? deployment.operator.promoteSite(target, 0)
            : deployment.operator.switchSource(source, target);
    String description = (promotes ? "promote at " : "switchover to ") + target;
    if (deployment.operator.awaitResult(command).isEmpty()) {
      deployment.log.reportViolation(
          LosslessHandover.class,
          description
              + " failed: "
              + (command.isDone() ? command.exceptionNow().getMessage() : "no reply"));
    }
    deployment.log.throwIfViolated();
    new Convergence(deployment).waitUntilStreaming();
    deployment.log.countEvent("handovers without a fault");
    for (EpochHistory former : formerEpochs) {
      PartitionHistory partition = deployment.history.partitions.get(former.source.partition);
      EpochHistory next = partition.epochs.get(partition.logs.get(target.index).position.epoch());
      for (KeyHistory key : partition.keys) {
        SourceWrite write = former.findLastWrite(key);
        if (!next.findInheritedWrite(key).reflectsWrite(write)) {
          deployment.log.reportViolation(LosslessHandover.class, description + " lost " + write);
        }
      }
    }
  }
}
