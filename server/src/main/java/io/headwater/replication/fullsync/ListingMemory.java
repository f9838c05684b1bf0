package io.headwater.replication.fullsync;

import io.headwater.record.Key;
import io.headwater.replication.session.SendWindow;
import io.headwater.replication.state.LeaderContext;
import io.headwater.runtime.HeapBudget;
import java.time.Duration;

/**
 * The heap of the keys that one session's fullsync has found and not yet repaired. Each read of a
 * page or a sketch first reserves its largest result in a budget of the node.
 */
final class ListingMemory {
  private static final long MAX_READ_BYTES = 2 << 20;

  /** A key's objects, with those of the candidate or statement that names it. */
  private static final int KEY_OVERHEAD_BYTES = 200;

  /**
   * Sessions whose sink does not answer keep their keys. After this wait for the pool, a session
   * makes a small read within its own share, so that they cannot stop it.
   */
  private static final Duration POOL_TIMEOUT = Duration.ofSeconds(1);

  private static final int SMALL_READS_PER_SHARE = 4;

  private final LeaderContext context;
  private final HeapBudget.Account account;
  private final Runnable onGranted;
  private long chargedBytes;
  private boolean waiting;
  private long waitStartNanos;

  /** {@code retry} runs as a task of the session once a refused reservation has been granted. */
  ListingMemory(LeaderContext context, SendWindow window, Runnable retry) {
    this.context = context;
    this.account = window.getListingMemory();
    this.onGranted = () -> window.getScope().executeTask(retry);
  }

  static long estimateHeapBytes(Key key) {
    return KEY_OVERHEAD_BYTES + (long) key.getBytes().length;
  }

  /** Returns the heap that the result of the next read may take, or 0 if the read must wait. */
  long reserveRead() {
    if (account.tryReserve(MAX_READ_BYTES, onGranted)) {
      waiting = false;
      return MAX_READ_BYTES;
    }
    if (!waiting) {
      waiting = true;
      waitStartNanos = context.getNanoTime();
    }
    long smallReadBytes =
        Math.min(MAX_READ_BYTES, context.getConfig().heapShareBytes() / SMALL_READS_PER_SHARE);
    waiting = chargedBytes >= smallReadBytes || !context.hasElapsed(POOL_TIMEOUT, waitStartNanos);
    return waiting ? 0 : smallReadBytes;
  }

  /** Call this once the result of a read is charged, and whenever no read is due. */
  void cancelReservation() {
    waiting = false;
    account.cancelReservation();
  }

  void chargeBytes(long byteCount) {
    chargedBytes += byteCount;
    account.chargeBytes(byteCount);
  }

  void releaseBytes(long byteCount) {
    chargedBytes -= byteCount;
    account.releaseBytes(byteCount);
  }
}
