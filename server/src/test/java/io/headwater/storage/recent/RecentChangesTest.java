package io.headwater.storage.recent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.simulation.MemoryEngineProvider;
import io.headwater.storage.EngineNodeStore;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.Table;
import io.headwater.storage.rocks.TestStores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the index omits, and how long it keeps the rest. */
class RecentChangesTest {
  private static final long EPOCH = 5;
  private static final int SLOT_GROUP = createKey("").getSlotGroup();

  private final PartitionStore store =
      new EngineNodeStore(new MemoryEngineProvider(1, Runnable::run), 0, 64 << 20).openPartition(0);
  private Version position = new Version(EPOCH, 0);
  private Version laggingPosition;
  private long timeMillis;

  @Test
  void listsOnlyTheKeysBetweenTwoPositions() {
    for (int index = 1; index <= 9; index++) {
      writeKey("key" + index);
      if (index % 2 == 0) {
        writeCheckpoint();
      }
    }

    assertThat(listKeys(3, 6))
        .containsExactlyInAnyOrder(createKey("key4"), createKey("key5"), createKey("key6"));
    assertThat(listKeys(8, 9)).containsExactly(createKey("key9"));
  }

  @Test
  void storesAKeyOncePerCheckpoint() {
    for (int count = 0; count < 100; count++) {
      writeKey("hot");
    }
    writeCheckpoint();

    assertThat(listKeys(0, 1)).containsExactly(createKey("hot"));
    assertThat(listKeys(99, 100)).containsExactly(createKey("hot"));
  }

  @Test
  void listsADeleteButNotThePurgeOfItsTombstone() {
    Key key = createKey("key");
    writeKey("key");
    applyChange(key, position.getNext(), KeyState.createState(key, position.getNext(), null));
    applyChange(key, position.getNext(), null);

    assertThat(listKeys(1, 3)).containsExactly(key);
    assertThat(listKeys(2, 3)).isEmpty();
  }

  @Test
  void trimsChangesAfterAnHour() {
    writeForMinutes(180);

    assertThat(isComplete(120)).isTrue();
    assertThat(isComplete(109)).isFalse();
    assertThat(countRows()).isBetween(60, 72);
  }

  @Test
  void keepsChangesThatALaggingSinkNeeds() {
    laggingPosition = new Version(EPOCH, 30);
    writeForMinutes(1000);

    assertThat(listKeys(30, 1000)).hasSize(970);
    assertThat(isComplete(20)).isFalse();

    laggingPosition = null;
    writeForMinutes(1);

    assertThat(countRows()).isBetween(60, 72);
  }

  @Test
  void countsAnIdlePeriodAsMinutes() {
    writeForMinutes(30);
    timeMillis += Duration.ofDays(7).toMillis();
    writeForMinutes(20);

    assertThat(listKeys(0, 50)).hasSize(50);
  }

  @Test
  void boundsItsSizeEvenIfASinkLags() {
    laggingPosition = position;
    for (int count = 0; count < 1000; count++) {
      writeKey("x".repeat(10_000));
      writeCheckpoint();
    }

    assertThat(isComplete(0)).isFalse();
    assertThat(countRows()).isBetween(180, 210);
  }

  @Test
  void startsAgainAfterAResetToALowerEpoch() {
    writeKey("checkpointed");
    writeCheckpoint();
    writeKey("buffered");
    Key key = createKey("new");
    var start = new Version(EPOCH - 1, 7);
    applyChange(key, start, null);
    writeKey("new");

    for (int pass = 0; pass < 2; pass++) {
      List<Key> keys = new ArrayList<>();
      assertThat(store.scanChangedKeys(SLOT_GROUP, start, new Version(EPOCH, 9), keys::add))
          .isTrue();
      assertThat(keys).containsExactly(key);
      assertThat(store.scanChangedKeys(SLOT_GROUP, new Version(EPOCH - 1, 6), position, _ -> {}))
          .isFalse();
      writeCheckpoint();
    }
  }

  @Test
  void skipsEvents() {
    var stamp = new Version(EPOCH, 1);
    ByteWriter value = Chunk.beginChunk(stamp, new Link(0, Version.ZERO), 0);
    stamp.writeRelative(value, EPOCH);
    value.writeSizedBytes(new byte[0]).writeSizedBytes(new byte[] {1, 2, 3});
    Key emptyKey = new Key(new byte[0]);
    Chunk.writeEntry(emptyKey, stamp, EPOCH, value);

    List<Key> keys = new ArrayList<>();
    Chunk.scanEntries(
        Chunk.decodeChunk(value.toByteArray()).entries(),
        EPOCH,
        Version.ZERO,
        (key, _) -> keys.add(key));

    assertThat(keys).containsExactly(emptyKey);
  }

  private static Key createKey(String name) {
    return new Key(("{tag}" + name).getBytes(UTF_8));
  }

  private void writeForMinutes(int minuteCount) {
    for (int minute = 0; minute < minuteCount; minute++) {
      timeMillis += Duration.ofMinutes(1).toMillis();
      writeKey("key" + position.sequence());
      writeCheckpoint();
    }
  }

  private void writeKey(String name) {
    Key key = createKey(name);
    Version version = position.getNext();
    applyChange(key, version, KeyState.createState(key, version, TestStores.createRecord(1, 8)));
  }

  private void applyChange(Key key, Version end, KeyState next) {
    StoreBatch batch = store.beginBatch();
    batch.beginEntry(
        new EntryContext(
            position, end, laggingPosition == null ? end : laggingPosition, timeMillis));
    batch.changeKey(KeyWrite.createWhole(key, store.getMetadata(key), next));
    batch.commit(TestStores.HEADER);
    position = end;
  }

  private void writeCheckpoint() {
    store.flush(() -> {});
  }

  private boolean isComplete(long startSequence) {
    return store.scanChangedKeys(SLOT_GROUP, new Version(EPOCH, startSequence), position, _ -> {});
  }

  private List<Key> listKeys(long startSequence, long endSequence) {
    List<Key> keys = new ArrayList<>();
    var start = new Version(EPOCH, startSequence);
    assertThat(store.scanChangedKeys(SLOT_GROUP, start, new Version(EPOCH, endSequence), keys::add))
        .isTrue();
    return keys;
  }

  private int countRows() {
    List<byte[]> rowKeys = new ArrayList<>();
    store.scanTable(Table.RECENT_CHANGES, new byte[0], (rowKey, _) -> rowKeys.add(rowKey));
    return rowKeys.size();
  }
}
