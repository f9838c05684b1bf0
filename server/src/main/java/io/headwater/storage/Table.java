package io.headwater.storage;

/**
 * A sorted map of byte strings that each partition has beside its records. The ordinal is part of
 * the log format, and the number is that of the table's {@link Section}.
 */
public enum Table {
  /** The real-time queue: appended in key order, read once soon after, and deleted by range. */
  QUEUE(5),
  /** Lost writes that release 0.1.0 stored, until a leader has migrated them. */
  LOST_WRITES(6),
  /** Written by releases through 0.3.0, and emptied by the migration. */
  ADOPTED_KEYS(7),
  /** Repairs that release 0.2.0 or 0.3.0 stored, until a leader has applied or deleted them. */
  STAGED_CHANGES(8),
  /** Only log entries of releases through 0.3.0 name it. Their rows are ignored. */
  CHANGE_INDEX(9),
  /** Lost writes and conflicts. */
  UNRESOLVED_WRITES(10),
  /** At a rejoining site, which of its lost transactions share keys. */
  LOST_TRANSACTIONS(11),
  /** At the source, the groups of lost writes that it has applied. */
  APPLIED_GROUPS(12),
  /** At the source, the keys of removals that found nothing while lost writes existed. */
  MISSED_REMOVALS(13),
  /** Written by releases through 0.3.0, and emptied by the migration. */
  OFFERED_CHANGES(14),
  /** Written by releases through 0.3.0, and emptied by the migration. */
  PURGED_KEYS(15),
  /** At a former source, the groups of lost writes that it has sent without learning the result. */
  SENT_GROUPS(16),
  /** Written by releases through 0.3.0, and emptied by the migration. */
  REPLAYABLE_WRITES(17),
  /** Written by releases through 0.3.0, and emptied by the migration. */
  EVIDENCE_INDEX(18),
  /** Written by releases through 0.3.0, and emptied by the migration. */
  REPLACED_CHANGES(19),
  /** The published states of the keys that an unpublished repair has changed. */
  UNDO_ROWS(20),
  /** The states that a repair replaces and that must be listed as lost writes. */
  DIVERGED_KEYS(21),
  /** The keys that reads are refused for. */
  QUARANTINED_KEYS(22),
  /** The entries of the lost writes that are paged collections. */
  LOST_COLLECTIONS(23),
  /** Written by checkpoints, never by log entries: see {@link RecentChangeRows}. */
  RECENT_CHANGES(64);

  private final int sectionNumber;

  Table(int sectionNumber) {
    this.sectionNumber = sectionNumber;
  }

  public Section getSection() {
    return new Section(sectionNumber);
  }
}
