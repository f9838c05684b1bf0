package io.headwater.storage.rocks;

/**
 * How far the compactions of a database are behind its flushes.
 *
 * @param pressure the highest ratio of a family's sorted runs, or of its bytes in level 0, to the
 *     value at which {@link WriteThrottle} starts
 * @param debtBytes the bytes that due compactions must read
 */
record CompactionBacklog(double pressure, long debtBytes) {
  static final CompactionBacklog NONE = new CompactionBacklog(0, 0);

  CompactionBacklog combineWith(CompactionBacklog other) {
    return new CompactionBacklog(Math.max(pressure, other.pressure), debtBytes + other.debtBytes);
  }
}
