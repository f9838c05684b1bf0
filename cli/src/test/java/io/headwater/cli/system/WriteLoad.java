package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Background writers that cycle through a list of keys at a limited rate. */
public final class WriteLoad implements AutoCloseable {
  /** What the writers send. */
  public enum Mix {
    SETS,
    /** Every tenth write deletes the key that its writer set last. */
    SETS_AND_DELETES
  }

  private static final int WRITER_COUNT = 16;

  private final ExpectedData data;
  private final List<String> keys;
  private final int valueBytes;
  private final Mix mix;
  private final long intervalNanos;
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final Set<String> errors = ConcurrentHashMap.newKeySet();
  private volatile boolean stopped;

  /** Starts the writers. Nothing else may write to {@code keys} until {@link #stop} returns. */
  public WriteLoad(
      ExpectedData data, List<String> keys, int valueBytes, int writesPerSecond, Mix mix) {
    this.data = data;
    this.keys = keys;
    this.valueBytes = valueBytes;
    this.mix = mix;
    intervalNanos = TimeUnit.SECONDS.toNanos(WRITER_COUNT) / writesPerSecond;
    for (int writer = 0; writer < Math.min(WRITER_COUNT, keys.size()); writer++) {
      int firstIndex = writer;
      writers.add(
          CompletableFuture.runAsync(() -> runWriter(firstIndex), Thread::startVirtualThread));
    }
  }

  public long getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  /** Waits until {@code count} further writes have been acknowledged. */
  public void awaitWrites(int count) {
    long target = acknowledgedCount.get() + count;
    TestDeployment.awaitCondition()
        .untilAsserted(
            () ->
                assertThat(acknowledgedCount.get())
                    .as("acknowledged writes; errors: %s", errors)
                    .isGreaterThanOrEqualTo(target));
  }

  public void assertNoFailedWrites() {
    assertThat(errors).as("errors of writes").isEmpty();
  }

  /** Stops the writers and waits for the outcome of their last writes. */
  public void stop() {
    stopped = true;
    writers.forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    stopped = true;
  }

  private void runWriter(int firstIndex) {
    int index = firstIndex;
    String key = keys.get(index);
    LockSupport.parkNanos(intervalNanos * firstIndex / WRITER_COUNT);
    for (long writeNumber = 1; !stopped; writeNumber++) {
      long nextNanos = System.nanoTime() + intervalNanos;
      boolean delete = mix == Mix.SETS_AND_DELETES && writeNumber % 10 == 0;
      if (!delete) {
        key = keys.get(index);
        index = index + WRITER_COUNT < keys.size() ? index + WRITER_COUNT : firstIndex;
      }
      if (data.isWritable(key)) {
        Reply reply = (delete ? data.sendDelete(key) : data.sendSet(key, valueBytes)).join();
        if (reply.isSuccess()) {
          acknowledgedCount.incrementAndGet();
        } else {
          errors.add(reply.error());
        }
      }
      while (System.nanoTime() < nextNanos) {
        LockSupport.parkNanos(nextNanos - System.nanoTime());
      }
    }
  }
}
