package io.headwater.runtime;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The large arrays of one run of a request, or of one task of the node. A node has up to 89 threads
 * that may block, and its heap does not hold a large record for each, so a run above a threshold
 * waits for a permit, and one above its limit is abandoned. {@link HeapBudget} bounds what outlives
 * a run.
 *
 * <p>The code that starts a run creates its budget. Code below an interface without that parameter,
 * such as the store or a reply, gets it from {@link #getCurrent}. Confined to the running thread.
 */
public final class RequestBudget {
  /** The heap in which the largest write is applied, logged, stored and replicated. */
  public static final long MIN_HEAP_BYTES = 640L << 20;

  /** {@link #reserveBytes} ignores a smaller array. */
  public static final long MIN_COUNTED_BYTES = 128 << 10;

  private static final long SMALL_BYTES = 1 << 20;
  private static final long MEDIUM_BYTES = 4 << 20;

  /** A node's own task that waits for a full or hung disk loses its permit after this time. */
  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(5);

  private static final int HEAP_MULTIPLE =
      Math.clamp(Runtime.getRuntime().maxMemory() / MIN_HEAP_BYTES, 1, 1024);

  /** A run above {@code thresholdBytes} holds a permit of {@code semaphore}. */
  private record Tier(long thresholdBytes, ExpiringSemaphore semaphore) {
    Tier(long thresholdBytes, int permitCount, @Nullable Duration timeout) {
      this(thresholdBytes, new ExpiringSemaphore(permitCount * HEAP_MULTIPLE, timeout));
    }
  }

  /**
   * A limit and its permits, which all threads of the process share, like the heap. Requests have
   * their own, because one can hold a permit for minutes, while a partition must apply its log.
   */
  @SuppressWarnings("ImmutableEnumChecker") // The semaphores are the shared state.
  public enum Kind {
    /** A task of a scheduler or a pool. Only inside one does any budget wait for permits. */
    NODE_TASK(
        Long.MAX_VALUE,
        new Tier(SMALL_BYTES, 8, PERMIT_TIMEOUT),
        new Tier(MEDIUM_BYTES, 1, PERMIT_TIMEOUT)),
    /** One of many concurrent reads, which may allocate no large array. */
    SMALL_READ(0),
    SMALL_REQUEST(SMALL_BYTES),
    /** The caller limits the number of these requests. */
    MEDIUM_REQUEST(MEDIUM_BYTES),
    /** Holds the largest record. The caller limits its work, so none waits long for a permit. */
    SHORT_REQUEST(20 << 20, new Tier(MEDIUM_BYTES, 1, null)),
    /** Like {@link #SHORT_REQUEST}, for more work. */
    MODERATE_REQUEST(24 << 20, new Tier(MEDIUM_BYTES, 1, null)),
    LARGE_REQUEST(Long.MAX_VALUE, new Tier(MEDIUM_BYTES, 1, null));

    private final long maxBytes;
    private final List<Tier> tiers;

    Kind(long maxBytes, Tier... tiers) {
      this.maxBytes = maxBytes;
      this.tiers = List.of(tiers);
    }
  }

  /** Abandons a run that exceeds the limit of its budget. */
  public static final class RefusedException extends RuntimeException {
    RefusedException() {
      super(null, null, false, false);
    }
  }

  /** Outside any run, each thread has a budget without a limit that never waits. */
  private static final ThreadLocal<RequestBudget> CURRENT =
      ThreadLocal.withInitial(() -> new RequestBudget(Kind.NODE_TASK));

  private final Kind kind;
  private boolean inTask;
  private long reservedBytes;
  private long maxWorkingSetBytes;
  private int permitCount;

  public RequestBudget(Kind kind) {
    this.kind = kind;
  }

  /** Returns the budget of the innermost {@link #runWithin} of the calling thread. */
  public static RequestBudget getCurrent() {
    return CURRENT.get();
  }

  /** Runs {@code task} within a new budget of {@link Kind#NODE_TASK}. */
  public static void runTask(Runnable task) {
    new RequestBudget(Kind.NODE_TASK).runWithin(task);
  }

  /** Runs {@code read} within a new budget of {@link Kind#SMALL_READ}; false if that refuses it. */
  public static boolean tryRunSmallRead(Runnable read) {
    try {
      new RequestBudget(Kind.SMALL_READ).runWithin(read);
      return true;
    } catch (RefusedException _) {
      return false;
    }
  }

  /**
   * Runs {@code action} as the current budget, and then releases its bytes. If it may wait for a
   * permit, the enclosing budget releases its bytes first, so no thread waits while it holds one.
   *
   * @throws RefusedException if {@code action} exceeds the limit
   */
  public void runWithin(Runnable action) {
    RequestBudget enclosing = CURRENT.get();
    if (!kind.tiers.isEmpty()) {
      enclosing.releaseBytes();
    }
    inTask = enclosing.inTask || kind == Kind.NODE_TASK;
    CURRENT.set(this);
    try {
      action.run();
    } finally {
      releaseBytes();
      CURRENT.set(enclosing);
    }
  }

  /** Blocks until the run may allocate {@code bytes} more, or throws {@link RefusedException}. */
  public void reserveBytes(long bytes) {
    if (bytes < MIN_COUNTED_BYTES) {
      return;
    }
    reservedBytes += bytes;
    checkLimit(reservedBytes);
    while (inTask
        && permitCount < kind.tiers.size()
        && reservedBytes > kind.tiers.get(permitCount).thresholdBytes) {
      kind.tiers.get(permitCount++).semaphore.acquirePermit();
    }
  }

  /** Reserves the growth of a structure that now has {@code totalBytes}, and doubles its arrays. */
  public void reserveWorkingSet(long totalBytes) {
    if (inTask && totalBytes - maxWorkingSetBytes >= MIN_COUNTED_BYTES) {
      reserveBytes(2 * (totalBytes - maxWorkingSetBytes));
      maxWorkingSetBytes = totalBytes;
    }
  }

  /** Throws {@link RefusedException} if the run may not hold {@code totalBytes}. */
  public void checkLimit(long totalBytes) {
    if (totalBytes > kind.maxBytes) {
      throw new RefusedException();
    }
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  /** States that the run no longer holds the bytes that it has reserved. */
  public void releaseBytes() {
    reservedBytes = 0;
    maxWorkingSetBytes = 0;
    while (permitCount > 0) {
      kind.tiers.get(--permitCount).semaphore.releasePermit();
    }
  }
}
