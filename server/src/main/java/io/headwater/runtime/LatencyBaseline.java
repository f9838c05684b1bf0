package io.headwater.runtime;

import java.util.Arrays;

/**
 * Estimates the latency that foreground requests would have without background work. It is sampled
 * while there is none. That estimate can be outdated during a long catch-up, since a reconnected
 * sink also applies live writes, so a <i>probe</i> measures it again while the work is at its
 * lowest rate (journal/decisions/catch-up-control.md).
 */
final class LatencyBaseline {
  /** The idle baseline is the upper quartile of this many samples, which cover one minute. */
  private static final int SAMPLE_COUNT = 120;

  /** A probe first waits this many periods for the work that is already queued. */
  private static final int PROBE_DELAY_PERIODS = 5;

  /** Its result is the second highest latency of this many periods. */
  private static final int PROBE_SAMPLE_COUNT = 10;

  /**
   * A result expires, because its cause may end unnoticed while the work keeps the latency up. Each
   * further result during the same work lasts twice as long.
   */
  private static final int MIN_RESULT_LIFETIME_PERIODS = 100;

  private static final int MAX_RESULT_LIFETIME_PERIODS = 800;

  private final long[] samples = new long[SAMPLE_COUNT];
  private final long[] probeSamples = new long[PROBE_SAMPLE_COUNT];
  private int sampleIndex;
  private long idleNanos;
  private int remainingProbePeriods;
  private long probedNanos;
  private int remainingResultPeriods;
  private int resultLifetimePeriods = MIN_RESULT_LIFETIME_PERIODS;

  long getNanos() {
    return remainingResultPeriods > 0 ? getLastMeasuredNanos() : idleNanos;
  }

  /** Like {@link #getNanos}, but includes an expired result of the current work. */
  long getLastMeasuredNanos() {
    return Math.max(idleNanos, probedNanos);
  }

  /** A sample that is not {@code idle} can only lower the baseline. */
  void addSample(long latencyNanos, boolean idle) {
    samples[sampleIndex] = idle ? latencyNanos : Math.min(latencyNanos, idleNanos);
    sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
    idleNanos = Arrays.stream(samples).sorted().toArray()[SAMPLE_COUNT * 3 / 4];
  }

  /** The caller keeps the work at its lowest rate while {@link #isProbing}. */
  void startProbe() {
    remainingProbePeriods = PROBE_DELAY_PERIODS + PROBE_SAMPLE_COUNT;
  }

  boolean isProbing() {
    return remainingProbePeriods > 0;
  }

  /** Call this once per period. */
  void recordPeriod(long latencyNanos) {
    remainingResultPeriods = Math.max(0, remainingResultPeriods - 1);
    if (!isProbing()) {
      return;
    }
    probeSamples[--remainingProbePeriods % PROBE_SAMPLE_COUNT] = latencyNanos;
    if (!isProbing()) {
      Arrays.sort(probeSamples);
      probedNanos = probeSamples[PROBE_SAMPLE_COUNT - 2];
      remainingResultPeriods = resultLifetimePeriods;
      resultLifetimePeriods = Math.min(2 * resultLifetimePeriods, MAX_RESULT_LIFETIME_PERIODS);
    }
  }

  /** Call this when the background work has ended. */
  void resetProbes() {
    probedNanos = 0;
    resultLifetimePeriods = MIN_RESULT_LIFETIME_PERIODS;
  }
}
