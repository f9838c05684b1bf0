package io.headwater.link.pacing;

import io.headwater.link.SiteLink.Traffic;

/**
 * Estimates link bytes per uncompressed byte for each kind of traffic. A frame may mix both, so its
 * size is fitted by normalized least mean squares. One thread records; any thread reads.
 */
public final class CompressionRatios {
  private static final double INITIAL_RATIO = 0.5;
  private static final double MIN_RATIO = 0.001;
  private static final double MAX_RATIO = 2;

  /** The uncompressed bytes over which ratios are averaged, at the start and at most. */
  private static final double INITIAL_MEMORY_BYTES = 16 << 10;

  private static final double MAX_MEMORY_BYTES = 512 << 10;

  private volatile double streamRatio = INITIAL_RATIO;
  private volatile double repairRatio = INITIAL_RATIO;
  private volatile double overallRatio = INITIAL_RATIO;
  private double memoryBytes = INITIAL_MEMORY_BYTES;

  public double getRatio(Traffic traffic) {
    return traffic == Traffic.STREAM ? streamRatio : repairRatio;
  }

  /** Returns the ratio of the recent mix of traffic. */
  public double getOverallRatio() {
    return overallRatio;
  }

  public void recordFrame(PacketQueue.Batch batch, int frameBytes) {
    double streamBytes = (double) batch.streamBytes();
    double repairBytes = (double) batch.repairBytes();
    double totalBytes = streamBytes + repairBytes;
    double weight = Math.min(0.5, totalBytes / (totalBytes + memoryBytes));
    memoryBytes = Math.min(MAX_MEMORY_BYTES, memoryBytes + totalBytes / 4);
    double errorBytes = frameBytes - streamBytes * streamRatio - repairBytes * repairRatio;
    double step = weight * errorBytes / (streamBytes * streamBytes + repairBytes * repairBytes);
    streamRatio = addClamped(streamRatio, step * streamBytes);
    repairRatio = addClamped(repairRatio, step * repairBytes);
    overallRatio = addClamped(overallRatio, weight * (frameBytes / totalBytes - overallRatio));
  }

  private static double addClamped(double ratio, double change) {
    return Math.clamp(ratio + change, MIN_RATIO, MAX_RATIO);
  }
}
