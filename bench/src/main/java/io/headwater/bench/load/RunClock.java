package io.headwater.bench.load;

import java.time.Duration;
import java.time.Instant;

/** Monotonic time relative to the end of the warm-up; negative before it. Thread-safe. */
public final class RunClock {
  private final Instant origin;
  private final long originNanos;

  public RunClock(Instant origin) {
    this.origin = origin;
    originNanos = System.nanoTime() + Duration.between(Instant.now(), origin).toNanos();
  }

  public long getNanos() {
    return System.nanoTime() - originNanos;
  }

  public long getMillis() {
    return Math.floorDiv(getNanos(), 1_000_000);
  }

  public double getSeconds() {
    return getNanos() / 1e9;
  }

  public Instant toInstant(double timeSeconds) {
    return origin.plusMillis(Math.round(timeSeconds * 1000));
  }

  public void sleepUntil(double timeSeconds) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(Math.max(0, (long) (timeSeconds * 1e9) - getNanos())));
  }
}
