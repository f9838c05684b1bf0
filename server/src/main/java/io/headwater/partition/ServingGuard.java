package io.headwater.partition;

import io.headwater.partition.log.StoreHeader;

/** Decides whether one replica may answer clients from a state that holds the partition's data. */
public interface ServingGuard {
  /**
   * Called on the partition's scheduler for each applied state, and periodically while it refuses.
   *
   * @param incarnation that of the Raft group, or 0 while it is unknown
   * @param rollbackGeneration see {@link io.headwater.raft.Terms#getRollbackGeneration}
   */
  boolean admitState(int incarnation, long rollbackGeneration, StoreHeader header);
}
