package io.headwater.storage;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one checkpoint to the engine. Nothing else may write to the partition's rows meanwhile.
 */
final class CheckpointWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointWriter.class);
  private static final int MAX_REBASE_BATCH_BYTES = 256 << 10;

  private record OversizedPatch(Key key, KeyMetadata metadata) {}

  private final Engine engine;
  private final KeyRows keyRows;
  private final List<OversizedPatch> oversizedPatches = new ArrayList<>();
  private List<Mutation> mutations = new ArrayList<>();

  CheckpointWriter(Engine engine, KeyRows keyRows) {
    this.engine = engine;
    this.keyRows = keyRows;
  }

  /** Writes each changed row once, in key order, atomically with {@code stateMutations}. */
  void writeChanges(BufferedChanges changes, List<Mutation> stateMutations) {
    Supplier<@Nullable KeyChange> keyChanges =
        changes.keyLog().iterateChanges(0, changes.endAddress());
    for (KeyChange change = keyChanges.get(); change != null; change = keyChanges.get()) {
      addKeyMutations(change);
    }
    changes.stateRows().addMutations(mutations);
    mutations.addAll(stateMutations);
    writeMutations();
  }

  /**
   * Replaces the base records of the keys whose patches {@link #writeChanges} made too large. That
   * changes no key's state, so it needs no atomicity and can bound its memory.
   */
  void rebaseRecords() {
    long batchBytes = 0;
    for (OversizedPatch patch : oversizedPatches) {
      byte[] record = readIntactRecord(patch);
      if (record != null) {
        byte[] rowKey = RowKeys.encodeKey(patch.key);
        mutations.add(new Mutation.Put(Family.RECORDS, rowKey, record));
        putMetadata(rowKey, MetadataRow.createUnpatched(patch.metadata, record));
        batchBytes += record.length;
      }
      if (batchBytes >= MAX_REBASE_BATCH_BYTES) {
        writeMutations();
        batchBytes = 0;
      }
    }
    writeMutations();
  }

  private void addKeyMutations(KeyChange change) {
    byte[] rowKey = RowKeys.encodeKey(change.key());
    KeyMetadata metadata = change.metadata();
    if (metadata != null) {
      MetadataRow row = mergeRow(change, metadata, rowKey);
      putMetadata(rowKey, row);
      if (MetadataRow.hasRecordRow(metadata)
          && row.payload().length > MetadataRow.getMaxPatchBytes(metadata.recordBytes())) {
        oversizedPatches.add(new OversizedPatch(change.key(), metadata));
      }
    } else if (change.hasStoredRow()) {
      mutations.add(new Mutation.Delete(Family.METADATA, rowKey));
    }
    if (MetadataRow.hasRecordRow(metadata) && change.baseRecord() != null) {
      mutations.add(new Mutation.Put(Family.RECORDS, rowKey, change.baseRecord()));
    } else if (!MetadataRow.hasRecordRow(metadata) && change.hasStoredRecordRow()) {
      mutations.add(new Mutation.Delete(Family.RECORDS, rowKey));
    }
  }

  /**
   * A damaged row stays damaged: without its patch, the record does not match the hash in its new
   * metadata. The next uncached read or scrub reports that, and the checkpoint need not fail.
   */
  private MetadataRow mergeRow(KeyChange change, KeyMetadata metadata, byte[] rowKey) {
    try {
      return change.mergeRow(
          rowKey, change.needsStoredRows() ? engine.getValue(Family.METADATA, rowKey) : null);
    } catch (DamagedDataException exception) {
      logDamage(exception);
      return MetadataRow.createUnpatched(metadata, null);
    }
  }

  private byte @Nullable [] readIntactRecord(OversizedPatch patch) {
    try {
      KeyState state = keyRows.findCachedState(patch.key, patch.metadata);
      state = state != null ? state : keyRows.readState(engine, patch.key);
      return state == null ? null : state.record();
    } catch (DamagedDataException exception) {
      logDamage(exception);
      return null;
    }
  }

  private void putMetadata(byte[] rowKey, MetadataRow row) {
    mutations.add(new Mutation.Put(Family.METADATA, rowKey, row.encodeRow(rowKey)));
  }

  private void writeMutations() {
    if (!mutations.isEmpty()) {
      engine.writeBatch(mutations);
      mutations = new ArrayList<>();
    }
  }

  private static void logDamage(DamagedDataException exception) {
    LOGGER.error("A checkpoint found a damaged row: {}", exception.getMessage());
  }
}
