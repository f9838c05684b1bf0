package io.headwater.partition;

import io.headwater.runtime.HeapBudget;
import io.headwater.runtime.LargeAllocations;

/**
 * The heap for changes that a leader is about to collect. Once they are committed, the {@link
 * Leader} is charged for them until they are applied, and the caller cancels the reservation.
 */
public final class EntryReservation {
  /** The objects that describe one change, from its evaluation to its rows in the store. */
  private static final long HEAP_BYTES_PER_CHANGE = 1 << 10;

  /** A record is also part of the encoded changes and of the encoded entry. */
  private static final int RECORD_COPY_COUNT = 3;

  private final Leader leader;
  private final HeapBudget.Account account;
  private final Runnable onGranted;

  /** {@code retry} runs as a task of {@code leader} once a refused reservation has been granted. */
  public EntryReservation(Leader leader, Runnable retry) {
    this.leader = leader;
    account = leader.getReplica().getContext().proposalBudget().openPoolAccount();
    onGranted = () -> leader.getReplica().getScheduler().execute(() -> useGrant(retry));
  }

  /** A grant that arrives after the leadership has ended is returned to the pool. */
  private void useGrant(Runnable retry) {
    boolean[] leading = {false};
    leader.runTask(
        () -> {
          leading[0] = true;
          retry.run();
        });
    if (!leading[0]) {
      closeReservation();
    }
  }

  /**
   * Reserves for {@code changeCount} changes whose keys and records have {@code byteCount} bytes.
   */
  public boolean tryReserve(int changeCount, long byteCount) {
    long heapBytes = estimateHeapBytes(changeCount, byteCount);
    boolean reserved =
        changeCount == 0 || leader.fitsShare(heapBytes) || account.tryReserve(heapBytes, onGranted);
    if (reserved) {
      announceChanges(changeCount, byteCount);
    }
    return reserved;
  }

  public void cancelReservation() {
    account.cancelReservation();
  }

  /** Also withdraws a request that waits. */
  public void closeReservation() {
    account.closeAccount();
  }

  /** See {@link LargeAllocations#announceBytes}. */
  static void announceChanges(int changeCount, long byteCount) {
    LargeAllocations.announceBytes(HEAP_BYTES_PER_CHANGE * changeCount + byteCount);
  }

  public static long estimateHeapBytes(int changeCount, long byteCount) {
    return HEAP_BYTES_PER_CHANGE * changeCount + RECORD_COPY_COUNT * byteCount;
  }
}
