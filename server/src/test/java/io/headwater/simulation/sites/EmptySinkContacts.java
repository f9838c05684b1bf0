package io.headwater.simulation.sites;

import io.headwater.link.Packet;
import io.headwater.record.Version;
import io.headwater.replication.SourceSessions;
import io.headwater.replication.protocol.Message;
import io.headwater.replication.protocol.SinkMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The messages from which sources have learned a sink's position, or that it is empty. */
final class EmptySinkContacts {
  private record Contact(
      PartitionLog source, long epoch, String sinkName, long timeNanos, boolean empty) {}

  /** A site without a fault handles a message and commits its effect within this time. */
  private static final long COMMIT_NANOS = Duration.ofMillis(100).toNanos();

  private final Deployment deployment;
  private final List<Contact> contacts = new ArrayList<>();

  /** A delivered {@code Reset} ends its session before the source handles any later packet. */
  private final Set<Long> resetSessionIds = new HashSet<>();

  EmptySinkContacts(Deployment deployment) {
    this.deployment = deployment;
  }

  void recordDelivery(String remoteSite, SiteNode node, Packet packet, Message message) {
    if (message instanceof SinkMessage.Reset) {
      resetSessionIds.add(packet.sessionId());
    }
    boolean empty =
        switch (message) {
          case SinkMessage.ProbeReply reply -> reply.position().equals(Version.ZERO);
          case SinkMessage.Hello hello -> hello.position().equals(Version.ZERO);
          default -> false;
        };
    if ((empty || message instanceof SinkMessage.Hello)
        && !resetSessionIds.contains(packet.sessionId())
        && SourceSessions.isCurrent(
            node.core.findPartition(packet.partition()), remoteSite, packet.sessionId())) {
      PartitionLog source = deployment.history.getLog(node.site, packet.partition());
      contacts.add(
          new Contact(
              source, source.position.epoch(), remoteSite, deployment.log.getNanoTime(), empty));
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
                contact.empty
                    && contact.source.equals(epoch.source)
                    && contact.epoch == epoch.epoch
                    && contact.sinkName.equals(sink.name)
                    && contact.timeNanos > sink.dataLossNanos
                    && contact.timeNanos + COMMIT_NANOS < timeNanos
                    && !epoch.source.site.hadFaultSince(contact.timeNanos));
  }

  /**
   * Returns whether the source of {@code epoch} runs on disks from before its first contact with
   * the emptied {@code sink}, and has had no contact since, as of {@code timeNanos}.
   */
  boolean isLossRolledBack(EpochHistory epoch, Site sink, long timeNanos) {
    Site source = epoch.source.site;
    return source.rollbackNanos > sink.dataLossNanos
        && contacts.stream()
            .filter(contact -> contact.source.equals(epoch.source))
            .filter(contact -> contact.sinkName.equals(sink.name))
            .filter(contact -> contact.timeNanos > sink.dataLossNanos)
            .noneMatch(
                contact ->
                    contact.timeNanos + COMMIT_NANOS
                        < (contact.timeNanos > source.rollbackNanos
                            ? timeNanos
                            : source.rollbackCopyNanos));
  }
}
