package io.headwater.storage.rocks;

import java.util.function.LongSupplier;

/**
 * Reserves the disk space for the output of a node's compaction jobs, which keep their input until
 * they end. A job that filled the disk would stop the log and the flushes too. Thread-safe.
 */
final class CompactionSpace {
  /** The rest of the free space is for the log, the flushes and the compactions of STATE. */
  private static final double MAX_RESERVED_SHARE = 0.75;

  /** 30 s. */
  private static final int RETRY_TICK_COUNT = 60;

  private final LongSupplier freeBytesReader;
  private volatile long freeBytes;
  private long reservedBytes;
  private long failedInputBytes;
  private int ticksUntilRetry;

  CompactionSpace(LongSupplier freeBytesReader) {
    this.freeBytesReader = freeBytesReader;
    freeBytes = freeBytesReader.getAsLong();
  }

  /** Call this twice a second. May wait for the disk. */
  void handleTick() {
    measureFreeBytes();
    synchronized (this) {
      ticksUntilRetry = Math.max(0, ticksUntilRetry - 1);
    }
  }

  /** May wait for the disk. */
  void measureFreeBytes() {
    freeBytes = freeBytesReader.getAsLong();
  }

  synchronized boolean hasSpaceFor(long inputBytes, long outputBytes) {
    return outputBytes <= MAX_RESERVED_SHARE * freeBytes - reservedBytes
        && (inputBytes < failedInputBytes || ticksUntilRetry == 0);
  }

  synchronized boolean tryReserve(long inputBytes, long outputBytes) {
    boolean reserved = hasSpaceFor(inputBytes, outputBytes);
    reservedBytes += reserved ? outputBytes : 0;
    return reserved;
  }

  synchronized void releaseBytes(long outputBytes) {
    reservedBytes -= outputBytes;
  }

  /** Delays the jobs of about {@code inputBytes} or more. The free space does not show a quota. */
  synchronized void recordLackOfSpace(long inputBytes) {
    failedInputBytes = inputBytes / 2;
    ticksUntilRetry = RETRY_TICK_COUNT;
  }
}
