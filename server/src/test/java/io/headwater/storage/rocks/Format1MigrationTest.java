package io.headwater.storage.rocks;

import static io.headwater.storage.rocks.TestStores.createKey;
import static io.headwater.storage.rocks.TestStores.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionModel;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.Table;
import io.headwater.storage.migration.MigrationHost;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;

/** {@code FixtureTest} migrates real data of release 0.1.0; these tests add crashes and damage. */
class Format1MigrationTest {
  private static final int PARTITION_COUNT = 3;
  private static final int KEY_COUNT = 1000;
  private static final byte[] TRIMMED_QUEUE_KEY = {1};
  private static final byte[] TABLE_KEY = {2};
  private static final List<Table> TABLES =
      List.of(Table.QUEUE, Table.LOST_WRITES, Table.ADOPTED_KEYS);

  @TempDir Path directory;

  @BeforeEach
  void writeFormat1Store() throws IOException, RocksDBException {
    try (var writer = new LegacyStoreWriter(directory, 1, 0)) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        for (int index = 0; index < KEY_COUNT; index++) {
          writer.putKey(createKey(index), createState(partition, index), null);
        }
        writer.putTableRow(Table.QUEUE, TRIMMED_QUEUE_KEY, TRIMMED_QUEUE_KEY);
        for (Table table : TABLES) {
          writer.putTableRow(table, TABLE_KEY, TABLE_KEY);
        }
        writer.finishPartition(TestStores.HEADER, TABLE_KEY);
      }
    }
  }

  @Test
  void migratesAllRowsOnceAndDeletesTheOldDatabase() {
    try (NodeStore store = openStore(false)) {
      IntStream.range(0, PARTITION_COUNT).forEach(partition -> verifyPartition(store, partition));
      TestStores.writeRecord(store.openPartition(0), createKey(1), KEY_COUNT + 1, null);
    }
    assertThat(RocksFiles.listNames(directory)).containsExactly("0", "1", "2");
    try (NodeStore store = openStore(false)) {
      assertThat(store.openPartition(0).getRecord(createKey(1))).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"beginBatch, 2", "flush, 1", "clear, 2", "beginBatch, 5", "flush, 3"})
  void resumesAfterAnInterruption(String methodName, int callCount) {
    interruptMigration(methodName, callCount);
    try (NodeStore store = openStore(false)) {
      IntStream.range(0, PARTITION_COUNT).forEach(partition -> verifyPartition(store, partition));
    }
  }

  @Test
  void partialCopyOpensEmptyIfTheOldDatabaseIsDamagedAfterAnInterruption() throws IOException {
    interruptMigration("beginBatch", 5);
    Files.writeString(directory.resolve("CURRENT"), "damaged");
    try (NodeStore store = openStore(true)) {
      verifyPartition(store, 0);
      assertThat(store.openPartition(1).getKeyCount()).isZero();
      assertThat(store.openPartition(1).getHeader()).isNull();
    }
  }

  @Test
  void freesTheFilesOfMigratedPartitions() throws IOException {
    long initialBytes = measureOldDatabase();
    interruptMigration("clear", PARTITION_COUNT);
    assertThat(measureOldDatabase()).isLessThan(initialBytes / 2);
  }

  @Test
  void needsFreeSpaceForAboutItsLargestPartition() throws IOException {
    long storeBytes = measureOldDatabase();
    List<Path> files = TestStores.listFiles(directory, "");

    assertThatThrownBy(() -> openStore(storeBytes / 3)).hasMessageContaining("of free disk space");
    assertThat(TestStores.listFiles(directory, "")).hasSameElementsAs(files);

    try (NodeStore store = openStore(storeBytes * 2 / 3)) {
      verifyPartition(store, PARTITION_COUNT - 1);
    }
  }

  @Test
  void storedReplicationFactorOverridesTheConfiguredOne() throws IOException {
    TestStores.corruptLargestFile(directory);
    List<Path> tables = TestStores.listFiles(directory, ".sst");

    var host =
        new MigrationHost() {
          @Override
          public int getMetadataGroupId() {
            return 0;
          }

          @Override
          public boolean isReplicated(byte[] metadataHeader) {
            return metadataHeader == null;
          }
        };

    assertThatThrownBy(
            () -> RocksEngineProvider.openStore(TestStores.createConfig(directory, true), host))
        .isInstanceOf(DamagedDataException.class);

    assertThat(TestStores.listFiles(directory, ".sst")).containsAll(tables);
  }

  @Test
  void damageCostsOnlyItsPartition() throws IOException {
    TestStores.corruptLargestFile(directory);
    try (NodeStore store = openStore(true)) {
      verifyPartition(store, 0);
      verifyPartition(store, 1);
      assertThat(store.openPartition(2).getHeader()).isNull();
      assertThat(store.openPartition(2).getKeyCount()).isZero();
    }
  }

  @Test
  void damageInTheOnlyCopyStopsTheMigrationBeforeAnyChange() throws IOException {
    TestStores.corruptLargestFile(directory);
    List<Path> tables = TestStores.listFiles(directory, ".sst");
    assertThatThrownBy(() -> openStore(false))
        .isInstanceOf(DamagedDataException.class)
        .hasMessageContaining("replication_factor = 1");
    assertThat(TestStores.listFiles(directory, ".sst")).hasSameElementsAs(tables);
  }

  private NodeStore openStore(boolean replicated) {
    return RocksEngineProvider.openStore(
        TestStores.createConfig(directory, replicated),
        new TestStores.Host(PARTITION_COUNT, replicated));
  }

  private NodeStore openStore(long freeBytes) {
    return RocksEngineProvider.openStore(
        TestStores.createConfig(directory, true),
        new TestStores.Host(PARTITION_COUNT, true),
        new RocksMigration.Hooks() {
          @Override
          public long getFreeBytes(Path storeDirectory) {
            return freeBytes;
          }
        });
  }

  private long measureOldDatabase() throws IOException {
    return TestStores.listFiles(directory, ".sst").stream()
        .filter(file -> file.getParent().equals(directory))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  /**
   * Fails call number {@code callCount} of the {@link PartitionStore} method {@code methodName}.
   */
  private void interruptMigration(String methodName, int callCount) {
    var remainingCalls = new AtomicInteger(callCount);
    RocksEngineProvider engines = TestStores.openEngines(directory);
    try (NodeStore store = new EngineNodeStore(engines)) {
      IntFunction<PartitionStore> failingStores =
          groupId ->
              (PartitionStore)
                  Proxy.newProxyInstance(
                      getClass().getClassLoader(),
                      new Class<?>[] {PartitionStore.class},
                      (_, method, arguments) -> {
                        if (method.getName().equals(methodName)
                            && remainingCalls.decrementAndGet() == 0) {
                          throw new IllegalStateException("interrupted");
                        }
                        return method.invoke(store.openPartition(groupId), arguments);
                      });
      assertThatThrownBy(
              () -> new RocksFormat1Migration(engines, failingStores).migrateStore(_ -> {}))
          .hasMessage("interrupted");
    }
  }

  private static void verifyPartition(NodeStore nodeStore, int partition) {
    PartitionStore store = nodeStore.openPartition(partition);
    var model = new PartitionModel();
    model.header = TestStores.HEADER;
    List<Key> keys = IntStream.range(0, KEY_COUNT).mapToObj(TestStores::createKey).toList();
    for (int index = 0; index < KEY_COUNT; index++) {
      model.changeKey(keys.get(index), createState(partition, index));
    }
    TABLES.forEach(table -> model.tables.get(table).put(TABLE_KEY, TABLE_KEY));
    model.verifyStore(store, keys, new SplittableRandom(partition));
  }

  /** Includes tombstones and inline records. The last partition is the largest. */
  private static KeyState createState(int partition, int index) {
    var version = new Version(1, index + 1);
    byte[] record = index % 10 == 0 ? null : createRecord(index, index * (5 + partition));
    return KeyState.createState(createKey(index), version, record);
  }
}
