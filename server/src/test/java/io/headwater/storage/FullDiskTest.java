package io.headwater.storage;

import static io.headwater.storage.rocks.TestStores.createKey;
import static io.headwater.storage.rocks.TestStores.createRecord;
import static io.headwater.storage.rocks.TestStores.waitForFlush;
import static io.headwater.storage.rocks.TestStores.writeRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.headwater.storage.rocks.TestStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Fills a small file system, which a child process mounts in a mount namespace of its own. */
final class FullDiskTest {
  private static final int FILE_SYSTEM_MIB = 64;
  private static final int KEY_COUNT = 100;
  private static final int PAYLOAD_BYTES = 3000;

  /** More than the write buffer may hold. */
  private static final int OVERSIZED_PAYLOAD_BYTES = 4 << 20;

  @TempDir Path directory;

  @Test
  void writesAndFlushesResumeWhenSpaceReturns() throws Exception {
    assumeTrue(runWithFileSystem("true") == 0, "mounting a tmpfs needs `unshare -rm`");
    int exitCode =
        runWithFileSystem(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            FullDiskTest.class.getName(),
            directory.resolve("mount").toString());
    assertThat(exitCode).as("%s", Files.readString(directory.resolve("output"))).isZero();
  }

  public static void main(String[] arguments) throws Exception {
    Path storeDirectory = Path.of(arguments[0], "store");
    Path fillerFile = Path.of(arguments[0], "filler");
    CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          LoggerFactory.getLogger(FullDiskTest.class).error("{} failed", thread, failure);
          fatalError.complete(failure);
        });
    try (NodeStore nodeStore = new EngineNodeStore(TestStores.openEngines(storeDirectory))) {
      PartitionStore store = nodeStore.openPartition(0);
      TestStores.writeRecords(store, KEY_COUNT, PAYLOAD_BYTES);
      assertThatThrownBy(() -> Files.write(fillerFile, new byte[FILE_SYSTEM_MIB << 20]))
          .isInstanceOf(IOException.class);

      CompletableFuture<Void> flushed = new CompletableFuture<>();
      store.flush(() -> flushed.complete(null));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> nodeStore.getStatus().writeFailure() != null);
      assertThat(nodeStore.getStatus().diskFull()).isTrue();
      byte[] lastRecord = createRecord(KEY_COUNT, PAYLOAD_BYTES);
      byte[] oversizedRecord = createRecord(0, OVERSIZED_PAYLOAD_BYTES);
      CompletableFuture<Void> written =
          CompletableFuture.runAsync(
              () -> {
                writeRecord(store, createKey(KEY_COUNT), KEY_COUNT + 1, oversizedRecord);
                writeRecord(store, createKey(KEY_COUNT), KEY_COUNT + 2, lastRecord);
              });
      await().during(Duration.ofSeconds(1)).until(() -> !flushed.isDone() && !written.isDone());
      try (PartitionSnapshot snapshot = store.openSnapshot()) {
        verifyRecords(snapshot, KEY_COUNT);
      }
      verifyRecords(store, KEY_COUNT);

      Files.delete(fillerFile);
      CompletableFuture.allOf(flushed, written).get(1, TimeUnit.MINUTES);
      waitForFlush(store);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> nodeStore.getStatus().writeFailure() == null);
    }
    // Opening can free space that the earlier recovery left allocated, and then finds no full disk.
    verifyRecoveryAfterStartWithFullDisk(
        storeDirectory, fillerFile, KEY_COUNT + 3, /* expectsDiskFull= */ false);
    try (NodeStore nodeStore = new EngineNodeStore(TestStores.openEngines(storeDirectory))) {
      var _ = nodeStore.openPartition(0);
    }
    verifyRecoveryAfterStartWithFullDisk(
        storeDirectory, fillerFile, KEY_COUNT + 4, /* expectsDiskFull= */ true);
    verifyFailedImportFreesItsSpace(storeDirectory, fillerFile);
    verifyImportIsCompactedWhenSpaceIsLow(storeDirectory, fillerFile);
    verifyRecoveryAfterACompactionFillsTheDisk(storeDirectory, fillerFile);
    assertThat(fatalError).isNotDone();
  }

  private static void verifyRecoveryAfterStartWithFullDisk(
      Path storeDirectory, Path fillerFile, int sequence, boolean expectsDiskFull)
      throws Exception {
    assertThatThrownBy(() -> Files.write(fillerFile, new byte[FILE_SYSTEM_MIB << 20]))
        .isInstanceOf(IOException.class);
    try (NodeStore nodeStore = new EngineNodeStore(TestStores.openEngines(storeDirectory))) {
      PartitionStore store = nodeStore.openPartition(0);
      if (expectsDiskFull) {
        await().atMost(Duration.ofMinutes(1)).until(() -> nodeStore.getStatus().diskFull());
      }
      verifyRecords(store, KEY_COUNT + 1);

      Files.delete(fillerFile);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> nodeStore.getStatus().writeFailure() == null);
      writeRecord(store, createKey(0), sequence, createRecord(0, PAYLOAD_BYTES));
      waitForFlush(store);
      verifyRecords(store, KEY_COUNT + 1);
    }
  }

  private static void verifyFailedImportFreesItsSpace(Path storeDirectory, Path fillerFile)
      throws Exception {
    try (NodeStore nodeStore = new EngineNodeStore(TestStores.openEngines(storeDirectory))) {
      PartitionStore store = nodeStore.openPartition(1);
      TestStores.writeRecords(store, 4, 1 << 20);
      Export export = store.openExport().get();
      assertThat(export.fileBytes()).isGreaterThan(4 << 20);
      List<byte[]> chunks = TestStores.readChunks(export, new byte[0]);
      var _ = store.beginImport();
      long freeBytes = storeDirectory.toFile().getUsableSpace();
      Files.write(fillerFile, new byte[(int) freeBytes - (2 << 20)]);

      assertThatThrownBy(() -> chunks.forEach(chunk -> store.importChunk(chunk).join()))
          .hasCauseInstanceOf(UncheckedIOException.class);

      assertThat(storeDirectory.resolve("1/import")).doesNotExist();
      Files.delete(fillerFile);
    }
  }

  private static void verifyImportIsCompactedWhenSpaceIsLow(Path storeDirectory, Path fillerFile)
      throws Exception {
    EngineProvider engines = TestStores.openEngines(storeDirectory);
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      PartitionStore store = nodeStore.openPartition(2);
      for (int sequence = 1; sequence <= 4; sequence++) {
        writeRecord(store, createKey(0), sequence, createRecord(sequence, 1 << 20));
        waitForFlush(store);
      }
      List<byte[]> chunks = TestStores.readChunks(store.openExport().get(), new byte[0]);
      assertThat(chunks).hasSizeGreaterThan(4);
      long freeBytes = storeDirectory.toFile().getUsableSpace();
      Files.write(fillerFile, new byte[(int) freeBytes - (10 << 20)]);

      var _ = store.beginImport();
      chunks.forEach(chunk -> store.importChunk(chunk).join());
      store.finishImport();

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> engines.openEngine(2).getFileBytes() < 2 << 20);
      Files.delete(fillerFile);
    }
  }

  private static void verifyRecoveryAfterACompactionFillsTheDisk(
      Path storeDirectory, Path fillerFile) throws Exception {
    int keyCount = 2000;
    EngineProvider engines = TestStores.openEngines(storeDirectory);
    try (NodeStore nodeStore = new EngineNodeStore(engines)) {
      PartitionStore store = nodeStore.openPartition(3);
      TestStores.writeRecords(store, keyCount + 1, PAYLOAD_BYTES);
      writeRecord(store, createKey(keyCount), keyCount + 2, null);
      waitForFlush(store);
      long freeBytes = storeDirectory.toFile().getUsableSpace();
      Files.write(fillerFile, new byte[(int) freeBytes - keyCount * PAYLOAD_BYTES / 2]);

      // Only a job whose output is underestimated starts.
      engines.openEngine(3).requestCompaction(/* liveBytes= */ 0);
      await().atMost(Duration.ofMinutes(1)).until(() -> nodeStore.getStatus().diskFull());
      verifyRecords(store, keyCount);

      Files.delete(fillerFile);
      writeRecord(store, createKey(0), keyCount + 3, createRecord(0, PAYLOAD_BYTES));
      waitForFlush(store);
      verifyRecords(store, keyCount);
      assertThat(store.getRecord(createKey(keyCount))).isNull();
    }
  }

  private static void verifyRecords(PartitionView view, int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      assertThat(view.getRecord(createKey(index))).isEqualTo(createRecord(index, PAYLOAD_BYTES));
    }
  }

  private int runWithFileSystem(String... command) throws Exception {
    String mountPoint = Files.createDirectories(directory.resolve("mount")).toString();
    String script =
        "mount -t tmpfs -o size=%dm tmpfs \"$0\" && exec \"$@\"".formatted(FILE_SYSTEM_MIB);
    List<String> arguments = new ArrayList<>(List.of("env", "unshare", "-rm", "sh", "-c"));
    arguments.addAll(List.of(script, mountPoint));
    arguments.addAll(List.of(command));
    Process process =
        new ProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();
    process.waitFor(3, TimeUnit.MINUTES);
    return process.destroyForcibly().waitFor();
  }
}
