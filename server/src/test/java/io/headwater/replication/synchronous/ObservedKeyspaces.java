package io.headwater.replication.synchronous;

import io.headwater.keyspace.Keyspace;

/** Gives the simulation the keyspace of the replica. */
public final class ObservedKeyspaces {
  private ObservedKeyspaces() {}

  public static Keyspace unwrapKeyspace(Keyspace keyspace) {
    return keyspace instanceof ObservedKeyspace observed ? observed.delegate : keyspace;
  }
}
