package io.headwater.cluster.leadership;

import io.headwater.raft.Consensus;
import io.headwater.raft.LogPosition;
import io.headwater.raft.Membership;
import io.headwater.raft.RaftGroup;
import io.headwater.raft.StateMachine;
import io.headwater.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Consensus} that reports each change of local leadership, so that nobody polls for it.
 */
public final class LeadershipObserver implements Consensus {
  /** Called on the group's scheduler, after its state machine has handled the change. */
  public interface Listener {
    /** {@code term} is 0 when this node stops leading. */
    void onLeadershipChanged(int groupId, long term);
  }

  private final Consensus delegate;
  private final Listener listener;

  public LeadershipObserver(Consensus delegate, Listener listener) {
    this.delegate = delegate;
    this.listener = listener;
  }

  @Override
  public RaftGroup startGroup(
      int groupId,
      Membership initialMembership,
      LogPosition appliedPosition,
      StateMachine machine,
      Scheduler machineScheduler) {
    return delegate.startGroup(
        groupId,
        initialMembership,
        appliedPosition,
        new ObservedMachine(groupId, machine, listener),
        machineScheduler);
  }

  @Override
  public void markGroupExisting(int groupId) {
    delegate.markGroupExisting(groupId);
  }

  @Override
  public void setClusterVersion(int clusterVersion) {
    delegate.setClusterVersion(clusterVersion);
  }

  @Override
  public void removeGroup(int groupId) {
    delegate.removeGroup(groupId);
    listener.onLeadershipChanged(groupId, 0);
  }

  private record ObservedMachine(int groupId, StateMachine machine, Listener listener)
      implements StateMachine {
    @Override
    public void onLeadershipGained(long term) {
      machine.onLeadershipGained(term);
      listener.onLeadershipChanged(groupId, term);
    }

    @Override
    public void onLeadershipLost() {
      machine.onLeadershipLost();
      listener.onLeadershipChanged(groupId, 0);
    }

    @Override
    public int applyEntries(List<Entry> entries) {
      return machine.applyEntries(entries);
    }

    @Override
    public long getStateBytes() {
      return machine.getStateBytes();
    }

    @Override
    public void flushState(Consumer<LogPosition> callback) {
      machine.flushState(callback);
    }

    @Override
    public CompletableFuture<? extends SnapshotReader> openSnapshot() {
      return machine.openSnapshot();
    }

    @Override
    public byte[] beginInstall() {
      return machine.beginInstall();
    }

    @Override
    public @Nullable LogPosition reopenState() {
      return machine.reopenState();
    }

    @Override
    public void resumeState() {
      machine.resumeState();
    }

    @Override
    public void installChunk(byte[] chunk, Runnable callback) {
      machine.installChunk(chunk, callback);
    }

    @Override
    public void finishInstall(LogPosition position, Runnable callback) {
      machine.finishInstall(position, callback);
    }
  }
}
