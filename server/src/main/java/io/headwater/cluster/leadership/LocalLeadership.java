package io.headwater.cluster.leadership;

import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.LocalNode.HostedReplica;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.rpc.ControlMessage.Announcement;
import io.headwater.cluster.rpc.ControlMessage.Claim;
import io.headwater.cluster.rpc.ControlMessage.Heartbeat;
import io.headwater.cluster.rpc.ControlMessage.Measurements;
import io.headwater.link.LinkConfig;
import io.headwater.raft.RaftGroup;
import io.headwater.transport.ClusterVersionRange;
import io.headwater.transport.PeerNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The groups that this node leads. It announces them to the site, returns each partition to its
 * preferred leader, and hands all of them over while the node is stopping, its disk is full, or it
 * cannot apply writes. A partition also leaves a node that lacks a link which another replica has.
 */
public final class LocalLeadership {
  private static final Duration ANNOUNCEMENT_PERIOD = Duration.ofMillis(500);

  /** A node must have been current for this long, so that a flapping node gets no partitions. */
  private static final Duration MIN_CURRENT_TIME = Duration.ofMillis(300);

  /** A failed transfer costs an election, so the delay doubles with each attempt up to a limit. */
  private static final Duration MIN_TRANSFER_BACKOFF = Duration.ofSeconds(1);

  private static final Duration MAX_TRANSFER_BACKOFF = Duration.ofSeconds(64);

  /** Exceeds the time within which all nodes of a site notice a cut or a heal. */
  private static final Duration LINK_FAILOVER_DELAY = Duration.ofSeconds(3);

  /**
   * The further delay if most replicas lack the link, and their leaders might saturate the few
   * connected nodes. The sum outlasts the dialer's longest backoff.
   */
  private static final Duration MINORITY_LINK_FAILOVER_DELAY = Duration.ofSeconds(15);

  private static final double MAX_CPU_LOAD_AFTER_LINK_FAILOVER = 0.8;

  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_TRANSFERS_PER_TICK = 16;

  /**
   * During a rebalance and for {@link #PACING_PERIOD} after it, optional transfers are spaced by
   * this time divided by the partition count. Few reads then wait at once, and a new JVM compiles
   * the client path under a small share of the load (journal/decisions/membership.md).
   */
  private static final Duration PACED_ROUND_DURATION = Duration.ofSeconds(30);

  private static final Duration PACING_PERIOD = Duration.ofSeconds(10);

  /**
   * Under load, a restarted node gets its partitions back over this time, while it compiles the
   * client path and fills its cache (journal/decisions/cpu-assignment.md).
   */
  static final Duration WARM_UP_PERIOD = Duration.ofSeconds(40);

  /**
   * Under load, a stopping, slow or busy node spreads its transfers over this time
   * (journal/decisions/node-failure.md).
   */
  private static final Duration HANDOVER_PERIOD = Duration.ofSeconds(1);

  private static final Duration LOAD_SAMPLE_PERIOD = Duration.ofSeconds(1);
  private static final long MIN_LOADED_OPERATIONS_PER_SAMPLE = 5000;

  /** Its multiples have evenly spread fractional parts. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  private record Backoff(Duration delay, long endNanos) {}

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final LeaderDirectory directory;
  private final LeaderBalancer balancer;
  private final NodeMonitor monitor;
  private final LocalNode node;
  private final SortedMap<Integer, Long> termsByGroup = new TreeMap<>();
  private final Map<Integer, Long> transferTimesNanos = new HashMap<>();
  private final Map<Integer, Backoff> backoffs = new HashMap<>();

  /**
   * For each node that has more links than this one, when it may take partitions for that reason.
   */
  private final Map<Integer, Long> linkFailoverTimesNanos = new HashMap<>();

  private long pacingEndNanos;
  private long nextPacedTransferNanos;
  private @Nullable Announcement lastAnnouncement;
  private long nextAnnouncementNanos;
  private boolean stopping;
  private long nextLoadSampleNanos;
  private long sampledOperationCount;
  private boolean loaded;

