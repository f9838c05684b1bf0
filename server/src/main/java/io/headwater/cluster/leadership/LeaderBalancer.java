package io.headwater.cluster.leadership;

import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.rpc.ControlMessage.Heartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Names each partition's preferred leader: the first of its replicas, unless the metadata leader
 * has <i>assigned</i> another because of load or a slow node. Assignments travel in its heartbeats
 * and are not stored. Every node keeps them and the loads, so the next metadata leader continues.
 */
public final class LeaderBalancer {
  /**
   * Below this rate on every node, a transfer costs more than it gains; all partitions are equal.
   */
  static final int MIN_BALANCED_REQUEST_RATE = 2000;

  private static final Duration PLAN_PERIOD = Duration.ofMillis(500);

  /** Outlasts a burst of requests, or the restart of a node. */
  private static final Duration IMBALANCE_TIMEOUT = Duration.ofSeconds(10);

  /** While moves are costly: the same, and how long a partition then stays at its new leader. */
  private static final Duration COSTLY_IMBALANCE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration COSTLY_HOLD_TIME = Duration.ofMinutes(3);

  /** The weight of one heartbeat in a partition's request rate, which averages over about 5 s. */
  private static final double RATE_SMOOTHING = 0.1;

  /** Each partition counts with this share of the mean rate, for the work besides its requests. */
  private static final double BASE_LOAD_SHARE = 0.05;

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final LeaderDirectory directory;
  private final NodeMonitor monitor;

  /** For each partition that the plan has moved while moves were costly, when it may move again. */
  private final Map<Integer, Long> holdEndsNanos = new TreeMap<>();

  private final Map<Integer, Double> requestRates = new TreeMap<>();
  private final Map<Integer, Double> lastRequestRates = new TreeMap<>();
  private SortedMap<Integer, Integer> assignments = new TreeMap<>();
  private Map<Integer, Double> lastReducedWeights = Map.of();
  private boolean loadAware;
  private long nextPlanNanos;
  private long imbalanceDeadlineNanos;

  public LeaderBalancer(
      ControlContext context,
      MetadataGroup metadata,
      LeaderDirectory directory,
      NodeMonitor monitor) {
    this.monitor = monitor;
    this.context = context;
    this.metadata = metadata;
    this.directory = directory;
    nextPlanNanos = context.computeDeadline(PLAN_PERIOD);
    imbalanceDeadlineNanos = context.computeDeadline(IMBALANCE_TIMEOUT);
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
    heartbeat
        .measurements()
        .requestRates()
        .forEach(
            (partition, rate) -> {
              lastRequestRates.put(partition, (double) rate);
              requestRates.merge(
                  partition,
                  (double) rate,
                  (mean, sample) -> mean + RATE_SMOOTHING * (sample - mean));
            });
    if (isPlanner(senderNodeId)
        && heartbeat.announcement().claims().stream()
            .anyMatch(claim -> claim.groupId() == SiteLayout.METADATA_GROUP_ID)) {
      assignments = heartbeat.assignments();
    }
  }

  public void handleTick() {
    if (!isPlanner(context.getLocalNodeId())) {
      restartImbalanceTimer();
    } else if (context.hasPassed(nextPlanNanos)) {
      nextPlanNanos = context.computeDeadline(PLAN_PERIOD);
      planLeaders(metadata.getDocument().layout());
    }
  }

  private void restartImbalanceTimer() {
    imbalanceDeadlineNanos =
        context.computeDeadline(
            monitor.areMovesCostly() ? COSTLY_IMBALANCE_TIMEOUT : IMBALANCE_TIMEOUT);
  }

  private boolean isPlanner(int nodeId) {
    return directory.findLeader(SiteLayout.METADATA_GROUP_ID) == nodeId;
  }

  private void planLeaders(SiteLayout layout) {
    Map<Integer, Double> weights = new TreeMap<>();
    Map<Integer, Double> reducedWeights = new TreeMap<>();
    for (Member member : layout.members()) {
      double weight = directory.getHealth(member.nodeId()).leaderWeight();
      if (weight < 1) {
        reducedWeights.put(member.nodeId(), weight);
      }
      if (weight > 0 && directory.acceptsLeadership(member.nodeId())) {
        weights.put(member.nodeId(), weight);
      }
    }
    List<List<Integer>> replicas = new ArrayList<>();
    int[] leaders = new int[layout.placement().replicas().size()];
    for (List<Integer> voters : layout.placement().replicas()) {
      int partition = replicas.size();
      replicas.add(layout.getTargetReplicas(partition, voters));
      int preferred = getPreferredLeader(partition, replicas.getLast());
      leaders[partition] =
          weights.containsKey(preferred) ? preferred : directory.findLeader(partition);
    }
    loadAware =
        findMaxNodeRate(requestRates, leaders) >= MIN_BALANCED_REQUEST_RATE / (loadAware ? 4.0 : 1);
    double[] loads = computeLoads(loadAware ? requestRates : Map.of(), leaders.length);
    var planner = new LeaderPlanner(replicas, loads, weights, leaders);
    holdEndsNanos.values().removeIf(context::hasPassed);
    planner.holdPartitions(holdEndsNanos.keySet());
    if (!reducedWeights.isEmpty()) {
      planner.evictLeaders();
    }
    planner.restoreDefaultLeaders();
    // Replica moves change the default leaders, and balance their number themselves.
    boolean imbalanced =
        planner.isImbalanced()
            && confirmImbalance(replicas, weights, leaders)
            && (layout.moves().isEmpty() || !reducedWeights.isEmpty());
    if (imbalanced
        && (context.hasPassed(imbalanceDeadlineNanos)
            || !reducedWeights.equals(lastReducedWeights))) {
      planner.relieveBusiestNodes();
      imbalanced = false;
    }
    if (!imbalanced) {
      restartImbalanceTimer();
    }
    lastReducedWeights = reducedWeights;
    SortedMap<Integer, Integer> next = new TreeMap<>();
    for (int partition = 0; partition < leaders.length; partition++) {
      int leader = planner.getLeader(partition);
      if (leader != leaders[partition] && monitor.areMovesCostly()) {
        holdEndsNanos.put(partition, context.computeDeadline(COSTLY_HOLD_TIME));
      }
      boolean assigned = leader != leaders[partition] || isAssigned(partition, leader);
      if (assigned && leader != replicas.get(partition).getFirst() && weights.containsKey(leader)) {
        next.put(partition, leader);
      }
    }
    assignments = next;
  }

  /** The mean rates remain high after a burst, so the last rates must confirm an imbalance. */
  private boolean confirmImbalance(
      List<List<Integer>> replicas, Map<Integer, Double> weights, int[] leaders) {
    boolean loaded =
        loadAware && findMaxNodeRate(lastRequestRates, leaders) >= MIN_BALANCED_REQUEST_RATE / 2.0;
    double[] loads = computeLoads(loaded ? lastRequestRates : Map.of(), leaders.length);
    return new LeaderPlanner(replicas, loads, weights, leaders).isImbalanced();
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
