package io.headwater.partition.write;

import io.headwater.keyspace.Keyspace;
import java.util.function.LongSupplier;

/** Tells the simulation which results may be ahead of every replica's store. */
public final class UnappliedWrites {
  private UnappliedWrites() {}

  /** Returns the log index of the entry that a write on {@code keyspace} joins; 0 for a read. */
  public static LongSupplier trackEntryIndex(Keyspace keyspace) {
    return keyspace instanceof WriteKeyspace writes ? () -> writes.getEntry().index : () -> 0;
  }
}
