package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.keyspace.Topology;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A simulated site in three zones whose nodes slow down with the partitions that they lead, so that
 * each move of a leader changes what the nodes measure next. The costs are those of machines with 8
 * cores and more data than memory (journal/decisions/leader-placement.md).
 */
final class LoadedSite {
  private static final Pattern MEMBER_NAME = Pattern.compile("\nname = \"a-(\\d+)\"");
  private static final int STEPS_PER_SECOND = 2;
  private static final Duration STEP_DURATION = Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND);
  private static final int READS_PER_PARTITION_SECOND = 2000;
  private static final double CORE_COUNT = 8;
  private static final double USABLE_CORE_COUNT = 7;
  private static final double FOLLOWER_CORES = 2.2;
  private static final double LEADER_CORES = 0.32;
  private static final double COLD_COST_FACTOR = 1.6;
  private static final int COLD_SECONDS = 40;
  private static final double MAX_BACKLOG_SECONDS = 2;

  /** Without a buffer, checkpoints take a third of the simulation's CPU time. */
  private static final long WRITE_BUFFER_BYTES = 64 << 20;

  /** A node with this queueing delay counts as saturated, and its read p99 exceeds 200 ms. */
  private static final double SATURATED_DELAY_SECONDS = 0.05;

  final CoreDeployment deployment;

  /** By node. */
  final double[] stolenCores;

  /** By node, whether it has an apply backlog whatever its load. */
  final boolean[] backlogged;

  /** Multiplies all work, as a catch-up does. */
  double costFactor = 1;

  /** Multiplies a leader's work, as its repairs in a catch-up do. */
  double leaderCostFactor = 1;

  /** By node, multiplies its work, as a slower processor does. */
  final double[] nodeCostFactors;

  /** Whether clients share one window, so that a node with a full backlog throttles all nodes. */
  boolean sharedWindow;

  /** The relative standard deviation of a node's work in 2 s. That of its delay is tenfold. */
  double noise;

  /** False models nodes without procfs, or a site whose upgrade is not finalized. */
  boolean cpuLoadReported = true;

  /** Whether work of a low priority takes all idle CPU time, which delays no request. */
  boolean backgroundWork;

  private final List<Key> keys;
  private final int[] leaders;
  private final int[] coldEndSteps;
  private final double[] backlogSeconds;
  private final double[] noiseFactors;
  private final Random random = new Random(1);
  private int stepCount;
  private int moveCount;
  private int maxLeaderCount;
  private long sampleCount;
  private long saturatedSampleCount;
  private double unservedSampleCount;
  private int measuredStepCount;
  private int throttledStepCount;

  LoadedSite(int nodeCount, int partitionCount) {
    deployment =
        new CoreDeployment(
            1,
            List.of("a"),
            nodeCount,
            partitionCount,
            text ->
                MEMBER_NAME
                    .matcher(text)
                    .replaceAll(
                        name -> "$0\nzone = \"z" + Integer.parseInt(name.group(1)) % 3 + '"'),
            _ -> {},
            WRITE_BUFFER_BYTES);
    deployment.waitUntilReady();
    deployment.simulator.runFor(Duration.ofSeconds(5));
    keys =
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> ReadBatch.findTag(Slots.getFirstSlot(partition, partitionCount)))
            .map(tag -> new Key(tag.getBytes(UTF_8)))
            .toList();
    stolenCores = new double[nodeCount];
    nodeCostFactors = new double[nodeCount];
    Arrays.fill(nodeCostFactors, 1);
    noiseFactors = nodeCostFactors.clone();
    backlogged = new boolean[nodeCount];
    backlogSeconds = new double[nodeCount];
    leaders = new int[partitionCount];
    coldEndSteps = new int[partitionCount];
    updateLeaders();
    Arrays.fill(coldEndSteps, 0);
    runLoad(10);
    resetStatistics();
  }

  static String getName(int nodeId) {
    return "a-" + (nodeId + 1);
  }

  void resetStatistics() {
    moveCount = 0;
    maxLeaderCount = 0;
    sampleCount = 0;
    saturatedSampleCount = 0;
    unservedSampleCount = 0;
    measuredStepCount = 0;
    throttledStepCount = 0;
  }

  int getMoveCount() {
    return moveCount;
  }

  int getMaxLeaderCount() {
    return maxLeaderCount;
  }

  /** Returns the share of the requests that went to a saturated node. */
  double getSaturatedShare() {
    return (double) saturatedSampleCount / sampleCount;
  }

  /** Returns the share of the offered requests that exceeded the capacity or were not sent. */
  double getUnservedShare() {
    return unservedSampleCount / sampleCount;
  }

  /** Returns the share of the time in which no leader had a full backlog. */
  double getOnScheduleShare() {
    return 1 - (double) throttledStepCount / measuredStepCount;
  }

  List<Integer> listLeaderCounts() {
    int[] counts = new int[stolenCores.length];
    Arrays.stream(leaders).forEach(nodeId -> counts[nodeId]++);
    return Arrays.stream(counts).boxed().toList();
  }

  void runLoad(int seconds) {
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      if (stepCount % (2 * STEPS_PER_SECOND) == 0) {
        Arrays.setAll(noiseFactors, _ -> Math.exp(noise * random.nextGaussian()));
      }
      double maxUtilization = 1;
      for (int nodeId : leaders) {
        if (backlogSeconds[nodeId] == MAX_BACKLOG_SECONDS) {
          maxUtilization = Math.max(maxUtilization, computeUtilization(nodeId));
        }
      }
      measuredStepCount++;
      throttledStepCount += maxUtilization > 1 ? 1 : 0;
      for (int nodeId = 0; nodeId < stolenCores.length; nodeId++) {
        CoreDeployment.Host host = deployment.hosts.get(getName(nodeId));
        if (!host.process.isCrashed()) {
          loadNode(nodeId, host, sharedWindow ? 1 / maxUtilization : 1);
        }
      }
      // Reads without tasks add no request rate, but their number marks the site as loaded.
      deployment
          .getCore("a-1")
          .submitReads(
              keys.size() - 1, false, Collections.nCopies(2600, new ReadBatch(keys.getLast(), 0)));
      deployment.simulator.runFor(STEP_DURATION);
      stepCount++;
      updateLeaders();
    }
  }

  /** Returns the utilization that the offered load would cause. */
  private double computeUtilization(int nodeId) {
    double demandCores = FOLLOWER_CORES;
    for (int partition = 0; partition < leaders.length; partition++) {
      if (leaders[partition] == nodeId) {
        boolean cold = stepCount < coldEndSteps[partition];
        demandCores += leaderCostFactor * LEADER_CORES * (cold ? COLD_COST_FACTOR : 1);
      }
    }
    return costFactor
        * nodeCostFactors[nodeId]
        * noiseFactors[nodeId]
        * demandCores
        / (USABLE_CORE_COUNT - stolenCores[nodeId]);
  }

  /** The clients send {@code sentShare} of the offered load. */
  private void loadNode(int nodeId, CoreDeployment.Host host, double sentShare) {
    int[] partitions =
        IntStream.range(0, leaders.length).filter(index -> leaders[index] == nodeId).toArray();
    double utilization = sentShare * computeUtilization(nodeId);
    backlogSeconds[nodeId] =
        Math.clamp(
            backlogSeconds[nodeId] + (utilization - 1 + 1e-9) / STEPS_PER_SECOND,
            0,
            MAX_BACKLOG_SECONDS);
    // 5 ms at a utilization of 0.6, 20 ms at 0.9, and 50 ms at 1.
    double delaySeconds = 0.002 / Math.max(0.04, 1 - utilization) + 0.04 * backlogSeconds[nodeId];
    delaySeconds *= Math.exp(10 * noise * random.nextGaussian());
    host.engine.setFileBytes(10L << 30);
    host.stealShare = stolenCores[nodeId] / CORE_COUNT;
    double usedCores = Math.min(1, utilization) * (USABLE_CORE_COUNT - stolenCores[nodeId]);
    double cpuLoad = backgroundWork ? 1 : (usedCores + stolenCores[nodeId]) / CORE_COUNT;
    host.cpuLoad = cpuLoadReported ? cpuLoad : 0;
    // The control plane treats a warm-up under load like the replay of a backlog.
    host.core.setWarmingUp(
        backlogged[nodeId] || (backlogSeconds[nodeId] > 1 && (stepCount + 3 * nodeId) % 10 < 7));
    // A stall of d in each period T delays tasks by d * d / 2T on average.
    var stall = Duration.ofNanos((long) (1e9 * Math.sqrt(2 * delaySeconds / STEPS_PER_SECOND)));
    host.partitionSchedulers.forEach(scheduler -> host.process.stallScheduler(scheduler, stall));
    // Clients wait for an overloaded node, so its request rates fall.
    int readCount =
        (int) (sentShare * READS_PER_PARTITION_SECOND / Math.max(1, utilization * utilization));
    for (int partition : partitions) {
      host.core.submitReads(
          partition,
          false,
          List.of(new ReadBatch(keys.get(partition), readCount / STEPS_PER_SECOND)));
    }
    maxLeaderCount = Math.max(maxLeaderCount, partitions.length);
    sampleCount += partitions.length;
    unservedSampleCount += partitions.length * (1 - sentShare / Math.max(1, utilization));
    saturatedSampleCount += delaySeconds >= SATURATED_DELAY_SECONDS ? partitions.length : 0;
  }

  private void updateLeaders() {
    List<Topology.Partition> partitions = deployment.getCore("a-1").getTopology().partitions();
    for (int partition = 0; partition < leaders.length; partition++) {
      Topology.Node leader = partitions.get(partition).leader();
      if (leader != null && leader.nodeId() != leaders[partition]) {
        leaders[partition] = leader.nodeId();
        coldEndSteps[partition] = stepCount + COLD_SECONDS * STEPS_PER_SECOND;
        moveCount++;
      }
    }
  }

  @Override
  public String toString() {
    return ("moveCount=%d maxLeaderCount=%d onScheduleShare=%.3f saturatedShare=%.3f"
            + " unservedShare=%.3f leaderCounts=%s")
        .formatted(
            moveCount,
            maxLeaderCount,
            getOnScheduleShare(),
            getSaturatedShare(),
            getUnservedShare(),
            listLeaderCounts());
  }
}
