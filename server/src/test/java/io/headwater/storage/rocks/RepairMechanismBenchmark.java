package io.headwater.storage.rocks;

import com.sun.management.OperatingSystemMXBean;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.delta.Deltas;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.storage.*;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;

/**
 * Compares ways to keep a repair invisible, on one RocksDB replica without Raft. Arguments:
 * DIRECTORY load, or DIRECTORY MECHANISM ENDING on a copy of a loaded directory.
 */
@SuppressWarnings("all")
final class RepairMechanismBenchmark {
  enum Mechanism {
    IN_PLACE,
    STAGED,
    UNDO,
    CHECKPOINT
  }

  /** Each group is published after its repair, or all are held and then published or discarded. */
  enum Ending {
    STREAM,
    FORK,
    DISCARD
  }

  static final int KEY_COUNT = 300_000;
  static final int RECORD_BYTES = 3000;
  static final int BATCH_KEYS = 40;
  static final RowKeys ROW_KEYS = new RowKeys(0);

  final PartitionStore store;
  final Mechanism mechanism;
  final SplittableRandom random = new SplittableRandom(1);
  final List<List<Key>> keysByGroup = new ArrayList<>();
  final List<Key> changedKeys = new ArrayList<>();
  EngineView checkpoint;
  long sequence = KEY_COUNT;
  long logBytes;
  int createdCount;

  RepairMechanismBenchmark(PartitionStore store, Mechanism mechanism) {
    this.store = store;
    this.mechanism = mechanism;
    for (int group = 0; group < 64; group++) keysByGroup.add(new ArrayList<>());
    for (int index = 0; index < KEY_COUNT * 1.1; index++) {
      Key key = TestStores.createKey(index);
      keysByGroup.get(key.getSlotGroup()).add(key);
    }
    keysByGroup.forEach(Collections::sort);
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    var engines =
        new RocksEngineProvider(
            new RocksEngineProvider.Config(directory, 256L << 20, 1, false),
            RocksOptions.Adjuster.NONE);
    try (var node = new EngineNodeStore(engines)) {
      PartitionStore store = node.openPartition(0);
      if (arguments[1].equals("load")) {
        TestStores.writeRecords(store, KEY_COUNT, RECORD_BYTES);
        TestStores.waitForFlush(store);
        compact(engines);
        return;
      }
      new RepairMechanismBenchmark(store, Mechanism.valueOf(arguments[1]))
          .run(Ending.valueOf(arguments[2]), engines, directory);
    }
  }

  static void compact(RocksEngineProvider engines) throws Exception {
    engines.openEngine(0).requestCompaction();
    for (long cpu = -1_000_000_000; readCpuNanos() - cpu > 60_000_000; Thread.sleep(3000)) {
      cpu = readCpuNanos();
    }
  }

  void run(Ending ending, RocksEngineProvider engines, Path directory) throws Exception {
    System.out.print(mechanism + " " + ending);
    if (mechanism == Mechanism.CHECKPOINT) {
      measure("open", () -> checkpoint = store.openExport().join().exporter().openRows());
    }
    measure(
        "repair",
        () -> {
          for (int group = 0; group < 64; group++) {
            List<Key> keys =
                keysByGroup.get(group).stream().filter(_ -> random.nextInt(5) == 0).toList();
            for (int start = 0; start < keys.size(); start += BATCH_KEYS) {
              changeKeys(keys.subList(start, Math.min(keys.size(), start + BATCH_KEYS)), true);
              // One live write for four repairs, in any group.
              for (int count = 0; ending == Ending.STREAM && count < BATCH_KEYS / 4; count++) {
                int liveGroup = random.nextInt(64);
                List<Key> candidates = keysByGroup.get(liveGroup);
                changeKeys(
                    List.of(candidates.get(random.nextInt(candidates.size()))), liveGroup >= group);
              }
            }
            if (ending == Ending.STREAM) publishGroup(group);
          }
          flush();
        });
    if (ending == Ending.STREAM) {
      System.out.printf(" log_mb=%.1f", logBytes / 1e6);
      compact(engines);
      System.out.printf(" disk_mb=%d%n", measureDisk(directory) >> 20);
      return;
    }
    Collections.shuffle(changedKeys, new Random(1));
    for (String label : List.of("read20k_cold", "read20k_hot")) {
      int modulus = label.endsWith("hot") ? 2000 : 20_000;
      measure(
          label,
          () -> {
            for (int index = 0; index < 20_000; index++)
              readPublished(changedKeys.get(index % modulus));
          });
    }
    measure(
        ending == Ending.FORK ? "publish" : "discard",
        () -> {
          for (int group = 0; group < 64; group++) {
            if (ending == Ending.FORK) publishGroup(group);
            else discardGroup(group);
          }
        });
    System.out.println();
  }

