package io.headwater.link.pacing;

import io.headwater.link.RoutedPacket;
import io.headwater.link.SiteLink.Traffic;
import io.headwater.runtime.Clock;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides one connection's capacity for each kind of traffic among the sessions. Thread-safe.
 *
 * <ul>
 *   <li>Partitions get equal bytes per weight, so a full link makes all of them lag equally instead
 *       of starving those that poll last (journal/decisions/overload.md).
 *   <li>On a relay connection, the sinks of a partition get equal literal bytes. A session that
 *       trails another sends only references, so it has priority until it has caught up, and both
 *       stay within the {@link StatementCache} (journal/decisions/routing.md).
 * </ul>
 */
public final class SessionArbiter {
  /** The most that a sink can save up while it sends nothing or only references. */
  private static final long MAX_SINK_CREDIT_BYTES = 256 << 10;

  private record Flow(int partition, Traffic traffic) {}

  private final Clock clock;
  private final PacketQueue queue;
  private final Map<Traffic, FairShare<Integer>> partitionShares = new EnumMap<>(Traffic.class);
  private final Map<Flow, FairShare<String>> sinkShares = new HashMap<>();

  public SessionArbiter(Clock clock, PacketQueue queue) {
    this.clock = clock;
    this.queue = queue;
  }

  /** A slack of one queue threshold lets every round of polls refill the queue. */
  public synchronized boolean admitSession(String destinationSite, int partition, Traffic traffic) {
    long nowNanos = clock.getNanoTime();
    boolean partitionAdmitted =
        getPartitionShare(traffic)
            .admitSender(
                partition, queue.hasCapacity(traffic), queue.getThresholdBytes(), nowNanos);
    return getSinkShare(partition, traffic)
        .admitSender(destinationSite, partitionAdmitted, 0, nowNanos);
  }

  public synchronized void chargeQueuedPacket(RoutedPacket packet, double weight) {
    getPartitionShare(packet.traffic())
        .chargeBytes(
            packet.packet().partition(),
            (long) (packet.byteCount() / weight),
            2 * queue.getThresholdBytes());
  }

  public synchronized void chargeEncodedPacket(RoutedPacket packet, long literalBytes) {
    getSinkShare(packet.packet().partition(), packet.traffic())
        .chargeBytes(packet.route().destinationSite(), literalBytes, MAX_SINK_CREDIT_BYTES);
  }

  private FairShare<Integer> getPartitionShare(Traffic traffic) {
    return partitionShares.computeIfAbsent(traffic, _ -> new FairShare<>());
  }

  private FairShare<String> getSinkShare(int partition, Traffic traffic) {
    return sinkShares.computeIfAbsent(new Flow(partition, traffic), _ -> new FairShare<>());
  }
}
