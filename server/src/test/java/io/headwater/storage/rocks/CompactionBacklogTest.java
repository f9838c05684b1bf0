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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

@Timeout(120)
class CompactionBacklogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<Family> LEVELED_FAMILIES = List.of(Family.STATE);

  @TempDir Path directory;

  /** A compaction that occupies the only thread of the bottom pool until it is closed. */
  private static final class FullCompaction implements AutoCloseable {
    private final RateLimiter limiter = new RateLimiter(1000);
    private final Options options =
        new Options().setCreateIfMissing(true).setCompactionStyle(CompactionStyle.UNIVERSAL);
    private final RocksDB database;
    private final CompletableFuture<Void> completion;

    FullCompaction(Path directory) throws RocksDBException {
      try (RocksDB unlimited = RocksDB.open(options, directory.toString());
          var flushOptions = new FlushOptions()) {
        for (int seed = 0; seed < 2; seed++) {
          unlimited.put(new byte[1], TestStores.createRecord(seed, 4 << 20));
          unlimited.flush(flushOptions);
        }
      }
      database = RocksDB.open(options.setRateLimiter(limiter), directory.toString());
      long requestCount = limiter.getTotalRequests();
      completion = CompletableFuture.runAsync(this::compactDatabase);
      await().atMost(TIMEOUT).until(() -> limiter.getTotalRequests() > requestCount);
    }

    private void compactDatabase() {
      try {
        database.compactRange();
      } catch (RocksDBException exception) {
        throw new IllegalStateException(exception);
      }
    }

    @Override
    public void close() {
      assertThat(completion).isNotDone();
      limiter.setBytesPerSecond(1L << 30);
      completion.join();
      database.close();
      options.close();
      limiter.close();
    }
  }

  @Test
  void mergesNewFilesWhileAFullCompactionOccupiesTheBottomPool() throws Exception {
    try (RocksEngineProvider engines = TestStores.openEngines(directory.resolve("store"));
        var _ = new FullCompaction(directory.resolve("other"))) {
      Engine engine = engines.openEngine(0);
      for (int index = 0; index < 130; index++) {
        flushRows(engine, index);
      }

      RocksDatabase database = TestStores.getDatabase(engines, 0);
      await().atMost(TIMEOUT).until(() -> engines.getStatus().compactionPressure() < 1);
      for (Family family : LEVELED_FAMILIES) {
        await().atMost(TIMEOUT).until(() -> countFiles(database, family, 0) < 10);
        assertThat(countFiles(database, family, 1)).as("level 1 of %s", family).isPositive();
      }
      assertThat(Env.getDefault().getThreadPoolQueueLen(Priority.BOTTOM)).isBetween(1, 2);
    }
  }

  @Test
  void reportsTheBacklogOfTheRecordsAndThrottlesCommits() throws Exception {
    RocksEngineProvider engines = TestStores.openEngines(directory);
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      PartitionStore store = nodeStore.openPartition(0);
      int payloadBytes = 10_000;
      int runCount = 2 * RocksOptions.getThrottleRunCount(Family.RECORDS);
      for (int index = 0; index < runCount; index++) {
        TestStores.writeRecord(
            store,
            TestStores.createKey(index),
            index + 1,
            TestStores.createRecord(index, payloadBytes));
        TestStores.waitForFlush(store);
        if (index == 0) {
          RocksDatabase database = TestStores.getDatabase(engines, 0);
          database
              .getNativeDatabase()
              .setOptions(
                  database.getHandle(Family.RECORDS),
                  MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
        }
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
  void sizesThePoolsByTheCoresOfTheNode() throws Exception {
    for (int[] expected : new int[][] {{32, 16, 4}, {2, 3, 1}}) {
      var config =
          new RocksEngineProvider.Config(directory, MemoryBudget.MIN_BYTES, expected[0], 3, false);
      try (var engines = new RocksEngineProvider(config, RocksOptions.Adjuster.NONE)) {
        flushRows(engines.openEngine(0), 0);
        assertThat(Env.getDefault().getBackgroundThreads(Priority.LOW)).isEqualTo(expected[1]);
        assertThat(Env.getDefault().getBackgroundThreads(Priority.BOTTOM)).isEqualTo(expected[2]);
      }
    }
  }

  @Test
  void databasesOfOneNodeHaveDifferentTriggers() throws Exception {
    try (RocksEngineProvider engines = TestStores.openEngines(directory)) {
      Set<String> settings = new HashSet<>();
      for (int groupId = 0; groupId < 12; groupId++) {
        flushRows(engines.openEngine(groupId), 0);
        Path database = TestStores.getDatabase(engines, groupId).getDirectory();
        String text = Files.readString(TestStores.listFiles(database, "OPTIONS").getFirst());
        settings.add(
            text.replaceAll(
                "(?s).*CFOptions \"RECORDS\".*?max_size_amplification_percent=(\\d+).*", "$1"));
      }
      assertThat(settings)
          .hasSizeGreaterThan(1)
          .allSatisfy(percent -> assertThat(Integer.parseInt(percent)).isBetween(30, 50));
    }
  }

  @Test
  void movesTheLeveledFamiliesOfAnEarlierReleaseOutOfTheLastLevel() throws Exception {
    var dynamicLevels =
        new RocksOptions.Adjuster() {
          @Override
          public void adjustFamily(
              Family family, ColumnFamilyOptions options, BlockBasedTableConfig table) {
            options.setLevelCompactionDynamicLevelBytes(true).setNumLevels(7);
          }
        };
    try (var engines =
        new RocksEngineProvider(TestStores.createConfig(directory, false), dynamicLevels)) {
      flushRows(engines.openEngine(0), 7);
      RocksDatabase database = TestStores.getDatabase(engines, 0);
      for (Family family : LEVELED_FAMILIES) {
        database.getNativeDatabase().compactRange(database.getHandle(family));
        assertThat(countFiles(database, family, RocksOptions.LAST_LEVEL)).isPositive();
      }
    }

    try (RocksEngineProvider engines = TestStores.openEngines(directory)) {
      RocksDatabase database = TestStores.getDatabase(engines, 0);
      for (Family family : LEVELED_FAMILIES) {
        assertThat(countFiles(database, family, RocksOptions.LAST_LEVEL)).isZero();
        assertThat(database.getValue(family, new byte[] {0})).containsExactly(7);
      }
    }
  }

  @Test
  void refusesADatabaseWhoseFamiliesHaveOtherIdentifiers() throws Exception {
    TestStores.openEngines(directory).close();
    Path generation = Files.createDirectories(directory.resolve("0/1"));
    try (RocksDB database = RocksDB.open(generation.toString())) {
      byte[] name = "QUEUE".getBytes(StandardCharsets.US_ASCII);
      database.createColumnFamily(new ColumnFamilyDescriptor(name)).close();
    }

    try (RocksEngineProvider engines = TestStores.openEngines(directory)) {
      assertThatThrownBy(() -> engines.openEngine(0))
          .isInstanceOf(DamagedDataException.class)
          .hasMessageContaining("column family METADATA has id=2; expected 1");
    }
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

  private static int countFiles(RocksDatabase database, Family family, int level)
      throws RocksDBException {
    return Integer.parseInt(
        database
            .getNativeDatabase()
            .getProperty(database.getHandle(family), "rocksdb.num-files-at-level" + level));
  }
}
