package io.headwater.partition.scheduling;

/** The kinds of work that would delay a node's clients if all its leaders did them at once. */
public final class LeaderPermits {
  public final LeaderPermit expiryBacklog = new LeaderPermit(1);
  public final LeaderPermit pageBacklog = new LeaderPermit(1);
  public final LeaderPermit purgeBacklog = new LeaderPermit(1);

  /** A write holds its permit until its result is proposed. */
  public record ClassPermits(LargeReads reads, LeaderPermit write) {
    ClassPermits(int maxReadCount, int maxWriteCount) {
      this(new LargeReads(maxReadCount), new LeaderPermit(maxWriteCount));
    }
  }

  // The cost classes whose runs may take seconds occupy at most 12 of 13 threads of the read pool.
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final ClassPermits large = new ClassPermits(4, 1);
  private final ClassPermits script = new ClassPermits(Math.clamp(coreCount, 2, 16), 1);
  private final ClassPermits slow = new ClassPermits(Math.clamp(coreCount, 2, 32), 4);
  private final ClassPermits moderate = new ClassPermits(1, 1);
  private final ClassPermits unlimited = new ClassPermits(Math.clamp(coreCount / 2, 1, 4), 1);

  /** Its runs take as long as uncached reads, and queue with those. */
  private final ClassPermits disk = new ClassPermits(0, Math.clamp(2L * coreCount, 12, 32));

  public ClassPermits getClassPermits(CostClass costClass) {
    return switch (costClass) {
      case LARGE -> large;
      case SCRIPT -> script;
      case DISK -> disk;
      case SLOW -> slow;
      case MODERATE -> moderate;
      case UNLIMITED -> unlimited;
      case EVENT_LOOP, READ_POOL ->
          throw new IllegalArgumentException("costClass=" + costClass + " has no permits");
    };
  }
}
