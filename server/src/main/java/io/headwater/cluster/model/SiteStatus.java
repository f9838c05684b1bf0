package io.headwater.cluster.model;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.headwater.link.LinkFailure;
import io.headwater.link.TrafficTotals;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.replication.state.UnresolvedWrite;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code status}. docs/reference/http-api.md describes each field.
 *
 * @param node the node that was asked
 * @param reachesMajority if false, {@code node} may be cut off from a site that works
 * @param epoch the epoch's number
 * @param epochId the epoch's number and random identifier
 * @param upstream at a sink, how current this site is; null at the source
 * @param sinks empty at a sink
 * @param unresolvedWrites those of this site and, at the source, of its sinks
 * @param voter false while the site is a learner
 * @param waiting why the site is neither a working source nor a voter that has one, or null
 * @param unavailablePartitions partitions whose leader did not answer; their figures are aged
 * @param loadingPartitions partitions whose leader reports that they lack their data
 * @param failureTolerance how many further replicas each partition can lose
 * @param outages what the unavailable and the loading partitions wait for
 */
public record SiteStatus(
    String site,
    String node,
    boolean reachesMajority,
    Role role,
    int epoch,
    String epochId,
    String source,
    @JsonUnwrapped @Nullable Progress upstream,
    List<Sink> sinks,
    boolean acceptingWrites,
    boolean draining,
    FailoverState.Mode failover,
    long keyCount,
    long tombstoneBytes,
    @JsonUnwrapped UnresolvedWrite.Counts unresolvedWrites,
    int partitionCount,
    int clusterVersion,
    boolean voter,
    @Nullable WaitCause waiting,
    List<Integer> unavailablePartitions,
    List<Integer> loadingPartitions,
    @JsonUnwrapped FailureTolerance failureTolerance,
    List<Outage> outages,
    List<Node> nodes,
    @Nullable PromotionReport promotion) {

  /**
   * How many further replicas can fail before a partition stops; -1 if it has stopped.
   *
   * @param failureTolerance that of the worst partition
   * @param maxFailureTolerance that of a partition with all its replicas
   */
  public record FailureTolerance(
      int failureTolerance, int maxFailureTolerance, List<Integer> partitionFailureTolerances) {}

  /** The role of a site. */
  public enum Role {
    SOURCE,
    SINK
  }

  /**
   * How current a sink is, by its worst partition.
   *
   * @param lagKnown false if {@code completeThrough} is unknown
   * @param lagSeconds {@link #UNKNOWN_LAG_SECONDS} unless {@code lagKnown}
   * @param completeThrough the start of 1970 if it is unknown for some partition
   * @param laggingPartitions the partitions whose lag exceeds 2 s
   * @param fullsyncProgress the share of the key space that has no gap or whose repairs have been
   *     sent, from 0 to 1; below 1 during a fullsync
   * @param replayProgress the confirmed share of a shrinking backlog, from 0 to 1, or null
   */
  public record Progress(
      State state,
      String cause,
      boolean lagKnown,
      double lagSeconds,
      Instant completeThrough,
      int slowestPartition,
      List<Integer> laggingPartitions,
      double fullsyncProgress,
      @Nullable Double replayProgress,
      @JsonUnwrapped Diagnosis diagnosis) {
    /** JSON has no infinity, and jq and JavaScript take null for less than any threshold. */
    public static final double UNKNOWN_LAG_SECONDS = Double.MAX_VALUE;
  }

  /**
   * The main reason for a lag above 2 s. {@link LagReports} sends the ordinal, so new ones go last.
   */
  public enum LagCause {
    PAUSED,
    LINK_DOWN,
    /** The link is up, but some partition has no leader or is refused at the source or the sink. */
    PARTITION_UNAVAILABLE,
    LINK_FULL,
    FULLSYNC,
    SOURCE_SLOW,
    SINK_SLOW,
    CONNECTION_REFUSED,
    HANDSHAKE_REFUSED,
    /** A node of the sink has a full disk, or cannot write for another reason. */
    SINK_DISK_FULL,
    /** The stream replays a backlog: it has just resumed, or the lag falls. */
    CATCHING_UP
  }

  /**
   * Why a sink lags and for how long, from the rates of the last seconds. A figure is null if it is
   * unknown or does not apply.
   *
   * @param linkBytesPerWrite what one streamed write costs on the link
   * @param linkMbps what the link delivers to this sink
   * @param requiredLinkMbps what live writes need for this sink, if a full link delivers less
   * @param catchUpSeconds the estimated time until the sink is current, if it is gaining
   */
  public record Diagnosis(
      @Nullable LagCause lagCause,
      @Nullable Double linkBytesPerWrite,
      @Nullable Double linkMbps,
      @Nullable Double requiredLinkMbps,
      @Nullable Double catchUpSeconds) {}

  /**
   * One sink, as the source sees it.
   *
   * @param member false while the site joins
   * @param waiting why it does not follow this source or is not admitted, or null
   * @param pendingWrites null unless every partition has a current count
   * @param queueOverflowCount the sum over the partitions, so every outage that overflows one
   *     raises it
   * @param fullsyncCount the number of fullsyncs that every partition has completed; it rises only
   *     while no partition has a gap
   */
  public record Sink(
      String name,
      boolean member,
      @Nullable WaitCause waiting,
      @JsonUnwrapped Progress progress,
      @Nullable Long pendingWrites,
      long queueBytes,
      long queueOverflowCount,
      long fullsyncCount,
      long fullsyncKeysSent,
      @JsonUnwrapped UnresolvedWrite.Counts unresolvedWrites) {}

  /**
   * One node of the site.
   *
   * @param refusal why the node refuses the connections of the node that was asked, or null
   * @param report null if the node did not answer
   * @param health null if the node did not answer
   */
  public record Node(
      String name,
      String zone,
      String clientAddress,
      String adminAddress,
      NodeState state,
      boolean reachable,
      @Nullable String refusal,
      @JsonUnwrapped @Nullable NodeReport report,
      @JsonUnwrapped @Nullable NodeHealth health) {}

  /** The first of these that applies to a node. */
  public enum NodeState {
    UNREACHABLE,
    WRITE_FAILURE,
    DISK_FULL,
    RECOVERING,
    DEGRADED,
    UP;

    public static NodeState classifyNode(@Nullable NodeReport report, NodeHealth health) {
      if (report == null) {
        return UNREACHABLE;
      }
      if (report.writeFailure() != null) {
        return WRITE_FAILURE;
      }
      if (report.diskFull()) {
        return DISK_FULL;
      }
      if (report.recoveringReplicaCount() > 0) {
        return RECOVERING;
      }
      return health.isDegraded() ? DEGRADED : UP;
    }
  }

  /**
   * What a node says about itself.
   *
   * @param recoveringReplicaCount replicas that must catch up before they count toward a quorum
   * @param pendingScrubCount replicas that the running tree rebuild has not finished
   * @param queueBytes what its replicas count toward {@code replication.queue_max_bytes}
   * @param writeFailure why the node cannot apply writes, or null
   * @param corruptFile this and the next four are those of {@link io.headwater.storage.StoreStatus}
   * @param outages the node's replicas that know no leader
   * @param ledPartitions the partitions that the node leads
   * @param replayPeakWrites by sink, the largest backlog that the node has seen in a running replay
   */
  public record NodeReport(
      String version,
      int leaderCount,
      int replicaCount,
      int recoveringReplicaCount,
      int pendingScrubCount,
      long queueBytes,
      boolean diskFull,
      @Nullable String writeFailure,
      boolean corruptFile,
      long storeBytes,
      long compactionDebtBytes,
      double compactionPressure,
      double writeStallSeconds,
      long metadataRevision,
      List<Outage> outages,
      List<LedPartition> ledPartitions,
      Map<String, Long> replayPeakWrites,
      List<Link> links,
      List<String> unlistedSites) {
    public NodeReport {
      // Release 0.4.0 omits this field.
      unlistedSites = Objects.requireNonNullElse(unlistedSites, List.of());
    }
  }

  /**
   * A partition, as its leader sees it.
   *
   * @param failureTolerance its current voters, minus a majority
   * @param requestCount what the node has run as the leader since its start
   * @param recordBytes the uncompressed size of the records
   */
  public record LedPartition(
      int partition,
      long term,
      int failureTolerance,
      long requestCount,
      long keyCount,
      long recordBytes) {}

  /** Returns the report of the highest term for each partition that has one. */
  public static List<LedPartition> listLedPartitions(List<Node> nodes) {
    SortedMap<Integer, LedPartition> partitions = new TreeMap<>();
    nodes.stream()
        .flatMap(
            node -> node.report() == null ? Stream.empty() : node.report().ledPartitions().stream())
        .sorted(Comparator.comparingLong(LedPartition::term))
        .forEach(led -> partitions.put(led.partition(), led));
    return List.copyOf(partitions.values());
  }

  /**
   * One node's connection to another site. The counters start with the node's process.
   *
   * @param failure why the node cannot connect directly, if it knows
   * @param saturated whether the link's capacity or the configured cap holds data back
   * @param relay the site that relays this node's packets, or null if they go direct
   * @param directConnected whether the direct path works, in use or not
   */
  public record Link(
      String site,
      boolean connected,
      @Nullable LinkFailure failure,
      long bytesSent,
      long bytesReceived,
      long queuedBytes,
      double roundTripSeconds,
      long deliveryBytesPerSecond,
      boolean saturated,
      @Nullable String relay,
      boolean directConnected,
      TrafficTotals outbound,
      TrafficTotals inbound) {}

  /** Returns the link of each answering node to {@code remoteSite}. */
  public List<Link> listLinks(String remoteSite) {
    return nodes.stream()
        .flatMap(node -> node.report() == null ? Stream.empty() : node.report().links().stream())
        .filter(link -> link.site().equals(remoteSite))
        .toList();
  }

  /** Returns why {@code remoteSite} refuses the connection of some node, or null. */
  public @Nullable String findHandshakeRefusal(String remoteSite) {
    for (Link link : listLinks(remoteSite)) {
      LinkFailure failure = link.failure();
      if (!link.connected()
          && failure != null
          && failure.kind() == LinkFailure.Kind.HANDSHAKE_REFUSED) {
        return failure.cause();
      }
    }
    return null;
  }

  /** Returns whether some node of {@code remoteSite} runs, even if its requests are stalled. */
  public boolean isConnectedTo(String remoteSite) {
    return listLinks(remoteSite).stream().anyMatch(Link::connected);
  }
}
