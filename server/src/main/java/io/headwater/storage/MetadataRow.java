package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.delta.Deltas;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.RecordHash;
import org.jspecify.annotations.Nullable;

/**
 * A value of the METADATA family.
 *
 * <pre>
 * see KeyMetadata
 * 4 bytes  base identifier, only if the payload is a patch
 * rest     payload
 * 4 bytes  checksum
 * </pre>
 *
 * @param baseId the low 32 bits of the hash that the key had when its base record was written
 * @param payload the record itself, if it has at most {@link #MAX_INLINE_BYTES}; otherwise the
 *     patch (see {@link io.headwater.delta.Patches}) to the base record in RECORDS, or empty if
 *     that is current
 */
public record MetadataRow(KeyMetadata metadata, int baseId, byte[] payload) {
  /** Below this size a row in RECORDS would cost more than it saves a metadata scan. */
  static final int MAX_INLINE_BYTES = 128;

  public static final byte[] NO_PAYLOAD = {};

  private static final int MAX_FIXED_BYTES = 94;

  /** Bounds the row, which every checkpoint of its key and every leaf scan handles in full. */
  private static final int MAX_PATCH_BYTES = 16 << 10;

  /**
   * Returns the patch size above which the base of a record of {@code recordBytes} is rewritten.
   */
  static int getMaxPatchBytes(int recordBytes) {
    return Math.min(recordBytes / 4, MAX_PATCH_BYTES);
  }

  /** Returns whether the key of {@code metadata} has a row in the RECORDS family. */
  public static boolean hasRecordRow(@Nullable KeyMetadata metadata) {
    return metadata != null && metadata.recordBytes() > MAX_INLINE_BYTES;
  }

  /** Returns the {@link #baseId} of the record of {@code metadata}. */
  public static int computeBaseId(KeyMetadata metadata) {
    return metadata.hash().getChecksum();
  }

  /** Returns the row of a tombstone, or of a {@code record} that is stored whole. */
  public static MetadataRow createUnpatched(KeyMetadata metadata, byte @Nullable [] record) {
    byte[] payload = record == null || hasRecordRow(metadata) ? NO_PAYLOAD : record;
    return new MetadataRow(metadata, computeBaseId(metadata), payload);
  }

  static MetadataRow decodeRow(byte[] rowKey, byte[] value) {
    ByteReader reader = RowChecksums.verifyChecksum(rowKey, value);
    KeyMetadata metadata = KeyMetadata.readFrom(reader);
    boolean patched = hasRecordRow(metadata) && reader.getRemaining() > 0;
    int baseId = patched ? reader.readInt() : computeBaseId(metadata);
    return new MetadataRow(metadata, baseId, reader.readBytes(reader.getRemaining()));
  }

  static KeyMetadata decodeMetadata(byte[] rowKey, byte[] value) {
    return KeyMetadata.readFrom(RowChecksums.verifyChecksum(rowKey, value));
  }

  public BasePatch getBasePatch() {
    return new BasePatch(baseId, hasPatch() ? payload : NO_PAYLOAD);
  }

  public boolean hasPatch() {
    return hasRecordRow(metadata) && payload.length > 0;
  }

  public byte[] encodeRow(byte[] rowKey) {
    ByteWriter writer = new ByteWriter(MAX_FIXED_BYTES + payload.length);
    metadata.writeTo(writer);
    if (hasPatch()) {
      writer.writeInt(baseId);
    }
    return RowChecksums.appendChecksum(rowKey, writer.writeBytes(payload));
  }

  /**
   * Returns the verified state of {@code key}, or throws {@link DamagedDataException}.
   *
   * @param recordRow the key's value in the RECORDS family, if any
   */
  public KeyState assembleState(Key key, byte @Nullable [] recordRow) {
    if (metadata.isTombstone()) {
      return new KeyState(metadata, null);
    }
    byte[] record = hasRecordRow(metadata) ? recordRow : payload;
    if (record == null) {
      throw new DamagedDataException("key=%s has metadata but no record".formatted(key));
    }
    if (hasPatch()) {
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
