package io.headwater.bench;

import static io.headwater.bench.recording.BenchmarkPlan.PEAK_WRITES_PER_SECOND;

import java.util.Locale;

/** A set of defaults for a run. */
enum Profile {
  QUICK(PEAK_WRITES_PER_SECOND / 20, 3, 500_000, false),
  FULL(PEAK_WRITES_PER_SECOND / 20, 3, 2_000_000, true),
  SLICE(PEAK_WRITES_PER_SECOND / 40, 1, 2_000_000, true),
  /** One of the eight disjoint sets of five nodes that form a site of 40. */
  COPY_SET(PEAK_WRITES_PER_SECOND / 8, 5, 8_000_000, true);

  static final double PEAK_CUT_SECONDS = 1200;

  final int writesPerSecond;
  final int nodeCount;
  final long keyCount;
  final double warmUpSeconds;
  final double steadySeconds;
  final double cutSeconds;
  final double settleSeconds;
  final long maxNodeMemoryBytes;

  Profile(int writesPerSecond, int nodeCount, long keyCount, boolean fullLength) {
    this.writesPerSecond = writesPerSecond;
    this.nodeCount = nodeCount;
    this.keyCount = keyCount;
    warmUpSeconds = fullLength ? 90 : 20;
    steadySeconds = fullLength ? 120 : 30;
    cutSeconds = fullLength ? PEAK_CUT_SECONDS : 120;
    settleSeconds = fullLength ? 60 : 20;
    maxNodeMemoryBytes = fullLength ? 8L << 30 : 4L << 30;
  }

  /** Whether a node's memory, with its page cache, holds only a part of its values. */
  boolean exceedsMemory() {
    return this == SLICE || this == COPY_SET;
  }

  /** Returns the value of {@code --profile}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
