package io.headwater.simulation.sites;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Ends each fault after a random time, or all of them at once. */
final class RepairSchedule {
  private final Deployment deployment;
  private final Set<Runnable> repairs = new LinkedHashSet<>();
  private final Set<SiteNode> stoppedNodes = new HashSet<>();

  RepairSchedule(Deployment deployment) {
    this.deployment = deployment;
  }

  boolean isPending(Runnable repair) {
    return repairs.contains(repair);
  }

  void runAllRepairs() {
    while (!repairs.isEmpty()) {
      runRepair(repairs.iterator().next());
    }
  }

  void scheduleRepair(Runnable repair) {
    long maxMillis =
        RunParameters.pickElement(deployment.random, List.of(300L, 2000L, 5000L, 12_000L));
    scheduleRepair(Duration.ofMillis(deployment.random.nextLong(maxMillis)), repair);
  }

  void scheduleRepair(Duration delay, Runnable repair) {
    repairs.add(repair);
    deployment.simulator.schedule(delay, () -> runRepair(repair));
  }

  private void runRepair(Runnable repair) {
    if (repairs.remove(repair)) {
      repair.run();
    }
  }

  void scheduleSiteRepair(Site site, Runnable repair) {
    site.activeFaultCount++;
    scheduleRepair(
        () -> {
          repair.run();
          site.activeFaultCount--;
          site.lastFaultEndNanos = deployment.simulator.getNanoTime();
        });
  }

  void stopNodes(List<SiteNode> nodes, Consumer<SiteNode> stop) {
    nodes.forEach(stop);
    List<SiteNode> stopped = nodes.stream().filter(stoppedNodes::add).toList();
    scheduleSiteRepair(
        nodes.getFirst().site,
        () -> {
          stopped.forEach(stoppedNodes::remove);
          stopped.forEach(SiteNode::startProcess);
        });
  }
}
