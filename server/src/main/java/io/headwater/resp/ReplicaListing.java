package io.headwater.resp;

import io.headwater.keyspace.Topology.Node;
import io.headwater.resp.ClusterLayout.SlotRange;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Chooses the nodes that a client is shown for a slot range. In Redis Cluster a node has one role
 * and all its slots fail over together; libraries rely on that to different degrees
 * (journal/client-topology.md).
 */
final class ReplicaListing {
  /** Libraries that accept one node as both a primary and a replica. */
  private static final Pattern DUAL_ROLE_LIBRARIES = Pattern.compile("jedis|go-redis|headwater");

  /** The name of the connection on which ioredis reads the topology starts with this. */
  private static final String IOREDIS_NAME_PREFIX = "ioredis-cluster(";

  private ReplicaListing() {}

  /** Returns the owner of {@code range}, followed by what {@code session} may take for replicas. */
  static List<Node> listNodes(Session session, ClusterLayout layout, SlotRange range) {
    if (DUAL_ROLE_LIBRARIES.matcher(session.libraryName).lookingAt()) {
      return range.nodes();
    }
    return session.name.startsWith(IOREDIS_NAME_PREFIX)
        ? encodePartition(layout, range)
        : List.of(range.getOwner());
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
                layout.topology.nodes().stream().filter(layout::isReachable))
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
