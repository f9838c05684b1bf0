package io.headwater.storage;

import static io.headwater.storage.rocks.TestStores.createKey;
import static io.headwater.storage.rocks.TestStores.createRecord;
import static io.headwater.storage.rocks.TestStores.writeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.simulation.MemoryEngine;
import io.headwater.simulation.MemoryEngineProvider;
import io.headwater.storage.rocks.TestStores;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScrubberTest {
  private static final int KEY_COUNT = 2000;
  private static final int PAYLOAD_BYTES = 2000;
  private static final Key DAMAGED_KEY = createKey(7);
  private static final byte[] DAMAGED_ROW_KEY = RowKeys.encodeKey(DAMAGED_KEY);

  private final MemoryEngineProvider engines = new MemoryEngineProvider(1, Runnable::run);
  private final MemoryEngine engine = engines.openEngine(0);
  private final NodeStore nodeStore = new EngineNodeStore(engines, 16 << 20, 0);
  private final PartitionStore store = nodeStore.openPartition(0);
  private final Queue<LongSupplier> tasks = new ArrayDeque<>();
  private final List<String> outcomes = new ArrayList<>();
  private int reportedLeaf;
  private long reportedKeyCount;

  @BeforeEach
  void writeRecords() {
    TestStores.writeRecords(store, KEY_COUNT, PAYLOAD_BYTES);
    // Damage must be found even though the cache holds an intact copy.
    store.getRecord(DAMAGED_KEY);
  }

  @AfterEach
  void verifySnapshotsAreClosed() {
    nodeStore.close();
    assertThat(engine.getOpenSnapshotCount()).isZero();
  }

  @Test
  void verifiesEveryRecordInSmallTasks() {
    startPass(0);
    runTasks();
    assertThat(outcomes).containsExactly("finished");
    assertThat(reportedKeyCount).isEqualTo(KEY_COUNT);
  }

  @Test
  void findsNoDamageUnderConcurrentWrites() {
    SplittableRandom random = new SplittableRandom(1);
    long sequence = KEY_COUNT;
    startPass(0);
    while (!tasks.isEmpty()) {
      runTask();
      for (int count = 0; count < 300; count++) {
        int index = random.nextInt(2 * KEY_COUNT);
        byte[] record = createRecord(index, PAYLOAD_BYTES + random.nextInt(10));
        writeRecord(store, createKey(index), ++sequence, random.nextInt(5) == 0 ? null : record);
      }
    }
    assertThat(outcomes).containsExactly("finished");
  }

  @Test
  void resumesACancelledPass() {
    Scrubber scrubber = startPass(0);
    while (reportedLeaf < Key.LEAF_COUNT / 2) {
      runTask();
    }
    runTask();
    scrubber.cancelPass();
    runTasks();
    assertThat(outcomes).isEmpty();

    long firstKeyCount = reportedKeyCount;
    startPass(reportedLeaf);
    runTasks();
    assertThat(outcomes).containsExactly("finished");
    assertThat(firstKeyCount + reportedKeyCount).isEqualTo(KEY_COUNT);
  }

  @Test
  void findsDamagedRecord() {
    engine.damageRecord(DAMAGED_KEY);
    verifyDamageIsFound("record of key=key:7");
  }

  @Test
  void findsDamagedMetadata() {
    engine.damageMetadata(DAMAGED_KEY);
    verifyDamageIsFound("does not match its checksum");
  }

  @Test
  void findsMissingRecord() {
    deleteRow(Family.RECORDS);
    verifyDamageIsFound("key=key:7 has metadata but no record");
  }

  @Test
  void findsMissingMetadata() {
    deleteRow(Family.METADATA);
    verifyDamageIsFound("key=key:7 has a record but no metadata");
  }

  @Test
  void findsKeyThatOnlyTheTreeHas() {
    deleteRow(Family.RECORDS);
    deleteRow(Family.METADATA);
    verifyDamageIsFound("hash tree leaf=" + DAMAGED_KEY.getLeaf());
  }

  @ParameterizedTest
  @EnumSource
  void findsDamagedLastRowOfTable(Table table) {
    StoreBatch batch = store.beginBatch();
    for (byte index = 0; index <= 100; index++) {
      batch.putRow(table, new byte[] {index}, new byte[20_000]);
    }
    batch.commit(TestStores.HEADER);
    byte[] rowKey = table.getSection().encodeRowKey(new byte[] {100});
    engine.damageRow(Family.STATE, rowKey);
    verifyDamageIsFound("does not match its checksum");
  }

  @Test
  void findsDamagedTombstoneIndex() {
    writeRecord(store, DAMAGED_KEY, KEY_COUNT + 1, null);
    engine.damageRow(
        Family.STATE, RowKeys.encodeTombstoneKey(new Version(1, KEY_COUNT + 1), DAMAGED_KEY));
    verifyDamageIsFound("does not match its checksum");
  }

  @Test
  void findsDamagedStateRow() {
    engine.damageRow(Family.STATE, Section.STATE.getStartKey());
    verifyDamageIsFound("does not match its checksum");
  }

  private void deleteRow(Family family) {
    engine.writeBatch(List.of(new Mutation.Delete(family, DAMAGED_ROW_KEY)));
  }

  private void verifyDamageIsFound(String expectedCause) {
    startPass(0);
    runTasks();
    assertThat(outcomes).singleElement().asString().contains(expectedCause);
  }

  private void runTask() {
    assertThat(tasks.remove().getAsLong()).as("bytes read by one task").isLessThan(1 << 20);
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      runTask();
    }
  }

  private Scrubber startPass(int firstLeaf) {
    return Scrubber.startPass(
        store,
        firstLeaf,
        tasks::add,
        new Scrubber.Listener() {
          @Override
          public void onProgress(int nextLeaf, long keyCount) {
            reportedLeaf = nextLeaf;
            reportedKeyCount = keyCount;
          }

          @Override
          public void onDamageFound(String cause) {
            outcomes.add(cause);
          }

          @Override
          public void onFinished() {
            outcomes.add("finished");
          }
        });
  }
}
