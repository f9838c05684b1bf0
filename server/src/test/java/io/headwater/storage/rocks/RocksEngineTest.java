package io.headwater.storage.rocks;

import static io.headwater.storage.rocks.TestStores.createKey;
import static io.headwater.storage.rocks.TestStores.createRecord;
import static io.headwater.storage.rocks.TestStores.waitForFlush;
import static io.headwater.storage.rocks.TestStores.writeRecord;
import static io.headwater.storage.rocks.TestStores.writeRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.awaitility.Awaitility.await;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.runtime.DescriptorBudget;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Engine;
import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.Family;
import io.headwater.storage.Mutation;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.Scrubber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksEngineTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path parentDirectory;

  private Path directory;
  private RocksEngineProvider engines;
  private NodeStore nodeStore;
  private PartitionStore store;

  @BeforeEach
  void openStore() {
    directory = parentDirectory.resolve("store");
    engines = TestStores.openEngines(directory);
    nodeStore = new EngineNodeStore(engines);
    store = nodeStore.openPartition(0);
  }

  @AfterEach
  void closeStore() {
    nodeStore.close();
  }

  @Test
  void closeFlushesAndInvalidatesOpenCursors() throws Exception {
    writeRecords(store, 1, 300);
    waitForFlush(store);
    writeRecords(store, 10, 300);
    waitForFlush(store);
    PartitionSnapshot snapshot = store.openSnapshot();
    writeRecords(store, 20, 300);
    closeStore();
    assertThatThrownBy(() -> snapshot.getRecord(createKey(1)))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> store.getRecord(createKey(1)))
        .isInstanceOf(IllegalStateException.class);
    snapshot.close();
    openStore();
    assertThat(store.getRecord(createKey(19))).isEqualTo(createRecord(19, 300));
  }

  @Test
  void refusesUnknownFormatVersion() throws Exception {
    writeRecords(store, 1, 300);
    waitForFlush(store);
    RocksDatabase database = TestStores.getDatabase(engines, 0);
    database.getNativeDatabase().put(RocksRedoLog.FORMAT_KEY, new byte[] {99});
    database.flushMemtables();
    closeStore();
    assertThatThrownBy(this::openStore)
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("format version 99");
  }

  @Test
  void directoryInUseIsNotDamage() throws Exception {
    writeRecords(store, 1, 300);
    waitForFlush(store);
    assertThatThrownBy(this::openStore)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("LOCK");
  }

  /** As with an exceeded quota, RocksDB treats the failure as fatal. */
  @Test
  void recoversFromAFailedFlushWithoutLosingAWriteOrASnapshot() throws Exception {
    writeRecords(store, 10, 300);
    waitForFlush(store);
    Path generation = TestStores.getDatabase(engines, 0).getDirectory();
    List<Path> futureTables =
        IntStream.range(0, 50)
            .mapToObj(number -> generation.resolve("%06d.sst".formatted(number)))
            .filter(Files::notExists)
            .toList();
    for (Path table : futureTables) {
      Files.createDirectory(table);
    }
    try (PartitionSnapshot snapshot = store.openSnapshot()) {
      writeRecords(store, 20, 400);
      CompletableFuture<Boolean> flushed = new CompletableFuture<>();
      store.flush(() -> flushed.complete(true));
      await().atMost(TIMEOUT).until(() -> nodeStore.getStatus().writeFailure() != null);
      assertThat(nodeStore.getStatus().diskFull()).isFalse();
      assertThat(flushed).isNotDone();
      assertThat(store.getRecord(createKey(19))).isEqualTo(createRecord(19, 400));

      for (Path table : futureTables) {
        Files.delete(table);
      }
      await()
          .atMost(TIMEOUT)
          .until(() -> flushed.isDone() && nodeStore.getStatus().writeFailure() == null);
      assertThat(snapshot.getRecord(createKey(9))).isEqualTo(createRecord(9, 300));
    }
    TestStores.copyDurableFiles(engines, 0, parentDirectory.resolve("copy"));
    try (NodeStore copy =
        new EngineNodeStore(TestStores.openEngines(parentDirectory.resolve("copy")))) {
      assertThat(copy.openPartition(0).getRecord(createKey(19))).isEqualTo(createRecord(19, 400));
    }
  }

  @Test
  void readErrorIsDamageUnderAnyLocale() {
    assertThat(
            RocksErrors.translateException(
                directory,
                new RocksDBException(
                    "While pread offset 9 len 8: /1/000008.sst: Eingabe-/Ausgabefehler")))
        .isInstanceOf(DamagedDataException.class);
    assertThat(
            RocksErrors.translateException(
                directory,
                new RocksDBException(
                    "While appending to file: /1/000008.sst: Eingabe-/Ausgabefehler")))
        .isInstanceOf(UncheckedIOException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "000008.sst, While open a file for random read",
    "000008.sst, while stat a file for size",
    "MANIFEST-000005, while stat a file for size",
    "000008.sst, while fstat a file for size with fd 9",
    "000008.sst, While fstat with fd 9",
    "MANIFEST-000005, While fseek to skip 8 bytes",
    "CURRENT, While opening a file for sequentially reading"
  })
  void deviceErrorAtOpenIsDamageButALackOfDescriptorsIsNot(String fileName, String context)
      throws IOException {
    Path file = Files.createFile(directory.resolve(fileName));
    String prefix = context + ": " + file + ": ";
    // Reading an unmapped address yields EIO, whose text depends on the locale.
    String deviceError =
        catchIOException(() -> Files.readAllBytes(Path.of("/proc/self/mem"))).getMessage();
    assertThat(
            RocksErrors.translateException(directory, new RocksDBException(prefix + deviceError)))
        .isInstanceOf(DamagedDataException.class);
    assertThat(
            RocksErrors.translateException(
                directory, new RocksDBException(prefix + "Too many open files")))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void damagedHeaderStoreIsRewrittenAndCompletesItsFlushes() throws Exception {
    store.beginBatch().commit(new byte[] {1});
    waitForFlush(store);
    for (Path table : TestStores.listFiles(directory, ".sst")) {
      Files.write(table, new byte[(int) Files.size(table)]);
    }
    // After enough flushes, a compaction finds the damage.
    CompletableFuture<Boolean> flushed = CompletableFuture.completedFuture(true);
    for (int round = 0; store.getDamage() == null; round++) {
      assertThat(round).isLessThan(2000);
      store.beginBatch().commit(new byte[] {2});
      var roundFlushed = new CompletableFuture<Boolean>();
      store.flush(() -> roundFlushed.complete(true));
      await()
          .pollInterval(Duration.ofMillis(5))
          .atMost(TIMEOUT)
          .until(() -> roundFlushed.isDone() || store.getDamage() != null);
      flushed = roundFlushed;
    }
    store.beginBatch().commit(new byte[] {3});

    store.replaceWithHeader();

    await().atMost(TIMEOUT).until(flushed::isDone);
    assertThat(store.getDamage()).isNull();
    assertThat(store.getHeader()).containsExactly(3);
    TestStores.copyDurableFiles(engines, 0, parentDirectory.resolve("copy"));
    try (NodeStore copy =
        new EngineNodeStore(TestStores.openEngines(parentDirectory.resolve("copy")))) {
      assertThat(copy.openPartition(0).getHeader()).containsExactly(3);
    }
    store.beginBatch().commit(new byte[] {4});
    waitForFlush(store);
  }

  @Test
  void databasesBeyondTheExpectedNumberShareTheSameDescriptors() throws Exception {
    closeStore();
    var lowLimit =
        new RocksOptions.Adjuster() {
          @Override
          public DescriptorBudget getDescriptorBudget() {
            return new DescriptorBudget(600);
          }
        };
    engines = new RocksEngineProvider(TestStores.createConfig(directory, false), lowLimit);
    nodeStore = new EngineNodeStore(engines);
    assertThat(nodeStore.getStatus().maxReplicaCount()).isEqualTo(15);
    for (int partition = 0; partition < 10; partition++) {
      writeRecords(nodeStore.openPartition(partition), 1, 10);
      waitForFlush(nodeStore.openPartition(partition));
    }

    for (int partition = 0; partition < 10; partition++) {
      RocksDB database = TestStores.getDatabase(engines, partition).getNativeDatabase();
      await().atMost(TIMEOUT).until(() -> database.getDBOptions().maxOpenFiles() == 30);
    }
  }

  @Test
  void leavesNoCopyOfTheNativeLibrary() throws IOException {
    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(line -> line.contains("librocksdbjni"))
        .isNotEmpty()
        .allMatch(line -> line.endsWith("(deleted)"));
  }

  @Test
  void snapshotRetainsNoDataOfAnotherPartition() throws Exception {
    PartitionStore idleStore = nodeStore.openPartition(1);
    List<PartitionSnapshot> snapshots = new ArrayList<>();
    for (int round = 1; round <= 8; round++) {
      writeRecord(idleStore, createKey(0), round, createRecord(round, 10));
      writeRecords(store, 100, 10_000);
      waitForFlush(store);
      waitForFlush(idleStore);
      snapshots.add(idleStore.openSnapshot());
    }
    RocksDatabase database = TestStores.getDatabase(engines, 0);
    engines.openEngine(0).requestCompaction(Long.MAX_VALUE);
    await().atMost(TIMEOUT).until(() -> database.getFileBytes() < 2 << 20);
    snapshots.forEach(PartitionSnapshot::close);
  }

  @Test
  void clearIsDurableAndDeletesTheFilesAfterTheLastSnapshot() throws Exception {
    writeRecords(store, 10, 300);
    waitForFlush(store);
    Path generation = TestStores.getDatabase(engines, 0).getDirectory();
    try (PartitionSnapshot snapshot = store.openSnapshot()) {
      store.clear();
      ((RocksEngine) engines.openEngine(0)).deleteObsoleteDatabases();
      assertThat(RocksFiles.containsDatabase(generation)).isFalse();
      assertThat(store.getRecord(createKey(1))).isNull();
      assertThat(snapshot.getRecord(createKey(1))).isEqualTo(createRecord(1, 300));
    }
    await().atMost(TIMEOUT).until(() -> Files.notExists(generation));
  }

  @Test
  void replacementDoesNotReuseThePathOfADeletedGeneration() throws Exception {
    writeRecords(store, 1, 300);
    waitForFlush(store);
    Path generation = TestStores.getDatabase(engines, 0).getDirectory();
    store.clear();
    await().atMost(TIMEOUT).until(() -> Files.notExists(generation));
    writeRecords(store, 1, 300);
    waitForFlush(store);
    assertThat(generation).doesNotExist();
  }

  @Test
  void scrubFindsACorruptBlockThatNoReadHasTouched() throws Exception {
    writeRecords(store, 300, 3000);
    closeStore();
    TestStores.corruptLargestFile(directory);
    openStore();
    assertThat(store.getDamage()).isNull();
    var outcome = new CompletableFuture<String>();
    Scrubber.startPass(
        store,
        0,
        task -> {
          var _ = task.getAsLong();
        },
        new Scrubber.Listener() {
          @Override
          public void onProgress(int nextLeaf, long keyCount) {}

          @Override
          public void onDamageFound(String cause) {
            outcome.complete(cause);
          }

          @Override
          public void onFinished() {
            outcome.complete("finished");
          }
        });
    assertThat(outcome.getNow("running")).contains("checksum");
  }

  @Test
  void corruptBlockFailsReadsAndOneCompactionButKeepsTheDatabase() throws Exception {
    writeRecords(store, 300, 3000);
    waitForFlush(store);
    closeStore();
    TestStores.corruptLargestFile(directory);
    openStore();
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 300; index++) {
                store.getRecord(createKey(index));
              }
            })
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining("checksum");
    assertThat(store.getDamage()).contains("checksum");

    closeStore();
    openStore();
    assertThat(store.getDamage()).isNull();
    // Overlapping files make RocksDB compact the corrupt one. With compactions, it would then stop
    // writes at 56 files in level 0.
    Engine engine = engines.openEngine(0);
    List<byte[]> rowKeys = List.of(new byte[1], new byte[] {1});
    byte[] value = {};
    for (int round = 0, damagedRoundCount = 0; damagedRoundCount < 60; round++) {
      assertThat(round).isLessThan(2000);
      value = createRecord(round, 30_000);
      for (byte[] rowKey : rowKeys) {
        engine.writeBatch(List.of(new Mutation.Put(Family.RECORDS, rowKey, value)));
      }
      TestStores.waitForFlush(engine::flush);
      damagedRoundCount += store.getDamage() == null ? 0 : 1;
    }
    assertThat(engine.getValue(Family.RECORDS, rowKeys.getLast())).isEqualTo(value);
    assertThat(store.getRecord(createKey(0))).isEqualTo(createRecord(0, 3000));
    await().atMost(TIMEOUT).until(() -> nodeStore.getStatus().corruptFile());

    store.clear();
    await().atMost(TIMEOUT).until(() -> !nodeStore.getStatus().corruptFile());
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST", "CURRENT"})
  void missingFileIsDamage(String namePart) throws IOException {
    writeRecords(nodeStore.openPartition(1), 10, 300);
    writeRecords(store, 10, 300);
    closeStore();
    Files.delete(TestStores.listFiles(directory.resolve("0"), namePart).getFirst());
    verifyQuarantineRecovers();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST", "CURRENT"})
  void overwrittenFileIsDamage(String namePart) throws IOException {
    writeRecords(nodeStore.openPartition(1), 10, 300);
    writeRecords(store, 10, 300);
    closeStore();
    Path file = TestStores.listFiles(directory.resolve("0"), namePart).getFirst();
    Files.write(file, createRecord(1, (int) Files.size(file) - 1));
    verifyQuarantineRecovers();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST"})
  void reopensTheFilesThatItSetAsideOnceTheyAreReadable(String namePart) throws Exception {
    writeRecords(nodeStore.openPartition(1), 10, 300);
    writeRecords(store, 10, 300);
    closeStore();
    Path file = TestStores.listFiles(directory.resolve("0"), namePart).getFirst();
    byte[] content = Files.readAllBytes(file);
    Files.write(file, createRecord(1, content.length - 1));
    verifyQuarantineRecovers();
    store = nodeStore.openPartition(0);
    store.reopenFiles();
    assertThat(store.getHeader()).isNull();

    Files.write(directory.resolve("0/damaged").resolve(file.getFileName()), content);
    store.reopenFiles();

    assertThat(store.getKeyCount()).isEqualTo(10);
    assertThat(store.getRecord(createKey(9))).isEqualTo(createRecord(9, 300));
    writeRecords(store, 11, 300);
    waitForFlush(store);
    assertThat(directory.resolve("0/damaged")).doesNotExist();
  }

  @Test
  void unreadableManifestIsDamage() throws IOException {
    Path source = Files.createDirectory(parentDirectory.resolve("source"));
    Files.writeString(source.resolve("CURRENT"), "MANIFEST-000005\n");
    // Reading an unmapped address yields EIO.
    Files.createSymbolicLink(source.resolve("MANIFEST-000005"), Path.of("/proc/self/mem"));
    assertThatThrownBy(() -> RocksFiles.linkDatabase(source, parentDirectory.resolve("target")))
        .isInstanceOfSatisfying(
            DamagedDataException.class, damage -> assertThat(damage.isReadError()).isTrue());
  }

  @Test
  void concurrentReadersSeeNeitherDamageNorStaleRecords() throws Exception {
    int keyCount = 8;
    // The cache is so small that readers keep refilling it during commits and checkpoints.
    closeStore();
    try (NodeStore smallCacheStore =
            new EngineNodeStore(TestStores.openEngines(directory), 12 << 10, 64 << 10);
        ExecutorService readers = Executors.newFixedThreadPool(2)) {
      PartitionStore shared = smallCacheStore.openPartition(1);
      AtomicLongArray committedSequences = new AtomicLongArray(keyCount);
      AtomicBoolean finished = new AtomicBoolean();
      Runnable reader =
          () -> {
            for (int index = 0; !finished.get(); index = (index + 1) % keyCount) {
              long minSequence = committedSequences.get(index);
              KeyState state = shared.getState(createKey(index));
              long sequence = state == null ? 0 : new ByteReader(state.record(), 1, 8).readLong();
              assertThat(sequence).isGreaterThanOrEqualTo(minSequence);
            }
          };
      List<Future<?>> results = List.of(readers.submit(reader), readers.submit(reader));
      try {
        for (int sequence = 1; sequence <= 40_000; sequence++) {
          // A key's base record changes at every fourth of its writes.
          byte[] record = createRecord(sequence / (4 * keyCount), 2000);
          System.arraycopy(new ByteWriter(8).writeLong(sequence).getBuffer(), 0, record, 1, 8);
          Key key = createKey(sequence % keyCount);
          writeRecord(shared, key, sequence, record);
          committedSequences.set(sequence % keyCount, sequence);
        }
      } finally {
        finished.set(true);
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
  }

  private void verifyQuarantineRecovers() {
    assertThatThrownBy(this::openStore).isInstanceOf(DamagedDataException.class);
    nodeStore =
        RocksEngineProvider.openStore(
            TestStores.createConfig(directory, true), new TestStores.Host(1, true));
    assertThat(directory.resolve("0/damaged")).isNotEmptyDirectory();
    assertThat(nodeStore.openPartition(0).getHeader()).isNull();
    assertThat(nodeStore.openPartition(0).getKeyCount()).isZero();
    assertThat(nodeStore.openPartition(1).getKeyCount()).isEqualTo(10);
  }
}
