package io.headwater.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many tasks of the process work on large arrays at once. A node has up to 84 threads
 * that may block, and its heap does not hold a large record for each. {@link HeapBudget} bounds
 * what outlives a task. Requests have permits of their own, because they can hold one for minutes,
 * while a partition's thread must apply its log. Thread-safe.
 */
public final class LargeAllocations {
  /** The heap in which the largest write is applied, logged, stored and replicated. */
  public static final long MIN_HEAP_BYTES = 640L << 20;

  /** {@link #announceBytes} ignores a smaller array. */
  public static final long MIN_COUNTED_BYTES = 128 << 10;

  private static final long MAX_SMALL_TASK_BYTES = 1 << 20;
  private static final long MAX_MEDIUM_TASK_BYTES = 4 << 20;

  /** The limit of {@link #runShortRequest}. It holds the largest record. */
  public static final long MAX_SHORT_REQUEST_BYTES = 20 << 20;

  private static final int HEAP_MULTIPLE =
      Math.clamp(Runtime.getRuntime().maxMemory() / MIN_HEAP_BYTES, 1, 1024);

  /** A node's own task that waits for a full or hung disk loses its permit after this time. */
  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(5);

  private static final List<Gate> GATES =
      List.of(
          new Gate(MAX_SMALL_TASK_BYTES, 8 * HEAP_MULTIPLE, PERMIT_TIMEOUT),
          new Gate(MAX_MEDIUM_TASK_BYTES, HEAP_MULTIPLE, PERMIT_TIMEOUT));

  /** The callers of {@link #runLargeRequest} limit the number of smaller requests. */
  private static final List<Gate> REQUEST_GATES =
      List.of(new Gate(MAX_MEDIUM_TASK_BYTES, HEAP_MULTIPLE, null));

  private static final List<Gate> SHORT_REQUEST_GATES =
      List.of(new Gate(MAX_MEDIUM_TASK_BYTES, HEAP_MULTIPLE, null));

  private static final ThreadLocal<LargeAllocations> CURRENT =
      ThreadLocal.withInitial(LargeAllocations::new);

  /** Abandons a task that may not allocate large arrays. */
  public static final class RefusedException extends RuntimeException {
    RefusedException() {
      super(null, null, false, false);
    }
  }

  private boolean inTask;
  private boolean refusing;
  private List<Gate> gates = GATES;
  private long maxBytes = Long.MAX_VALUE;
  private long announcedBytes;
  private long maxWorkingSetBytes;
  private int passedGateCount;

  private LargeAllocations() {}

  /** Runs {@code task}, which may block in {@link #announceBytes}. */
  public static void runTask(Runnable task) {
    LargeAllocations current = CURRENT.get();
    releaseBytes();
    current.inTask = true;
    try {
      task.run();
    } finally {
      current.inTask = false;
      releaseBytes();
    }
  }

  /**
   * Runs a client's {@code request}, which never blocks in {@link #announceBytes}.
   *
   * @throws RefusedException if it announces more than {@link #MAX_SMALL_TASK_BYTES}
   */
  public static void runSmallRequest(Runnable request) {
    runRequest(MAX_SMALL_TASK_BYTES, List.of(), request);
  }

  /** Like {@link #runSmallRequest}, up to {@link #MAX_MEDIUM_TASK_BYTES}. */
  public static void runMediumRequest(Runnable request) {
    runRequest(MAX_MEDIUM_TASK_BYTES, List.of(), request);
  }

  /**
   * Runs a client's {@code request} whose work the caller limits. It waits only for such requests.
   *
   * @throws RefusedException if it announces more than {@link #MAX_SHORT_REQUEST_BYTES}
   */
  public static void runShortRequest(Runnable request) {
    runRequest(MAX_SHORT_REQUEST_BYTES, SHORT_REQUEST_GATES, request);
  }

  /**
   * Runs a client's {@code request}, which may wait for other requests in {@link #announceBytes}.
   */
  public static void runLargeRequest(Runnable request) {
    runRequest(Long.MAX_VALUE, REQUEST_GATES, request);
  }

  private static void runRequest(long maxBytes, List<Gate> gates, Runnable request) {
    LargeAllocations current = CURRENT.get();
    releaseBytes();
    current.gates = gates;
    current.maxBytes = maxBytes;
    try {
      request.run();
    } finally {
      releaseBytes();
      current.gates = GATES;
      current.maxBytes = Long.MAX_VALUE;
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
    current.announcedBytes += bytes;
    if (current.announcedBytes > current.maxBytes) {
      throw new RefusedException();
    }
    while (current.inTask
        && current.passedGateCount < current.gates.size()
        && current.announcedBytes > current.gates.get(current.passedGateCount).thresholdBytes) {
      current.gates.get(current.passedGateCount++).acquirePermit();
    }
  }

  /**
   * Announces the growth of a structure that now has {@code totalBytes}, and doubles its arrays.
   */
  public static void announceWorkingSet(long totalBytes) {
    LargeAllocations current = CURRENT.get();
    if (current.inTask && totalBytes - current.maxWorkingSetBytes >= MIN_COUNTED_BYTES) {
      announceBytes(2 * (totalBytes - current.maxWorkingSetBytes));
      current.maxWorkingSetBytes = totalBytes;
    }
  }

  /** Throws {@link RefusedException} if the current request may not hold {@code totalBytes}. */
  public static void checkLimit(long totalBytes) {
    if (totalBytes > CURRENT.get().maxBytes) {
      throw new RefusedException();
    }
  }

  /** Returns the bytes that the calling thread's task has announced. */
  public static long getAnnouncedBytes() {
    return CURRENT.get().announcedBytes;
  }

  /** States that the task no longer holds the bytes that it has announced. */
  public static void releaseBytes() {
    LargeAllocations current = CURRENT.get();
    current.announcedBytes = 0;
    current.maxWorkingSetBytes = 0;
    while (current.passedGateCount > 0) {
      current.gates.get(--current.passedGateCount).releasePermit();
    }
  }

  /** A fair semaphore for the tasks above {@code thresholdBytes}, whose permits may expire. */
  private static final class Gate {
    private final long thresholdBytes;
    private final int permitCount;
    private final @Nullable Duration timeout;
    private final Deque<Thread> waitingThreads = new ArrayDeque<>();
    private final SequencedMap<Thread, Long> expiryNanosByHolder = new LinkedHashMap<>();

    Gate(long thresholdBytes, int permitCount, @Nullable Duration timeout) {
      this.timeout = timeout;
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
          if (timeout == null) {
            wait();
          } else if (remainingNanos > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
          } else {
            expiryNanosByHolder.pollFirstEntry();
          }
        }
        expiryNanosByHolder.put(
            thread, System.nanoTime() + (timeout == null ? 0 : timeout.toNanos()));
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
