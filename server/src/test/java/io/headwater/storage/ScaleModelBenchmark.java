package io.headwater.storage;

import io.headwater.binary.ByteWriter;
import io.headwater.delta.Deltas;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.storage.recent.EntryContext;
import io.headwater.storage.rocks.ScaleModelStore;
import io.headwater.storage.rocks.ScaleModelStore.FamilyWork;
import io.headwater.storage.rocks.TestStores;
import io.headwater.wal.FlushRotation;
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
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Measures the store as a model of a node with 375,000 sessions and 37,500 applied writes/s; by
 * default a 1/512 model with 250 million keys. Keys, sessions, memory and the sizes of levels and
 * files are divided alike, so the LSM tree has its real depth. Linux only. The argument is an empty
 * directory, or a copy of one that a run with {@code rounds=0} has loaded; options are system
 * properties (see the fields and {@link ScaleModelStore}). Results are in
 * journal/decisions/store-cost.md.
 */
final class ScaleModelBenchmark {
  private static final int SCALE = ScaleModelStore.SCALE;
  private static final int PLAYER_COUNT = Integer.getInteger("keys", 250_000_000) / 4 / SCALE;
  private static final int WRITES_PER_SECOND = 37_500 / SCALE;
  private static final long WRITES_PER_TURN =
      FlushRotation.CHANGES_PER_ROTATION / SCALE / ScaleModelStore.PARTITION_COUNT;

  /** A loaded profile or inventory has the patch of up to this many earlier writes. */
  private static final int MAX_INITIAL_AGE = 60;

  private static final int LOADED_CHANGES_PER_PLAYER = 6;
  private static final int READ_COUNT = 30_000;

  private final int roundCount = Integer.getInteger("rounds", 4);
  private final int writesPerRound = Integer.getInteger("writes", 2_000_000);
  private final int batchSize = Integer.getInteger("batch", 2);

  /** From this round on, no sink confirms the queue's rows. */
  private final int firstCutRound = Integer.getInteger("cutRound", Integer.MAX_VALUE);

  private final GameWorkload workload =
      new GameWorkload(
          new WorkloadConfig(
              Long.getLong("seed", 1),
              PLAYER_COUNT,
              WorkloadConfig.Writers.valueOf(System.getProperty("writers", "SESSIONS")),
              ValueFormat.valueOf(System.getProperty("format", "JSON")),
              375_000 / SCALE,
              WorkloadConfig.DEFAULT_WRITES_PER_SESSION));
  private final int[] profileVersions = new int[PLAYER_COUNT];
  private final ScaleModelStore model;
  private final List<PartitionStore> stores;
  private final Version[] positions;
  private long sequence;
  private Version confirmedPosition = Version.ZERO;

  /** A write with either its delta or its whole record; a delete has neither. */
  private record Change(Key key, byte[] delta, byte[] record) {}

  private ScaleModelBenchmark(ScaleModelStore model) {
    this.model = model;
    stores = model.listPartitions();
    positions = new Version[stores.size()];
    Arrays.fill(positions, Version.ZERO);
  }

  public static void main(String[] arguments) throws Exception {
    try (var model = new ScaleModelStore(Path.of(arguments[0]))) {
      var benchmark = new ScaleModelBenchmark(model);
      benchmark.loadRecords();
      for (int round = 0; round < benchmark.roundCount; round++) {
        benchmark.measureWrites(/* cut= */ round >= benchmark.firstCutRound);
      }
      benchmark.measureUncachedReads();
      benchmark.measureScans();
      for (Family family : Family.values()) {
        System.err.println(model.formatStatistics(family));
      }
    }
  }

  private void loadRecords() throws Exception {
    if (stores.getFirst().getKeyCount() > 0) {
      sequence = (long) LOADED_CHANGES_PER_PLAYER * PLAYER_COUNT;
      Arrays.fill(positions, new Version(1, sequence));
      return;
    }
    for (int player = 0; player < PLAYER_COUNT; player++) {
      List<Change> changes = new ArrayList<>();
      for (WriteType type : List.of(WriteType.SET_PROFILE, WriteType.HSET_INVENTORY)) {
        Change initial = createChange(new Write(type, player, 0));
        byte[] base = buildRecord(new Write(type, player, player % (MAX_INITIAL_AGE + 1)));
        changes.add(new Change(initial.key, null, base));
        changes.add(new Change(initial.key, Deltas.encodeDelta(base, initial.record), null));
      }
      changes.add(createChange(new Write(WriteType.SET_MATCH, 2L * player, 0)));
      changes.add(createChange(new Write(WriteType.SET_MATCH, 2L * player + 1, 0)));
      applyChanges(changes);
      if (player % 500 == 0) {
        trimQueuesAndTombstones(sequence);
        model.waitForCompactions();
      }
    }
    for (PartitionStore store : stores) {
      TestStores.waitForFlush(store);
    }
    model.waitForCompactions();
    System.out.printf("load, per key: %s%n", describeWork(Map.of(), 4L * PLAYER_COUNT));
  }

