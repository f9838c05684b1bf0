package io.headwater.simulation.sites;

import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.record.Version;
import io.headwater.replication.protocol.Message;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import java.util.random.RandomGenerator;

/** Loses, duplicates, delays and so reorders the packets that reach a site's partition leaders. */
final class PacketFaults {
  /** Selects packets that a scripted test drops. */
  interface Filter {
    boolean isDropped(String fromSite, Site toSite, int partition, Message message);
  }

  private static final long MAX_DELAY_NANOS = 4_000_000_000L;

  /** The probability that a packet is lost, duplicated or delayed. */
  double faultProbability;

  Filter filter = (_, _, _, _) -> false;
  private final Deployment deployment;
  final EmptySinkContacts emptySinks;

  PacketFaults(Deployment deployment) {
    this.deployment = deployment;
    emptySinks = new EmptySinkContacts(deployment);
  }

  SiteLink.Receiver interceptPackets(SiteNode node, SiteLink.Receiver receiver) {
    return (remoteSite, packet) -> {
      Message message = Message.decodeMessage(packet.control());
      if (filter.isDropped(remoteSite, node.site, packet.partition(), message)) {
        return;
      }
      recordPacket(remoteSite, node, packet, message);
      RandomGenerator random = deployment.random;
      boolean faulty = faultProbability > 0 && random.nextDouble() < faultProbability;
      if (!faulty || random.nextBoolean()) {
        receiver.onPacket(remoteSite, packet);
        emptySinks.recordDelivery(remoteSite, node, packet, message);
      }
      if (faulty && random.nextInt(4) > 0) {
        deployment.simulator.scheduleAfterNanos(
            random.nextLong(MAX_DELAY_NANOS >> random.nextInt(8)),
            () -> redeliverPacket(remoteSite, node.site, packet));
      }
    };
  }

  /** A late packet reaches the current leader, which may be a later process or another node. */
  private void redeliverPacket(String remoteSite, Site site, Packet packet) {
    SiteNode leader = site.findLeader(packet.partition(), deployment.random);
    // A node that has just restarted has not started its replicas yet.
    if (leader != null && leader.core.findPartition(packet.partition()) != null) {
      deployment.log.traceEvent(
          () ->
              "late packet %s>%s session=%04x offset=%d"
                  .formatted(remoteSite, leader, packet.sessionId() & 0xFFFF, packet.offset()));
      leader.core.findPartition(packet.partition()).onPacket(remoteSite, packet);
    }
  }

  private void recordPacket(String remoteSite, SiteNode node, Packet packet, Message message) {
    switch (message) {
      case SourceMessage.Sketch _ -> deployment.log.countEvent("sketches");
      case SourceMessage.DivergenceRequest _ -> deployment.log.countEvent("divergence requests");
      case SourceMessage.Skip _ -> deployment.log.countEvent("skips after an overflow");
      case SourceMessage.Repair _ -> deployment.log.countEvent("repair chunks");
      case SourceMessage.Start start -> countSkippedBacklog(node.site, packet.partition(), start);
      case SinkMessage.CheckReply reply when reply.partHashes() != null ->
          deployment.log.countEvent("differing ranges");

      default -> {}
    }
    deployment.log.traceEvent(
        () ->
            "packet p%d %s>%s session=%04x offset=%d %s statements=%d"
                .formatted(
                    packet.partition(),
                    remoteSite,
                    node,
                    packet.sessionId() & 0xFFFF,
                    packet.offset(),
                    message,
                    packet.statements().size()));
  }

  private void countSkippedBacklog(Site sink, int partition, SourceMessage.Start start) {
    Version position = deployment.history.getLog(sink, partition).position;
    if (position.epoch() == start.position().epoch() && start.position().isAfter(position)) {
      boolean queued = deployment.parameters.queueMaxBytes() == RunParameters.LARGE_BOUND;
      deployment.log.countEvent(
          queued ? "skips by the catch-up policy" : "skips after an overflow");
    }
  }
}
