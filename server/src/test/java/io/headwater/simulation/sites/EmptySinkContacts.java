package io.headwater.simulation.sites;

import io.headwater.link.Packet;
import io.headwater.record.Version;
import io.headwater.replication.SourceSessions;
import io.headwater.replication.protocol.Message;
import io.headwater.replication.protocol.SinkMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The messages from which sources have learned that a sink is empty. */
final class EmptySinkContacts {
  private record Contact(PartitionLog source, long epoch, String sinkName, long timeNanos) {}

  /** A site without a fault handles a message and commits its effect within this time. */
  private static final long COMMIT_NANOS = Duration.ofMillis(100).toNanos();

  private final Deployment deployment;
  private final List<Contact> contacts = new ArrayList<>();

  EmptySinkContacts(Deployment deployment) {
    this.deployment = deployment;
  }

  void recordDelivery(String remoteSite, SiteNode node, Packet packet, Message message) {
    boolean empty =
        switch (message) {
          case SinkMessage.ProbeReply reply -> reply.position().equals(Version.ZERO);
          case SinkMessage.Hello hello -> hello.position().equals(Version.ZERO);
          default -> false;
        };
    if (empty
        && SourceSessions.isCurrent(
            node.core.findPartition(packet.partition()), remoteSite, packet.sessionId())) {
      PartitionLog source = deployment.history.getLog(node.site, packet.partition());
      contacts.add(
          new Contact(source, source.position.epoch(), remoteSite, deployment.log.getNanoTime()));
    }
  }

  /**
   * Returns whether the source of {@code epoch} knew of the last data loss of {@code sink} at
   * {@code timeNanos}.
   */
  boolean isLossKnown(EpochHistory epoch, Site sink, long timeNanos) {
    return contacts.stream()
        .anyMatch(
            contact ->
                contact.source.equals(epoch.source)
                    && contact.epoch == epoch.start.epoch()
                    && contact.sinkName.equals(sink.name)
                    && contact.timeNanos > sink.dataLossNanos
                    && contact.timeNanos + COMMIT_NANOS < timeNanos
                    && !epoch.source.site.hadFaultSince(contact.timeNanos));
  }
}
