package io.headwater.storage.migration;

import io.headwater.hashtree.TreeSummary;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StateCursor;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.Table;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Copies a partition of store format 1. Its keys have another order and other hash tree leaves, so
 * they pass through ordinary batches.
 */
public record Format1Converter(LegacyPartition source) {
  private static final int BATCH_BYTES = 1 << 20;

  /** Throws {@link DamagedDataException} if {@link #copyRows} would. */
  public void verifyRows() {
    readRows((_, _) -> {});
  }

  /** Writes the partition into the empty {@code store}, or throws {@link DamagedDataException}. */
  public void copyRows(PartitionStore store) {
    var writer =
        new ObjIntConsumer<Consumer<StoreBatch>>() {
          private StoreBatch batch = store.beginBatch();
          private long batchBytes;

          @Override
          public void accept(Consumer<StoreBatch> change, int byteCount) {
            change.accept(batch);
            batchBytes += byteCount;
            if (batchBytes >= BATCH_BYTES) {
              batch.commit(null);
              batch = store.beginBatch();
              batchBytes = 0;
            }
          }
        };
    readRows(writer);
    writer.batch.commit(source.header());
  }

  /** Passes {@code visitor} the change that writes each key or table row, and its size. */
  private void readRows(ObjIntConsumer<Consumer<StoreBatch>> visitor) {
    RecordHash[] actualHash = {RecordHash.ZERO};
    source.scanStates(
        LeafRange.ALL,
        (key, state) -> {
          actualHash[0] = actualHash[0].add(state.metadata().hash());
          visitor.accept(
              batch -> batch.changeKey(KeyWrite.createWhole(key, null, state)),
              new StateCursor.Entry(key, state).getSizeBytes());
        });
    RecordHash expectedHash =
        source.leaves().stream().map(TreeSummary::hash).reduce(RecordHash.ZERO, RecordHash::add);
    if (!actualHash[0].equals(expectedHash)) {
      throw new DamagedDataException(
          "the records of partition=%d sum to %s; expected %s"
              .formatted(source.rowKeys().partition(), actualHash[0], expectedHash));
    }
    for (Table table : List.of(Table.QUEUE, Table.LOST_WRITES, Table.ADOPTED_KEYS)) {
      source.scanSection(
          table.getSection(),
          (key, value) ->
              visitor.accept(batch -> batch.putRow(table, key, value), key.length + value.length));
    }
  }
}
