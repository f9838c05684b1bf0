package io.headwater.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
    try (RocksEngine engine = openEngine("original")) {
      // The memtable identifiers of STATE must exceed those of the other families.
      for (int count = 0; count < 3; count++) {
        engine.writeBatch(STATE_BATCH);
        waitForFlush(engine);
      }
      writeUntilAutomaticFlush(engine);
      engine.writeBatch(
          List.of(
              new Mutation.Put(
                  Family.STATE, LAST_KEY, TestStores.createRecord(0, FLUSH_BYTES_PER_SECOND))));
      waitForFlush(engine);
      TestStores.copyDurableFiles(engine, directory.resolve("copy"));
    }
    try (RocksEngine copy = openEngine("copy")) {
      assertThat(copy.getValue(Family.STATE, LAST_KEY)).isNotNull();
    }
  }

  private RocksEngine openEngine(String name) {
    return new RocksEngine(
        directory.resolve(name),
        new MemoryBudget(MemoryBudget.MIN_BYTES),
        Throwable::printStackTrace,
        new RocksOptions.Adjuster() {
          @Override
          public void adjustDatabase(DBOptions options) {
            options.setRateLimiter(new RateLimiter(FLUSH_BYTES_PER_SECOND));
          }
        });
  }

  /** RocksDB switches memtables at the start of a write, so a STATE batch triggers the flush. */
  private static void writeUntilAutomaticFlush(RocksEngine engine) {
    for (int index = 0; engine.getPropertySum("rocksdb.num-immutable-mem-table") == 0; index++) {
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

  private static void waitForFlush(Engine engine) throws Exception {
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    engine.flush(() -> flushed.complete(null));
    flushed.get(1, TimeUnit.MINUTES);
  }
}
