package io.headwater.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of many {@link Scheduler}s, which may block, on as few threads as keep up with
 * them. A wakeup and the cold caches after it cost as much as several writes
 * (journal/decisions/one-worker.md).
 *
 * <p>While an event loop polls, the pool holds the tasks of {@link Scheduler#executeInBatch} for
 * one batch per interval. One worker runs that batch, and another joins only if a scheduler has
 * waited for half an interval. Otherwise each scheduler with tasks gets a worker at once.
 *
 * <p>A task that waits in {@link #callBlocking} holds only its own scheduler. A spare thread
 * replaces its worker (journal/decisions/cache-misses.md).
 *
 * <p>The tasks of {@link Scheduler#getPriorityView} need no worker. They wait only for the current
 * time slice of their own scheduler.
 *
 * <p>After a task throws, or after {@link #close}, the pool drops all tasks. Thread-safe.
 */
public final class WorkerPool implements PollListener, AutoCloseable {
  /** A scheduler that has run for this long yields its worker to the others. */
  private static final long TIME_SLICE_NANOS = 500_000;

  private static final long MIN_JOIN_DELAY_NANOS = 500_000;

  /** A deferred scheduler runs when no other is ready, and becomes ready itself after this time. */
  private static final long MAX_DEFERRAL_NANOS = 20_000_000;

  /**
   * With at least this interval, a batch starts only at the poll before a batch of the event loop,
   * so that its proposals share the packets of that one.
   */
  private static final long MIN_ALIGNED_NANOS = 800_000;

  /** Each blocked task may hold a batch of records on the heap. */
  private static final int MAX_SPARE_WORKER_COUNT = 32;

  private static final ThreadLocal<@Nullable Worker> CURRENT_WORKER = new ThreadLocal<>();

  /** In ascending order of urgency. A submission never lowers the state of its scheduler. */
  private enum State {
    IDLE,
    DEFERRED,
    HELD,
    READY,
    RUNNING
  }

  private final String threadNamePrefix;
  private final int maxRunningCount;
  private final Clock clock;
  private final Scheduler timer;
  private final Consumer<Throwable> fatalErrorHandler;
  private final List<Worker> workers = new CopyOnWriteArrayList<>();
  private final ThreadScheduler priorityThread;
  private volatile long batchIntervalNanos;
  private volatile boolean stopped;

  // Guarded by this object's lock. The first two may contain queues that have left that state.
  private final Queue<TaskQueue> deferredQueues = new ArrayDeque<>();
  private final Queue<TaskQueue> heldQueues = new ArrayDeque<>();
  private final Queue<TaskQueue> readyQueues = new ArrayDeque<>();

  /** A stack, so that the worker with the warmest caches runs next. */
  private final ArrayDeque<Worker> idleWorkers = new ArrayDeque<>();

  private int blockedCount;
  private boolean polled;
  private boolean workerStarting;
  private long lastBatchNanos;
  private long lastWakeupNanos;

  /** Counts started slices and finished blocking calls. */
  private long progressCount;

  /**
   * Starts {@code workerCount} daemon threads.
   *
   * @param timer runs the delays of {@link Scheduler#schedule}
   * @param fatalErrorHandler gets the exception that escapes a task
   */
  public WorkerPool(
      String threadNamePrefix,
      int workerCount,
      Clock clock,
      Scheduler timer,
      Consumer<Throwable> fatalErrorHandler) {
    this.threadNamePrefix = threadNamePrefix;
    maxRunningCount = workerCount;
    this.clock = clock;
    this.timer = timer;
    this.fatalErrorHandler = fatalErrorHandler;
    priorityThread = new ThreadScheduler(threadNamePrefix + "priority", fatalErrorHandler);
    lastBatchNanos = clock.getNanoTime();
    lastWakeupNanos = lastBatchNanos;
    for (int index = 0; index < workerCount; index++) {
      startWorker();
    }
  }

  /**
   * Returns the result of {@code call}, which may wait for a disk, other threads or a delay. On a
   * worker of any pool, other schedulers get another thread meanwhile, and its end counts as
   * progress. Calls may be nested.
   */
  public static <T extends @Nullable Object> T callBlocking(Supplier<T> call) {
    Worker worker = CURRENT_WORKER.get();
    if (worker == null) {
      return call.get();
    }
    worker.beginBlocking();
    try {
      return call.get();
    } finally {
      worker.endBlocking();
    }
  }

  /** See {@link #callBlocking}. */
  public static void runBlocking(Runnable action) {
    var _ =
        callBlocking(
            () -> {
              action.run();
              return true;
            });
  }

  /** Returns a new scheduler. Its tasks run one at a time, but not always on the same thread. */
  public Scheduler createScheduler() {
    return new TaskQueue();
  }

  /** Sets the shortest time between two batches. */
  public void setBatchInterval(Duration interval) {
    batchIntervalNanos = interval.toNanos();
  }

  /** Returns for how long the next scheduler has waited for a worker. */
  public synchronized Duration getQueueingDelay() {
    TaskQueue oldest = readyQueues.peek();
    return Duration.ofNanos(oldest == null ? 0 : clock.getNanoTime() - oldest.waitStartNanos);
  }

  @Override
  public void onPoll(boolean precedesBatch) {
    Worker worker;
    synchronized (this) {
      polled = true;
      long nowNanos = clock.getNanoTime();
      // The margin keeps the jitter of the polls from adding a whole interval of the loop.
      boolean due = nowNanos - lastBatchNanos >= batchIntervalNanos / 8 * 7;
      if (batchIntervalNanos < MIN_ALIGNED_NANOS ? due || precedesBatch : due && precedesBatch) {
        lastBatchNanos = nowNanos;
        releaseHeldQueues(nowNanos);
        releaseDeferredQueues(MAX_DEFERRAL_NANOS, nowNanos);
      }
      worker = takeNeededWorker(nowNanos);
    }
    wakeWorker(worker);
  }

  @Override
  public void onPollingStopped() {
    Worker worker;
    synchronized (this) {
      polled = false;
      long nowNanos = clock.getNanoTime();
      releaseHeldQueues(nowNanos);
      releaseDeferredQueues(0, nowNanos);
      worker = takeNeededWorker(nowNanos);
    }
    wakeWorker(worker);
  }

  /** Waits for the running tasks to finish. No task may call it. */
  @Override
  public void close() {
    synchronized (this) {
      stopped = true;
    }
    workers.forEach(worker -> LockSupport.unpark(worker.thread));
    priorityThread.close();
    try {
      for (Worker worker : workers) {
        worker.thread.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void startWorker() {
    var worker = new Worker(threadNamePrefix + workers.size());
    workers.add(worker);
    idleWorkers.addLast(worker);
    worker.thread.start();
  }

  private int getRunningCount() {
    return workers.size() - idleWorkers.size() - blockedCount;
  }

  /** Stops the pool before the caller releases its lock, so no task sees a half-done change. */
  private void runTask(Runnable task) {
    try {
      RequestBudget.runTask(task);
    } catch (Throwable failure) {
      stopped = true;
      throw failure;
    }
  }

  private void releaseHeldQueues(long nowNanos) {
    for (TaskQueue queue; (queue = heldQueues.poll()) != null; ) {
      if (queue.state == State.HELD) {
        markReady(queue, nowNanos);
      }
    }
  }

  private void releaseDeferredQueues(long minAgeNanos, long nowNanos) {
    for (TaskQueue queue; (queue = pollDeferredQueue(minAgeNanos, nowNanos)) != null; ) {
      markReady(queue, nowNanos);
    }
  }

  private @Nullable TaskQueue pollDeferredQueue(long minAgeNanos, long nowNanos) {
    while (!deferredQueues.isEmpty() && deferredQueues.element().state != State.DEFERRED) {
      deferredQueues.remove();
    }
    TaskQueue oldest = deferredQueues.peek();
    return oldest != null && nowNanos - oldest.waitStartNanos >= minAgeNanos
        ? deferredQueues.remove()
        : null;
  }

  private void markReady(TaskQueue queue, long nowNanos) {
    queue.state = State.READY;
    queue.waitStartNanos = nowNanos;
    readyQueues.add(queue);
  }

  private void raiseState(TaskQueue queue, State requestedState) {
    Worker worker = null;
    synchronized (this) {
      State state = polled ? requestedState : State.READY;
      if (queue.state.compareTo(state) >= 0) {
        return;
      }
      long nowNanos = clock.getNanoTime();
      if (state == State.READY) {
        markReady(queue, nowNanos);
        worker = takeNeededWorker(nowNanos);
      } else {
        queue.state = state;
        queue.waitStartNanos = nowNanos;
        (state == State.HELD ? heldQueues : deferredQueues).add(queue);
      }
    }
    wakeWorker(worker);
  }

  /**
   * Returns the idle worker that must be woken, if any. A starting worker and each poll repeat this
   * check, so no scheduler stays behind a blocked task while a worker is idle.
   */
  private @Nullable Worker takeNeededWorker(long nowNanos) {
    TaskQueue oldest = readyQueues.peek();
    if (oldest == null
        || workerStarting
        || idleWorkers.isEmpty()
        || getRunningCount() >= maxRunningCount) {
      return null;
    }
    long joinDelayNanos = Math.max(MIN_JOIN_DELAY_NANOS, batchIntervalNanos / 2);
    if (polled
        && idleWorkers.size() < workers.size()
        && (nowNanos - oldest.waitStartNanos < joinDelayNanos
            || nowNanos - lastWakeupNanos < MIN_JOIN_DELAY_NANOS)) {
      return null;
    }
    workerStarting = true;
    lastWakeupNanos = nowNanos;
    return idleWorkers.pop();
  }

  private static void wakeWorker(@Nullable Worker worker) {
    if (worker != null) {
      worker.woken = true;
      LockSupport.unpark(worker.thread);
    }
  }

  private final class Worker {
    final Thread thread;
    volatile boolean woken;
    int blockingDepth;
    @Nullable TaskQueue currentQueue;

    Worker(String threadName) {
      thread = Thread.ofPlatform().name(threadName).daemon().unstarted(this::runUntilStopped);
    }

    void beginBlocking() {
      if (blockingDepth++ > 0) {
        return;
      }
      Worker replacement;
      synchronized (WorkerPool.this) {
        blockedCount++;
        if (!stopped
            && workers.size() < maxRunningCount + Math.min(blockedCount, MAX_SPARE_WORKER_COUNT)) {
          startWorker();
        }
        replacement = readyQueues.isEmpty() ? null : takeNeededWorker(clock.getNanoTime());
      }
      wakeWorker(replacement);
    }

    void endBlocking() {
      synchronized (WorkerPool.this) {
        blockedCount -= --blockingDepth == 0 ? 1 : 0;
        Objects.requireNonNull(currentQueue).progressNumber = ++progressCount;
      }
    }

    private void runUntilStopped() {
      CURRENT_WORKER.set(this);
      try {
        while (!stopped) {
          if (woken) {
            woken = false;
            for (TaskQueue queue = takeQueue(null); queue != null; queue = takeQueue(queue)) {
              queue.runTasks();
            }
          } else {
            LockSupport.park(this);
          }
        }
      } catch (Throwable failure) {
        stopped = true;
        fatalErrorHandler.accept(failure);
      }
    }

    /**
     * Returns the next queue to run, or makes this worker idle.
     *
     * @param finished null if this worker has just been woken
     */
    private @Nullable TaskQueue takeQueue(@Nullable TaskQueue finished) {
      TaskQueue next;
      Worker additionalWorker;
      synchronized (WorkerPool.this) {
        long nowNanos = clock.getNanoTime();
        if (finished == null) {
          workerStarting = false;
        } else {
          // In this order, a submitter that saw RUNNING has added its task before the check.
          finished.state = State.IDLE;
          if (!finished.tasks.isEmpty()) {
            markReady(finished, nowNanos);
          }
        }
        if (getRunningCount() > maxRunningCount) {
          next = null;
        } else {
          next = readyQueues.isEmpty() ? pollDeferredQueue(0, nowNanos) : readyQueues.remove();
        }
        if (next == null || stopped) {
          idleWorkers.push(this);
          return null;
        }
        next.state = State.RUNNING;
        currentQueue = next;
        next.progressNumber = ++progressCount;
        next.sliceEndNanos = nowNanos + TIME_SLICE_NANOS;
        additionalWorker = takeNeededWorker(nowNanos);
      }
      wakeWorker(additionalWorker);
      return next;
    }
  }

  private final class TaskQueue implements Scheduler {
    final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    /** Held while a task of this scheduler or of its {@link #priorityView} runs. */
    final Lock runLock = new ReentrantLock();

    final PriorityView priorityView = new PriorityView(runLock);

    /** Changed under the pool's lock. */
    volatile State state = State.IDLE;

    long waitStartNanos;
    long sliceEndNanos;
    long progressNumber;

    @Override
    public void execute(Runnable task) {
      submitTask(task, State.READY);
    }

    @Override
    public void executeInBatch(Runnable task) {
      submitTask(task, State.HELD);
    }

    @Override
    public void executeAfterBatch(Runnable task) {
      submitTask(task, State.DEFERRED);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      timer.schedule(delay, () -> executeInBatch(task));
    }

    @Override
    public Scheduler getPriorityView() {
      return priorityView;
    }

    /** A scheduler that waits for a worker advances whenever any other does. */
    @Override
    public long getProgressToken() {
      synchronized (WorkerPool.this) {
        return state == State.RUNNING ? progressNumber : progressCount;
      }
    }

    private void submitTask(Runnable task, State requestedState) {
      if (!stopped) {
        tasks.add(task);
        if (state.compareTo(requestedState) < 0) {
          raiseState(this, requestedState);
        }
      }
    }

    void runTasks() {
      runLock.lock();
      try {
        for (Runnable task; !stopped && (task = tasks.poll()) != null; ) {
          runTask(task);
          if (tasks.isEmpty() || clock.getNanoTime() - sliceEndNanos >= 0) {
            break;
          }
        }
      } finally {
        runLock.unlock();
      }
      priorityView.runTasks();
    }
  }

  private final class PriorityView implements Scheduler {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Lock runLock;

    PriorityView(Lock runLock) {
      this.runLock = runLock;
    }

    @Override
    public void execute(Runnable task) {
      if (!stopped) {
        tasks.add(task);
        priorityThread.execute(this::runTasks);
      }
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      timer.schedule(delay, () -> execute(task));
    }

    /** Whoever holds {@link #runLock} calls this after releasing it, so no task is left behind. */
    void runTasks() {
      while (!stopped && !tasks.isEmpty() && runLock.tryLock()) {
        try {
          Runnable task = tasks.poll();
          if (task != null && !stopped) {
            runTask(task);
          }
        } finally {
          runLock.unlock();
        }
      }
    }
  }
}
