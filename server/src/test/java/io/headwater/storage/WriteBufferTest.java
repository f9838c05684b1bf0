package io.headwater.storage;

import static io.headwater.storage.rocks.TestStores.createKey;
import static io.headwater.storage.rocks.TestStores.createRecord;
import static io.headwater.storage.rocks.TestStores.writeRecord;
import static io.headwater.storage.rocks.TestStores.writeRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.delta.Deltas;
import io.headwater.delta.Patches;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.simulation.MemoryEngine;
import io.headwater.storage.cache.RecordCache;
import io.headwater.storage.rocks.TestStores;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Tests what reaches the engine, and when. {@link StoreModelTest} covers what readers see. */
class WriteBufferTest {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int PAYLOAD_BYTES = 3000;
  private static final Key KEY = createKey(0);

  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private final List<MemoryEngine> engines = List.of(createEngine(), createEngine());
  private final MemoryEngine engine = engines.getFirst();
  private final List<Mutation> writtenMutations = new ArrayList<>();
  private final CheckpointScheduler scheduler = new CheckpointScheduler(BUFFER_BYTES);
  private final EnginePartitionStore store = openPartition(0);
  private Runnable afterEngineWrite = () -> {};

  @AfterEach
  void verifySnapshotsAreClosed() {
    assertThat(engine.getOpenSnapshotCount()).isZero();
  }

  @Test
  void checkpointWritesOneRowForAllDeltasOfAKey() {
    writeVersions(0, 1);
    store.writeCheckpoint();
    writtenMutations.clear();

    writeVersions(1, 20);
    assertThat(writtenMutations).isEmpty();
    store.writeCheckpoint();
    assertThat(writtenMutations)
        .map(Mutation::family)
        .containsExactly(Family.METADATA, Family.STATE);
    assertThat(store.getRecord(KEY)).isEqualTo(createVersion(19));
  }

  @Test
  void purgedKeysAndTrimmedQueueRowsAreNeverWritten() {
    writeVersions(0, 1);
    writeRecord(store, KEY, 2, null);
    StoreBatch append = store.beginBatch();
    append.putRow(Table.QUEUE, new byte[] {1}, new byte[100]);
    append.commit(TestStores.HEADER);
    StoreBatch removal = store.beginBatch();
    removal.changeKey(KeyWrite.createWhole(KEY, store.getMetadata(KEY), null));
    removal.deleteRowsBefore(Table.QUEUE, new byte[] {2});
    removal.commit(TestStores.HEADER);

    store.writeCheckpoint();
    assertThat(writtenMutations)
        .filteredOn(
            mutation ->
                !(mutation instanceof Mutation.Put put
                    && put.family() == Family.STATE
                    && Arrays.equals(put.key(), Section.STATE.getStartKey())))
        .singleElement()
        .isInstanceOf(Mutation.DeleteRange.class);
  }

  @Test
  void queueTrimDoesNotDeleteTheRowsOfAnEarlierTrimAgain() {
    for (byte rowKey = 1; rowKey <= 3; rowKey++) {
      writtenMutations.clear();
      StoreBatch batch = store.beginBatch();
      batch.putRow(Table.QUEUE, new byte[] {rowKey}, new byte[100]);
      batch.deleteRowsBefore(Table.QUEUE, new byte[] {rowKey});
      batch.commit(TestStores.HEADER);
      store.writeCheckpoint();
    }

    assertThat(writtenMutations)
        .filteredOn(Mutation.DeleteRange.class::isInstance)
        .map(mutation -> ((Mutation.DeleteRange) mutation).startKey())
        .containsExactly(Table.QUEUE.getSection().encodeRowKey(new byte[] {2}));
  }

  @Test
  void patchesApplyOnceWhileBothTheBufferAndTheEngineHoldThem() {
    writeVersions(0, 1);
    store.writeCheckpoint();
    writeIncrement(1);
    writeIncrement(2);
    List<PartitionSnapshot> snapshots = new ArrayList<>();
    afterEngineWrite =
        () -> {
          assertThat(store.getRecord(KEY)).isEqualTo(createVersion(2));
          writeIncrement(3);
          writeIncrement(4);
          snapshots.add(store.openSnapshot());
        };
    store.writeCheckpoint();
    afterEngineWrite = () -> {};
    writeIncrement(5);
    store.writeCheckpoint();

    try (PartitionSnapshot snapshot = snapshots.getFirst()) {
      assertThat(snapshot.getRecord(KEY)).isEqualTo(createVersion(4));
    }
    assertThat(store.getRecord(KEY)).isEqualTo(createVersion(5));
  }

  @Test
  void commitWritesTheCheckpointIfNoBackgroundThreadDoes() {
    for (int index = 0; index < 2000; index++) {
      writeRecord(store, createKey(index), index + 1, createRecord(index, PAYLOAD_BYTES));
      long writtenCount =
          writtenMutations.stream().filter(mutation -> mutation.family() == Family.RECORDS).count();
      assertThat((index + 1 - writtenCount) * PAYLOAD_BYTES)
          .isLessThan(2 * scheduler.getCheckpointBytes());
    }
    assertThat(backgroundTasks).hasSize(1);
  }

