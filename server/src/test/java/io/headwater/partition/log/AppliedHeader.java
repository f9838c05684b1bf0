package io.headwater.partition.log;

import io.headwater.storage.PartitionStore;

/** The header of a partition's store, for tests in other packages. */
public record AppliedHeader(long index, PartitionState state, byte[] replicationState) {
  public static final AppliedHeader EMPTY = convertHeader(StoreHeader.EMPTY);

  public static AppliedHeader loadHeader(PartitionStore store) {
    return convertHeader(StoreHeader.loadHeader(store));
  }

  private static AppliedHeader convertHeader(StoreHeader header) {
    return new AppliedHeader(header.applied().index(), header.state(), header.replicationState());
  }
}
