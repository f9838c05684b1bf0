package io.headwater.replication.state;

/**
 * The durable replication state of a partition, for tests in other packages.
 *
 * @param gapFree whether a connected sink in this state reports that it is streaming
 */
public record StoredReplicationState(
    long epoch, boolean hasGap, boolean gapFree, long resetId, String sourceSite) {
  public static StoredReplicationState decodeState(byte[] bytes) {
    ReplicationState state = ReplicationState.decodeState(bytes);
    return new StoredReplicationState(
        state.epoch,
        state.coverage.hasGap(),
        !state.coverage.hasGap() && state.history.getLastEpoch() == state.epoch,
        state.sink.resetId,
        state.sourceSite);
  }
}
