package io.headwater.record;

/**
 * What a partition knows about a key, apart from its record.
 *
 * @param version the position of the key's last change
 * @param origin the position at which that change was first made; it differs from {@code version}
 *     for a change that was adopted after a promotion, and is {@link Version#ZERO} for a tombstone
 *     that only states that the key was absent at {@code version}
 * @param hash {@link RecordHash#ZERO} for a tombstone
 * @param recordBytes the length of the record; 0 for a tombstone
 * @param expiryMillis {@link Records#NO_EXPIRY} for a tombstone or a record that does not expire
 */
public record KeyMetadata(
    Version version, Version origin, RecordHash hash, int recordBytes, long expiryMillis) {
  public boolean isTombstone() {
    return recordBytes == 0;
  }
}
