package io.headwater.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.storage.DamagedDataException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ParallelReaderTest {
  private static final Duration DEVICE_LATENCY = Duration.ofMillis(2);

  @AutoClose private final ParallelReader reader = new ParallelReader();

  @Test
  void slowReadsOverlapAndEachRunsOnce() {
    int[] callCounts = new int[50];
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    reader.runReads(
        callCounts.length,
        index -> {
          threads.add(Thread.currentThread());
          LockSupport.parkNanos(DEVICE_LATENCY.toNanos());
          if (index == callCounts.length / 2) {
            Awaitility.await().until(() -> threads.size() > 1);
          }
          callCounts[index]++;
        });
    assertThat(callCounts).containsOnly(1);
  }

  @Test
  void prefetchWaitsForAThreadInsteadOfBeingDropped() {
    var deviceAnswer = new CompletableFuture<Void>();
    var readCount = new AtomicInteger();
    var prefetches = new CompletableFuture<?>[100];
    for (int index = 0; index < prefetches.length; index++) {
      prefetches[index] =
          reader.startReads(
              1,
              _ -> {
                deviceAnswer.join();
                readCount.incrementAndGet();
              });
    }

    deviceAnswer.complete(null);

    CompletableFuture.allOf(prefetches).join();
    assertThat(readCount).hasValue(prefetches.length);
  }

  @Test
  void callerReceivesTheExceptionOfAnyRead() {
    assertThatThrownBy(
            () ->
                reader.runReads(
                    50,
                    index -> {
                      LockSupport.parkNanos(DEVICE_LATENCY.toNanos());
                      if (index == 20) {
                        throw new DamagedDataException("index=20");
                      }
                    }))
        .isInstanceOf(DamagedDataException.class);
  }
}
