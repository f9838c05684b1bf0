package io.headwater.simulation.sites;

import java.time.Duration;

/** Until when the commands of one kind at one site may have had an effect. */
final class CommandPeriod {
  /** The longest lease of a request, and one second for its commit. */
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(6).toNanos();

  /** Includes the commands whose node has crashed, because they never report their end. */
  private int runningCount;

  private long endNanos = -1;

  void recordStart() {
    runningCount++;
  }

  void recordEnd(long nowNanos, boolean succeeded) {
    runningCount--;
    endNanos = Math.max(endNanos, nowNanos + (succeeded ? 0 : MAX_DELAY_NANOS));
  }

  boolean mayHaveActedSince(long timeNanos) {
    return runningCount > 0 || endNanos >= timeNanos;
  }
}
