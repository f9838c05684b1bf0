package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.codec.Deltas;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.RecordHash;
import io.headwater.record.Records;
import io.headwater.record.Version;
import org.jspecify.annotations.Nullable;

/**
 * A value of the METADATA family.
 *
 * <pre>
 * varint   record length; 0 for a tombstone
 * 1 byte   bit 0: an origin follows; bit 1: an expiry time follows
 * version
 * version  origin, if it differs from the version
 * 8 bytes  expiry time, if any
 * 16 bytes record hash, except for a tombstone
 * rest     payload
 * 4 bytes  checksum
 * </pre>
 *
 * @param payload the record itself, if it has at most {@link #MAX_INLINE_BYTES}; otherwise the
 *     patch (see {@link io.headwater.codec.Patches}) to the base record in RECORDS, or empty if
 *     that is current
 */
record MetadataRow(KeyMetadata metadata, byte[] payload) {
  /** Below this size a row in RECORDS would cost more than it saves a metadata scan. */
  static final int MAX_INLINE_BYTES = 128;

  static final byte[] NO_PAYLOAD = {};

  private static final int ORIGIN_FLAG = 1;
  private static final int EXPIRY_FLAG = 2;
  private static final int MAX_FIXED_BYTES = 72;

  /** Returns whether the key of {@code metadata} has a row in the RECORDS family. */
  static boolean hasRecordRow(@Nullable KeyMetadata metadata) {
    return metadata != null && metadata.recordBytes() > MAX_INLINE_BYTES;
  }

  static MetadataRow decodeRow(byte[] rowKey, byte[] value) {
    ByteReader reader = RowChecksums.verifyChecksum(rowKey, value);
    return new MetadataRow(readMetadata(reader), reader.readBytes(reader.getRemaining()));
  }

  static KeyMetadata decodeMetadata(byte[] rowKey, byte[] value) {
    return readMetadata(RowChecksums.verifyChecksum(rowKey, value));
  }

  static KeyMetadata readMetadata(ByteReader reader) {
    int recordBytes = reader.readVarintAsInt();
    int flags = reader.readByte();
    Version version = Version.readFrom(reader);
    Version origin = (flags & ORIGIN_FLAG) != 0 ? Version.readFrom(reader) : version;
    long expiryMillis = (flags & EXPIRY_FLAG) != 0 ? reader.readLong() : Records.NO_EXPIRY;
    RecordHash hash = recordBytes == 0 ? RecordHash.ZERO : RecordHash.readFrom(reader);
    return new KeyMetadata(version, origin, hash, recordBytes, expiryMillis);
  }

  static void writeMetadata(KeyMetadata metadata, ByteWriter writer) {
    boolean hasOrigin = !metadata.origin().equals(metadata.version());
    boolean expires = metadata.expiryMillis() != Records.NO_EXPIRY;
    writer.writeVarint(metadata.recordBytes());
    writer.writeByte((hasOrigin ? ORIGIN_FLAG : 0) | (expires ? EXPIRY_FLAG : 0));
    metadata.version().writeTo(writer);
    if (hasOrigin) {
      metadata.origin().writeTo(writer);
    }
    if (expires) {
      writer.writeLong(metadata.expiryMillis());
    }
    if (!metadata.isTombstone()) {
      metadata.hash().writeTo(writer);
    }
  }

  byte[] encodeRow(byte[] rowKey) {
    ByteWriter writer = new ByteWriter(MAX_FIXED_BYTES + payload.length);
    writeMetadata(metadata, writer);
    return RowChecksums.appendChecksum(rowKey, writer.writeBytes(payload));
  }

  /**
   * Returns the verified state of {@code key}, or throws {@link DamagedDataException}.
   *
   * @param recordRow the key's value in the RECORDS family, if any
   */
  KeyState assembleState(Key key, byte @Nullable [] recordRow) {
    if (metadata.isTombstone()) {
      return new KeyState(metadata, null);
    }
    byte[] record = hasRecordRow(metadata) ? recordRow : payload;
    if (record == null) {
      throw new DamagedDataException("key=%s has metadata but no record".formatted(key));
    }
    if (hasRecordRow(metadata) && payload.length > 0) {
      try {
        record = Deltas.applyDelta(record, payload);
      } catch (MalformedDataException exception) {
        throw new DamagedDataException(
            "patch of key=%s does not fit its base: %s".formatted(key, exception.getMessage()));
      }
    }
    if (record.length != metadata.recordBytes()
        || !RecordHash.computeHash(key, metadata.version(), record).equals(metadata.hash())) {
      throw new DamagedDataException(
          "record of key=%s at version=%s does not match its hash"
              .formatted(key, metadata.version()));
    }
    return new KeyState(metadata, record);
  }
}
