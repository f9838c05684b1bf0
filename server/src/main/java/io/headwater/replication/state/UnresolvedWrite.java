package io.headwater.replication.state;

import io.headwater.record.Version;
import org.jspecify.annotations.Nullable;

/**
 * One key of a lost write or of a conflict, which an operator has yet to apply or discard.
 *
 * @param version the position at which the key was written
 * @param record null for a delete
 * @param continuation whether {@code record} has further entries of the previous write, whose
 *     collection exceeds the limit of a record
 * @param superseded whether the new source had, or may have had, a newer state of the key
 * @param quarantined whether this site refuses reads of the key until the write is resolved
 * @param uncertain whether the key was absent here, and it is unknown if a lost write deleted it
 * @param epoch the number of the epoch whose end the new history lacks
 * @param group equal for the keys that transactions may link; they have one slot
 */
public record UnresolvedWrite(
    byte[] key,
    Version version,
    byte @Nullable [] record,
    boolean continuation,
    boolean superseded,
    boolean quarantined,
    boolean uncertain,
    int epoch,
    String group) {
  /** The ordinal is stored. */
  public enum Kind {
    /** This site's last state of a key that the history of its new source lacks. */
    LOST,
    /** A key that a release before 0.4.0 could not merge in a takeover. */
    CONFLICT
  }

  /** The number of unresolved keys of each {@link Kind}, and of the keys that reads refuse. */
  public record Counts(long lostWriteCount, long conflictCount, long quarantinedKeyCount) {
    public static final Counts ZERO = new Counts(0, 0, 0);

    public Counts addCounts(Counts other) {
      return new Counts(
          lostWriteCount + other.lostWriteCount,
          conflictCount + other.conflictCount,
          quarantinedKeyCount + other.quarantinedKeyCount);
    }
  }
}
