package io.headwater.record;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/**
 * What a partition knows about a key, apart from its record. Its encoding:
 *
 * <pre>
 * varint   record length; 0 for a tombstone
 * 1 byte   bit 0: an origin follows; bit 1: an expiry time follows
 * version
 * version  origin, if it differs from the version
 * 8 bytes  expiry time, if any
 * 16 bytes record hash, except for a tombstone
 * </pre>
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
  private static final int ORIGIN_FLAG = 1;
  private static final int EXPIRY_FLAG = 2;

  public static KeyMetadata readFrom(ByteReader reader) {
    int recordBytes = reader.readVarintAsInt();
    int flags = reader.readByte();
    Version version = Version.readFrom(reader);
    Version origin = (flags & ORIGIN_FLAG) != 0 ? Version.readFrom(reader) : version;
    long expiryMillis = (flags & EXPIRY_FLAG) != 0 ? reader.readLong() : Records.NO_EXPIRY;
    RecordHash hash = recordBytes == 0 ? RecordHash.ZERO : RecordHash.readFrom(reader);
    return new KeyMetadata(version, origin, hash, recordBytes, expiryMillis);
  }

  public void writeTo(ByteWriter writer) {
    boolean hasOrigin = !origin.equals(version);
    boolean expires = expiryMillis != Records.NO_EXPIRY;
    writer.writeVarint(recordBytes);
    writer.writeByte((hasOrigin ? ORIGIN_FLAG : 0) | (expires ? EXPIRY_FLAG : 0));
    version.writeTo(writer);
    if (hasOrigin) {
      origin.writeTo(writer);
    }
    if (expires) {
      writer.writeLong(expiryMillis);
    }
    if (!isTombstone()) {
      hash.writeTo(writer);
    }
  }

  public boolean isTombstone() {
    return recordBytes == 0;
  }
}
