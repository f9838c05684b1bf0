package io.headwater.partition.read;

import io.headwater.keyspace.Keyspace;

/** Tells the simulation which results may be ahead of every replica's store. */
public final class UnappliedReads {
  private UnappliedReads() {}

  /** {@code unpublishedGroups} are the read's slot groups that no replica's store has published. */
  public static boolean readsUnappliedEntry(Keyspace keyspace, long unpublishedGroups) {
    return keyspace instanceof ReadKeyspace reads
        && (reads.hasCommittedState() || (unpublishedGroups & ~reads.getUnpublishedGroups()) != 0);
  }
}
