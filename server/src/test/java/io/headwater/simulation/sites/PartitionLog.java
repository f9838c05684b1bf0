package io.headwater.simulation.sites;

import io.headwater.partition.log.PartitionRole;
import io.headwater.record.Key;
import io.headwater.record.Version;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What the replicas of one partition at one site have applied. */
final class PartitionLog {
  final Site site;
  final int partition;

  /** The hash of the {@link ReplicaState} at each log index at which a replica ended a batch. */
  final Long2IntOpenHashMap stateHashesByIndex = new Long2IntOpenHashMap();

  /** Like {@link #stateHashesByIndex}, for {@link EqualBases}. */
  final Long2IntOpenHashMap baseHashesByIndex = new Long2IntOpenHashMap();

  final UnappliedWrites unappliedWrites = new UnappliedWrites();

  /**
   * The tombstones that a replica has stored in a batch that it began as a sink. A repair gives an
   * absent key the version of its group's tombstone horizon, which is no delete of that key.
   */
  final Set<Map.Entry<Key, Version>> receivedTombstones = new HashSet<>();

  /** The state at the highest index that any replica has applied, and three of its values. */
  ReplicaState state;

  long appliedIndex;
  PartitionRole role;
  Version position;

  /** Whether the partition has served since its disks were empty. */
  boolean hasData;

  /** When its promise last changed. */
  long promiseNanos;

  /** When all replicas last lost their disks, or -1. */
  long dataLossNanos = -1;

  /** How often the partition has become the source after it had followed another one. */
  int sourcePeriod;

  /** Whether the partition has streamed since it last was the source. */
  boolean hasFollowedSource;

  /** The values of {@link #sourcePeriod} at which an operator has run {@code lost-writes apply}. */
  final BitSet appliedPeriods = new BitSet();

  long maxQueueRowBytes;

  /** Whether an operator has run {@code sink reset} since the partition last began to serve. */
  boolean resetRequested;

  /** Whether the partition has started a {@code sink reset} and has not served since. */
  boolean resetInProgress;

  PartitionLog(Site site, int partition) {
    this.site = site;
    this.partition = partition;
    clearState();
  }

  void clearState() {
    stateHashesByIndex.clear();
    baseHashesByIndex.clear();
    unappliedWrites.discardWrites();
    hasData = false;
    setState(ReplicaState.EMPTY);
  }

  void setState(ReplicaState newState) {
    state = newState;
    appliedIndex = state.getIndex();
    role = state.getRole();
    position = state.getPosition();
    hasData |= state.isServing();
  }

  boolean isSource() {
    return role == PartitionRole.SOURCE;
  }

  boolean isStreaming() {
    return state.isStreaming();
  }

  @Override
  public String toString() {
    return "partition=" + partition + " of " + site;
  }
}
