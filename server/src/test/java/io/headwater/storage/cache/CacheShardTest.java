package io.headwater.storage.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CacheShardTest {
  private static final int OWNER = 1;
  private static final int CAPACITY_BYTES = 1 << 20;

  /** An entry with a record of this size takes about 1 KiB. */
  private static final int RECORD_BYTES = 930;

  private static final int ENTRY_COUNT = 1000;
  private static final Key KEY = new Key(new byte[] {1});
  private static final KeyState STATE = KeyState.createState(KEY, Version.ZERO, new byte[] {3});

  @Test
  void missesInsteadOfWaitingForALockHolder() {
    var shard = new CacheShard(MemorySegment.ofArray(new long[1024]));
    shard.putRecord(
        OWNER,
        KEY,
        STATE.metadata(),
        STATE.record(),
        BasePatch.createEmpty(STATE.metadata()),
        null,
        () -> true);

    var lookup = new CompletableFuture<byte[]>();
    // The condition runs under the lock.
    shard.putAbsence(
        OWNER,
        KEY,
        () -> {
          assertThat(lookup.completeAsync(() -> shard.tryGetRecord(OWNER, KEY)))
              .succeedsWithin(Duration.ofMinutes(1));
          return false;
        });

    assertThat(lookup).isCompletedWithValue(null);
    assertThat(shard.tryGetRecord(OWNER, KEY)).isEqualTo(STATE.record());
  }

  @Test
  void keepsItsWorkingSetDuringAScanWhoseRequestsAccessEachKeySeveralTimes() {
    CacheShard shard = createFullShard();
    for (int pass = 0; pass < 3; pass++) {
      countMisses(shard, 0, ENTRY_COUNT / 2);
    }

    countMisses(shard, 10 * ENTRY_COUNT, 10 * ENTRY_COUNT);

    assertThat(countMisses(shard, 0, ENTRY_COUNT / 2)).isLessThan(ENTRY_COUNT / 20);
  }

  @Test
  void loadsAWorkingSetThatFitsOnlyOnce() {
    var shard = new CacheShard(MemorySegment.ofArray(new long[CAPACITY_BYTES / Long.BYTES]));
    countMisses(shard, 0, ENTRY_COUNT * 3 / 4);

    assertThat(countMisses(shard, 0, ENTRY_COUNT * 3 / 4)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void returnsOnlyTheLastRecordOfAKey(int seed) {
    var random = new Random(seed);
    var shard = new CacheShard(MemorySegment.ofArray(new long[seed * 4096]));
    Map<Key, byte[]> expectedRecords = new HashMap<>();
    int hitCount = 0;
    for (int step = 0; step < 200_000; step++) {
      Key key = createKey(random.nextInt(1 + random.nextInt(1000)));
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> {
          byte[] record = new byte[1 + random.nextInt(random.nextInt(50) == 0 ? 12_000 : 600)];
          random.nextBytes(record);
          putRecord(shard, key, record);
          expectedRecords.put(key, record);
        }
        case 3 -> {
          shard.invalidateEntry(OWNER, key);
          expectedRecords.remove(key);
        }
        default -> {
          byte[] record = shard.getRecord(OWNER, key);
          if (record != null) {
            assertThat(record).isEqualTo(expectedRecords.get(key));
            hitCount++;
          }
        }
      }
    }
    assertThat(hitCount).isGreaterThan(5000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void neitherReadsNorWritesItsUnusedMemory(int seed) {
    var random = new Random(seed);
    int capacityBytes = seed << 15;
    var shard = new CacheShard(MemorySegment.ofArray(new long[capacityBytes / Long.BYTES]));
    Map<Key, byte[]> expectedRecords = new HashMap<>();
    int hitCount = 0;
    for (int round = 0; round < 2000; round++) {
      MemorySegment unused = shard.setUnusedBytes(random.nextInt(capacityBytes)).fill((byte) -1);
      byte[] expectedBytes = unused.toArray(ValueLayout.JAVA_BYTE);
      for (int step = random.nextInt(300); step > 0; step--) {
        Key key = createKey(random.nextInt(1 + random.nextInt(500)));
        byte[] record = shard.getRecord(OWNER, key);
        if (record != null) {
          assertThat(record).isEqualTo(expectedRecords.get(key));
          hitCount++;
        }
        if (random.nextBoolean()) {
          record = new byte[1 + random.nextInt(random.nextInt(50) == 0 ? capacityBytes / 4 : 600)];
          random.nextBytes(record);
          putRecord(shard, key, record);
          expectedRecords.put(key, record);
        }
      }
      assertThat(unused.mismatch(MemorySegment.ofArray(expectedBytes))).isEqualTo(-1);
    }
    assertThat(hitCount).isGreaterThan(5000);
  }

  @Test
  void keepsItsOtherEntriesWhenItShrinksAndRegainsItsCapacity() {
    var shard = new CacheShard(MemorySegment.ofArray(new long[CAPACITY_BYTES / Long.BYTES]));
    countMisses(shard, 0, ENTRY_COUNT * 3 / 4);

    shard.setUnusedBytes(CAPACITY_BYTES / 2);
    shard.setUnusedBytes(0);

    assertThat(countMisses(shard, 0, ENTRY_COUNT * 3 / 4))
        .isBetween(ENTRY_COUNT / 4, ENTRY_COUNT * 2 / 5);
    assertThat(countMisses(shard, 0, ENTRY_COUNT * 3 / 4)).isZero();
  }

  private static CacheShard createFullShard() {
    var shard = new CacheShard(MemorySegment.ofArray(new long[CAPACITY_BYTES / Long.BYTES]));
    countMisses(shard, ENTRY_COUNT, 2 * ENTRY_COUNT);
    return shard;
  }

  /** Reads the keys from {@code firstKeyId} on, as a request does after loading a missing one. */
  private static int countMisses(CacheShard shard, int firstKeyId, int keyCount) {
    int missCount = 0;
    for (int keyId = firstKeyId; keyId < firstKeyId + keyCount; keyId++) {
      Key key = createKey(keyId);
      if (!shard.containsState(OWNER, key)) {
        missCount++;
        byte[] incompressibleRecord = new byte[RECORD_BYTES];
        new Random(keyId).nextBytes(incompressibleRecord);
        putRecord(shard, key, incompressibleRecord);
      }
      assertThat(shard.getRecord(OWNER, key)).hasSize(RECORD_BYTES);
    }
    return missCount;
  }

  private static void putRecord(CacheShard shard, Key key, byte[] record) {
    shard.putRecord(
        OWNER,
        key,
        STATE.metadata(),
        record,
        BasePatch.createEmpty(STATE.metadata()),
        null,
        () -> true);
  }

  private static Key createKey(int keyId) {
    return new Key(("key-" + keyId).getBytes(UTF_8));
  }
}
