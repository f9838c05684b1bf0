package io.headwater.cluster.leadership;

import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lowers the local node's leader weight while its delays far exceed its peers', and raises it in
 * steps afterwards. It reaches 0 only if the delay persists at a lower weight, which tells a fault
 * from an overload. {@link LeaderPlanner} bounds what the peers take
 * (journal/decisions/leader-placement.md).
 */
final class SlowNodeDetector {
  static final Duration SAMPLE_PERIOD = Duration.ofSeconds(2);

  /**
   * What the node knows besides its delays.
   *
   * @param peers the nodes that could take its leaders; without any, it counts as fast
   * @param excessLeaders whether it has more than its even number of leaders
   * @param busy whether it has more than its share of the requests, or new leaders with cold caches
   * @param costlyMoves see {@link NodeMonitor#areMovesCostly}
   */
  record Conditions(
      List<NodeHealth> peers, boolean excessLeaders, boolean busy, boolean costlyMoves) {}

  /** A resource is slow above {@code minDelay}, and above {@code ratio} times the peers' median. */
  private record Threshold(double minDelay, double ratio, double severeDelay) {
    static Threshold selectThreshold(Resource resource) {
      return switch (resource) {
        case CPU_STEAL -> new Threshold(0.3, 1.5, 0.7);
        case COMPACTION -> new Threshold(0.9, 1.5, Double.POSITIVE_INFINITY);
        case DISK_READ -> new Threshold(0.005, 5, 0.04);
        case CPU -> new Threshold(0.005, 5, 0.03);
        case TASK_QUEUE ->
            new Threshold(NodeCapacity.SATURATION_DELAY_SECONDS, 5, Double.POSITIVE_INFINITY);
        // A majority hides the syncs of one node.
        case DISK_SYNC -> new Threshold(0.05, 5, Double.POSITIVE_INFINITY);
        case NETWORK -> new Threshold(0.005, 5, 0.02);
      };
    }
  }

  /**
   * Numbers of samples.
   *
   * @param detectionCount the slow ones before a decrease; a quarter as many may be fast meanwhile
   * @param confirmationCount the severe ones, after a decrease, before the weight becomes 0
   * @param stepCount the fast ones before an increase. Each failure at a weight doubles them for
   *     that weight.
   */
  private record Timing(int detectionCount, int confirmationCount, int stepCount) {}

  /** A single pause is not detected, and leaders move before the next decrease. */
  private static final Timing FAST_TIMING = new Timing(4, 4, 5);

  /** Outlasts a short period of steal time, yet empties a faulty node within 30 s. */
  private static final Timing COSTLY_TIMING = new Timing(10, 7, 10);

  private static final int MEAN_SAMPLE_COUNT = 5;
  private static final int MAX_HOLD_SAMPLE_COUNT = 180;

  /** A slow sample cancels this many fast ones, so a rare one cannot prevent an increase. */
  private static final int SLOW_SAMPLE_PENALTY = 3;

  /** After this many samples, the last increase does not explain a new delay. */
  private static final int PROBATION_SAMPLE_COUNT = 60;

  private static final double WEIGHT_STEP = 0.25;

  private final Deque<Map<Resource, Double>> samples = new ArrayDeque<>();

  /** For the last samples since a change of the weight, whether each was slow, and severe. */
  private final Deque<Boolean> slowVerdicts = new ArrayDeque<>();

  private final Deque<Boolean> severeVerdicts = new ArrayDeque<>();
  private NodeHealth health = NodeHealth.UNMEASURED;
  private int fastSampleCount;
  private int slowSampleCount;
  private int samplesSinceChange;
  private boolean lastChangeWasIncrease;

  /** The weight at which the last increases failed, and how often. */
  private double failedWeight;

  private int failureCount;

  NodeHealth getHealth() {
    return health;
  }

  /** Returns how long the node has been slow, excused or not. A fast sample halves that time. */
  Duration getSlowDuration() {
    return SAMPLE_PERIOD.multipliedBy(slowSampleCount);
  }

