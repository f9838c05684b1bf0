package io.headwater.link.pacing;

import io.headwater.link.compression.Effort;

/**
 * Chooses the effort and size of frames from the rates of the link and the encoder. {@link
 * Effort#MAXIMUM} gets only the time that the link needs anyway for frames already encoded, so a
 * slow encoder mixes efforts. One that is hardly ever idle while the link is uses {@link
 * Effort#MINIMUM}.
 */
public final class FramePlanner {
  /** The next frame; {@code maxBytes} is uncompressed. */
  public record Plan(Effort effort, long maxBytes) {}

  /** The time that a frame should take on the link, and at most in the encoder. */
  static final double FRAME_SECONDS = 0.03;

  private static final long MIN_FRAME_BYTES = 1 << 10;
  private static final long MAX_FRAME_BYTES = 8 << 20;

  /** The time of a smaller frame is mostly fixed cost. */
  private static final long MIN_MEASURED_BYTES = 8 << 10;

  /** Makes a stale estimate, from a cold JIT compiler or a busy CPU, get measured again. */
  private static final double RECOVERY_PER_SKIPPED_FRAME = 1.02;

  private static final double BUSY_FRAME_SECONDS = 2 * FRAME_SECONDS / 3;

  /**
   * Repairs arrive in bursts, so long frames alone do not make the encoder the bottleneck. {@link
   * Effort#MINIMUM} doubles the bytes of a record, on a link that other nodes may need.
   */
  private static final double MAX_IDLE_PER_BUSY_TIME = 0.2;

  private static final double MAX_IDLE_SAMPLE_SECONDS = 8 * FRAME_SECONDS;

  private double meanFrameSeconds;
  private double meanIdleSeconds;
  private double fastBytesPerSecond = 100e6;
  private double maximumBytesPerSecond = 5e6;

  /**
   * Plans the next frame.
   *
   * @param linkBytesPerSecond the link's rate in uncompressed bytes
   * @param linkLimited whether the link has recently held a frame back
   * @param spareSeconds how long the link is busy with encoded frames; 0 unless it is the
   *     bottleneck
   */
  public Plan planFrame(
      double linkBytesPerSecond, boolean linkLimited, double spareSeconds, long firstPacketBytes) {
    if (spareSeconds >= FRAME_SECONDS / 2) {
      double affordableBytes = maximumBytesPerSecond * spareSeconds;
      if (affordableBytes >= Math.max(firstPacketBytes, MIN_FRAME_BYTES)) {
        return createPlan(
            Effort.MAXIMUM, Math.min(affordableBytes, linkBytesPerSecond * FRAME_SECONDS));
      }
      maximumBytesPerSecond *= RECOVERY_PER_SKIPPED_FRAME;
    }
    boolean busy =
        meanFrameSeconds > BUSY_FRAME_SECONDS
            && meanIdleSeconds < MAX_IDLE_PER_BUSY_TIME * meanFrameSeconds;
    Effort effort = !linkLimited && busy ? Effort.MINIMUM : Effort.FAST;
    return createPlan(effort, limitToEncoder(linkBytesPerSecond) * FRAME_SECONDS);
  }

  /** Returns the lower of {@code linkBytesPerSecond} and the encoder's highest rate. */
  public double limitToEncoder(double linkBytesPerSecond) {
    return Math.min(linkBytesPerSecond, fastBytesPerSecond);
  }

  /** Records the time from the end of one frame until the start of the next. */
  public void recordIdleTime(long idleNanos) {
    meanIdleSeconds += (Math.min(idleNanos / 1e9, MAX_IDLE_SAMPLE_SECONDS) - meanIdleSeconds) / 16;
  }

  /** Records that the encoder took {@code elapsedNanos}, waits for the CPU included. */
  public void recordFrame(Effort effort, long uncompressedBytes, long elapsedNanos) {
    if (effort != Effort.MAXIMUM) {
      // One pause of the process must not count as a busy encoder.
      meanFrameSeconds += (Math.min(elapsedNanos / 1e9, 2 * FRAME_SECONDS) - meanFrameSeconds) / 8;
    }
    if (uncompressedBytes < MIN_MEASURED_BYTES) {
      return;
    }
    double bytesPerSecond = uncompressedBytes * 1e9 / Math.max(1, elapsedNanos);
    if (effort != Effort.MAXIMUM) {
      fastBytesPerSecond += (bytesPerSecond - fastBytesPerSecond) / 8;
    } else {
      maximumBytesPerSecond += (bytesPerSecond - maximumBytesPerSecond) / 4;
    }
  }

  private static Plan createPlan(Effort effort, double maxBytes) {
    return new Plan(effort, Math.clamp((long) maxBytes, MIN_FRAME_BYTES, MAX_FRAME_BYTES));
  }
}
