package io.headwater.replication.takeover;

import io.headwater.partition.PartitionState;
import io.headwater.record.Version;
import io.headwater.replication.protocol.History;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.OfferBasis;
import io.headwater.replication.state.ReplicationState;
import java.util.List;

/**
 * Until a restored source serves clients, it takes the history of a sink that is ahead of it along
 * with that sink's data. The result is that of a promotion of the sink: no site loses its complete
 * position, and the sink's purged deletes stay part of the history.
 */
public final class RestoredHistory {
  private RestoredHistory() {}

  /**
   * Returns whether a later epoch, in which a sink is complete, has lost the last changes from
   * before the restore. The sink's state then replaces the source's for every key.
   */
  static boolean hasLostChanges(
      History sourceHistory, History sinkHistory, Version completePosition) {
    Version fork = sourceHistory.getTakeoverPosition();
    return completePosition.epoch() > fork.epoch() && !sinkHistory.containsVersion(fork);
  }

  /**
   * Call this once the offer of {@code basis} is adopted and committed. Returns whether it has
   * changed the history, in which case the caller must end all sessions and commit the state.
   */
  public static boolean adoptHistory(LeaderContext context, OfferBasis basis) {
    ReplicationState state = context.state();
    Version oldFork = state.history.getTakeoverPosition();
    Version fork = basis.getCompletePosition();
    // The lost writes of a former source are not adopted.
    if (!state.isAdoptingOverBackup() || !fork.isAfter(oldFork) || !basis.ownEpochs().isEmpty()) {
      return false;
    }
    // Epochs must ascend, so this site drops those that it had before it passed the sink's.
    List<History.Branch> ownBranches =
        state.history.branches().stream().filter(branch -> branch.epoch() > fork.epoch()).toList();
    state.history =
        new History(state.history.createdMillis(), ownBranches).moveTakeover(basis.history(), fork);
    // The count of pending writes needs a position whose sequence number is not below a sink's.
    PartitionState partition = context.leader().getState();
    long sequence =
        partition.position().sequence() + Math.max(0, fork.sequence() - oldFork.sequence());
    context
        .leader()
        .setState(partition.withRole(partition.role(), new Version(state.epoch, sequence)));
    return true;
  }
}