  /** Call this once per {@link #SAMPLE_PERIOD}, with the mean {@code delays} of that period. */
  void addSample(Map<Resource, Double> delays, Conditions conditions) {
    Timing timing = conditions.costlyMoves() ? COSTLY_TIMING : FAST_TIMING;
    appendToWindow(samples, delays, MEAN_SAMPLE_COUNT);
    health = new NodeHealth(health.leaderWeight(), health.slowResource(), computeMeanDelays());
    samplesSinceChange = Math.min(samplesSinceChange + 1, MAX_HOLD_SAMPLE_COUNT);
    boolean peersOverloaded = arePeersOverloaded(conditions.peers());
    List<Resource> slowResources =
        new ArrayList<>(
            peersOverloaded ? List.of() : listSlowResources(delays, conditions.peers()));
    if (!hasLongQueues(conditions.peers())) {
      slowResources.remove(Resource.CPU_STEAL);
    }
    slowSampleCount = slowResources.isEmpty() ? slowSampleCount / 2 : slowSampleCount + 1;
    Resource severe = findSevereResource(slowResources, delays);
    Resource slow = findCause(slowResources, severe, conditions);
    int severeCount = hasDecreased() ? timing.confirmationCount() : FAST_TIMING.detectionCount();
    boolean severeDetected = recordVerdict(severeVerdicts, severe != null, severeCount);
    boolean slowDetected = recordVerdict(slowVerdicts, slow != null, timing.detectionCount());
    fastSampleCount =
        Math.clamp(
            fastSampleCount + (slowResources.isEmpty() ? 1 : -SLOW_SAMPLE_PENALTY),
            0,
            MAX_HOLD_SAMPLE_COUNT);
    if (slow != null && (severeDetected || slowDetected)) {
      changeWeight(computeLowerWeight(slow, severeDetected, conditions), slow);
    } else if (health.isDegraded()
        && fastSampleCount >= (peersOverloaded ? timing.stepCount() : computeHoldCount(timing))) {
      changeWeight(health.leaderWeight() + WEIGHT_STEP, health.slowResource());
    } else if (health.leaderWeight() >= failedWeight
        && samplesSinceChange > PROBATION_SAMPLE_COUNT) {
      failureCount = 0;
    }
  }

  private static @Nullable Resource findSevereResource(
      List<Resource> slowResources, Map<Resource, Double> delays) {
    return slowResources.stream()
        .filter(
            resource ->
                delays.getOrDefault(resource, 0.0)
                    > Threshold.selectThreshold(resource).severeDelay())
        .findFirst()
        .orElse(null);
  }

  /** Steal time delays every probe. The node's load explains other delays, unless severe. */
  private static @Nullable Resource findCause(
      List<Resource> slowResources, @Nullable Resource severe, Conditions conditions) {
    if (severe != null && !slowResources.contains(Resource.CPU_STEAL)) {
      return severe;
    }
    return slowResources.stream()
        .filter(resource -> !conditions.busy() || !followsLoad(resource))
        .findFirst()
        .orElse(null);
  }

  private boolean hasDecreased() {
    return health.isDegraded() && !lastChangeWasIncrease;
  }

  private boolean isOnProbation() {
    return lastChangeWasIncrease && samplesSinceChange <= PROBATION_SAMPLE_COUNT;
  }

  private double computeLowerWeight(Resource cause, boolean severe, Conditions conditions) {
    double weight = health.leaderWeight();
    if (!severe && isCpu(cause)) {
      // The plan moves further leaders by the utilization of this node and its peers.
      return Math.min(weight, 1 - WEIGHT_STEP);
    }
    if (conditions.excessLeaders()) {
      // Its peers may have had no capacity, so the node has not yet shown that less load is slow.
      return Math.min(weight, Math.max(2 * WEIGHT_STEP, weight - WEIGHT_STEP));
    }
    if (severe && hasDecreased()) {
      return 0;
    }
    boolean moderate = !severe && conditions.costlyMoves();
    // The last leaders would need cold caches twice, which costs more than a moderate delay.
    double minWeight = moderate ? Math.min(weight, WEIGHT_STEP) : 0;
    return Math.max(minWeight, weight - (moderate || isOnProbation() ? 1 : 2) * WEIGHT_STEP);
  }

  private void changeWeight(double weight, @Nullable Resource cause) {
    if (weight == health.leaderWeight()) {
      return;
    }
    if (weight < health.leaderWeight() && isOnProbation()) {
      failedWeight = health.leaderWeight();
      failureCount++;
    }
    lastChangeWasIncrease = weight > health.leaderWeight();
    samplesSinceChange = 0;
    fastSampleCount = 0;
    slowVerdicts.clear();
    severeVerdicts.clear();
    health = new NodeHealth(weight, weight < 1 ? cause : null, health.delays());
  }