  @Test
  void countsTheKeyChangesOfAllPartitions() {
    writeRecords(store, 2, PAYLOAD_BYTES);
    writeRecords(openPartition(1), 3, PAYLOAD_BYTES);
    assertThat(scheduler.getChangeCount()).isEqualTo(5);
  }

  @Test
  void checkpointDoesNotHideADamagedRow() {
    writeVersions(0, 2);
    store.writeCheckpoint();
    writeIncrement(2);
    assertThat(engine.damageRow(Family.METADATA, RowKeys.encodeKey(KEY))).isTrue();
    store.writeCheckpoint();
    assertThatThrownBy(() -> store.getRecord(KEY)).isInstanceOf(DamagedDataException.class);
    assertThat(store.getDamage()).isNotNull();
  }

  @Test
  void readErrorDelaysACheckpointAndItsFlushWithoutLosingThePatch() {
    writeVersions(0, 2);
    store.writeCheckpoint();
    writeIncrement(2);
    engine.setUnreadable(true);
    var flushed = new CompletableFuture<Boolean>();
    store.flush(() -> flushed.complete(true));
    Stream.generate(backgroundTasks::poll).takeWhile(Objects::nonNull).forEach(Runnable::run);
    assertThat(flushed).isNotDone();

    engine.setUnreadable(false);
    store.writeCheckpoint();
    Stream.generate(backgroundTasks::poll).takeWhile(Objects::nonNull).forEach(Runnable::run);

    assertThat(flushed).isDone();
    assertThat(store.getRecord(KEY)).isEqualTo(createVersion(2));
  }

  @Test
  void checkpointFindsAnIncrementThatDoesNotFollowTheStoredRow() {
    writeVersions(0, 1);
    store.writeCheckpoint();
    writeIncrement(2);

    store.writeCheckpoint();

    assertThat(store.getDamage()).contains("which its patch does not follow");
    assertThatThrownBy(() -> store.getRecord(KEY)).isInstanceOf(DamagedDataException.class);
  }

  @Test
  void separatesKeysWithEqualHashes() {
    List<Key> keys =
        List.of(
            TestStores.createCollidingKey(1),
            TestStores.createCollidingKey(2),
            TestStores.createCollidingKey(3));
    assertThat(keys).map(Key::getHash).containsOnly(keys.getFirst().getHash());
    for (int version = 0; version < 9; version++) {
      writeRecord(store, keys.get(2 - version % 3), version + 1, createVersion(version));
    }
    for (int round = 0; round < 2; round++) {
      assertThat(keys.stream().map(store::getRecord))
          .containsExactly(createVersion(8), createVersion(7), createVersion(6));
      List<Key> scannedKeys = new ArrayList<>();
      store.scanMetadata(LeafRange.ALL, (key, _) -> scannedKeys.add(key));
      assertThat(scannedKeys).isEqualTo(keys);
      store.writeCheckpoint();
    }
  }

  /** Each version appends a byte, so a patch that is applied twice gives a wrong record. */
  private static byte[] createVersion(int version) {
    return createRecord(0, PAYLOAD_BYTES + version);
  }

  private void writeVersions(int startVersion, int endVersion) {
    for (int version = startVersion; version < endVersion; version++) {
      writeRecord(store, KEY, version + 1, createVersion(version));
    }
  }

  /** Writes {@code version} as a follower does that gets only the patch from the one before. */
  private void writeIncrement(int version) {
    byte[] previousRecord = createVersion(version - 1);
    byte[] record = createVersion(version);
    byte[] increment =
        Patches.createPatch(
            previousRecord.length, Deltas.encodeDelta(previousRecord, record), record);
    KeyMetadata previous =
        KeyState.createState(KEY, new Version(1, version), previousRecord).metadata();
    KeyMetadata next = KeyState.createState(KEY, new Version(1, version + 1), record).metadata();
    StoreBatch batch = store.beginBatch();
    batch.changeKey(new KeyWrite(KEY, previous, next, null, null, increment, null));
    batch.commit(TestStores.HEADER);
  }

  private MemoryEngine createEngine() {
    return new MemoryEngine(MemoryEngine.Image.EMPTY, 1, backgroundTasks::add);
  }

  private EnginePartitionStore openPartition(int partition) {
    Engine observedEngine =
        TestStores.observeEngine(
            engines.get(partition),
            (methodName, arguments) -> {
              if (methodName.equals("writeBatch")) {
                ((List<?>) arguments[0]).forEach(item -> writtenMutations.add((Mutation) item));
                afterEngineWrite.run();
              }
            });
    return new EnginePartitionStore(observedEngine, partition, new RecordCache(0), scheduler);
  }
}
