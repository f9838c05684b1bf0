package io.headwater.frontend.commands;

import io.headwater.command.FunctionOperation;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Estimates {@code expires} and {@code avg_ttl} of {@code INFO}, which no store counts.
 * Thread-safe.
 */
final class ExpirySampler {
  /** The size of a sample. The standard error of the share of expiring keys is below 1%. */
  private static final int SAMPLE_KEY_COUNT = 4096;

  /** {@code INFO} waits no longer, because it must answer while partitions are stalled. */
  private static final Duration TIMEOUT = Duration.ofMillis(250);

  /** Some clients send {@code INFO} on each new connection, so a partial sample is reused. */
  private static final Duration REUSE_PERIOD = Duration.ofSeconds(1);

  record Sample(long keyCount, long expiringCount, double totalTtlMillis) {
    static final Sample EMPTY = new Sample(0, 0, 0);

    long estimateExpiringCount(long totalKeyCount) {
      return keyCount == 0 ? 0 : Math.round((double) totalKeyCount * expiringCount / keyCount);
    }

    long getMeanTtlMillis() {
      return expiringCount == 0 ? 0 : Math.round(totalTtlMillis / expiringCount);
    }

    private Sample addSample(Sample other) {
      return new Sample(
          keyCount + other.keyCount,
          expiringCount + other.expiringCount,
          totalTtlMillis + other.totalTtlMillis);
    }
  }

  private final KeyValueService service;
  private final Scheduler scheduler;
  private final Clock clock;
  private volatile Sample sample = Sample.EMPTY;
  private CompletableFuture<?> reads = CompletableFuture.completedFuture(true);

  /** Completes with {@link #reads}, or at their timeout. */
  private CompletableFuture<?> refresh = reads;

  private long nextRefreshNanos;

  ExpirySampler(KeyValueService service, Scheduler scheduler, Clock clock) {
    this.service = service;
    this.scheduler = scheduler;
    this.clock = clock;
    nextRefreshNanos = clock.getNanoTime();
  }

  Sample getSample() {
    return sample;
  }

  /** Completes normally, once {@link #getSample} covers {@code partitions} or after a timeout. */
  synchronized CompletableFuture<?> refreshSample(List<Integer> partitions) {
    long keyCount = partitions.stream().mapToLong(service::getKeyCount).sum();
    if (keyCount == 0 || !reads.isDone() || clock.getNanoTime() - nextRefreshNanos < 0) {
      return refresh;
    }
    if (keyCount > SAMPLE_KEY_COUNT) {
      nextRefreshNanos = clock.getNanoTime() + REUSE_PERIOD.toNanos();
    }
    CompletableFuture<Sample> total = CompletableFuture.completedFuture(Sample.EMPTY);
    for (int partition : partitions) {
      long minKeyCount = Math.ceilDiv(SAMPLE_KEY_COUNT * service.getKeyCount(partition), keyCount);
      total =
          total.thenCombine(
              readPartition(partition, (int) Math.min(minKeyCount, SAMPLE_KEY_COUNT)),
              Sample::addSample);
    }
    var completion = new CompletableFuture<Boolean>();
    refresh = completion;
    reads =
        total
            .thenAccept(result -> sample = result)
            .whenComplete((_, _) -> completion.complete(true));
    scheduler.schedule(TIMEOUT, () -> completion.complete(false));
    return completion;
  }

  private CompletableFuture<Sample> readPartition(int partition, int minKeyCount) {
    return FunctionOperation.submitRead(
        service,
        partition,
        keyspace -> readSample(keyspace, minKeyCount),
        failure -> new IOException(failure.name()));
  }

  /** Keys are scanned in the order of their hashes, so the first ones are a random sample. */
  private static Sample readSample(Keyspace keyspace, int minKeyCount) {
    List<Key> keys = new ArrayList<>();
    keyspace.scanKeys(0, Math.max(1, minKeyCount), keys::add);
    long expiringCount = 0;
    double totalTtlMillis = 0;
    for (Key key : keys) {
      long expiryMillis = keyspace.getExpiryMillis(key);
      if (expiryMillis != Records.NO_EXPIRY) {
        expiringCount++;
        totalTtlMillis += (double) Math.max(0, expiryMillis - keyspace.getTimeMillis());
      }
    }
    return new Sample(keys.size(), expiringCount, totalTtlMillis);
  }
}
