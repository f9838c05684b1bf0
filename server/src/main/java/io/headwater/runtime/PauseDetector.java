package io.headwater.runtime;

import java.time.Duration;

/**
 * Detects that the whole process did not run, from a gap between the ticks of a thread that never
 * blocks. The monotonic clock stops in a suspended machine, so a gap on the wall clock counts too.
 * Thread-safe.
 */
public final class PauseDetector {
  /** Below the 2 s of silence after which any promotion replaces a source without its answer. */
  public static final Duration MIN_PAUSE = Duration.ofMillis(1500);

  private final Clock clock;
  private volatile long lastTickNanos;
  private volatile long lastTickMillis;
  private volatile long resumeNanos;

  public PauseDetector(Clock clock) {
    this.clock = clock;
    lastTickNanos = clock.getNanoTime();
    lastTickMillis = clock.getWallTimeMillis();
    resumeNanos = lastTickNanos;
  }

  /** Call this several times per {@link #MIN_PAUSE}. */
  public synchronized void recordTick() {
    long nowNanos = clock.getNanoTime();
    long nowMillis = clock.getWallTimeMillis();
    if (followsGap(nowNanos, nowMillis)) {
      resumeNanos = nowNanos;
    }
    lastTickNanos = nowNanos;
    lastTickMillis = nowMillis;
  }

  /** Returns the time since {@link #getResumeNanos()}. */
  public Duration getTimeSinceResume() {
    long lastResumeNanos = getResumeNanos();
    return Duration.ofNanos(clock.getNanoTime() - lastResumeNanos);
  }

  /**
   * Returns the start of the process or the end of its last pause. The first thread that notices a
   * pause ends it, so the result changes only with the next one.
   */
  public long getResumeNanos() {
    return getResumeNanos(clock.getNanoTime(), clock.getWallTimeMillis());
  }

  /** Like {@link #getResumeNanos()}, for a caller that has just read both clocks. */
  public long getResumeNanos(long nowNanos, long nowMillis) {
    if (followsGap(nowNanos, nowMillis)) {
      recordTick();
    }
    return resumeNanos;
  }

  private boolean followsGap(long nowNanos, long nowMillis) {
    return nowNanos - lastTickNanos >= MIN_PAUSE.toNanos()
        || nowMillis - lastTickMillis >= MIN_PAUSE.toMillis();
  }
}
