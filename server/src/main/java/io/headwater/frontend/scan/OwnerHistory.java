package io.headwater.frontend.scan;

import io.headwater.frontend.topology.Routing;
import io.headwater.keyspace.Topology;
import io.headwater.keyspace.Topology.Node;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** When each other node began to lead partitions, which a client may not know yet. Thread-safe. */
final class OwnerHistory {
  /** GLIDE checks the topology every 60 s, but not within about 15 s of a refresh. */
  static final Duration MAX_TOPOLOGY_AGE = Duration.ofSeconds(80);

  private static final class Ownership {
    boolean leading;
    long startNanos;

    /** Whether the node has stopped leading before, or was added to a running site. */
    boolean late;
  }

  private final Map<Integer, Ownership> ownershipsByNodeId = new HashMap<>();
  private boolean leaderSeen;
  private @Nullable Topology lastTopology;

  @SuppressWarnings("ReferenceEquality") // A change of the topology creates a new instance.
  synchronized void recordTopology(Topology topology, long nowNanos) {
    if (topology == lastTopology) {
      return;
    }
    lastTopology = topology;
    Set<Integer> leaderNodeIds =
        topology.partitions().stream()
            .map(Topology.Partition::leader)
            .filter(Objects::nonNull)
            .map(Node::nodeId)
            .collect(Collectors.toSet());
    for (Node node : topology.nodes()) {
      if (Routing.isLocal(topology, node)) {
        continue;
      }
      boolean added = leaderSeen && !ownershipsByNodeId.containsKey(node.nodeId());
      Ownership ownership = ownershipsByNodeId.computeIfAbsent(node.nodeId(), _ -> new Ownership());
      boolean leading = node.reachable() && leaderNodeIds.contains(node.nodeId());
      if (leading && !ownership.leading) {
        ownership.startNanos = nowNanos;
      }
      ownership.late |= added || (ownership.leading && !leading);
      ownership.leading = leading;
    }
    leaderSeen |= !leaderNodeIds.isEmpty();
  }

  /** Returns whether {@code node} has recently returned as a leader, or has been added. */
  synchronized boolean hasRecentlyJoined(Node node, long nowNanos) {
    Ownership ownership = ownershipsByNodeId.get(node.nodeId());
    return ownership != null && ownership.late && isRecent(ownership, nowNanos);
  }

  /** Returns whether {@code node} has returned as a leader, or was added, after {@code nanos}. */
  synchronized boolean hasJoinedAfter(Node node, long nanos) {
    Ownership ownership = ownershipsByNodeId.get(node.nodeId());
    return ownership != null && ownership.late && ownership.startNanos - nanos > 0;
  }

  /** Returns whether a node began to lead recently, and after {@code connectNanos}. */
  synchronized boolean hasNewOwnerSince(long connectNanos, long nowNanos) {
    return ownershipsByNodeId.values().stream()
        .anyMatch(
            ownership -> isRecent(ownership, nowNanos) && ownership.startNanos - connectNanos > 0);
  }

  private static boolean isRecent(Ownership ownership, long nowNanos) {
    return ownership.leading && nowNanos - ownership.startNanos < MAX_TOPOLOGY_AGE.toNanos();
  }
}
