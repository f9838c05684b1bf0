package io.headwater.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.headwater.storage.Engine;
import io.headwater.storage.EngineView;
import io.headwater.storage.Export;
import io.headwater.storage.Family;
import io.headwater.storage.Importer;
import io.headwater.storage.MemoryBudget;
import io.headwater.storage.Mutation;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Compares RocksDB with a map while four threads compact it with small thresholds. The system
 * property {@code seedCount} runs more seeds.
 */
class TieredCompactionModelTest {
  private record OpenSnapshot(Engine.Snapshot view, Map<Integer, Integer> expectedRows) {}

  private static final List<Family> FAMILIES = List.of(Family.METADATA, Family.RECORDS);
  private static final int GROUP_COUNT = 6;
  private static final int KEYS_PER_GROUP = 300;
  private static final int FLUSH_COUNT = 150;
  private static final int CORE_COUNT = 8;

  @TempDir Path directory;

  /** The version of each key, in both families. */
  private final TreeMap<Integer, Integer> expectedRows = new TreeMap<>();

  private final List<OpenSnapshot> snapshots = new ArrayList<>();
  private CompactionPolicy policy;
  private Path storeDirectory;
  private RocksEngineProvider engines;
  private Engine engine;
  private int version;

  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("seedCount", 4));
  }

  @AfterEach
  void closeEngines() {
    engines.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void neverLosesOrResurrectsARow(long seed) throws Exception {
    var random = new Random(seed);
    // Every fourth seed has a small family, which stays in level 0.
    long level0ByteLimit = seed % 4 == 3 ? 1 << 20 : random.nextInt(4 << 10, 32 << 10);
    policy =
        new CompactionPolicy(
            random.nextInt(2, 6), random.nextInt(2, 7), level0ByteLimit, 0.5, seed);
    openEngines(directory.resolve("store"));
    if (seed % 4 == 1) {
      ingestOneFilePerFamily();
    }
    boolean hadGroupFiles = false;
    for (int flush = 0; flush < FLUSH_COUNT; flush++) {
      writeRows(random, flush % 50 >= 40 ? 0.95 : 0.2);
      TestStores.waitForFlush(engine::flush);
      hadGroupFiles |= listFiles(Family.RECORDS).stream().anyMatch(file -> file.level() > 0);
      switch (random.nextInt(30)) {
        case 0 -> reopenEngines(storeDirectory);
        case 1 -> crashEngines(directory.resolve("store" + flush));
        case 2 -> transferFiles();
        case 10 -> restoreFiles(flush);
        case 3 -> engine.requestCompaction(Long.MAX_VALUE);
        case 4, 5, 6 ->
            snapshots.add(new OpenSnapshot(engine.openSnapshot(), new TreeMap<>(expectedRows)));
        case 7, 8, 9 -> closeSnapshots();
        default -> {}
      }
      verifyRows(engine, expectedRows);
      assertThat(((RocksEngine) engine).getFailure()).isNull();
      assertThat(getDatabase().getCompactor().getFailure()).isNull();
    }
    closeSnapshots();
    engine.requestCompaction(Long.MAX_VALUE);

    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> FAMILIES.stream().allMatch(this::hasOnlyLiveRows));
    verifyRows(engine, expectedRows);
    assertThat(hadGroupFiles).isEqualTo(seed % 4 != 3);
    assertThat(listFiles(Family.RECORDS))
        .allMatch(file -> file.level() == 0 || file.firstGroup() == file.lastGroup());
  }

  private boolean hasOnlyLiveRows(Family family) {
    return listFiles(family).stream().mapToLong(TableFile::entryCount).sum() == expectedRows.size();
  }

  private void writeRows(Random random, double deletionShare) {
    // Some flushes miss some slot groups, which then stay in their levels.
    int keyLimit = random.nextInt(1, 2 * GROUP_COUNT) * KEYS_PER_GROUP;
    List<Mutation> mutations = new ArrayList<>();
    for (int rowCount = random.nextInt(1, 400); rowCount > 0; rowCount--) {
      int key = random.nextInt(Math.min(keyLimit, GROUP_COUNT * KEYS_PER_GROUP));
      if (random.nextDouble() < deletionShare) {
        expectedRows.remove(key);
        FAMILIES.forEach(family -> mutations.add(new Mutation.Delete(family, encodeKey(key))));
      } else {
        expectedRows.put(key, ++version);
        FAMILIES.forEach(
            family ->
                mutations.add(new Mutation.Put(family, encodeKey(key), encodeValue(version))));
      }
    }
    engine.writeBatch(mutations);
  }

  /** The file spans all slot groups. */
  private void ingestOneFilePerFamily() throws RocksDBException {
    engine.writeBatch(List.of(new Mutation.Put(Family.STATE, new byte[] {100}, new byte[1])));
    for (Family family : FAMILIES) {
      String path = directory.resolve(family + ".sst").toString();
      try (var environment = new EnvOptions();
          var options = new Options();
          var writer = new SstFileWriter(environment, options);
          var ingestion = new IngestExternalFileOptions()) {
        writer.open(path);
        for (int key = 0; key < GROUP_COUNT * KEYS_PER_GROUP; key++) {
          expectedRows.put(key, -key);
          writer.put(encodeKey(key), encodeValue(-key));
        }
        writer.finish();
        getDatabase()
            .getNativeDatabase()
            .ingestExternalFile(getDatabase().getHandle(family), List.of(path), ingestion);
      }
      assertThat(listFiles(family))
          .extracting(TableFile::level)
          .containsExactly(CompactionPicker.LEVEL_COUNT - 1);
    }
  }

  private void crashEngines(Path nextDirectory) throws Exception {
    TestStores.copyDurableFiles(engines, 0, nextDirectory);
    reopenEngines(nextDirectory);
  }

  /** Replaces the engine's contents with its own files, as they are in the middle of its jobs. */
  private void transferFiles() {
    List<byte[]> chunks = exportFiles();
    var _ = engine.beginImport();
    chunks.forEach(chunk -> engine.importChunk(chunk).join());
    engine.finishImport();
  }

  /** Does the same through a backup's path. */
  private void restoreFiles(long copyId) {
    Importer importer =
        engine.getRestoreArea().openImporter(copyId, copy -> verifyRows(copy, expectedRows));
    exportFiles().forEach(importer::writeChunk);
    importer.finishImport();
    engine.installRestoredCopy(copyId, _ -> List.of());
  }

  private List<byte[]> exportFiles() {
    Export export = engine.openExport((_, exporter) -> new Export(new byte[0], null, 0, exporter));
    return TestStores.readChunks(export, new byte[0]);
  }

  private void reopenEngines(Path nextDirectory) {
    closeSnapshots();
    engines.close();
    openEngines(nextDirectory);
  }

  private void openEngines(Path nextDirectory) {
    storeDirectory = nextDirectory;
    engines =
        new RocksEngineProvider(
            new RocksEngineProvider.Config(
                storeDirectory, MemoryBudget.MIN_BYTES, CORE_COUNT, 1, false),
            new RocksOptions.Adjuster() {
              @Override
              public CompactionPolicy adjustPolicy(Family family, CompactionPolicy original) {
                return policy;
              }
            });
    engine = engines.openEngine(0);
  }

  private void closeSnapshots() {
    for (OpenSnapshot snapshot : snapshots) {
      verifyRows(snapshot.view, snapshot.expectedRows);
      snapshot.view.close();
    }
    snapshots.clear();
  }

  /** A lookup takes the first version that it finds, and a cursor the highest sequence number. */
  private static void verifyRows(EngineView view, Map<Integer, Integer> expected) {
    for (Family family : FAMILIES) {
      Map<Integer, Integer> lookedUpRows = new TreeMap<>();
      for (int key = 0; key < GROUP_COUNT * KEYS_PER_GROUP; key++) {
        byte[] value = view.getValue(family, encodeKey(key));
        if (value != null) {
          lookedUpRows.put(key, ByteBuffer.wrap(value).getInt());
        }
      }
      Map<Integer, Integer> scannedRows = new TreeMap<>();
      try (var cursor = view.openCursor(family, new byte[1], new byte[] {GROUP_COUNT})) {
        while (cursor.advanceRow()) {
          scannedRows.put(
              ByteBuffer.wrap(cursor.getKey()).getInt(1),
              ByteBuffer.wrap(cursor.getValue()).getInt());
        }
      }
      assertThat(Arrays.asList(lookedUpRows, scannedRows))
          .as("the rows of %s", family)
          .allMatch(expected::equals);
    }
  }

  private List<TableFile> listFiles(Family family) {
    return TestStores.listTableFiles(getDatabase(), family);
  }

  private RocksDatabase getDatabase() {
    return TestStores.getDatabase(engines, 0);
  }

  private static byte[] encodeKey(int key) {
    return ByteBuffer.allocate(5).put((byte) (key / KEYS_PER_GROUP)).putInt(key).array();
  }

  private static byte[] encodeValue(int rowVersion) {
    byte[] value = new byte[50];
    new Random(rowVersion).nextBytes(value);
    return ByteBuffer.wrap(value).putInt(rowVersion).array();
  }
}
