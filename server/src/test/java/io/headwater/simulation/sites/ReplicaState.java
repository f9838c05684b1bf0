package io.headwater.simulation.sites;

import io.headwater.partition.log.AppliedHeader;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.repair.PublishedView;
import io.headwater.partition.repair.Quarantine;
import io.headwater.record.Epochs;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.replication.migration.ReplicationStateReader;
import io.headwater.replication.protocol.History;
import io.headwater.replication.state.GroupPositions;
import io.headwater.replication.state.ReplicationState;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.PartitionView;
import java.util.Arrays;
import java.util.Objects;

/**
 * The stored state of one replica after a batch. The checkers read the server's formats only
 * through this class.
 */
final class ReplicaState {
  /** What a read of one key finds; {@code record} is null if the key is absent. */
  record KeyView(byte[] record, boolean hasTombstone, boolean quarantined) {}

  /** Reads the keys as clients see them, also while the replica serves no client. */
  final class KeyReader implements AutoCloseable {
    private final PartitionSnapshot snapshot;
    private final PartitionView view;

    private KeyReader(PartitionStore store) {
      snapshot = store.openSnapshot();
      view = PublishedView.createView(snapshot, header.state());
    }

    /** Returns null if a fault has damaged the stored record. */
    KeyView readKey(KeyHistory key) {
      try {
        KeyState state = view.getState(key.key);
        byte[] record = state == null ? null : key.readValue(state.record(), view::getRecord);
        return new KeyView(
            record,
            state != null && record == null,
            Quarantine.containsKey(view, header.state(), key.key));
      } catch (DamagedDataException _) {
        return null;
      }
    }

    byte[] readRecord(KeyHistory key) {
      KeyView found = readKey(key);
      return found == null ? null : found.record;
    }

    @Override
    public void close() {
      snapshot.close();
    }
  }

  static final ReplicaState EMPTY = new ReplicaState(AppliedHeader.EMPTY);

  private final AppliedHeader header;
  private ReplicationState decodedState;

  private ReplicaState(AppliedHeader header) {
    this.header = header;
  }

  static ReplicaState loadState(PartitionStore store) {
    return new ReplicaState(AppliedHeader.loadHeader(store));
  }

  KeyReader openReader(PartitionStore store) {
    return new KeyReader(store);
  }

  ReplicationState getReplicationState() {
    if (decodedState == null) {
      decodedState = ReplicationState.decodeState(header.replicationState());
    }
    return decodedState;
  }

  long getIndex() {
    return header.index();
  }

  PartitionRole getRole() {
    return header.state().role();
  }

  /** At a source, its last change; at a sink, how far the stream is applied. */
  Version getPosition() {
    return header.state().position();
  }

  /** Returns the epoch of the last stream, which a position from a backup does not imply. */
  long getStreamEpoch() {
    return getReplicationState().sink.runId == 0 ? Epochs.NONE : getPosition().epoch();
  }

  long getQueueBytes() {
    return header.state().getQueueBytes();
  }

  long getLastForkedEpoch() {
    return getReplicationState().history.getLastEpoch();
  }

  /** Returns the highest epoch that the partition has promised. */
  long getPromise() {
    return getReplicationState().epoch;
  }

  boolean isLearner() {
    return getReplicationState().learner;
  }

  boolean isServing() {
    return getRole() != PartitionRole.REJOINING
        && ReplicationStateReader.FORMAT.hasData(header.replicationState());
  }

  /** Returns whether a connected sink in this state reports that it is streaming. */
  boolean isStreaming() {
    ReplicationState state = getReplicationState();
    return getRole() == PartitionRole.SINK
        && !state.learner
        && !state.sink.joining
        && !state.coverage.hasGap()
        && state.history.getLastEpoch() == state.epoch;
  }

  /** Returns the mask of the groups whose repair has changed records that reads do not see yet. */
  long getUnpublishedGroups() {
    return header.state().getUnpublishedGroups();
  }

  /** Returns false only if no key is quarantined. */
  boolean mayRefuseKeys() {
    return header.state().getQuarantinedKeyCount() > 0 || !header.state().isSettled();
  }

  /** Returns whether the partition has begun a {@code sink reset} after {@code previous}. */
  boolean hasStartedResetSince(ReplicaState previous) {
    return getReplicationState().sink.resetId != previous.getReplicationState().sink.resetId;
  }

  /** Returns null if {@code group} has no exact state. */
  Version findGroupPosition(int group) {
    Version position =
        new GroupPositions(getReplicationState(), header.state()).getPosition(group).version();
    return position.epoch() == Epochs.NONE ? null : position;
  }

  /** Returns the position of {@code group} that {@code epoch} continues, or null if it is first. */
  Version findForkPosition(long epoch, int group) {
    return getReplicationState().history.listLineage(group).stream()
        .map(History.Segment::branch)
        .filter(branch -> branch.epoch() == epoch)
        .map(branch -> branch.forks().getValue(group).version())
        .filter(fork -> fork.epoch() != Epochs.NONE && fork.epoch() != epoch)
        .findFirst()
        .orElse(null);
  }

  /** Replicas that have applied the same entries have the same hash. */
  int computeHash() {
    return Objects.hash(
        getRole().name(), getPosition(), Arrays.hashCode(header.replicationState()));
  }

  @Override
  public String toString() {
    return "role=%s promise=%s serving=%b streaming=%b"
        .formatted(getRole(), Epochs.formatEpoch(getPromise()), isServing(), isStreaming());
  }
}
