package io.headwater.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/** Relates the monotonic clocks of other machines to the local one. Thread-safe. */
public final class PeerClocks {
  /** Older samples are dropped, because clocks drift, and stop while a machine is suspended. */
  static final int MAX_SAMPLE_COUNT = 32;

  /** Each boot of a peer adds an origin. */
  private static final int MAX_ORIGIN_COUNT = 1024;

  private final Clock localClock;
  private final SequencedMap<Long, Deque<Long>> samplesByOriginId = new LinkedHashMap<>();

  public PeerClocks(Clock localClock) {
    this.localClock = localClock;
  }

  /** Records that the clock with {@code originId} has read {@code nanoTime} before this call. */
  public synchronized void recordReading(long originId, long nanoTime) {
    Deque<Long> samples = samplesByOriginId.computeIfAbsent(originId, _ -> new ArrayDeque<>());
    samples.addLast(nanoTime - localClock.getNanoTime());
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    samplesByOriginId.putLast(originId, samples);
    if (samplesByOriginId.size() > MAX_ORIGIN_COUNT) {
      samplesByOriginId.pollFirstEntry();
    }
  }

  /**
   * Returns the time of the clock with {@code originId} minus the local time, or an empty result
   * without a reading. It is too low by the shortest transit time of the last readings.
   */
  public synchronized OptionalLong findOffsetNanos(long originId) {
    Deque<Long> samples = samplesByOriginId.get(originId);
    return samples == null
        ? OptionalLong.empty()
        : samples.stream().mapToLong(Long::longValue).max();
  }
}
