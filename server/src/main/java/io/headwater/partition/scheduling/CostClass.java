package io.headwater.partition.scheduling;

import io.headwater.keyspace.Operation;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.keyspace.WorkMeter;
import io.headwater.runtime.LargeAllocations;

/**
 * The limits on work and memory under which an operation runs. One that exceeds them is abandoned
 * and repeated in a later cost class. Each cost class has its own queue, so an operation waits only
 * for those of a similar cost.
 */
public enum CostClass {
  EVENT_LOOP,
  READ_POOL,

  /** For a read-only script that outlasts its time slice, but needs little work and memory. */
  SCRIPT,

  /** For a large record and little work. */
  LARGE,

  /** For any amount of work and little memory. */
  SLOW,

  UNLIMITED;

  private static final long MAX_LARGE_UNITS = 4 * WorkMeter.SHARED_THREAD_UNITS;

  /**
   * Runs {@code request}.
   *
   * @throws TimeSliceException if it exceeds the limit on work
   * @throws LargeAllocations.RefusedException if it exceeds the limit on memory
   */
  public void runRequest(Runnable request) {
    switch (this) {
      case EVENT_LOOP -> WorkMeter.runWithLimit(WorkMeter.EVENT_LOOP_UNITS, request);
      case READ_POOL, SCRIPT ->
          LargeAllocations.runSmallRequest(
              () -> WorkMeter.runWithLimit(WorkMeter.SHARED_THREAD_UNITS, request));
      case LARGE ->
          LargeAllocations.runShortRequest(() -> WorkMeter.runWithLimit(MAX_LARGE_UNITS, request));
      case SLOW -> LargeAllocations.runMediumRequest(request);
      case UNLIMITED -> LargeAllocations.runLargeRequest(request);
    }
  }

  /** See {@link io.headwater.keyspace.Keyspace#isTimeSliced}. */
  public boolean isTimeSliced(Operation operation) {
    return (this == READ_POOL || this == LARGE) && operation.containsScript();
  }

  /**
   * Returns the cost class for an operation that has exceeded the limit on work, or else on memory.
   */
  public CostClass selectNextClass(boolean workExceeded) {
    if (workExceeded) {
      return SLOW;
    }
    return this == READ_POOL || this == SCRIPT ? LARGE : UNLIMITED;
  }
}
