package io.headwater.keyspace;

import org.jspecify.annotations.Nullable;

/**
 * Counts the work that requests do on the calling thread, and ends them at the limit of that
 * thread. The size of a request's inputs does not bound its cost. A unit is the cost of copying one
 * byte, about a quarter of a nanosecond.
 */
public final class WorkMeter {
  /** The cost of hashing, comparing or allocating one member of a collection. */
  public static final int MEMBER_UNITS = 512;

  /** The limit for one request on an event loop. */
  public static final long EVENT_LOOP_UNITS = 512 << 10;

  /** The limit for one request on a thread that other requests wait for. */
  public static final long SHARED_THREAD_UNITS = 128 << 20;

  public static final long UNLIMITED_UNITS = Long.MAX_VALUE;

  private static final ThreadLocal<WorkMeter> CURRENT = ThreadLocal.withInitial(WorkMeter::new);

  private long remainingUnits = UNLIMITED_UNITS;
  private @Nullable Runnable abortCheck;

  private WorkMeter() {}

  /**
   * Runs {@code task} and returns the units that it charged.
   *
   * @throws TimeSliceException if it charges more than {@code maxUnits}
   */
  public static long runWithLimit(long maxUnits, Runnable task) {
    WorkMeter current = CURRENT.get();
    long outerUnits = current.remainingUnits;
    current.remainingUnits = maxUnits;
    try {
      task.run();
      return maxUnits - current.remainingUnits;
    } finally {
      current.remainingUnits = outerUnits;
    }
  }

  /** Runs {@code task}, each of whose charges calls {@code abortCheck}, which throws to end it. */
  public static void runWithAbortCheck(Runnable abortCheck, Runnable task) {
    WorkMeter current = CURRENT.get();
    Runnable outerCheck = current.abortCheck;
    current.abortCheck = abortCheck;
    try {
      task.run();
    } finally {
      current.abortCheck = outerCheck;
    }
  }

  /** Every loop of a command whose length its arguments do not bound calls this. */
  public static void chargeWork(long units) {
    WorkMeter current = CURRENT.get();
    current.remainingUnits -= units;
    if (current.remainingUnits < 0) {
      throw new TimeSliceException();
    }
    if (current.abortCheck != null) {
      current.abortCheck.run();
    }
  }
}
