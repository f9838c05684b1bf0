package io.headwater.storage;

import java.util.List;

/** A sorted map of byte strings that each partition has beside its records. */
public enum Table {
  /** The real-time queue: appended in key order, read once soon after, and deleted by range. */
  QUEUE,
  /** Lost writes that release 0.1.0 stored, until a leader has migrated them. */
  LOST_WRITES,
  /** Keys that a promoted site took from other sinks. */
  ADOPTED_KEYS,
  /** At a sink, changes that fullsync has received and may not show yet. */
  STAGED_CHANGES,
  /** At the source, the keys that have changed since the position of a sink that lags. */
  CHANGE_INDEX,
  /** Lost writes and adoption conflicts. */
  UNRESOLVED_WRITES,
  /** At a rejoining site, which of its lost transactions share keys. */
  LOST_TRANSACTIONS,
  /** At the source, the groups of lost writes that it has applied. */
  APPLIED_GROUPS,
  /** At the source, the keys of removals that found nothing while lost writes existed. */
  MISSED_REMOVALS,
  /** At the source, changes that a sink has offered and that may not be adopted yet. */
  OFFERED_CHANGES,
  /** The keys whose tombstones were purged while the source awaited a sink's offer. */
  PURGED_KEYS,
  /** At a former source, the groups of lost writes that it has sent without learning the result. */
  SENT_GROUPS,
  /** Writes that a source repeats on a record that it adopts. */
  REPLAYABLE_WRITES,
  /**
   * The rows of {@link #PURGED_KEYS} and {@link #REPLAYABLE_WRITES} in the order of their changes.
   */
  EVIDENCE_INDEX,
  /** At a promoted site, the changes of other sites that its own writes have replaced. */
  REPLACED_CHANGES;

  /** The tables that describe acknowledged writes. A restore keeps only these. */
  public static final List<Table> EVIDENCE_TABLES =
      List.of(PURGED_KEYS, REPLAYABLE_WRITES, EVIDENCE_INDEX);
}
