package io.headwater.link.gateway;

import io.headwater.link.Bottleneck;
import io.headwater.link.RoutedPacket;
import io.headwater.link.SiteLink.Traffic;
import io.headwater.link.TrafficTotals;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The traffic in one direction between this node and one site. Thread-safe. */
final class LinkCounters {
  /** The length prefix that the network adds to each message. */
  private static final int MESSAGE_HEADER_BYTES = 4;

  /** How long a bottleneck is reported after it was last recorded. */
  private static final long BOTTLENECK_NANOS = 1_000_000_000;

  final AtomicLong linkBytes = new AtomicLong();
  final AtomicLong uncompressedBytes = new AtomicLong();
  final AtomicLong statementCount = new AtomicLong();
  private double frameBytes;
  private double streamBytes;
  private long streamStatementCount;
  private Bottleneck bottleneck = Bottleneck.NONE;
  private long bottleneckNanos;
  private @Nullable Long peerBacklogNanos;

  static int getLinkBytes(byte[] message) {
    return message.length + MESSAGE_HEADER_BYTES;
  }

  /** Divides a frame of {@code frameBytes} among {@code packets} in proportion to their weights. */
  static void countFrame(
      int frameBytes,
      List<RoutedPacket> packets,
      ToDoubleFunction<RoutedPacket> weights,
      Function<RoutedPacket, LinkCounters> counters) {
    double bytesPerWeight = frameBytes / packets.stream().mapToDouble(weights).sum();
    for (RoutedPacket packet : packets) {
      counters.apply(packet).countPacket(packet, weights.applyAsDouble(packet) * bytesPerWeight);
    }
  }

  void countMessage(byte[] message) {
    linkBytes.addAndGet(getLinkBytes(message));
  }

  synchronized void recordBottleneck(Bottleneck observed, long nowNanos) {
    if (observed.compareTo(getBottleneck(nowNanos)) >= 0) {
      bottleneck = observed;
      bottleneckNanos = nowNanos;
    }
  }

  synchronized Bottleneck getBottleneck(long nowNanos) {
    return nowNanos - bottleneckNanos < BOTTLENECK_NANOS ? bottleneck : Bottleneck.NONE;
  }

  /** Records a bottleneck at another node of this site, which may be this node's gateway. */
  synchronized void recordPeerBacklog(long nowNanos) {
    peerBacklogNanos = nowNanos;
  }

  synchronized boolean isBacklogged(long nowNanos) {
    return getBottleneck(nowNanos) != Bottleneck.NONE
        || (peerBacklogNanos != null && nowNanos - peerBacklogNanos < BOTTLENECK_NANOS);
  }

  synchronized TrafficTotals getTotals(long nowNanos) {
    return new TrafficTotals(
        (long) frameBytes, (long) streamBytes, streamStatementCount, getBottleneck(nowNanos));
  }

  private synchronized void countPacket(RoutedPacket packet, double encodedBytes) {
    int count = packet.packet().statements().size();
    uncompressedBytes.addAndGet(packet.byteCount());
    statementCount.addAndGet(count);
    frameBytes += encodedBytes;
    if (packet.traffic() == Traffic.STREAM) {
      streamBytes += encodedBytes;
      streamStatementCount += count;
    }
  }
}
