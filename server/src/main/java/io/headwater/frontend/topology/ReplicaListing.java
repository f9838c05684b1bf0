package io.headwater.frontend.topology;

import io.headwater.frontend.topology.ClusterLayout.SlotRange;
import io.headwater.keyspace.Topology.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Chooses the nodes that a client is shown for a slot range. In Redis Cluster a node has one role
 * and all its slots fail over together; libraries rely on that to different degrees
 * (journal/decisions/client-topology.md).
 */
public enum ReplicaListing {
  OWNER_ONLY,
  ALL_REPLICAS,
  /** See {@link #encodePartition}. */
  UNIQUE_PER_PARTITION;

  /** Returns the owner of {@code range}, followed by what the client may take for replicas. */
  public List<Node> listNodes(ClusterLayout layout, SlotRange range) {
    return switch (this) {
      case OWNER_ONLY -> List.of(range.getOwner());
      case ALL_REPLICAS -> range.nodes();
      case UNIQUE_PER_PARTITION -> encodePartition(layout, range);
    };
  }

  /**
   * Returns a list that no other partition has in any topology. ioredis queues commands for slots
   * with equal lists in one pipeline, and fails it if they differ when it is sent. After the owner,
   * each element is a bit of the partition's number: the owner for 0, another node for 1.
   */
  private static List<Node> encodePartition(ClusterLayout layout, SlotRange range) {
    Node owner = range.getOwner();
    Node other =
        Stream.concat(
                range.nodes().stream(),
                layout.getTopology().nodes().stream().filter(layout::isReachable))
            .filter(node -> node.nodeId() != owner.nodeId())
            .findFirst()
            .orElse(null);
    List<Node> nodes = new ArrayList<>(List.of(owner));
    for (int bits = range.partition(); other != null && bits != 0; bits >>>= 1) {
      nodes.add((bits & 1) == 0 ? owner : other);
    }
    return nodes;
  }
}
