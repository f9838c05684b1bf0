package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.headwater.cluster.model.HotKey;
import io.headwater.cluster.model.Resource;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.keyspace.Topology;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadBalanceTest {
  private static final int MEMBER_COUNT = 5;
  private static final int PARTITION_COUNT = 30;
  private static final int BATCHES_PER_SECOND = 4;

  private static final List<Key> KEYS =
      IntStream.range(0, PARTITION_COUNT)
          .mapToObj(index -> new Key(findKey(index).getBytes(UTF_8)))
          .toList();

  private CoreDeployment deployment;

  @Test
  void skewedLoadIsBalancedOnceAndLeadersReturnAfterIt() {
    startSite(MEMBER_COUNT, PARTITION_COUNT);
    List<Integer> defaultLeaders = listLeaders();
    IntUnaryOperator rates = partition -> 4000 / (partition + 2);
    assertThat(computeImbalance(rates)).isGreaterThan(2.5);

    runLoad(rates, 30);
    assertThat(computeImbalance(rates)).isLessThanOrEqualTo(1.2);
    List<Integer> balancedLeaders = listLeaders();
    runLoad(rates, 30);
    assertThat(listLeaders()).isEqualTo(balancedLeaders);

    deployment.simulator.runFor(Duration.ofSeconds(30));
    assertThat(listLeaders()).isEqualTo(defaultLeaders);
  }

  @Test
  void extraLeadersWithFewRequestsDoNotExcuseASlowDisk() {
    startSite(3, PARTITION_COUNT);
    IntUnaryOperator rates = partition -> partition == 0 ? 2500 : 30;
    runLoad(rates, 40);
    List<Integer> leaders = listLeaders();
    int nodeId = Collections.max(leaders, comparingInt(id -> Collections.frequency(leaders, id)));
    assertThat(Collections.frequency(leaders, nodeId)).isGreaterThan(PARTITION_COUNT / 3);
    CoreDeployment.Host host = deployment.hosts.get(LoadedSite.getName(nodeId));

    host.process.probeSlowDisk(host.diskReadDelays, Duration.ofMillis(30), Duration.ofHours(1));
    runLoad(rates, 20);

    assertThat(deployment.getStatus("a-1").nodes().get(nodeId).health().slowResource())
        .isEqualTo(Resource.DISK_READ);
  }

  @Test
  void repeatedElectionsDoNotExcuseASlowDiskForEver() {
    startSite(3, PARTITION_COUNT);
    deployment.hosts.values().forEach(host -> host.engine.setFileBytes(10L << 30));
    runLoad(_ -> 100, 10);
    CoreDeployment.Host host = deployment.hosts.get("a-2");
    host.process.probeSlowDisk(host.diskReadDelays, Duration.ofMillis(30), Duration.ofHours(1));
    Set<Resource> causes = new HashSet<>();

    for (int round = 0; round < 9; round++) {
      int partition = listLeaders().indexOf(1);
      if (partition >= 0) {
        host.core.findPartition(partition).transferLeadership(0);
      }
      runLoad(_ -> 100, 20);
      causes.add(deployment.getStatus("a-1").nodes().get(1).health().slowResource());
    }

    assertThat(causes).contains(Resource.DISK_READ);
  }

  @Test
  void lightLoadOrShortBurstMovesNoLeader() {
    startSite(MEMBER_COUNT, PARTITION_COUNT);
    List<Topology.Partition> partitions = deployment.getCore("a-1").getTopology().partitions();

    runLoad(partition -> 400 / (partition + 2), 20);
    runLoad(partition -> 4000 / (partition + 2), 3);
    deployment.simulator.runFor(Duration.ofSeconds(15));

    assertThat(deployment.getCore("a-1").getTopology().partitions()).isEqualTo(partitions);
  }

  /**
   * Steal time wanders between the nodes, and saturates one that has at least {@code
   * saturatingLeaderCount} leaders. A new leader reads the disk three times as often for 40 s, and
   * a disk is slow above 1.4 times the usual load, as on machines whose data exceeds the memory.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void wanderingStealTimeAndColdCachesCauseFewMoves(int saturatingLeaderCount) {
    startSite(MEMBER_COUNT, PARTITION_COUNT);
    List<CoreDeployment.Host> hosts = List.copyOf(deployment.hosts.values());
    hosts.forEach(host -> host.engine.setFileBytes(10L << 30));
    var random = new Random(1);
    List<Integer> leaders = listLeaders();
    int[] coldEndSeconds = new int[PARTITION_COUNT];
    int[] stealEndSeconds = new int[MEMBER_COUNT];
    int moveCount = 0;
    int maxLeaderCount = 0;
    Set<Resource> causes = new TreeSet<>();

    for (int second = 0; second < 600; second += 2) {
      if (second % 20 == 0) {
        stealEndSeconds[random.nextInt(3)] = second + (second % 100 == 0 ? 90 : 12);
      }
      double[] diskLoads = new double[MEMBER_COUNT];
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        diskLoads[leaders.get(partition)] += (second < coldEndSeconds[partition] ? 3 : 1) / 6.0;
      }
      for (int nodeId = 0; nodeId < MEMBER_COUNT; nodeId++) {
        CoreDeployment.Host host = hosts.get(nodeId);
        host.stealShare = second < stealEndSeconds[nodeId] ? 0.45 : 0.05;
        if (second < stealEndSeconds[nodeId]
            && Collections.frequency(leaders, nodeId) >= saturatingLeaderCount) {
          host.partitionSchedulers.forEach(
              scheduler -> host.process.stallScheduler(scheduler, Duration.ofMillis(500)));
        }
        if (diskLoads[nodeId] > 1.4) {
          host.process.probeSlowDisk(
              host.diskReadDelays, Duration.ofMillis(25), Duration.ofMillis(1900));
        }
        maxLeaderCount = Math.max(maxLeaderCount, Collections.frequency(leaders, nodeId));
      }
      runLoad(_ -> 400, 2);
      List<Topology.Partition> partitions = deployment.getCore("a-1").getTopology().partitions();
      leaders = new ArrayList<>(leaders);
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        Topology.Node leader = partitions.get(partition).leader();
        if (leader != null && leaders.set(partition, leader.nodeId()) != leader.nodeId()) {
          moveCount++;
          coldEndSeconds[partition] = second + 40;
        }
      }
      deployment.getStatus("a-1").nodes().stream()
          .map(node -> node.health().slowResource())
          .filter(Objects::nonNull)
          .forEach(causes::add);
    }

    System.out.printf("moves=%d maxLeaders=%d causes=%s%n", moveCount, maxLeaderCount, causes);
    assertThat(causes).containsExactly(Resource.CPU_STEAL);
    assertThat(maxLeaderCount).isLessThanOrEqualTo(8);
    assertThat(moveCount).isBetween(1, 20);
  }

  @Test
  void survivorsLeadEqualShares() {
    startSite(MEMBER_COUNT, PARTITION_COUNT);

    List.of("a-2", "a-3").forEach(deployment::crashNode);
    deployment.simulator.runFor(Duration.ofSeconds(20));

    assertThat(deployment.getStatus("a-1").nodes())
        .filteredOn(SiteStatus.Node::reachable)
        .allMatch(node -> node.report().leaderCount() <= 11);
  }

  @Test
  void hotKeysOfAllNodesAreCombinedAndExpire() {
    startSite(MEMBER_COUNT, PARTITION_COUNT);

    runLoad(partition -> partition == 3 ? 400 : partition == 29 ? 200 : 4, 12);

    List<HotKey> keys = listHotKeys();
    assertThat(keys.subList(0, 2)).extracting(HotKey::key).containsExactly(findKey(3), findKey(29));
    assertThat(keys.getFirst().requestsPerSecond()).isCloseTo(400, withinPercentage(10));
    deployment.simulator.runFor(Duration.ofSeconds(12));
    assertThat(listHotKeys()).isEmpty();
  }

  /** The share of 2% is sampled about 160 times, so 50% is six standard errors. */
  @Test
  void hotKeyIsFoundAmongAMillionOthers() {
    var simulator = new Simulator(1);
    var sampler = new HotKeySampler(new SimulatedProcess(simulator, "a-1").getClock());
    Key hotKey = new Key(("hot:" + "x".repeat(1000)).getBytes(UTF_8));

    for (int index = 0; index < 1_000_000; index++) {
      Key key = index % 50 == 0 ? hotKey : new Key(("key:" + index).getBytes(UTF_8));
      sampler.recordOperation(new ReadBatch(key, 1));
    }
    simulator.runFor(Duration.ofSeconds(4));

    HotKey busiest = sampler.listHotKeys(1).getFirst();
    assertThat(busiest.key()).startsWith("hot:x").hasSize(HotKeySampler.MAX_KEY_BYTES);
    assertThat(busiest.requestsPerSecond()).isCloseTo(5000, withinPercentage(50));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 128, 256})
  void keysOfSlotsAreCounted(int partitionCount) {
    startSite(1, partitionCount);
    IntStream.range(0, 5).forEach(index -> deployment.writeKey("a-1", "{a}" + index));
    deployment.deleteKey("a-1", "{a}0");
    int slot = Slots.computeSlot("a".getBytes(UTF_8));
    String neighbor = ReadBatch.findTag(slot ^ Key.SLOT_GROUP_COUNT);
    deployment.writeKey("a-1", neighbor);

    assertThat(countKeys(slot, partitionCount)).containsEntry(slot, 4L);
    assertThat(countKeys(slot ^ Key.SLOT_GROUP_COUNT, partitionCount))
        .containsEntry(slot ^ Key.SLOT_GROUP_COUNT, 1L);
  }

  @Test
  void keysOfLargeSlotsThatShareAGroupAreEstimated() {
    startSite(1, 128);
    int slot = Slots.computeSlot("a".getBytes(UTF_8));
    String neighbor = ReadBatch.findTag(slot ^ Key.SLOT_GROUP_COUNT);
    for (int index = 0; index < 2000; index++) {
      var _ =
          deployment.submitWrite("a-1", (index % 4 == 0 ? "{a}" : "{" + neighbor + "}") + index);
    }
    deployment.simulator.runFor(Duration.ofSeconds(2));

    Map<Integer, Long> counts = countKeys(slot, 128);

    assertThat(counts.get(slot)).isCloseTo(500, withinPercentage(20));
    assertThat(counts.get(slot ^ Key.SLOT_GROUP_COUNT)).isCloseTo(1500, withinPercentage(10));
  }

  private Map<Integer, Long> countKeys(int slot, int partitionCount) {
    var slots = new BitSet();
    slots.set(slot);
    return deployment.awaitResult(
        deployment.getCore("a-1").countKeysBySlot(Slots.getPartition(slot, partitionCount), slots));
  }

  private void startSite(int nodeCount, int partitionCount) {
    deployment = new CoreDeployment(1, List.of("a"), nodeCount, partitionCount);
    deployment.waitUntilReady();
    deployment.simulator.runFor(Duration.ofSeconds(3));
  }

  /** {@code rates} gives each partition's reads per second. */
  private void runLoad(IntUnaryOperator rates, int seconds) {
    for (int step = 0; step < seconds * BATCHES_PER_SECOND; step++) {
      List<Topology.Partition> partitions = deployment.getCore("a-1").getTopology().partitions();
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        Topology.Node leader = partitions.get(partition).leader();
        if (leader != null) {
          var batch =
              new ReadBatch(KEYS.get(partition), rates.applyAsInt(partition) / BATCHES_PER_SECOND);
          deployment.getCore(leader.name()).submitReads(partition, false, List.of(batch));
        }
      }
      deployment.simulator.runFor(Duration.ofSeconds(1).dividedBy(BATCHES_PER_SECOND));
    }
  }

  private double computeImbalance(IntUnaryOperator rates) {
    double[] nodeRates = new double[MEMBER_COUNT];
    List<Integer> leaders = listLeaders();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      nodeRates[leaders.get(partition)] += rates.applyAsInt(partition);
    }
    var statistics = Arrays.stream(nodeRates).summaryStatistics();
    return statistics.getMax() / statistics.getAverage();
  }

  private List<HotKey> listHotKeys() {
    return deployment
        .awaitResult(deployment.getOperations("a-2").getHotKeys().listHotKeys())
        .keys();
  }

  private List<Integer> listLeaders() {
    return deployment.getCore("a-1").getTopology().partitions().stream()
        .map(partition -> partition.leader().nodeId())
        .toList();
  }

  private static String findKey(int partition) {
    return ReadBatch.findTag(Slots.getFirstSlot(partition, PARTITION_COUNT));
  }
}