  public LocalLeadership(
      ControlContext context,
      MetadataGroup metadata,
      LeaderDirectory directory,
      LeaderBalancer balancer,
      NodeMonitor monitor,
      LocalNode node) {
    this.balancer = balancer;
    this.monitor = monitor;
    this.context = context;
    this.metadata = metadata;
    this.directory = directory;
    this.node = node;
    pacingEndNanos = context.clock().getNanoTime();
    nextPacedTransferNanos = pacingEndNanos;
    nextLoadSampleNanos = pacingEndNanos;
  }

  public void handleLeadershipChange(int groupId, long term) {
    transferTimesNanos.remove(groupId);
    if (term == 0) {
      termsByGroup.remove(groupId);
    } else {
      termsByGroup.put(groupId, term);
    }
  }

  /** Announces this node's state if it has changed or the announcement period has passed. */
  public void announceState() {
    forgetDeletedReplicas();
    List<Claim> claims = new ArrayList<>();
    termsByGroup.forEach(
        (groupId, term) -> {
          HostedReplica replica = node.getReplicas().get(groupId);
          claims.add(new Claim(groupId, term, replica == null || replica.isServing()));
        });
    var announcement =
        new Announcement(
            !mustHandOver() && !isReplaying() && !isColdInLoadedSite(),
            claims,
            loaded,
            listDisconnectedSites());
    if (announcement.equals(lastAnnouncement) && !context.hasPassed(nextAnnouncementNanos)) {
      return;
    }
    lastAnnouncement = announcement;
    nextAnnouncementNanos = context.computeDeadline(ANNOUNCEMENT_PERIOD);
    directory.handleHeartbeat(context.getLocalNodeId(), createHeartbeat(announcement));
    // This node's SCAN must cover a partition before other nodes name it as the owner.
    directory.publishChanges();
    // Only now does the directory name this node if it has just become the metadata leader.
    Heartbeat heartbeat = createHeartbeat(announcement);
    balancer.handleHeartbeat(context.getLocalNodeId(), heartbeat);
    byte[] message = heartbeat.encode();
    for (int nodeId : metadata.getDocument().getNodeIds()) {
      if (nodeId != context.getLocalNodeId()) {
        context.network().send(nodeId, PeerNetwork.Channel.CONTROL, message);
      }
    }
  }

  /** Starts the leadership transfers that are due. */
  public void balanceLeaders() {
    forgetDeletedReplicas();
    if (metadata.getDocument().layout().countRemainingMoves() > 0) {
      pacingEndNanos = context.computeDeadline(PACING_PERIOD);
    }
    sampleLoad();
    updateLinkFailoverTimes();
    int transferCount = 0;
    for (int groupId : listLedGroups()) {
      HostedReplica replica = node.getReplicas().get(groupId);
      RaftGroup group = replica == null ? metadata.getRaftGroup() : replica.getRaftGroup();
      Optional<Integer> successor = chooseSuccessor(groupId, group);
      if (successor.isEmpty()) {
        if (!stopping) {
          transferTimesNanos.remove(groupId);
        }
      } else if ((stopping || transferCount < MAX_TRANSFERS_PER_TICK)
          && isTransferDue(groupId, isUrgent(groupId, successor.get()))
          && (isDegraded() || tryReserveTransfer())) {
        transferCount++;
        boolean repeated = extendBackoff(groupId);
        // A replica first completes its accepted writes, which a blocked thread never does.
        if (replica == null || (repeated && node.findWriteFailure() != null)) {
          group.transferLeadership(successor.get());
        } else {
          replica.transferLeadership(successor.get());
        }
      }
    }
  }

