package io.headwater.storage.rocks;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the compaction jobs of all databases of a node, in the order of their priorities. No job is
 * long, so none needs to be preempted. Thread-safe.
 */
final class CompactionScheduler {
  /** The jobs of one database. */
  interface JobSource {
    double NO_JOB = -1;

    /** Returns the priority of the next job, or {@link #NO_JOB}. Does not block. */
    double getNextPriority();

    /** Reserves the next job, if there still is one. The caller must run it. */
    @Nullable Runnable claimNextJob();
  }

  /** The priority of a job that has just become due. A backlog adds threads from here on. */
  static final double ROUTINE_PRIORITY = 0.5;

  /** All threads work before {@link WriteThrottle} starts, which is at 1. */
  static final double URGENT_PRIORITY = 0.8;

  private final int maxJobCount;
  private final Executor executor;
  private final Set<JobSource> sources = ConcurrentHashMap.newKeySet();
  private int runningJobCount;
  private boolean stopped;

  /** {@code executor} must be able to run {@code maxJobCount} jobs concurrently. */
  CompactionScheduler(int maxJobCount, Executor executor) {
    this.maxJobCount = maxJobCount;
    this.executor = executor;
  }

  /** On saturated CPUs, only more threads get compactions a larger share of the CPU time. */
  static int computeThreadCount(int coreCount) {
    return Math.max(2, coreCount);
  }

  void addSource(JobSource source) {
    sources.add(source);
  }

  void removeSource(JobSource source) {
    sources.remove(source);
  }

  /** Starts no further job. */
  synchronized void stopScheduling() {
    stopped = true;
  }

  /** Call this whenever a source may have a new job, without a lock of that source. */
  synchronized void startJobs() {
    while (!stopped && runningJobCount < maxJobCount) {
      JobSource source = findMostUrgentSource();
      if (source == null || runningJobCount >= computeJobLimit(source.getNextPriority())) {
        return;
      }
      Runnable job = source.claimNextJob();
      if (job != null) {
        runningJobCount++;
        executor.execute(() -> runJob(job));
      }
    }
  }

  /**
   * One move of level 0 makes dozens of jobs due, which need not take the requests' CPUs at once.
   */
  private int computeJobLimit(double priority) {
    int routineJobCount = Math.max(1, maxJobCount / 8);
    double urgency =
        Math.clamp((priority - ROUTINE_PRIORITY) / (URGENT_PRIORITY - ROUTINE_PRIORITY), 0, 1);
    return routineJobCount + (int) Math.ceil(urgency * (maxJobCount - routineJobCount));
  }

  private @Nullable JobSource findMostUrgentSource() {
    JobSource bestSource = null;
    double bestPriority = JobSource.NO_JOB;
    for (JobSource source : sources) {
      double priority = source.getNextPriority();
      if (priority > bestPriority) {
        bestSource = source;
        bestPriority = priority;
      }
    }
    return bestSource;
  }

  private void runJob(Runnable job) {
    try {
      job.run();
    } finally {
      synchronized (this) {
        runningJobCount--;
        startJobs();
      }
    }
  }
}
