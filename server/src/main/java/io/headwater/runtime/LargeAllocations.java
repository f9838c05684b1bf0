package io.headwater.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Limits how many tasks of the process work on large arrays at once. A node has up to 84 threads
 * that may block, and its heap does not hold a large record for each. {@link HeapBudget} bounds
 * what outlives a task. Thread-safe.
 */
public final class LargeAllocations {
  /** The heap in which the largest write is applied, logged, stored and replicated. */
  public static final long MIN_HEAP_BYTES = 640L << 20;

  private static final long MIN_COUNTED_BYTES = 128 << 10;
  private static final int HEAP_MULTIPLE =
      Math.clamp(Runtime.getRuntime().maxMemory() / MIN_HEAP_BYTES, 1, 1024);
  private static final List<Gate> GATES =
      List.of(new Gate(1 << 20, 8 * HEAP_MULTIPLE), new Gate(4 << 20, HEAP_MULTIPLE));

  /** A task that waits for a full or hung disk loses its permit after this time. */
  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(5);

  private static final ThreadLocal<LargeAllocations> CURRENT =
      ThreadLocal.withInitial(LargeAllocations::new);

  private static final class RefusedException extends RuntimeException {
    RefusedException() {
      super(null, null, false, false);
    }
  }

  private boolean inTask;
  private boolean refusing;
  private long announcedBytes;
  private int passedGateCount;

  private LargeAllocations() {}

  /** Runs {@code task}, which may block in {@link #announceBytes}. */
  public static void runTask(Runnable task) {
    LargeAllocations current = CURRENT.get();
    current.inTask = true;
    try {
      task.run();
    } finally {
      current.inTask = false;
      releaseBytes();
    }
  }

  /**
   * Runs {@code read} on any thread, but abandons it and returns false if it announces a large
   * array.
   */
  public static boolean tryRunSmallRead(Runnable read) {
    LargeAllocations current = CURRENT.get();
    current.refusing = true;
    try {
      read.run();
      return true;
    } catch (RefusedException _) {
      return false;
    } finally {
      current.refusing = false;
    }
  }

  /**
   * Blocks until the task may allocate {@code bytes} more. Outside {@link #runTask}, does nothing.
   */
  public static void announceBytes(long bytes) {
    if (bytes < MIN_COUNTED_BYTES) {
      return;
    }
    LargeAllocations current = CURRENT.get();
    if (current.refusing) {
      throw new RefusedException();
    }
    if (!current.inTask) {
      return;
    }
    current.announcedBytes += bytes;
    while (current.passedGateCount < GATES.size()
        && current.announcedBytes > GATES.get(current.passedGateCount).thresholdBytes) {
      GATES.get(current.passedGateCount++).acquirePermit();
    }
  }

  /** States that the task no longer holds the bytes that it has announced. */
  public static void releaseBytes() {
    LargeAllocations current = CURRENT.get();
    current.announcedBytes = 0;
    while (current.passedGateCount > 0) {
      GATES.get(--current.passedGateCount).releasePermit();
    }
  }

  /** A fair semaphore for the tasks above {@code thresholdBytes}, whose permits expire. */
  private static final class Gate {
    private final long thresholdBytes;
    private final int permitCount;
    private final Deque<Thread> waitingThreads = new ArrayDeque<>();
    private final SequencedMap<Thread, Long> expiryNanosByHolder = new LinkedHashMap<>();

    Gate(long thresholdBytes, int permitCount) {
      this.thresholdBytes = thresholdBytes;
      this.permitCount = permitCount;
    }

    synchronized void acquirePermit() {
      Thread thread = Thread.currentThread();
      waitingThreads.add(thread);
      try {
        while (!thread.equals(waitingThreads.peek())) {
          wait();
        }
        while (expiryNanosByHolder.size() >= permitCount) {
          long remainingNanos = expiryNanosByHolder.firstEntry().getValue() - System.nanoTime();
          if (remainingNanos > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
          } else {
            expiryNanosByHolder.pollFirstEntry();
          }
        }
        expiryNanosByHolder.put(thread, System.nanoTime() + PERMIT_TIMEOUT.toNanos());
      } catch (InterruptedException _) {
        thread.interrupt();
      } finally {
        waitingThreads.remove(thread);
        notifyAll();
      }
    }

    synchronized void releasePermit() {
      expiryNanosByHolder.remove(Thread.currentThread());
      notifyAll();
    }
  }
}
