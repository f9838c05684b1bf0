package io.headwater.partition.scheduling;

/** The kinds of work that would delay a node's clients if all its leaders did them at once. */
public final class LeaderPermits {
  public final LeaderPermit expiryBacklog = new LeaderPermit();
  public final LeaderPermit purgeBacklog = new LeaderPermit();

  /** A cost class runs one write at a time, beside its reads. */
  public record ClassPermits(LargeReads reads, LeaderPermit write) {
    ClassPermits(int maxReadCount) {
      this(new LargeReads(maxReadCount), new LeaderPermit());
    }
  }

  // The cost classes without a limit on work occupy at most seven eighths of the read pool.
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final ClassPermits large = new ClassPermits(4);
  private final ClassPermits script = new ClassPermits(Math.clamp(coreCount, 2, 16));
  private final ClassPermits slow = new ClassPermits(Math.clamp(coreCount, 2, 32));
  private final ClassPermits unlimited = new ClassPermits(Math.clamp(coreCount / 2, 1, 4));

  public ClassPermits getClassPermits(CostClass costClass) {
    return switch (costClass) {
      case LARGE -> large;
      case SCRIPT -> script;
      case SLOW -> slow;
      case UNLIMITED -> unlimited;
      case EVENT_LOOP, READ_POOL ->
          throw new IllegalArgumentException("costClass=" + costClass + " has no permits");
    };
  }
}
