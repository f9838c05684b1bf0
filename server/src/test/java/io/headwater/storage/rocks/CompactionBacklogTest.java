package io.headwater.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Engine;
import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.Family;
import io.headwater.storage.MemoryBudget;
import io.headwater.storage.Mutation;
import io.headwater.storage.NodeStore;
import io.headwater.storage.PartitionStore;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.DBOptions;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;

@Timeout(120)
class CompactionBacklogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  /** Has one thread for jobs, and limits the rate of all flushes and compactions. */
  private static final class SlowJobAdjuster implements RocksOptions.Adjuster {
    private final RateLimiter limiter = new RateLimiter(1L << 30, 10_000);

    @Override
    public int getMaxJobCount(int coreCount) {
      return 1;
    }

    @Override
    public void adjustDatabase(DBOptions options) {
      options.setRateLimiter(limiter);
    }
  }

  @Test
  void keepsEveryFamilyBelowTheThrottleWithoutAStall() throws Exception {
    try (RocksEngineProvider engines = TestStores.openEngines(directory)) {
      Engine engine = engines.openEngine(0);
      for (int index = 0; index < 130; index++) {
        flushRows(engine, index);
      }

      RocksDatabase database = TestStores.getDatabase(engines, 0);
      for (Family family : Family.values()) {
        await().atMost(TIMEOUT).until(() -> countFiles(database, family, 0) < 16);
      }
      await().atMost(TIMEOUT).until(() -> engines.getStatus().compactionPressure() < 0.5);
      assertThat(engines.getStatus().writeStallSeconds()).isZero();
    }
  }

  @Test
  void aLongJobDelaysNeitherTheStateNorTheClosing() throws Exception {
    RocksFiles.loadLibrary(directory);
    var adjuster = new SlowJobAdjuster();
    try (var engines =
        new RocksEngineProvider(TestStores.createConfig(directory, false), adjuster)) {
      Engine engine = engines.openEngine(0);
      for (int start = 0; start < 16_000; start += 2000) {
        engine.writeBatch(
            IntStream.range(start, start + 2000)
                .<Mutation>mapToObj(
                    index ->
                        new Mutation.Put(
                            Family.RECORDS,
                            TestStores.createKey(index).getBytes(),
                            TestStores.createRecord(index, 4000)))
                .toList());
        TestStores.waitForFlush(engine::flush);
      }
      RocksDatabase database = TestStores.getDatabase(engines, 0);
      // At this rate, the job takes over 5 minutes.
      adjuster.limiter.setBytesPerSecond(200_000);
      engine.requestCompaction(Long.MAX_VALUE);
      await().atMost(TIMEOUT).until(() -> isCompactingRecords(database));

      for (int index = 0; index < 8; index++) {
        flushRows(engine, index);
      }
      await().atMost(TIMEOUT).until(() -> countFiles(database, Family.STATE, 0) < 4);
      assertThat(isCompactingRecords(database)).isTrue();
    }

    try (RocksEngineProvider engines = TestStores.openEngines(directory)) {
      assertThat(engines.openEngine(0).getValue(Family.RECORDS, TestStores.createKey(7).getBytes()))
          .isEqualTo(TestStores.createRecord(7, 4000));
    }
  }

  @Test
  void onlyAnIngestedFileOfOneSlotGroupLeavesLevel0() throws Exception {
    try (RocksEngineProvider engines = TestStores.openEngines(directory);
        RocksDatabase database =
            engines.openDatabase(directory.resolve("new"), RocksOptions.Mode.NO_COMPACTION)) {
      for (Family family : List.of(Family.METADATA, Family.RECORDS)) {
        try (var writer = new TableFileWriter(database, family, 0)) {
          writer.putRow(new byte[] {0, 1}, new byte[] {7});
          writer.putRow(new byte[] {(byte) (family == Family.METADATA ? 63 : 0), 2}, new byte[1]);
          writer.ingestFile();
        }
        assertThat(database.getValue(family, new byte[] {0, 1})).containsExactly(7);
        assertThat(TestStores.listTableFiles(database, family))
            .extracting(TableFile::level)
            .containsOnly(family == Family.METADATA ? 0 : CompactionPicker.LEVEL_COUNT - 1);
      }
    }
  }

  @Test
  void reportsTheBacklogOfTheRecordsAndThrottlesCommits() throws Exception {
    var withoutJobs =
        new RocksOptions.Adjuster() {
          @Override
          public int getMaxJobCount(int coreCount) {
            return 0;
          }
        };
    var engines = new RocksEngineProvider(TestStores.createConfig(directory, false), withoutJobs);
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      PartitionStore store = nodeStore.openPartition(0);
      int payloadBytes = 10_000;
      int runCount = 2 * CompactionPicker.THROTTLE_LEVEL0_RUN_COUNT;
      for (int index = 0; index < runCount; index++) {
        TestStores.writeRecord(
            store,
            TestStores.createKey(index),
            index + 1,
            TestStores.createRecord(index, payloadBytes));
        TestStores.waitForFlush(store);
      }
      await().atMost(TIMEOUT).until(() -> engines.getStatus().compactionPressure() == 2);
      assertThat(engines.getStatus().compactionDebtBytes())
          .isGreaterThan((runCount - 1L) * payloadBytes);

      double stallSeconds = engines.getStatus().writeStallSeconds();
      int byteCount = 200_000;
      TestStores.writeRecord(
          store, TestStores.createKey(-1), runCount + 1, TestStores.createRecord(0, byteCount));
      double expectedSeconds = (double) byteCount / WriteThrottle.MIN_BYTES_PER_SECOND;
      await()
          .atMost(TIMEOUT)
          .until(() -> engines.getStatus().writeStallSeconds() >= stallSeconds + expectedSeconds);
    }
  }

  @Test
  void throttleSlowsGraduallyAndBoundsEachDelay() {
    var throttle = new WriteThrottle();
    List<Long> delayMillis = new ArrayList<>();
    for (double pressure : new double[] {0.99, 1, 1.5, 2, 100}) {
      throttle.setPressure(pressure);
      delayMillis.add(Math.round(throttle.chargeBytes(320 << 10) / 1e6));
    }
    assertThat(delayMillis).containsExactly(0L, 1L, 10L, 78L, 78L);
    assertThat(throttle.chargeBytes(1 << 30)).isEqualTo(WriteThrottle.MAX_DELAY.toNanos());
    // Short delays accumulate.
    assertThat(throttle.chargeBytes(3000)).isZero();
    assertThat(throttle.chargeBytes(3000)).isPositive();
  }

  @Test
  void eachDatabaseHasOtherSpaceRatios() {
    TestStores.openEngines(directory).close();
    try (var options =
        new RocksOptions(
            new MemoryBudget(MemoryBudget.MIN_BYTES), 3, 2, RocksOptions.Adjuster.NONE)) {
      assertThat(Stream.generate(options::createPolicies).limit(12))
          .map(policies -> policies.get(Family.RECORDS).getSpaceRatio(0))
          .doesNotHaveDuplicates()
          .allSatisfy(ratio -> assertThat(ratio).isBetween(0.3, 0.7));
    }
  }

  @Test
  void refusesADatabaseWhoseFamiliesHaveOtherIdentifiers() throws Exception {
    TestStores.openEngines(directory).close();
    Path generation = Files.createDirectories(directory.resolve("0/1"));
    try (RocksDB database = RocksDB.open(generation.toString())) {
      byte[] name = "RECORDS".getBytes(StandardCharsets.US_ASCII);
      database.createColumnFamily(new ColumnFamilyDescriptor(name)).close();
    }

    try (RocksEngineProvider engines = TestStores.openEngines(directory)) {
      assertThatThrownBy(() -> engines.openEngine(0))
          .isInstanceOf(DamagedDataException.class)
          .hasMessageContaining("column family METADATA has id=2; expected 1");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesTheFiltersThatANodeWithOtherMemoryHasWritten(boolean largeWriter) throws Exception {
    try (RocksEngineProvider engines = openEngines(largeWriter, RocksOptions.Adjuster.NONE)) {
      Engine engine = engines.openEngine(0);
      engine.writeBatch(List.of(new Mutation.Put(Family.METADATA, new byte[] {9}, new byte[1])));
      flushRows(engine, 7);
    }
    try (var statistics = new Statistics();
        RocksEngineProvider engines =
            openEngines(
                !largeWriter,
                new RocksOptions.Adjuster() {
                  @Override
                  public void adjustDatabase(DBOptions options) {
                    options.setStatistics(statistics);
                  }
                })) {
      Engine engine = engines.openEngine(0);
      assertThat(engine.getValue(Family.METADATA, new byte[] {0})).containsExactly(7);
      assertThat(engine.getValue(Family.METADATA, new byte[] {5})).isNull();
      assertThat(statistics.getTickerCount(TickerType.BLOOM_FILTER_USEFUL)).isPositive();
    }
  }

  private RocksEngineProvider openEngines(boolean large, RocksOptions.Adjuster adjuster) {
    long memoryBytes = large ? 1L << 30 : MemoryBudget.MIN_BYTES;
    return new RocksEngineProvider(
        new RocksEngineProvider.Config(directory, memoryBytes, 4, 3, false), adjuster);
  }

  @Test
  void writesTableFormat7() throws Exception {
    try (RocksEngineProvider engines = TestStores.openEngines(directory)) {
      flushRows(engines.openEngine(0), 0);
      assertThat(
              TestStores.getDatabase(engines, 0)
                  .getNativeDatabase()
                  .getPropertiesOfAllTables()
                  .values())
          .singleElement()
          .satisfies(table -> assertThat(table.getFormatVersion()).isEqualTo(7));
    }
  }

  /** Adds one file to each family. The files overlap, so RocksDB cannot just move them. */
  private static void flushRows(Engine engine, int value) throws Exception {
    engine.writeBatch(
        Arrays.stream(Family.values())
            .<Mutation>map(
                family -> new Mutation.Put(family, new byte[] {0}, new byte[] {(byte) value}))
            .toList());
    TestStores.waitForFlush(engine::flush);
  }

  private static boolean isCompactingRecords(RocksDatabase database) {
    return database
        .getNativeDatabase()
        .getColumnFamilyMetaData(database.getHandle(Family.RECORDS))
        .levels()
        .getFirst()
        .files()
        .stream()
        .anyMatch(SstFileMetaData::beingCompacted);
  }

  private static int countFiles(RocksDatabase database, Family family, int level)
      throws RocksDBException {
    return Integer.parseInt(
        database
            .getNativeDatabase()
            .getProperty(database.getHandle(family), "rocksdb.num-files-at-level" + level));
  }
}
