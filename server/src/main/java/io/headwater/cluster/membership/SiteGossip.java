package io.headwater.cluster.membership;

import io.headwater.binary.ByteReader;
import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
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
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells the other sites which sites exist and which link addresses this one has. The leaders of
 * partition 0 exchange the messages.
 *
 * <p>After its header, a message holds the sender's own {@link SiteEntry}, the list of its other
 * ones, and its epoch.
 */
public final class SiteGossip {
  /** Each site costs every node two threads, also after its removal and until a restart. */
  static final int MAX_SITE_COUNT = 64;

  private static final Duration PERIOD = Duration.ofSeconds(5);

  private record Message(SiteEntry sender, List<SiteEntry> others, long epoch) {}

  private record Delivery(Message message, long repeatNanos) {}

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final LeaderDirectory directory;
  private final LocalNode node;
  private final Map<String, Delivery> deliveries = new HashMap<>();
  private final SortedMap<String, Message> pendingMessages = new TreeMap<>();

  public SiteGossip(
      ControlContext context, MetadataGroup metadata, LeaderDirectory directory, LocalNode node) {
    this.context = context;
    this.metadata = metadata;
    this.directory = directory;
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

  public void handleTick() {
    SiteMetadata document = metadata.getDocument();
    boolean leading = directory.findLeader(0) == context.getLocalNodeId();
    // An empty site merges the rest of each message once it has an epoch.
    if (!leading || document.epoch() != Epochs.NONE) {
      pendingMessages
          .values()
          .removeIf(message -> mergeMessage(document, message).equals(document));
    }
    if (!leading) {
      return;
    }
    var message =
        new Message(
            new SiteEntry(
                context.getSiteName(),
                0,
                false,
                listLinkAddresses(
                    document.members().stream()
                        .filter(member -> member.state() != Member.State.JOINING)),
                listLinkAddresses(document.layout().formerMembers().stream()),
                true),
            document.sites(),
            document.epoch());
    for (var site : document.toDirective().remoteSites()) {
      Delivery previous = deliveries.get(site.name());
      if ((previous == null
              || !previous.message().equals(message)
              || context.hasPassed(previous.repeatNanos()))
          && node.sendSiteMessage(site.name(), () -> encodeMessage(message))) {
        deliveries.put(site.name(), new Delivery(message, context.computeDeadline(PERIOD)));
      }
    }
  }

  public void handleMessage(String remoteSite, ByteReader reader) {
    var message =
        new Message(
            SiteEntry.readFrom(reader), reader.readList(SiteEntry::readFrom), reader.readLong());
    if (message.sender().name().equals(remoteSite) && message.others().size() <= MAX_SITE_COUNT) {
      pendingMessages.put(remoteSite, message);
    }
  }

  /** Returns {@code document} with what the other sites have reported. */
  public SiteMetadata computeDocument(SiteMetadata document) {
    SiteMetadata result = document;
    for (Message message : pendingMessages.values()) {
      result = mergeMessage(result, message);
    }
    return result;
  }

  private SiteMetadata mergeMessage(SiteMetadata document, Message message) {
    SiteMetadata result = document;
    boolean fromSource = message.sender().name().equals(document.sourceSite());
    for (SiteEntry entry : message.others()) {
      SiteEntry known = result.findSite(entry.name());
      // A site that only a sink's configuration lists does not become part of the deployment.
      boolean newer =
          known == null
              ? (fromSource || entry.version() > 0) && result.sites().size() < MAX_SITE_COUNT
              : entry.supersedes(known);
      // The sender may be outdated, and an empty site may yet be restored as the source. It must
      // then adopt from every site that can have newer data.
      boolean deferred = document.epoch() == Epochs.NONE && (known != null || entry.removed());
      // A source, such as a restored one, may yet raise its epoch above the sender's.
      deferred |=
          entry.removed()
              && known != null
              && isLocalSource(document)
              && document.epoch() < message.epoch();
      if (newer && !deferred && !entry.name().equals(context.getSiteName())) {
        result =
            result.putSite(
                entry.removed()
                        && known != null
                        && !known.removed()
                        && isAuthority(document, message)
                    ? known.overruleRemoval(entry)
                    : entry);
      }
    }
    SiteEntry sender = message.sender();
    SiteEntry known = result.findSite(sender.name());
    if (known == null || sender.linkAddresses().isEmpty()) {
      return result;
    }
    if (fromSource && known.removed() && message.epoch() >= document.epoch()) {
      // Otherwise the next source would stop replicating to this one.
      var entry = new SiteEntry(known.name(), 0, false, sender.linkAddresses(), List.of(), false);
      return result.putSite(entry.overruleRemoval(known));
    }
    // If none of the dialed addresses is the site's own, a proxy or NAT is in between, and the
    // site's own addresses may be unreachable from here.
    List<Address> dialed = resolveAddresses(known, context.config());
    boolean direct =
        dialed.stream()
            .anyMatch(
                address ->
                    sender.linkAddresses().contains(address)
                        || sender.formerAddresses().contains(address));
    // A site that was installed again may have returned to an earlier address.
    return direct || sender.linkAddresses().stream().anyMatch(known.formerAddresses()::contains)
        ? result.putSite(known.withAddresses(sender.linkAddresses(), sender.formerAddresses()))
        : result;
  }

  /**
   * Returns whether this site is the newest source that it or the sender of {@code message} knows.
   * A removal that it has not made may come from a source that had already been replaced.
   */
  private boolean isAuthority(SiteMetadata document, Message message) {
    return isLocalSource(document)
        && document.epoch() != Epochs.NONE
        && document.epoch() >= message.epoch();
  }

  private boolean isLocalSource(SiteMetadata document) {
    return document.sourceSite().equals(context.getSiteName());
  }

  private static List<Address> listLinkAddresses(Stream<Member> members) {
    return members.map(member -> member.addresses().link()).toList();
  }

  private static byte[] encodeMessage(Message message) {
    var writer = SiteMessageType.GOSSIP.beginMessage();
    message.sender().writeTo(writer);
    return writer
        .writeList(message.others(), SiteEntry::writeTo)
        .writeLong(message.epoch())
        .toByteArray();
  }
}
