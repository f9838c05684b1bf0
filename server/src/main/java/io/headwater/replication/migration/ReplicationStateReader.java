package io.headwater.replication.migration;

import io.headwater.binary.ByteReader;
import io.headwater.partition.ReplicationStateFormat;
import io.headwater.replication.protocol.Coverage;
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
    return isCurrentFormat(bytes) ? openReaderAtEpoch(bytes).readLong() : decodeState(bytes).epoch;
  }

  /** Like {@link #decodeEpoch}, for {@link ReplicationState#coverage}. */
  public static Coverage decodeCoverage(byte[] bytes) {
    if (!isCurrentFormat(bytes)) {
      return decodeState(bytes).coverage;
    }
    ByteReader reader = openReaderAtEpoch(bytes);
    var _ = reader.readLong();
    var _ = reader.readSizedBytes();
    var _ = reader.readBoolean();
    return Coverage.readFrom(reader);
  }

  private static boolean isCurrentFormat(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == ReplicationState.FORMAT_VERSION;
  }

  private static ByteReader openReaderAtEpoch(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    var _ = reader.skipBytes(ReplicationState.EPOCH_OFFSET);
    return reader;
  }

  static boolean isEarlierFormat(byte[] bytes) {
    return bytes.length > 0
        && new ByteReader(bytes)
                .readFormatVersion("replication state", 1, ReplicationState.FORMAT_VERSION)
            < ReplicationState.FORMAT_VERSION;
  }
}
