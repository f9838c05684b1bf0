package io.headwater.link.compression;

/**
 * Limits the CPU time that an encoder spends in its models; what exceeds it goes to the {@link
 * BulkStream}. Work is counted in symbols of the {@link MixingModel}, about 100 ns each, and not in
 * time, so that frames are deterministic.
 */
final class WorkBudget {
  /** The work that each statement adds to the budget. */
  private static final int WORK_PER_STATEMENT = 96;

  /**
   * The budget with which a frame of {@link Effort#FAST} starts. It covers the few whole records
   * that a sink sends as delta bases. {@link Effort#MINIMUM} saves up at most this much.
   */
  private static final int FAST_FRAME_WORK = 1 << 16;

  /** Bounds the time for one frame with {@link Effort#MAXIMUM}. */
  private static final int MAX_FRAME_WORK = 1 << 20;

  /** Deltas gain more per unit of work than records, and keys more than deltas. */
  private static final int PRIORITY_WORK = 1 << 14;

  private long remainingWork = FAST_FRAME_WORK;

  private Effort frameEffort = Effort.FAST;

  void startFrame(Effort effort) {
    frameEffort = effort;
    remainingWork =
        switch (effort) {
          case MAXIMUM -> MAX_FRAME_WORK;
          case FAST -> FAST_FRAME_WORK;
          case MINIMUM -> Math.clamp(remainingWork, -3 * PRIORITY_WORK, FAST_FRAME_WORK);
        };
  }

  /** Accounts for one statement or packet. */
  void chargeWork(long work) {
    remainingWork += WORK_PER_STATEMENT - work;
  }

  boolean allowsRecord() {
    return frameEffort != Effort.MINIMUM && remainingWork > 0;
  }

  boolean allowsDelta() {
    return remainingWork > -PRIORITY_WORK;
  }

  /** Long control arrays are mostly checksums, on which the slowest model hardly beats zstd. */
  boolean allowsLongControl() {
    return frameEffort == Effort.MAXIMUM && allowsDelta();
  }

  boolean allowsKey() {
    return remainingWork > -2 * PRIORITY_WORK;
  }
}
