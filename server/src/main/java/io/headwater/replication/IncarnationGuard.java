package io.headwater.replication;

import io.headwater.partition.ServingGuard;
import io.headwater.partition.log.StoreHeader;
import io.headwater.raft.Terms;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.replication.migration.ReplicationStateReader;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.ServedIncarnations;
import io.headwater.replication.state.Watermark;
import io.headwater.runtime.Clock;
import io.headwater.wal.GroupLog;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica from answering with older values than this node has served. On an older copy of
 * its disks, it answers again once it has reached the recorded position. On disks that were
 * replaced meanwhile, it must also have caught up with a source whose epoch is not below the
 * recorded one. So it must if all logs of its group were older copies, because the recorded
 * position trails the served one. A forced promotion ends these waits.
 */
final class IncarnationGuard implements ServingGuard {
  /** Keeps the decoding of the state off the path of most entries. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  private final int partition;
  private final Clock clock;
  private final ServedIncarnations served;
  private final long startMillis;
  private long initialEpoch = Epochs.NONE;
  private int admittedIncarnation = GroupLog.NO_INCARNATION;
  private long admittedEpoch = Epochs.NONE;
  private long nextSampleNanos;
  private long admittedRollbackGeneration;

  /** The sink's {@code completeThroughMillis} in the older copy; null unless it is withheld. */
  private @Nullable Long rolledBackCompleteThroughMillis;

  IncarnationGuard(int partition, ServedIncarnations served, Clock clock) {
    this.partition = partition;
    this.served = served;
    this.clock = clock;
    startMillis = clock.getWallTimeMillis();
    nextSampleNanos = clock.getNanoTime();
  }

  @Override
  public boolean admitState(int incarnation, long rollbackGeneration, StoreHeader header) {
    byte[] replicationState = header.replicationState();
    Version position = header.state().position();
    if (rollbackGeneration != admittedRollbackGeneration
        && !admitRollback(rollbackGeneration, replicationState, position)) {
      return false;
    }
    if (incarnation == GroupLog.NO_INCARNATION) {
      if (initialEpoch == Epochs.NONE) {
        initialEpoch = ReplicationStateReader.decodeState(replicationState).epoch;
      }
      return served.getIncarnations(partition).size() < 2
          && hasServedPosition(ReplicationStateReader.decodeState(replicationState), position);
    }
    long epoch = ReplicationStateReader.decodeEpoch(replicationState);
    if (incarnation != admittedIncarnation || epoch != admittedEpoch) {
      List<Integer> incarnations = served.getIncarnations(partition);
      ReplicationState state = ReplicationStateReader.decodeState(replicationState);
      if (incarnation != admittedIncarnation
          && incarnations.contains(incarnation)
          && !isPromotedSinceStart(state)
          && !(hasServedPosition(state, position)
              && (incarnations.getLast() == incarnation || hasCaughtUp(state)))) {
        return false;
      }
      served.recordPosition(
          partition, state.coverage.getCompletePosition(position), clock.getNanoTime());
      served.recordIncarnation(partition, incarnation, epoch);
      admittedIncarnation = incarnation;
      admittedEpoch = epoch;
    }
    long nowNanos = clock.getNanoTime();
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL.toNanos();
      served.recordPosition(
          partition,
          ReplicationStateReader.decodeCoverage(replicationState).getCompletePosition(position),
          nowNanos);
    }
    return true;
  }

  /** Returns whether the state has regained what the start of {@code generation} may have lost. */
  private boolean admitRollback(long generation, byte[] replicationState, Version position) {
    if (generation != 0) {
      ReplicationState state = ReplicationStateReader.decodeState(replicationState);
      if (rolledBackCompleteThroughMillis == null) {
        rolledBackCompleteThroughMillis = state.sink.completeThroughMillis;
      }
      // If the clock was set back, the copy's own time can be later than the start of this process.
      boolean hasTimeOfCopy =
          state.sink.completeThroughMillis == rolledBackCompleteThroughMillis
              && state.sink.completeThroughMillis > startMillis
              && !state.takeover.isOwnEpoch(state.epoch);
      long rollbackMillis = Terms.getLatestStartMillis(generation);
      boolean sourceResumed = hasSourceResumedAfter(state, rollbackMillis);
      if (served.hasServedBeforeRollback(partition, generation)) {
        if (sourceResumed) {
          // An operator has accepted the loss, perhaps while this node was down.
          served.recordPosition(
              partition, state.coverage.getCompletePosition(position), clock.getNanoTime());
        } else if (!isPromotedSinceStart(state) && (hasTimeOfCopy || !hasCaughtUp(state))) {
          return false;
        }
      } else if (served.isUnknownPartition(partition)
          && !sourceResumed
          && state.sink.completeThroughMillis <= rollbackMillis) {
        // A new replica has the state of its peers, but not their markers.
        return false;
      }
      served.recordRollbackGeneration(partition, generation);
    }
    rolledBackCompleteThroughMillis = null;
    admittedRollbackGeneration = generation;
    return true;
  }

  /**
   * A withheld source sends no marks, so its sinks' times advance only after an override. A time in
   * the future is one of the copy, whose clock has been set back since.
   */
  private boolean hasSourceResumedAfter(ReplicationState state, long wallMillis) {
    return state.takeover.isOwnEpoch(state.epoch)
        && (isPromotedAfter(state, wallMillis)
            || state.source.sinks.values().stream()
                .map(sink -> sink.completeThroughMillis)
                .anyMatch(millis -> millis > wallMillis && !Watermark.isInFuture(millis, clock)));
  }

  private boolean hasServedPosition(ReplicationState state, Version position) {
    return !served.getPosition(partition).isAfter(state.coverage.getCompletePosition(position));
  }

  /**
   * The other replicas may have caught up, and been promoted, while this one was down. A promotion
   * in the replayed log may also predate the replacement, so a sink must follow it now. That sink,
   * or a source, may be outdated itself, which only the served epoch reveals.
   */
  private boolean hasCaughtUp(ReplicationState state) {
    long servedEpoch = served.getEpoch(partition);
    return (state.sink.completeThroughMillis > startMillis
            && state.history.getLastEpoch() >= servedEpoch)
        || (state.epoch != initialEpoch
            && Epochs.getNumber(state.epoch) > Epochs.getNumber(servedEpoch)
            && state.takeover.isOwnEpoch(state.epoch)
            && state.source.sinks.values().stream()
                .anyMatch(sink -> sink.completeThroughMillis > startMillis));
  }

  /** A replica that this guard withholds answers as a learner, so its promotion needs force. */
  private boolean isPromotedSinceStart(ReplicationState state) {
    return isPromotedAfter(state, startMillis);
  }

  private static boolean isPromotedAfter(ReplicationState state, long wallMillis) {
    return state.takeover.isOwnEpoch(state.epoch)
        && state.history.getLastEpoch() == state.epoch
        && state.history.periods().stream()
            .anyMatch(period -> period.epoch() == state.epoch && period.startMillis() > wallMillis);
  }
}
