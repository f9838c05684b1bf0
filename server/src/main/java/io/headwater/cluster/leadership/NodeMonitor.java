package io.headwater.cluster.leadership;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.Resource;
import io.headwater.cluster.rpc.ControlMessage.Measurements;
import io.headwater.cluster.rpc.ControlMessage.Probe;
import io.headwater.raft.RaftGroup;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the local node's health, and the load of the partitions that it leads. */
public final class NodeMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMonitor.class);

  /** Above this multiple of an equal share of the requests, the load explains delays. */
  private static final double MAX_FAIR_LOAD_RATIO = 1.15;

  /** The time in which a new leader's cache fills, if moves are costly. */
  private static final Duration WARM_UP_PERIOD = Duration.ofSeconds(60);

  /** Cold caches explain no delay that lasts longer, however often the node gets new leaders. */
  private static final Duration MAX_COLD_DELAY_DURATION = Duration.ofSeconds(90);

  /** Twice the two waits of a round trip, because both figures are noisy. */
  private static final int LOCAL_WAIT_FACTOR = 4;

  private record RequestCount(long term, long count) {}

  private final ControlContext context;
  private final LeaderDirectory directory;
  private final LocalNode node;
  private final RoundTripMeter roundTrips;
  private final SlowNodeDetector detector = new SlowNodeDetector();
  private Map<Integer, RequestCount> lastRequestCounts = Map.of();
  private Measurements measurements = Measurements.NONE;
  private long lastSampleNanos;
  private long warmUpEndNanos;
  private boolean movesCostly;

  public NodeMonitor(ControlContext context, LeaderDirectory directory, LocalNode node) {
    this.context = context;
    this.directory = directory;
    this.node = node;
    roundTrips = new RoundTripMeter(context);
    lastSampleNanos = context.clock().getNanoTime();
    warmUpEndNanos = lastSampleNanos;
  }

  Measurements getMeasurements() {
    return measurements;
  }

  /**
   * Returns whether there is load and the data exceeds the memory, so a new leader reads the disk.
   */
  boolean areMovesCostly() {
    return movesCostly;
  }

  /** Call this on the consensus scheduler, so that a round trip includes no other queue. */
  public void handleProbe(int senderNodeId, Probe probe) {
    roundTrips.handleProbe(senderNodeId, probe);
  }

  /**
   * A {@code starting} node, which replays its log or warms up, gets no verdict unless it leads or
   * is degraded: an overloaded node replays its log too.
   */
  public void handleTick(boolean starting) {
    roundTrips.sendProbe(directory.listReachableNodes());
    long elapsedNanos = context.clock().getNanoTime() - lastSampleNanos;
    if (elapsedNanos < SlowNodeDetector.SAMPLE_PERIOD.toNanos()) {
      return;
    }
    lastSampleNanos += elapsedNanos;
    SortedMap<Integer, Integer> requestRates = sampleRequestRates(elapsedNanos / 1e9);
    LocalNode.Delays delays = node.pollDelays();
    // Averages over about the same 10 s as the delays.
    double cpuLoad = measurements.cpuLoad() + (delays.cpuLoad() - measurements.cpuLoad()) / 3;
    measurements = new Measurements(measurements.health(), requestRates, cpuLoad);
    detector.addSample(
        Map.of(
            Resource.CPU_STEAL, delays.stealShare(),
            Resource.COMPACTION, node.getStoreStatus().compactionPressure(),
            Resource.DISK_READ,
                Math.max(0, delays.diskReadNanos() - delays.schedulingNanos()) / 1e9,
            Resource.CPU, delays.schedulingNanos() / 1e9,
            Resource.TASK_QUEUE, delays.queueingNanos() / 1e9,
            Resource.DISK_SYNC, delays.logSyncNanos() / 1e9,
            Resource.NETWORK, computeNetworkNanos(delays) / 1e9),
        assessConditions(starting));
    logChange(detector.getHealth());
    measurements = new Measurements(detector.getHealth(), requestRates, cpuLoad);
  }

  /** Returns the nodes that could take this one's leaders, and so have a similar load. */
  private List<Integer> listPeers() {
    return node.getReplicas().values().stream()
        .flatMap(replica -> replica.getRaftGroup().getStatus().membership().voters().stream())
        .filter(nodeId -> nodeId != context.getLocalNodeId())
        .distinct()
        .toList();
  }

  /** A probe and its reply also wait for the local threads, which is no fault of the network. */
  private long computeNetworkNanos(LocalNode.Delays delays) {
    // With one peer either end may be the slow one, unless this node is already known to be.
    int minPeerCount = detector.getHealth().slowResource() == Resource.NETWORK ? 1 : 2;
    long roundTripNanos = roundTrips.pollMajorityRoundTripNanos(minPeerCount);
    return Math.max(0, roundTripNanos - LOCAL_WAIT_FACTOR * delays.queueingNanos());
  }

  private SlowNodeDetector.Conditions assessConditions(boolean starting) {
    List<Measurements> peers =
        listPeers().stream()
            .filter(directory::isReachable)
            .map(directory::getMeasurements)
            .toList();
    long localRate = measurements.sumRequestRates();
    long totalRate = localRate + peers.stream().mapToLong(Measurements::sumRequestRates).sum();
    double fairRate = totalRate / (peers.size() + 1.0);
    // The rate of a site that is overloaded can fall for a moment.
    movesCostly =
        totalRate >= LeaderBalancer.MIN_BALANCED_REQUEST_RATE / (movesCostly ? 4 : 1)
            && node.getStoreStatus().fileBytes() > context.config().node().memoryBytes();
    int leaderCount = lastRequestCounts.size();
    boolean excessLeaders =
        totalRate >= LeaderBalancer.MIN_BALANCED_REQUEST_RATE
            && leaderCount - 1 >= computeEvenLeaderCount();
    boolean busy =
        localRate
                > Math.max(LeaderBalancer.MIN_BALANCED_REQUEST_RATE, MAX_FAIR_LOAD_RATIO * fairRate)
            || (excessLeaders && localRate > fairRate)
            || (movesCostly
                && !context.hasPassed(warmUpEndNanos)
                && detector.getSlowDuration().compareTo(MAX_COLD_DELAY_DURATION) < 0);
    boolean exempt = starting && leaderCount == 0 && !detector.getHealth().isDegraded();
    return new SlowNodeDetector.Conditions(
        peers.stream()
            .map(Measurements::health)
            .filter(peer -> !exempt && !peer.delays().isEmpty())
            .toList(),
        excessLeaders,
        busy,
        movesCostly);
  }

  private double computeEvenLeaderCount() {
    return node.getReplicas().values().stream()
        .map(replica -> replica.getRaftGroup().getStatus().membership().voters())
        .mapToDouble(
            voters -> 1.0 / Math.max(1, voters.stream().filter(directory::isReachable).count()))
        .sum();
  }

  /** Omits the partitions that this node has not led for the whole period. */
  private SortedMap<Integer, Integer> sampleRequestRates(double elapsedSeconds) {
    SortedMap<Integer, Integer> rates = new TreeMap<>();
    Map<Integer, RequestCount> counts = new HashMap<>();
    node.getReplicas()
        .forEach(
            (partition, replica) -> {
              RaftGroup.Status status = replica.getRaftGroup().getStatus();
              if (status.leaderNodeId() == context.getLocalNodeId()) {
                long count = node.getLeaderRequestCount(partition);
                counts.put(partition, new RequestCount(status.term(), count));
                RequestCount last = lastRequestCounts.get(partition);
                if (last != null && last.term() == status.term()) {
                  rates.put(partition, (int) ((count - last.count()) / elapsedSeconds));
                } else {
                  warmUpEndNanos = context.computeDeadline(WARM_UP_PERIOD);
                }
              }
            });
    lastRequestCounts = counts;
    return rates;
  }

  private void logChange(NodeHealth health) {
    double previousWeight = measurements.health().leaderWeight();
    Resource cause = health.slowResource();
    if (health.leaderWeight() < previousWeight && cause != null) {
      LOGGER.warn(
          "this node is degraded: its {} delay of {} is far above its peers'; leader_weight={}",
          cause.getLabel(),
          Math.round(1000 * health.getDelay(cause)) / 1000.0,
          health.leaderWeight());
    } else if (health.leaderWeight() > previousWeight) {
      LOGGER.info("this node is as fast as its peers; leader_weight={}", health.leaderWeight());
    }
  }
}
