package io.headwater.partition.read;

import io.headwater.keyspace.Keyspace;

/** Tells the simulation which results may be ahead of every replica's store. */
public final class UnappliedReads {
  private UnappliedReads() {}

  public static boolean readsUnappliedEntry(Keyspace keyspace) {
    return keyspace instanceof ReadKeyspace reads && reads.hasCommittedState();
  }
}
