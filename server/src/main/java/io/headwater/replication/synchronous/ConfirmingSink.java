package io.headwater.replication.synchronous;

import io.headwater.record.Version;

/** A sink as the source's leader sees it. Methods run on the partition's scheduler. */
public interface ConfirmingSink {
  /** Returns whether the sink is a member that is not paused, and the link to it is up. */
  boolean isAvailable();

  /**
   * Returns whether it would probably confirm a write in the mask {@code groups} within a round
   * trip.
   */
  boolean isCurrent(long groups);

  /**
   * Returns whether it has a vote in promotions, and has published the mask {@code groups} through
   * {@code position} in the current epoch.
   */
  boolean hasConfirmed(long groups, Version position);

  /**
   * Returns whether it is known to have followed this source after {@code nanos}, when the
   * partition was at {@code position}. If not, it is asked.
   */
  boolean confirmContactAfter(Version position, long nanos);

  /** Sends the applied changes, and has them acknowledged, without waiting for any batch. */
  void requestConfirmation();

  /** Moves the repair of the mask {@code groups} to the front. */
  void prioritizeRepair(long groups);
}
