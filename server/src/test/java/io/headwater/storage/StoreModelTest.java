package io.headwater.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.headwater.binary.ByteWriter;
import io.headwater.delta.Deltas;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.simulation.MemoryEngineProvider;
import io.headwater.storage.rocks.TestStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

/** Compares both engines with {@link PartitionModel} under random operations and crashes. */
class StoreModelTest {
  /** Returns engines that hold what a crash of {@code engines} would leave. */
  private interface CrashInjector {
    EngineProvider crashEngines(EngineProvider engines) throws Exception;
  }

  private static final int[] PARTITIONS = {255, 256, 16384};
  private static final List<Key> KEYS =
      IntStream.range(0, 40).mapToObj(StoreModelTest::createKey).toList();

  @TempDir Path directory;

  private final PartitionStore[] stores = new PartitionStore[PARTITIONS.length];
  private final PartitionModel[] models = new PartitionModel[PARTITIONS.length];

  /** The states of each partition since its last flush; a crash leaves one of them. */
  private final List<List<PartitionModel>> histories = new ArrayList<>();

  private SplittableRandom random;
  private EngineProvider engines;
  private NodeStore nodeStore;
  private long sequence;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void memoryEngineMatchesModel(long seed) throws Exception {
    engines = new MemoryEngineProvider(seed, Runnable::run);
    runOperations(
        seed,
        crashed ->
            new MemoryEngineProvider(
                ((MemoryEngineProvider) crashed).getDurableImage(),
                random.nextLong(),
                Runnable::run));
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 8})
  void rocksEngineMatchesModel(long seed) throws Exception {
    engines = TestStores.openEngines(directory.resolve("initial"));
    runOperations(seed, this::crashRocksEngines);
  }

  /** Every fourth key is a sub-row of the empty key or of {@code key:1}. */
  private static Key createKey(int index) {
    return index % 4 == 3
        ? createKey(index / 4 % 2).withSuffix(new byte[1 + index / 8])
        : new Key((index == 0 ? "" : "key:" + index).getBytes(UTF_8));
  }

  private void runOperations(long seed, CrashInjector crashInjector) throws Exception {
    random = new SplittableRandom(seed);
    Arrays.setAll(models, _ -> new PartitionModel());
    Stream.of(models).forEach(model -> histories.add(new ArrayList<>(List.of(model))));
    openStores();
    PartitionSnapshot snapshot = stores[0].openSnapshot();
    PartitionModel snapshotModel = models[0];
    try {
      for (int step = 0; step < 2500; step++) {
        int index = random.nextInt(PARTITIONS.length);
        int choice = random.nextInt(1000);
        if (choice < 8) {
          snapshot.close();
          engines = crashInjector.crashEngines(engines);
          nodeStore.close();
          openStores();
          restoreModels();
          snapshot = stores[index].openSnapshot();
          snapshotModel = models[index];
        } else if (choice < 14) {
          CompletableFuture<Void> flushed = new CompletableFuture<>();
          stores[index].flush(() -> flushed.complete(null));
          flushed.get(1, TimeUnit.MINUTES);
          histories.get(index).retainAll(List.of(models[index]));
        } else if (choice < 22) {
          copyPartition(index);
        } else if (choice < 26) {
          restorePartition(index);
        } else if (choice < 50) {
          snapshotModel.verifyView(snapshot, KEYS, random);
          snapshot.close();
          snapshot = stores[index].openSnapshot();
          snapshotModel = models[index];
        } else if (choice < 350) {
          int start = random.nextInt(KEYS.size());
          models[index].verifyStore(stores[index], KEYS.subList(start, KEYS.size()), random);
        } else {
          commitBatch(index);
        }
      }
    } finally {
      nodeStore.close();
    }
  }

  private void openStores() {
    // No cache, one that evicts constantly, and one that holds everything.
    long cacheBytes = List.of(0, 32 << 10, 4 << 20).get(random.nextInt(3));
    // No write buffer, one that fills after a few batches, and one that only a flush empties.
    long bufferBytes = List.of(0, 256 << 10, 64 << 20).get(random.nextInt(3));
    nodeStore = new EngineNodeStore(engines, cacheBytes, bufferBytes);
    Arrays.setAll(stores, index -> nodeStore.openPartition(PARTITIONS[index]));
  }

  private void restoreModels() {
    for (int index = 0; index < stores.length; index++) {
      byte[] header = stores[index].getHeader();
      PartitionModel recovered =
          histories.get(index).stream()
              .filter(candidate -> Arrays.equals(candidate.header, header))
              .findFirst()
              .orElse(null);
      assertThat(recovered).as("a state at or after the last flush").isNotNull();
      histories.get(index).clear();
      recordModel(index, recovered);
      recovered.verifyStore(stores[index], KEYS, random);
    }
  }

  private void recordModel(int index, PartitionModel model) {
    models[index] = model;
    histories.get(index).add(model);
  }

  /** Like {@link #copyPartition}, through the restore area. */
  private void restorePartition(int index) {
    PartitionModel restored = models[index].copyModel();
    if (restored.header == null) {
      return;
    }
    long copyId = ++sequence;
    Export export = stores[index].openExport().join();
    assertThat(export.tree()).isEqualTo(stores[index].summarizeLeaves(LeafRange.ALL));
    Importer importer = stores[index].openRestoreImporter(copyId);
    TestStores.readChunks(export, importer.createResumeToken()).forEach(importer::writeChunk);
    importer.finishImport();
    commitBatch(index);
    Arrays.stream(Table.values()).forEach(table -> restored.tables.get(table).clear());

    restored.header = new ByteWriter().writeLong(++sequence).toByteArray();
    stores[index].installRestoredCopy(copyId, restored.header);
    histories.get(index).clear();
    recordModel(index, restored);
  }

  /** Exports the partition, changes it, and replaces it with the export. */
  private void copyPartition(int index) {
    PartitionModel exported = models[index];
    if (exported.header == null) {
      return;
    }
    Export export = stores[index].openExport().join();
    assertThat(export.header()).isEqualTo(exported.header);
    commitBatch(index);
    byte[] resumeToken = stores[index].beginImport();
    recordModel(index, new PartitionModel());
    for (byte[] chunk : TestStores.readChunks(export, resumeToken)) {
      stores[index].importChunk(chunk).join();
      assertThat(stores[index].getHeader()).isNull();
    }
    stores[index].finishImport();
    recordModel(index, exported);
  }

  private void commitBatch(int index) {
    PartitionModel model = models[index].copyModel();
    StoreBatch batch = stores[index].beginBatch();
    Map<Key, BasePatch> patches = new HashMap<>();
    for (int count = random.nextInt(random.nextInt(8) == 0 ? 80 : 6); count > 0; count--) {
      if (random.nextInt(3) == 0) {
        changeTable(model, batch);
      } else {
        KeyWrite write =
            planWrite(model, key -> patches.computeIfAbsent(key, stores[index]::getBasePatch));
        patches.put(write.key(), write.patch());
        batch.changeKey(compressSomeBases(random.nextBoolean() ? write : omitRecord(write)));
      }
    }
    if (random.nextInt(50) > 0) {
      model.header = new ByteWriter().writeLong(++sequence).toByteArray();
      batch.commit(model.header);
      recordModel(index, model);
    }
  }

  /** Gives half of the bases in RECORDS a frame, as the entries of a sink do. */
  private static KeyWrite compressSomeBases(KeyWrite write) {
    boolean compressed =
        write.base() != null
            && MetadataRow.hasRecordRow(write.next())
            && write.next().version().sequence() % 2 == 0;
    return compressed ? write.withBaseFrame(Zstd.compress(write.base())) : write;
  }

  /** Returns {@code write} as a follower without the key's record gets it. */
  private static KeyWrite omitRecord(KeyWrite write) {
    BasePatch patch = write.increment() == null ? write.patch() : null;
    return new KeyWrite(
        write.key(), write.previous(), write.next(), write.base(), patch, write.increment(), null);
  }

  private KeyWrite planWrite(PartitionModel model, Function<Key, BasePatch> patchReader) {
    Key key = KEYS.get(random.nextInt(1 + random.nextInt(KEYS.size())));
    KeyState previous = model.states.get(key);
    byte[] previousRecord = previous == null ? null : previous.record();
    int choice = random.nextInt(20);
    byte[] record = choice < 2 ? null : createRecord(choice < 4 ? null : previousRecord);
    Version version = new Version(1 + random.nextInt(2), ++sequence);
    KeyState next = choice == 0 ? null : KeyState.createState(key, version, record);
    boolean hasDelta = record != null && previousRecord != null && random.nextInt(8) > 0;
    KeyWrite write =
        KeyWrite.planWrite(
            key,
            previous == null ? null : previous.metadata(),
            next,
            hasDelta ? Deltas.encodeDelta(previousRecord, record) : null,
            patchReader,
            _ -> random.nextInt(4) > 0);
    model.changeKey(key, next);
    return write;
  }

  /** Returns a new record, or {@code base} with a few bytes replaced, inserted or removed. */
  private byte[] createRecord(byte[] base) {
    if (base == null) {
      byte[] payload = createBytes(random.nextInt(random.nextBoolean() ? 200 : 4000));
      long expiryMillis =
          random.nextInt(3) == 0 ? 1000L * random.nextInt(-5, 60) : Records.NO_EXPIRY;
      return Records.createRecord(1, expiryMillis, payload, 0, payload.length);
    }
    int start = random.nextInt(Records.getPayloadOffset(base), base.length + 1);
    int end = Math.min(base.length, start + random.nextInt(20));
    return new ByteWriter()
        .writeBytes(base, 0, start)
        .writeBytes(createBytes(random.nextInt(20)))
        .writeBytes(base, end, base.length - end)
        .toByteArray();
  }

  private void changeTable(PartitionModel model, StoreBatch batch) {
    Table table = List.of(Table.values()).get(random.nextInt(Table.values().length));
    byte[] key = createBytes(random.nextInt(20) == 0 ? 0 : 1);
    switch (random.nextInt(6)) {
      case 0 -> {
        batch.deleteRow(table, key);
        model.tables.get(table).remove(key);
      }
      case 1 -> {
        batch.deleteRowsBefore(table, key);
        model.tables.get(table).headMap(key).clear();
      }
      default -> {
        byte[] value = createBytes(random.nextInt(40));
        batch.putRow(table, key, value);
        model.tables.get(table).put(key, value);
      }
    }
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private EngineProvider crashRocksEngines(EngineProvider crashed)
      throws IOException, RocksDBException {
    Path copy = Files.createTempDirectory(directory, "crash");
    for (int partition : PARTITIONS) {
      TestStores.copyDurableFiles(crashed, partition, copy);
    }
    return TestStores.openEngines(copy);
  }
}
