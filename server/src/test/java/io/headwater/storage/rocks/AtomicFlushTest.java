package io.headwater.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.storage.Engine;
import io.headwater.storage.EngineProvider;
import io.headwater.storage.Family;
import io.headwater.storage.Mutation;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.RateLimiter;

/**
 * Before RocksDB 11.12, a manual atomic flush that overlapped an automatic one could return early
 * (https://github.com/facebook/rocksdb/pull/15273).
 */
class AtomicFlushTest {
  /** Makes each flush last long enough to observe an early return. */
  private static final int FLUSH_BYTES_PER_SECOND = 2 << 20;

  private static final byte[] LAST_KEY = {9, 9, 9, 9};
  private static final List<Mutation> STATE_BATCH =
      List.of(new Mutation.Put(Family.STATE, new byte[] {1, 1, 1, 1}, new byte[1]));

  @TempDir Path directory;

  @Test
  void batchWrittenDuringAnAutomaticFlushIsDurableAtTheCallback() throws Exception {
    try (RocksEngineProvider engines = openThrottledEngines()) {
      Engine engine = engines.openEngine(0);
      // The memtable identifiers of STATE must exceed those of the other families.
      for (int count = 0; count < 3; count++) {
        engine.writeBatch(STATE_BATCH);
        TestStores.waitForFlush(engine::flush);
      }
      writeUntilAutomaticFlush(engines);
      engine.writeBatch(
          List.of(
              new Mutation.Put(
                  Family.STATE, LAST_KEY, TestStores.createRecord(0, FLUSH_BYTES_PER_SECOND))));
      TestStores.waitForFlush(engine::flush);
      TestStores.copyDurableFiles(engines, 0, directory.resolve("copy"));
    }
    try (EngineProvider copy = TestStores.openEngines(directory.resolve("copy"))) {
      assertThat(copy.openEngine(0).getValue(Family.STATE, LAST_KEY)).isNotNull();
    }
  }

  private RocksEngineProvider openThrottledEngines() {
    return new RocksEngineProvider(
        TestStores.createConfig(directory.resolve("original"), false),
        new RocksOptions.Adjuster() {
          @Override
          public void adjustFamily(
              Family family, ColumnFamilyOptions options, BlockBasedTableConfig table) {
            options.setWriteBufferSize(1 << 20);
          }

          @Override
          public void adjustDatabase(DBOptions options) {
            options.setRateLimiter(new RateLimiter(FLUSH_BYTES_PER_SECOND));
          }
        });
  }

  /** RocksDB switches memtables at the start of a write, so a STATE batch triggers the flush. */
  private static void writeUntilAutomaticFlush(RocksEngineProvider engines) {
    Engine engine = engines.openEngine(0);
    for (int index = 0; engines.getPropertySum("rocksdb.num-immutable-mem-table") == 0; index++) {
      byte[] key = TestStores.createKey(index).getBytes();
      byte[] record = TestStores.createRecord(index, 8192);
      engine.writeBatch(
          Stream.of(Family.values())
              .<Mutation>map(
                  family -> new Mutation.Put(family, key, family == Family.RECORDS ? record : key))
              .toList());
      engine.writeBatch(STATE_BATCH);
    }
  }
}