  private void measureWrites(boolean cut) throws Exception {
    Map<Family, FamilyWork> startWork = new EnumMap<>(Family.class);
    for (Family family : Family.values()) {
      startWork.put(family, model.measureWork(family));
    }
    long backgroundNanos = -readBackgroundCpuNanos();
    long foregroundNanos = 0;
    int writeCount = 0;
    for (int turn = 0; writeCount < writesPerRound; turn++) {
      for (long turnEnd = writeCount + WRITES_PER_TURN; writeCount < turnEnd; ) {
        List<Change> changes =
            Stream.generate(workload::nextWrite)
                .limit(WRITES_PER_SECOND / 3)
                .map(this::createChange)
                .toList();
        // Sinks confirm a write after about a third of a second.
        long confirmedSequence = sequence;
        foregroundNanos -= readThreadCpuNanos();
        applyChanges(changes);
        if (!cut) {
          trimQueuesAndTombstones(confirmedSequence);
        }
        foregroundNanos += readThreadCpuNanos();
        writeCount += changes.size();
      }
      TestStores.waitForFlush(stores.get(turn % stores.size()));
      model.waitForCompactions();
    }
    backgroundNanos += readBackgroundCpuNanos();
    System.out.printf(
        "per write: CPU %.1f + %.1f us (foreground + background), %s%n",
        foregroundNanos / 1e3 / writeCount,
        backgroundNanos / 1e3 / writeCount,
        describeWork(startWork, writeCount));
  }

