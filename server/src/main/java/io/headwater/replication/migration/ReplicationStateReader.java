package io.headwater.replication.migration;

import io.headwater.binary.ByteReader;
import io.headwater.partition.ReplicationStateFormat;
import io.headwater.replication.state.ReplicationState;

/** Decodes the replication state of any release. */
public final class ReplicationStateReader {
  public static final ReplicationStateFormat FORMAT =
      state -> state.length > 0 && (state[0] == 1 ? decodeState(state).hasData() : state[1] != 0);

  private ReplicationStateReader() {}

  /**
   * The groups of an earlier format are complete only after {@link PartitionMigration#loadState}.
   */
  public static ReplicationState decodeState(byte[] bytes) {
    return isEarlierFormat(bytes)
        ? new EarlierState(bytes).getState()
        : ReplicationState.decodeState(bytes);
  }

  /**
   * Returns the {@link ReplicationState#epoch} in {@code bytes} without decoding the later fields.
   */
  public static long decodeEpoch(byte[] bytes) {
    if (bytes.length == 0 || bytes[0] != ReplicationState.FORMAT_VERSION) {
      return decodeState(bytes).epoch;
    }
    ByteReader reader = new ByteReader(bytes);
    var _ = reader.skipBytes(ReplicationState.EPOCH_OFFSET);
    return reader.readLong();
  }

  static boolean isEarlierFormat(byte[] bytes) {
    return bytes.length > 0
        && new ByteReader(bytes)
                .readFormatVersion("replication state", 1, ReplicationState.FORMAT_VERSION)
            < ReplicationState.FORMAT_VERSION;
  }
}
