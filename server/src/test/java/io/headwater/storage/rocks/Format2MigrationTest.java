package io.headwater.storage.rocks;

import static io.headwater.storage.rocks.TestStores.createKey;
import static io.headwater.storage.rocks.TestStores.createRecord;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Family;
import io.headwater.storage.Importer;
import io.headwater.storage.MetadataRow;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionModel;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.RowKeys;
import io.headwater.storage.Table;
import io.headwater.storage.migration.MigrationHost;
import io.headwater.storage.migration.MigrationProgress;
import io.headwater.storage.rocks.RocksMigration.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;

/** {@code FixtureTest} migrates real data of each release; these tests add crashes and damage. */
class Format2MigrationTest {
  private static final int METADATA_GROUP_ID = 9;
  private static final long COPY_ID = 77;
  private static final byte[] TRIMMED_QUEUE_KEY = {1};
  private static final byte[] TABLE_KEY = {2};
  private static final List<Key> KEYS =
      Stream.concat(
              IntStream.range(0, 600).mapToObj(TestStores::createKey),
              Stream.of(
                  TestStores.createCollidingKey(0),
                  TestStores.createCollidingKey(1),
                  TestStores.createLongerCollidingKey()))
          .toList();

  /** Records the calls of the migration. */
  private static final class RecordingHost implements MigrationHost {
    final boolean replicated;
    byte[] metadataHeader;
    MigrationProgress progress;
    boolean earlierReleasesExcluded;

    RecordingHost(boolean replicated) {
      this.replicated = replicated;
    }

    @Override
    public int getMetadataGroupId() {
      return METADATA_GROUP_ID;
    }

    @Override
    public boolean isReplicated(byte[] header) {
      metadataHeader = header;
      return replicated;
    }

    @Override
    public long getMinFreeBytes() {
      return 5 << 20;
    }

    @Override
    public void onMigrationStarted(MigrationProgress started) {
      progress = started;
    }

    @Override
    public void excludeEarlierReleases() {
      earlierReleasesExcluded = true;
    }

    @Override
    public boolean areEarlierReleasesExcluded() {
      return earlierReleasesExcluded;
    }
  }

  @TempDir Path directory;
  @TempDir Path otherDirectory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void migratesAllRowsOnceAndDeletesTheOldDatabases(boolean replicated) throws Exception {
    List<Integer> groupIds = List.of(0, METADATA_GROUP_ID, 300);
    List<PartitionModel> models = new ArrayList<>();
    for (int groupId : groupIds) {
      models.add(writeDatabase(groupId, "4"));
    }
    var host = new RecordingHost(replicated);
    try (NodeStore store = openStore(directory, host)) {
      for (int index = 0; index < groupIds.size(); index++) {
        verifyPartition(models.get(index), store.openPartition(groupIds.get(index)));
        assertThat(listSubdirectories(directory, groupIds.get(index))).containsExactly("5");
      }
      TestStores.writeRecord(store.openPartition(0), createKey(1), 1000, null);
    }
    assertThat(host.metadataHeader).isEqualTo(TestStores.HEADER);
    assertThat(host.progress.formatProgress()).contains("100% of").endsWith("0 s left");

    var secondHost = new RecordingHost(replicated);
    try (NodeStore store = openStore(directory, secondHost)) {
      assertThat(store.openPartition(0).getRecord(createKey(1))).isNull();
    }
    assertThat(secondHost.metadataHeader).isEqualTo(TestStores.HEADER);
    assertThat(secondHost.progress).isNull();
  }

