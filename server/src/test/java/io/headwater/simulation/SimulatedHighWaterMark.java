package io.headwater.simulation;

import io.headwater.wal.HighWaterMark;

/** A mark in memory. Keep one instance across process restarts, and replace it on a reboot. */
public final class SimulatedHighWaterMark implements HighWaterMark {
  private Mark mark;

  /** Returns the mark after a reboot that keeps the marker directory. */
  public SimulatedHighWaterMark keepLowerBound() {
    var rebooted = new SimulatedHighWaterMark();
    rebooted.mark =
        mark == null ? null : new Mark(mark.runId(), mark.location(), /* lowerBound= */ true);
    return rebooted;
  }

  @Override
  public Mark loadMark() {
    return mark;
  }

  @Override
  public void storeMark(Mark newMark) {
    mark = newMark;
  }

  /** A simulated node has one mark for all its disks. */
  @Override
  public void assignOwner(long siteId, int nodeId) {}
}
