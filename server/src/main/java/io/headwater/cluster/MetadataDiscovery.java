package io.headwater.cluster;

import io.headwater.binary.MalformedDataException;
import io.headwater.config.NodeConfig;
import io.headwater.raft.RaftGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the document from other nodes without Raft. A node without one learns whether its site
 * exists, and creates it only if all configured nodes answer that they have none. A node that knows
 * no metadata leader learns of the members that joined or left while it was cut off.
 */
final class MetadataDiscovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataDiscovery.class);
  private static final Duration INITIAL_PERIOD = Duration.ofMillis(100);
  private static final Duration REFRESH_PERIOD = Duration.ofMillis(500);
  private static final Duration LOG_PERIOD = Duration.ofSeconds(10);

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final LeaderDirectory directory;

  private final List<String> configuredAddresses = new ArrayList<>();
  private final Set<String> emptyNodeAddresses = new HashSet<>();
  private final Set<String> queriedAddresses = new HashSet<>();
  private long nextQueryNanos;
  private long nextLogNanos;
  private int refreshCount;

  MetadataDiscovery(ControlContext context, MetadataGroup metadata, LeaderDirectory directory) {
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
    context.network().setQueryResponder(metadata::getEncodedDocument);
  }

  void handleTick() {
    if (!context.hasPassed(nextQueryNanos)) {
      return;
    }
    if (!metadata.hasJoined()) {
      nextQueryNanos = context.computeDeadline(INITIAL_PERIOD);
      searchForSite();
    } else if (directory.findLeader(MetadataGroup.GROUP_ID) == RaftGroup.NO_LEADER) {
      nextQueryNanos = context.computeDeadline(REFRESH_PERIOD);
      queryNextNode();
    }
  }

  private boolean mayCreateSite() {
    return context.config().node().id().isEmpty();
  }

  private void searchForSite() {
    List<String> addresses =
        configuredAddresses.stream()
            .filter(address -> !mayCreateSite() || !emptyNodeAddresses.contains(address))
            .toList();
    addresses.forEach(this::queryNode);
    createSiteIfAbsent();
    if (context.hasPassed(nextLogNanos)) {
      nextLogNanos = context.computeDeadline(LOG_PERIOD);
      LOGGER.info(
          mayCreateSite()
              ? "waiting for the nodes at {} to create or rejoin the site"
              : "waiting for one of the nodes at {} to list this node; see `node add`",
          addresses);
    }
  }

  private void createSiteIfAbsent() {
    if (!metadata.hasJoined()
        && mayCreateSite()
        && emptyNodeAddresses.containsAll(configuredAddresses)) {
      metadata.createSite();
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

  private void queryNode(String address) {
    if (queriedAddresses.add(address)) {
      context
          .network()
          .queryNode(
              address,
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
      createSiteIfAbsent();
      return;
    }
    try {
      metadata.acceptDocument(Json.decodeValue(response.get(), SiteMetadata.class));
    } catch (MalformedDataException e) {
      LOGGER.warn("{} sent invalid metadata: {}", address, e.getMessage());
    }
  }
}
