package io.headwater.storage;

import static io.headwater.storage.TestStores.createKey;
import static io.headwater.storage.TestStores.createRecord;
import static io.headwater.storage.TestStores.waitForFlush;
import static io.headwater.storage.TestStores.writeRecord;
import static io.headwater.storage.TestStores.writeRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksEngineTest {
  @TempDir Path parentDirectory;

  private final CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
  private Path directory;
  private RocksEngine engine;
  private NodeStore nodeStore;
  private PartitionStore store;

  @BeforeEach
  void openStore() {
    directory = parentDirectory.resolve("store");
    engine = RocksEngine.openEngine(directory, MemoryBudget.MIN_BYTES, failure::complete);
    nodeStore = new EngineNodeStore(engine);
    store = nodeStore.openPartition(0);
  }

  @AfterEach
  void closeStore() {
    nodeStore.close();
  }

  @Test
  void closeFlushesAndInvalidatesOpenCursors() {
    writeRecords(store, 10, 300);
    PartitionStore.Exporter exporter = store.openExporter();
    closeStore();
    assertThatThrownBy(exporter::readChunk).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> store.getRecord(createKey(1)))
        .isInstanceOf(IllegalStateException.class);
    exporter.close();
    openStore();
    assertThat(store.getRecord(createKey(9))).isEqualTo(createRecord(9, 300));
  }

  @Test
  void directoryInUseIsNotDamage() {
    assertThatThrownBy(this::openStore)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("LOCK");
  }

  @Test
  void leavesNoCopyOfTheNativeLibrary() throws IOException {
    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(line -> line.contains("librocksdbjni"))
        .isNotEmpty()
        .allMatch(line -> line.endsWith("(deleted)"));
  }

  @Test
  void simultaneousRequestsShareOneFlush() throws InterruptedException {
    CountDownLatch flushed = new CountDownLatch(100);
    List<Runnable> requests = new ArrayList<>();
    for (int partition = 0; partition < 100; partition++) {
      PartitionStore partitionStore = nodeStore.openPartition(partition);
      writeRecord(partitionStore, createKey(1), 1, createRecord(1, 10));
      requests.add(() -> partitionStore.flush(flushed::countDown));
    }
    requests.forEach(Runnable::run);
    assertThat(flushed.await(1, TimeUnit.MINUTES)).isTrue();
    assertThat(listFiles(".sst")).as("one file each for STATE and METADATA").hasSize(2);
  }

  @Test
  void corruptBlockFailsReadsAndOneCompactionButKeepsTheDatabase() throws Exception {
    writeRecords(store, 300, 3000);
    waitForFlush(store);
    closeStore();
    Path table = findLargestTable();
    try (FileChannel channel = FileChannel.open(table, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(64), channel.size() / 2);
    }
    openStore();
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 300; index++) {
                store.getRecord(createKey(index));
              }
            })
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining("checksum");
    assertThat(failure).isNotDone();

    // Overlapping files make RocksDB compact the corrupt one, after which writes fail.
    assertThatThrownBy(
            () -> {
              for (int round = 0; round < 100; round++) {
                for (int index = 1000; index < 1100; index++) {
                  writeRecord(store, createKey(index), index, createRecord(round, 300));
                }
                CompletableFuture<Void> flushed = new CompletableFuture<>();
                store.flush(() -> flushed.complete(null));
                CompletableFuture.anyOf(flushed, failure).get(1, TimeUnit.MINUTES);
              }
            })
        .isInstanceOf(DamagedDataException.class);
    assertThat(failure.get(1, TimeUnit.MINUTES)).isInstanceOf(DamagedDataException.class);
    closeStore();

    openStore();
    assertThat(engine.hasCorruptFile()).isTrue();
    // With compactions, RocksDB stops writes at 36 files in level 0.
    for (int round = 0; round < 40; round++) {
      writeRecord(store, createKey(2000), 2000 + round, createRecord(round, 3000));
      waitForFlush(store);
    }
    assertThat(store.getRecord(createKey(2000))).isEqualTo(createRecord(39, 3000));
    assertThat(store.getRecord(createKey(0))).isEqualTo(createRecord(0, 3000));

    engine.abandonDatabase();
    closeStore();
    verifyQuarantineRecovers();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST", "CURRENT"})
  void missingFileIsDamage(String namePart) throws IOException {
    writeRecords(store, 10, 300);
    closeStore();
    Files.delete(listFiles(namePart).getFirst());
    verifyQuarantineRecovers();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "MANIFEST", "CURRENT"})
  void overwrittenFileIsDamage(String namePart) throws IOException {
    writeRecords(store, 10, 300);
    closeStore();
    Path file = listFiles(namePart).getFirst();
    Files.write(file, createRecord(1, (int) Files.size(file) - 1));
    verifyQuarantineRecovers();
  }

  @Test
  void concurrentReadersSeeNeitherDamageNorStaleRecords() throws Exception {
    int keyCount = 8;
    // The cache is so small that readers keep refilling it while the writer commits.
    try (RecordCache cache = new RecordCache(12 << 10, engine::runInBackground);
        ExecutorService readers = Executors.newFixedThreadPool(2)) {
      PartitionStore shared =
          new EnginePartitionStore(engine, 1, cache, 4, new ReplayLimiter(engine, 0));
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
    assertThat(RocksEngine.quarantineDirectory(directory)).isNotEmptyDirectory();
    openStore();
    assertThat(store.getHeader()).isNull();
    assertThat(store.summarizeLeaves(LeafRange.ALL).keyCount()).isZero();
  }

  private Path findLargestTable() {
    return listFiles(".sst").stream()
        .max(Comparator.comparingLong(file -> file.toFile().length()))
        .orElseThrow();
  }

  private List<Path> listFiles(String namePart) {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().contains(namePart)).toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
