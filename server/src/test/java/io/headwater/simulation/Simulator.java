package io.headwater.simulation;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * A discrete-event simulator: one seed, virtual time and one event queue, run by the calling
 * thread. Instances share no state, so different threads can run different simulators.
 */
public final class Simulator {
  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long nextSequence;
  private long eventCount;
  private long traceHash;

  public Simulator(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the generator that all simulated components share. */
  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns a new generator that is independent of later draws from {@link #getRandom}. */
  public RandomGenerator splitRandom() {
    return random.split();
  }

  /** Returns the virtual time since the start of the simulation. */
  public long getNanoTime() {
    return nowNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of all events and traced values; equal for two runs of one seed. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Adds {@code value} to the trace hash. */
  public void addToTrace(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  /** Runs {@code action} after {@code delay}, outside any process. Ties keep submission order. */
  public void schedule(Duration delay, Runnable action) {
    scheduleAfterNanos(delay.toNanos(), action);
  }

  /** Like {@link #schedule}; a negative {@code delayNanos} counts as zero. */
  public void scheduleAfterNanos(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, action));
  }

  /** Runs all events of the next {@code duration}. */
  public void runFor(Duration duration) {
    long deadlineNanos = nowNanos + duration.toNanos();
    while (hasEventBy(deadlineNanos)) {
      runNextEvent();
    }
    nowNanos = deadlineNanos;
  }

  /**
   * Runs events until {@code condition}, which is evaluated after each one, is true.
   *
   * @throws AssertionError if {@code timeout} of virtual time passes first
   */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError(
          "condition is still false after timeout=%s (%s)".formatted(timeout, this));
    }
  }

  /** Like {@link #runUntil}, but returns whether {@code condition} became true. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!hasEventBy(deadlineNanos)) {
        nowNanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      runNextEvent();
    }
    return true;
  }

  @Override
  public String toString() {
    return "seed=%d, time=%.6f s".formatted(seed, nowNanos / 1e9);
  }

  private boolean hasEventBy(long deadlineNanos) {
    Event next = events.peek();
    return next != null && next.timeNanos <= deadlineNanos;
  }

  private void runNextEvent() {
    Event event = events.remove();
    nowNanos = event.timeNanos;
    eventCount++;
    addToTrace(event.timeNanos + (event.sequence << 40));
    try {
      event.action.run();
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError("event failed (%s): %s".formatted(this, failure), failure);
    }
  }
}
