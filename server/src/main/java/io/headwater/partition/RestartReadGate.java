package io.headwater.partition;

import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Delays the reads of a restarted source replica until it has applied the state of a leader that no
 * longer waits for the sinks. A sink may know that this site's data is outdated. Thread-safe.
 */
final class RestartReadGate {
  /** A leader's longest wait. It bounds the delay if clock skew hides the end of that wait. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Predicate<byte[]> precedesRestart;
  private final Scheduler scheduler;
  private final List<Runnable> delayedReads = new ArrayList<>();
  private boolean permanentlyOpen;
  private volatile boolean closed;

  /** {@code precedesRestart} tests an encoded replication state. */
  RestartReadGate(Predicate<byte[]> precedesRestart, Scheduler scheduler) {
    this.precedesRestart = precedesRestart;
    this.scheduler = scheduler;
  }

  boolean isClosed() {
    return closed;
  }

  /** Runs {@code read}, which must not block, once the gate is open. */
  void submitRead(Runnable read) {
    if (!closed || !tryDelayRead(read)) {
      read.run();
    }
  }

  /** Call this on the scheduler, before the {@link ReadBarrier} passes {@code header}. */
  void updateState(StoreHeader header) {
    if (permanentlyOpen) {
      return;
    }
    boolean source = header.state().role() == Role.SOURCE;
    if (source && precedesRestart.test(header.replicationState())) {
      closed = true;
    } else if (source || closed) {
      // Another role is inconclusive, because log replay may still reach the source role.
      openGate(/* permanently= */ source);
    }
  }

  private synchronized boolean tryDelayRead(Runnable read) {
    if (delayedReads.isEmpty()) {
      scheduler.execute(() -> scheduler.schedule(TIMEOUT, () -> openGate(/* permanently= */ true)));
    }
    return closed && delayedReads.add(read);
  }

  private void openGate(boolean permanently) {
    permanentlyOpen = permanently;
    List<Runnable> releasedReads;
    synchronized (this) {
      closed = false;
      releasedReads = List.copyOf(delayedReads);
      delayedReads.clear();
    }
    releasedReads.forEach(Runnable::run);
  }
}