  /** Completes once every group that another node can lead has a leader there, or on a timeout. */
  public CompletableFuture<Boolean> handOverLeadership() {
    stopping = true;
    backoffs.clear();
    transferTimesNanos.clear();
    announceState();
    List<Integer> groupIds = new ArrayList<>();
    for (int groupId : termsByGroup.keySet()) {
      HostedReplica replica = node.getReplicas().get(groupId);
      RaftGroup group = replica == null ? metadata.getRaftGroup() : replica.getRaftGroup();
      chooseSuccessor(groupId, group).ifPresent(_ -> groupIds.add(groupId));
    }
    balanceLeaders();
    return context.pollUntil(
        () -> CompletableFuture.completedFuture(groupIds.stream().allMatch(this::hasOtherLeader)),
        done -> done,
        context.computeDeadline(HANDOVER_TIMEOUT));
  }

  /** Returns whether a replica still replays its log. As a leader it could not serve until then. */
  public boolean isReplaying() {
    return node.getReplicas().values().stream()
        .anyMatch(replica -> replica.getRaftGroup().getStatus().replaying());
  }

  /** An idle site balances its leaders during the warm-up, so that it is ready afterwards. */
  private boolean isColdInLoadedSite() {
    return node.isWarmingUp()
        && metadata.getDocument().getNodeIds().stream().anyMatch(directory::isLoaded);
  }

  private Heartbeat createHeartbeat(Announcement announcement) {
    return new Heartbeat(
        announcement,
        monitor.getMeasurements(),
        balancer.getAnnouncedAssignments(),
        context.clock().getOriginId(),
        context.clock().getNanoTime(),
        metadata.getDocument().clusterVersion() >= ClusterVersionRange.RELEASE_0_5
            ? node.getSpareBytes()
            : Heartbeat.UNKNOWN_SPARE_BYTES);
  }

  private void forgetDeletedReplicas() {
    termsByGroup
        .keySet()
        .removeIf(
            groupId ->
                groupId != SiteLayout.METADATA_GROUP_ID
                    && !node.getReplicas().containsKey(groupId));
  }

  private boolean hasOtherLeader(int groupId) {
    int leader = directory.findLeader(groupId);
    return leader != RaftGroup.NO_LEADER && leader != context.getLocalNodeId();
  }

  private boolean mustHandOver() {
    return stopping || isUnableToLead();
  }

  private boolean isUnableToLead() {
    return node.isDiskFull() || node.findWriteFailure() != null;
  }

  /** A blocked thread reports no change of leadership, so then the groups themselves are asked. */
  private Collection<Integer> listLedGroups() {
    if (node.findWriteFailure() == null) {
      return termsByGroup.keySet();
    }
    SortedMap<Integer, RaftGroup> groups = new TreeMap<>();
    node.getReplicas()
        .forEach((partition, replica) -> groups.put(partition, replica.getRaftGroup()));
    if (metadata.hasJoined()) {
      groups.put(SiteLayout.METADATA_GROUP_ID, metadata.getRaftGroup());
    }
    groups.values().removeIf(group -> group.getStatus().leaderNodeId() != context.getLocalNodeId());
    return groups.keySet();
  }

