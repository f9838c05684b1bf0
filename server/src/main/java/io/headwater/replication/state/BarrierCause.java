package io.headwater.replication.state;

/** Why a source partition neither writes nor expires a key until it has adopted from its sinks. */
public enum BarrierCause {
  NONE,

  /** A promotion waits for the sinks that are reachable. */
  PROMOTION,

  /** A restore waits for every sink, because each may be arbitrarily far ahead of the backup. */
  RESTORE
}
