package io.headwater.runtime;

import java.time.Instant;

/** Time source. Thread-safe. */
public interface Clock {
  /** Returns monotonic nanoseconds from an arbitrary origin. */
  long getNanoTime();

  /**
   * Identifies the origin of {@link #getNanoTime}. Processes share it if they run on one machine
   * without a reboot in between.
   */
  long getOriginId();

  /** Returns wall-clock milliseconds since 1970, which may jump in either direction. */
  long getWallTimeMillis();

  /** Like {@link #getWallTimeMillis}, with the clock's full precision. */
  default Instant getWallTime() {
    return Instant.ofEpochMilli(getWallTimeMillis());
  }
}
