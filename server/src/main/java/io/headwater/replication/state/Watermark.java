package io.headwater.replication.state;

import io.headwater.runtime.Clock;
import java.util.concurrent.TimeUnit;

/** A moment on both clocks, so that a jump of the wall clock cannot make its age too small. */
public record Watermark(long wallMillis, long nanos) {
  public static Watermark readClock(Clock clock) {
    return new Watermark(clock.getWallTimeMillis(), clock.getNanoTime());
  }

  /** Returns the moment of a stored wall-clock time. */
  public static Watermark convertWallTime(long wallMillis, Clock clock) {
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
   * Returns how far the wall clock has been set back since this moment. It is rounded to seconds,
   * so that repeated calls agree.
   */
  public long getBackwardStepMillis(Clock clock) {
    long stepMillis = wallMillis + getAgeMillis(clock) - clock.getWallTimeMillis();
    return TimeUnit.SECONDS.toMillis(Math.max(0, Math.round(stepMillis / 1000.0)));
  }

  public long getAgeMillis(Clock clock) {
    return Math.max(
        clock.getWallTimeMillis() - wallMillis,
        Math.ceilDiv(clock.getNanoTime() - nanos, 1_000_000));
  }
}
