package io.headwater.runtime;

/** Time source. Thread-safe. */
public interface Clock {
  /** Returns monotonic nanoseconds from an arbitrary origin. */
  long getNanoTime();

  /** Returns wall-clock milliseconds since 1970, which may jump in either direction. */
  long getWallTimeMillis();
}
