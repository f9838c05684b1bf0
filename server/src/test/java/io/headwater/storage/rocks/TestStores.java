package io.headwater.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.delta.Deltas;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.storage.Engine;
import io.headwater.storage.EngineProvider;
import io.headwater.storage.Export;
import io.headwater.storage.Exporter;
import io.headwater.storage.Family;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.MemoryBudget;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.migration.MigrationHost;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/** Helpers shared by the storage tests. */
public final class TestStores {
  @SuppressWarnings("MutablePublicArray") // No test writes to it.
  public static final byte[] HEADER = {1};

  /** A node that knows whether it is {@code replicated} without reading a header. */
  record Host(int metadataGroupId, boolean replicated) implements MigrationHost {
    @Override
    public int getMetadataGroupId() {
      return metadataGroupId;
    }

    @Override
    public boolean isReplicated(byte[] metadataHeader) {
      return replicated;
    }
  }

  private TestStores() {}

  /** XXH3 multiplies bytes 8 to 15 by zero if bytes 0 to 7 equal those of its default secret. */
  public static Key createCollidingKey(int number) {
    byte[] bytes = Arrays.copyOf(HexFormat.of().parseHex("b8fe6c3923a44bbe"), 32);
    bytes[8] = (byte) number;
    System.arraycopy(new byte[] {'{', 'a', '}'}, 0, bytes, 20, 3);
    return new Key(bytes);
  }

  /** Has the hash of {@link #createCollidingKey}; is longer, but has lower bytes. */
  public static Key createLongerCollidingKey() {
    String prefix =
        "5a442a1ae7cc76c57d01812cf721ad1c000000007b617d000000000000000000000000000000000001";
    return new Key(Arrays.copyOf(HexFormat.of().parseHex(prefix), 64));
  }

  public static Key createKey(int index) {
    return new Key(("key:" + index).getBytes(UTF_8));
  }

  /** Returns an incompressible record. */
  public static byte[] createRecord(long seed, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(seed).nextBytes(payload);
    return Records.createRecord(0, Records.NO_EXPIRY, payload, 0, payloadBytes);
  }

  /** Commits one write, with a delta if the key has a record. A null record is a delete. */
  public static void writeRecord(PartitionStore store, Key key, long sequence, byte[] record) {
    KeyState previous = store.getState(key);
    Version version = new Version(1, sequence);
    boolean hasDelta = record != null && previous != null && previous.record() != null;
    StoreBatch batch = store.beginBatch();
    batch.changeKey(
        KeyWrite.planWrite(
            key,
            previous == null ? null : previous.metadata(),
            KeyState.createState(key, version, record),
            hasDelta ? Deltas.encodeDelta(previous.record(), record) : null,
            store::getBasePatch,
            store::mayHaveBufferedChange));
    batch.commit(HEADER);
  }

  public static void writeRecords(PartitionStore store, int keyCount, int payloadBytes) {
    for (int index = 0; index < keyCount; index++) {
      writeRecord(store, createKey(index), index + 1, createRecord(index, payloadBytes));
    }
  }

  /** Returns an engine that tells {@code observer} the name and arguments of each finished call. */
  public static Engine observeEngine(Engine engine, BiConsumer<String, Object[]> observer) {
    return (Engine)
        Proxy.newProxyInstance(
            Engine.class.getClassLoader(),
            new Class<?>[] {Engine.class},
            (_, method, arguments) -> {
              try {
                Object result = method.invoke(engine, arguments);
                observer.accept(method.getName(), arguments);
                return result;
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
  }

  public static void waitForFlush(PartitionStore store) throws Exception {
    waitForFlush(store::flush);
  }

  static void waitForFlush(Consumer<Runnable> flushRequest) throws Exception {
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    flushRequest.accept(() -> flushed.complete(null));
    flushed.get(1, TimeUnit.MINUTES);
  }

  static RocksEngineProvider.Config createConfig(Path directory, boolean replicated) {
    return new RocksEngineProvider.Config(directory, MemoryBudget.MIN_BYTES, 4, 3, replicated);
  }

  /** Opens engines that refuse damage. */
  public static RocksEngineProvider openEngines(Path directory) {
    return new RocksEngineProvider(createConfig(directory, false), RocksOptions.Adjuster.NONE);
  }

  /** Returns null if the engine of {@code groupId} is empty. */
  static RocksDatabase getDatabase(EngineProvider engines, int groupId) {
    return ((RocksEngine) engines.openEngine(groupId)).readDatabase(database -> database, null);
  }

  static List<TableFile> listTableFiles(RocksDatabase database, Family family) {
    return TableFile.listFiles(
        database.getNativeDatabase().getColumnFamilyMetaData(database.getHandle(family)),
        Long.MAX_VALUE);
  }

  /**
   * Copies what a crash would leave of the engine of {@code groupId} into {@code storeDirectory}.
   */
  public static void copyDurableFiles(EngineProvider engines, int groupId, Path storeDirectory)
      throws IOException, RocksDBException {
    RocksDatabase database = getDatabase(engines, groupId);
    if (database != null) {
      database.getNativeDatabase().disableFileDeletions();
      Path groupDirectory =
          Files.createDirectories(storeDirectory.resolve(Integer.toString(groupId)));
      RocksFiles.linkDatabase(database.getDirectory(), groupDirectory.resolve("1"));
      database.getNativeDatabase().enableFileDeletions();
    }
  }

  /**
   * Returns the files below {@code directory} whose name contains {@code namePart}, largest first.
   */
  static List<Path> listFiles(Path directory, String namePart) throws IOException {
    Map<Path, Long> sizes = new TreeMap<>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sizes.put(file, attributes.size());
            return FileVisitResult.CONTINUE;
          }

          // An open database deletes its obsolete files in the background.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            return failure instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, failure);
          }
        });
    return sizes.keySet().stream()
        .filter(file -> file.getFileName().toString().contains(namePart))
        .sorted(Comparator.comparingLong(file -> -sizes.get(file)))
        .toList();
  }

  /** Overwrites bytes in the middle of the largest data file below {@code directory}. */
  static void corruptLargestFile(Path directory) throws IOException {
    Path file =
        listFiles(directory, ".").stream()
            .filter(path -> RocksFiles.isDataFile(path.getFileName().toString()))
            .findFirst()
            .orElseThrow();
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(64), channel.size() / 2);
    }
  }

  public static List<byte[]> readChunks(Export export, byte[] resumeToken) {
    try (Exporter exporter = export.exporter()) {
      exporter.resumeFrom(resumeToken);
      return Stream.generate(exporter::readChunk).takeWhile(Objects::nonNull).toList();
    }
  }
}
