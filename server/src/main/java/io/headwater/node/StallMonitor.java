package io.headwater.node;

import io.headwater.runtime.PauseDetector;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a thread of the write path that has stopped running tasks, for example because a disk
 * does not answer. A long queue that advances is no stall. It counts its own ticks instead of time,
 * so a pause of the whole process is none either.
 */
final class StallMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(StallMonitor.class);

  private static final Duration TICK_PERIOD = Duration.ofMillis(500);
  private static final int STALL_TICK_COUNT = 10;

  /** Keeps one task in the queue of a scheduler, and follows its progress while that waits. */
  private static final class Probe {
    final String threadName;
    private final Scheduler scheduler;
    private volatile boolean pending;
    private long progressToken;
    private int stalledTickCount;

    Probe(String threadName, Scheduler scheduler) {
      this.threadName = threadName;
      this.scheduler = scheduler;
    }

    /** Returns the number of consecutive ticks without progress. */
    int recordTick() {
      long previousToken = progressToken;
      progressToken = scheduler.getProgressToken();
      stalledTickCount = pending && progressToken == previousToken ? stalledTickCount + 1 : 0;
      if (!pending) {
        pending = true;
        scheduler.execute(() -> pending = false);
      }
      return stalledTickCount;
    }
  }

  private final List<Probe> probes = new ArrayList<>();
  private final PauseDetector pauseDetector;
  private volatile @Nullable String stall;

  StallMonitor(NodeResources resources) {
    pauseDetector = new PauseDetector(resources.logEnvironment().clock());
    for (Scheduler scheduler : resources.partitionSchedulers()) {
      probes.add(new Probe("partition-*", scheduler));
    }
    probes.add(new Probe("log-sync", resources.logEnvironment().syncScheduler()));
    resources.controlScheduler().scheduleRepeatedly(TICK_PERIOD, this::handleTick);
  }

  /** Returns the description of a current stall, or null. Thread-safe. */
  @Nullable String getStall() {
    return stall;
  }

  PauseDetector getPauseDetector() {
    return pauseDetector;
  }

  private void handleTick() {
    pauseDetector.recordTick();
    String description = null;
    for (Probe probe : probes) {
      if (probe.recordTick() >= STALL_TICK_COUNT) {
        description =
            "thread %s has been blocked for over %d s"
                .formatted(
                    probe.threadName, TICK_PERIOD.multipliedBy(STALL_TICK_COUNT).toSeconds());
      }
    }
    if (stall == null && description != null) {
      LOGGER.warn("this node cannot apply writes: {}", description);
    } else if (stall != null && description == null) {
      LOGGER.info("this node applies writes again");
    }
    stall = description;
  }
}
