package io.headwater.resp;

import io.headwater.command.Task;
import io.headwater.command.TaskCodec;
import io.headwater.config.ClientLimits;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.QuarantinedKeyException;
import io.headwater.keyspace.Topology;
import io.headwater.keyspace.Topology.Node;
import io.headwater.keyspace.Topology.Partition;
import io.headwater.record.Slots;
import java.util.Objects;

/** Decides where a task runs, and words the errors for those that do not run here. */
final class Routing {
  static final String READ_ONLY_ERROR =
      "READONLY You can't write against a read only replica. This site is a sink.";
  static final String MEMORY_ERROR =
      "TRYAGAIN The node's memory for client requests and replies is exhausted";
  static final String LOADING_ERROR = "LOADING The site lacks its data; see `headwater status`";
  static final String CLOSING_ERROR =
      "TRYAGAIN The command did not take effect: the connection is closing";
  static final String STALL_ERROR =
      "TRYAGAIN The slot's partition is stalled: its earlier writes have not completed";
  static final String READ_TIMEOUT_ERROR = "ERR timeout: the node is overloaded or stalled";
  static final String WRITE_TIMEOUT_ERROR =
      "ERR unknown outcome: the node is overloaded or stalled, and the write may or may not take effect";
  static final String ORDER_ERROR =
      "TRYAGAIN The command did not run, and a later one for the same slot may have";

  /** The decision for one task. */
  enum Route {
    LOCAL,
    /** To the source, through this node, which leads the partition at a sink. */
    FORWARD,
    REDIRECT,
    READ_ONLY,
    NO_LEADER
  }

  private Routing() {}

  static int getPartition(Topology topology, int slot) {
    return Slots.getPartition(slot, topology.partitions().size());
  }

  static Route chooseRoute(
      ClientLimits limits, Topology topology, int slot, Task task, boolean followerAllowed) {
    boolean forwarded = topology.sink() && task.isWrite();
    if (forwarded && !(limits.forwardWrites() && TaskCodec.isEncodable(task))) {
      return Route.READ_ONLY;
    }
    Route route = chooseNode(topology, slot, followerAllowed);
    return forwarded && route == Route.LOCAL ? Route.FORWARD : route;
  }

  /** Returns the route within the site: {@code LOCAL}, {@code REDIRECT} or {@code NO_LEADER}. */
  static Route chooseNode(Topology topology, int slot, boolean followerAllowed) {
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

  static boolean isLocal(Topology topology, Node node) {
    return node.nodeId() == topology.localNode().nodeId();
  }

  static String formatRedirect(Topology topology, int slot) {
    Node leader =
        Objects.requireNonNull(topology.partitions().get(getPartition(topology, slot)).leader());
    return "MOVED " + slot + " " + leader.clientHost() + ":" + leader.clientPort();
  }

  static String formatFailure(ServerState server, Failure failure, int slot) {
    if (failure == Failure.AWAITING_SINKS && server.topology.get().sink()) {
      return formatFailure(server, Failure.SOURCE_UNAVAILABLE, slot);
    }
    return switch (failure) {
      case NOT_LEADER, UNAVAILABLE, AWAITING_SINKS ->
          "CLUSTERDOWN No leader is serving slot " + slot;
      case OVERLOADED -> "TRYAGAIN The queue of the partition of slot " + slot + " is full";
      case LOADING ->
          "LOADING The partition of slot " + slot + " lacks its data; see `headwater status`";
      case READ_ONLY -> READ_ONLY_ERROR + formatSource(server);
      case SOURCE_UNAVAILABLE, SOURCE_UNREACHABLE ->
          "TRYAGAIN The write did not take effect: the source is unavailable."
              + formatSource(server);
      case SINK_BEHIND, SINK_FAR_BEHIND, SLOT_REPAIRING ->
          "TRYAGAIN The write did not take effect: this sink is catching up."
              + formatSource(server);
      case UNANSWERED ->
          "ERR unknown outcome: the source did not answer, and the write may or may not take effect";
      case UNREPLICATED ->
          "ERR unknown outcome: the source answered, but its changes did not arrive, and the write may or may not take effect";
      case DIVERGED -> QuarantinedKeyException.ERROR;
      case DISK_FULL -> "ERR disk full: the write was refused";
      case TOO_LARGE ->
          "ERR write exceeds the limit of %d bytes or %d keys"
              .formatted(KeyValueService.MAX_OPERATION_BYTES, KeyValueService.MAX_OPERATION_KEYS);
      case UNKNOWN_OUTCOME ->
          "ERR unknown outcome: the leader changed, and the write may or may not take effect";
    };
  }

  private static String formatSource(ServerState server) {
    return " " + String.join(" ", server.crossSite.getSourceInfo().formatFields('='));
  }
}
