package io.headwater.runtime;

import java.util.Arrays;

/** Estimates the latency that foreground requests would have without background work. */
final class LatencyBaseline {
  /** The baseline is the upper quartile of this many samples, which cover one minute. */
  private static final int SAMPLE_COUNT = 120;

  private final long[] samples = new long[SAMPLE_COUNT];
  private int sampleIndex;
  private long baselineNanos;

  long getNanos() {
    return baselineNanos;
  }

  /** A sample that is not {@code idle} can only lower the baseline. */
  void addSample(long latencyNanos, boolean idle) {
    samples[sampleIndex] = idle ? latencyNanos : Math.min(latencyNanos, baselineNanos);
    sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
    baselineNanos = Arrays.stream(samples).sorted().toArray()[SAMPLE_COUNT * 3 / 4];
  }
}
