package io.headwater.keyspace;

/** Abandons a run of an operation; see {@link Keyspace#isTimeSliced} and {@link WorkMeter}. */
public final class TimeSliceException extends RuntimeException {
  public TimeSliceException() {
    super(null, null, false, false);
  }
}
