package io.headwater.raft;

import io.headwater.raft.HashingMachine.State;
import io.headwater.runtime.Scheduler;
import io.headwater.simulation.SimulatedDisk;
import io.headwater.simulation.SimulatedHighWaterMark;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.transport.PeerMesh;
import io.headwater.transport.PeerNetwork;
import io.headwater.wal.HighWaterMark;
import io.headwater.wal.LogEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** One node of a {@link SimulatedSite}, across its restarts. It runs a replica of every group. */
final class SimulatedNode {
  /** Everything in the data directory. */
  record DataDirectory(SimulatedDisk disk, List<State> states) {}

  final int nodeId;
  final String hostName;
  final List<RaftGroup> groups = new ArrayList<>();
  final List<HashingMachine> machines = new ArrayList<>();
  SimulatedProcess process;
  RaftHost host;
  DataDirectory data;

  /** If set, runs the state machines, so that a test can pause them alone. */
  SimulatedProcess machineProcess;

  HighWaterMark mark = new SimulatedHighWaterMark();

  /** The longest extra duration of a sync. */
  Duration maxSyncDelay = Duration.ofMillis(2);

  /** The extra duration of each read of the log, from the next start on. */
  Duration logReadDelay = Duration.ZERO;

  /** Runs between the creation of the host and its configuration. */
  Runnable hostCreationHook = () -> {};

  private final SimulatedSite site;
  private final RandomGenerator random;
  private PeerNetwork.Receiver batchReceiver;

  SimulatedNode(SimulatedSite site, int nodeId) {
    this.site = site;
    this.random = site.simulator.getRandom();
    this.nodeId = nodeId;
    this.hostName = "node" + nodeId;
    wipeData();
  }

  boolean isRunning() {
    return process != null && !process.isCrashed();
  }

  void start() {
    process = new SimulatedProcess(site.simulator, hostName);
    process.addCrashListener(() -> data = new DataDirectory(data.disk(), getSurvivingStates()));
    Scheduler consensus = process.createScheduler();
    var mesh = new PeerMesh("site", nodeId, site.network.attach(process), consensus);
    site.nodes.forEach(node -> mesh.setNodeAddress(node.nodeId, node.hostName));
    mesh.listen(hostName);
    var environment =
        new LogEnvironment(
            data.disk(),
            mark,
            process.getClock(),
            consensus,
            createSyncScheduler(),
            createIoExecutor());
    host =
        new RaftHost(
            site.config,
            environment,
            process.createBackgroundExecutor(),
            addMessageLoss(mesh),
            site.simulator.splitRandom());
    hostCreationHook.run();
    host.setMaxRetainedBytes(site.maxRetainedBytes);
    host.setClusterVersion(site.clusterVersion);
    groups.clear();
    machines.clear();
    for (int groupId = 0; groupId < site.checkers.size(); groupId++) {
      Scheduler scheduler = (machineProcess == null ? process : machineProcess).createScheduler();
      State state = data.states().get(groupId);
      var machine = new HashingMachine(nodeId, site.checkers.get(groupId), scheduler, state);
      machines.add(machine);
      groups.add(
          host.startGroup(groupId, site.initialMembership, state.position(), machine, scheduler));
    }
  }

  /** SIGKILL: the page cache and the high-water mark survive. */
  void kill() {
    process.crash();
  }

  void losePower() {
    site.network.powerOff(process);
    data.disk().losePower(random);
    mark = new SimulatedHighWaterMark();
  }

  /** Delivers {@code batch} now, as if {@code senderNodeId} had sent it. */
  void deliverBatch(int senderNodeId, byte[] batch) {
    batchReceiver.onMessage(senderNodeId, batch);
  }

  void reportClosedConnection(int senderNodeId) {
    batchReceiver.onConnectionClosed(senderNodeId);
  }

  void wipeData() {
    data =
        new DataDirectory(
            new SimulatedDisk(), Collections.nCopies(site.checkers.size(), State.EMPTY));
  }

  DataDirectory copyData() {
    return new DataDirectory(
        data.disk().copy(), isRunning() ? getSurvivingStates() : data.states());
  }

  /** A storage engine may also flush by itself, even entries that the log has not synced. */
  private List<State> getSurvivingStates() {
    return machines.stream()
        .map(machine -> random.nextBoolean() ? machine.getState() : machine.getDurableState())
        .toList();
  }

  private Executor createIoExecutor() {
    if (logReadDelay.isZero()) {
      return process.createExecutor();
    }
    Scheduler scheduler = process.createScheduler();
    return task -> scheduler.schedule(logReadDelay, task);
  }

  /** Returns a scheduler that delays each task, as slow syncs would. */
  private Scheduler createSyncScheduler() {
    SimulatedProcess owner = process;
    Scheduler scheduler = owner.createScheduler();
    return new Scheduler() {
      private long busyUntilNanos;

      @Override
      public void execute(Runnable task) {
        long nowNanos = site.simulator.getNanoTime();
        busyUntilNanos =
            Math.max(busyUntilNanos, nowNanos + random.nextLong(maxSyncDelay.toNanos()));
        scheduler.schedule(Duration.ofNanos(busyUntilNanos - nowNanos), task);
      }

      @Override
      public void schedule(Duration delay, Runnable task) {
        scheduler.schedule(delay, () -> execute(task));
      }

      @Override
      public boolean isCurrentThread() {
        return scheduler.isCurrentThread();
      }
    };
  }

  private PeerNetwork addMessageLoss(PeerMesh mesh) {
    return new PeerNetwork() {
      @Override
      public int getLocalNodeId() {
        return nodeId;
      }

      @Override
      public void send(int receiverNodeId, Channel channel, byte[] message) {
        if (random.nextDouble() >= site.lossProbability
            && site.messageFilter.allows(nodeId, receiverNodeId, message)) {
          mesh.send(receiverNodeId, channel, message);
        }
      }

      @Override
      public void setReceiver(Channel channel, Receiver receiver) {
        if (channel == Channel.RAFT) {
          batchReceiver = receiver;
        }
        mesh.setReceiver(channel, receiver);
      }
    };
  }
}
