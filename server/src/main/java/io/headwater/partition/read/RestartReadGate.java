package io.headwater.partition.read;

import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.StoreHeader;
import io.headwater.partition.scheduling.ReadBarrier;
import io.headwater.runtime.Clock;
import io.headwater.runtime.PauseDetector;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Delays the reads of a source replica that has restarted, was paused, or has applied nothing for
 * {@link #MIN_OUTAGE}, until it has applied the state of a leader that no longer waits for the
 * sinks. A sink may know that this site's data is outdated. Thread-safe.
 */
public final class RestartReadGate {
  /** Exceeds the checkpoint interval and an election together. */
  public static final Duration MIN_OUTAGE = Duration.ofSeconds(5);

  /** Bounds the delay if clock skew or a storage stall hides the end of the leader's wait. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** What a replication state shows of the leader's wait for its sinks. */
  public enum BarrierStatus {
    WAITING,
    RELEASED,

    /** The state may precede the outage. */
    UNKNOWN
  }

  private final Function<byte[], BarrierStatus> barrierStatus;
  private final PauseDetector pauseDetector;
  private final Scheduler scheduler;
  private final Clock clock;
  private final List<Runnable> delayedReads = new ArrayList<>();

  /** Null unless the applied role is that of a source. */
  private volatile @Nullable StoreHeader sourceHeader;

  private volatile long lastUpdateNanos;

  /** Unlike the monotonic clock, the wall clock advances while the machine is suspended. */
  private volatile long lastUpdateMillis;

  /** Whether the gate has opened since the last outage that preceded {@link #lastUpdateNanos}. */
  private volatile boolean released;

  /** Whether the gate has timed out since {@link #lastUpdateNanos}. */
  private volatile boolean timedOut;

  /** The end of the last pause that {@link #released} and {@link #timedOut} account for. */
  private volatile long knownResumeNanos;

  /** Identifies the timer of the current {@link #delayedReads}. */
  private long timerNumber;

  public RestartReadGate(
      Function<byte[], BarrierStatus> barrierStatus,
      PauseDetector pauseDetector,
      Scheduler scheduler,
      Clock clock) {
    this.pauseDetector = pauseDetector;
    this.knownResumeNanos = pauseDetector.getResumeNanos();
    this.barrierStatus = barrierStatus;
    this.scheduler = scheduler;
    this.clock = clock;
    this.lastUpdateNanos = clock.getNanoTime();
    this.lastUpdateMillis = clock.getWallTimeMillis();
  }

  boolean isClosed() {
    long nowNanos = clock.getNanoTime();
    long nowMillis = clock.getWallTimeMillis();
    // updateState writes the times after the flags.
    boolean open =
        knownResumeNanos == pauseDetector.getResumeNanos(nowNanos, nowMillis)
            && ((!isOutdated(nowNanos, nowMillis) && released) || timedOut);
    return !open && getBarrierStatus() != BarrierStatus.RELEASED;
  }

  /**
   * Returns false if the gate is open. Otherwise {@code retry}, which must not block, runs once the
   * gate opens or {@link #TIMEOUT} has elapsed.
   */
  synchronized boolean tryDelayRead(Runnable retry) {
    if (!isClosed()) {
      return false;
    }
    if (delayedReads.isEmpty()) {
      long number = timerNumber;
      long resumeNanos = pauseDetector.getResumeNanos();
      scheduler.execute(
          () -> scheduler.schedule(TIMEOUT, () -> handleTimeout(number, resumeNanos)));
    }
    return delayedReads.add(retry);
  }

  /** Call this on the scheduler, before the {@link ReadBarrier} passes {@code header}. */
  public synchronized void updateState(StoreHeader header) {
    long nowNanos = clock.getNanoTime();
    long nowMillis = clock.getWallTimeMillis();
    long resumeNanos = pauseDetector.getResumeNanos(nowNanos, nowMillis);
    boolean wasReleased =
        released && resumeNanos == knownResumeNanos && !isOutdated(nowNanos, nowMillis);
    boolean source = header.state().role() == PartitionRole.SOURCE;
    sourceHeader = source ? header : null;
    // Another role is inconclusive, because log replay may still reach the source role.
    released = wasReleased || (source && getBarrierStatus() == BarrierStatus.RELEASED);
    timedOut = false;
    lastUpdateNanos = nowNanos;
    lastUpdateMillis = nowMillis;
    knownResumeNanos = resumeNanos;
    if (!delayedReads.isEmpty() && !isClosed()) {
      retryReads();
    }
  }

  private boolean isOutdated(long nowNanos, long nowMillis) {
    return nowNanos - lastUpdateNanos >= MIN_OUTAGE.toNanos()
        || nowMillis - lastUpdateMillis >= MIN_OUTAGE.toMillis();
  }

  private BarrierStatus getBarrierStatus() {
    StoreHeader header = sourceHeader;
    return header == null ? BarrierStatus.RELEASED : barrierStatus.apply(header.replicationState());
  }

  /**
   * While the leader waits, the retry fails a read only if the partition has lost that leader. A
   * timer that began before the last pause opens nothing.
   */
  private synchronized void handleTimeout(long number, long resumeNanos) {
    if (number != timerNumber) {
      return;
    }
    if (resumeNanos == pauseDetector.getResumeNanos()
        && getBarrierStatus() != BarrierStatus.WAITING) {
      released = true;
      timedOut = true;
      knownResumeNanos = resumeNanos;
    }
    retryReads();
  }

  private void retryReads() {
    timerNumber++;
    List<Runnable> retries = List.copyOf(delayedReads);
    delayedReads.clear();
    scheduler.execute(() -> retries.forEach(Runnable::run));
  }
}
