package io.headwater.wal;

/**
 * Whether a group's log holds everything that its replica acknowledged. The ordinal is part of the
 * log and Raft message formats.
 */
public enum Integrity {
  /** It does. */
  CURRENT,
  /** It may be an older copy. */
  UNPROVEN,
  /** Synced records are known to be corrupt or missing. */
  DAMAGED,
  /** It was created empty, in a group that may have existed before. */
  RECREATED,
  /** It ends before its high-water mark, so it was replaced by a copy. */
  REPLACED;

  /** Returns whether there is evidence that the log lost records, rather than a lack of proof. */
  public boolean hasLostRecords() {
    return this != CURRENT && this != UNPROVEN;
  }
}
