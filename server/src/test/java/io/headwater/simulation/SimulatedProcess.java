package io.headwater.simulation;

import io.headwater.runtime.BackgroundExecutor;
import io.headwater.runtime.Clock;
import io.headwater.runtime.DelayMeter;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * One run of a node's process, from start to crash. A restart is a new instance with the same
 * {@code hostName}.
 */
public final class SimulatedProcess {
  private static final long WALL_TIME_ORIGIN_MILLIS = 1_800_000_000_000L;
  private static final long MIN_DELAY_NANOS = 1_000;
  private static final long USUAL_MAX_DELAY_NANOS = 50_000;
  private static final int TASKS_PER_LONG_DELAY = 64;

  private final Simulator simulator;
  private final RandomGenerator random;
  private final String hostName;
  private final Clock clock;
  private final List<Runnable> crashListeners = new ArrayList<>();
  private final List<Runnable> deferredActions = new ArrayList<>();
  private Consumer<RuntimeException> fatalErrorHandler;
  private Scheduler runningScheduler;
  private long maxDelayNanos = 2_000_000;
  private long nanoTimeOrigin;
  private long wallClockOffsetMillis;
  private LongSupplier driftNanos = () -> 0;
  private long syncDelayNanos;
  private long backgroundBytesPerSecond;
  private long backgroundDelayNanos;
  private boolean backgroundStopped;
  private long suspendedNanos;
  private boolean paused;
  private boolean crashed;

  public SimulatedProcess(Simulator simulator, String hostName) {
    this.simulator = simulator;
    this.random = simulator.getRandom();
    this.hostName = hostName;
    nanoTimeOrigin = random.nextLong(-(1L << 50), 1L << 50);
    this.clock =
        new Clock() {
          @Override
          public long getNanoTime() {
            return nanoTimeOrigin + getElapsedNanos() - suspendedNanos;
          }

          @Override
          public long getOriginId() {
            return nanoTimeOrigin;
          }

          @Override
          public long getWallTimeMillis() {
            return WALL_TIME_ORIGIN_MILLIS + wallClockOffsetMillis + getElapsedNanos() / 1_000_000;
          }
        };
    this.fatalErrorHandler =
        failure -> {
          throw new AssertionError("task failed on " + hostName + ": " + failure, failure);
        };
  }

  /** Gives this new process the monotonic clock of {@code previous}, as within one boot. */
  public void inheritMonotonicClock(SimulatedProcess previous) {
    nanoTimeOrigin = previous.nanoTimeOrigin;
  }

  /** Adds {@code driftNanos}, which never decreases, to both clocks. Timers keep their delays. */
  public void setClockDrift(LongSupplier driftNanos) {
    this.driftNanos = driftNanos;
  }

  private long getElapsedNanos() {
    return simulator.getNanoTime() + driftNanos.getAsLong();
  }

  public String getHostName() {
    return hostName;
  }

  /** Returns this process's clock. Its nanosecond origin is random and may be negative. */
  public Clock getClock() {
    return clock;
  }

  /** Moves the wall clock by {@code offset}, which may be negative. */
  public void jumpWallClock(Duration offset) {
    wallClockOffsetMillis += offset.toMillis();
  }

  /** Sets the longest scheduling delay (default 2 ms). Most delays are below 50 microseconds. */
  public void setMaxSchedulingDelay(Duration maxDelay) {
    maxDelayNanos = Math.max(maxDelay.toNanos(), MIN_DELAY_NANOS + 1);
  }

  /** Sets the receiver of exceptions that escape a task. By default they fail the simulation. */
  public void setFatalErrorHandler(Consumer<RuntimeException> handler) {
    fatalErrorHandler = handler;
  }

  /** Sets the duration of a log sync (default 0), before {@link #createSyncScheduler}. */
  public void setSyncDelay(Duration delay) {
    syncDelayNanos = delay.toNanos();
  }

  /** Sets the background rate limit (default none), before {@link #createBackgroundExecutor}. */
  public void setBackgroundBytesPerSecond(long bytesPerSecond) {
    backgroundBytesPerSecond = bytesPerSecond;
  }

  /** Delays each background task that has no rate limit, as a slow disk or busy CPUs would. */
  public void setBackgroundDelay(Duration delay) {
    backgroundDelayNanos = delay.toNanos();
  }

  /** Returns a new simulated thread. */
  public Scheduler createScheduler() {
    return new SimulatedScheduler(0);
  }

  /** Returns a new simulated thread whose tasks wait for the sync delay. */
  public Scheduler createSyncScheduler() {
    return new SimulatedScheduler(syncDelayNanos);
  }

