package io.headwater.runtime;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getWallTimeMillis() {
    return System.currentTimeMillis();
  }
}
