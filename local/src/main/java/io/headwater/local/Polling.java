package io.headwater.local;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for conditions in other processes. */
final class Polling {
  /** A condition whose evaluation may fail. */
  interface Condition {
    boolean isSatisfied() throws IOException;
  }

  private static final long MAX_INTERVAL_MILLIS = 100;

  private Polling() {}

  /** Returns whether {@code condition} was satisfied within {@code timeout}. */
  static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
    long startNanos = System.nanoTime();
    long intervalMillis = 1;
    while (!condition.isSatisfied()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(intervalMillis);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for the deployment");
      }
      intervalMillis = Math.min(2 * intervalMillis, MAX_INTERVAL_MILLIS);
    }
    return true;
  }
}
