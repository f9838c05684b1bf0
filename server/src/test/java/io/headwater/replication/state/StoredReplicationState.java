package io.headwater.replication.state;

/**
 * The durable replication state of a partition, for tests in other packages.
 *
 * @param gapFree whether a connected sink in this state reports that it is streaming
 * @param seeded whether the partition claims that it has had its data
 */
public record StoredReplicationState(
    long epoch, boolean hasGap, boolean gapFree, long resetId, String sourceSite, boolean seeded) {
  public static StoredReplicationState decodeState(byte[] bytes) {
    ReplicationState state = ReplicationState.decodeState(bytes);
    return new StoredReplicationState(
        state.epoch,
        state.coverage.hasGap(),
        !state.coverage.hasGap() && state.history.getLastEpoch() == state.epoch,
        state.sink.resetId,
        state.sourceSite,
        state.seeded);
  }

  /** Returns the state of a sink that has finished a fullsync, and has opened a gap since. */
  public byte[] encodeAsSeededWithGap() {
    ReplicationState state = new ReplicationState();
    state.epoch = epoch;
    state.sourceSite = sourceSite;
    state.seeded = true;
    return state.encodeState();
  }
}
