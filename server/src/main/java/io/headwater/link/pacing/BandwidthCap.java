package io.headwater.link.pacing;

import io.headwater.link.LinkConfig;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * This node's part of the configured limit on the site's rate. Nodes that use all of their {@link
 * LeaderShare} divide what the others left unused one tick earlier, so the site's bytes exceed the
 * limit by at most those of one tick. Confined to the I/O scheduler.
 */
public final class BandwidthCap {
  /** Lets a connection make up for a late timer. */
  private static final long MAX_BURST_NANOS = 20_000_000;

  private static final long REPORT_TIMEOUT_NANOS = 2 * LinkConfig.TICK_PERIOD.toNanos();

  private record Report(CapUsage usage, long arrivalNanos) {}

  private final long siteBytesPerSecond;
  private final Map<Integer, Report> reportsByNode = new HashMap<>();
  private CapUsage ownUsage;
  private double bytesPerSecond;
  private long idleNanos;
  private long tickStartNanos;
  private long tickBytes;

  /** {@code maxBytesPerSecond} is 0 for no limit. */
  public BandwidthCap(long maxBytesPerSecond, long nowNanos) {
    siteBytesPerSecond = maxBytesPerSecond;
    ownUsage = new CapUsage(maxBytesPerSecond, 0);
    idleNanos = nowNanos;
    tickStartNanos = nowNanos;
    updateRate();
  }

  /**
   * Sets this node's share to {@code shareFraction} of the limit. Returns the usage to report to
   * the other nodes, or null if no node is saturated.
   */
  public @Nullable CapUsage finishTick(double shareFraction, long nowNanos) {
    if (siteBytesPerSecond == 0) {
      return null;
    }
    ownUsage =
        new CapUsage(
            (long) Math.ceil(siteBytesPerSecond * shareFraction),
            (long) (tickBytes * 1e9 / Math.max(1, nowNanos - tickStartNanos)));
    tickStartNanos = nowNanos;
    tickBytes = 0;
    reportsByNode
        .values()
        .removeIf(report -> nowNanos - report.arrivalNanos > REPORT_TIMEOUT_NANOS);
    updateRate();
    return ownUsage.isSaturated()
            || reportsByNode.values().stream().anyMatch(report -> report.usage.isSaturated())
        ? ownUsage
        : null;
  }

  /** Records the result of {@link #finishTick} at another node. */
  public void recordReport(int nodeId, CapUsage usage, long nowNanos) {
    reportsByNode.put(nodeId, new Report(usage, nowNanos));
    updateRate();
  }

  public double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /**
   * Charges {@code byteCount} and returns the time before which the caller must not send again.
   * Connections that wait for their own result take turns.
   */
  public long chargeBytes(int byteCount, long nowNanos) {
    tickBytes += byteCount;
    idleNanos =
        Math.max(idleNanos, nowNanos - MAX_BURST_NANOS) + (long) (byteCount * 1e9 / bytesPerSecond);
    return idleNanos;
  }

  private void updateRate() {
    bytesPerSecond =
        siteBytesPerSecond == 0 ? Double.POSITIVE_INFINITY : (double) ownUsage.shareRate();
    if (!ownUsage.isSaturated()) {
      return;
    }
    long unusedRate = 0;
    long saturatedRate = ownUsage.shareRate();
    for (Report report : reportsByNode.values()) {
      if (report.usage.isSaturated()) {
        saturatedRate += report.usage.shareRate();
      } else {
        unusedRate += report.usage.shareRate() - report.usage.sentRate();
      }
    }
    bytesPerSecond *= 1 + (double) unusedRate / Math.max(1, saturatedRate);
  }
}
