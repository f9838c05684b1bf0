package io.headwater.cluster.leadership;

import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lowers the local node's leader weight while its delays far exceed its peers', and raises it in
 * steps afterwards. A node that is only too slow for a full share settles at a partial one
 * (journal/slow-nodes.md).
 */
final class SlowNodeDetector {
  static final Duration SAMPLE_PERIOD = Duration.ofSeconds(2);

  /** A resource is slow above this multiple of the peers' median, and above its minimum delay. */
  private static final int SLOW_RATIO = 5;

  private static final double MIN_SLOW_SECONDS = 0.005;

  /** A majority hides the syncs of one node. */
  private static final double MIN_SLOW_SYNC_SECONDS = 0.05;

  private static final int WINDOW_SAMPLE_COUNT = 5;

  /** The slow samples of a window that degrade a healthy node. A single pause does not. */
  private static final int DETECTION_SAMPLE_COUNT = 4;

  /** The same for a degraded node. It exceeds the time in which leaders move. */
  private static final int CONFIRMATION_SAMPLE_COUNT = 3;

  private static final double WEIGHT_STEP = 0.25;

  /** The fast samples before an increase. Each increase that had to be undone doubles them. */
  private static final int MIN_BACKOFF_SAMPLE_COUNT = 5;

  private static final int MAX_BACKOFF_SAMPLE_COUNT = 160;

  /** Shedding load delays the peers, so no more of a site may be degraded by its CPUs. */
  private static final double MAX_DEGRADED_SHARE = 0.4;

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
   * @param delaySeconds the mean delays of that period, for every resource
   * @param peers the other nodes to compare with; without any, the node counts as fast
   */
  void addSample(Map<Resource, Double> delaySeconds, List<NodeHealth> peers) {
    appendToWindow(samples, delaySeconds);
    Resource slowResource = findSlowResource(delaySeconds, peers);
    appendToWindow(verdicts, slowResource != null);
    fastSampleCount = slowResource == null ? fastSampleCount + 1 : 0;
    double weight = health.leaderWeight();
    Resource cause = health.slowResource();
    if (slowResource != null && isDecreaseDue(slowResource, peers)) {
      weight = decreaseWeight(slowResource);
      cause = slowResource;
    } else if (health.isDegraded() && fastSampleCount >= backoffSampleCount) {
      weight += WEIGHT_STEP;
      recentlyIncreased = true;
    } else if (fastSampleCount > MAX_BACKOFF_SAMPLE_COUNT) {
      backoffSampleCount = MIN_BACKOFF_SAMPLE_COUNT;
      recentlyIncreased = false;
    }
    if (weight != health.leaderWeight()) {
      verdicts.clear();
      fastSampleCount = 0;
    }
    health = new NodeHealth(weight, weight < 1 ? cause : null, computeMeanDelays());
  }

  private boolean isDecreaseDue(Resource slowResource, List<NodeHealth> peers) {
    long slowCount = verdicts.stream().filter(slow -> slow).count();
    if (health.isDegraded()) {
      return health.leaderWeight() > 0 && slowCount >= CONFIRMATION_SAMPLE_COUNT;
    }
    long degradedCount = peers.stream().filter(NodeHealth::isDegraded).count();
    return slowCount >= DETECTION_SAMPLE_COUNT
        && (slowResource != Resource.CPU
            || degradedCount + 1 <= Math.max(1, MAX_DEGRADED_SHARE * (peers.size() + 1)));
  }

  /** Less load can end a wait for the CPUs, but hardly one for a disk or a network. */
  private double decreaseWeight(Resource slowResource) {
    double step = 2 * WEIGHT_STEP;
    if (recentlyIncreased) {
      recentlyIncreased = false;
      backoffSampleCount = Math.min(2 * backoffSampleCount, MAX_BACKOFF_SAMPLE_COUNT);
      step = WEIGHT_STEP;
    }
    return slowResource == Resource.CPU ? Math.max(0, health.leaderWeight() - step) : 0;
  }

  private static @Nullable Resource findSlowResource(
      Map<Resource, Double> delaySeconds, List<NodeHealth> peers) {
    if (peers.isEmpty()) {
      return null;
    }
    for (Resource resource : Resource.values()) {
      double[] peerSeconds =
          peers.stream().mapToDouble(peer -> getBaseline(peer, resource)).sorted().toArray();
      double minSeconds = resource == Resource.DISK_SYNC ? MIN_SLOW_SYNC_SECONDS : MIN_SLOW_SECONDS;
      if (Objects.requireNonNull(delaySeconds.get(resource))
          > Math.max(minSeconds, SLOW_RATIO * peerSeconds[peerSeconds.length / 2])) {
        return resource;
      }
    }
    return null;
  }

  /** A round trip includes the time for which the peer does not run. */
  private static double getBaseline(NodeHealth peer, Resource resource) {
    return Math.max(
        peer.getDelaySeconds(resource),
        resource == Resource.NETWORK ? peer.getDelaySeconds(Resource.CPU) : 0);
  }

  private Map<Resource, Double> computeMeanDelays() {
    Map<Resource, Double> means = new EnumMap<>(Resource.class);
    for (Map<Resource, Double> sample : samples) {
      sample.forEach(
          (resource, seconds) -> means.merge(resource, seconds / samples.size(), Double::sum));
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