  void changeKeys(List<Key> keys, boolean unpublished) {
    StoreBatch batch = store.beginBatch();
    for (Key key : keys) {
      KeyState stored = store.getState(key);
      byte[] row =
          unpublished
                  && (mechanism == Mechanism.STAGED
                      || (mechanism == Mechanism.UNDO
                          && stored != null
                          && stored.metadata().version().sequence() > KEY_COUNT))
              ? store.findRow(Table.STAGED_CHANGES, encodeRowKey(key))
              : null;
      KeyState other = row == null ? stored : decodeRow(key, row, stored);
      KeyState base = mechanism == Mechanism.STAGED ? other : stored;
      byte[] record = null;
      byte[] delta = null;
      if (base == null || base.record() == null) {
        record = TestStores.createRecord(random.nextLong(), RECORD_BYTES);
      } else if (random.nextInt(10) > 0) {
        record = base.record().clone();
        for (int field = 0; field < 4; field++) record[20 + random.nextInt(RECORD_BYTES - 20)]++;
        delta = Deltas.encodeDelta(base.record(), record);
      }
      KeyState next = KeyState.createState(key, new Version(1, ++sequence), record);
      changedKeys.add(key);
      if (unpublished && mechanism == Mechanism.STAGED) {
        putRow(batch, key, next, stored, row == null ? delta : null);
        continue;
      }
      if (unpublished && mechanism == Mechanism.UNDO) putRow(batch, key, other, next, null);
      changeKey(batch, key, stored, next, delta);
    }
    batch.commit(TestStores.HEADER);
  }

  void changeKey(StoreBatch batch, Key key, KeyState stored, KeyState next, byte[] delta) {
    batch.changeKey(key, stored == null ? null : stored.metadata(), next, delta);
    logBytes +=
        40 + (delta != null ? delta.length : next == null ? 0 : next.metadata().recordBytes());
  }

  void putRow(StoreBatch batch, Key key, KeyState state, KeyState base, byte[] knownDelta) {
    byte[] record = state == null ? null : state.record();
    boolean isDelta = record != null && base != null && base.record() != null;
    byte[] payload =
        !isDelta
            ? record
            : knownDelta != null ? knownDelta : Deltas.encodeDelta(base.record(), record);
    byte[] row =
        new ByteWriter()
            .writeNullable(state == null ? null : state.metadata(), KeyMetadata::writeTo)
            .writeBoolean(isDelta)
            .writeNullableBytes(payload)
            .toByteArray();
    batch.putRow(Table.STAGED_CHANGES, encodeRowKey(key), row);
    logBytes += 20 + row.length;
  }

  byte[] lastDelta;

  KeyState decodeRow(Key key, byte[] row, KeyState base) {
    var reader = new ByteReader(row);
    KeyMetadata metadata = reader.readNullable(KeyMetadata::readFrom);
    boolean isDelta = reader.readBoolean();
    byte[] payload = reader.readNullable(ByteReader::readSizedBytes);
    lastDelta = isDelta ? payload : null;
    return metadata == null
        ? null
        : KeyState.createState(
            key, metadata.version(), isDelta ? Deltas.applyDelta(base.record(), payload) : payload);
  }

