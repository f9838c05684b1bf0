package io.headwater.raft;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.headwater.raft.SimulatedNode.DataDirectory;
import io.headwater.simulation.SimulatedDisk;
import io.headwater.simulation.SimulatedHighWaterMark;
import io.headwater.simulation.Simulator;
import io.headwater.wal.HighWaterMark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * One seed: a site under load and random faults, and then a fault-free phase in which it must
 * converge. Data is destroyed on at most a minority of any group's voters until the site is healthy
 * again; all other faults are unlimited.
 */
final class RandomFaultRun {
  /** From this seed on, a fixed minority moves between hosts instead of losing power or data. */
  static final long FIRST_HOST_CHANGE_SEED = 1_000_000;

  /** From this seed on, memberships change by joint consensus, and every fourth changes hosts. */
  static final long FIRST_JOINT_SEED = 2_000_000;

  private static final Duration FAULT_PHASE = Duration.ofSeconds(20);

  /** Thrown inside a sync to stop the process between a write and its sync. */
  private static final class InjectedCrash extends RuntimeException {}

  private record FormerHost(DataDirectory data, HighWaterMark mark) {}

  private final SimulatedSite site;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final int voterCount;
  private final boolean changesMembership;
  private final int meanFaultGapMillis;
  private final int meanRequestGapMillis;
  private final List<Runnable> faults = new ArrayList<>();
  private final Map<Integer, DataDirectory> backups = new HashMap<>();
  private final Map<Integer, FormerHost> formerHosts = new HashMap<>();
  private final TreeSet<Integer> nodesWithLostData = new TreeSet<>();
  private boolean faultPhase = true;
  private boolean loadRunning = true;

  RandomFaultRun(long seed) {
    var setup = new SplittableRandom(~seed);
    int nodeCount = setup.nextBoolean() ? 3 : 5;
    changesMembership = setup.nextInt(3) == 0 || seed >= FIRST_JOINT_SEED;
    voterCount = changesMembership ? 3 : nodeCount;
    meanFaultGapMillis = 100 << setup.nextInt(5);
    meanRequestGapMillis = 8 << setup.nextInt(4);
    RaftConfig config = setup.nextInt(4) == 0 ? RaftConfig.DEFAULT : SimulatedSite.TINY_CONFIG;
    site =
        new SimulatedSite(
            seed, config, changesMembership ? 5 : nodeCount, voterCount, 1 + setup.nextInt(3));
    site.maxRetainedBytes = List.of(0, 8192, 1 << 20).get(Math.floorMod(seed, 3));
    site.clusterVersion = seed >= FIRST_JOINT_SEED ? 2 : 1;
    simulator = site.simulator;
    random = simulator.getRandom();
    List<Runnable> allFaults =
        List.of(
            () -> killNode(pickNode()),
            () -> killNode(pickLeader()),
            () -> cutPower(pickNode()),
            this::cutPowerDuringSync,
            this::cutPowerOfSite,
            () -> pauseNode(pickNode()),
            () -> pauseNode(pickLeader()),
            this::blockOneDirection,
            this::partitionSite,
            this::delayMessages,
            this::loseMessages,
            this::slowDownDisk,
            this::fillDisk,
            this::transferLeadership,
            this::backUpNode,
            this::destroyData,
            this::destroyData,
            this::damageStateMachine);
    if (seed >= FIRST_HOST_CHANGE_SEED && (seed < FIRST_JOINT_SEED || seed % 4 == 0)) {
      allFaults =
          List.of(
              () -> killNode(pickNode()),
              () -> killNode(pickLeader()),
              () -> pauseNode(pickLeader()),
              this::blockOneDirection,
              this::partitionSite,
              this::delayMessages,
              this::loseMessages);
      faults.add(this::changeHost);
      faults.add(this::changeHost);
    }
    allFaults.stream().filter(_ -> setup.nextInt(3) > 0).forEach(faults::add);
    faults.add(() -> stopCleanly(pickNode()));
    faults.add(changesMembership ? this::changeMembership : this::transferLeadership);
    if (seed >= FIRST_JOINT_SEED) {
      faults.addAll(Collections.nCopies(faults.size() / 2, this::interruptMembershipChange));
      faults.add(this::exhaustDisk);
    }
  }

  /** Returns the trace hash of the run. */
  long run() {
    site.nodes.forEach(this::startNode);
    sendRequest();
    injectFault();
    simulator.runFor(FAULT_PHASE);
    faultPhase = false;
    simulator.runFor(Duration.ofSeconds(4));
    loadRunning = false;
    site.waitUntilConverged();
    for (int groupId = 0; groupId < site.checkers.size(); groupId++) {
      checkLiveness(groupId);
    }
    return simulator.getTraceHash();
  }

