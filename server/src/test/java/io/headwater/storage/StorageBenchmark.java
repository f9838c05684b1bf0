package io.headwater.storage;

import io.headwater.binary.ByteWriter;
import io.headwater.codec.Deltas;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import io.headwater.record.Slots;
import io.headwater.record.Version;
import io.headwater.workload.GameWorkload;
import io.headwater.workload.GameWorkload.Write;
import io.headwater.workload.GameWorkload.WriteType;
import io.headwater.workload.ValueFormat;
import io.headwater.workload.WorkloadConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.RocksDBException;

/**
 * Measures one node's store under the game workload, applied as a follower applies it: read the
 * previous state, apply the delta, hash, write the key and a queue row. Generating the workload is
 * not counted. Linux only. The first argument is an empty directory; options are system properties
 * (see the fields and {@link PropertyAdjuster}). Results are in journal/storage-layout.md.
 */
final class StorageBenchmark {
  private static final int PARTITION_COUNT = 24;
  private static final int CHUNK_WRITES = 4800;
  private static final int EPOCH = 1;

  private final int playerCount = Integer.getInteger("players", 125_000);
  private final int writeCount = Integer.getInteger("writes", 3_000_000);
  private final int batchSize = Integer.getInteger("batch", 2);
  private final int writesPerFlush = Integer.getInteger("writesPerFlush", 250_000);

  /** Whether the store receives deltas. Without them it rewrites the record at every write. */
  private final boolean passDeltas = !Boolean.getBoolean("wholeRecords");

  /** Whether the queues keep every row, as they do while a sink is unreachable. */
  private final boolean linkCut = Boolean.getBoolean("linkCut");

  /** Whether a batch reads its keys one by one instead of with {@link PartitionView#getStates}. */
  private final boolean serialReads = Boolean.getBoolean("serialReads");

  private final GameWorkload workload =
      new GameWorkload(
          new WorkloadConfig(
              Long.getLong("seed", 1),
              playerCount,
              WorkloadConfig.Writers.valueOf(System.getProperty("writers", "SESSIONS")),
              ValueFormat.valueOf(System.getProperty("format", "JSON")),
              playerCount * 3 / 10,
              WorkloadConfig.DEFAULT_WRITES_PER_SESSION));
  private final PartitionStore[] stores = new PartitionStore[PARTITION_COUNT];
  private final int[] profileVersions = new int[playerCount];
  private final RocksEngine engine;
  private final NodeStore nodeStore;
  private long sequence;

  /** A write with either its delta or its whole record; a delete has neither. */
  private record Change(Key key, byte[] delta, byte[] record) {}

  private StorageBenchmark(Path directory) {
    MemoryBudget budget = new MemoryBudget(Long.getLong("memoryMiB", 1280) << 20);
    engine = new RocksEngine(directory, budget, Throwable::printStackTrace, new PropertyAdjuster());
    nodeStore =
        new EngineNodeStore(
            engine,
            Long.getLong("recordCacheMiB", budget.getRecordCacheBytes() >> 20) << 20,
            Integer.getInteger("patchDivisor", KeyRows.DEFAULT_PATCH_DIVISOR));
    Arrays.setAll(stores, nodeStore::openPartition);
  }

