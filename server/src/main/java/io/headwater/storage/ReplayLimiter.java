package io.headwater.storage;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Flushes the engine after a fixed number of key changes. A restart after a crash replays every
 * unflushed change, and takes time by their number, which the byte limits of the log and the
 * memtables do not bound (journal/node-failure.md). Thread-safe.
 */
final class ReplayLimiter {
  /** About 2.5 s of replay on 8 cores. */
  static final long CHANGES_PER_FLUSH = 300_000;

  private final Runnable flushEngines;
  private final AtomicLong changeCount = new AtomicLong();

  ReplayLimiter(Runnable flushEngines) {
    this.flushEngines = flushEngines;
  }

  /** Records that a batch has changed {@code keyCount} keys in the engine. */
  void addChanges(int keyCount) {
    if (changeCount.addAndGet(keyCount) % CHANGES_PER_FLUSH < keyCount) {
      flushEngines.run();
    }
  }
}
