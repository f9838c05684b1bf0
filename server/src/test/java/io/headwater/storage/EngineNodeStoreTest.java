package io.headwater.storage;

import static io.headwater.storage.rocks.TestStores.createKey;
import static io.headwater.storage.rocks.TestStores.createRecord;
import static io.headwater.storage.rocks.TestStores.writeRecord;
import static io.headwater.storage.rocks.TestStores.writeRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.simulation.MemoryEngine;
import io.headwater.simulation.MemoryEngineProvider;
import io.headwater.storage.cache.RecordCache;
import io.headwater.storage.rocks.TestStores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class EngineNodeStoreTest {
  private final MemoryEngineProvider engines = new MemoryEngineProvider(1, Runnable::run);
  private final MemoryEngine engine = engines.openEngine(0);
  private final PartitionStore store = new EngineNodeStore(engines).openPartition(0);

  @Test
  void loadsTreeAfterSeveralCheckpoints() {
    for (int sequence = 1; sequence <= 40_000; sequence++) {
      writeRecord(store, createKey(sequence % 5000), sequence, createRecord(sequence, 10));
      if (sequence % 7001 == 0) {
        PartitionStore reopened = reopenPartition(0);
        for (int part = 0; part < 64; part++) {
          LeafRange range = LeafRange.ALL.getPart(part, 64);
          assertThat(reopened.summarizeLeaves(range)).isEqualTo(store.summarizeLeaves(range));
        }
      }
    }
    byte[] checkpointKey = Section.TREE_CHECKPOINT.getStartKey();
    assertThat(engine.getValue(Family.STATE, checkpointKey)).isNotNull();
  }

  @Test
  void opensEmptyIfTheTreeIsDamaged() {
    writeRecords(store, 100, 300);
    assertThat(engine.damageRow(Family.STATE, RowKeys.encodeTreeLogKey(3))).isTrue();
    PartitionStore reopened = reopenPartition(0);
    assertThat(reopened.getHeader()).isNull();
    assertThat(reopened.getState(createKey(1))).isNull();
    assertThat(reopened.summarizeLeaves(LeafRange.ALL).keyCount()).isZero();
  }

  @Test
  void damagedRecordIsNeitherReadNorExported() {
    writeRecords(store, 10, 300);
    engine.damageRecord(createKey(3));
    assertThatThrownBy(() -> store.getRecord(createKey(3)))
        .isInstanceOf(DamagedDataException.class);
    assertThatThrownBy(() -> TestStores.readChunks(store.openExport().join(), new byte[0]))
        .isInstanceOf(DamagedDataException.class);
    assertThat(engine.getOpenSnapshotCount()).isZero();
  }

  @Test
  void smallChangesLeaveTheBaseRecordUntilThePatchIsLarge() {
    Key key = createKey(1);
    byte[] rowKey = RowKeys.encodeKey(key);
    byte[] base = createRecord(1, 3000);
    writeRecord(store, key, 1, base);
    byte[] record = base;
    int writeCount = 0;
    while (Arrays.equals(engine.getValue(Family.RECORDS, rowKey), base)) {
      record = record.clone();
      writeCount++;
      System.arraycopy(createRecord(-writeCount, 3), 1, record, writeCount * 14, 3);
      writeRecord(store, key, 1 + writeCount, record);
      assertThat(store.getRecord(key)).isEqualTo(record);
    }
    assertThat(writeCount).isGreaterThan(100);
    assertThat(engine.getValue(Family.RECORDS, rowKey)).isEqualTo(record);
  }

  @Test
  void readersShareTheCurrentVersionOfALargeRecordUntilItIsEvicted() {
    try (var nodeStore = new EngineNodeStore(engines, 8 << 20, 0)) {
      PartitionStore cached = nodeStore.openPartition(1);
      Key key = createKey(0);
      byte[] first = createRecord(1, Records.MIN_LARGE_BYTES);
      byte[] second = Arrays.copyOf(first, first.length + 1);
      writeRecord(cached, key, 1, createRecord(1, 300));
      writeRecord(cached, key, 2, first);
      assertThat(cached.getRecord(key)).isEqualTo(first);
      try (PartitionSnapshot snapshot = cached.openSnapshot()) {
        writeRecord(cached, key, 3, second);
        assertThat(snapshot.getRecord(key)).isEqualTo(first);
      }
      assertThat(cached.getRecord(key)).isSameAs(second);

      for (int index = 1; index <= 8; index++) {
        writeRecord(cached, createKey(index), 3 + index, first);
        cached.getRecord(createKey(index));
      }
      assertThat(cached.getRecord(key)).isEqualTo(second).isNotSameAs(second);
      writeRecord(cached, key, 20, createRecord(2, 300));
      assertThat(cached.getRecord(key)).isEqualTo(createRecord(2, 300));
    }
  }

  @Test
  void idlePollsDoNotCallTheEngine() {
    List<String> calls = new ArrayList<>();
    Engine recordingEngine = TestStores.observeEngine(engine, (name, _) -> calls.add(name));
    PartitionStore polled =
        new EnginePartitionStore(
            recordingEngine, 1, new RecordCache(0), new CheckpointScheduler(0));
    writeRecord(polled, createKey(1), 1, null);
    writeRecord(polled, createKey(2), 2, Records.createRecord(0, 60_000, new byte[0], 0, 0));
    StoreBatch batch = polled.beginBatch();
    batch.putRow(Table.QUEUE, encodeIndex(1), new byte[1]);
    batch.commit(TestStores.HEADER);

    for (long timeMillis = 0; timeMillis < 10_000; timeMillis += 100) {
      polled.scanTombstones(Version.ZERO, (_, _) -> false);
      assertThat(polled.findExpiredKeys(timeMillis, 10)).isEmpty();
      polled.scanTable(Table.QUEUE, encodeIndex(2), (_, _) -> calls.add("queue row"));
      if (timeMillis == 0) {
        calls.clear();
      }
    }
    assertThat(calls).isEmpty();
    assertThat(polled.findExpiredKeys(60_000, 10)).containsExactly(createKey(2));
  }

  private PartitionStore reopenPartition(int partition) {
    return new EngineNodeStore(engines).openPartition(partition);
  }

  private static byte[] encodeIndex(int index) {
    return new ByteWriter().writeInt(index).toByteArray();
  }
}
