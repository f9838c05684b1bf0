package io.headwater.storage;

import static io.headwater.storage.rocks.TestStores.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.simulation.MemoryEngine;
import io.headwater.storage.cache.RecordCache;
import io.headwater.storage.rocks.TestStores;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class KeyRowsTest {
  private static final Key KEY = createKey(0);

  @AutoClose private final RecordCache cache = new RecordCache(8 << 10);
  private final MemoryEngine engine = new MemoryEngine(MemoryEngine.Image.EMPTY, 1, Runnable::run);
  private final WriteBuffer buffer = new WriteBuffer(engine);
  private final KeyRows keyRows = new KeyRows(buffer, cache);

  @Test
  void evictionBetweenTwoUpdatesOfOneBatchLeavesNoStaleEntry() {
    commitUpdates(List.of(appendUpdate(1)));
    assertThat(keyRows.getRecord(KEY)).isEqualTo(keyRows.findCachedRecord(KEY)).isNotNull();
    List<KeyWrite> updates = List.of(appendUpdate(2), appendUpdate(3));

    commitUpdates(
        new AbstractList<>() {
          @Override
          public KeyWrite get(int index) {
            if (index == 1) {
              evictAllEntries();
            }
            return updates.get(index);
          }

          @Override
          public int size() {
            return updates.size();
          }
        });

    assertThat(keyRows.getState(KEY).metadata().version()).isEqualTo(new Version(1, 3));
  }

  @Test
  void creationReplacesAPrefetchedAbsenceAndIsNotCached() {
    assertThat(keyRows.prefetchFromMemory(new KeyReads(List.of(KEY), List.of()))).isEmpty();

    commitUpdates(List.of(appendUpdate(1)));

    assertThat(keyRows.findCachedRecord(KEY)).isNull();
    assertThat(keyRows.getMetadata(KEY)).isEqualTo(createState(1).metadata());
    assertThat(keyRows.getState(KEY).record()).isEqualTo(createState(1).record());
  }

  @Test
  void keyThatAClientHasReadStaysCachedThroughItsCreation() {
    assertThat(keyRows.getRecord(KEY)).isNull();
    assertThat(keyRows.prefetchFromMemory(new KeyReads(List.of(KEY), List.of()))).isEmpty();
    assertThat(keyRows.findCachedRecord(KEY)).isEmpty();

    commitUpdates(List.of(appendUpdate(1)));

    assertThat(keyRows.findCachedRecord(KEY)).isEqualTo(createState(1).record());
  }

  @Test
  void prefetchedMetadataDoesNotHideItsRecord() {
    commitUpdates(List.of(appendUpdate(1)));

    assertThat(keyRows.prefetchFromMemory(new KeyReads(List.of(), List.of(KEY)))).isEmpty();

    assertThat(keyRows.findCachedRecord(KEY)).isNull();
    assertThat(keyRows.getState(KEY).record()).isEqualTo(createState(1).record());
  }

  @Test
  void queuedLoadCachesTheChangeThatOvertookIt() {
    engine.setReadingFromDevice(true);
    List<Runnable> loads = keyRows.prefetchFromMemory(new KeyReads(List.of(KEY), List.of()));
    commitUpdates(List.of(appendUpdate(1)));

    loads.getFirst().run();

    assertThat(keyRows.findCachedRecord(KEY)).isEqualTo(createState(1).record());
  }

  private static KeyState createState(int sequence) {
    var version = new Version(1, sequence);
    return KeyState.createState(KEY, version, TestStores.createRecord(sequence, 100));
  }

  private KeyWrite appendUpdate(int sequence) {
    var update =
        KeyWrite.createWhole(
            KEY,
            sequence == 1 ? null : createState(sequence - 1).metadata(),
            createState(sequence));
    buffer.changeKey(update);
    return update;
  }

  private void commitUpdates(List<KeyWrite> updates) {
    keyRows.commitWrites(
        updates, () -> buffer.publishBatch(TestStores.HEADER, buffer.getQueueRange()));
  }

  /** Inserts entries as the threads of another partition can at any time. */
  private void evictAllEntries() {
    int owner = cache.createOwner();
    for (int index = 0; index < 100; index++) {
      cache.getShard(KEY.getHash()).putAbsence(owner, createKey(index), () -> true);
    }
  }
}
