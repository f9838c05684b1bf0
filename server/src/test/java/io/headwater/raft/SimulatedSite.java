package io.headwater.raft;

import io.headwater.simulation.SimulatedNetwork;
import io.headwater.simulation.Simulator;
import io.headwater.wal.LogConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Nodes that run the production Raft, log and transport classes in one {@link Simulator}. */
final class SimulatedSite {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Limits that a few dozen entries reach. */
  static final RaftConfig TINY_CONFIG =
      new RaftConfig(
          new LogConfig(1024, 8192, 2048, Duration.ofMillis(1)),
          Duration.ofMillis(1),
          2048,
          4096,
          1);

  /** Decides whether a batch of messages is sent. */
  interface MessageFilter {
    boolean allows(int senderNodeId, int receiverNodeId, byte[] batch);
  }

  final Simulator simulator;
  final SimulatedNetwork network;
  final RaftConfig config;
  final Membership initialMembership;
  final List<HistoryChecker> checkers = new ArrayList<>();
  final List<SimulatedNode> nodes = new ArrayList<>();
  double lossProbability;
  long maxRetainedBytes;
  int clusterVersion = 1;
  MessageFilter messageFilter = (_, _, _) -> true;

  /** Creates stopped nodes, of which the first {@code voterCount} are the initial voters. */
  SimulatedSite(long seed, RaftConfig config, int nodeCount, int voterCount, int groupCount) {
    this.simulator = new Simulator(seed);
    this.network = new SimulatedNetwork(simulator);
    this.config = config;
    this.initialMembership =
        new Membership(IntStream.range(0, voterCount).boxed().toList(), List.of());
    IntStream.range(0, groupCount).forEach(_ -> checkers.add(new HistoryChecker()));
    IntStream.range(0, nodeCount).forEach(nodeId -> nodes.add(new SimulatedNode(this, nodeId)));
  }

  /** Starts a site in which all nodes vote, and waits until it is healthy. */
  static SimulatedSite startSite(long seed, RaftConfig config, int nodeCount, int groupCount) {
    var site = new SimulatedSite(seed, config, nodeCount, nodeCount, groupCount);
    site.nodes.forEach(SimulatedNode::start);
    site.waitUntilConverged();
    return site;
  }

  static boolean containsMessage(byte[] batch, Predicate<Message> predicate) {
    List<Message> messages = new ArrayList<>();
    MessageCodec.readBatch(batch, (_, _, _, _, message) -> messages.add(message));
    return messages.stream().anyMatch(predicate);
  }

  SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  /** Returns the running node that leads {@code groupId} in the highest term, or null. */
  SimulatedNode findLeader(int groupId) {
    SimulatedNode leader = null;
    long leaderTerm = 0;
    for (SimulatedNode node : nodes) {
      if (node.isRunning()
          && !node.process.isPaused()
          && node.machines.get(groupId).getLeaderTerm() > leaderTerm) {
        leader = node;
        leaderTerm = node.machines.get(groupId).getLeaderTerm();
      }
    }
    return leader;
  }

  SimulatedNode waitForLeader(int groupId) {
    simulator.runUntil(() -> findLeader(groupId) != null, TIMEOUT);
    return findLeader(groupId);
  }

  /** Proposes a random payload if {@code node} leads {@code groupId}. */
  void propose(SimulatedNode node, int groupId, int payloadBytes) {
    long term = node.machines.get(groupId).getLeaderTerm();
    if (term > 0) {
      byte[] payload = new byte[payloadBytes];
      simulator.getRandom().nextBytes(payload);
      node.groups.get(groupId).propose(term, payload);
    }
  }

  /** Commits {@code count} entries of 100 bytes, one after the other. */
  void commitEntries(int groupId, int count) {
    for (int committedCount = 0; committedCount < count; committedCount++) {
      SimulatedNode leader = waitForLeader(groupId);
      long lastIndex = checkers.get(groupId).getLastIndex();
      propose(leader, groupId, 100);
      simulator.runUntil(() -> checkers.get(groupId).getLastIndex() > lastIndex, TIMEOUT);
    }
  }

  /** Starts a checked ReadIndex call. The result is 0 until the call ends. */
  AtomicLong startRead(SimulatedNode node, int groupId) {
    HistoryChecker checker = checkers.get(groupId);
    long minIndex = checker.getLastIndex();
    var result = new AtomicLong();
    node.groups
        .get(groupId)
        .requestReadIndex(
            readIndex -> {
              if (readIndex != RaftGroup.READ_FAILED) {
                checker.checkReadIndex(minIndex, readIndex);
              }
              result.set(readIndex);
            });
    return result;
  }

  long read(SimulatedNode node, int groupId) {
    AtomicLong result = startRead(node, groupId);
    simulator.runUntil(() -> result.get() != 0, TIMEOUT);
    return result.get();
  }

  /** Waits until every group has a leader and all its members are current. */
  void waitUntilConverged() {
    long deadlineNanos = simulator.getNanoTime() + TIMEOUT.toNanos();
    while (!isConverged()) {
      if (simulator.getNanoTime() > deadlineNanos) {
        throw new AssertionError("no convergence (" + simulator + ")\n" + describeReplicas());
      }
      simulator.runFor(Duration.ofMillis(50));
    }
  }

  boolean isConverged() {
    return IntStream.range(0, checkers.size()).allMatch(this::isGroupConverged);
  }

  private boolean isGroupConverged(int groupId) {
    SimulatedNode leader = findLeader(groupId);
    if (leader == null) {
      return false;
    }
    RaftGroup.Status status = leader.groups.get(groupId).getStatus();
    return Memberships.getMembers(status.membership()).stream()
        .map(this::getNode)
        .allMatch(
            node ->
                node.isRunning()
                    && status.currentNodeIds().contains(node.nodeId)
                    && node.groups.get(groupId).getStatus().term() == status.term()
                    && !node.groups.get(groupId).getStatus().recovering()
                    && node.machines.get(groupId).isUsable()
                    && node.machines.get(groupId).getState().position().index()
                        == checkers.get(groupId).getLastIndex());
  }

  private String describeReplicas() {
    var text = new StringBuilder();
    for (int groupId = 0; groupId < checkers.size(); groupId++) {
      for (SimulatedNode node : isGroupConverged(groupId) ? List.<SimulatedNode>of() : nodes) {
        HashingMachine machine = node.machines.get(groupId);
        text.append(
            "group %d, node %d: %s, applied %s of %d, usable=%b%n"
                .formatted(
                    groupId,
                    node.nodeId,
                    node.groups.get(groupId).getStatus(),
                    machine.getState().position(),
                    checkers.get(groupId).getLastIndex(),
                    machine.isUsable()));
      }
    }
    return text.toString();
  }
}
