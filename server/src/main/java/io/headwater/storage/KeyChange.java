package io.headwater.storage;

import io.headwater.binary.ZstdFrames;
import io.headwater.delta.Patches;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The combined effect of one key's changes in a {@link KeyChangeLog}.
 *
 * @param metadata null if the key is removed
 * @param baseRecord the last whole record among the changes; null if there is none
 * @param compressedBase whether {@code baseRecord} is the {@link KeyWrite#baseFrame} of that record
 * @param baseId the {@link MetadataRow#baseId}, unless the change {@link #needsStoredRow}
 * @param patches lead to the current record, from the base or from the stored record
 * @param storedChecksum if not null, {@code patches} start at the stored record, whose hash must
 *     have this checksum
 * @param hasStoredRow whether the key had a METADATA row before the changes
 * @param hasStoredRecordRow whether it had a RECORDS row
 */
record KeyChange(
    Key key,
    @Nullable KeyMetadata metadata,
    byte @Nullable [] baseRecord,
    boolean compressedBase,
    int baseId,
    List<byte[]> patches,
    @Nullable Integer storedChecksum,
    boolean hasStoredRow,
    boolean hasStoredRecordRow) {
  /** Returns whether {@link #mergeRow} uses its stored value. */
  boolean needsStoredRow() {
    return storedChecksum != null;
  }

  /** Returns whether {@link #mergeValue} uses its stored value. */
  boolean needsStoredValue(Family family) {
    return family == Family.METADATA ? needsStoredRow() : baseRecord == null && !patches.isEmpty();
  }

  /** Returns the key's value in the METADATA or RECORDS family, or null if it has none. */
  byte @Nullable [] mergeValue(Family family, byte[] rowKey, byte @Nullable [] storedValue) {
    if (metadata == null) {
      return null;
    }
    if (family == Family.METADATA) {
      return mergeRow(rowKey, storedValue).encodeRow(rowKey);
    }
    if (needsStoredValue(family)) {
      return storedValue;
    }
    if (baseRecord == null || !MetadataRow.hasRecordRow(metadata)) {
      return null;
    }
    return compressedBase ? ZstdFrames.decompressFrame(baseRecord) : baseRecord;
  }

  /** Returns the row of a key that is not removed, or throws {@link DamagedDataException}. */
  MetadataRow mergeRow(byte[] rowKey, byte @Nullable [] storedValue) {
    KeyMetadata next = Objects.requireNonNull(metadata);
    if (patches.isEmpty()) {
      return MetadataRow.createUnpatched(next, baseRecord);
    }
    int nextBaseId = baseId;
    List<byte[]> allPatches = new ArrayList<>(patches.size() + 1);
    if (storedChecksum != null) {
      MetadataRow stored = storedValue == null ? null : MetadataRow.decodeRow(rowKey, storedValue);
      if (stored == null || !MetadataRow.hasRecordRow(stored.metadata())) {
        throw new DamagedDataException("key=%s has a patch but no stored record".formatted(key));
      }
      if (stored.metadata().hash().getChecksum() != storedChecksum) {
        throw new DamagedDataException(
            "key=%s is stored at version=%s, which its patch does not follow"
                .formatted(key, stored.metadata().version()));
      }
      nextBaseId = stored.baseId();
      if (stored.payload().length > 0) {
        allPatches.add(stored.payload());
      }
    }
    allPatches.addAll(patches);
    return new MetadataRow(next, nextBaseId, Patches.composePatches(allPatches));
  }
}