  /**
   * Delays the later turns of {@code scheduler}, one of this process's, until {@code duration} has
   * passed.
   */
  public void stallScheduler(Scheduler scheduler, Duration duration) {
    ((SimulatedScheduler) scheduler).stallEndNanos = simulator.getNanoTime() + duration.toNanos();
  }

  /** Returns a simulated thread pool, whose tasks run in any order. */
  public Executor createExecutor() {
    return task -> runAfterNanos(drawDelayNanos(), task);
  }

  /** Returns an executor whose tasks run in any order, each after up to 2 ms of throttling. */
  public BackgroundExecutor createBackgroundExecutor() {
    if (backgroundBytesPerSecond > 0) {
      return new RateLimitedExecutor(createScheduler(), backgroundBytesPerSecond);
    }
    return task ->
        runAfterNanos(
            backgroundDelayNanos + drawDelayNanos() + random.nextLong(2_000_000),
            () -> {
              if (!backgroundStopped) {
                simulator.addToTrace(task.getAsLong());
              }
            });
  }

  /** Feeds {@code meter} with reads that take {@code readTime}, for {@code duration}. */
  public void probeSlowDisk(DelayMeter meter, Duration readTime, Duration duration) {
    if (duration.isPositive()) {
      meter.beginProbe(Duration.ZERO);
      runAfterNanos(
          readTime.toNanos(),
          () -> {
            meter.endProbe();
            probeSlowDisk(meter, readTime, duration.minus(readTime));
          });
    }
  }

  /** Drops all background tasks from now on. */
  public void stopBackgroundTasks() {
    backgroundStopped = true;
  }

  /** Stops all tasks, as SIGSTOP does. Clocks advance, and connections stay open. */
  public void pause() {
    paused = true;
  }

  /** Continues after {@link #pause}. */
  public void resume() {
    paused = false;
    for (Runnable action : deferredActions) {
      simulator.scheduleAfterNanos(drawDelayNanos(), action);
    }
    deferredActions.clear();
  }

  /** Like {@link #resume} for a suspended machine, whose monotonic clock omits {@code duration}. */
  public void resumeAfterSuspend(Duration duration) {
    suspendedNanos += duration.toNanos();
    resume();
  }

  /** Drops all tasks and closes all connections, as SIGKILL does. A running task finishes. */
  public void crash() {
    if (!crashed) {
      crashed = true;
      deferredActions.clear();
      crashListeners.forEach(Runnable::run);
      crashListeners.clear();
    }
  }

  /** Runs {@code listener} inside {@link #crash}. */
  public void addCrashListener(Runnable listener) {
    crashListeners.add(listener);
  }

  public boolean isPaused() {
    return paused;
  }

  public boolean isCrashed() {
    return crashed;
  }

  private long drawDelayNanos() {
    boolean isLong = random.nextInt(TASKS_PER_LONG_DELAY) == 0;
    return random.nextLong(
        MIN_DELAY_NANOS, isLong ? maxDelayNanos : Math.min(maxDelayNanos, USUAL_MAX_DELAY_NANOS));
  }

  private void runAfterNanos(long delayNanos, Runnable task) {
    simulator.scheduleAfterNanos(delayNanos, () -> runUnlessStopped(task));
  }

  private void runUnlessStopped(Runnable task) {
    if (crashed) {
      return;
    }
    if (paused) {
      deferredActions.add(() -> runUnlessStopped(task));
      return;
    }
    try {
      task.run();
    } catch (RuntimeException failure) {
      fatalErrorHandler.accept(failure);
      crash();
    }
  }

  private final class SimulatedScheduler implements Scheduler {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final long turnDelayNanos;
    private boolean turnScheduled;
    private long stallEndNanos;

    SimulatedScheduler(long turnDelayNanos) {
      this.turnDelayNanos = turnDelayNanos;
    }

    @Override
    public void execute(Runnable task) {
      if (!crashed) {
        tasks.add(task);
        scheduleTurn();
      }
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      simulator.schedule(delay, () -> execute(task));
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean isCurrentThread() {
      return runningScheduler == this;
    }

    private void scheduleTurn() {
      if (!turnScheduled && !tasks.isEmpty()) {
        turnScheduled = true;
        long stallNanos = Math.max(0, stallEndNanos - simulator.getNanoTime());
        runAfterNanos(stallNanos + turnDelayNanos + drawDelayNanos(), this::runTurn);
      }
    }

    /**
     * Runs a random prefix of the queue, so that other schedulers can run between any two tasks.
     */
    private void runTurn() {
      int taskCount = tasks.size() == 1 ? 1 : 1 + random.nextInt(tasks.size());
      runningScheduler = this;
      try {
        for (int index = 0; index < taskCount && !paused && !crashed; index++) {
          tasks.remove().run();
        }
      } finally {
        runningScheduler = null;
      }
      turnScheduled = false;
      scheduleTurn();
    }
  }
}
