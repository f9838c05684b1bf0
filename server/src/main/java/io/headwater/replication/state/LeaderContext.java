package io.headwater.replication.state;

import io.headwater.partition.leader.EntryBuilder;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.PendingState;
import io.headwater.partition.leader.ReplicaView;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.scheduling.LeaderScheduler;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.runtime.Clock;
import io.headwater.storage.PartitionStore;
import java.time.Duration;

/** What the replication classes of one partition share during one Raft term. */
public record LeaderContext(
    PartitionLeader leader, ReplicationState state, ReplicationContext site) {
  /** Commits the leader's entry together with {@link #state}. */
  public void commitState(Runnable onApplied) {
    addStateToEntry();
    leader.getEntryBuilder().commitEntry(onApplied);
  }

  /** Makes the current {@link #state} part of the leader's entry, which the caller commits. */
  public void addStateToEntry() {
    leader.getEntryBuilder().setReplicationState(state.encodeState());
  }

  public PendingState getPendingState() {
    return leader.getPendingState();
  }

  public EntryBuilder getEntryBuilder() {
    return leader.getEntryBuilder();
  }

  public LeaderScheduler getScheduler() {
    return leader.getScheduler();
  }

  public ReplicaView getReplica() {
    return leader.getReplica();
  }

  public PartitionStore getStore() {
    return getReplica().getStore();
  }

  public PartitionState getAppliedState() {
    return getReplica().getAppliedState();
  }

  /**
   * Returns whether no rollback of a repair and no listing of diverged keys is pending or
   * unapplied.
   */
  public boolean isSettled() {
    return getPendingState().getState().isSettled() && getAppliedState().isSettled();
  }

  public ReplicationConfig getConfig() {
    return site.config().get();
  }

  public SiteDirective getDirective() {
    return site.directive().get();
  }

  /** Returns whether this site is the source of the partition's epoch. */
  public boolean isSourceSite() {
    return state.sourceSite.equals(getConfig().siteName());
  }

  /** Tells {@code remoteSite} the partition's promise. */
  public void announceEpoch(String remoteSite) {
    createChannel(remoteSite, 0)
        .sendMessage(
            new SinkMessage.Announce(state.history.getRootEpoch(), state.epoch, state.sourceSite));
  }

  /** Returns the evaluated positions. */
  public GroupPositions getPositions() {
    return new GroupPositions(state, leader.getPendingState().getState());
  }

  /** Returns the time of this source partition. */
  public SourceTime readSourceTime() {
    state.compensateClockStep(getClock());
    return new SourceTime(
        state.history.getLastEpoch(),
        getClock().getWallTimeMillis(),
        state.clockOffset.backwardStepMillis(),
        state.clockId);
  }

  public Clock getClock() {
    return getReplica().getContext().clock();
  }

  public long getNanoTime() {
    return getClock().getNanoTime();
  }

  public boolean hasElapsed(Duration duration, long sinceNanos) {
    return getNanoTime() - sinceNanos >= duration.toNanos();
  }

  public long createRandomId() {
    return getReplica().getContext().random().nextLong();
  }

  public SessionChannel createChannel(String remoteSite, long sessionId) {
    return new SessionChannel(
        site.links().apply(remoteSite), getReplica().getPartition(), sessionId);
  }

  /** Returns the position through which this site may lack the tombstone of a deleted key. */
  public Version getTombstoneHorizon() {
    return Version.max(
        state.getInheritedHorizon(), leader.getPendingState().getState().purgedThrough());
  }

  /** Like {@link #getTombstoneHorizon()}, for the keys of {@code slotGroup}. */
  public Version getTombstoneHorizon(int slotGroup) {
    return Version.max(
        state.groups.getValue(slotGroup).tombstoneHorizon(),
        leader.getPendingState().getState().purgedThrough());
  }
}
