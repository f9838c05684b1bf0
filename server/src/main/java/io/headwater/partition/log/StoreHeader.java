package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.raft.LogPosition;
import io.headwater.storage.PartitionStore;
import org.jspecify.annotations.Nullable;

/**
 * What a partition stores with every batch. The format is one version byte and then the components.
 *
 * @param replicationState opaque here; empty before the partition's first epoch
 */
public record StoreHeader(LogPosition applied, PartitionState state, byte[] replicationState) {
  public static final StoreHeader EMPTY =
      new StoreHeader(LogPosition.START, PartitionState.EMPTY, new byte[0]);

  private static final int FORMAT_VERSION = 3;

  /** Later versions only add flags and optional components to the state. */
  private static final int OLDEST_READ_VERSION = 1;

  public static StoreHeader loadHeader(PartitionStore store) {
    return decodeHeader(store.getHeader());
  }

  public static StoreHeader decodeHeader(byte @Nullable [] bytes) {
    if (bytes == null) {
      return EMPTY;
    }
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion("partition header", OLDEST_READ_VERSION, FORMAT_VERSION);
    return new StoreHeader(
        new LogPosition(reader.readVarint(), reader.readVarint()),
        PartitionState.readFrom(reader),
        reader.readSizedBytes());
  }

  public byte[] encodeHeader() {
    ByteWriter writer = new ByteWriter(96 + replicationState.length).writeByte(FORMAT_VERSION);
    state.writeTo(writer.writeVarint(applied.term()).writeVarint(applied.index()));
    return writer.writeSizedBytes(replicationState).toByteArray();
  }
}
