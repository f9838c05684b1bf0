package io.headwater.link;

/**
 * The encoded traffic in one direction between a node and one site, since the process started. A
 * frame with several origins or destinations is divided among them.
 *
 * @param frameBytes compressed bytes, without the link's own headers and acknowledgements
 * @param streamBytes the estimated part of {@code frameBytes} that is not repairs; a receiver
 *     cannot tell them apart, and counts all bytes and statements
 * @param streamStatementCount the statements in {@code streamBytes}
 */
public record TrafficTotals(
    long frameBytes, long streamBytes, long streamStatementCount, Bottleneck bottleneck) {
  public static final TrafficTotals ZERO = new TrafficTotals(0, 0, 0, Bottleneck.NONE);

  /** Returns the sums of the counters, and the bottleneck with the higher priority. */
  public TrafficTotals addTotals(TrafficTotals other) {
    return new TrafficTotals(
        frameBytes + other.frameBytes,
        streamBytes + other.streamBytes,
        streamStatementCount + other.streamStatementCount,
        Bottleneck.max(bottleneck, other.bottleneck));
  }
}
