package io.headwater.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CacheShardTest {
  private static final int OWNER = 1;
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
}
