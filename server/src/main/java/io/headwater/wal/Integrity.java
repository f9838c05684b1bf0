package io.headwater.wal;

/** Whether a group's log holds everything that its replica acknowledged. */
public enum Integrity {
  /** It does. */
  CURRENT,
  /** It may be an empty or older copy. */
  UNPROVEN,
  /** Synced records are known to be corrupt or missing. */
  DAMAGED
}
