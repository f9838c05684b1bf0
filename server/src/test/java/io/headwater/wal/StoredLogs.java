package io.headwater.wal;

import io.headwater.simulation.SimulatedDisk;

/** Reads the log on a simulated disk without changing it. */
public final class StoredLogs {
  private StoredLogs() {}

  /** Returns whether {@link GroupLog#isMajorityLost} holds for any group on {@code disk}. */
  public static boolean hasMajorityLoss(SimulatedDisk disk) {
    SimulatedDisk copy = disk.copy();
    copy.setFull(false);
    return SuspendedSegments.recoverLog(copy, null).getRecovery().groups.values().stream()
        .anyMatch(group -> group.getMetadata().majorityLost);
  }
}
