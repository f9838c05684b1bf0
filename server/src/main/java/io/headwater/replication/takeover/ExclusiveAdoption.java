package io.headwater.replication.takeover;

import io.headwater.partition.PartitionState;
import io.headwater.partition.Role;
import io.headwater.record.Key;
import io.headwater.replication.state.AdoptionProgress;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;

/**
 * Adopts slots that exceed one log entry. To keep their transactions atomic, the partition serves
 * no client, has no session and accepts no epoch until all are written, also across leader changes.
 * It drops its queue, so each sink receives them by an atomic repair.
 */
public final class ExclusiveAdoption {
  private final LeaderContext context;
  private boolean running;

  public ExclusiveAdoption(LeaderContext context) {
    this.context = context;
  }

  public boolean isPending() {
    return running || context.state().takeover.exclusiveAdoption != null;
  }

  /**
   * Starts a pending adoption unless it is running. The partition must have no {@link SiteRole}.
   */
  public void startAdoption(Runnable onFinished) {
    ReplicationState state = context.state();
    AdoptionProgress progress = state.takeover.exclusiveAdoption;
    if (running || progress == null) {
      return;
    }
    running = true;
    var publisher = new OfferPublisher(context, progress, true, this::commitEntry, () -> true);
    setRole(Role.REJOINING);
    commitEntry(
        () -> publisher.publishSlots(Key.SLOT_GROUP_COUNT, () -> finishAdoption(onFinished)));
  }

  private void commitEntry(Runnable continuation) {
    context.commitState(
        () -> {
          setRole(Role.REJOINING);
          continuation.run();
        });
  }

  private void finishAdoption(Runnable onFinished) {
    ReplicationState state = context.state();
    state.takeover.exclusiveAdoption = null;
    setRole(Role.SOURCE);
    context.commitState(
        () -> {
          running = false;
          onFinished.run();
        });
  }

  /** Also empties the queue. */
  private void setRole(Role role) {
    PartitionState partition = context.leader().getState();
    context.leader().setState(partition.withRole(role, partition.position()));
  }
}
