package io.headwater.partition;

import io.headwater.keyspace.Keyspace;
import java.util.function.LongSupplier;

/** Tells the simulation which results may be ahead of every replica's store. */
public final class UnappliedReads {
  private UnappliedReads() {}

  /** Returns the log index of the entry that a write on {@code keyspace} joins; 0 for a read. */
  public static LongSupplier trackEntryIndex(Keyspace keyspace) {
    return keyspace instanceof WriteKeyspace writes ? () -> writes.getEntry().index : () -> 0;
  }

  public static boolean readsUnappliedEntry(Keyspace keyspace) {
    return keyspace instanceof ReadKeyspace reads && reads.hasCommittedState();
  }
}
