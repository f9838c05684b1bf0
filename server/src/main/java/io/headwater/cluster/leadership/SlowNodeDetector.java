package io.headwater.cluster.leadership;

import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lowers the local node's leader weight while its delays far exceed its peers', and raises it in
 * steps afterwards. A node that is only too slow for a full share settles at a partial one
 * (journal/slow-nodes.md).
 */
final class SlowNodeDetector {
  static final Duration SAMPLE_PERIOD = Duration.ofSeconds(2);

  /** A resource is slow above {@code minDelay}, and above {@code ratio} times the peers' median. */
  private record Threshold(double minDelay, double ratio) {
    static Threshold selectThreshold(Resource resource) {
      return switch (resource) {
        case CPU_STEAL -> new Threshold(0.3, 1.5);
        case COMPACTION -> new Threshold(0.9, 1.5);
        case DISK_READ, CPU, NETWORK -> new Threshold(0.005, 5);
        // A majority hides the syncs of one node.
        case DISK_SYNC -> new Threshold(0.05, 5);
      };
    }
  }

  /** Less load would not cure a disk or a network with this multiple of its minimum delay. */
  private static final int SEVERE_MULTIPLE = 4;

  private static final int WINDOW_SAMPLE_COUNT = 5;

  /** The slow samples of a window that degrade a healthy node. A single pause does not. */
  private static final int DETECTION_SAMPLE_COUNT = 4;

  /** The same for a degraded node. It exceeds the time in which leaders move. */
  private static final int CONFIRMATION_SAMPLE_COUNT = 3;

  private static final double WEIGHT_STEP = 0.25;

  /** The fast samples before an increase. Each increase that had to be undone doubles them. */
  private static final int MIN_BACKOFF_SAMPLE_COUNT = 5;

  private static final int MAX_BACKOFF_SAMPLE_COUNT = 160;

  /** After this many fast samples, the last increase does not explain a new delay. */
  private static final int PROBATION_SAMPLE_COUNT = 30;

  /** The share of their total weight that a node and its peers may shed onto the others. */
  private static final double MAX_SHED_SHARE = 0.4;

  private final Deque<Map<Resource, Double>> samples = new ArrayDeque<>();

  /** For each sample since the last change of the weight, whether it was slow. */
  private final Deque<Boolean> verdicts = new ArrayDeque<>();

  private NodeHealth health = NodeHealth.UNMEASURED;
  private int fastSampleCount;
  private int backoffSampleCount = MIN_BACKOFF_SAMPLE_COUNT;
  private boolean recentlyIncreased;

  NodeHealth getHealth() {
    return health;
  }

  /**
   * Call this once per {@link #SAMPLE_PERIOD}.
   *
   * @param delays the mean delays of that period, for every resource
   * @param peers the other nodes to compare with; without any, the node counts as fast
   */
  void addSample(Map<Resource, Double> delays, List<NodeHealth> peers) {
    appendToWindow(samples, delays);
    Resource slowResource = findSlowResource(delays, peers);
    appendToWindow(verdicts, slowResource != null);
    fastSampleCount = slowResource == null ? fastSampleCount + 1 : 0;
    double weight = health.leaderWeight();
    Resource cause = health.slowResource();
    if (slowResource != null && isDecreaseDue()) {
      weight = computeLowerWeight(slowResource, getDelay(delays, slowResource), peers);
    } else if (health.isDegraded() && fastSampleCount >= computeRequiredFastCount()) {
      weight += WEIGHT_STEP;
      recentlyIncreased = true;
    } else if (!health.isDegraded() && fastSampleCount > PROBATION_SAMPLE_COUNT) {
      recentlyIncreased = false;
      if (fastSampleCount > MAX_BACKOFF_SAMPLE_COUNT) {
        backoffSampleCount = MIN_BACKOFF_SAMPLE_COUNT;
      }
    }
    if (weight < health.leaderWeight()) {
      cause = slowResource;
      if (recentlyIncreased) {
        backoffSampleCount = Math.min(2 * backoffSampleCount, MAX_BACKOFF_SAMPLE_COUNT);
      }
      recentlyIncreased = false;
    }
    if (weight != health.leaderWeight()) {
      verdicts.clear();
      fastSampleCount = 0;
    }
    health = new NodeHealth(weight, weight < 1 ? cause : null, computeMeanDelays());
  }

  private boolean isDecreaseDue() {
    return verdicts.stream().filter(slow -> slow).count()
        >= (health.isDegraded() ? CONFIRMATION_SAMPLE_COUNT : DETECTION_SAMPLE_COUNT);
  }

  /** An increase that has held suggests that the fault has ended. */
  private int computeRequiredFastCount() {
    return recentlyIncreased
        ? Math.max(MIN_BACKOFF_SAMPLE_COUNT, backoffSampleCount / 4)
        : backoffSampleCount;
  }

  /** Returns the current weight if the peers can take no more. */
  private double computeLowerWeight(Resource resource, double delay, List<NodeHealth> peers) {
    if (!isCpu(resource)
        && delay >= SEVERE_MULTIPLE * Threshold.selectThreshold(resource).minDelay()) {
      return 0;
    }
    double weight = Math.max(0, health.leaderWeight() - (recentlyIncreased ? 1 : 2) * WEIGHT_STEP);
    double shedWeight = 1 - weight;
    for (NodeHealth peer : peers) {
      // A degraded peer with the same weight may take the same step before it hears of this one.
      boolean concurrent = peer.isDegraded() && peer.leaderWeight() == health.leaderWeight();
      shedWeight += 1 - (concurrent ? weight : peer.leaderWeight());
    }
    return shedWeight <= Math.max(1, MAX_SHED_SHARE * (peers.size() + 1))
        ? weight
        : health.leaderWeight();
  }

  private @Nullable Resource findSlowResource(
      Map<Resource, Double> delays, List<NodeHealth> peers) {
    if (peers.isEmpty()) {
      return null;
    }
    for (Resource resource : Resource.values()) {
      double[] peerDelays =
          peers.stream().mapToDouble(peer -> getBaseline(peer, resource)).sorted().toArray();
      // Hosts often steal from half of the peers at once, so the lower median applies to that.
      double median =
          peerDelays[(peerDelays.length - (resource == Resource.CPU_STEAL ? 1 : 0)) / 2];
      Threshold threshold = Threshold.selectThreshold(resource);
      double delay = getDelay(delays, resource);
      // The peers report means, which lag when all nodes slow down together.
      if (delay > threshold.minDelay()
          && Math.min(delay, getDelay(computeMeanDelays(), resource))
              > threshold.ratio() * median) {
        return resource;
      }
    }
    return null;
  }

  private static boolean isCpu(Resource resource) {
    return resource == Resource.CPU || resource == Resource.CPU_STEAL;
  }

  private static double getDelay(Map<Resource, Double> delays, Resource resource) {
    return delays.getOrDefault(resource, 0.0);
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

  private static <T> void appendToWindow(Deque<T> window, T element) {
    window.addLast(element);
    if (window.size() > WINDOW_SAMPLE_COUNT) {
      window.removeFirst();
    }
  }
}
