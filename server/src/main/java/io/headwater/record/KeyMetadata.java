package io.headwater.record;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a partition knows about a key, apart from its record. Its encoding:
 *
 * <pre>
 * varint   record length; 0 for a tombstone
 * 1 byte   bit 0: an origin follows; bit 1: an expiry time follows;
 *          bit 2: lastTransaction differs from the version; bit 3: it follows, and is zero otherwise;
 *          bit 4: the origin is expiredVersion
 * version
 * version  origin; without bit 4, a release through 0.3.0 wrote it, and it is skipped
 * version  lastTransaction, if bit 3 is set
 * 8 bytes  expiry time, if any
 * 16 bytes record hash, except for a tombstone
 * </pre>
 *
 * @param version the position of the key's last change
 * @param lastTransaction at or above the key's last change that was part of a write of several
 *     keys, and at most {@code version}; {@link Version#ZERO} if there was none. It is not hashed,
 *     so sites may hold different bounds.
 * @param hash {@link RecordHash#ZERO} for a tombstone
 * @param recordBytes the length of the record; 0 for a tombstone
 * @param expiryMillis {@link Records#NO_EXPIRY} for a tombstone or a record that does not expire
 * @param expiredVersion for a tombstone that this site wrote as the source because a record had
 *     expired, the version of that record; otherwise null
 */
public record KeyMetadata(
    Version version,
    Version lastTransaction,
    RecordHash hash,
    int recordBytes,
    long expiryMillis,
    @Nullable Version expiredVersion) {
  private static final int ORIGIN_FLAG = 1;
  private static final int EXPIRY_FLAG = 2;
  private static final int SINGLE_KEY_FLAG = 4;
  private static final int EARLIER_TRANSACTION_FLAG = 8;
  private static final int EXPIRED_FLAG = 16;

  public KeyMetadata(
      Version version,
      Version lastTransaction,
      RecordHash hash,
      int recordBytes,
      long expiryMillis) {
    this(version, lastTransaction, hash, recordBytes, expiryMillis, null);
  }

  /**
   * Returns the {@link #lastTransaction} of the change at {@code version} that replaces {@code
   * previous}.
   */
  public static Version computeLastTransaction(
      @Nullable KeyMetadata previous, Version version, boolean transactional) {
    if (transactional) {
      return version;
    }
    return previous == null ? Version.ZERO : Version.min(previous.lastTransaction, version);
  }

  public static KeyMetadata readFrom(ByteReader reader) {
    int recordBytes = reader.readVarintAsInt();
    int flags = reader.readByte();
    Version version = Version.readFrom(reader);
    Version origin = (flags & ORIGIN_FLAG) != 0 ? Version.readFrom(reader) : null;
    Version lastTransaction = version;
    if ((flags & SINGLE_KEY_FLAG) != 0) {
      lastTransaction =
          (flags & EARLIER_TRANSACTION_FLAG) != 0
              ? Version.readRelative(reader, version.epoch())
              : Version.ZERO;
    }
    long expiryMillis = (flags & EXPIRY_FLAG) != 0 ? reader.readLong() : Records.NO_EXPIRY;
    RecordHash hash = recordBytes == 0 ? RecordHash.ZERO : RecordHash.readFrom(reader);
    return new KeyMetadata(
        version,
        lastTransaction,
        hash,
        recordBytes,
        expiryMillis,
        (flags & EXPIRED_FLAG) != 0 ? origin : null);
  }

  public void writeTo(ByteWriter writer) {
    boolean expires = expiryMillis != Records.NO_EXPIRY;
    boolean hasEarlierTransaction = !isTransactional() && !lastTransaction.equals(Version.ZERO);
    writer.writeVarint(recordBytes);
    writer.writeByte(
        (expires ? EXPIRY_FLAG : 0)
            | (isTransactional() ? 0 : SINGLE_KEY_FLAG)
            | (hasEarlierTransaction ? EARLIER_TRANSACTION_FLAG : 0)
            | (expiredVersion != null ? ORIGIN_FLAG | EXPIRED_FLAG : 0));
    version.writeTo(writer);
    if (expiredVersion != null) {
      expiredVersion.writeTo(writer);
    }
    if (hasEarlierTransaction) {
      lastTransaction.writeRelative(writer, version.epoch());
    }
    if (expires) {
      writer.writeLong(expiryMillis);
    }
    if (!isTombstone()) {
      hash.writeTo(writer);
    }
  }

  /** Returns whether the key's last change may have been part of a write of several keys. */
  public boolean isTransactional() {
    return lastTransaction.equals(version);
  }

  public boolean isTombstone() {
    return recordBytes == 0;
  }
}
