package io.headwater.link.pacing;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.link.SiteLink;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's flow control for one third site. Sizes are uncompressed varints.
 *
 * @param receivedBytes what has arrived for that site over the reporting connection
 * @param queuedBytes what waits in the gateway's {@link PacketQueue} for that site
 * @param thresholdBytes that queue's threshold, which is 80 ms of its link
 */
public record RelayCredit(long receivedBytes, long queuedBytes, long thresholdBytes) {
  /**
   * The bound of queued and in-flight bytes, in thresholds. It covers the queues and the round trip
   * of a full first hop.
   */
  private static final int WINDOW_FACTOR = 24;

  /** The queue lengths, in thresholds, at which repairs wait, and at which the stream does too. */
  private static final int REPAIR_QUEUE_FACTOR = 6;

  private static final int STREAM_QUEUE_FACTOR = 10;

  /** The queue length, in thresholds, from which the second hop counts as the bottleneck. */
  private static final int BACKLOG_FACTOR = 2;

  public static RelayCredit readFrom(ByteReader reader) {
    return new RelayCredit(reader.readVarint(), reader.readVarint(), reader.readVarint());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarint(receivedBytes).writeVarint(queuedBytes).writeVarint(thresholdBytes);
  }

  /** Returns whether more {@code traffic} fits behind {@code inFlightBytes} not yet received. */
  public boolean hasCapacity(SiteLink.Traffic traffic, long inFlightBytes) {
    int factor = traffic == SiteLink.Traffic.STREAM ? STREAM_QUEUE_FACTOR : REPAIR_QUEUE_FACTOR;
    return queuedBytes < factor * thresholdBytes
        && inFlightBytes + queuedBytes
            < Math.min(WINDOW_FACTOR * thresholdBytes, PacketQueue.MAX_BYTES / 2);
  }

  public boolean hasEqualCounts(@Nullable RelayCredit other) {
    return other != null
        && receivedBytes == other.receivedBytes
        && queuedBytes == other.queuedBytes;
  }

  public boolean isBacklogged() {
    return queuedBytes >= BACKLOG_FACTOR * thresholdBytes;
  }
}