  private void measureUncachedReads() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    Histogram latencies = new Histogram(3);
    long systemCallCount = -countReadCalls();
    long cpuNanos = 0;
    for (int read = 0; read < READ_COUNT; read++) {
      int player = random.nextInt(PLAYER_COUNT);
      Write lastWrite = new Write(WriteType.SET_PROFILE, player, profileVersions[player]);
      Key key = new Key(workload.buildKey(lastWrite));
      cpuNanos -= readThreadCpuNanos();
      long startNanos = System.nanoTime();
      byte[] record = stores.get(getPartition(key)).getRecord(key);
      latencies.recordValue(System.nanoTime() - startNanos);
      cpuNanos += readThreadCpuNanos();
      if (!Arrays.equals(record, buildRecord(lastWrite))) {
        throw new AssertionError("wrong record for key=" + key);
      }
    }
    System.out.printf(
        "uniform reads: CPU %.1f us, p50 %.1f us, p99 %.1f us, %.2f read calls each%n",
        cpuNanos / 1e3 / READ_COUNT,
        latencies.getValueAtPercentile(50) / 1e3,
        latencies.getValueAtPercentile(99) / 1e3,
        (double) (systemCallCount + countReadCalls()) / READ_COUNT);
  }

  private void measureScans() {
    PartitionStore store = stores.getFirst();
    long startNanos = readThreadCpuNanos();
    store.scanMetadata(LeafRange.ALL, (_, _) -> true);
    long metadataEndNanos = readThreadCpuNanos();
    long keyCount = 0;
    try (EnginePartitionSnapshot snapshot = ((EnginePartitionStore) store).openSnapshot();
        StateCursor cursor = snapshot.openStateCursor(LeafRange.ALL)) {
      while (cursor.readEntry() != null) {
        keyCount++;
      }
    }
    System.out.printf(
        "scans: metadata %.2f us/key, verification %.1f us/key%n",
        (metadataEndNanos - startNanos) / 1e3 / keyCount,
        (readThreadCpuNanos() - metadataEndNanos) / 1e3 / keyCount);
  }

  private Change createChange(Write write) {
    Key key = new Key(workload.buildKey(write));
    byte[] record = buildRecord(write);
    if (write.type() == WriteType.SET_PROFILE) {
      profileVersions[(int) write.id()] = write.version();
    }
    if (record == null || write.version() == 0) {
      return new Change(key, null, record);
    }
    byte[] previous = buildRecord(new Write(write.type(), write.id(), write.version() - 1));
    return new Change(key, Deltas.encodeDelta(previous, record), null);
  }

  private int getPartition(Key key) {
    return Math.floorMod(key.getHash(), stores.size());
  }

  private void applyChanges(List<Change> changes) {
    changes.stream()
        .collect(Collectors.groupingBy(change -> getPartition(change.key)))
        .forEach(
            (partition, partitionChanges) ->
                partitionChanges.stream()
                    .gather(Gatherers.windowFixed(batchSize))
                    .forEach(batch -> applyBatch(partition, batch)));
  }

  private void applyBatch(int partition, List<Change> changes) {
    PartitionStore store = stores.get(partition);
    StoreBatch batch = store.beginBatch();
    Version endPosition = new Version(1, sequence + changes.size());
    batch.beginEntry(
        new EntryContext(
            positions[partition],
            endPosition,
            confirmedPosition,
            sequence * 1000 / WRITES_PER_SECOND));
    positions[partition] = endPosition;
    Map<Key, KeyState> changedStates = new HashMap<>();
    Map<Key, BasePatch> changedPatches = new HashMap<>();
    ByteWriter queueRow = new ByteWriter(192 * changes.size());
    for (Change change : changes) {
      Key key = change.key;
      KeyState base = changedStates.get(key);
      if (base == null && change.delta != null) {
        base = store.getState(key);
      }
      KeyMetadata previous =
          base != null ? base.metadata() : change.record == null ? store.getMetadata(key) : null;
      byte[] record =
          change.delta == null ? change.record : Deltas.applyDelta(base.record(), change.delta);
      Version version = new Version(1, ++sequence);
      KeyState next = KeyState.createState(key, version, record);
      changedStates.put(key, next);
      KeyWrite write =
          KeyWrite.planWrite(
              key,
              previous,
              next,
              change.delta,
              _ ->
                  changedPatches.containsKey(key)
                      ? changedPatches.get(key)
                      : store.getBasePatch(key),
              store::mayHaveBufferedChange);
      changedPatches.put(key, write.patch());
      batch.changeKey(write);
      next.metadata().hash().writeTo(queueRow.writeSizedBytes(key.getBytes()));
      queueRow.writeNullableBytes(change.delta == null ? record : change.delta);
    }
    batch.putRow(Table.QUEUE, encodePosition(sequence), queueRow.toByteArray());
    commitBatch(batch);
  }

  private void trimQueuesAndTombstones(long confirmedSequence) {
    confirmedPosition = new Version(1, confirmedSequence);
    stores.forEach(store -> trimQueueAndTombstones(store, confirmedSequence));
  }

  private void trimQueueAndTombstones(PartitionStore store, long confirmedSequence) {
    StoreBatch batch = store.beginBatch();
    batch.deleteRowsBefore(Table.QUEUE, encodePosition(confirmedSequence));
    store.scanTombstones(
        Version.ZERO,
        (key, metadata) -> {
          boolean confirmed = metadata.version().sequence() < confirmedSequence;
          if (confirmed) {
            batch.changeKey(KeyWrite.createWhole(key, metadata, null));
          }
          return confirmed;
        });
    commitBatch(batch);
  }

  private void commitBatch(StoreBatch batch) {
    batch.commit(Arrays.copyOf(encodePosition(sequence), 128));
  }

  private byte[] buildRecord(Write write) {
    byte[] value = workload.buildValue(write);
    return value == null
        ? null
        : Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
  }

  private String describeWork(Map<Family, FamilyWork> startWork, long operationCount)
      throws Exception {
    var description = new StringJoiner("; ");
    for (Family family : Family.values()) {
      FamilyWork start = startWork.getOrDefault(family, new FamilyWork(0, 0));
      FamilyWork end = model.measureWork(family);
      description.add(
          "%s %.0f B, %.1f us, %d MB"
              .formatted(
                  family,
                  (end.writtenBytes() - start.writtenBytes()) / operationCount,
                  (end.cpuSeconds() - start.cpuSeconds()) * 1e6 / operationCount,
                  model.getPropertySum(family, "rocksdb.live-sst-files-size") / 1_000_000));
    }
    long rawBytes =
        stores.stream()
            .mapToLong(store -> store.summarizeLeaves(LeafRange.ALL).recordBytes())
            .sum();
    return description.add("%d MB raw".formatted(rawBytes / 1_000_000)).toString();
  }

  private static byte[] encodePosition(long sequence) {
    return new Version(1, sequence).encodeSortable();
  }

  private static long readThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long countReadCalls() throws IOException {
    return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
        .filter(line -> line.startsWith("syscr: "))
        .mapToLong(line -> Long.parseLong(line.substring("syscr: ".length())))
        .sum();
  }

  /** Adds the CPU time of RocksDB's threads and of the store's own. */
  private static long readBackgroundCpuNanos() throws IOException {
    long cpuNanos = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        try {
          String name = Files.readString(thread.resolve("comm"));
          if (name.startsWith("rocksdb:") || name.startsWith("storage-")) {
            String statistics = Files.readString(thread.resolve("schedstat"));
            cpuNanos += Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
          }
        } catch (IOException exception) {
          // A compiler thread has exited since the listing.
        }
      }
    }
    return cpuNanos;
  }
}