  void publishGroup(int group) {
    if (mechanism == Mechanism.STAGED) applyRows(group);
    if (mechanism == Mechanism.STAGED || mechanism == Mechanism.UNDO) deleteRows(group);
  }

  void discardGroup(int group) {
    if (mechanism == Mechanism.UNDO) applyRows(group);
    if (mechanism == Mechanism.STAGED || mechanism == Mechanism.UNDO) deleteRows(group);
    if (mechanism == Mechanism.CHECKPOINT) {
      // No row names the changed keys, so the rollback scans the group's metadata.
      List<Key> keys = new ArrayList<>();
      store.scanMetadata(
          LeafRange.getSlotGroupLeaves(group),
          (key, metadata) -> metadata.version().sequence() <= KEY_COUNT || keys.add(key));
      StoreBatch batch = store.beginBatch();
      keys.forEach(key -> changeKey(batch, key, store.getState(key), readCheckpoint(key), null));
      batch.commit(TestStores.HEADER);
    }
  }

  void applyRows(int group) {
    Map<Key, byte[]> rows = new TreeMap<>();
    store.scanTable(
        Table.STAGED_CHANGES,
        new byte[] {(byte) group},
        (rowKey, row) ->
            rowKey[0] == group
                && rows.put(new Key(Arrays.copyOfRange(rowKey, 9, rowKey.length)), row) == null);
    StoreBatch batch = store.beginBatch();
    int count = 0;
    for (var row : rows.entrySet()) {
      KeyState stored = store.getState(row.getKey());
      KeyState next = decodeRow(row.getKey(), row.getValue(), stored);
      changeKey(batch, row.getKey(), stored, next, lastDelta);
      if (++count % BATCH_KEYS == 0) {
        batch.commit(TestStores.HEADER);
        batch = store.beginBatch();
      }
    }
    batch.commit(TestStores.HEADER);
  }

  void deleteRows(int group) {
    StoreBatch batch = store.beginBatch();
    batch.deleteRows(
        Table.STAGED_CHANGES, new byte[] {(byte) group}, new byte[] {(byte) (group + 1)});
    batch.commit(TestStores.HEADER);
  }

  KeyState readPublished(Key key) {
    if (mechanism == Mechanism.CHECKPOINT) return readCheckpoint(key);
    if (mechanism != Mechanism.UNDO) return store.getState(key);
    store.getState(key);
    try (PartitionSnapshot snapshot = store.openSnapshot()) {
      return decodeRow(
          key, snapshot.findRow(Table.STAGED_CHANGES, encodeRowKey(key)), snapshot.getState(key));
    }
  }

  /** The loaded records have no patches. */
  KeyState readCheckpoint(Key key) {
    byte[] row = checkpoint.getValue(Family.METADATA, ROW_KEYS.encodeKey(key));
    return row == null
        ? null
        : KeyState.createState(
            key,
            KeyMetadata.readFrom(new ByteReader(row)).version(),
            checkpoint.getValue(Family.RECORDS, ROW_KEYS.encodeKey(key)));
  }

  static byte[] encodeRowKey(Key key) {
    return new ByteWriter()
        .writeByte(key.getSlotGroup())
        .writeLong(key.getHash())
        .writeBytes(key.getBytes())
        .toByteArray();
  }

  void flush() {
    try {
      TestStores.waitForFlush(store);
    } catch (Exception exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Counts each hard-linked file once. */
  static long measureDisk(Path directory) throws Exception {
    Map<Object, Long> sizes = new HashMap<>();
    try (var files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        sizes.put(Files.getAttribute(file, "unix:ino"), Files.size(file));
      }
    }
    return sizes.values().stream().mapToLong(size -> size).sum();
  }

  static void measure(String label, Runnable work) {
    long cpuNanos = readCpuNanos();
    long threadNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    System.out.printf(
        " %s_ms(thread,process)=%d,%d",
        label,
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - threadNanos) / 1_000_000,
        (readCpuNanos() - cpuNanos) / 1_000_000);
  }

  static long readCpuNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }
}
