package io.headwater.storage;

/** A sorted map of byte strings that each partition has beside its records. */
public enum Table {
  /** The real-time queue: appended in key order, read once soon after, and deleted by range. */
  QUEUE,
  /** Writes that a former source did not replicate. */
  LOST_WRITES,
  /** Keys that a promoted site took from other sinks. */
  ADOPTED_KEYS,
  /** At a sink, changes that fullsync has received and may not show yet. */
  STAGED_CHANGES,
  /** At the source, the keys that have changed since the position of a sink that lags. */
  CHANGE_INDEX
}
