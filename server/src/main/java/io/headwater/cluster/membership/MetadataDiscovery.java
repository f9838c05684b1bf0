package io.headwater.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.binary.MalformedDataException;
import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.config.Address;
import io.headwater.config.NodeConfig;
import io.headwater.raft.RaftGroup;
import io.headwater.record.Epochs;
import io.headwater.replication.state.SiteDirective.RemoteSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the document from other nodes without Raft. A node without one learns whether its site
 * exists, and bootstraps an empty one, which answers no client, only if all configured nodes answer
 * that they have neither a document nor a {@link SiteMarker}, and no node that was added later
 * connects. A node that knows no metadata leader learns of the members that joined or left while it
 * was cut off. All nodes that it knows may have left, so the metadata leader also sends its own
 * address to silent and recently removed members.
 */
public final class MetadataDiscovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataDiscovery.class);
  private static final Duration INITIAL_PERIOD = Duration.ofMillis(100);
  private static final Duration REFRESH_PERIOD = Duration.ofMillis(500);
  private static final Duration LOG_PERIOD = Duration.ofSeconds(10);

  /** A running member connects to each unreachable member at least every 2 s. */
  private static final Duration BOOTSTRAP_DELAY = Duration.ofMillis(2500);

  private static final Duration REMOVAL_NOTIFICATION_PERIOD = Duration.ofMinutes(10);

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final LeaderDirectory directory;

  private final List<String> configuredAddresses = new ArrayList<>();
  private final Set<String> emptyNodeAddresses = new HashSet<>();
  private final Set<String> queriedAddresses = new HashSet<>();
  private long bootstrapNanos;
  private final Map<Integer, Long> notificationDeadlinesNanos = new HashMap<>();
  private long nextQueryNanos;
  private long nextLogNanos;
  private int refreshCount;

  public MetadataDiscovery(
      ControlContext context, MetadataGroup metadata, LeaderDirectory directory) {
    this.context = context;
    this.metadata = metadata;
    this.directory = directory;

    for (NodeConfig.ClusterNode node : context.config().cluster().nodes()) {
      if (!node.name().equals(context.config().node().name())) {
        configuredAddresses.add(node.addresses().peer().toString());
      }
    }
    nextQueryNanos = context.clock().getNanoTime();
    nextLogNanos = context.computeDeadline(LOG_PERIOD);
    context.network().setQueryResponder(this::answerQuery);
  }

  /** Keeps the site of {@code document} from being mixed with another. */
  public void recordSite(SiteMetadata document) {
    if (document.revision() == 0) {
      return;
    }
    context.network().getSiteGuard().setSiteId(document.siteId());
    if (document.epoch() != Epochs.NONE) {
      context
          .siteMarker()
          .setRemoteSites(
              document.toDirective().remoteSites().stream().map(RemoteSite::name).toList());
    }
  }

  /**
   * Keeps the site of {@code document} from being created again. Call it only once this node has
   * stored a document: if no node has one, a restart needs a bootstrap, which the marker forbids.
   */
  public void updateSiteMarker(SiteMetadata document) {
    if (context.config().node().id().isPresent() || context.siteMarker().isPresent()) {
      return;
    }
    Set<String> listedNames = context.configuredAddressesByName().keySet();
    if (!document.members().stream().map(Member::name).allMatch(listedNames::contains)) {
      context.siteMarker().createMarker();
    }
  }

  /** No node accepts a document of revision 0, but it differs from an empty answer. Thread-safe. */
  private byte[] answerQuery(byte[] leaderAddress) {
    // An empty node without node.id may belong to a new site at the address of a former member.
    if (leaderAddress.length > 0
        && (metadata.getDocument().revision() > 0 || context.config().node().id().isPresent())) {
      String address = parseAddress(leaderAddress);
      context.scheduler().execute(() -> queryNode(address));
    }
    byte[] committed = metadata.getEncodedDocument();
    return committed.length == 0 && context.siteMarker().isPresent()
        ? Json.encodeValue(metadata.getConfiguredDocument())
        : committed;
  }

  private static String parseAddress(byte[] text) {
    try {
      return Address.parse(new String(text, UTF_8)).toString();
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("a peer query has an invalid address: " + e.getMessage());
    }
  }

  /** Call this once the node listens on its peer address. */
  public void startDiscovery() {
    bootstrapNanos = context.computeDeadline(BOOTSTRAP_DELAY);
    handleTick();
  }

  public void handleTick() {
    if (!context.hasPassed(nextQueryNanos)) {
      return;
    }
    if (!metadata.hasJoined()) {
      nextQueryNanos = context.computeDeadline(INITIAL_PERIOD);
      searchForSite();
    } else if (directory.findLeader(SiteLayout.METADATA_GROUP_ID) == RaftGroup.NO_LEADER) {
      nextQueryNanos = context.computeDeadline(REFRESH_PERIOD);
      queryNextNode();
    } else if (metadata.isLeader()) {
      nextQueryNanos = context.computeDeadline(REFRESH_PERIOD);
      notifyNextNode();
    }
  }

  private boolean mayBootstrapSite() {
    return context.config().node().id().isEmpty()
        && !context.siteMarker().isPresent()
        && !hasUnlistedMember();
  }

  private boolean hasUnlistedMember() {
    return context.network().getHighestRefusedNodeId() >= context.config().cluster().nodes().size();
  }

  private void searchForSite() {
    List<String> addresses =
        configuredAddresses.stream()
            .filter(address -> !mayBootstrapSite() || !emptyNodeAddresses.contains(address))
            .toList();
    addresses.forEach(this::queryNode);
    bootstrapSiteIfAbsent();
    if (context.hasPassed(nextLogNanos)) {
      nextLogNanos = context.computeDeadline(LOG_PERIOD);
      logWaitCause(addresses);
    }
  }

  /** Returns why this node has neither found nor bootstrapped its site, or null if it has. */
  public @Nullable String findWaitCause() {
    if (metadata.hasJoined()) {
      return null;
    }
    if (context.config().node().id().isPresent()) {
      return "waiting for a node of the site to list this node; run `node add`, or, to create the site again, list exactly its current nodes in cluster.nodes of every file and delete node.id";
    }
    if (context.siteMarker().isPresent()) {
      return "not creating the site, because it has had nodes that cluster.nodes does not list; this node's log has the steps to rejoin it or create it again";
    }
    if (hasUnlistedMember()) {
      return "not creating the site, because its node with id=%d is running; this node's log has the steps to rejoin it or create it again"
          .formatted(context.network().getHighestRefusedNodeId());
    }
    List<String> awaitedNodes =
        context.config().cluster().nodes().stream()
            .filter(node -> !node.name().equals(context.config().node().name()))
            .filter(node -> !emptyNodeAddresses.contains(node.addresses().peer().toString()))
            .map(node -> node.name() + " at " + node.addresses().peer())
            .toList();
    return awaitedNodes.isEmpty()
        ? "creating the site"
        : "waiting for the nodes %s to create or rejoin the site; start them, or, if they were removed and all other nodes are empty, list exactly the current nodes in cluster.nodes of every file"
            .formatted(awaitedNodes);
  }

  private void logWaitCause(List<String> addresses) {
    if (mayBootstrapSite()) {
      LOGGER.info("waiting for the nodes at {} to create or rejoin the site", addresses);
    } else if (context.config().node().id().isPresent()) {
      LOGGER.info(
          "waiting for one of the nodes at {} to list this node; see `node add`", addresses);
    } else if (context.siteMarker().isPresent()) {
      LOGGER.error(
          "not creating {}, because it has had nodes that cluster.nodes does not list; to rejoin, set node.id = {} and add a running node to cluster.nodes; to create the site again, empty all its nodes, delete {} and restart this one",
          context.getSiteName(),
          context.getLocalNodeId(),
          context.siteMarker().getLocation());
    } else {
      LOGGER.error(
          "not creating {}, because its node with id={} is running; to rejoin, set node.id = {} and add that node to cluster.nodes; to create the site again, empty all its nodes and restart this one",
          context.getSiteName(),
          context.network().getHighestRefusedNodeId(),
          context.getLocalNodeId());
    }
  }

  private void bootstrapSiteIfAbsent() {
    if (!metadata.hasJoined()
        && mayBootstrapSite()
        && context.hasPassed(bootstrapNanos)
        && emptyNodeAddresses.containsAll(configuredAddresses)) {
      metadata.bootstrapSite();
    }
  }

  private void queryNextNode() {
    var addresses = new TreeSet<>(configuredAddresses);
    for (Member member : metadata.getDocument().members()) {
      if (member.nodeId() != context.getLocalNodeId()) {
        addresses.add(member.addresses().peer().toString());
      }
    }
    if (!addresses.isEmpty()) {
      queryNode(List.copyOf(addresses).get(Math.floorMod(refreshCount++, addresses.size())));
    }
  }

  private void notifyNextNode() {
    SiteLayout layout = metadata.getDocument().layout();
    List<Member> targets =
        Stream.concat(
                layout.members().stream().filter(member -> !directory.isReachable(member.nodeId())),
                layout.formerMembers().stream().filter(this::isRecentlyRemoved))
            .toList();
    if (!targets.isEmpty()) {
      Member target = targets.get(Math.floorMod(refreshCount++, targets.size()));
      sendQuery(
          context.resolveAddresses(target).peer().toString(),
          context.config().getLocalNode().addresses().peer().toString().getBytes(UTF_8));
    }
  }

  private boolean isRecentlyRemoved(Member member) {
    return !context.hasPassed(
        notificationDeadlinesNanos.computeIfAbsent(
            member.nodeId(), _ -> context.computeDeadline(REMOVAL_NOTIFICATION_PERIOD)));
  }

  private void queryNode(String address) {
    sendQuery(address, new byte[0]);
  }

  private void sendQuery(String address, byte[] payload) {
    if (queriedAddresses.add(address)) {
      context
          .network()
          .queryNode(
              address,
              payload,
              response -> context.scheduler().execute(() -> handleResponse(address, response)));
    }
  }

  private void handleResponse(String address, Optional<byte[]> response) {
    queriedAddresses.remove(address);
    if (response.isEmpty()) {
      return;
    }
    if (response.get().length == 0) {
      emptyNodeAddresses.add(address);
      bootstrapSiteIfAbsent();
      return;
    }
    try {
      metadata.acceptDocument(Json.decodeValue(response.get(), SiteMetadata.class));
    } catch (MalformedDataException e) {
      LOGGER.warn("{} sent invalid metadata: {}", address, e.getMessage());
    }
  }
}
