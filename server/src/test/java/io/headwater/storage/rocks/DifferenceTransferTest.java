package io.headwater.storage.rocks;

import static io.headwater.storage.rocks.TestStores.createKey;
import static io.headwater.storage.rocks.TestStores.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Export;
import io.headwater.storage.Exporter;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Updates an outdated RocksDB replica from a current one. */
class DifferenceTransferTest extends StorePairFixture {
  private static final int KEY_COUNT = 13_000;
  private static final int PAYLOAD_BYTES = 1000;
  private static final int TOTAL_BYTES = KEY_COUNT * PAYLOAD_BYTES;
  private static final int LARGE_VALUE_BYTES = (2 << 20) + 1;

  private long sequence = KEY_COUNT;

  /** Changes a twentieth of the keys, and every table, at the source only. */
  @BeforeEach
  void writeStores() {
    for (PartitionStore store : List.of(source, target)) {
      TestStores.writeRecords(store, KEY_COUNT, PAYLOAD_BYTES);
      replaceTableRows(store, (byte) 1);
    }
    for (int index = 0; index < KEY_COUNT; index += 20) {
      writeSource(index, createRecord(-index, PAYLOAD_BYTES));
    }
    writeSource(-1, Records.createRecord(0, 5000, new byte[1], 0, 1));
    writeSource(1, null);
    StoreBatch purge = source.beginBatch();
    purge.changeKey(KeyWrite.createWhole(createKey(2), source.getMetadata(createKey(2)), null));
    purge.commit(TestStores.HEADER);
    replaceTableRows(source, (byte) 2);
  }

  @Test
  void sendsNoUnchangedRecord() {
    assertThat(completeTransfer()).isLessThan(TOTAL_BYTES / 14);
  }

  @Test
  void resumesAfterAnInterruptionAndFurtherWrites() {
    importChunks(beginTransfer().subList(0, 3));
    assertThat(target.getHeader()).isNull();
    for (int index = 0; index < 20; index++) {
      writeSource(index, createRecord(sequence, PAYLOAD_BYTES));
    }

    assertThat(completeTransfer()).isLessThan(TOTAL_BYTES / 50);
  }

  @Test
  void isEmptyAfterARestartBetweenChunks() {
    importChunks(beginTransfer().subList(0, 2));
    restartStores();

    assertThat(target.getKeyCount()).isZero();
    assertThat(completeTransfer()).isGreaterThan(TOTAL_BYTES);
  }

  @Test
  void removesMoreKeysThanOneBatchHolds() {
    StoreBatch purge = source.beginBatch();
    for (int index = 3000; index < KEY_COUNT; index++) {
      purge.changeKey(
          KeyWrite.createWhole(createKey(index), source.getMetadata(createKey(index)), null));
    }
    purge.commit(TestStores.HEADER);

    assertThat(completeTransfer()).isLessThan(TOTAL_BYTES / 50);
  }

  @Test
  void copiesFilesIfMostRecordsHaveChanged() {
    for (int index = 0; index < KEY_COUNT / 2; index++) {
      writeSource(index, createRecord(sequence, PAYLOAD_BYTES));
    }

    assertThat(completeTransfer()).isGreaterThan(TOTAL_BYTES);
  }

  @Test
  void sendsDifferencesOfMostRecordsIfTheyArePreferred() {
    for (int index = 0; index < KEY_COUNT / 2; index++) {
      writeSource(index, createRecord(sequence, PAYLOAD_BYTES));
    }
    Export export = source.openExport().join();

    export.exporter().preferDifferences();

    assertThat(
            TestStores.readChunks(export, target.beginUpdate()).stream()
                .mapToInt(chunk -> chunk.length)
                .sum())
        .isLessThan(TOTAL_BYTES * 2 / 3);
  }

  @Test
  void sendsEachLargeValueAndRowInAnAnnouncedChunk() {
    writeSource(40, createRecord(sequence, LARGE_VALUE_BYTES));
    StoreBatch batch = source.beginBatch();
    batch.putRow(Table.QUEUE, new byte[] {8}, new byte[LARGE_VALUE_BYTES]);
    batch.putRow(Table.QUEUE, new byte[] {9}, new byte[LARGE_VALUE_BYTES]);
    batch.commit(TestStores.HEADER);

    assertThat(countLargeChunks()).isEqualTo(3);
    assertThat(completeTransfer()).isLessThan(3 * LARGE_VALUE_BYTES + TOTAL_BYTES / 14);
  }