  /** A pending membership change may still move leadership, so each step may be repeated. */
  private void checkLiveness(int groupId) {
    HistoryChecker checker = site.checkers.get(groupId);
    long lastIndex = checker.getLastIndex();
    boolean served = false;
    for (int attempt = 0; attempt < 5 && !served; attempt++) {
      site.waitUntilConverged();
      SimulatedNode leader = site.findLeader(groupId);
      site.propose(leader, groupId, 10);
      simulator.runFor(Duration.ofMillis(200));
      served =
          leader.groups.get(groupId).getStatus().membership().voters().stream()
              .allMatch(nodeId -> site.read(site.getNode(nodeId), groupId) > lastIndex);
    }
    assertTrue(served, "group " + groupId + " serves no writes or reads; " + simulator);
  }

  private void sendRequest() {
    int groupId = pickGroup();
    for (SimulatedNode node : site.nodes) {
      for (int count = random.nextInt(3); node.isRunning() && count > 0; count--) {
        site.propose(node, groupId, 1 + random.nextInt(random.nextInt(50) == 0 ? 1500 : 60));
      }
    }
    SimulatedNode reader = pickNode();
    if (reader.isRunning()) {
      site.startRead(reader, pickGroup());
    }
    if (loadRunning) {
      simulator.schedule(drawDuration(2 * meanRequestGapMillis), this::sendRequest);
    }
  }

  private void injectFault() {
    if (!faultPhase) {
      return;
    }
    if (site.nodes.stream().allMatch(SimulatedNode::isRunning) && site.isConverged()) {
      nodesWithLostData.removeIf(nodeId -> isRepaired(site.getNode(nodeId)));
    }
    faults.get(random.nextInt(faults.size())).run();
    simulator.schedule(drawDuration(2 * meanFaultGapMillis), this::injectFault);
  }

  private static boolean isRepaired(SimulatedNode node) {
    return node.groups.stream().noneMatch(group -> group.getStatus().recovering())
        && node.machines.stream().allMatch(HashingMachine::isUsable);
  }

  private void startNode(SimulatedNode node) {
    if (node.isRunning()) {
      return;
    }
    node.data.disk().setSyncHook(() -> {});
    node.start();
    node.process.setFatalErrorHandler(
        failure -> {
          if (!(failure instanceof InjectedCrash)) {
            throw new AssertionError(node.hostName + " failed: " + failure, failure);
          }
          if (random.nextBoolean()) {
            cutPower(node);
          } else {
            killNode(node);
          }
        });
  }

  private void killNode(SimulatedNode node) {
    node.kill();
    undoLater(() -> startNode(node));
  }

  /** Keeps an image of the stopped node, which {@link #destroyData} may restore later. */
  private void stopCleanly(SimulatedNode node) {
    if (!node.isRunning() || simulator.getNanoTime() > FAULT_PHASE.minusSeconds(1).toNanos()) {
      return;
    }
    var _ = node.host.close();
    simulator.schedule(
        Duration.ofMillis(600),
        () -> {
          if (random.nextBoolean()) {
            cutPower(node);
          } else {
            killNode(node);
          }
          backups.put(node.nodeId, node.copyData());
        });
  }

  private void cutPower(SimulatedNode node) {
    node.losePower();
    undoLater(() -> startNode(node));
  }

  private void cutPowerDuringSync() {
    SimulatedDisk disk = pickNode().data.disk();
    disk.setSyncHook(
        () -> {
          if (faultPhase) {
            throw new InjectedCrash();
          }
        });
  }

  private void cutPowerOfSite() {
    if (random.nextInt(3) == 0) {
      site.nodes.forEach(this::cutPower);
    }
  }

  private void pauseNode(SimulatedNode node) {
    node.process.pause();
    undoLater(node.process::resume);
  }

  private void blockOneDirection() {
    String fromHost = pickNode().hostName;
    String toHost = pickNode().hostName;
    site.network.block(fromHost, toHost);
    undoLater(() -> site.network.unblock(fromHost, toHost));
  }

  private void partitionSite() {
    List<String> hosts =
        shuffleNodeIds().stream().map(nodeId -> site.getNode(nodeId).hostName).toList();
    int splitIndex = 1 + random.nextInt(hosts.size() - 1);
    List<String> firstHosts = hosts.subList(0, splitIndex);
    List<String> secondHosts = hosts.subList(splitIndex, hosts.size());
    site.network.partition(firstHosts, secondHosts);
    undoLater(() -> site.network.heal(firstHosts, secondHosts));
  }

  private void delayMessages() {
    String firstHost = pickNode().hostName;
    String secondHost = pickNode().hostName;
    site.network.setLatency(firstHost, secondHost, drawDuration(200), drawDuration(300));
    undoLater(
        () ->
            site.network.setLatency(
                firstHost, secondHost, Duration.ofNanos(100_000), Duration.ofNanos(100_000)));
  }

  private void loseMessages() {
    site.lossProbability = random.nextDouble(0.5);
    undoLater(() -> site.lossProbability = 0);
  }

  private void slowDownDisk() {
    SimulatedNode node = pickNode();
    node.maxSyncDelay = drawDuration(600);
    undoLater(() -> node.maxSyncDelay = Duration.ofMillis(2));
  }

