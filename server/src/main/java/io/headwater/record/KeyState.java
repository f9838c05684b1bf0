package io.headwater.record;

import org.jspecify.annotations.Nullable;

/**
 * A key's metadata with its record.
 *
 * @param record null for a tombstone
 */
public record KeyState(KeyMetadata metadata, byte @Nullable [] record) {
  /** Returns the state after a change that may have been part of a transaction. */
  public static KeyState createState(Key key, Version version, byte @Nullable [] record) {
    return createState(key, version, version, record);
  }

  /** Returns the state of {@code key} after {@code record} is written; null writes a tombstone. */
  public static KeyState createState(
      Key key, Version version, Version lastTransaction, byte @Nullable [] record) {
    KeyMetadata metadata =
        record == null
            ? new KeyMetadata(version, lastTransaction, RecordHash.ZERO, 0, Records.NO_EXPIRY)
            : new KeyMetadata(
                version,
                lastTransaction,
                RecordHash.computeHash(key, version, record),
                record.length,
                Records.getExpiryMillis(record));
    return new KeyState(metadata, record);
  }
}
