package io.headwater.simulation.sites;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The periods in which the clocks of a site run fast. They do not overlap. */
final class ClockDrift {
  private record Period(double excess, long startNanos, long endNanos) {}

  private final List<Period> periods = new ArrayList<>();

  /** Does nothing during another period. */
  void addPeriod(double excess, long startNanos, Duration duration) {
    if (periods.isEmpty() || periods.getLast().endNanos <= startNanos) {
      periods.add(new Period(excess, startNanos, startNanos + duration.toNanos()));
    }
  }

  long getDriftNanos(long nowNanos) {
    long driftNanos = 0;
    for (Period period : periods) {
      driftNanos +=
          (long) (period.excess * (Math.min(nowNanos, period.endNanos) - period.startNanos));
    }
    return driftNanos;
  }

  /** Returns the drift at the end of the last period. */
  long getTotalMillis() {
    return Math.ceilDiv(getDriftNanos(Long.MAX_VALUE), 1_000_000);
  }
}