  private void fillDisk() {
    SimulatedDisk disk = pickNode().data.disk();
    disk.setFull(true);
    undoLater(() -> disk.setFull(false));
  }

  private void exhaustDisk() {
    SimulatedDisk disk = pickNode().data.disk();
    disk.setFreeBytes(0);
    undoLater(() -> disk.setFreeBytes(1L << 40));
  }

  private void transferLeadership() {
    int groupId = pickGroup();
    SimulatedNode leader = site.findLeader(groupId);
    if (leader != null) {
      leader.groups.get(groupId).transferLeadership(pickNode().nodeId);
    }
  }

  private void changeMembership() {
    int groupId = pickGroup();
    SimulatedNode leader = site.findLeader(groupId);
    if (leader != null) {
      List<Integer> nodeIds = shuffleNodeIds();
      int targetVoterCount = 3 + random.nextInt(3);
      List<Integer> members = nodeIds.subList(0, random.nextInt(targetVoterCount, 6));
      leader
          .groups
          .get(groupId)
          .changeMembership(Memberships.create(nodeIds.subList(0, targetVoterCount), members));
    }
  }

  /** A joint membership lasts for one tick, unless a fault prolongs it. */
  private void interruptMembershipChange() {
    changeMembership();
    Runnable fault = faults.get(random.nextInt(faults.size()));
    simulator.schedule(
        drawDuration(200),
        () -> {
          if (faultPhase) {
            fault.run();
          }
        });
  }

  private void backUpNode() {
    SimulatedNode node = pickNode();
    backups.put(node.nodeId, node.copyData());
  }

  /** Moves a node to a new host, or back to the directory that it left on its former host. */
  private void changeHost() {
    SimulatedNode node = site.getNode(random.nextInt(voterCount / 2));
    killNode(node);
    FormerHost formerHost = formerHosts.remove(node.nodeId);
    if (formerHost == null) {
      formerHosts.put(node.nodeId, new FormerHost(node.copyData(), node.mark));
      node.mark = new SimulatedHighWaterMark();
    } else {
      node.data = formerHost.data();
      node.mark = formerHost.mark();
    }
  }

  /** Wipes, rolls back, corrupts or truncates the data of a node. */
  private void destroyData() {
    SimulatedNode node = pickNode();
    if (!reserveDataLoss(node)) {
      return;
    }
    if (random.nextBoolean()) {
      cutPower(node);
    } else {
      killNode(node);
    }
    SimulatedDisk disk = node.data.disk();
    List<String> fileNames =
        disk.listFiles().stream().filter(name -> disk.getFileSize(name) > 0).toList();
    String fileName =
        fileNames.isEmpty()
            ? null
            : fileNames.get(
                random.nextBoolean()
                    ? random.nextInt(fileNames.size())
                    : Math.max(0, fileNames.size() - 2));
    DataDirectory backup = backups.remove(node.nodeId);
    if (backup != null) {
      node.data =
          random.nextInt(4) > 0 ? backup : new DataDirectory(backup.disk(), node.data.states());
      return;
    }
    switch (fileName == null ? 0 : random.nextInt(5)) {
      case 0 -> node.wipeData();
      case 1 -> disk.corruptByte(fileName, random.nextInt(disk.getFileSize(fileName)));
      case 2 -> disk.truncateFile(fileName, random.nextInt(disk.getFileSize(fileName)));
      case 3 -> disk.deleteFile(fileName);
      default ->
          node.data =
              new DataDirectory(
                  disk, Collections.nCopies(site.checkers.size(), HashingMachine.State.EMPTY));
    }
  }

  private void damageStateMachine() {
    SimulatedNode node = pickNode();
    int groupId = pickGroup();
    if (node.isRunning() && reserveDataLoss(node)) {
      node.machines.get(groupId).markDamaged();
      node.groups.get(groupId).requestSnapshot();
    }
  }

  private boolean reserveDataLoss(SimulatedNode node) {
    if (nodesWithLostData.size() < voterCount / 2) {
      nodesWithLostData.add(node.nodeId);
    }
    return nodesWithLostData.contains(node.nodeId);
  }

  private void undoLater(Runnable action) {
    simulator.schedule(drawDuration(random.nextBoolean() ? 300 : 3500), action);
  }

  private Duration drawDuration(int maxMillis) {
    return Duration.ofNanos(1 + random.nextLong(maxMillis * 1_000_000L));
  }

  private List<Integer> shuffleNodeIds() {
    List<Integer> nodeIds = new ArrayList<>(site.nodes.stream().map(node -> node.nodeId).toList());
    Collections.shuffle(nodeIds, random);
    return nodeIds;
  }

  private SimulatedNode pickNode() {
    return site.getNode(random.nextInt(site.nodes.size()));
  }

  private SimulatedNode pickLeader() {
    SimulatedNode leader = site.findLeader(pickGroup());
    return leader != null ? leader : pickNode();
  }

  private int pickGroup() {
    return random.nextInt(site.checkers.size());
  }
}