  private Optional<Integer> chooseSuccessor(int groupId, RaftGroup group) {
    int localNodeId = context.getLocalNodeId();
    RaftGroup.Status status = group.getStatus();
    List<Integer> voters = status.membership().voters();
    boolean metadataGroup = groupId == SiteLayout.METADATA_GROUP_ID;
    List<Integer> target =
        metadataGroup ? voters : metadata.getDocument().layout().getTargetReplicas(groupId, voters);
    // The metadata leader plans all other leaders, so it must be fast itself.
    int preferred =
        metadataGroup
            ? isDegraded() ? findHealthyNode(status.currentNodeIds(), voters) : localNodeId
            : balancer.getPreferredLeader(groupId, target);
    if (preferred == localNodeId
        && !mustHandOver()
        && (metadataGroup || linkFailoverTimesNanos.isEmpty())) {
      return Optional.empty();
    }
    List<Integer> candidates =
        status.currentNodeIds().stream()
            .filter(nodeId -> nodeId != localNodeId && directory.acceptsLeadership(nodeId))
            .filter(
                nodeId -> voters.contains(nodeId) && (mustHandOver() || target.contains(nodeId)))
            .sorted(Comparator.naturalOrder())
            .toList();
    boolean required =
        mustHandOver() || (!target.contains(localNodeId) && voters.containsAll(target));
    List<Integer> connected =
        candidates.stream()
            .filter(nodeId -> directory.getHealth(nodeId).leaderWeight() > 0)
            .filter(nodeId -> directory.hasAllLinksOf(nodeId, localNodeId))
            .filter(
                nodeId ->
                    required || nodeId == preferred || isLinkFailoverDue(groupId, nodeId, voters))
            .toList();
    List<Integer> eligible = required && connected.isEmpty() ? candidates : connected;
    if (eligible.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        eligible.contains(preferred) ? preferred : eligible.get(groupId % eligible.size()));
  }

  private boolean isDegraded() {
    return monitor.getMeasurements().health().isDegraded();
  }

  /** Returns the local node if no other qualifies. */
  private int findHealthyNode(List<Integer> currentNodeIds, List<Integer> voters) {
    return currentNodeIds.stream()
        .filter(nodeId -> voters.contains(nodeId) && directory.acceptsLeadership(nodeId))
        .filter(nodeId -> !directory.getHealth(nodeId).isDegraded())
        .findFirst()
        .orElse(context.getLocalNodeId());
  }

  /**
   * Returns whether the transfer relieves this node or restores a link, and so cannot wait for a
   * warm-up.
   */
  private boolean isUrgent(int groupId, int successor) {
    Long linkFailoverNanos = linkFailoverTimesNanos.get(successor);
    return isDegraded()
        || balancer.isAssigned(groupId, successor)
        || (linkFailoverNanos != null && context.hasPassed(linkFailoverNanos));
  }

  /**
   * A source needs a link to each sink. A sink needs one to its source, or else to the other sites.
   */
  private List<String> listDisconnectedSites() {
    String sourceSite = metadata.getDocument().sourceSite();
    List<String> sites =
        node.getLinks().stream()
            .filter(link -> !link.connected())
            .map(SiteStatus.Link::site)
            .toList();
    return sites.contains(sourceSite) || sourceSite.equals(context.getSiteName())
        ? sites
        : List.of();
  }

  private void updateLinkFailoverTimes() {
    int localNodeId = context.getLocalNodeId();
    List<Integer> nodeIds =
        metadata.getDocument().getNodeIds().stream()
            .filter(directory::acceptsLeadership)
            .filter(nodeId -> !directory.hasAllLinksOf(localNodeId, nodeId))
            .toList();
    linkFailoverTimesNanos.keySet().retainAll(nodeIds);
    // The nodes of a large site take turns to dial, so they reconnect over more ticks.
    int extraTickCount =
        LinkConfig.computeDialPeriodTicks(metadata.getDocument().members().size()) - 1;
    Duration delay = LINK_FAILOVER_DELAY.plus(LinkConfig.TICK_PERIOD.multipliedBy(extraTickCount));
    nodeIds.forEach(
        nodeId -> linkFailoverTimesNanos.putIfAbsent(nodeId, context.computeDeadline(delay)));
  }

  private boolean isLinkFailoverDue(int groupId, int nodeId, List<Integer> voters) {
    Long failoverTimeNanos = linkFailoverTimesNanos.get(nodeId);
    if (failoverTimeNanos == null) {
      return false;
    }
    List<Integer> liveVoters = voters.stream().filter(directory::isReachable).toList();
    long connectedCount =
        liveVoters.stream()
            .filter(voter -> !directory.hasAllLinksOf(context.getLocalNodeId(), voter))
            .count();
    // The leader of partition 0 renews the source's lease, which ends much sooner.
    boolean delayed =
        groupId != 0
            && 2 * connectedCount < liveVoters.size()
            && maySaturateNodes(liveVoters, connectedCount);
    return context.hasPassed(
        failoverTimeNanos + (delayed ? MINORITY_LINK_FAILOVER_DELAY.toNanos() : 0));
  }