  /** The plan predicts whether more leaders saturate the CPUs, so those need no backoff. */
  private int computeHoldCount(Timing timing) {
    boolean backoff =
        health.leaderWeight() + WEIGHT_STEP == failedWeight && !isCpu(health.slowResource());
    int doublingCount = backoff ? failureCount : 0;
    return (int)
        Math.min(Math.scalb((double) timing.stepCount(), doublingCount), MAX_HOLD_SAMPLE_COUNT);
  }

  /** Returns whether this node's queues are long, and much longer than half of its peers'. */
  private boolean hasLongQueues(List<NodeHealth> peers) {
    return !peers.isEmpty()
        && NodeCapacity.getQueueingSeconds(health)
            > Math.max(
                NodeCapacity.SATURATION_DELAY_SECONDS,
                NodeCapacity.SPARE_DELAY_RATIO * computeMedianQueueingSeconds(peers));
  }

  /** Returns whether most peers are saturated, and requests would be faster at this node. */
  private boolean arePeersOverloaded(List<NodeHealth> peers) {
    return !peers.isEmpty()
        && computeMedianQueueingSeconds(peers)
            > Math.max(
                NodeCapacity.SATURATION_DELAY_SECONDS,
                NodeCapacity.SPARE_DELAY_RATIO * NodeCapacity.getMaxDelaySeconds(health));
  }

  private static double computeMedianQueueingSeconds(List<NodeHealth> peers) {
    double[] delays =
        peers.stream().mapToDouble(NodeCapacity::getQueueingSeconds).sorted().toArray();
    return delays[(delays.length - 1) / 2];
  }

  private List<Resource> listSlowResources(Map<Resource, Double> delays, List<NodeHealth> peers) {
    return Stream.of(Resource.values())
        .filter(
            resource -> {
              Threshold threshold = Threshold.selectThreshold(resource);
              double delay = delays.getOrDefault(resource, 0.0);
              // The peers report means, which lag when all nodes slow down together.
              return !peers.isEmpty()
                  && delay > threshold.minDelay()
                  && Math.min(delay, health.getDelay(resource))
                      > threshold.ratio() * computeMedian(peers, resource);
            })
        .toList();
  }

  private static boolean isCpu(@Nullable Resource resource) {
    return resource == Resource.CPU_STEAL
        || resource == Resource.CPU
        || resource == Resource.TASK_QUEUE;
  }

  private static boolean followsLoad(Resource resource) {
    return resource != Resource.CPU_STEAL && resource != Resource.COMPACTION;
  }

  private static double computeMedian(List<NodeHealth> peers, Resource resource) {
    double[] delays =
        peers.stream().mapToDouble(peer -> getBaseline(peer, resource)).sorted().toArray();
    // Hosts often steal from half of the peers at once, so the lower median applies to that.
    return delays[(delays.length - (resource == Resource.CPU_STEAL ? 1 : 0)) / 2];
  }

  /** A round trip includes the time for which the peer does not run. */
  private static double getBaseline(NodeHealth peer, Resource resource) {
    return Math.max(
        peer.getDelay(resource), resource == Resource.NETWORK ? peer.getDelay(Resource.CPU) : 0);
  }

  private Map<Resource, Double> computeMeanDelays() {
    Map<Resource, Double> means = new EnumMap<>(Resource.class);
    for (Map<Resource, Double> sample : samples) {
      sample.forEach(
          (resource, delay) -> means.merge(resource, delay / samples.size(), Double::sum));
    }
    return means;
  }

  /** Returns whether {@code verdict} and {@code requiredCount} of the last verdicts are true. */
  private static boolean recordVerdict(
      Deque<Boolean> verdicts, boolean verdict, int requiredCount) {
    appendToWindow(verdicts, verdict, requiredCount + requiredCount / 4);
    return verdict && Collections.frequency(verdicts, true) >= requiredCount;
  }

  private static <T> void appendToWindow(Deque<T> window, T element, int maxSize) {
    window.addLast(element);
    while (window.size() > maxSize) {
      window.removeFirst();
    }
  }
}
