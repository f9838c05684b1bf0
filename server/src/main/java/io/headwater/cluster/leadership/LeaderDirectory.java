package io.headwater.cluster.leadership;

import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.Move;
import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.ControlMessage.Announcement;
import io.headwater.cluster.rpc.ControlMessage.Claim;
import io.headwater.cluster.rpc.ControlMessage.Heartbeat;
import io.headwater.cluster.rpc.ControlMessage.Measurements;
import io.headwater.config.Address;
import io.headwater.keyspace.Topology;
import io.headwater.raft.RaftGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes are alive and which groups they lead, from their {@link Announcement}s. A group's
 * leader is the live node that claims the highest term. This is only a routing hint: a stale entry
 * costs a redirect, never a wrong answer.
 */
public final class LeaderDirectory {
  /** Four announcement periods. */
  static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(2);

  private record Peer(
      Announcement announcement, Measurements measurements, long spareBytes, long expiryNanos) {
    boolean servesFollowerReads() {
      return announcement.acceptsLeadership() && measurements.health().leaderWeight() > 0;
    }
  }

  private record Leader(int nodeId, long term, boolean serving) {}

  private static final Leader NO_LEADER = new Leader(RaftGroup.NO_LEADER, 0, false);

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final SortedMap<Integer, Peer> livePeers = new TreeMap<>();
  private final Map<Integer, Integer> lastLeaderNodeIds = new HashMap<>();
  private final Map<Integer, Long> lastLocalTerms = new HashMap<>();
  private volatile Map<Integer, Leader> leaders = Map.of();
  private volatile Topology topology;
  private long publishedRevision;
  private boolean changed;

  public LeaderDirectory(ControlContext context, MetadataGroup metadata) {
    this.context = context;
    this.metadata = metadata;
    topology = createTopology(metadata.getDocument());
  }

  /** Thread-safe. */
  public Topology getTopology() {
    return topology;
  }

  /** Returns the leader of {@code groupId}, or {@link RaftGroup#NO_LEADER}. Thread-safe. */
  public int findLeader(int groupId) {
    return leaders.getOrDefault(groupId, NO_LEADER).nodeId();
  }

  /** Thread-safe. */
  public boolean hasServingLeader(int groupId) {
    return leaders.getOrDefault(groupId, NO_LEADER).serving();
  }

  public boolean hasLoadingLeader() {
    return !leaders.values().stream().allMatch(Leader::serving);
  }

  public boolean isReachable(int nodeId) {
    return livePeers.containsKey(nodeId);
  }

  public boolean acceptsLeadership(int nodeId) {
    Peer peer = livePeers.get(nodeId);
    return peer != null && peer.announcement().acceptsLeadership();
  }

  /** Returns the last {@link Heartbeat#spareBytes} of {@code nodeId}, or null if unreachable. */
  public @Nullable Long findSpareBytes(int nodeId) {
    Peer peer = livePeers.get(nodeId);
    return peer == null ? null : peer.spareBytes();
  }

  /** Returns the reachable nodes in ascending order. */
  List<Integer> listReachableNodes() {
    return List.copyOf(livePeers.keySet());
  }

  Measurements getMeasurements(int nodeId) {
    Peer peer = livePeers.get(nodeId);
    return peer == null ? Measurements.NONE : peer.measurements();
  }

  public NodeHealth getHealth(int nodeId) {
    return getMeasurements(nodeId).health();
  }

  /** Returns whether {@code nodeId} has each needed link that {@code otherNodeId} has. */
  boolean hasAllLinksOf(int nodeId, int otherNodeId) {
    return listDisconnectedSites(otherNodeId).containsAll(listDisconnectedSites(nodeId));
  }

  private List<String> listDisconnectedSites(int nodeId) {
    Peer peer = livePeers.get(nodeId);
    return peer == null ? List.of() : peer.announcement().disconnectedSites();
  }

  public boolean isLoaded(int nodeId) {
    Peer peer = livePeers.get(nodeId);
    return peer != null && peer.announcement().loaded();
  }

