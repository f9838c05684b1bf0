package io.headwater.replication;

import io.headwater.partition.ServingGuard;
import io.headwater.record.Epochs;
import io.headwater.replication.migration.ReplicationStateReader;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ServedIncarnations;
import io.headwater.wal.GroupLog;
import java.util.List;

/**
 * Keeps a replica on remounted disks from answering with older values than this node has served
 * from their replacement. It answers again once it has caught up with a source whose epoch is not
 * below the one that this node has served, or once an operator has forced its promotion.
 */
final class IncarnationGuard implements ServingGuard {
  private final int partition;
  private final ServedIncarnations served;
  private final long startMillis;
  private long initialEpoch = Epochs.NONE;
  private int admittedIncarnation = GroupLog.NO_INCARNATION;
  private long admittedEpoch = Epochs.NONE;

  /** {@code startMillis} is a wall time after this node last served from other disks. */
  IncarnationGuard(int partition, ServedIncarnations served, long startMillis) {
    this.partition = partition;
    this.served = served;
    this.startMillis = startMillis;
  }

  @Override
  public boolean admitState(int incarnation, byte[] replicationState) {
    if (incarnation == GroupLog.NO_INCARNATION) {
      if (initialEpoch == Epochs.NONE) {
        initialEpoch = ReplicationStateReader.decodeState(replicationState).epoch;
      }
      return served.getIncarnations(partition).size() < 2;
    }
    long epoch = ReplicationStateReader.decodeEpoch(replicationState);
    if (incarnation != admittedIncarnation || epoch != admittedEpoch) {
      List<Integer> incarnations = served.getIncarnations(partition);
      if (incarnations.contains(incarnation)
          && incarnations.getLast() != incarnation
          && !hasCaughtUp(ReplicationStateReader.decodeState(replicationState))) {
        return false;
      }
      served.recordIncarnation(partition, incarnation, epoch);
      admittedIncarnation = incarnation;
      admittedEpoch = epoch;
    }
    return true;
  }

  /**
   * The other replicas may have caught up, and been promoted, while this one was down. A promotion
   * in the replayed log may also predate the replacement, so a sink must follow it now. That sink,
   * or a source, may be outdated itself, which only the served epoch reveals.
   */
  private boolean hasCaughtUp(ReplicationState state) {
    long servedEpoch = served.getEpoch(partition);
    return isPromotedSinceStart(state)
        || (state.sink.completeThroughMillis > startMillis
            && state.history.getLastEpoch() >= servedEpoch)
        || (state.epoch != initialEpoch
            && Epochs.getNumber(state.epoch) > Epochs.getNumber(servedEpoch)
            && state.takeover.isOwnEpoch(state.epoch)
            && state.source.sinks.values().stream()
                .anyMatch(sink -> sink.completeThroughMillis > startMillis));
  }

  /** A replica that this guard withholds answers as a learner, so its promotion needs force. */
  private boolean isPromotedSinceStart(ReplicationState state) {
    return state.takeover.isOwnEpoch(state.epoch)
        && state.history.getLastEpoch() == state.epoch
        && state.history.periods().stream()
            .anyMatch(
                period -> period.epoch() == state.epoch && period.startMillis() > startMillis);
  }
}
