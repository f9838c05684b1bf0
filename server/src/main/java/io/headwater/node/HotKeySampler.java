package io.headwater.node;

import io.headwater.cluster.model.HotKey;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.runtime.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * Estimates the request rates of the busiest keys over the last one or two windows. The share of
 * requests that it samples falls as a window fills, so its cost grows with the logarithm of the
 * load (journal/decisions/load-balance.md). Thread-safe.
 */
final class HotKeySampler {
  /** Longer keys are counted, and shown, by a prefix of this length. */
  static final int MAX_KEY_BYTES = 512;

  private static final long WINDOW_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MIN_MEASURED_NANOS = Duration.ofSeconds(1).toNanos();

  /** The sampling interval grows by one after this many requests of a window. */
  private static final int REQUESTS_PER_INTERVAL_STEP = 4096;

  /** At this size, the rarer half of the keys is dropped. */
  private static final int MAX_KEY_COUNT = 1024;

  private final Clock clock;
  private Map<Key, Long> counts = new HashMap<>();
  private Map<Key, Long> previousCounts = Map.of();
  private long windowStartNanos;
  private long previousStartNanos;
  private long windowRequestCount;
  private volatile int samplingInterval = 1;

  HotKeySampler(Clock clock) {
    this.clock = clock;
    windowStartNanos = clock.getNanoTime();
    previousStartNanos = windowStartNanos;
  }

  void recordOperation(Operation operation) {
    RandomGenerator random = ThreadLocalRandom.current();
    int interval = samplingInterval;
    int taskCount = operation.getTaskCount();
    // Each task is sampled with the probability 1 / interval.
    for (int index = random.nextInt(interval); index < taskCount; index += interval) {
      List<Key> keys = operation.getTaskKeys(interval == 1 ? index : random.nextInt(taskCount));
      if (!keys.isEmpty()) {
        addSample(keys.get(random.nextInt(keys.size())), (long) interval * keys.size(), interval);
      }
    }
  }

  /** Call this about once per second, so that a falling load is sampled more densely. */
  synchronized void advanceWindow() {
    long nowNanos = clock.getNanoTime();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      previousCounts = counts;
      previousStartNanos = windowStartNanos;
      counts = new HashMap<>();
      windowStartNanos = nowNanos;
      windowRequestCount = 0;
      samplingInterval = 1;
    }
    if (previousCounts.isEmpty() && counts.isEmpty()) {
      windowStartNanos = nowNanos;
      previousStartNanos = nowNanos;
    }
  }

  /** Returns up to {@code maxCount} keys, the busiest first. */
  List<HotKey> listHotKeys(int maxCount) {
    Map<Key, Long> sums;
    double seconds;
    synchronized (this) {
      sums = new HashMap<>(counts);
      previousCounts.forEach((key, count) -> sums.merge(key, count, Long::sum));
      seconds = Math.max(MIN_MEASURED_NANOS, clock.getNanoTime() - previousStartNanos) / 1e9;
    }
    return sums.entrySet().stream()
        .sorted(Map.Entry.<Key, Long>comparingByValue().reversed())
        .limit(maxCount)
        .map(sum -> new HotKey(sum.getKey().toString(), sum.getValue() / seconds))
        .toList();
  }

  private synchronized void addSample(Key key, long keyCount, int requestCount) {
    byte[] bytes = key.getBytes();
    counts.merge(
        bytes.length > MAX_KEY_BYTES ? new Key(Arrays.copyOf(bytes, MAX_KEY_BYTES)) : key,
        keyCount,
        Long::sum);
    if (counts.size() >= MAX_KEY_COUNT) {
      long median =
          counts.values().stream().mapToLong(count -> count).sorted().toArray()[MAX_KEY_COUNT / 2];
      counts.values().removeIf(count -> count <= median);
    }
    windowRequestCount += requestCount;
    int interval = 1 + (int) (windowRequestCount / REQUESTS_PER_INTERVAL_STEP);
    if (interval != samplingInterval) {
      samplingInterval = interval;
    }
  }
}
