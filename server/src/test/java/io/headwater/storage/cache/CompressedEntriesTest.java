package io.headwater.storage.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ZstdFrames;
import io.headwater.delta.Deltas;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.storage.KeyWrite;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard with records that shrink to about a third. */
class CompressedEntriesTest {
  private static final int OWNER = 1;
  private static final int CAPACITY_BYTES = 1 << 20;
  private static final int RECORD_BYTES = 3000;
  private static final int UNCOMPRESSED_KEY_COUNT = CAPACITY_BYTES / RECORD_BYTES;

  private record Stored(KeyState state, BasePatch patch) {}

  private final CacheShard shard =
      new CacheShard(MemorySegment.ofArray(new long[CAPACITY_BYTES / Long.BYTES]));
  private final Map<Key, Stored> store = new HashMap<>();
  private final Random random = new Random(1);
  private long sequence;
  private int missCount;

  @Test
  void holdsAWrittenWorkingSetThatExceedsItsCapacity() {
    int keyCount = UNCOMPRESSED_KEY_COUNT * 5 / 4;
    for (int pass = 0; pass < 20; pass++) {
      missCount = pass == 10 ? 0 : missCount;
      for (int keyId = 0; keyId < keyCount; keyId++) {
        writeKey(createKey(keyId), /* leading= */ true);
      }
    }

    assertThat(missCount).isLessThan(keyCount / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void returnsTheLastRecordAndPatchOfHotAndColdKeys(int seed) {
    random.setSeed(seed);
    int stepCount = 40_000;
    for (int step = 0; step < stepCount; step++) {
      Key key = createKey((int) Math.pow(seed * 1000, random.nextDouble()));
      switch (random.nextInt(4)) {
        case 0 -> writeKey(key, /* leading= */ random.nextInt(4) > 0);
        case 1 ->
            assertThat(shard.tryGetRecord(OWNER, key)).isIn(null, loadKey(key).state.record());
        default -> readKey(key);
      }
    }

    assertThat(missCount).isLessThan(stepCount / 4);
  }

  @Test
  void missesIfARestoredPatchNeedsBytesThatTheFrameLacks() {
    fillShard();
    Key key = createKey(-1);
    Stored original = loadKey(key);
    // Ten edits make sure that one replaces bytes other than zeros.
    for (int count = 0; count < 10; count++) {
      writeKey(key, /* leading= */ false);
    }
    readKey(key);

    shard.invalidateEntry(OWNER, key);
    shard.updateRecord(
        OWNER, key, original.state.metadata(), original.state.record(), original.patch, null);

    assertThat(shard.containsState(OWNER, key)).isTrue();
    assertThat(shard.getRecord(OWNER, key)).isNull();
    store.put(key, original);
    readKey(key);
    assertThat(shard.getRecord(OWNER, key)).isEqualTo(original.state.record());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheStoredFrameAndChecksItsResult(boolean intact) {
    fillShard();
    Key key = createKey(-1);
    byte[] base = loadKey(intact ? key : createKey(-2)).state.record();
    writeKey(key, /* leading= */ false);
    Stored stored = loadKey(key);

    shard.putRecord(
        OWNER,
        key,
        stored.state.metadata(),
        stored.state.record(),
        stored.patch,
        ZstdFrames.tryCompressValue(base),
        () -> true);

    assertThat(shard.getRecord(OWNER, key)).isEqualTo(intact ? stored.state.record() : null);
  }

  @Test
  void writesThatAFormerLeaderFollowsKeepNoKeyCached() {
    int formerKeyCount = 10;
    for (int pass = 0; pass < 800; pass++) {
      for (int keyId = 1; keyId <= formerKeyCount; keyId++) {
        writeKey(createKey(-keyId), /* leading= */ pass < 5);
      }
      for (int index = 0; pass >= 5 && index < UNCOMPRESSED_KEY_COUNT / 8; index++) {
        readKey(createKey(random.nextInt(4 * UNCOMPRESSED_KEY_COUNT)));
      }
    }

    for (int keyId = 1; keyId <= formerKeyCount; keyId++) {
      assertThat(shard.containsState(OWNER, createKey(-keyId))).isFalse();
    }
  }

  private void fillShard() {
    for (int keyId = 0; keyId < 2 * UNCOMPRESSED_KEY_COUNT; keyId++) {
      readKey(createKey(keyId));
    }
  }

  private void readKey(Key key) {
    Stored stored = loadKey(key);
    KeyState cached = shard.getState(OWNER, key, /* used= */ true);
    if (cached == null) {
      missCount++;
      shard.putRecord(
          OWNER,
          key,
          stored.state.metadata(),
          stored.state.record(),
          stored.patch,
          null,
          () -> true);
    } else {
      assertThat(cached.metadata()).isEqualTo(stored.state.metadata());
      assertThat(Arrays.equals(cached.record(), stored.state.record())).isTrue();
      assertThat(shard.getBasePatch(OWNER, key).bytes()).isEqualTo(stored.patch.bytes());
    }
  }

  /** Accesses the cache as a leader or a follower does for a write of a few bytes. */
  private void writeKey(Key key, boolean leading) {
    Stored previous = loadKey(key);
    if (leading) {
      readKey(key);
    } else {
      var _ = shard.getState(OWNER, key, /* used= */ false);
    }
    byte[] record = previous.state.record().clone();
    int offset = random.nextInt(1, RECORD_BYTES - 20);
    fillRange(record, offset, offset + 20);
    KeyState next = KeyState.createState(key, new Version(1, ++sequence), record);
    byte[] delta = Deltas.encodeDelta(previous.state.record(), record);
    KeyWrite write =
        KeyWrite.planWrite(
            key, previous.state.metadata(), next, delta, _ -> previous.patch, _ -> false);
    store.put(key, new Stored(next, write.patch()));
    if (shard.invalidateEntry(OWNER, key)) {
      shard.updateRecord(OWNER, key, next.metadata(), record, write.patch(), write.baseFrame());
    }
  }

  private Stored loadKey(Key key) {
    return store.computeIfAbsent(
        key,
        _ -> {
          byte[] record = new byte[RECORD_BYTES];
          fillRange(record, 1, RECORD_BYTES / 2);
          KeyState state = KeyState.createState(key, new Version(1, ++sequence), record);
          return new Stored(state, BasePatch.createEmpty(state.metadata()));
        });
  }

  private void fillRange(byte[] record, int start, int end) {
    for (int index = start; index < end; index++) {
      record[index] = (byte) ('a' + random.nextInt(16));
    }
  }

  private static Key createKey(int keyId) {
    return new Key(("key-" + keyId).getBytes(UTF_8));
  }
}