  /** Records {@code heartbeat} and returns whether {@link #publishChanges} has work to do. */
  public boolean handleHeartbeat(int nodeId, Heartbeat heartbeat) {
    var peer =
        new Peer(
            heartbeat.announcement(),
            heartbeat.measurements(),
            heartbeat.spareBytes(),
            context.computeDeadline(LIVENESS_TIMEOUT));
    Peer previous = livePeers.put(nodeId, peer);
    changed |=
        previous == null
            || !previous.announcement().equals(peer.announcement())
            || previous.servesFollowerReads() != peer.servesFollowerReads();
    return changed;
  }

  public void expirePeers() {
    changed |=
        livePeers
            .entrySet()
            .removeIf(
                entry ->
                    entry.getKey() != context.getLocalNodeId()
                        && context.hasPassed(entry.getValue().expiryNanos()));
  }

  /** Makes announcements and metadata changes visible. */
  public void publishChanges() {
    SiteMetadata document = metadata.getDocument();
    if (!changed && document.revision() == publishedRevision) {
      return;
    }
    changed = false;
    publishedRevision = document.revision();
    Map<Integer, Leader> newLeaders = new HashMap<>();
    livePeers.forEach(
        (nodeId, peer) -> {
          for (Claim claim : peer.announcement().claims()) {
            if (nodeId == context.getLocalNodeId()) {
              lastLocalTerms.put(claim.groupId(), claim.term());
            }
            newLeaders.merge(
                claim.groupId(),
                new Leader(nodeId, claim.term(), claim.serving()),
                (first, second) -> first.term() >= second.term() ? first : second);
          }
        });
    leaders = newLeaders;
    newLeaders.forEach((groupId, leader) -> lastLeaderNodeIds.put(groupId, leader.nodeId()));
    Topology newTopology = createTopology(document);
    if (!newTopology.equals(topology)) {
      topology = newTopology;
    }
  }

  private Topology createTopology(SiteMetadata document) {
    Map<Integer, Topology.Node> nodes = new LinkedHashMap<>();
    for (Member member : document.members()) {
      nodes.put(member.nodeId(), createNode(context, member, livePeers));
    }
    List<Topology.Partition> partitions = new ArrayList<>();
    for (List<Integer> replicas : document.placement().replicas()) {
      Leader leader = leaders.getOrDefault(partitions.size(), NO_LEADER);
      // Clients stop reading from a replica before it leaves the group.
      Move move = document.layout().findMove(partitions.size());
      var serving = new LinkedHashSet<>(replicas);
      if (move != null) {
        serving.remove(move.fromNodeId());
      }
      // They also avoid a node that is stopping, replaying its log or too slow to lead.
      serving.removeIf(
          nodeId -> {
            Peer peer = livePeers.get(nodeId);
            return peer != null && !peer.servesFollowerReads();
          });
      if (nodes.containsKey(leader.nodeId())) {
        serving.add(leader.nodeId());
      }
      partitions.add(
          new Topology.Partition(
              nodes.get(leader.nodeId()),
              leader.term(),
              serving.stream().map(nodeId -> requireNode(nodes, nodeId)).toList(),
              nodes.get(lastLeaderNodeIds.getOrDefault(partitions.size(), RaftGroup.NO_LEADER)),
              lastLocalTerms.getOrDefault(partitions.size(), 0L)));
    }
    return new Topology(
        context.getSiteName(),
        !document.sourceSite().equals(context.getSiteName()),
        createNode(context, document.layout().getNode(context.getLocalNodeId()), livePeers),
        List.copyOf(nodes.values()),
        List.copyOf(partitions));
  }

  private static Topology.Node createNode(
      ControlContext context, Member member, Map<Integer, Peer> livePeers) {
    Address address = context.resolveAddresses(member).client();
    int nodeId = member.nodeId();
    boolean reachable = nodeId == context.getLocalNodeId() || livePeers.containsKey(nodeId);
    return new Topology.Node(nodeId, member.name(), address.host(), address.port(), reachable);
  }

  private static Topology.Node requireNode(Map<Integer, Topology.Node> nodes, int nodeId) {
    Topology.Node node = nodes.get(nodeId);
    if (node == null) {
      throw new IllegalStateException("nodeId=" + nodeId + " is not a member of the site");
    }
    return node;
  }
}
