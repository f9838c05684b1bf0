package io.headwater.transport;

import io.headwater.runtime.PollListener;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that, while a batch is scheduled, sleeps outside the selector and polls at fixed
 * times. No packet and no other thread wakes it then, which would cost both sides more than a
 * request does (journal/decisions/event-loop.md).
 *
 * <p>Other loops can follow it as their <i>primary</i> loop. While it polls and has time to spare,
 * they <i>attach</i> to it: its thread runs their sockets and tasks, and theirs sleep. If it is
 * busy, they poll on their own threads (journal/decisions/one-worker.md).
 */
final class NettyPollingEventLoop extends SingleThreadIoEventLoop {
  /**
   * The time for which an event loop runs tasks between two reads of its sockets. Netty's default
   * of 1 s exceeds the timeout after which followers replace their leader.
   */
  private static final int MAX_TASK_MILLIS = 10;

  private static final long MAX_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(MAX_TASK_MILLIS);

  /** The poll between two batches answers the peers' messages and takes their replies. */
  private static final int MIN_POLLS_PER_BATCH = 2;

  /** Light load causes single batches, which other threads must not follow. */
  private static final int STEADY_BATCH_COUNT = 8;

  /** A loop attaches if its utilization and that of the primary loop add up to less than this. */
  private static final double ATTACH_UTILIZATION = 0.6;

