package io.headwater.partition.leader;

import io.headwater.keyspace.Failure;
import io.headwater.partition.log.KeyMutation;
import io.headwater.partition.scheduling.LeaderPermits;
import io.headwater.partition.scheduling.LeaderScheduler;
import io.headwater.raft.RaftGroup;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of a partition's leader for one Raft term. */
public final class PartitionLeader {
  private final ReplicaView replica;
  private final RaftGroup group;
  private final long term;
  private final PendingState pendingState;
  private final EntryBuilder entryBuilder;
  private final LeaderScheduler scheduler;
  private Supplier<@Nullable Failure> admissionCheck = () -> Failure.UNAVAILABLE;

  private Version unchangedWritePosition;
  private long unchangedWriteNanos;

  public PartitionLeader(
      ReplicaView replica, RaftGroup group, long term, LeaderScheduler scheduler) {
    this.replica = replica;
    this.group = group;
    this.term = term;
    this.scheduler = scheduler;
    pendingState = new PendingState(replica.getStore(), replica.getAppliedState());
    entryBuilder =
        new EntryBuilder(
            pendingState, group, term, replica.getContext().proposalBudget().openAccount());
    // An earlier leader may have acknowledged one.
    recordUnchangedWrite();
  }

  /** Notes a write that has not advanced the position, so that no position proves its receipt. */
  public void recordUnchangedWrite() {
    unchangedWritePosition = pendingState.getState().position();
    unchangedWriteNanos = replica.getContext().clock().getNanoTime();
  }

  /** Returns the position of the last {@link #recordUnchangedWrite}. */
  public Version getUnchangedWritePosition() {
    return unchangedWritePosition;
  }

  /** Returns the time of the last {@link #recordUnchangedWrite}, but at most {@code maxNanos}. */
  public long getUnchangedWriteNanos(long maxNanos) {
    return unchangedWriteNanos - maxNanos < 0 ? unchangedWriteNanos : maxNanos;
  }

  /** Returns whether a majority of the voters responds and holds the committed entries. */
  public boolean hasCurrentMajority() {
    return group.getStatus().hasCurrentQuorum();
  }

  public ReplicaView getReplica() {
    return replica;
  }

  public PendingState getPendingState() {
    return pendingState;
  }

  public EntryBuilder getEntryBuilder() {
    return entryBuilder;
  }

  public LeaderScheduler getScheduler() {
    return scheduler;
  }

  /**
   * Returns why the partition refuses writes now, or null. Every kind of write checks this in the
   * task that evaluates it, because a switchover relies on no write following its drain.
   */
  public @Nullable Failure getWriteFailure() {
    return admissionCheck.get();
  }

  public void setAdmissionCheck(Supplier<@Nullable Failure> check) {
    admissionCheck = check;
  }

  /**
   * Returns whether {@code key}, which has no evaluated state, may have changed after {@code
   * version}.
   */
  public boolean mayHavePurgedChangeAfter(Key key, Version version) {
    KeyMutation unappliedPurge = getPendingState().getUnappliedChanges().findNewestMutation(key);
    KeyMetadata tombstone = unappliedPurge == null ? null : unappliedPurge.previous();
    return tombstone != null
        ? tombstone.version().isAfter(version)
        : replica.getRemovedKeys().mayHaveChangedAfter(key, version);
  }

  public long getTerm() {
    return term;
  }

  public void stopLeading() {
    scheduler.stopTasks();
    entryBuilder.releaseMemory();
    LeaderPermits permits = replica.getContext().permits();
    permits.expiryBacklog.releasePermit(scheduler);
    permits.pageBacklog.releasePermit(scheduler);
    permits.purgeBacklog.releasePermit(scheduler);
  }
}
