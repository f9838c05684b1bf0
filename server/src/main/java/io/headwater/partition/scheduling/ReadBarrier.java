package io.headwater.partition.scheduling;

import io.headwater.raft.RaftGroup;
import io.headwater.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Waits until a replica has applied everything that was committed before a read began. Thread-safe.
 */
public final class ReadBarrier {
  /** A follower can lose its leader between learning the read index and applying it. */
  public static final Duration TIMEOUT = Duration.ofSeconds(2);

  private record Waiter(long index, long startNanos, Runnable onReady, Runnable onFailure) {}

  private final Supplier<RaftGroup> group;
  private final Clock clock;
  private final List<Waiter> waiters = new ArrayList<>();
  private volatile long appliedIndex;

  public ReadBarrier(Supplier<RaftGroup> group, Clock clock) {
    this.group = group;
    this.clock = clock;
  }

  /** Runs one of the callbacks, on any thread. They must not block. */
  public void awaitCurrentState(Runnable onReady, Runnable onFailure) {
    group
        .get()
        .requestReadIndex(
            index -> {
              if (index == RaftGroup.READ_FAILED) {
                onFailure.run();
              } else if (index <= appliedIndex
                  || !addWaiter(new Waiter(index, clock.getNanoTime(), onReady, onFailure))) {
                onReady.run();
              }
            });
  }

  public void setAppliedIndex(long index) {
    appliedIndex = index;
    removeWaiters(waiter -> waiter.index <= index).forEach(waiter -> waiter.onReady.run());
  }

  public void failExpiredWaiters() {
    long nowNanos = clock.getNanoTime();
    removeWaiters(waiter -> nowNanos - waiter.startNanos > TIMEOUT.toNanos())
        .forEach(waiter -> waiter.onFailure.run());
  }

  public void failAllWaiters() {
    removeWaiters(_ -> true).forEach(waiter -> waiter.onFailure.run());
  }

  private synchronized boolean addWaiter(Waiter waiter) {
    return waiter.index > appliedIndex && waiters.add(waiter);
  }

  private synchronized List<Waiter> removeWaiters(Predicate<Waiter> condition) {
    if (waiters.isEmpty()) {
      return List.of();
    }
    List<Waiter> removed = new ArrayList<>();
    waiters.removeIf(waiter -> condition.test(waiter) && removed.add(waiter));
    return removed;
  }
}
