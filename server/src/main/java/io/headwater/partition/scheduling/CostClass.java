package io.headwater.partition.scheduling;

import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.keyspace.WorkMeter;
import io.headwater.runtime.RequestBudget;
import io.headwater.runtime.RequestBudget.Kind;

/**
 * The limits on work and memory under which an operation runs. One that exceeds them is abandoned
 * and repeated in a later cost class. Each cost class has its own queue, so an operation waits only
 * for those of a similar cost.
 */
public enum CostClass {
  /** It never waits for memory, because it may allocate no large array. */
  EVENT_LOOP(WorkMeter.EVENT_LOOP_UNITS, Kind.SMALL_READ),
  READ_POOL(WorkMeter.SHARED_THREAD_UNITS, Kind.SMALL_REQUEST),
  /** For a read-only script that outlasts its time slice, but needs little work and memory. */
  SCRIPT(WorkMeter.SHARED_THREAD_UNITS, Kind.SMALL_REQUEST),
  /** For a small write that needs the disk for a key that no prefetch has loaded. */
  DISK(WorkMeter.SHARED_THREAD_UNITS, Kind.SMALL_REQUEST),
  /** For a large record and little work. */
  LARGE(4 * WorkMeter.SHARED_THREAD_UNITS, Kind.SHORT_REQUEST),
  /** For any amount of work and little memory. */
  SLOW(WorkMeter.UNLIMITED_UNITS, Kind.MEDIUM_REQUEST),
  /** For about a second of work on a large collection, which must not wait for one of a minute. */
  MODERATE(32 * WorkMeter.SHARED_THREAD_UNITS, Kind.MODERATE_REQUEST),
  UNLIMITED(WorkMeter.UNLIMITED_UNITS, Kind.LARGE_REQUEST);

  private final long maxWorkUnits;
  private final Kind budgetKind;

  CostClass(long maxWorkUnits, Kind budgetKind) {
    this.maxWorkUnits = maxWorkUnits;
    this.budgetKind = budgetKind;
  }

  /**
   * Runs {@code request}.
   *
   * @throws TimeSliceException if it exceeds the limit on work
   * @throws RequestBudget.RefusedException if it exceeds the limit on memory
   */
  public void runRequest(Runnable request) {
    new RequestBudget(budgetKind).runWithin(() -> WorkMeter.runWithLimit(maxWorkUnits, request));
  }

  /** Like {@link #runRequest}, but a read without a limit on work ends once it is abandoned. */
  public void runRead(Operation read, Keyspace keyspace) {
    if (maxWorkUnits != WorkMeter.UNLIMITED_UNITS) {
      runRequest(() -> read.execute(keyspace));
      return;
    }
    Runnable abortCheck =
        () -> {
          if (read.isAbandoned()) {
            throw new TimeSliceException();
          }
        };
    runRequest(() -> WorkMeter.runWithAbortCheck(abortCheck, () -> read.execute(keyspace)));
  }

  /** See {@link Keyspace#isTimeSliced}. */
  public boolean isTimeSliced(Operation operation) {
    return (this == READ_POOL || this == DISK || this == LARGE) && operation.containsScript();
  }

  /**
   * Returns the cost class for an operation that has exceeded the limit on work, or else on memory.
   */
  public CostClass selectNextClass(boolean workExceeded) {
    return switch (this) {
      case EVENT_LOOP, READ_POOL, SCRIPT, DISK -> workExceeded ? SLOW : LARGE;
      case LARGE -> workExceeded ? SLOW : UNLIMITED;
      case SLOW -> MODERATE;
      case MODERATE, UNLIMITED -> UNLIMITED;
    };
  }
}
