package io.headwater.simulation.sites;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Promise 5, second half. Whatever happens to links and sinks, each partition of the newest source
 * acknowledges writes, once faults inside its own site and takeovers have ended.
 */
final class AvailableSource {
  private static final long RECOVERY_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_OUTAGE_NANOS = Duration.ofSeconds(2).toNanos();

  /** Covers a reconnection, and the wait for the lease of a predecessor. */
  private static final long LEASE_RECOVERY_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int MIN_ATTEMPT_COUNT = 8;

  private record Outage(long startNanos, int attemptCount) {}

  private final Deployment deployment;
  private final Map<PartitionLog, Outage> outages = new HashMap<>();

  AvailableSource(Deployment deployment) {
    this.deployment = deployment;
  }

  void recordSuccess(PartitionLog log) {
    outages.remove(log);
  }

  void checkAttempt(PartitionLog log) {
    long nowNanos = deployment.simulator.getNanoTime();
    // A source on older disks stops once a sink or its markers contradict it.
    if (!log.isSource()
        || (log.site.rollbackNanos >= 0
            && (!log.state.isServing() || log.site.isWithheld(log.partition)))
        || log.site.activeFaultCount > 0
        || mayLackLease(nowNanos)
        || deployment.operator.mayDrainSource()
        || nowNanos
                - Math.max(log.site.lastFaultEndNanos, deployment.operator.getLastTakeoverNanos())
            < RECOVERY_NANOS
        || !log.site.equals(deployment.history.findNewestSource())) {
      outages.remove(log);
      return;
    }
    Outage outage =
        outages.merge(
            log,
            new Outage(nowNanos, 1),
            (first, _) -> new Outage(first.startNanos, first.attemptCount + 1));
    if (outage.attemptCount > MIN_ATTEMPT_COUNT
        && nowNanos - outage.startNanos > MAX_OUTAGE_NANOS) {
      deployment.log.reportViolation(
          AvailableSource.class,
          "%s has acknowledged no write since %.3f s".formatted(log, outage.startNanos / 1e9));
    }
  }

  /** Automatic failover gives up this promise for a source that reaches no majority. */
  private boolean mayLackLease(long nowNanos) {
    return deployment.sites.stream().anyMatch(site -> site.failover.automatic())
        && nowNanos - deployment.leaseFaultEndNanos < LEASE_RECOVERY_NANOS;
  }
}
