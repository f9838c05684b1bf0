package io.headwater.cluster.leadership;

import io.headwater.cluster.rpc.ControlMessage.Measurements;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * One node's recent utilization, divided by its work at that time. That cost does not change when a
 * leader moves, so it predicts the effect of a move, which the node measures only seconds later
 * (journal/decisions/leader-utilization.md).
 */
final class UtilizationHistory {
  /** The work of each replica of a partition, as a share of the further work of its leader. */
  private static final double FOLLOWER_SHARE = 0.2;

  /** A burst of steal time, and the 10 s that a reported delay averages, are shorter. */
  private static final int RECENT_SAMPLE_COUNT = 13;

  /** The samples that show saturation if a move is cheap. */
  private static final int CHEAP_MOVE_SAMPLE_COUNT = 4;

  /** A leader returns only after this many samples with spare capacity. */
  private static final int PEAK_SAMPLE_COUNT = 25;

  private static final int MAX_SAMPLE_COUNT = 300;

  /** The time of a task in a model of one queue. Recorded nodes with idle CPUs had 2 to 6 ms. */
  private static final double SERVICE_SECONDS = 0.004;

  /** A backlog of this length adds 1, so that a delay of 40 ms is saturation. */
  private static final double BACKLOG_SECONDS = 0.4;

  /** Longer queues show only how long an overload has lasted, so overloaded nodes are equal. */
  private static final double MAX_UTILIZATION = 1.15;

  /** Recorded nodes saturated with less than one of eight CPUs idle. */
  private static final double SATURATED_CPU_LOAD = 0.9;

  /** Background work can fill the CPUs and still yield to requests, so only queues show more. */
  private static final double MAX_CPU_UTILIZATION = 0.8;

  private record Sample(double queueCost, double cost, boolean startsSaturation) {}

  /** The newest first. */
  private final Deque<Sample> samples = new ArrayDeque<>();

  private boolean saturated;
  private boolean everSaturated;
  private boolean cpuMeasured;

  /**
   * Call this once per {@link SlowNodeDetector#SAMPLE_PERIOD}.
   *
   * @param leaderShare the share that the node leads of the load of its replicas
   */
  void addSample(Measurements measurements, double leaderShare) {
    double delay = NodeCapacity.getQueueingSeconds(measurements.health());
    double queueUtilization =
        Math.min(MAX_UTILIZATION, delay / (delay + SERVICE_SECONDS) + delay / BACKLOG_SECONDS);
    double cpuUtilization =
        Math.min(MAX_CPU_UTILIZATION, measurements.cpuLoad() / SATURATED_CPU_LOAD);
    boolean wasSaturated = saturated;
    saturated = queueUtilization > (saturated ? Utilization.SPARE : Utilization.SATURATED);
    everSaturated |= saturated;
    double work = FOLLOWER_SHARE + leaderShare;
    samples.addFirst(
        new Sample(
            queueUtilization / work,
            Math.max(queueUtilization, cpuUtilization) / work,
            saturated && !wasSaturated));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeLast();
    }
    cpuMeasured = measurements.cpuLoad() >= 0.01;
  }

  /** {@code replicaLoad} is the load of all partitions that the node stores. */
  Utilization estimateUtilization(double replicaLoad, boolean costlyMoves) {
    return new Utilization(
        FOLLOWER_SHARE * replicaLoad,
        findMinCost(costlyMoves ? RECENT_SAMPLE_COUNT : CHEAP_MOVE_SAMPLE_COUNT) / replicaLoad,
        findMaxCost(RECENT_SAMPLE_COUNT) / replicaLoad,
        findMaxCost(PEAK_SAMPLE_COUNT + 2 * computeRecurrenceSampleCount()) / replicaLoad,
        everSaturated,
        cpuMeasured);
  }

  /**
   * Returns the time from the second to the last saturation. Those that have recurred for some time
   * will probably go on, but two can have different causes.
   */
  private int computeRecurrenceSampleCount() {
    List<Boolean> starts = samples.stream().map(Sample::startsSaturation).toList();
    List<Boolean> recurrences = starts.subList(0, Math.max(0, starts.lastIndexOf(true)));
    return recurrences.lastIndexOf(true) - recurrences.indexOf(true);
  }

  private double findMinCost(int sampleCount) {
    return samples.size() < sampleCount
        ? 0
        : samples.stream().limit(sampleCount).mapToDouble(Sample::queueCost).min().orElseThrow();
  }

  private double findMaxCost(int sampleCount) {
    return samples.stream().limit(sampleCount).mapToDouble(Sample::cost).max().orElse(0);
  }
}