  public static void main(String[] arguments) throws Exception {
    StorageBenchmark benchmark = new StorageBenchmark(Path.of(arguments[0]));
    benchmark.loadRecords();
    benchmark.measureWrites("warm-up", benchmark.writeCount / 3);
    benchmark.measureWrites("writes", benchmark.writeCount - benchmark.writeCount / 3);
    benchmark.measureReads("zipf reads", benchmark.workload::sampleReader);
    SplittableRandom random = new SplittableRandom(1);
    benchmark.measureReads("uniform reads", () -> random.nextInt(benchmark.playerCount));
    benchmark.measureScans();
    Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("RssAnon"))
        .forEach(System.out::println);
    benchmark.nodeStore.close();
  }

  private void loadRecords() throws Exception {
    long startNanos = System.nanoTime();
    List<Write> writes = new ArrayList<>();
    for (int player = 0; player < playerCount; player++) {
      writes.add(new Write(WriteType.SET_PROFILE, player, 0));
      writes.add(new Write(WriteType.HSET_INVENTORY, player, 0));
      writes.add(new Write(WriteType.SET_MATCH, 2L * player, 0));
      writes.add(new Write(WriteType.SET_MATCH, 2L * player + 1, 0));
      if (writes.size() >= CHUNK_WRITES || player == playerCount - 1) {
        applyChanges(createChanges(writes), false);
        writes.clear();
      }
    }
    waitForCompactions();
    System.out.printf(
        "load: %.0f s, device %d MB, %s%n",
        (System.nanoTime() - startNanos) / 1e9, readDeviceBytes() / 1_000_000, describeSpace());
  }

  private void measureWrites(String label, int count) throws Exception {
    long startDeviceBytes = readDeviceBytes();
    long startBackgroundNanos = readBackgroundCpuNanos();
    long foregroundNanos = 0;
    long elapsedNanos = 0;
    for (int done = 0; done < count; done += CHUNK_WRITES) {
      List<List<Change>> changes =
          createChanges(Stream.generate(workload::nextWrite).limit(CHUNK_WRITES).toList());
      foregroundNanos -= readThreadCpuNanos();
      elapsedNanos -= System.nanoTime();
      applyChanges(changes, true);
      foregroundNanos += readThreadCpuNanos();
      elapsedNanos += System.nanoTime();
      for (int read = 0; read < CHUNK_WRITES / 2; read++) {
        Key key = new Key(workload.getData().buildProfileKey(workload.sampleReader()));
        stores[getPartition(key)].getRecord(key);
      }
      if ((done + CHUNK_WRITES) % writesPerFlush < CHUNK_WRITES) {
        Arrays.stream(stores).forEach(store -> store.flush(() -> {}));
      }
    }
    waitForCompactions();
    System.out.printf(
        "%s: CPU %.1f + %.1f us/write (foreground + RocksDB), elapsed %.1f us/write, device %d"
            + " B/write, %s%n",
        label,
        foregroundNanos / 1e3 / count,
        (readBackgroundCpuNanos() - startBackgroundNanos) / 1e3 / count,
        elapsedNanos / 1e3 / count,
        (readDeviceBytes() - startDeviceBytes) / count,
        describeSpace());
  }

  private void measureReads(String label, IntSupplier playerSampler) {
    Histogram latencies = new Histogram(3);
    for (int read = 0; read < 30_000; read++) {
      int player = playerSampler.getAsInt();
      Key key = new Key(workload.getData().buildProfileKey(player));
      PartitionStore store = stores[getPartition(key)];
      long startNanos = System.nanoTime();
      byte[] record = store.getRecord(key);
      latencies.recordValue(System.nanoTime() - startNanos);
      Write lastWrite = new Write(WriteType.SET_PROFILE, player, profileVersions[player]);
      if (!Arrays.equals(record, buildRecord(lastWrite))) {
        throw new AssertionError("wrong record for key=" + key);
      }
    }
    System.out.printf(
        "%s: mean %.1f, p50 %.1f, p99 %.1f us%n",
        label,
        latencies.getMean() / 1e3,
        latencies.getValueAtPercentile(50) / 1e3,
        latencies.getValueAtPercentile(99) / 1e3);
  }

  private void measureScans() {
    long[] keyCount = {0};
    long startNanos = readThreadCpuNanos();
    for (PartitionStore store : stores) {
      store.scanMetadata(LeafRange.ALL, (_, _) -> ++keyCount[0] > 0);
    }
    long metadataNanos = readThreadCpuNanos() - startNanos;
    long verifiedCount = 0;
    startNanos = readThreadCpuNanos();
    try (EnginePartitionSnapshot snapshot = ((EnginePartitionStore) stores[0]).openSnapshot();
        StateCursor cursor = snapshot.openStateCursor(LeafRange.ALL)) {
      while (cursor.readEntry() != null) {
        verifiedCount++;
      }
    }
    long verifyNanos = readThreadCpuNanos() - startNanos;
    startNanos = readThreadCpuNanos();
    int pollCount = 1_000_000;
    for (int poll = 0; poll < pollCount; poll++) {
      PartitionStore store = stores[poll % PARTITION_COUNT];
      store.findExpiredKeys(poll / PARTITION_COUNT, 1);
      store.scanTombstones((_, _) -> false);
      store.scanTable(Table.QUEUE, encodeQueueKey(sequence + 1), (_, _) -> false);
    }
    System.out.printf(
        "scans: metadata %.2f us/key, verification %.1f us/key, three idle polls %.2f us%n",
        metadataNanos / 1e3 / keyCount[0],
        verifyNanos / 1e3 / verifiedCount,
        (readThreadCpuNanos() - startNanos) / 1e3 / pollCount);
  }

  /** Returns the changes of each partition. */
  private List<List<Change>> createChanges(List<Write> writes) {
    List<List<Change>> changes =
        Stream.<List<Change>>generate(ArrayList::new).limit(PARTITION_COUNT).toList();
    for (Write write : writes) {
      Key key = new Key(workload.buildKey(write));
      byte[] record = buildRecord(write);
      byte[] delta = null;
      if (record != null && write.version() > 0) {
        Write previous = new Write(write.type(), write.id(), write.version() - 1);
        delta = Deltas.encodeDelta(buildRecord(previous), record);
      }
      if (write.type() == WriteType.SET_PROFILE) {
        profileVersions[(int) write.id()] = write.version();
      }
      changes.get(getPartition(key)).add(new Change(key, delta, delta == null ? record : null));
    }
    return changes;
  }

  /** Commits one batch of each partition in turn, then trims the queues and purges tombstones. */
  private void applyChanges(List<List<Change>> changes, boolean queued) {
    long firstSequence = sequence;
    int maxSize = changes.stream().mapToInt(List::size).max().orElseThrow();
    for (int start = 0; start < maxSize; start += batchSize) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        List<Change> pending = changes.get(partition);
        if (start < pending.size()) {
          int end = Math.min(pending.size(), start + batchSize);
          applyBatch(stores[partition], pending.subList(start, end), queued);
        }
      }
    }
    for (PartitionStore store : stores) {
      StoreBatch batch = store.beginBatch();
      batch.deleteRowsBefore(Table.QUEUE, encodeQueueKey(linkCut ? 0 : firstSequence));
      store.scanTombstones(
          (key, metadata) -> {
            boolean confirmed = metadata.version().sequence() < firstSequence;
            if (confirmed) {
              batch.changeKey(key, metadata, null, null);
            }
            return confirmed;
          });
      batch.commit(encodeHeader());
    }
  }

  private void applyBatch(PartitionStore store, List<Change> changes, boolean queued) {
    StoreBatch batch = store.beginBatch();
    List<Key> keys = changes.stream().map(Change::key).toList();
    List<KeyState> storedStates =
        serialReads ? keys.stream().map(store::getState).toList() : store.getStates(keys);
    Map<Key, KeyState> changed = new HashMap<>();
    for (int index = 0; index < changes.size(); index++) {
      Change change = changes.get(index);
      Key key = change.key;
      KeyState previous = changed.getOrDefault(key, storedStates.get(index));
      byte[] record =
          change.delta == null ? change.record : Deltas.applyDelta(previous.record(), change.delta);
      Version version = new Version(EPOCH, ++sequence);
      KeyState next = KeyState.createState(key, version, version, record);
      changed.put(key, next);
      batch.changeKey(
          key,
          previous == null ? null : previous.metadata(),
          next,
          passDeltas ? change.delta : null);
      if (queued) {
        ByteWriter row = new ByteWriter(192).writeSizedBytes(key.getBytes());
        row.writeLong(sequence).writeLong(next.metadata().hash().low());
        row.writeNullable(
            change.delta == null ? record : change.delta,
            (bytes, writer) -> writer.writeSizedBytes(bytes));
        batch.putRow(Table.QUEUE, encodeQueueKey(sequence), row.toByteArray());
      }
    }
    batch.commit(encodeHeader());
  }

  private byte[] buildRecord(Write write) {
    byte[] value = workload.buildValue(write);
    return value == null
        ? null
        : Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
  }

  private byte[] encodeHeader() {
    return Arrays.copyOf(encodeQueueKey(sequence), 128);
  }

  private void waitForCompactions() throws Exception {
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    engine.flush(() -> flushed.complete(null));
    flushed.get();
    do {
      Thread.sleep(200);
    } while (engine.getDatabase().getLongProperty("rocksdb.num-running-compactions") > 0);
  }

  private String describeSpace() throws RocksDBException {
    StringBuilder text = new StringBuilder("MB on disk:");
    for (Family family : List.of(Family.METADATA, Family.RECORDS, Family.QUEUE)) {
      long bytes = 0;
      for (String name : List.of("rocksdb.live-sst-files-size", "rocksdb.live-blob-file-size")) {
        bytes += engine.getDatabase().getLongProperty(engine.getHandle(family), name);
      }
      text.append(" %s %d".formatted(family, bytes / 1_000_000));
    }
    long recordBytes =
        Arrays.stream(stores)
            .mapToLong(store -> store.summarizeLeaves(LeafRange.ALL).recordBytes())
            .sum();
    return text + ", raw " + recordBytes / 1_000_000;
  }

  private static int getPartition(Key key) {
    return Slots.getPartition(Slots.computeSlot(key.getBytes()), PARTITION_COUNT);
  }

  private static byte[] encodeQueueKey(long sequence) {
    return new ByteWriter(16).writeLong(EPOCH).writeLong(sequence).getBuffer();
  }

  private static long readThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long readDeviceBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("write_bytes: "))
        .mapToLong(line -> Long.parseLong(line.substring("write_bytes: ".length())))
        .sum();
  }

  /** Adds the user and system time, in ticks of 10 ms, of RocksDB's threads. */
  private static long readBackgroundCpuNanos() throws IOException {
    long tickCount = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        String[] fields = Files.readString(thread.resolve("stat")).split(" ", -1);
        if (fields[1].startsWith("(rocksdb:")) {
          tickCount += Long.parseLong(fields[13]) + Long.parseLong(fields[14]);
        }
      }
    }
    return tickCount * 10_000_000;
  }

  /** Applies {@code directReads} and options such as {@code RECORDS.blockKiB}. */
  private static final class PropertyAdjuster implements RocksOptions.Adjuster {
    @Override
    public void adjustDatabase(DBOptions options) {
      options.setUseDirectReads(Boolean.getBoolean("directReads"));
    }

    @Override
    public void adjustFamily(
        Family family, ColumnFamilyOptions options, BlockBasedTableConfig table) {
      table.setBlockSize(Long.getLong(family + ".blockKiB", table.blockSize() >> 10) << 10);
      options.setWriteBufferSize(
          Long.getLong(family + ".memtableMiB", options.writeBufferSize() >> 20) << 20);
      options.setCompressionType(
          CompressionType.valueOf(
              System.getProperty(family + ".compression", options.compressionType().name())));
      options.setBottommostCompressionType(
          CompressionType.valueOf(
              System.getProperty(
                  family + ".bottommostCompression", options.bottommostCompressionType().name())));
      options.setCompactionStyle(
          CompactionStyle.valueOf(
              System.getProperty(family + ".compaction", options.compactionStyle().name())));
      options.setLevel0FileNumCompactionTrigger(
          Integer.getInteger(family + ".level0Files", options.level0FileNumCompactionTrigger()));
      if (System.getProperty(family + ".dictionaryKiB") != null) {
        options.setCompressionOptions(
            new CompressionOptions()
                .setLevel(1)
                .setMaxDictBytes(Integer.getInteger(family + ".dictionaryKiB") << 10));
      }
      if (Boolean.getBoolean(family + ".blobs")) {
        options
            .setEnableBlobFiles(true)
            .setMinBlobSize(512)
            .setBlobCompressionType(CompressionType.LZ4_COMPRESSION)
            .setEnableBlobGarbageCollection(true)
            .setBlobCompactionReadaheadSize(2 << 20)
            .setTargetFileSizeBase(4 << 20)
            .setMaxBytesForLevelBase(16 << 20);
      }
    }
  }
}
