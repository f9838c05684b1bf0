package io.headwater.partition.read;

import io.headwater.partition.log.PartitionState;
import io.headwater.partition.log.UndoRow;
import io.headwater.partition.repair.Quarantine;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells which reads need a snapshot, because their keys may have {@link UndoRow}s or be in the
 * {@link Quarantine}. It holds the few components of a {@link PartitionState} that decide this, so
 * it rarely changes.
 */
record ReadFilter(long undoGroups, Version firstUnpublishedVersion, long quarantineGroups) {
  /** Passes no read. */
  static final ReadFilter CLOSED = new ReadFilter(SlotGroups.ALL, Version.ZERO, SlotGroups.ALL);

  static ReadFilter createFilter(PartitionState state) {
    return new ReadFilter(
        state.undo().groups(),
        state.undo().firstVersion(),
        state.divergence().getQuarantineGroups());
  }

  /**
   * Returns whether a read of {@code keys}, or a scan if there are none, has seen published states
   * only. Call it after the read: a key's record is published if that of a later time is.
   *
   * @param metadataReader returns the stored metadata of a key, or null if it is absent or unknown
   */
  boolean passesRead(List<Key> keys, Function<Key, @Nullable KeyMetadata> metadataReader) {
    return (undoGroups | quarantineGroups) == SlotGroups.NONE
        || (!keys.isEmpty() && keys.stream().allMatch(key -> passesKey(key, metadataReader)));
  }

  private boolean passesKey(Key key, Function<Key, @Nullable KeyMetadata> metadataReader) {
    if (SlotGroups.containsKey(quarantineGroups, key)) {
      return false;
    }
    if (!SlotGroups.containsKey(undoGroups, key)) {
      return true;
    }
    KeyMetadata stored = metadataReader.apply(key);
    return stored != null && firstUnpublishedVersion.isAfter(stored.version());
  }
}
