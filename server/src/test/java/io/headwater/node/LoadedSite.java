package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.keyspace.Topology;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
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

  private final List<Key> keys;
  private final int[] leaders;
  private final int[] coldEndSteps;
  private final double[] backlogSeconds;
  private int stepCount;
  private int moveCount;
  private int maxLeaderCount;
  private long sampleCount;
  private long saturatedSampleCount;
  private double unservedSampleCount;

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

  List<Integer> listLeaderCounts() {
    int[] counts = new int[stolenCores.length];
    Arrays.stream(leaders).forEach(nodeId -> counts[nodeId]++);
    return Arrays.stream(counts).boxed().toList();
  }

  void runLoad(int seconds) {
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      for (int nodeId = 0; nodeId < stolenCores.length; nodeId++) {
        CoreDeployment.Host host = deployment.hosts.get(getName(nodeId));
        if (!host.process.isCrashed()) {
          loadNode(nodeId, host);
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

  private void loadNode(int nodeId, CoreDeployment.Host host) {
    List<Integer> partitions = new ArrayList<>();
    double demandCores = FOLLOWER_CORES;
    for (int partition = 0; partition < leaders.length; partition++) {
      if (leaders[partition] == nodeId) {
        partitions.add(partition);
        demandCores += LEADER_CORES * (stepCount < coldEndSteps[partition] ? COLD_COST_FACTOR : 1);
      }
    }
    double utilization = costFactor * demandCores / (USABLE_CORE_COUNT - stolenCores[nodeId]);
    backlogSeconds[nodeId] =
        Math.clamp(backlogSeconds[nodeId] + (utilization - 1) / STEPS_PER_SECOND, 0, 2);
    // 5 ms at a utilization of 0.6, 20 ms at 0.9, and 50 ms at 1.
    double delaySeconds = 0.002 / Math.max(0.04, 1 - utilization) + 0.04 * backlogSeconds[nodeId];
    host.engine.setFileBytes(10L << 30);
    host.stealShare = stolenCores[nodeId] / CORE_COUNT;
    // The control plane treats a warm-up under load like the replay of a backlog.
    host.core.setWarmingUp(
        backlogged[nodeId] || (backlogSeconds[nodeId] > 1 && (stepCount + 3 * nodeId) % 10 < 7));
    // A stall of d in each period T delays tasks by d * d / 2T on average.
    var stall = Duration.ofNanos((long) (1e9 * Math.sqrt(2 * delaySeconds / STEPS_PER_SECOND)));
    host.partitionSchedulers.forEach(scheduler -> host.process.stallScheduler(scheduler, stall));
    // Clients wait for an overloaded node, so its request rates fall.
    int readCount = (int) (READS_PER_PARTITION_SECOND / Math.max(1, utilization * utilization));
    for (int partition : partitions) {
      host.core.submitReads(
          partition,
          false,
          List.of(new ReadBatch(keys.get(partition), readCount / STEPS_PER_SECOND)));
    }
    maxLeaderCount = Math.max(maxLeaderCount, partitions.size());
    sampleCount += partitions.size();
    unservedSampleCount += partitions.size() * Math.max(0, 1 - 1 / utilization);
    saturatedSampleCount += delaySeconds >= SATURATED_DELAY_SECONDS ? partitions.size() : 0;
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
    return "moveCount=%d maxLeaderCount=%d saturatedShare=%.3f unservedShare=%.3f leaderCounts=%s"
        .formatted(
            moveCount,
            maxLeaderCount,
            getSaturatedShare(),
            unservedSampleCount / sampleCount,
            listLeaderCounts());
  }
}
