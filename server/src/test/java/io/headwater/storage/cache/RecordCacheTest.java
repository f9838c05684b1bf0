package io.headwater.storage.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RecordCacheTest {
  private static final int OWNER = 1;
  private static final long CAPACITY_BYTES = 128L << 20;
  private static final int RECORD_BYTES = 8000;
  private static final int KEY_COUNT = 11_000;

  @AutoClose private final RecordCache cache = new RecordCache(CAPACITY_BYTES);

  @Test
  void releasesOnlyThePagesOfEvictedRecords() {
    for (int keyId = 0; keyId < KEY_COUNT; keyId++) {
      Key key = createKey(keyId);
      KeyState state = KeyState.createState(key, Version.ZERO, createRecord(keyId));
      cache
          .getShard(key.getHash())
          .putRecord(
              OWNER,
              key,
              state.metadata(),
              state.record(),
              BasePatch.createEmpty(state.metadata()),
              null,
              () -> true);
    }

    cache.resizeCache(-CAPACITY_BYTES);

    long cachedBytes = 0;
    for (int keyId = 0; keyId < KEY_COUNT; keyId++) {
      Key key = createKey(keyId);
      byte[] record = cache.getShard(key.getHash()).getRecord(OWNER, key);
      if (record != null) {
        assertThat(record).isEqualTo(createRecord(keyId));
        cachedBytes += record.length;
      }
    }
    assertThat(cachedBytes).isBetween(CAPACITY_BYTES / 3, CAPACITY_BYTES / 2);
  }

  @Test
  void ignoresAResizeAfterClose() {
    cache.close();

    assertThatCode(() -> cache.resizeCache(-CAPACITY_BYTES)).doesNotThrowAnyException();
  }

  private static Key createKey(int keyId) {
    return new Key(("key-" + keyId).getBytes(UTF_8));
  }

  private static byte[] createRecord(int keyId) {
    byte[] record = new byte[RECORD_BYTES];
    new Random(keyId).nextBytes(record);
    return record;
  }
}
