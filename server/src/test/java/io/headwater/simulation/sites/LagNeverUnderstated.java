package io.headwater.simulation.sites;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.record.Epochs;
import io.headwater.replication.state.ReplicationStatus;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Promise 5, first half. A sink holds every write that the source of the reported epoch had
 * acknowledged at the reported {@code complete_through}, and at the time of the report minus the
 * reported lag, and lacks at most {@code pending_writes} of those acknowledged before the request.
 * Neither offsets between sites nor jumps of a clock excuse a report, but a process cannot measure
 * a jump below {@code ClockOffset.MAX_ERROR_MILLIS}.
 *
 * <p>A source cannot know that a sink has lost its disks before it hears from it; until then its
 * report may advance to the first write after the loss. Its reports about a sink on older disks are
 * exempt, and so are the writes that a source made before its disks were rolled back.
 */
final class LagNeverUnderstated {
  private final Deployment deployment;
  private final long requestNanos;

  /** A report may describe any moment since its request, such as one before a sink reconnected. */
  private final Map<PartitionLog, Long> epochsAtRequest = new HashMap<>();

  /** Call it when the report is requested. */
  LagNeverUnderstated(Deployment deployment) {
    this.deployment = deployment;
    this.requestNanos = deployment.simulator.getNanoTime();
    for (PartitionHistory partition : deployment.history.partitions) {
      partition.logs.forEach(log -> epochsAtRequest.put(log, log.state.getStreamEpoch()));
    }
  }

  void checkStatus(Site reporter, SiteStatus status) {
    if (status.upstream() != null) {
      checkProgress(reporter, reporter, status.epochId(), status.upstream(), null);
    }
    for (SiteStatus.Sink sink : status.sinks()) {
      deployment.sites.stream()
          .filter(site -> site.name.equals(sink.name()) && site.rollbackNanos < 0)
          .forEach(
              site -> {
                checkProgress(reporter, site, status.epochId(), sink.progress(), sink);
                checkPendingWrites(reporter, site, status.epochId(), sink);
              });
    }
  }

  private void checkPendingWrites(
      Site reporter, Site sink, String epochId, SiteStatus.Sink report) {
    if (report.pendingWrites() == null) {
      return;
    }
    deployment.log.countEvent("counts of pending writes checked");
    Set<SourceWrite> missing = new LinkedHashSet<>();
    for (PartitionHistory partition : deployment.history.partitions) {
      for (EpochHistory epoch : partition.epochs.values()) {
        if (!Epochs.formatEpoch(epoch.epoch).equals(epochId)) {
          continue;
        }
        PartitionLog sinkLog = partition.logs.get(sink.index);
        boolean lossKnown = !mayPrecedeContact(partition, epoch, sink, report, 0);
        for (KeyHistory key : partition.keys) {
          Stream.iterate(epoch.findLastWrite(key), write -> write.parent)
              .takeWhile(write -> write.parent != null && !write.isReceivedBy(sinkLog))
              .filter(write -> write.acknowledgedNanos < requestNanos && !write.precedesRollback())
              .filter(write -> lossKnown || write.committedNanos > sink.dataLossNanos)
              .forEach(missing::add);
        }
      }
    }
    if (report.pendingWrites() < missing.size()) {
      String description =
          "%s reports pending_writes=%d in epoch=%s for %s, which lacks %d writes, such as %s"
              .formatted(
                  reporter,
                  report.pendingWrites(),
                  epochId,
                  sink,
                  missing.size(),
                  missing.iterator().next());
      reportViolation(description);
    }
  }

  private void reportViolation(String description) {
    deployment.log.reportViolation(LagNeverUnderstated.class, description);
  }

