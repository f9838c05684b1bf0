package io.headwater.node;

import io.headwater.cluster.model.LocalNode.Delays;
import io.headwater.runtime.Clock;
import io.headwater.runtime.DelayMeter;
import java.util.List;
import java.util.function.DoubleSupplier;

/** Measures how long tasks wait for this node's threads and disk. */
final class DelayMonitor {
  private final DelayMeter diskReads;
  private final DoubleSupplier stealShare;
  private final DoubleSupplier cpuLoad;
  private final DelayMeter readPool;
  private final DelayMeter logSyncs;
  private final DelayMeter controlThread;
  private final DelayMeter consensusThread;
  private final List<DelayMeter> partitionThreads;

  DelayMonitor(NodeResources resources) {
    Clock clock = resources.logEnvironment().clock();
    diskReads = resources.diskReadDelays();
    stealShare = resources.stealShare();
    cpuLoad = resources.cpuLoad();
    readPool =
        DelayMeter.monitorPool(resources.readExecutor(), resources.controlScheduler(), clock);
    logSyncs = DelayMeter.monitorScheduler(resources.logEnvironment().syncScheduler(), clock);
    controlThread = DelayMeter.monitorScheduler(resources.controlScheduler(), clock);
    consensusThread =
        DelayMeter.monitorScheduler(resources.logEnvironment().consensusScheduler(), clock);
    partitionThreads =
        resources.partitionSchedulers().stream()
            .map(scheduler -> DelayMeter.monitorScheduler(scheduler, clock))
            .toList();
  }

  /** Returns the means since the last call. */
  Delays pollDelays() {
    long consensusNanos = consensusThread.pollMeanNanos();
    long[] partitionNanos =
        partitionThreads.stream().mapToLong(DelayMeter::pollMeanNanos).sorted().toArray();
    // The median ignores a thread that one busy partition saturates.
    long medianPartitionNanos = partitionNanos[(partitionNanos.length - 1) / 2];
    return new Delays(
        diskReads.pollMeanNanos(),
        logSyncs.pollMeanNanos(),
        Math.min(consensusNanos, controlThread.pollMeanNanos()),
        Math.max(Math.max(consensusNanos, medianPartitionNanos), readPool.pollMeanNanos()),
        stealShare.getAsDouble(),
        cpuLoad.getAsDouble());
  }
}
