package io.headwater.cluster.sites;

import io.headwater.binary.ByteReader;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.SiteEntry;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.SiteMessageType;
import io.headwater.config.Address;
import io.headwater.config.NodeConfig;
import io.headwater.record.Epochs;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Sends this site's {@link SiteReport} to the other sites, when it changes and periodically, and
 * keeps their last reports. After its header, a message holds a {@link Message} in JSON.
 */
public final class SiteGossip {
  private static final Duration PERIOD = Duration.ofSeconds(5);

  /** The period while the other site's last report has another promise or revision. */
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(1);

  private static final Duration REPORT_LIFETIME = PERIOD.plusSeconds(2);

  /**
   * One site's message to another.
   *
   * @param sender the sender's own link addresses
   * @param resetId the reset that the sender has ordered for the recipient, or 0
   * @param overridesEpoch whether an operator has ordered the recipient to follow the sender
   * @param synchronizedState whether the recipient's last report has the sender's promise and
   *     revision
   */
  record Message(
      SiteEntry sender,
      SiteReport report,
      long resetId,
      boolean overridesEpoch,
      boolean synchronizedState) {
    Message {
      Objects.requireNonNull(sender, "sender is required");
      Objects.requireNonNull(report, "report is required");
    }
  }

  private record TimedMessage(Message message, long expiryNanos) {}

  private final SiteContext context;
  private final LocalNode node;

  private final Map<String, TimedMessage> sentMessages = new HashMap<>();
  private final SortedMap<String, TimedMessage> receivedMessages = new TreeMap<>();

  SiteGossip(SiteContext context, LocalNode node) {
    this.context = context;
    this.node = node;
  }

  /**
   * Returns the addresses that a node with {@code config} dials to reach the site {@code entry}.
   */
  public static List<Address> resolveAddresses(SiteEntry entry, NodeConfig config) {
    List<Address> configured =
        config.replication().sites().stream()
            .filter(site -> site.name().equals(entry.name()))
            .flatMap(site -> site.linkAddresses().stream())
            .toList();
    if (!entry.overridesConfig() && !configured.isEmpty()) {
      return configured;
    }
    return Stream.concat(
            entry.linkAddresses().stream(),
            configured.stream().filter(address -> !entry.formerAddresses().contains(address)))
        .distinct()
        .toList();
  }

  /** Returns the recent reports by site. */
  SortedMap<String, SiteReport> getReports() {
    SortedMap<String, SiteReport> reports = new TreeMap<>();
    receivedMessages.forEach((site, received) -> reports.put(site, received.message().report()));
    return reports;
  }

  void expireReports() {
    receivedMessages
        .values()
        .removeIf(received -> context.control().hasPassed(received.expiryNanos()));
  }

  void sendReports(PartitionSummary partitions) {
    SiteMetadata document = context.getDocument();
    var sender =
        new SiteEntry(
            context.getSiteName(),
            0,
            listLinkAddresses(
                document.members().stream()
                    .filter(member -> member.state() != Member.State.JOINING)),
            listLinkAddresses(document.layout().formerMembers().stream()),
            true);
    SiteReport report = SiteReport.create(context.getSiteName(), document, partitions);
    for (String site : document.listRemoteSites()) {
      var message =
          new Message(
              sender,
              report,
              document.getSinkSettings(site).getResetId(document.epoch()),
              document.getSinkSettings(site).isForcedAddition(),
              isSynchronized(document, site));
      TimedMessage previous = sentMessages.get(site);
      boolean due =
          previous == null
              || !previous.message().report().equals(report)
              || !previous.message().sender().equals(sender)
              || previous.message().resetId() != message.resetId()
              || previous.message().overridesEpoch() != message.overridesEpoch()
              || context.control().hasPassed(previous.expiryNanos());
      if (due && node.sendSiteMessage(site, () -> encodeMessage(message))) {
        Duration period = message.synchronizedState() ? PERIOD : RETRY_PERIOD;
        sentMessages.put(
            site, new TimedMessage(message, context.control().computeDeadline(period)));
      }
    }
  }

  /** Returns the report of the message, unless it is invalid. */
  Optional<SiteReport> handleMessage(String remoteSite, ByteReader reader) {
    Message message = Json.decodeValue(reader.readSizedBytes(), Message.class);
    if (!message.report().site().equals(remoteSite)
        || !message.sender().name().equals(remoteSite)
        || message.report().sites().size() > PromiseRules.MAX_SITE_COUNT) {
      return Optional.empty();
    }
    receivedMessages.put(
        remoteSite, new TimedMessage(message, context.control().computeDeadline(REPORT_LIFETIME)));
    if (!message.synchronizedState() && isSynchronized(context.getDocument(), remoteSite)) {
      // The sender has missed this site's last report.
      sentMessages.remove(remoteSite);
    }
    return Optional.of(message.report());
  }

  /** Returns {@code document} with what the other sites have reported. */
  SiteMetadata mergeReports(SiteMetadata document, PartitionSummary partitions) {
    PromiseRules rules = context.getRules();
    SiteMetadata result = document;
    for (TimedMessage received : receivedMessages.values()) {
      Message message = received.message();
      result = rules.acceptReset(result, message.report(), message.resetId());
      if (message.overridesEpoch()) {
        result = rules.acceptForcedAddition(result, message.report());
      }
      result = rules.abandonUnwrittenDeployment(result, message.report(), partitions);
      result = mergeAddresses(rules.mergeReport(result, message.report()), message.sender());
      int clusterVersion = message.report().clusterVersion();
      // A site that was created by mistake, or finalized in a drill, has not checked these nodes.
      boolean sameDeployment =
          result.membership().isMember(message.report().site())
              && result.epochs().rootEpoch() != Epochs.NONE
              && result.epochs().rootEpoch() == message.report().epochs().rootEpoch();
      if ((sameDeployment || message.report().site().equals(result.sourceSite()))
          && clusterVersion <= context.control().network().getClusterVersions().highest()) {
        result = result.raiseClusterVersion(clusterVersion);
      }
    }
    return result;
  }

  private boolean isSynchronized(SiteMetadata document, String site) {
    TimedMessage received = receivedMessages.get(site);
    SiteReport report = received == null ? null : received.message().report();
    return report != null
        && report.getPromise() == document.epoch()
        && report.membership().revision().equals(document.membership().revision());
  }

  private SiteMetadata mergeAddresses(SiteMetadata document, SiteEntry sender) {
    SiteEntry known = document.findSite(sender.name());
    if (known == null || sender.linkAddresses().isEmpty()) {
      return document;
    }

    // If none of the dialed addresses is the site's own, a proxy or NAT is in between, and the
    // site's own addresses may be unreachable from here.
    boolean direct =
        resolveAddresses(known, context.control().config()).stream()
            .anyMatch(
                address ->
                    sender.linkAddresses().contains(address)
                        || sender.formerAddresses().contains(address));
    // A site that was installed again may have returned to an earlier address.
    return direct || sender.linkAddresses().stream().anyMatch(known.formerAddresses()::contains)
        ? document.putSite(known.withAddresses(sender.linkAddresses(), sender.formerAddresses()))
        : document;
  }

  private static List<Address> listLinkAddresses(Stream<Member> members) {
    return members.map(member -> member.addresses().link()).toList();
  }

  private static byte[] encodeMessage(Message message) {
    return SiteMessageType.GOSSIP
        .beginMessage()
        .writeSizedBytes(Json.encodeValue(message))
        .toByteArray();
  }
}