  /** Returns whether the source may not know yet that {@code sink} has lost its disks. */
  private boolean mayPrecedeContact(
      PartitionHistory partition,
      EpochHistory epoch,
      Site sink,
      SiteStatus.Sink report,
      long timeNanos) {
    if (sink.dataLossNanos < 0) {
      return false;
    }
    PartitionLog sinkLog = partition.logs.get(sink.index);
    boolean restarted =
        sinkLog.state.getStreamEpoch() == epoch.epoch
            && epochsAtRequest.get(sinkLog) == epoch.epoch
            && !deployment.packets.emptySinks.isLossRolledBack(epoch, sink, requestNanos);
    // Without pending_writes, the report may repeat an earlier one of a leaderless partition.
    if (report.pendingWrites() != null
        && (restarted || deployment.packets.emptySinks.isLossKnown(epoch, sink, requestNanos))) {
      return false;
    }
    ReplicationStatus.State state = report.progress().state();
    if (timeNanos < sink.dataLossNanos) {
      return !restarted || state != ReplicationStatus.State.FULLSYNC;
    }
    return (!restarted || state == ReplicationStatus.State.DISCONNECTED)
        && partition.keys.stream()
            .map(key -> epoch.findLastWrite(key).findAcknowledgedWrite(timeNanos))
            .allMatch(write -> write == null || write.acknowledgedNanos < sink.dataLossNanos);
  }

  /**
   * A sink on older disks may have promised the epoch of {@code write}, and forgotten that. So may
   * the source that the sink has followed last, if the sink has promised only after that rollback.
   */
  private static boolean mayHaveForgottenEpoch(
      PartitionHistory partition, Site sink, SourceWrite write) {
    long epoch = write.version.epoch();
    PartitionLog log = partition.logs.get(sink.index);
    long followedEpoch = log.position.epoch();
    EpochHistory followed = partition.epochs.get(followedEpoch);
    long sourceRollbackNanos = followed == null ? -1 : followed.source.site.rollbackNanos;
    long rollbackNanos =
        Math.max(
            sink.rollbackNanos, log.promiseNanos > sourceRollbackNanos ? sourceRollbackNanos : -1);
    return partition.epochs.get(epoch).forkNanos <= rollbackNanos && followedEpoch < epoch;
  }

  /** {@code report} is null if {@code sink} reports on itself. */
  private void checkProgress(
      Site reporter,
      Site sink,
      String epochId,
      SiteStatus.Progress progress,
      SiteStatus.Sink report) {
    long completeMillis =
        progress.completeThrough().toEpochMilli()
            - deployment.wallTimeOriginMillis
            - reporter.maxClockOffsetMillis;
    // Wall-clock times are rounded down to milliseconds.
    long timeNanos =
        Math.max(
                TimeUnit.MILLISECONDS.toNanos(completeMillis),
                deployment.simulator.getNanoTime() - (long) (progress.lagSeconds() * 1e9))
            - 1_000_000;
    deployment.log.countEvent("lag reports checked");
    for (PartitionHistory partition : deployment.history.partitions) {
      for (EpochHistory epoch : partition.epochs.values()) {
        if (!Epochs.formatEpoch(epoch.epoch).equals(epochId)) {
          continue;
        }
        long toleranceNanos = partition.getClockToleranceNanos(reporter, epoch.epoch);
        if (report != null
            && mayPrecedeContact(partition, epoch, sink, report, timeNanos - toleranceNanos)) {
          continue;
        }

        for (KeyHistory key : partition.keys) {
          SourceWrite write =
              epoch.findLastWrite(key).findAcknowledgedWrite(timeNanos - toleranceNanos);
          if (write != null
              && !write.precedesRollback()
              && !write.isReceivedBy(partition.logs.get(sink.index))
              && !mayHaveForgottenEpoch(partition, sink, write)) {
            reportViolation(
                "%s reports state=%s (%s) and completeness through %.3f s in epoch=%s for %s, which lacks %s, acknowledged at %.3f s"
                    .formatted(
                        reporter,
                        progress.state(),
                        progress.cause(),
                        timeNanos / 1e9,
                        epochId,
                        sink,
                        write,
                        write.acknowledgedNanos / 1e9));
          }
        }
      }
    }
  }
}
