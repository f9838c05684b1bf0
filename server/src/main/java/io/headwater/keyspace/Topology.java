package io.headwater.keyspace;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable picture of a site, as one node knows it. A new instance means that something
 * changed.
 *
 * @param partitions indexed by partition
 * @param sink whether the site refuses writes
 */
public record Topology(
    String siteName, boolean sink, Node localNode, List<Node> nodes, List<Partition> partitions) {
  /** A node and the address that clients use for it. */
  public record Node(
      int nodeId, String name, String clientHost, int clientPort, boolean reachable) {}

  /**
   * The placement of one partition.
   *
   * @param leader null while no leader is known
   * @param replicas the voters, the leader included
   * @param lastLeader the last value of {@code leader} that was not null, if it is still a member
   * @param lastLocalTerm the last term in which this process led the partition, or 0
   */
  public record Partition(
      @Nullable Node leader,
      long term,
      List<Node> replicas,
      @Nullable Node lastLeader,
      long lastLocalTerm) {}
}