  static final double DETACH_UTILIZATION = 0.75;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return 0;
        }
      };

  /** Changed under its own lock, together with {@link #pollingSteadily}. */
  private final List<NettyPollingEventLoop> attachedLoops = new CopyOnWriteArrayList<>();

  private final Semaphore detachment = new Semaphore(0);
  private volatile @Nullable NettyPollingEventLoop primaryLoop;
  private volatile @Nullable PollListener listener;

  /** The thread of the primary loop, while it runs this one. */
  private volatile @Nullable Thread primaryThread;

  private volatile boolean pollingSteadily;
  private volatile long maxPollPeriodNanos = Long.MAX_VALUE;
  private volatile double batchIntervalFactor = 1;
  private volatile long pollPeriodNanos;
  private volatile long lastPollNanos = System.nanoTime();

  private final LoopUtilization utilization =
      new LoopUtilization(lastPollNanos, THREADS::getCurrentThreadCpuTime);

  private @Nullable Runnable batchTask;
  private long remainingPollCount;
  private int consecutiveBatchCount;
  private boolean flushDeferred;

  /** Whether the thread has only polled since {@link #lastPollNanos}. */
  private boolean pollsContinuous;

  NettyPollingEventLoop(
      @Nullable IoEventLoopGroup group, Executor executor, IoHandlerFactory factory) {
    super(
        group,
        executor,
        factory,
        /* maxPendingTasks= */ Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        MAX_TASK_MILLIS);
  }

  void setPrimaryLoop(NettyPollingEventLoop loop) {
    primaryLoop = loop;
  }

  void setListener(PollListener listener) {
    this.listener = listener;
  }

  void setMaxPollPeriodNanos(long periodNanos) {
    maxPollPeriodNanos = periodNanos;
  }

  void setBatchIntervalFactor(double factor) {
    batchIntervalFactor = factor;
  }

  /**
   * Polls for {@code baseIntervalNanos} times the factor after the last poll, and then runs {@code
   * task}. Call it in a task of this loop, while no other batch is scheduled.
   */
  void scheduleBatch(long baseIntervalNanos, Runnable task) {
    long intervalNanos = (long) (baseIntervalNanos * batchIntervalFactor);
    batchTask = task;
    remainingPollCount =
        Math.max(MIN_POLLS_PER_BATCH, Math.ceilDiv(intervalNanos, maxPollPeriodNanos));
    pollPeriodNanos = Math.max(1, intervalNanos / remainingPollCount);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Threads have identity only.
  public boolean inEventLoop(Thread thread) {
    return super.inEventLoop(thread) || thread == primaryThread;
  }

  @Override
  protected void run() {
    ioHandler().initialize();
    try {
      do {
        NettyPollingEventLoop primary = primaryLoop;
        if (isShuttingDown()) {
          stopPolling();
          runIo();
          ioHandler().prepareToDestroy();
          runAllTasks(MAX_TASK_NANOS);
        } else if (batchTask != null) {
          runPoll(batchTask);
        } else if (primary != null && primary.pollingSteadily) {
          followPrimaryLoop(primary);
        } else {
          stopPolling();
          runIo();
          runAllTasks(MAX_TASK_NANOS);
        }
      } while (!confirmShutdown());
      ioHandler().prepareToDestroy();
    } finally {
      stopPolling();
    }
  }

  /** Connections write in the tasks that follow a turn, so a poll runs those only once. */
  @Override
  protected void afterRunningAllTasks() {
    if (!flushDeferred) {
      super.afterRunningAllTasks();
    }
  }

  private void runPoll(Runnable task) {
    sleepUntil(lastPollNanos + pollPeriodNanos);
    ioHandler().run(NON_BLOCKING);
    flushDeferred = true;
    runAllTasks(MAX_TASK_NANOS);
    flushDeferred = false;
    for (NettyPollingEventLoop loop : attachedLoops) {
      loop.runAttached(/* readsSockets= */ true);
    }
    if (--remainingPollCount == 0) {
      batchTask = null;
      task.run();
      if (consecutiveBatchCount < STEADY_BATCH_COUNT) {
        pollingSteadily = ++consecutiveBatchCount == STEADY_BATCH_COUNT;
      }
    }
    runAllTasks(MAX_TASK_NANOS);
    for (NettyPollingEventLoop loop : attachedLoops) {
      loop.runAttached(/* readsSockets= */ false);
      if (loop.isShuttingDown()) {
        detachLoop(loop);
      } else if (utilization.getShare() > DETACH_UTILIZATION) {
        // Each loop then measures its share before it attaches again, or before the next one
        // leaves.
        loop.utilization.setShare(1);
        utilization.setShare(ATTACH_UTILIZATION);
        detachLoop(loop);
      }
    }
    PollListener currentListener = listener;
    if (pollingSteadily && currentListener != null) {
      currentListener.onPoll(remainingPollCount == 1);
    }
  }

  private void stopPolling() {
    pollsContinuous = false;
    consecutiveBatchCount = 0;
    if (pollingSteadily) {
      synchronized (attachedLoops) {
        pollingSteadily = false;
        attachedLoops.forEach(this::detachLoop);
      }
      PollListener currentListener = listener;
      if (currentListener != null) {
        currentListener.onPollingStopped();
      }
    }
  }

  private void followPrimaryLoop(NettyPollingEventLoop primary) {
    if (utilization.getShare() + primary.utilization.getShare() < ATTACH_UTILIZATION
        && primary.tryAttachLoop(this)) {
      detachment.acquireUninterruptibly();
      lastPollNanos = System.nanoTime();
    } else {
      // The midpoint between two polls of the primary loop that is nearest to a period from now.
      long periodNanos = primary.pollPeriodNanos;
      long phaseNanos = Math.floorMod(lastPollNanos - primary.lastPollNanos, periodNanos);
      sleepUntil(lastPollNanos + periodNanos + periodNanos / 2 - phaseNanos);
    }
    ioHandler().run(NON_BLOCKING);
    runAllTasks(MAX_TASK_NANOS);
  }

  private boolean tryAttachLoop(NettyPollingEventLoop loop) {
    synchronized (attachedLoops) {
      return pollingSteadily && attachedLoops.add(loop);
    }
  }

  private void detachLoop(NettyPollingEventLoop loop) {
    attachedLoops.remove(loop);
    loop.detachment.release();
  }

  /** Runs one turn of this loop on the thread of its primary loop. */
  private void runAttached(boolean readsSockets) {
    primaryThread = Thread.currentThread();
    try {
      if (readsSockets) {
        ioHandler().run(NON_BLOCKING);
      }
      if (readsSockets || hasTasks()) {
        runAllTasks(MAX_TASK_NANOS);
      }
    } finally {
      primaryThread = null;
    }
  }

  private void sleepUntil(long deadlineNanos) {
    long sleepNanos = deadlineNanos - System.nanoTime();
    LockSupport.parkNanos(sleepNanos);
    long nowNanos = System.nanoTime();
    boolean late = sleepNanos <= 0 && pollsContinuous;
    utilization.recordPoll(nowNanos, late ? nowNanos - lastPollNanos : 0);
    pollsContinuous = true;
    lastPollNanos = nowNanos;
  }
}
