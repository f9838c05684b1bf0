package io.headwater.partition.leader;

import io.headwater.partition.log.EntryCosts;
import io.headwater.runtime.HeapBudget;

/**
 * The heap for changes that a leader is about to collect. Once they are committed, the {@link
 * EntryBuilder} is charged for them until they are applied, and the caller cancels the reservation.
 */
public final class EntryReservation {
  private final EntryBuilder entry;
  private final HeapBudget.Account account;
  private final Runnable onGranted;

  /** {@code retry} runs as a task of {@code leader} once a refused reservation has been granted. */
  public EntryReservation(PartitionLeader leader, Runnable retry) {
    entry = leader.getEntryBuilder();
    account = leader.getReplica().getContext().proposalBudget().openPoolAccount();
    // A grant that arrives after the leadership has ended is returned to the pool.
    onGranted = () -> leader.getScheduler().executeOrElse(retry, this::closeReservation);
  }

  /**
   * Reserves for {@code changeCount} changes whose keys and records have {@code byteCount} bytes.
   */
  public boolean tryReserve(int changeCount, long byteCount) {
    long heapBytes = EntryCosts.estimateHeapBytes(changeCount, byteCount);
    boolean reserved =
        changeCount == 0 || entry.fitsShare(heapBytes) || account.tryReserve(heapBytes, onGranted);
    if (reserved) {
      EntryCosts.reserveChanges(changeCount, byteCount);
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
}
