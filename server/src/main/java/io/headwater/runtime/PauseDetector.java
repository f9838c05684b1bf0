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
  private long lastTickNanos;
  private long lastTickMillis;
  private long lastResumeNanos;

  public PauseDetector(Clock clock) {
    this.clock = clock;
    lastTickNanos = clock.getNanoTime();
    lastTickMillis = clock.getWallTimeMillis();
    lastResumeNanos = lastTickNanos;
  }

  /** Call this several times per {@link #MIN_PAUSE}. */
  public synchronized void recordTick() {
    long nowNanos = clock.getNanoTime();
    lastResumeNanos = findResumeNanos(nowNanos);
    lastTickNanos = nowNanos;
    lastTickMillis = clock.getWallTimeMillis();
  }

  /** Returns the time since the start of the process or the end of its last pause. */
  public synchronized Duration getTimeSinceResume() {
    long nowNanos = clock.getNanoTime();
    return Duration.ofNanos(nowNanos - findResumeNanos(nowNanos));
  }

  private long findResumeNanos(long nowNanos) {
    return nowNanos - lastTickNanos >= MIN_PAUSE.toNanos()
            || clock.getWallTimeMillis() - lastTickMillis >= MIN_PAUSE.toMillis()
        ? nowNanos
        : lastResumeNanos;
  }
}
