package io.headwater.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CacheShardTest {
  private static final int OWNER = 1;
  private static final Key KEY = new Key(new byte[] {1});
  private static final CacheShard.Entry ENTRY =
      new CacheShard.Entry(new byte[] {2}, new byte[] {3});

  @Test
  void missesInsteadOfWaitingForALockHolder() {
    var shard = new CacheShard(MemorySegment.ofArray(new long[1024]), Runnable::run);
    shard.putEntry(OWNER, KEY, ENTRY, () -> true);

    var lookup = new CompletableFuture<byte[]>();
    // The condition runs under the lock.
    shard.putEntry(
        OWNER,
        KEY,
        ENTRY,
        () -> {
          assertThat(lookup.completeAsync(() -> shard.getRecord(OWNER, KEY)))
              .succeedsWithin(Duration.ofMinutes(1));
          return false;
        });

    assertThat(lookup).isCompletedWithValue(null);
    assertThat(shard.getRecord(OWNER, KEY)).isEqualTo(ENTRY.record());
  }
}
