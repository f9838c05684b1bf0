package io.headwater.storage;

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
 * @param baseId the {@link MetadataRow#baseId} of {@code baseRecord}
 * @param patches lead from {@code baseRecord}, or else from the stored record, to the current one
 * @param hasStoredRow whether the key had a METADATA row before the changes
 * @param hasStoredRecordRow whether it had a RECORDS row
 */
record KeyChange(
    Key key,
    @Nullable KeyMetadata metadata,
    byte @Nullable [] baseRecord,
    int baseId,
    List<byte[]> patches,
    boolean hasStoredRow,
    boolean hasStoredRecordRow) {
  /** Returns whether the merge methods use their stored value. */
  boolean needsStoredRows() {
    return baseRecord == null && !patches.isEmpty();
  }

  /** Returns the key's value in the METADATA or RECORDS family, or null if it has none. */
  byte @Nullable [] mergeValue(Family family, byte[] rowKey, byte @Nullable [] storedValue) {
    if (metadata == null) {
      return null;
    }
    if (family == Family.METADATA) {
      return mergeRow(rowKey, storedValue).encodeRow(rowKey);
    }
    return needsStoredRows() ? storedValue : MetadataRow.hasRecordRow(metadata) ? baseRecord : null;
  }

  /** Returns the row of a key that is not removed, or throws {@link DamagedDataException}. */
  MetadataRow mergeRow(byte[] rowKey, byte @Nullable [] storedValue) {
    KeyMetadata next = Objects.requireNonNull(metadata);
    if (patches.isEmpty()) {
      return MetadataRow.createUnpatched(next, baseRecord);
    }
    int nextBaseId = baseId;
    List<byte[]> allPatches = new ArrayList<>(patches.size() + 1);
    if (needsStoredRows()) {
      MetadataRow stored = storedValue == null ? null : MetadataRow.decodeRow(rowKey, storedValue);
      if (stored == null || !MetadataRow.hasRecordRow(stored.metadata())) {
        throw new DamagedDataException("key=%s has a patch but no stored record".formatted(key));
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
