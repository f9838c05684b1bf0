package io.headwater.simulation.sites;

import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.config.FailoverConfig;
import io.headwater.keyspace.Topology;
import io.headwater.record.Version;
import io.headwater.replication.state.ClockOffset;
import io.headwater.replication.state.ServedIncarnations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The nodes of one site, and what the checkers must know about its clocks and faults. */
final class Site {
  private static final int MAX_ADDED_NODE_COUNT = 3;

  final int index;
  final String name;

  /** Also the replication factor. */
  final int initialNodeCount;

  /** The members, without removed nodes. */
  final List<SiteNode> nodes = new ArrayList<>();

  /** By node identifier, the marker directories, which outlast the data directories. */
  final Map<Integer, ServedIncarnations> markers = new HashMap<>();

  /** When the site last lost them too, or -1. */
  long markerLossNanos = -1;

  /** The node whose {@code node add} has not succeeded yet, or null. */
  SiteNode joiningNode;

  int nextNodeId;

  /** When the site last lost, or rolled back, the disks of a majority or of all nodes, or -1. */
  long dataLossNanos = -1;

  /** Whether it had not been admitted when another site lost its disks. */
  boolean lackedDataAtOtherLoss;

  /** When all its nodes last rebooted with older copies of their disks, or -1. */
  long rollbackNanos = -1;

  /** When the site has last acknowledged a write, or -1. */
  long lastWriteNanos = -1;

  final ClockDrift drift = new ClockDrift();

  /** What nodes read from their configuration at their next start. */
  FailoverConfig failover = FailoverConfig.DEFAULT;

  /** When the disks of the last rollback were copied. */
  long rollbackCopyNanos = -1;

  /** Whether the site was installed again on its first hosts, after it had used others. */
  boolean addressesReset;

  /** When {@code lost-writes discard} and {@code lost-writes apply} may have acted here. */
  final CommandPeriod discardPeriod = new CommandPeriod();

  final CommandPeriod applyPeriod = new CommandPeriod();

  /** The range of the wall-clock offsets that the site's nodes have had. */
  long minClockOffsetMillis;

  long maxClockOffsetMillis;

  /** Whether an operator has discarded this site's data with {@code sink reset}. */
  boolean resetRequested;

  /** Whether it has lost its disks after such a command. */
  boolean lostDataAfterReset;

  /** Whether the other sites' configuration files list this site. */
  boolean configured = true;

  /** Whether an operator has run {@code sink add} or {@code sink remove} for this site. */
  boolean membershipChanged;

  /** Whether an operator has run {@code sink remove} for this site. */
  boolean removalRequested;

  /** The source at which {@code sink add} has followed the last removal, or null, and its time. */
  Site addingSource;

  long additionNanos;

  /** The {@code sink remove} commands for this site that have started, and that have ended. */
  int removalCount;

  int endedRemovalCount;

  /** The newest metadata on its current disks, or null. */
  SiteMetadata document;

  /** Since when {@link #document} has had the automatic failover mode. */
  long automaticSinceNanos = Long.MAX_VALUE;

  /** The highest revision of the membership that has removed it at any site. */
  Version removalRevision = Version.ZERO;

  /** Whether it has since served the data of a source that was removed too. */
  boolean servedSeparateSource;

  /** The faults inside the site that have not ended, and when the last one ended. */
  int activeFaultCount;

  long lastFaultEndNanos;

  Site(int index, int initialNodeCount, long clockOffsetMillis) {
    this.initialNodeCount = initialNodeCount;
    this.index = index;
    this.name = getName(index);
    minClockOffsetMillis = clockOffsetMillis;
    maxClockOffsetMillis = clockOffsetMillis;
  }

  static String getName(int index) {
    return "site-" + (char) ('a' + index);
  }

  /**
   * Lets all clocks of the site run faster by {@code excess}, such as 0.1, for {@code duration}.
   */
  void accelerateClocks(double excess, long nowNanos, Duration duration) {
    long previousMillis = drift.getTotalMillis();
    drift.addPeriod(excess, nowNanos, duration);
    maxClockOffsetMillis += drift.getTotalMillis() - previousMillis;
  }

  /** Gives the site its initial nodes, stopped and with empty disks. */
  void installNodes(Deployment deployment) {
    addressesReset |= nextNodeId > initialNodeCount;
    joiningNode = null;
    for (nextNodeId = 0; nextNodeId < initialNodeCount; nextNodeId++) {
      nodes.add(new SiteNode(deployment, this, nextNodeId));
    }
  }

  /** The next {@link #installNodes} uses new hosts. */
  void discardMarkers(long nowNanos) {
    markers.clear();
    markerLossNanos = nowNanos;
  }

  /** Includes the hosts of future nodes, so that link faults apply to them. */
  List<String> getHostNames() {
    return IntStream.range(0, initialNodeCount + MAX_ADDED_NODE_COUNT)
        .mapToObj(this::getHostName)
        .toList();
  }

  String getHostName(int nodeId) {
    return name + "-" + nodeId;
  }

  /** Returns whether the site has stored that it has become a member after its last removal. */
  boolean hasStoredAddition() {
    SiteMember member = document == null ? null : document.membership().findSite(name);
    return member != null
        && member.state() == SiteMember.State.MEMBER
        && member.changeRevision().isAfter(removalRevision);
  }

  /** Returns whether the markers of a running node keep its replica from serving. */
  boolean isWithheld(int partition) {
    return nodes.stream()
        .filter(SiteNode::isRunning)
        .map(node -> node.core.findPartition(partition))
        .anyMatch(hosted -> hosted != null && hosted.getReplica().isWithheld());
  }

  boolean hadFaultSince(long timeNanos) {
    return activeFaultCount > 0 || lastFaultEndNanos >= timeNanos;
  }

  /** Returns the size of the site's clock jumps that a process cannot measure. */
  long getClockSpreadNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        Math.min(maxClockOffsetMillis - minClockOffsetMillis, ClockOffset.MAX_ERROR_MILLIS));
  }

  /** Returns a random node that is running and not paused, or null. */
  SiteNode pickActiveNode(RandomGenerator random) {
    int first = random.nextInt(nodes.size());
    for (int step = 0; step < nodes.size(); step++) {
      SiteNode node = nodes.get((first + step) % nodes.size());
      if (node.isRunning() && !node.process.isPaused()) {
        return node;
      }
    }
    return null;
  }

  /** Returns the running node that a random node believes to lead {@code partition}, or null. */
  SiteNode findLeader(int partition, RandomGenerator random) {
    SiteNode asked = pickActiveNode(random);
    Topology.Node leader =
        asked == null ? null : asked.core.getTopology().partitions().get(partition).leader();
    return nodes.stream()
        .filter(node -> leader != null && node.nodeId == leader.nodeId() && node.isRunning())
        .findFirst()
        .orElse(null);
  }

  @Override
  public String toString() {
    return name;
  }
}
