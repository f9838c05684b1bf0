package io.headwater.codec;

/**
 * Limits the CPU time that an encoder spends in its models; what exceeds it goes to the {@link
 * BulkStream}. Work is counted in symbols of the {@link MixingModel}, about 100 ns each, and not in
 * time, so that frames are deterministic.
 */
final class WorkBudget {
  /** The average work of a statement with {@link Effort#FAST}. */
  private static final int FAST_WORK_PER_STATEMENT = 96;

  /** Bounds the unused work that {@link Effort#FAST} saves up for later statements. */
  private static final int MAX_FAST_WORK = 1 << 16;

  /** Bounds the time for one frame with {@link Effort#MAXIMUM}. */
  private static final int MAX_FRAME_WORK = 1 << 20;

  /** Deltas gain more per unit of work than records, and keys more than deltas. */
  private static final int PRIORITY_WORK = 1 << 14;

  private long remainingWork = MAX_FAST_WORK;

  private boolean modelsRecords;

  void startFrame(Effort effort) {
    modelsRecords = effort != Effort.MINIMUM;
    remainingWork =
        effort == Effort.MAXIMUM
            ? MAX_FRAME_WORK
            : Math.clamp(remainingWork, -3 * PRIORITY_WORK, MAX_FAST_WORK);
  }

  /** Accounts for one statement or packet. */
  void chargeWork(long work) {
    remainingWork += FAST_WORK_PER_STATEMENT - work;
  }

  boolean allowsRecord() {
    return modelsRecords && remainingWork > 0;
  }

  boolean allowsDelta() {
    return remainingWork > -PRIORITY_WORK;
  }

  boolean allowsKey() {
    return remainingWork > -2 * PRIORITY_WORK;
  }
}