  /** No chunk of keys can end before it. */
  @Test
  void sendsALargeValueOfTheFirstKey() {
    List<Key> keys = new ArrayList<>();
    source.scanMetadata(LeafRange.ALL, (key, _) -> !keys.add(key));
    TestStores.writeRecord(source, keys.getFirst(), ++sequence, createRecord(1, LARGE_VALUE_BYTES));

    assertThat(countLargeChunks()).isEqualTo(1);
    assertThat(completeTransfer()).isLessThan(LARGE_VALUE_BYTES + TOTAL_BYTES / 14);
  }

  /** A repair at a sink can add a key below the version of its leaf. */
  @Test
  void receivesWholeLeavesAfterFindingThatItLacksOldKeys() {
    for (int index = 1001; index < KEY_COUNT; index += 1000) {
      TestStores.writeRecord(source, createKey(index), 1, createRecord(1, 10));
    }

    assertThatThrownBy(() -> importChunks(beginTransfer())).hasMessageContaining("lacks");
    assertThatThrownBy(target::finishImport).isInstanceOf(DamagedDataException.class);
    assertThat(completeTransfer()).isLessThan(TOTAL_BYTES / 50);
  }

  @Test
  void copiesFilesAfterFindingTwiceThatItLacksAnOldKey() {
    for (int index : List.of(5000, 6000)) {
      TestStores.writeRecord(source, createKey(index), 1, createRecord(1, 10));

      assertThatThrownBy(() -> importChunks(beginTransfer())).hasMessageContaining("lacks 1 keys");
      assertThatThrownBy(target::finishImport).isInstanceOf(DamagedDataException.class);
    }
    assertThat(completeTransfer()).isGreaterThan(TOTAL_BYTES);
  }

  private static void replaceTableRows(PartitionStore store, byte rowNumber) {
    StoreBatch batch = store.beginBatch();
    for (Table table : EnumSet.complementOf(EnumSet.of(Table.RECENT_CHANGES))) {
      batch.deleteRowsBefore(table, new byte[] {rowNumber});
      batch.putRow(table, new byte[] {rowNumber}, new byte[] {rowNumber, 7});
    }
    batch.commit(new byte[] {rowNumber});
  }

  private static List<String> describeContents(PartitionStore store) {
    List<String> lines = new ArrayList<>();
    lines.add(Arrays.toString(store.getHeader()) + store.summarizeLeaves(LeafRange.ALL).hash());
    lines.add(
        store.getKeyCount() + " " + store.getTombstoneBytes() + store.findExpiredKeys(9000, 9));
    store.scanMetadata(
        LeafRange.ALL,
        (key, metadata) -> lines.add(key + " " + metadata + Arrays.hashCode(store.getRecord(key))));
    store.scanTombstones(Version.ZERO, (key, _) -> lines.add("tombstone " + key));
    for (Table table : Table.values()) {
      store.scanTable(
          table,
          new byte[0],
          (key, value) -> lines.add(table + Arrays.toString(key) + Arrays.hashCode(value)));
    }
    return lines;
  }

  private void writeSource(int index, byte[] record) {
    TestStores.writeRecord(source, createKey(index), ++sequence, record);
  }

  /** Also checks that the exporter announces exactly those. */
  private int countLargeChunks() {
    int largeCount = 0;
    try (Exporter exporter = source.openExport().join().exporter()) {
      exporter.resumeFrom(target.beginUpdate());
      while (true) {
        boolean announced = exporter.isNextChunkLarge();
        byte[] chunk = exporter.readChunk();
        if (chunk == null) {
          return largeCount;
        }
        assertThat(chunk.length > 2 << 20).isEqualTo(announced);
        largeCount += announced ? 1 : 0;
      }
    }
  }

  private List<byte[]> beginTransfer() {
    return TestStores.readChunks(source.openExport().join(), target.beginUpdate());
  }

  /** Returns the transferred bytes, after comparing the stores before and after a restart. */
  private int completeTransfer() {
    List<byte[]> chunks = beginTransfer();
    importChunks(chunks);
    target.finishImport();
    List<String> expected = describeContents(source);
    assertThat(describeContents(target)).isEqualTo(expected);
    restartStores();
    assertThat(describeContents(target)).isEqualTo(expected);
    return chunks.stream().mapToInt(chunk -> chunk.length).sum();
  }
}
