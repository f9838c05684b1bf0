package io.headwater.partition.scheduling;

/** The kinds of work that would delay a node's clients if all its leaders did them at once. */
public final class LeaderPermits {
  public final LeaderPermit expiryBacklog = new LeaderPermit();
  public final LeaderPermit purgeBacklog = new LeaderPermit();

  /** A lane runs one write at a time, beside its reads. */
  public record LanePermits(LargeReads reads, LeaderPermit write) {
    LanePermits(int maxReadCount) {
      this(new LargeReads(maxReadCount), new LeaderPermit());
    }
  }

  // The lanes without a limit on work occupy at most seven eighths of the read pool.
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final LanePermits large = new LanePermits(4);
  private final LanePermits script = new LanePermits(Math.clamp(coreCount, 2, 16));
  private final LanePermits slow = new LanePermits(Math.clamp(coreCount, 2, 32));
  private final LanePermits unlimited = new LanePermits(Math.clamp(coreCount / 2, 1, 4));

  public LanePermits getLanePermits(CostClass lane) {
    return switch (lane) {
      case LARGE -> large;
      case SCRIPT -> script;
      case SLOW -> slow;
      case UNLIMITED -> unlimited;
      case EVENT_LOOP, READ_POOL ->
          throw new IllegalArgumentException("lane=" + lane + " has no permits");
    };
  }
}