  @Test
  void everyCurrentRecordBecomesItsBaseInOneFile() throws Exception {
    writeDatabase(0, "1");
    openStore(directory, new RecordingHost(true)).close();
    try (RocksEngineProvider engines = TestStores.openEngines(directory)) {
      for (int index = 0; index < KEYS.size(); index++) {
        KeyState state = createState(index);
        assertThat(
                engines.openEngine(0).getValue(Family.RECORDS, RowKeys.encodeKey(KEYS.get(index))))
            .isEqualTo(MetadataRow.hasRecordRow(state.metadata()) ? state.record() : null);
      }
      long recordBytes =
          IntStream.range(0, KEYS.size())
              .mapToLong(index -> createState(index).metadata().recordBytes())
              .sum();
      RocksDatabase database = TestStores.getDatabase(engines, 0);
      ColumnFamilyHandle records = database.getHandle(Family.RECORDS);
      assertThat(TestStores.listTableFiles(database, Family.RECORDS))
          .allMatch(file -> file.level() == 0);
      assertThat(database.getNativeDatabase().getPropertiesOfAllTables(records).values())
          .filteredOn(table -> table.getNumEntries() > table.getNumDeletions())
          .singleElement()
          .satisfies(table -> assertThat(table.getDataSize()).isLessThan(recordBytes * 7 / 10));
    }
  }

