package io.headwater.partition.log;

import io.headwater.runtime.RequestBudget;

/** The heap that a log entry takes from its evaluation until it is applied. */
public final class EntryCosts {
  /** The limit on the records that are loaded together for the changes of one entry. */
  public static final long MAX_PREFETCHED_BYTES = 4 << 20;

  /** The objects that describe one change, from its evaluation to its rows in the store. */
  private static final long HEAP_BYTES_PER_CHANGE = 1 << 10;

  /** A record is also part of the encoded changes and of the encoded entry. */
  private static final int RECORD_COPY_COUNT = 3;

  private EntryCosts() {}

  /** {@code byteCount} is the size of the keys and records of the changes. */
  public static long estimateHeapBytes(int changeCount, long byteCount) {
    return HEAP_BYTES_PER_CHANGE * changeCount + RECORD_COPY_COUNT * byteCount;
  }

  /** See {@link RequestBudget#reserveBytes}. */
  public static void reserveChanges(int changeCount, long byteCount) {
    RequestBudget.getCurrent().reserveBytes(HEAP_BYTES_PER_CHANGE * changeCount + byteCount);
  }
}
