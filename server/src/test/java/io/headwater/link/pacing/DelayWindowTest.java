package io.headwater.link.pacing;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

final class DelayWindowTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long ROUND_TRIP_NANOS = 100 * MILLISECOND;
  private static final long DRAIN_PERIOD_NANOS = 4000 * MILLISECOND;

  private final PathHistory history = new PathHistory(0);
  private DelayWindow window = new DelayWindow(history, "site-c", 0);
  private long nowNanos;

  @Test
  void recoversFromStallWhoseDrainsOverlap() {
    exchangeChunk(0);
    exchangeChunk(4000 * MILLISECOND);
    assertTrue(window.isCongested());

    for (int drain = 0; drain < 3 && window.isCongested(); drain++) {
      window.pauseForDrain(window.getQueueDelayNanos(), nowNanos);
      for (long endNanos = nowNanos + DRAIN_PERIOD_NANOS; nowNanos < endNanos; ) {
        exchangeChunk(0);
      }
    }

    assertFalse(window.isCongested());
    assertTrue(window.getRoundTripNanos() < 2.0 * ROUND_TRIP_NANOS);
  }

  @Test
  void recognizesTheQueueBehindWhichItReconnects() {
    exchangeChunk(0);
    history.recordSample("site-b", 380 * MILLISECOND, 300 * MILLISECOND, nowNanos);

    reconnectWithDelay(300 * MILLISECOND);

    assertTrue(window.isCongested());
  }

  @Test
  void acceptsALongerRouteIfNoConnectionSeesAQueue() {
    exchangeChunk(0);

    reconnectWithDelay(300 * MILLISECOND);

    assertFalse(window.isCongested());
  }

  @Test
  void seesNoQueueOnceTheDelayAtWhichItReconnectedHasEnded() {
    exchangeChunk(0);
    history.recordSample("site-b", 380 * MILLISECOND, 300 * MILLISECOND, nowNanos);
    window = new DelayWindow(history, "site-c", nowNanos);
    // Each direction takes 400 ms instead of 50.
    window.recordChunk(1000, nowNanos);
    nowNanos += 800 * MILLISECOND;
    window.recordAcknowledgement(nowNanos - 400 * MILLISECOND, nowNanos);

    for (int index = 0; index < 4; index++) {
      exchangeChunk(0);
    }

    assertFalse(window.isCongested());
  }

  /** The last sender of a site must be able to fill the link alone. */
  @Test
  void growsToOneGigabitOnAPathWithoutAQueue() {
    ArrayDeque<Long> sendTimesNanos = new ArrayDeque<>();
    for (; nowNanos < 10_000 * MILLISECOND; nowNanos += MILLISECOND) {
      while (!sendTimesNanos.isEmpty() && sendTimesNanos.element() + ROUND_TRIP_NANOS <= nowNanos) {
        window.recordAcknowledgement(sendTimesNanos.remove() + ROUND_TRIP_NANOS / 2, nowNanos);
      }
      while (window.isOpen() && window.getNextSendNanos() <= nowNanos) {
        window.recordChunk(Math.clamp(window.getWindowBytes() / 16, 256, 64 << 10), nowNanos);
        sendTimesNanos.add(nowNanos);
      }
    }

    assertTrue(window.getBytesPerSecond() >= 125e6, "rate=" + window.getBytesPerSecond());
  }

  private void reconnectWithDelay(long delayNanos) {
    window = new DelayWindow(history, "site-c", nowNanos);
    exchangeChunk(delayNanos);
  }

  private void exchangeChunk(long stallNanos) {
    window.recordChunk(1000, nowNanos);
    nowNanos += stallNanos + ROUND_TRIP_NANOS;
    window.recordAcknowledgement(nowNanos - ROUND_TRIP_NANOS / 2, nowNanos);
  }
}
