package io.headwater.link;

import io.headwater.binary.ByteReader;
import io.headwater.link.SiteLink.Traffic;
import io.headwater.simulation.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Senders of incompressible packets that poll as sessions do, and the measurement of site "a". */
final class LinkLoad {
  private static final Duration POLL_PERIOD = Duration.ofMillis(25);

  /**
   * One measurement.
   *
   * @param utilization the share of the capacity that site "a" used
   * @param fairness the slowest active sender's bytes divided by the fastest one's
   * @param delayP99Millis from {@link SiteLink#send} to delivery, without the propagation delay
   */
  record Result(double utilization, double fairness, long delayP50Millis, long delayP99Millis) {
    @Override
    public String toString() {
      return "utilization=%.3f fairness=%.2f delay p50=%d ms p99=%d ms"
          .formatted(utilization, fairness, delayP50Millis, delayP99Millis);
    }
  }

  /** One node's traffic of one kind to one site. */
  static final class Sender {
    /** The offered rate; infinite for a sender with a backlog. */
    double bytesPerSecond = Double.POSITIVE_INFINITY;

    long deliveredBytes;
    private double pendingBytes;
    private boolean measured;
  }

  private final SimulatedSites sites;
  private final Simulator simulator;
  private final int packetBytes;
  private final Map<Long, Sender> senders = new LinkedHashMap<>();
  private final Histogram delayMillis = new Histogram(2);

  LinkLoad(SimulatedSites sites, int packetBytes) {
    this.sites = sites;
    this.simulator = sites.simulator;
    this.packetBytes = packetBytes;
    sites.deliveryListener = (host, _, packet) -> recordDelivery(host, packet);
  }

  /** Starts a stream with a backlog from each node of {@code site} to each other site. */
  LinkLoad startSite(String site) {
    for (String host : sites.getHosts(site)) {
      sites.getRemoteSites(site).forEach(remote -> startSender(host, remote, Traffic.STREAM));
    }
    return this;
  }

  Sender startSender(String host, String remoteSite, Traffic traffic) {
    return startSender(host, remoteSite, Integer.parseInt(host.substring(1)), traffic);
  }

  Sender startSender(String host, String remoteSite, int partition, Traffic traffic) {
    var sender = new Sender();
    long senderId = senders.size();
    sender.measured = host.startsWith("a");
    senders.put(senderId, sender);
    SimulatedSites.Node node = sites.getNode(host);
    node.process().addCrashListener(() -> sender.measured = false);
    SiteLink link = node.hub().getLink(remoteSite);
    node.process()
        .createScheduler()
        .scheduleRepeatedly(
            POLL_PERIOD,
            () -> {
              sender.pendingBytes =
                  sender.bytesPerSecond == 0
                      ? 0
                      : sender.pendingBytes + sender.bytesPerSecond * POLL_PERIOD.toMillis() / 1000;
              while (sender.pendingBytes > 0 && link.hasCapacity(partition, traffic)) {
                link.send(createPacket(partition, senderId), traffic);
                sender.pendingBytes -= packetBytes;
              }
            });
    return sender;
  }

  void runSeconds(double seconds) {
    simulator.runFor(Duration.ofMillis((long) (seconds * 1000)));
  }

  /** Runs for {@code seconds} on a link of {@code linkMbps}, and prints and returns the result. */
  Result measure(String label, double linkMbps, double seconds) {
    delayMillis.reset();
    senders.values().forEach(sender -> sender.deliveredBytes = 0);
    long startBytes = sites.getBottleneck("a").getTransferredBytes();
    runSeconds(seconds);
    long linkBytes = sites.getBottleneck("a").getTransferredBytes() - startBytes;
    LongSummaryStatistics shares =
        senders.values().stream()
            .filter(sender -> sender.measured && sender.bytesPerSecond > 0)
            .mapToLong(sender -> sender.deliveredBytes)
            .summaryStatistics();
    var result =
        new Result(
            linkBytes / (SimulatedSites.toBytesPerSecond(linkMbps) * seconds),
            (double) shares.getMin() / shares.getMax(),
            delayMillis.getValueAtPercentile(50),
            delayMillis.getValueAtPercentile(99));
    System.out.printf("%-44s %s%n", label, result);
    return result;
  }

  private Packet createPacket(int partition, long senderId) {
    byte[] control = new byte[packetBytes];
    simulator.getRandom().nextBytes(control);
    ByteBuffer.wrap(control).putLong(simulator.getNanoTime());
    return new Packet(partition, senderId, 0, control, List.of());
  }

  private void recordDelivery(String host, Packet packet) {
    Sender sender = senders.get(packet.sessionId());
    sender.deliveredBytes += packet.control().length;
    if (sender.measured) {
      long elapsedNanos = simulator.getNanoTime() - new ByteReader(packet.control()).readLong();
      long propagationMillis = host.startsWith("c") ? 75 : 40;
      delayMillis.recordValue(Math.max(0, elapsedNanos / 1_000_000 - propagationMillis));
    }
  }
}
