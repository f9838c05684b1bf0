package io.headwater.frontend.topology;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.keyspace.Topology;
import io.headwater.keyspace.Topology.Node;
import io.headwater.keyspace.Topology.Partition;
import io.headwater.record.Slots;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A topology as cluster clients see it: every slot has exactly one owner. That is the partition's
 * leader or, while none is known, its last one, as a failed primary keeps its slots in Redis
 * Cluster.
 */
public final class ClusterLayout {
  private static final Hasher64 NODE_ID_HASHER = Hashing.xxh3_64();

  private final Topology topology;

  /** The slots of one partition; {@code nodes} starts with the owner, then the other replicas. */
  public record SlotRange(
      int partition, int firstSlot, int lastSlot, boolean served, List<Node> nodes) {
    public Node getOwner() {
      return nodes.getFirst();
    }

    public int getSlotCount() {
      return lastSlot - firstSlot + 1;
    }
  }

  /** One range per partition, in the order of slots. */
  private final List<SlotRange> ranges;

  public ClusterLayout(Topology topology) {
    this.topology = topology;
    ranges = IntStream.range(0, topology.partitions().size()).mapToObj(this::createRange).toList();
  }

  public Topology getTopology() {
    return topology;
  }

  public List<SlotRange> getRanges() {
    return ranges;
  }

  /** Returns whether this node reaches no majority, and so cannot tell which nodes have failed. */
  public boolean isIsolated() {
    return 2 * topology.nodes().stream().filter(this::isReachable).count()
        <= topology.nodes().size();
  }

  public List<SlotRange> getRangesOf(Node node) {
    return ranges.stream().filter(range -> range.getOwner().nodeId() == node.nodeId()).toList();
  }

  public boolean isReachable(Node node) {
    return node.reachable() || Routing.isLocal(topology, node);
  }

  /** Returns 40 hexadecimal digits that are stable, and end in the node's number in its site. */
  public String formatNodeId(Node node) {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(NODE_ID_HASHER.hashCharsToLong(node.name()))
        + hex.toHexDigits(NODE_ID_HASHER.hashCharsToLong(topology.siteName()))
        + hex.toHexDigits(node.nodeId());
  }

  /** Returns a number that grows with every election. */
  public long computeEpoch() {
    return topology.partitions().stream().mapToLong(Partition::term).sum();
  }

  private SlotRange createRange(int index) {
    Partition partition = topology.partitions().get(index);
    List<Node> nodes =
        new ArrayList<>(partition.replicas().stream().filter(this::isReachable).toList());
    Node leader = partition.leader();
    boolean served = leader != null && isReachable(leader);
    Node owner = leader != null ? leader : chooseOwner(partition);
    nodes.removeIf(node -> node.nodeId() == owner.nodeId());
    nodes.addFirst(owner);

    int partitionCount = topology.partitions().size();
    return new SlotRange(
        index,
        Slots.getFirstSlot(index, partitionCount),
        Slots.getFirstSlot(index + 1, partitionCount) - 1,
        served,
        nodes);
  }

  /** An isolated node names another replica, which can redirect the client to the new leader. */
  private Node chooseOwner(Partition leaderless) {
    Node lastLeader = leaderless.lastLeader();
    if (lastLeader != null && !(Routing.isLocal(topology, lastLeader) && isIsolated())) {
      return lastLeader;
    }
    return leaderless.replicas().stream()
        .filter(node -> !Routing.isLocal(topology, node))
        .findFirst()
        .orElse(topology.localNode());
  }
}
