package io.headwater.storage.rocks;

import static io.headwater.storage.rocks.TestStores.createKey;
import static io.headwater.storage.rocks.TestStores.waitForFlush;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.headwater.record.Version;
import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.Exporter;
import io.headwater.storage.Family;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.Table;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;

class CompactionTest {
  private static final int KEY_COUNT = 1000;
  private static final int PAYLOAD_BYTES = 3000;

  /** The spare bytes of a full disk. */
  private static final long FULL = -1;

  @Test
  void freesTheSpaceOfAMassDeletionOnceNoSnapshotNeedsIt(@TempDir Path directory) throws Exception {
    RocksEngineProvider engines = TestStores.openEngines(directory);
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      PartitionStore store = nodeStore.openPartition(0);
      TestStores.writeRecords(store, KEY_COUNT, PAYLOAD_BYTES);
      waitForFlush(store);
      try (PartitionSnapshot _ = store.openSnapshot()) {
        for (int index = 1; index < KEY_COUNT; index++) {
          TestStores.writeRecord(store, createKey(index), KEY_COUNT + index, null);
        }
        waitForFlush(store);
        // A merge could not drop these deletions, so it would be due again at once.
        assertThat(measureBacklog(engines).debtBytes()).isZero();
        assertThat(TestStores.listTableFiles(TestStores.getDatabase(engines, 0), Family.RECORDS))
            .anyMatch(file -> file.deletionCount() == KEY_COUNT - 1);
      }
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  engines.getPropertySum("rocksdb.live-sst-files-size")
                      < KEY_COUNT * PAYLOAD_BYTES / 10);
      assertThat(store.getRecord(createKey(0)))
          .isEqualTo(TestStores.createRecord(0, PAYLOAD_BYTES));
    }
  }

  @Test
  void reclaimsTheSpaceOfOneUnflushedDeleteAfterItsSnapshotIsClosed(@TempDir Path directory)
      throws Exception {
    int largePayloadBytes = 2 << 20;
    RocksEngineProvider engines = openEngines(directory, () -> largePayloadBytes / 2);
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      PartitionStore store = nodeStore.openPartition(0);
      TestStores.writeRecords(store, 1000, 100);
      TestStores.writeRecord(
          store, createKey(0), 1001, TestStores.createRecord(0, largePayloadBytes));
      waitForFlush(store);
      nodeStore.reclaimSpace(FULL, 0);
      waitForFlush(store);
      try (PartitionSnapshot _ = store.openSnapshot()) {
        TestStores.writeRecord(store, createKey(0), 1002, null);
        nodeStore.reclaimSpace(FULL, 0);
        waitForFlush(store);
        var _ = measureBacklog(engines);
      }

      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> engines.getPropertySum("rocksdb.live-sst-files-size") < largePayloadBytes / 2);
      assertThat(store.getKeyCount()).isEqualTo(999);
    }
  }

  @Test
  void reclaimsTheSpaceOfAPartitionThatIsLargerThanTheFreeSpace(@TempDir Path directory)
      throws Exception {
    int liveBytes = KEY_COUNT * PAYLOAD_BYTES;
    var freeBytes = new AtomicLong(Long.MAX_VALUE);
    var lastFreeBytes = new AtomicLong();
    var smallLevel0 =
        new RocksOptions.Adjuster() {
          @Override
          public long readFreeBytes(Path path) {
            return lastFreeBytes.updateAndGet(_ -> freeBytes.get());
          }

          @Override
          public CompactionPolicy adjustPolicy(Family family, CompactionPolicy policy) {
            return new CompactionPolicy(12, 6, liveBytes / 16, 0.5, 1);
          }
        };
    var engines = new RocksEngineProvider(TestStores.createConfig(directory, false), smallLevel0);
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      PartitionStore store = nodeStore.openPartition(0);
      TestStores.writeRecords(store, KEY_COUNT, PAYLOAD_BYTES);
      waitForFlush(store);
      await().atMost(Duration.ofMinutes(1)).until(() -> measureBacklog(engines).debtBytes() == 0);
      for (int index = 0; index < KEY_COUNT / 5; index++) {
        TestStores.writeRecord(store, createKey(index), KEY_COUNT + index + 1, null);
      }

      freeBytes.set(liveBytes / 3);
      await().atMost(Duration.ofMinutes(1)).until(() -> lastFreeBytes.get() == liveBytes / 3);
      nodeStore.reclaimSpace(FULL, 0);

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> engines.getPropertySum("rocksdb.live-sst-files-size") < liveBytes * 0.9);
      assertThat(store.getKeyCount()).isEqualTo(KEY_COUNT * 4 / 5);
    }
  }

  @Test
  void jobWaitsUntilTheDiskHasSpaceForItsOutput(@TempDir Path directory) throws Exception {
    int liveBytes = KEY_COUNT * PAYLOAD_BYTES;
    var freeBytes = new AtomicLong(liveBytes / 2);
    var sampleCount = new AtomicLong();
    RocksEngineProvider engines =
        openEngines(
            directory,
            () -> {
              sampleCount.incrementAndGet();
              return freeBytes.get();
            });
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      overwriteRecords(nodeStore.openPartition(0), 4);
      long startSampleCount = sampleCount.get();
      await().atMost(Duration.ofMinutes(1)).until(() -> sampleCount.get() > startSampleCount + 3);
      assertThat(measureBacklog(engines).debtBytes()).isGreaterThan(4L * liveBytes);

      freeBytes.set(10L * liveBytes);

      waitForFileBytesBelow(engines, 2L * liveBytes);
    }
  }

  @Test
  void reclaimsOverwrittenRowsBesideASnapshotBeforeTheDiskIsFull(@TempDir Path directory)
      throws Exception {
    int liveBytes = KEY_COUNT * PAYLOAD_BYTES;
    RocksEngineProvider engines = TestStores.openEngines(directory);
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      PartitionStore store = nodeStore.openPartition(0);
      TestStores.writeRecords(store, 1, 1);
      waitForFlush(store);
      nodeStore.reclaimSpace(liveBytes, 2L * liveBytes);
      try (PartitionSnapshot _ = store.openSnapshot()) {
        overwriteRecords(store, 2);

        nodeStore.reclaimSpace(liveBytes, 2L * liveBytes);

        waitForFileBytesBelow(engines, 3L * liveBytes / 2);
      }
    }
  }

  @Test
  void reclaimsTheTrimmedRowsOfTheQueue(@TempDir Path directory) throws Exception {
    int queueBytes = KEY_COUNT * PAYLOAD_BYTES;
    RocksEngineProvider engines = TestStores.openEngines(directory);
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      PartitionStore store = nodeStore.openPartition(0);
      StoreBatch batch = store.beginBatch();
      for (int index = 0; index < KEY_COUNT; index++) {
        byte[] row = TestStores.createRecord(index, PAYLOAD_BYTES);
        batch.putRow(Table.QUEUE, new Version(1, index).encodeSortable(), row);
      }
      batch.commit(TestStores.HEADER);
      waitForFlush(store);
      batch = store.beginBatch();
      batch.deleteRowsBefore(Table.QUEUE, new Version(1, KEY_COUNT - 10).encodeSortable());
      batch.commit(TestStores.HEADER);

      nodeStore.reclaimSpace(queueBytes, 0);

      waitForFileBytesBelow(engines, queueBytes / 10);
      List<byte[]> keptRows = new ArrayList<>();
      store.scanTable(Table.QUEUE, new byte[0], (_, row) -> keptRows.add(row));
      assertThat(keptRows).hasSize(10);
    }
  }

  @Test
  void endsAnExportThatKeepsReplacedFilesOnAFullDisk(@TempDir Path directory) throws Exception {
    RocksEngineProvider engines = TestStores.openEngines(directory);
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      PartitionStore store = nodeStore.openPartition(0);
      TestStores.writeRecords(store, 24, 1 << 20);
      try (Exporter exporter = store.openExport().get().exporter()) {
        for (int index = 0; index < 24; index++) {
          TestStores.writeRecord(store, createKey(index), 100 + index, null);
        }
        nodeStore.reclaimSpace(FULL, 0);
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> engines.openEngine(0).getFileBytes() < 1 << 20);

        assertThatThrownBy(exporter::readChunk).hasMessageContaining("nearly full");
      }
      try (Exporter exporter = store.openExport().get().exporter()) {
        nodeStore.reclaimSpace(FULL, 0);
        assertThat(exporter.readChunk()).isNotNull();
      }
    }
  }

  private static RocksEngineProvider openEngines(Path directory, LongSupplier freeBytes) {
    return new RocksEngineProvider(
        TestStores.createConfig(directory, false),
        new RocksOptions.Adjuster() {
          @Override
          public long readFreeBytes(Path path) {
            return freeBytes.getAsLong();
          }
        });
  }

  private static void overwriteRecords(PartitionStore store, int roundCount) throws Exception {
    for (int sequence = 2; sequence < 2 + roundCount * KEY_COUNT; sequence++) {
      byte[] record = TestStores.createRecord(sequence, PAYLOAD_BYTES);
      TestStores.writeRecord(store, createKey(sequence % KEY_COUNT), sequence, record);
      if (sequence % KEY_COUNT == 1) {
        waitForFlush(store);
      }
    }
  }

  private static void waitForFileBytesBelow(RocksEngineProvider engines, long byteCount) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> engines.getPropertySum("rocksdb.live-sst-files-size") < byteCount);
  }

  @Test
  void searchForDeletionsReadsNoFile(@TempDir Path directory) throws Exception {
    var fewDescriptors =
        new RocksOptions.Adjuster() {
          @Override
          public int getMaxJobCount(int coreCount) {
            return 0;
          }

          @Override
          public void adjustDatabase(DBOptions options) {
            options.setMaxOpenFiles(20);
          }

          @Override
          public void adjustFamily(
              Family family, ColumnFamilyOptions options, BlockBasedTableConfig table) {
            options.setDisableAutoCompactions(true);
          }
        };
    var engines =
        new RocksEngineProvider(TestStores.createConfig(directory, false), fewDescriptors);
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      PartitionStore store = nodeStore.openPartition(0);
      for (int index = 0; index < 30; index++) {
        TestStores.writeRecord(store, createKey(index), index + 1, TestStores.createRecord(0, 500));
        waitForFlush(store);
      }
      RocksDatabase database = TestStores.getDatabase(engines, 0);
      // Most files are closed, so a read of their properties would fail.
      for (Path file : TestStores.listFiles(directory, ".sst")) {
        Files.delete(file);
      }

      assertThat(TestStores.listTableFiles(database, Family.RECORDS)).hasSize(30);
      assertThatNoException().isThrownBy(() -> measureBacklog(engines));
    }
  }

  @Test
  void writeRateFollowsAWriterThatUsesOnlyMostOfIt() {
    long rate = RocksWriteRate.MIN_BYTES_PER_SECOND;
    for (int step = 0; step < 10; step++) {
      rate = RocksWriteRate.computeNextRate(rate, 0.8 * rate);
    }
    assertThat(rate).isGreaterThan(256L << 20);
    for (int step = 0; step < 10; step++) {
      rate = RocksWriteRate.computeNextRate(rate, 0);
    }
    assertThat(rate).isEqualTo(RocksWriteRate.MIN_BYTES_PER_SECOND);
  }

  private static CompactionBacklog measureBacklog(RocksEngineProvider engines) {
    return TestStores.getDatabase(engines, 0).getCompactor().measureBacklog();
  }
}
