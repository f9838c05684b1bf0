package io.headwater.command;

import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Version;

/**
 * The state of a key at {@code WATCH}.
 *
 * @param present needed beside the token, because a key expires before its delete is written
 * @param epoch a promotion or restore can roll a key back to the version that it had at {@code
 *     WATCH}
 */
public record WatchedKey(Key key, Version changeToken, boolean present, long epoch) {
  public static WatchedKey readFrom(Keyspace keyspace, Key key) {
    boolean present = keyspace.hasRecord(key);
    return new WatchedKey(key, keyspace.getChangeToken(key), present, keyspace.getEpoch());
  }

  /**
   * Returns this state for a {@code WATCH} that ran as a write and ended at {@code position}. Its
   * own deletes of expired keys get their versions only then, and are no change.
   */
  public WatchedKey rebaseAbsence(Version position) {
    return present ? this : new WatchedKey(key, position, false, epoch);
  }

  /** Returns whether the key may have been written, deleted or expired since {@link #readFrom}. */
  boolean hasChanged(Keyspace keyspace) {
    // The record is read first, so that the comparison covers the record that the transaction sees.
    return present != (keyspace.getRecord(key) != null)
        || keyspace.hasChangedSince(key, changeToken)
        || keyspace.getEpoch() != epoch;
  }
}
