package io.headwater.cluster.leadership;

import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Lowers the local node's leader weight while its delays far exceed its peers', and raises it in
 * steps afterwards. A <i>severe</i> delay sets it to 0. Any other counts only if the node's load
 * does not explain it, and sheds no more than the peers can take (journal/decisions/slow-nodes.md).
 */
final class SlowNodeDetector {
  static final Duration SAMPLE_PERIOD = Duration.ofSeconds(2);

  /**
   * What the node knows besides its delays.
   *
   * @param peers the nodes that could take its leaders; without any, it counts as fast
   * @param absentPeerCount the further such nodes that are down or accept no leaders
   * @param busy whether it has more than its share of the requests, or new leaders with cold caches
   * @param costlyMoves see {@link NodeMonitor#areMovesCostly}
   */
  record Conditions(
      List<NodeHealth> peers, int absentPeerCount, boolean busy, boolean costlyMoves) {}

  /** A resource is slow above {@code minDelay}, and above {@code ratio} times the peers' median. */
  private record Threshold(double minDelay, double ratio, double severeDelay) {
    static Threshold selectThreshold(Resource resource) {
      return switch (resource) {
        case CPU_STEAL -> new Threshold(0.3, 1.5, 0.7);
        case COMPACTION -> new Threshold(0.9, 1.5, Double.POSITIVE_INFINITY);
        case DISK_READ -> new Threshold(0.005, 5, 0.04);
        case CPU -> new Threshold(0.005, 5, 0.03);
        case TASK_QUEUE -> new Threshold(0.005, 5, Double.POSITIVE_INFINITY);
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
   * @param holdCount the fast ones before the first increase. Each increase that fails doubles
   *     them.
   * @param stepCount the fast ones before each further increase
   */
  private record Timing(int detectionCount, int holdCount, int stepCount) {
    int getWindowCount() {
      return detectionCount + detectionCount / 4;
    }
  }

  /** A single pause is not detected, and leaders move before the next decrease. */
  private static final Timing FAST_TIMING = new Timing(4, 5, 5);

  /** Outlasts a short period of steal time, and the filling of a cache. */
  private static final Timing COSTLY_TIMING = new Timing(10, 90, 30);

  private static final int MEAN_SAMPLE_COUNT = 5;
  private static final int MAX_HOLD_SAMPLE_COUNT = 360;
  private static final int MAX_BACKOFF_FACTOR = 32;

  /** After this many steps' fast samples, the last increase does not explain a new delay. */
  private static final int PROBATION_STEP_COUNT = 6;

  private static final double WEIGHT_STEP = 0.25;

  /** The share of their total weight that a node and its peers may shed, but at least 1. */
  private static final double MAX_SHED_SHARE = 0.25;

  private final Deque<Map<Resource, Double>> samples = new ArrayDeque<>();

  /** For the last samples since a change of the weight, whether each was slow, and severe. */
  private final Deque<Boolean> slowVerdicts = new ArrayDeque<>();

  private final Deque<Boolean> severeVerdicts = new ArrayDeque<>();
  private NodeHealth health = NodeHealth.UNMEASURED;
  private int fastSampleCount;
  private int backoffFactor = 1;
  private boolean recentlyIncreased;

  NodeHealth getHealth() {
    return health;
  }

  /** Call this once per {@link #SAMPLE_PERIOD}, with the mean {@code delays} of that period. */
  void addSample(Map<Resource, Double> delays, Conditions conditions) {
    Timing timing = conditions.costlyMoves() ? COSTLY_TIMING : FAST_TIMING;
    appendToWindow(samples, delays, MEAN_SAMPLE_COUNT);
    List<Resource> slowResources = listSlowResources(delays, conditions.peers());
    Resource severe =
        slowResources.stream()
            .filter(
                resource ->
                    delays.getOrDefault(resource, 0.0)
                        > Threshold.selectThreshold(resource).severeDelay())
            .findFirst()
            .orElse(null);
    Resource slow =
        slowResources.stream()
            .filter(
                resource ->
                    severe == null
                        ? !conditions.busy() || !followsLoad(resource)
                        : resource == severe)
            .findFirst()
            .orElse(null);
    appendToWindow(severeVerdicts, severe != null, FAST_TIMING.getWindowCount());
    appendToWindow(slowVerdicts, slow != null, timing.getWindowCount());
    fastSampleCount = slowResources.isEmpty() ? fastSampleCount + 1 : 0;
    double weight = health.leaderWeight();
    if (severe != null && isDetected(severeVerdicts, FAST_TIMING)) {
      weight = 0;
    } else if (slow != null && isDetected(slowVerdicts, timing)) {
      weight = computeLowerWeight(slow, conditions);
    } else if (health.isDegraded() && fastSampleCount >= computeRequiredFastCount(timing)) {
      weight += WEIGHT_STEP;
    }
    Resource cause = weight < health.leaderWeight() ? slow : health.slowResource();
    updateBackoff(weight, timing);
    health = new NodeHealth(weight, weight < 1 ? cause : null, computeMeanDelays());
  }

  private void updateBackoff(double newWeight, Timing timing) {
    if (newWeight != health.leaderWeight()) {
      boolean increased = newWeight > health.leaderWeight();
      if (recentlyIncreased && !increased) {
        backoffFactor = Math.min(2 * backoffFactor, MAX_BACKOFF_FACTOR);
      }
      recentlyIncreased = increased;
      slowVerdicts.clear();
      severeVerdicts.clear();
      fastSampleCount = 0;
    } else if (!health.isDegraded()) {
      recentlyIncreased &= fastSampleCount <= PROBATION_STEP_COUNT * timing.stepCount();
      backoffFactor = fastSampleCount > MAX_HOLD_SAMPLE_COUNT ? 1 : backoffFactor;
    }
  }

  /** An increase that has held suggests that the fault has ended. */
  private int computeRequiredFastCount(Timing timing) {
    int holdCount = Math.min(backoffFactor * timing.holdCount(), MAX_HOLD_SAMPLE_COUNT);
    return recentlyIncreased ? Math.max(timing.stepCount(), holdCount / 4) : holdCount;
  }

  /** Returns the current weight if the peers can take no more. */
  private double computeLowerWeight(Resource resource, Conditions conditions) {
    double current = health.leaderWeight();
    // A slow device delays even a small share of the requests.
    boolean device = resource == Resource.DISK_READ || resource == Resource.NETWORK;
    double weight = Math.max(0, current - (recentlyIncreased ? 1 : 2) * WEIGHT_STEP);
    return device && canShedWeight(0, conditions)
        ? 0
        : canShedWeight(weight, conditions) ? weight : current;
  }

  private boolean canShedWeight(double newWeight, Conditions conditions) {
    double shedWeight = 1 - newWeight + conditions.absentPeerCount();
    for (NodeHealth peer : conditions.peers()) {
      // A degraded peer with the same weight may take the same step before it hears of this one.
      boolean concurrent = peer.isDegraded() && peer.leaderWeight() == health.leaderWeight();
      shedWeight += 1 - (concurrent ? newWeight : peer.leaderWeight());
    }
    int nodeCount = 1 + conditions.peers().size() + conditions.absentPeerCount();
    return shedWeight <= Math.max(1, MAX_SHED_SHARE * nodeCount);
  }

  private List<Resource> listSlowResources(Map<Resource, Double> delays, List<NodeHealth> peers) {
    Map<Resource, Double> means = computeMeanDelays();
    return Stream.of(Resource.values())
        .filter(
            resource -> {
              Threshold threshold = Threshold.selectThreshold(resource);
              double delay = delays.getOrDefault(resource, 0.0);
              // The peers report means, which lag when all nodes slow down together.
              return !peers.isEmpty()
                  && delay > threshold.minDelay()
                  && Math.min(delay, means.getOrDefault(resource, 0.0))
                      > threshold.ratio() * computeMedian(peers, resource);
            })
        .toList();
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

  private static boolean isDetected(Deque<Boolean> verdicts, Timing timing) {
    return verdicts.stream().filter(verdict -> verdict).count() >= timing.detectionCount();
  }

  private static <T> void appendToWindow(Deque<T> window, T element, int maxSize) {
    window.addLast(element);
    while (window.size() > maxSize) {
      window.removeFirst();
    }
  }
}
