package io.headwater.cluster.leadership;

import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.rpc.ControlMessage.Heartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names each partition's preferred leader: the first of its replicas, unless the metadata leader
 * has <i>assigned</i> another because of load or a slow node. Assignments travel in its heartbeats
 * and are not stored. Every node keeps them, the loads and the utilizations, so the next metadata
 * leader continues.
 */
public final class LeaderBalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderBalancer.class);

  /**
   * Below this rate on every node, a transfer costs more than it gains; all partitions are equal.
   */
  static final int MIN_BALANCED_REQUEST_RATE = 2000;

  private static final Duration PLAN_PERIOD = Duration.ofMillis(500);

  /** Outlasts a burst of requests, or the restart of a node. */
  private static final Duration IMBALANCE_TIMEOUT = Duration.ofSeconds(10);

  /** While moves are costly: the same, and how long a partition then stays at its new leader. */
  private static final Duration COSTLY_IMBALANCE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration COSTLY_HOLD_TIME = Duration.ofSeconds(60);

  /** The weight of one heartbeat in a partition's request rate, which averages over about 5 s. */
  private static final double RATE_SMOOTHING = 0.1;

  /** Each partition counts with this share of the mean rate, for the work besides its requests. */
  private static final double BASE_LOAD_SHARE = 0.05;

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final LeaderDirectory directory;
  private final NodeMonitor monitor;
  private final UtilizationTracker utilizations;

  /** For each partition that the plan has moved while moves were costly, when it may move again. */
  private final Map<Integer, Long> holdEndsNanos = new TreeMap<>();

  /** For each node of a costly move, when it may get the next leader. */
  private final Map<Integer, Long> warmUpEndsNanos = new TreeMap<>();

  /** For each imbalanced node, since when the plan has left it so. */
  private final Map<Integer, Long> imbalanceStartsNanos = new TreeMap<>();

  private final Map<Integer, Double> requestRates = new TreeMap<>();
  private final Map<Integer, Double> lastRequestRates = new TreeMap<>();
  private SortedMap<Integer, Integer> assignments = new TreeMap<>();
  private boolean loadAware;
  private long nextPlanNanos;
  private long nextSampleNanos;

  public LeaderBalancer(
      ControlContext context,
      MetadataGroup metadata,
      LeaderDirectory directory,
      NodeMonitor monitor) {
    this.monitor = monitor;
    this.context = context;
    this.metadata = metadata;
    this.directory = directory;
    utilizations = new UtilizationTracker(directory);
    nextPlanNanos = context.computeDeadline(PLAN_PERIOD);
    nextSampleNanos = nextPlanNanos;
  }

  /** {@code replicas} are the voters that {@code partition} has or gets next. */
  public int getPreferredLeader(int partition, List<Integer> replicas) {
    Integer assigned = assignments.get(partition);
    return assigned != null && replicas.contains(assigned) ? assigned : replicas.getFirst();
  }

  boolean isAssigned(int partition, int nodeId) {
    return assignments.getOrDefault(partition, Member.NO_NODE) == nodeId;
  }

  /** Returns what this node's heartbeats must carry. */
  SortedMap<Integer, Integer> getAnnouncedAssignments() {
    return isPlanner(context.getLocalNodeId()) ? assignments : new TreeMap<>();
  }

  public void handleHeartbeat(int senderNodeId, Heartbeat heartbeat) {
    utilizations.handleMeasurements(senderNodeId, heartbeat.measurements());
    // Clients wait for a saturated node, so a lower rate there is not a lower demand.
    boolean saturated = NodeCapacity.isSaturated(heartbeat.measurements().health());
    heartbeat
        .measurements()
        .requestRates()
        .forEach(
            (partition, rate) -> {
              lastRequestRates.put(partition, (double) rate);
              requestRates.merge(
                  partition,
                  (double) rate,
                  (mean, sample) ->
                      saturated && sample < mean ? mean : mean + RATE_SMOOTHING * (sample - mean));
            });
    if (isPlanner(senderNodeId)
        && heartbeat.announcement().claims().stream()
            .anyMatch(claim -> claim.groupId() == SiteLayout.METADATA_GROUP_ID)) {
      assignments = heartbeat.assignments();
    }
  }

  public void handleTick() {
    if (context.hasPassed(nextSampleNanos)) {
      nextSampleNanos = context.computeDeadline(SlowNodeDetector.SAMPLE_PERIOD);
      sampleUtilizations(metadata.getDocument().placement().replicas());
    }
    if (!isPlanner(context.getLocalNodeId())) {
      imbalanceStartsNanos.clear();
    } else if (context.hasPassed(nextPlanNanos)) {
      nextPlanNanos = context.computeDeadline(PLAN_PERIOD);
      planLeaders(metadata.getDocument().layout());
    }
  }

  /** Without load, a utilization says nothing about capacity. */
  private void sampleUtilizations(List<List<Integer>> replicas) {
    int[] leaders = IntStream.range(0, replicas.size()).map(directory::findLeader).toArray();
    loadAware =
        findMaxNodeRate(requestRates, leaders) >= MIN_BALANCED_REQUEST_RATE / (loadAware ? 4.0 : 1);
    if (loadAware) {
      utilizations.addSamples(replicas, computeLoads(requestRates, leaders.length), leaders);
    } else {
      utilizations.clearSamples();
    }
  }

  private boolean isPlanner(int nodeId) {
    return directory.findLeader(SiteLayout.METADATA_GROUP_ID) == nodeId;
  }

  private void planLeaders(SiteLayout layout) {
    List<List<Integer>> replicas = new ArrayList<>();
    int[] leaders = new int[layout.placement().replicas().size()];
    for (List<Integer> voters : layout.placement().replicas()) {
      int partition = replicas.size();
      replicas.add(layout.getTargetReplicas(partition, voters));
      int preferred = getPreferredLeader(partition, replicas.getLast());
      leaders[partition] = canReceive(preferred) ? preferred : directory.findLeader(partition);
    }
    Map<Integer, NodeCapacity> nodes = assessNodes(layout, leaders);
    double[] loads = computeLoads(loadAware ? requestRates : Map.of(), leaders.length);
    var planner = new LeaderPlanner(replicas, loads, nodes, leaders);
    planner.setUtilizations(
        utilizations.estimateUtilizations(replicas, loads, monitor.areMovesCostly()));
    holdEndsNanos.values().removeIf(context::hasPassed);
    warmUpEndsNanos.values().removeIf(context::hasPassed);
    if (monitor.areMovesCostly()) {
      planner.paceMoves(holdEndsNanos.keySet(), warmUpEndsNanos.keySet());
    }
    if (!loadAware) {
      planner.ignoreDelays();
    }
    planner.evictLeaders();
    planner.relieveSaturatedNodes();
    planner.restoreDefaultLeaders();
    // Replica moves change the default leaders, and balance their number themselves.
    if (layout.moves().isEmpty()
        || nodes.values().stream().anyMatch(node -> node.health().isDegraded())) {
      updateImbalanceTimers(planner, replicas, nodes, leaders);
    } else {
      imbalanceStartsNanos.clear();
    }
    relieveNodes(planner);
    assignLeaders(planner, replicas, leaders);
  }

  private boolean canReceive(int nodeId) {
    return directory.acceptsLeadership(nodeId) && directory.getHealth(nodeId).leaderWeight() > 0;
  }

  /** A node that neither accepts nor has leaders counts as lost, unless it has shed them. */
  private Map<Integer, NodeCapacity> assessNodes(SiteLayout layout, int[] leaders) {
    Set<Integer> leadingNodeIds = Arrays.stream(leaders).boxed().collect(Collectors.toSet());
    Map<Integer, NodeCapacity> nodes = new TreeMap<>();
    for (Member member : layout.members()) {
      int nodeId = member.nodeId();
      if (directory.acceptsLeadership(nodeId)
          || leadingNodeIds.contains(nodeId)
          || directory.getHealth(nodeId).isDegraded()) {
        nodes.put(nodeId, new NodeCapacity(directory.getHealth(nodeId), canReceive(nodeId)));
      }
    }
    return nodes;
  }

  /** The mean rates remain high after a burst, so the last rates must confirm an imbalance. */
  private void updateImbalanceTimers(
      LeaderPlanner planner,
      List<List<Integer>> replicas,
      Map<Integer, NodeCapacity> nodes,
      int[] leaders) {
    boolean loaded =
        loadAware && findMaxNodeRate(lastRequestRates, leaders) >= MIN_BALANCED_REQUEST_RATE / 2.0;
    double[] loads = computeLoads(loaded ? lastRequestRates : Map.of(), leaders.length);
    var lastSample = new LeaderPlanner(replicas, loads, nodes, leaders);
    Set<Integer> nodeIds = new TreeSet<>(nodes.keySet());
    nodeIds.removeIf(nodeId -> !planner.isImbalanced(nodeId));
    nodeIds.removeIf(
        nodeId -> !directory.getHealth(nodeId).isDegraded() && !lastSample.isImbalanced(nodeId));
    imbalanceStartsNanos.keySet().retainAll(nodeIds);
    nodeIds.forEach(
        nodeId -> imbalanceStartsNanos.putIfAbsent(nodeId, context.clock().getNanoTime()));
  }

  private void relieveNodes(LeaderPlanner planner) {
    List<Integer> nodeIds = new ArrayList<>();
    imbalanceStartsNanos.forEach(
        (nodeId, startNanos) -> {
          Duration timeout =
              monitor.areMovesCostly() && !planner.isOverloaded(nodeId)
                  ? COSTLY_IMBALANCE_TIMEOUT
                  : IMBALANCE_TIMEOUT;
          if (directory.getHealth(nodeId).isDegraded()
              || context.hasPassed(startNanos + timeout.toNanos())) {
            nodeIds.add(nodeId);
          }
        });
    planner.relieveNodes(nodeIds);
    // An attempt in each plan would find a move in the noise of the rates.
    nodeIds.stream()
        .filter(nodeId -> !planner.isOverloaded(nodeId))
        .forEach(imbalanceStartsNanos::remove);
  }

  /** {@code leaders} are those with which {@code planner} began. */
  private void assignLeaders(LeaderPlanner planner, List<List<Integer>> replicas, int[] leaders) {
    boolean costly = monitor.areMovesCostly();
    SortedMap<Integer, Integer> next = new TreeMap<>();
    for (int partition = 0; partition < leaders.length; partition++) {
      int leader = planner.getLeader(partition);
      int defaultLeader = replicas.get(partition).getFirst();
      boolean moved = leader != leaders[partition];
      if (moved && costly) {
        LOGGER.info(
            "the leader of partition {} moves from node {} to node {}",
            partition,
            leaders[partition],
            leader);
        holdEndsNanos.put(partition, context.computeDeadline(COSTLY_HOLD_TIME));
        long intervalNanos =
            (long) (LocalLeadership.WARM_UP_PERIOD.toNanos() / planner.getEvenLeaderCount(leader));
        long endNanos = context.computeDeadline(Duration.ofNanos(intervalNanos));
        warmUpEndsNanos.put(leader, endNanos);
        warmUpEndsNanos.put(leaders[partition], endNanos);
      }
      boolean planned = moved || assignments.containsKey(partition);
      if (!replicas.get(partition).contains(leader)) {
        // During an election, the partition keeps its assignment.
        leader = getPreferredLeader(partition, replicas.get(partition));
      }
      // Without an assignment, a partition returns to its default leader unchecked and later.
      if (leader == defaultLeader
          ? planned && costly && directory.findLeader(partition) != leader
          : planned || costly || directory.getHealth(defaultLeader).isDegraded()) {
        next.put(partition, leader);
      }
    }
    assignments = next;
  }

  private static double findMaxNodeRate(Map<Integer, Double> rates, int[] leaders) {
    Map<Integer, Double> nodeRates = new TreeMap<>();
    for (int partition = 0; partition < leaders.length; partition++) {
      nodeRates.merge(leaders[partition], rates.getOrDefault(partition, 0.0), Double::sum);
    }
    return Collections.max(nodeRates.values());
  }

  /** Without {@code rates}, all partitions have the same load. */
  private static double[] computeLoads(Map<Integer, Double> rates, int partitionCount) {
    double meanRate = rates.values().stream().mapToDouble(rate -> rate).sum() / partitionCount;
    double baseLoad = Math.max(1, BASE_LOAD_SHARE * meanRate);
    return IntStream.range(0, partitionCount)
        .mapToDouble(partition -> baseLoad + rates.getOrDefault(partition, 0.0))
        .toArray();
  }
}
