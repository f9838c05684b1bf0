package io.headwater.frontend.topology;

import io.headwater.command.Task;
import io.headwater.command.TaskCodec;
import io.headwater.config.ClientLimits;
import io.headwater.keyspace.Topology;
import io.headwater.keyspace.Topology.Node;
import io.headwater.keyspace.Topology.Partition;
import io.headwater.record.Slots;
import java.util.Objects;

/** Decides where a task runs. */
public final class Routing {

  /** The decision for one task. */
  public enum Route {
    LOCAL,
    /** To the source, through this node, which leads the partition at a sink. */
    FORWARD,
    REDIRECT,
    READ_ONLY,
    NO_LEADER
  }

  private Routing() {}

  public static int getPartition(Topology topology, int slot) {
    return Slots.getPartition(slot, topology.partitions().size());
  }

  public static Route chooseRoute(
      ClientLimits limits, Topology topology, int slot, Task task, boolean followerAllowed) {
    boolean forwarded = topology.sink() && task.isWrite();
    if (forwarded && !(limits.forwardWrites() && TaskCodec.isEncodable(task))) {
      return Route.READ_ONLY;
    }
    Route route = chooseNode(topology, slot, followerAllowed);
    return forwarded && route == Route.LOCAL ? Route.FORWARD : route;
  }

  /** Returns the route within the site: {@code LOCAL}, {@code REDIRECT} or {@code NO_LEADER}. */
  public static Route chooseNode(Topology topology, int slot, boolean followerAllowed) {
    Partition partition = topology.partitions().get(getPartition(topology, slot));
    Node leader = partition.leader();
    if (leader != null && isLocal(topology, leader)) {
      return Route.LOCAL;
    }
    if (leader == null || !leader.reachable()) {
      return Route.NO_LEADER;
    }
    if (followerAllowed) {
      for (Node replica : partition.replicas()) {
        if (isLocal(topology, replica)) {
          return Route.LOCAL;
        }
      }
    }
    return Route.REDIRECT;
  }

  public static boolean isLocal(Topology topology, Node node) {
    return node.nodeId() == topology.localNode().nodeId();
  }

  public static String formatRedirect(Topology topology, int slot) {
    Node leader =
        Objects.requireNonNull(topology.partitions().get(getPartition(topology, slot)).leader());
    return "MOVED " + slot + " " + leader.clientHost() + ":" + leader.clientPort();
  }
}
