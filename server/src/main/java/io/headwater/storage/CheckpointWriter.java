package io.headwater.storage;

import io.headwater.hashtree.TreeSummary;
import io.headwater.record.KeyMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one checkpoint to the engine. Nothing else may write to the partition's rows meanwhile.
 */
final class CheckpointWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointWriter.class);

  private final Engine engine;
  private final Consumer<String> damageListener;
  private final TreeSummary contents;
  private final List<Mutation> mutations = new ArrayList<>();

  CheckpointWriter(Engine engine, Consumer<String> damageListener, TreeSummary contents) {
    this.contents = contents;
    this.engine = engine;
    this.damageListener = damageListener;
  }

  /** Writes each changed row once, in key order, atomically with {@code stateMutations}. */
  void writeChanges(BufferedChanges changes, List<Mutation> stateMutations) {
    Supplier<@Nullable KeyChange> keyChanges =
        changes.keyLog().iterateChanges(0, changes.endAddress());
    for (KeyChange change = keyChanges.get(); change != null; change = keyChanges.get()) {
      addKeyMutations(change);
    }
    changes.stateRows().addMutations(mutations);
    mutations.addAll(
        new RecentChangeRows(new BufferedView(changes, engine))
            .createMutations(changes.changedKeys(), contents));
    mutations.addAll(stateMutations);
    engine.writeBatch(mutations);
  }

  private void addKeyMutations(KeyChange change) {
    byte[] rowKey = RowKeys.encodeKey(change.key());
    KeyMetadata metadata = change.metadata();
    if (metadata != null) {
      byte[] row = mergeRow(change, metadata, rowKey).encodeRow(rowKey);
      mutations.add(new Mutation.Put(Family.METADATA, rowKey, row));
    } else if (change.hasStoredRow()) {
      mutations.add(new Mutation.Delete(Family.METADATA, rowKey));
    }
    if (MetadataRow.hasRecordRow(metadata) && change.baseRecord() != null) {
      mutations.add(
          new Mutation.Put(Family.RECORDS, rowKey, change.baseRecord(), change.compressedBase()));
    } else if (!MetadataRow.hasRecordRow(metadata) && change.hasStoredRecordRow()) {
      mutations.add(new Mutation.Delete(Family.RECORDS, rowKey));
    }
  }

  /**
   * A damaged row stays damaged: without its patch, the record does not match the hash in its new
   * metadata. So no read returns it, and the checkpoint need not fail. A read error fails the
   * checkpoint, because the row may be intact.
   */
  private MetadataRow mergeRow(KeyChange change, KeyMetadata metadata, byte[] rowKey) {
    try {
      return change.mergeRow(
          rowKey, change.needsStoredRow() ? engine.getValue(Family.METADATA, rowKey) : null);
    } catch (DamagedDataException exception) {
      if (exception.isReadError()) {
        throw exception;
      }
      LOGGER.error("A checkpoint found a damaged row: {}", exception.getMessage());
      damageListener.accept(String.valueOf(exception.getMessage()));
      return MetadataRow.createUnpatched(metadata, null);
    }
  }
}