  @Test
  void largeDatabaseGetsFilesPerSlotGroup() throws Exception {
    var model = new PartitionModel();
    model.header = TestStores.HEADER;
    int recordBytes = 100_000;
    List<Key> keys =
        IntStream.rangeClosed(0, (int) RocksFormat2Migration.MIN_DIVIDED_BYTES / recordBytes)
            .mapToObj(TestStores::createKey)
            .toList();
    try (var writer = new LegacyStoreWriter(directory.resolve("0/1"), 2, 0)) {
      for (int index = 0; index < keys.size(); index++) {
        Key key = keys.get(index);
        var state = KeyState.createState(key, new Version(1, 1), createRecord(index, recordBytes));
        writer.putKey(key, state, null);
        model.changeKey(key, state);
      }
      writer.finishPartition(model.header, TABLE_KEY);
    }
    try (NodeStore store = openStore(directory, new RecordingHost(true))) {
      model.verifyStore(store.openPartition(0), keys, new SplittableRandom(1));
    }
    long groupCount = keys.stream().map(Key::getSlotGroup).distinct().count();
    assertThat(TestStores.listFiles(directory, ".sst")).hasSize((int) (2 * groupCount + 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "restore-" + COPY_ID})
  void resumesAfterACrashAtEachStep(String databaseName) throws Exception {
    PartitionModel model = writeDatabase(0, databaseName);
    boolean restored = !databaseName.equals("1");
    if (restored) {
      model.tables.values().forEach(Map::clear);
    }
    Map<Step, Path> images = new EnumMap<>(Step.class);
    var host = new RecordingHost(true);
    var imageRecorder =
        new RocksMigration.Hooks() {
          @Override
          public void onStepFinished(Step step) {
            assertThat(host.earlierReleasesExcluded).isTrue();
            images.computeIfAbsent(step, _ -> copyStore(otherDirectory.resolve(step.name())));
          }
        };
    RocksEngineProvider.openStore(TestStores.createConfig(directory, true), host, imageRecorder)
        .close();

    assertThat(images).containsOnlyKeys(Step.values());
    for (Path image : images.values()) {
      try (NodeStore store = openStore(image, new RecordingHost(false))) {
        assertThat(listSubdirectories(image, 0)).containsExactly(restored ? databaseName : "2");
        if (restored) {
          store.openPartition(0).installRestoredCopy(COPY_ID, TestStores.HEADER);
        }
        verifyPartition(model, store.openPartition(0));
      }
    }
  }

  @Test
  void restoreMigratesTheFilesOfABackupAndDeletesThem() throws Exception {
    PartitionModel model = writeDatabase(3, "1");
    model.tables.values().forEach(Map::clear);
    try (NodeStore store = openStore(otherDirectory, new RecordingHost(false))) {
      PartitionStore partition = store.openPartition(3);
      Importer canceled = importFiles(partition, directory.resolve("3/1"));
      var _ = canceled.tryFinishImport(Duration.ZERO);
      Importer importer = importFiles(partition, directory.resolve("3/1"));
      assertThatThrownBy(canceled::finishImport).hasMessageContaining("canceled");

      importer.finishImport();
      assertThat(listSubdirectories(otherDirectory, 3)).containsExactly("restore-" + COPY_ID);
      partition.installRestoredCopy(COPY_ID, TestStores.HEADER);
      verifyPartition(model, partition);
    }
  }

  @Test
  void partitionWithoutAHeaderOpensEmpty() throws Exception {
    try (var writer = new LegacyStoreWriter(directory.resolve("0/1"), 2, 0)) {
      writer.putKey(createKey(1), createState(1), null);
      writer.finishPartition(null, TABLE_KEY);
    }
    try (NodeStore store = openStore(directory, new RecordingHost(false))) {
      verifyPartition(new PartitionModel(), store.openPartition(0));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "manifest", "missing key", "record"})
  void damageCostsOnlyItsPartition(String damage) throws Exception {
    PartitionModel model = writeDatabase(0, "1");
    writeDamagedDatabase(damage);
    try (NodeStore store = openStore(directory, new RecordingHost(true))) {
      verifyPartition(model, store.openPartition(0));
      verifyPartition(new PartitionModel(), store.openPartition(1));
    }
    assertThat(listSubdirectories(directory, 1)).containsExactly(RocksDirectory.DAMAGED_NAME);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readErrorStopsTheMigrationUntilTheFilesAreReadable(boolean resumed) throws Exception {
    PartitionModel model = writeDatabase(0, "1");
    var host =
        new MigrationHost() {
          boolean excluded;

          @Override
          public int getMetadataGroupId() {
            return 1;
          }

          @Override
          public boolean isReplicated(byte[] metadataHeader) {
            return true;
          }

          @Override
          public void excludeEarlierReleases() {
            excluded = true;
            throw new IllegalStateException("interrupted");
          }

          @Override
          public boolean areEarlierReleasesExcluded() {
            return excluded;
          }
        };
    if (resumed) {
      assertThatThrownBy(
              () -> RocksEngineProvider.openStore(TestStores.createConfig(directory, true), host))
          .hasMessage("interrupted");
    }
    Path currentFile = directory.resolve("0/1/CURRENT");
    byte[] content = Files.readAllBytes(currentFile);
    Files.delete(currentFile);
    // Reading an unmapped address yields EIO.
    Files.createSymbolicLink(currentFile, Path.of("/proc/self/mem"));
    assertThatThrownBy(
            () -> RocksEngineProvider.openStore(TestStores.createConfig(directory, true), host))
        .hasMessageContaining("continues at the next start");

    Files.delete(currentFile);
    Files.write(currentFile, content);

    try (NodeStore store = openStore(directory, new RecordingHost(true))) {
      verifyPartition(model, store.openPartition(0));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "missing key", "record"})
  void damageInTheOnlyCopyStopsTheMigrationBeforeAnyChange(String damage) throws Exception {
    writeDatabase(0, "1");
    writeDamagedDatabase(damage);
    List<Path> files = TestStores.listFiles(directory, "");
    var host = new RecordingHost(false);
    assertThatThrownBy(() -> openStore(directory, host))
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining("replication_factor = 1");
    assertThat(TestStores.listFiles(directory, "")).hasSameElementsAs(files);
    assertThat(host.earlierReleasesExcluded).isFalse();
  }

  @Test
  void needsFreeSpaceForOnlyOnePartitionAndNamesIt() throws Exception {
    PartitionModel model = writeDatabase(0, "1");
    writeDatabase(1, "1");
    long partitionBytes = RocksFiles.measureDataFiles(directory.resolve("0/1"));
    var host = new RecordingHost(true);
    List<Path> files = TestStores.listFiles(directory, "");

    assertThatThrownBy(() -> openStore(host, host.getMinFreeBytes() + partitionBytes))
        .hasMessageContaining(
            "needs 7 MiB of free disk space, including storage.min_free_bytes = 5 MiB, but 5 MiB");
    assertThat(TestStores.listFiles(directory, "")).hasSameElementsAs(files);
    assertThat(host.earlierReleasesExcluded).isFalse();

    try (NodeStore store = openStore(host, host.getMinFreeBytes() + partitionBytes * 3 / 2)) {
      verifyPartition(model, store.openPartition(1));
    }
    assertThat(host.earlierReleasesExcluded).isTrue();
  }

  /** A record without a run of equal bytes does not compress by itself. */
  @ParameterizedTest
  @ValueSource(ints = {300, 0})
  void needsFreeSpaceForTheGrowthOfAllPartitions(int runBytes) throws Exception {
    var random = new SplittableRandom(1);
    byte[] template = new byte[1000];
    Arrays.fill(template, 0, runBytes, (byte) 1);
    for (int offset = runBytes; offset < template.length; offset++) {
      template[offset] = (byte) random.nextInt();
    }
    for (int groupId = 0; groupId < 8; groupId++) {
      try (var writer = new LegacyStoreWriter(directory.resolve(groupId + "/1"), 2, groupId)) {
        for (int index = 0; index < 1500; index++) {
          template[random.nextInt(runBytes, template.length)]++;
          byte[] record = Records.createRecord(0, Records.NO_EXPIRY, template, 0, template.length);
          Key key = createKey(index);
          writer.putKey(key, KeyState.createState(key, new Version(1, index + 1), record), null);
        }
        writer.finishPartition(TestStores.HEADER, TABLE_KEY);
      }
    }
    var host = new RecordingHost(true);
    long partitionBytes = RocksFiles.measureDataFiles(directory.resolve("0/1"));
    long freeBytes = host.getMinFreeBytes() + 2 * partitionBytes;

    assertThatThrownBy(() -> openStore(host, freeBytes).close())
        .hasMessageContaining("of free disk space");
    assertThat(host.earlierReleasesExcluded).isFalse();
  }

  @Test
  void interruptedMigrationMayUseTheReserve() throws Exception {
    PartitionModel model = writeDatabase(0, "1");
    var host = new RecordingHost(true);
    host.excludeEarlierReleases();

    try (NodeStore store = openStore(host, host.getMinFreeBytes())) {
      verifyPartition(model, store.openPartition(0));
    }
  }

  @Test
  void refusesAnUnknownFormatVersion() throws Exception {
    try (var writer = new LegacyStoreWriter(directory.resolve("0/1"), 9, 0)) {
      writer.finishPartition(TestStores.HEADER, TABLE_KEY);
    }
    assertThatThrownBy(() -> openStore(directory, new RecordingHost(true)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("9");
  }

  private static NodeStore openStore(Path storeDirectory, RecordingHost host) {
    return RocksEngineProvider.openStore(
        TestStores.createConfig(storeDirectory, host.replicated), host);
  }

  private NodeStore openStore(RecordingHost host, long freeBytes) {
    return RocksEngineProvider.openStore(
        TestStores.createConfig(directory, host.replicated),
        host,
        new RocksMigration.Hooks() {
          @Override
          public long getFreeBytes(Path storeDirectory) {
            return freeBytes;
          }
        });
  }

  private static List<String> listSubdirectories(Path storeDirectory, int groupId) {
    return RocksFiles.listNames(storeDirectory.resolve(Integer.toString(groupId)));
  }

  private static void verifyPartition(PartitionModel model, PartitionStore store) {
    for (long seed = 0; seed < 5; seed++) {
      model.verifyStore(store, KEYS, new SplittableRandom(seed));
    }
  }

  /** Includes tombstones, inline records and expiry times. */
  private static KeyState createState(int index) {
    byte[] payload = createRecord(index, 5 * index);
    for (int offset = 0; offset < payload.length; offset++) {
      // zstd halves such bytes, and LZ4 does not compress them.
      payload[offset] &= 0xF;
    }
    long expiryMillis = index % 7 == 0 ? 1000L * (index % 4) : Records.NO_EXPIRY;
    return KeyState.createState(
        KEYS.get(index),
        new Version(1, index + 1),
        index % 10 == 0 ? null : Records.createRecord(0, expiryMillis, payload, 0, payload.length));
  }

  private PartitionModel writeDatabase(int groupId, String name)
      throws IOException, RocksDBException {
    var model = new PartitionModel();
    model.header = TestStores.HEADER;
    try (var writer = new LegacyStoreWriter(directory.resolve(groupId + "/" + name), 2, groupId)) {
      for (int index = 0; index < KEYS.size(); index++) {
        KeyState state = createState(index);
        boolean patched = index % 3 == 0 && state.metadata().recordBytes() > 200;
        writer.putKey(
            KEYS.get(index),
            state,
            patched ? Arrays.copyOf(state.record(), state.record().length - 20) : null);
        model.changeKey(KEYS.get(index), state);
      }
      // A purged tombstone leaves only its version.
      Key purgedKey = createKey(-1);
      KeyState purged = KeyState.createState(purgedKey, new Version(2, 1), null);
      writer.addToLeaf(purgedKey.getLeaf(), purged.metadata());
      model.changeKey(purgedKey, purged);
      model.changeKey(purgedKey, null);
      writeTables(writer, model);
      writer.finishPartition(model.header, TABLE_KEY);
    }
    return model;
  }

  private static void writeTables(LegacyStoreWriter writer, PartitionModel model)
      throws RocksDBException {
    writer.putTableRow(Table.QUEUE, TRIMMED_QUEUE_KEY, TABLE_KEY);
    for (Table table : EnumSet.range(Table.QUEUE, Table.REPLACED_CHANGES)) {
      byte[] value = table.name().getBytes(US_ASCII);
      if (table == Table.STAGED_CHANGES) {
        Key key = createKey(1);
        writer.putTableRow(
            table, beginStagedKey(key).writeBytes(key.getBytes()).toByteArray(), value);
        model.tables.get(table).put(key.writeEncoding(beginStagedKey(key)).toByteArray(), value);
      } else {
        writer.putTableRow(table, TABLE_KEY, value);
        model.tables.get(table).put(TABLE_KEY, value);
      }
    }
    model.tables.get(Table.CHANGE_INDEX).clear();
  }

  private static ByteWriter beginStagedKey(Key key) {
    return new ByteWriter().writeByte(0).writeLong(key.getHash());
  }

  private void writeDamagedDatabase(String damage) throws IOException, RocksDBException {
    Path path = directory.resolve("1/1");
    try (var writer = new LegacyStoreWriter(path, 2, 1)) {
      KeyState state = createState(599);
      if (damage.equals("missing key")) {
        writer.addToLeaf(KEYS.get(599).getLeaf(), state.metadata());
      } else {
        byte[] record = damage.equals("record") ? new byte[state.record().length] : state.record();
        writer.putKey(KEYS.get(599), new KeyState(state.metadata(), record), null);
      }
      writer.finishPartition(TestStores.HEADER, TABLE_KEY);
    }
    if (damage.equals("file")) {
      TestStores.corruptLargestFile(path);
    } else if (damage.equals("manifest")) {
      Files.writeString(path.resolve("CURRENT"), "damaged");
    }
  }

  private Path copyStore(Path target) {
    RocksFiles.runOnDirectory(directory, () -> copyTree(directory, target));
    return target;
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try {
      Files.copy(source, target);
    } catch (NoSuchFileException exception) {
      // The open database that is being written deletes its obsolete files in the background.
      if (!source.getParent().endsWith("copy")) {
        throw exception;
      }
    }
    if (Files.isDirectory(source)) {
      for (String name : RocksFiles.listNames(source)) {
        copyTree(source.resolve(name), target.resolve(name));
      }
    }
  }

  /** Sends the files in {@code source} as a restore would. */
  private static Importer importFiles(PartitionStore partition, Path source) throws IOException {
    Map<RocksFileExporter.FileEntry, byte[]> files = new LinkedHashMap<>();
    for (String name : RocksFiles.listNames(source)) {
      if (RocksFiles.isDataFile(name) || RocksFiles.isManifestFile(name)) {
        byte[] content = Files.readAllBytes(source.resolve(name));
        files.put(
            new RocksFileExporter.FileEntry(name, content.length, files.size(), false), content);
      }
    }
    var exporter =
        new RocksFileExporter(1 << 20) {
          @Override
          protected List<FileEntry> listFiles() {
            return List.copyOf(files.keySet());
          }

          @Override
          protected byte[] readFilePart(FileEntry file, long startOffset, long endOffset) {
            return Arrays.copyOfRange(files.get(file), (int) startOffset, (int) endOffset);
          }

          @Override
          public void close() {}
        };
    Importer importer = partition.openRestoreImporter(COPY_ID);
    for (byte[] chunk = exporter.readChunk(); chunk != null; chunk = exporter.readChunk()) {
      importer.writeChunk(chunk);
    }
    return importer;
  }
}
