package io.headwater.raft;

import io.headwater.runtime.Clock;
import java.util.Map;
import java.util.TreeMap;

/**
 * Admits the snapshots that a node receives, from as many different senders as possible. A leader
 * reserves a transfer before it flushes for it. Confined to the consensus scheduler.
 *
 * <p>A replica keeps its old files until the new ones are complete, so parallel transfers must fit
 * into half of the free space together; their compactions may need the rest. One transfer is always
 * admitted, because it may need less than its size.
 */
final class IncomingSnapshots {
  /** A leader repeats its request several times within this time. */
  private static final long RESERVATION_NANOS = Ticks.PERIOD.multipliedBy(8).toNanos();

  private record Reservation(int senderNodeId, long renewalNanos) {}

  private final Clock clock;
  private final Map<Integer, Reservation> reservationsByGroup = new TreeMap<>();
  private final Map<Integer, Reservation> refusalsByGroup = new TreeMap<>();
  private int transferCount;
  private long reservedBytes;

  IncomingSnapshots(Clock clock) {
    this.clock = clock;
  }

  /** Returns whether {@code senderNodeId} should prepare a snapshot of {@code groupId} now. */
  boolean tryReserveTransfer(int groupId, int senderNodeId) {
    long nowNanos = clock.getNanoTime();
    reservationsByGroup.values().removeIf(old -> nowNanos - old.renewalNanos > RESERVATION_NANOS);
    refusalsByGroup.values().removeIf(old -> nowNanos - old.renewalNanos > RESERVATION_NANOS);
    refusalsByGroup.remove(groupId);
    long senderCount = countReservations(senderNodeId);
    boolean granted =
        reservationsByGroup.containsKey(groupId)
            || (reservationsByGroup.size() < HostContext.MAX_SNAPSHOT_TRANSFERS
                && refusalsByGroup.values().stream()
                    .noneMatch(other -> countReservations(other.senderNodeId) < senderCount));
    (granted ? reservationsByGroup : refusalsByGroup)
        .put(groupId, new Reservation(senderNodeId, nowNanos));
    return granted;
  }

  /** Call this in each tick of a running transfer. */
  void renewReservation(int groupId, int senderNodeId) {
    reservationsByGroup.put(groupId, new Reservation(senderNodeId, clock.getNanoTime()));
  }

  boolean tryAcquirePermit(long byteCount, long availableBytes) {
    if (transferCount > 0
        && (transferCount == HostContext.MAX_SNAPSHOT_TRANSFERS
            || reservedBytes + byteCount > availableBytes / 2)) {
      return false;
    }
    transferCount++;
    reservedBytes += byteCount;
    return true;
  }

  void releasePermit(int groupId, long byteCount) {
    reservationsByGroup.remove(groupId);
    transferCount--;
    reservedBytes -= byteCount;
  }

  private long countReservations(int senderNodeId) {
    return reservationsByGroup.values().stream()
        .filter(reservation -> reservation.senderNodeId == senderNodeId)
        .count();
  }
}
