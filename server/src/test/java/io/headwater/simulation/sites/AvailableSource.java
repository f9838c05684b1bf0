package io.headwater.simulation.sites;

import io.headwater.partition.Role;
import io.headwater.record.Epochs;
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
  private static final int MIN_ATTEMPT_COUNT = 8;

  private record Outage(long startNanos, int attemptCount) {}

  /** The first write attempt at a partition in one of its epochs as the source. */
  private record EpochStart(long epoch, long nanos, boolean writeAcknowledged) {}

  private final Deployment deployment;
  private final Map<PartitionLog, EpochStart> epochStarts = new HashMap<>();
  private final Map<PartitionLog, Outage> outages = new HashMap<>();

  AvailableSource(Deployment deployment) {
    this.deployment = deployment;
  }

  void recordSuccess(PartitionLog log) {
    outages.remove(log);
    epochStarts.put(log, new EpochStart(log.position.epoch(), 0, true));
  }

  /** The wait for the sinks' offers starts with the epoch, which can be long after the command. */
  private boolean mayAwaitOffers(PartitionLog log, long nowNanos) {
    EpochStart start =
        epochStarts.merge(
            log,
            new EpochStart(log.position.epoch(), nowNanos, false),
            (known, current) ->
                Epochs.hasSameIdentifier(known.epoch, current.epoch) ? known : current);
    return !start.writeAcknowledged && nowNanos - start.nanos < RECOVERY_NANOS;
  }

  void checkAttempt(PartitionLog log) {
    long nowNanos = deployment.simulator.getNanoTime();
    // A restored source has its data only once it has adopted from every sink.
    if (log.role != Role.SOURCE
        || !log.hasData
        || mayAwaitOffers(log, nowNanos)
        || log.site.activeFaultCount > 0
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
}
