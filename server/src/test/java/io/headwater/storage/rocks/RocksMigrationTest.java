package io.headwater.storage.rocks;

import static io.headwater.storage.rocks.TestStores.createKey;
import static io.headwater.storage.rocks.TestStores.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.binary.ByteWriter;
import io.headwater.hashtree.HashTree;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.storage.AbstractPartitionView;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.Family;
import io.headwater.storage.MetadataRow;
import io.headwater.storage.Mutation;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionModel;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.RowChecksums;
import io.headwater.storage.RowKeys;
import io.headwater.storage.RowKeys.Section;
import io.headwater.storage.Table;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** {@code FixtureTest} migrates real data of release 0.1.0; these tests add crashes and damage. */
class RocksMigrationTest {
  private static final int PARTITION_COUNT = 3;
  private static final int KEY_COUNT = 1000;
  private static final byte[] TRIMMED_QUEUE_KEY = {1};
  private static final byte[] TABLE_KEY = {2};
  private static final List<Table> TABLES =
      List.of(Table.QUEUE, Table.LOST_WRITES, Table.ADOPTED_KEYS);

  @TempDir Path directory;

  @BeforeEach
  void writeFormat1Store() throws RocksDBException {
    var leveling =
        new RocksOptions.Adjuster() {
          @Override
          public void adjustFamily(
              Family family, ColumnFamilyOptions options, BlockBasedTableConfig table) {
            options.setCompactionStyle(CompactionStyle.LEVEL);
          }
        };
    try (var engines =
            new RocksEngineProvider(TestStores.createConfig(directory, false), leveling);
        RocksDatabase database = engines.openDatabase(directory, RocksOptions.Mode.NO_COMPACTION);
        var writeOptions = new WriteOptions().setDisableWAL(true)) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        try (var batch = new WriteBatch(RocksBatchEncoder.encodeBatch(createRows(partition)))) {
          database.getNativeDatabase().write(writeOptions, batch);
        }
        database.flushMemtables();
        var rowKeys = new RowKeys(partition);
        database
            .getNativeDatabase()
            .compactRange(
                database.getHandle(Family.RECORDS),
                rowKeys.getPartitionStart(),
                rowKeys.getPartitionEnd());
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
  void storedReplicationFactorOverridesTheConfiguredOne() throws IOException {
    TestStores.corruptLargestFile(directory);
    List<Path> tables = TestStores.listFiles(directory, ".sst");

    assertThatThrownBy(
            () ->
                RocksEngineProvider.openStore(
                    TestStores.createConfig(directory, true),
                    0,
                    store -> store.openPartition(0).getHeader() == null))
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
        TestStores.createConfig(directory, replicated), PARTITION_COUNT, _ -> replicated);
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
      assertThatThrownBy(new RocksMigration(engines, failingStores)::migrateStore)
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

  private static List<Mutation> createRows(int partition) {
    var rowKeys = new RowKeys(partition);
    var tree = new HashTree();
    List<Mutation> rows =
        new ArrayList<>(
            List.of(new Mutation.Put(Family.STATE, RocksRedoLog.FORMAT_KEY, new byte[] {1})));
    for (int index = 0; index < KEY_COUNT; index++) {
      byte[] key = createKey(index).getBytes();
      long hash = Hashing.xxh3_64().hashBytesToLong(key);
      byte[] rowKey =
          new ByteWriter()
              .writeBytes(rowKeys.getPartitionStart())
              .writeLong(hash)
              .writeBytes(key)
              .toByteArray();
      KeyState state = createState(partition, index);
      byte[] payload = Objects.requireNonNullElse(state.record(), MetadataRow.NO_PAYLOAD);
      if (MetadataRow.hasRecordRow(state.metadata())) {
        rows.add(new Mutation.Put(Family.RECORDS, rowKey, payload));
        payload = MetadataRow.NO_PAYLOAD;
      }
      rows.add(
          new Mutation.Put(
              Family.METADATA,
              rowKey,
              new MetadataRow(state.metadata(), payload).encodeRow(rowKey)));
      tree.changeKey(Key.getLeaf(hash), null, state.metadata());
    }
    rows.add(createTableRow(rowKeys, Table.QUEUE, TRIMMED_QUEUE_KEY));
    TABLES.forEach(table -> rows.add(createTableRow(rowKeys, table, TABLE_KEY)));
    var stateRow =
        new ByteWriter()
            .writeSizedBytes(rowKeys.encodeSectionKey(Section.QUEUE, TABLE_KEY))
            .writeSizedBytes(rowKeys.getSectionEnd(Section.QUEUE));
    tree.writeLeaves(stateRow.writeNullableBytes(TestStores.HEADER).writeVarint(0).writeVarint(0));
    rows.add(
        RowChecksums.createPut(Family.STATE, Format1Partition.getStateKey(partition), stateRow));
    return rows;
  }

  private static Mutation createTableRow(RowKeys rowKeys, Table table, byte[] key) {
    return RowChecksums.createPut(
        AbstractPartitionView.getFamily(table),
        rowKeys.encodeSectionKey(Section.getSection(table), key),
        new ByteWriter().writeBytes(key));
  }
}