  /**
   * Returns whether {@code targetCount} of {@code nodeIds} may lack the CPUs for all their work.
   */
  private boolean maySaturateNodes(List<Integer> nodeIds, long targetCount) {
    List<Measurements> measurements = nodeIds.stream().map(directory::getMeasurements).toList();
    // A pipelined batch is one operation, but many requests.
    boolean anyLoaded =
        nodeIds.stream().anyMatch(directory::isLoaded)
            || measurements.stream()
                .anyMatch(peer -> peer.sumRequestRates() >= MIN_LOADED_OPERATIONS_PER_SAMPLE);
    return anyLoaded
        && (measurements.stream().anyMatch(peer -> peer.cpuLoad() == 0)
            || measurements.stream().mapToDouble(Measurements::cpuLoad).sum()
                > targetCount * MAX_CPU_LOAD_AFTER_LINK_FAILOVER);
  }

  private boolean tryReserveTransfer() {
    if (mustHandOver() || context.hasPassed(pacingEndNanos)) {
      return true;
    }
    if (!context.hasPassed(nextPacedTransferNanos)) {
      return false;
    }
    nextPacedTransferNanos =
        context.computeDeadline(
            PACED_ROUND_DURATION.dividedBy(context.config().cluster().partitionCount()));
    return true;
  }

  private void sampleLoad() {
    if (context.hasPassed(nextLoadSampleNanos)) {
      nextLoadSampleNanos = context.computeDeadline(LOAD_SAMPLE_PERIOD);
      long operationCount = node.getOperationCount();
      loaded = operationCount - sampledOperationCount >= MIN_LOADED_OPERATIONS_PER_SAMPLE;
      sampledOperationCount = operationCount;
    }
  }

  private Duration computeTransferDelay(int groupId, boolean urgent) {
    double fraction = loaded ? (groupId * GOLDEN_RATIO) % 1 : 0;
    Duration period = stopping || urgent ? HANDOVER_PERIOD : WARM_UP_PERIOD;
    return (stopping ? Duration.ZERO : MIN_CURRENT_TIME)
        .plusMillis((long) (fraction * period.toMillis()));
  }

  private boolean isTransferDue(int groupId, boolean urgent) {
    long deadlineNanos = context.computeDeadline(computeTransferDelay(groupId, urgent));
    long transferTimeNanos =
        transferTimesNanos.merge(
            groupId, deadlineNanos, (old, next) -> urgent && next - old < 0 ? next : old);
    Backoff backoff = backoffs.get(groupId);
    return (isUnableToLead() || context.hasPassed(transferTimeNanos))
        && (backoff == null || context.hasPassed(backoff.endNanos()));
  }

  /**
   * The delay returns to its minimum after a pause as long as the delay itself, plus 10 s. Returns
   * whether it is above that minimum.
   */
  private boolean extendBackoff(int groupId) {
    Backoff previous = backoffs.get(groupId);
    Duration delay = MIN_TRANSFER_BACKOFF;
    if (previous != null
        && !context.hasPassed(previous.endNanos() + previous.delay().plusSeconds(10).toNanos())) {
      boolean atLimit = previous.delay().compareTo(MAX_TRANSFER_BACKOFF) >= 0;
      delay = atLimit ? MAX_TRANSFER_BACKOFF : previous.delay().multipliedBy(2);
    }
    backoffs.put(groupId, new Backoff(delay, context.computeDeadline(delay)));
    return !delay.equals(MIN_TRANSFER_BACKOFF);
  }
}
