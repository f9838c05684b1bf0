package io.headwater.storage;

/** A sorted map of byte strings that each partition has beside its records. */
public enum Table {
  /** The real-time queue: appended in key order, read once soon after, and deleted by range. */
  QUEUE,
  /** Lost writes that release 0.1.0 stored, until a leader has migrated them. */
  LOST_WRITES,
  /** Written by releases through 0.3.0, and emptied by the migration. */
  ADOPTED_KEYS,
  /** Repairs that release 0.2.0 or 0.3.0 stored, until a leader has applied or deleted them. */
  STAGED_CHANGES,
  /** At the source, the keys that have changed since the position of a sink that lags. */
  CHANGE_INDEX,
  /** Lost writes and conflicts. */
  UNRESOLVED_WRITES,
  /** At a rejoining site, which of its lost transactions share keys. */
  LOST_TRANSACTIONS,
  /** At the source, the groups of lost writes that it has applied. */
  APPLIED_GROUPS,
  /** At the source, the keys of removals that found nothing while lost writes existed. */
  MISSED_REMOVALS,
  /** Written by releases through 0.3.0, and emptied by the migration. */
  OFFERED_CHANGES,
  /** Written by releases through 0.3.0, and emptied by the migration. */
  PURGED_KEYS,
  /** At a former source, the groups of lost writes that it has sent without learning the result. */
  SENT_GROUPS,
  /** Written by releases through 0.3.0, and emptied by the migration. */
  REPLAYABLE_WRITES,
  /** Written by releases through 0.3.0, and emptied by the migration. */
  EVIDENCE_INDEX,
  /** Written by releases through 0.3.0, and emptied by the migration. */
  REPLACED_CHANGES,
  /** The published states of the keys that an unpublished repair has changed. */
  UNDO_ROWS,
  /** The states that a repair replaces and that must be listed as lost writes. */
  DIVERGED_KEYS,
  /** The keys that reads are refused for. */
  QUARANTINED_KEYS
}
