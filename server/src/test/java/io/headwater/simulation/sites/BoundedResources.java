package io.headwater.simulation.sites;

import java.time.Duration;

/** The queue stays within its bound, and an idle node holds no storage snapshot that it leaked. */
final class BoundedResources {
  /** A trim is a log entry, so it follows the entries that are already in flight. */
  private static final int ROWS_BEFORE_TRIM = 6;

  private static final int ROW_OVERHEAD_BYTES = 32;

  private BoundedResources() {}

  static void checkQueue(
      PartitionLog log, long queueBytes, RunParameters parameters, RunLog runLog) {
    // The bound is a node's, and with added nodes the fullest one has fewer replicas to share it.
    int replicaCount =
        Math.ceilDiv(parameters.partitionCount() * log.site.initialNodeCount, log.site.nextNodeId);
    long maxBytes = parameters.queueMaxBytes() * parameters.partitionCount() / replicaCount;
    long inFlightBytes = ROWS_BEFORE_TRIM * (log.maxQueueRowBytes + ROW_OVERHEAD_BYTES);
    if (queueBytes > Math.max(maxBytes, maxBytes * 3 / 4 + inFlightBytes)) {
      runLog.reportViolation(
          BoundedResources.class,
          "%s has queueBytes=%d; queueMaxBytes=%d, and the largest row has %d bytes"
              .formatted(log, queueBytes, maxBytes, log.maxQueueRowBytes));
    }
  }

  /** Once the sinks have confirmed everything, no node keeps a snapshot. */
  static void checkIdleSnapshots(Deployment deployment) {
    for (SiteNode node : deployment.getNodes()) {
      if (!deployment.tryRunUntil(
          () -> node.engine.getOpenSnapshotCount() == 0, Duration.ofSeconds(10))) {
        deployment.log.reportViolation(
            BoundedResources.class,
            "%s has %d open snapshots; expected none"
                .formatted(node, node.engine.getOpenSnapshotCount()));
      }
    }
  }
}
