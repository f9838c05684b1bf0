package io.headwater.replication.state;

import io.headwater.runtime.Clock;
import java.util.concurrent.TimeUnit;

/** A moment on both clocks, so that a jump of the wall clock cannot make its age too small. */
public record Watermark(long wallMillis, long nanos) {
  /** The nodes of a site share stored times, and their clocks may differ by this much. */
  private static final long MAX_SKEW_MILLIS = 500;

  public static Watermark readClock(Clock clock) {
    return new Watermark(clock.getWallTimeMillis(), clock.getNanoTime());
  }

  /** Returns whether {@code clock} has been set back since it read {@code wallMillis}. */
  public static boolean isInFuture(long wallMillis, Clock clock) {
    return wallMillis - clock.getWallTimeMillis() >= MAX_SKEW_MILLIS;
  }

  /**
   * Returns the moment of a stored wall-clock time, or the start of 1970 if it is in the future.
   */
  public static Watermark convertWallTime(long storedMillis, Clock clock) {
    long wallMillis = isInFuture(storedMillis, clock) ? 0 : storedMillis;
    long ageMillis = Math.max(0, clock.getWallTimeMillis() - wallMillis);
    return new Watermark(
        wallMillis, clock.getNanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis));
  }

  /** Returns the moment of an earlier {@link Clock#getNanoTime}. */
  public static Watermark convertNanoTime(long nanos, Clock clock) {
    long wallMillis = clock.getWallTimeMillis();
    return new Watermark(wallMillis - Math.ceilDiv(clock.getNanoTime() - nanos, 1_000_000), nanos);
  }

  /**
   * Returns how far the wall clock has been set back since this moment. It is rounded up to
   * seconds, so that repeated calls agree.
   */
  public long getBackwardStepMillis(Clock clock) {
    long stepMillis = wallMillis + getAgeMillis(clock) - clock.getWallTimeMillis();
    return TimeUnit.SECONDS.toMillis(
        Math.max(0, Math.ceilDiv(stepMillis - ClockOffset.MAX_ERROR_MILLIS, 1000)));
  }

  /** Converts {@code wallMillis} from before a backward step of the clock. 0 stays unknown. */
  public static long subtractClockStep(long wallMillis, long clockStepMillis) {
    return Math.max(0, wallMillis - clockStepMillis);
  }

  /** Returns the earlier of this moment's readings before and after a step of {@code clock}. */
  public long getEarliestWallMillis(Clock clock) {
    return subtractClockStep(wallMillis, getBackwardStepMillis(clock));
  }

  public long getAgeMillis(Clock clock) {
    return Math.max(
        clock.getWallTimeMillis() - wallMillis,
        Math.ceilDiv(clock.getNanoTime() - nanos, 1_000_000));
  }
}
