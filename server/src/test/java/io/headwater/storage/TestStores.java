package io.headwater.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.codec.Deltas;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.record.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/** Helpers shared by the storage tests. */
final class TestStores {
  static final byte[] HEADER = {1};

  private TestStores() {}

  static Key createKey(int index) {
    return new Key(("key:" + index).getBytes(UTF_8));
  }

  /** Returns an incompressible record. */
  static byte[] createRecord(long seed, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(seed).nextBytes(payload);
    return Records.createRecord(0, Records.NO_EXPIRY, payload, 0, payloadBytes);
  }

  /** Commits one write, with a delta if the key has a record. A null record is a delete. */
  static void writeRecord(PartitionStore store, Key key, long sequence, byte[] record) {
    KeyState previous = store.getState(key);
    Version version = new Version(1, sequence);
    boolean hasDelta = record != null && previous != null && previous.record() != null;
    StoreBatch batch = store.beginBatch();
    batch.changeKey(
        key,
        previous == null ? null : previous.metadata(),
        KeyState.createState(key, version, version, record),
        hasDelta ? Deltas.encodeDelta(previous.record(), record) : null);
    batch.commit(HEADER);
  }

  static void writeRecords(PartitionStore store, int keyCount, int payloadBytes) {
    for (int index = 0; index < keyCount; index++) {
      writeRecord(store, createKey(index), index + 1, createRecord(index, payloadBytes));
    }
  }

  static void waitForFlush(PartitionStore store) throws Exception {
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    store.flush(() -> flushed.complete(null));
    flushed.get(1, TimeUnit.MINUTES);
  }

  /** Copies the files of {@code engine} as a crash would leave them; waits for no flush. */
  static void copyDurableFiles(RocksEngine engine, Path target)
      throws IOException, RocksDBException {
    engine.getDatabase().disableFileDeletions();
    Files.createDirectories(target);
    try (Stream<Path> files = Files.list(Path.of(engine.getDatabase().getName()))) {
      for (Path file : files.filter(path -> !path.toString().endsWith(".sst")).toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
    // Listed after the manifest was copied, so these include every table that it names.
    try (Stream<Path> files = Files.list(Path.of(engine.getDatabase().getName()))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".sst")).toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
    engine.getDatabase().enableFileDeletions();
  }
}
