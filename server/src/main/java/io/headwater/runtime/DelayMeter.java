package io.headwater.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/** Averages the delays of a probe, of which one is outstanding at a time. Thread-safe. */
public final class DelayMeter {
  /** The time between the end of a probe and the start of the next. */
  public static final Duration PROBE_PERIOD = Duration.ofMillis(100);

  private final Clock clock;
  private boolean outstanding;
  private long dueNanos;
  private double sumNanos;
  private long sampleCount;

  public DelayMeter(Clock clock) {
    this.clock = clock;
  }

  /** Returns a meter of how late {@code scheduler} runs its timers. */
  public static DelayMeter monitorScheduler(Scheduler scheduler, Clock clock) {
    var meter = new DelayMeter(clock);
    meter.beginProbe(PROBE_PERIOD);
    scheduler.scheduleRepeatedly(
        PROBE_PERIOD,
        () -> {
          meter.endProbe();
          meter.beginProbe(PROBE_PERIOD);
        });
    return meter;
  }

  /** Returns a meter of how long tasks wait for {@code pool}. {@code timer} starts the probes. */
  public static DelayMeter monitorPool(Executor pool, Scheduler timer, Clock clock) {
    var meter = new DelayMeter(clock);
    meter.probePool(pool, timer);
    return meter;
  }

  private void probePool(Executor pool, Scheduler timer) {
    timer.schedule(
        PROBE_PERIOD,
        () -> {
          beginProbe(Duration.ZERO);
          pool.execute(
              () -> {
                endProbe();
                probePool(pool, timer);
              });
        });
  }

  /** Starts a probe that is delayed once it takes longer than {@code expectedDuration}. */
  public synchronized void beginProbe(Duration expectedDuration) {
    outstanding = true;
    dueNanos = clock.getNanoTime() + expectedDuration.toNanos();
  }

  /** Records the delay, and the shorter ones of the probes that could not start during it. */
  public synchronized void endProbe() {
    outstanding = false;
    long delayNanos = Math.max(0, clock.getNanoTime() - dueNanos);
    long periodNanos = PROBE_PERIOD.toNanos();
    long probeCount = 1 + delayNanos / periodNanos;
    sumNanos += probeCount * (delayNanos + delayNanos % periodNanos) / 2.0;
    sampleCount += probeCount;
  }

  /** Returns the mean since the last call or, if no probe has ended, the outstanding delay. */
  public synchronized long pollMeanNanos() {
    long meanNanos =
        sampleCount > 0
            ? (long) (sumNanos / sampleCount)
            : outstanding ? Math.max(0, clock.getNanoTime() - dueNanos) : 0;
    sumNanos = 0;
    sampleCount = 0;
    return meanNanos;
  }
}
