package io.headwater.replication.state;

import io.headwater.record.Version;
import org.jspecify.annotations.Nullable;

/**
 * One key of a lost write or of an adoption conflict, which an operator has yet to apply or
 * discard.
 *
 * @param version the position at which the key was written
 * @param record null for a delete
 * @param superseded whether the new source had, or may have had, a newer state of the key
 * @param epoch the number of the epoch that the takeover ended
 * @param group equal for the keys that transactions may link; they have one slot
 */
public record UnresolvedWrite(
    byte[] key,
    Version version,
    byte @Nullable [] record,
    boolean superseded,
    int epoch,
    String group) {
  /** The ordinal is stored. */
  public enum Kind {
    /** The last write to a key that this site acknowledged as the source and did not replicate. */
    LOST,
    /** A key of transactions that this site, as the source, could adopt only in part. */
    CONFLICT
  }

  /** The number of unresolved keys of each {@link Kind}. */
  public record Counts(long lostWriteCount, long conflictCount) {
    public static final Counts ZERO = new Counts(0, 0);

    public Counts addCounts(Counts other) {
      return new Counts(lostWriteCount + other.lostWriteCount, conflictCount + other.conflictCount);
    }
  }
}
