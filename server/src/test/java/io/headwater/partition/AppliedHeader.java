package io.headwater.partition;

import io.headwater.storage.PartitionStore;

/** The header of a partition's store, for tests in other packages. */
public record AppliedHeader(long index, PartitionState state, byte[] replicationState) {
  public static AppliedHeader loadHeader(PartitionStore store) {
    StoreHeader header = StoreHeader.loadHeader(store);
    return new AppliedHeader(header.applied().index(), header.state(), header.replicationState());
  }
}
