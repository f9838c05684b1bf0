package io.headwater.frontend.commands;

import io.headwater.command.ReplyWriter;
import io.headwater.frontend.dispatch.NodeServices;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.Session;
import io.headwater.frontend.topology.ClusterLayout;
import io.headwater.frontend.topology.ClusterLayout.SlotRange;
import io.headwater.frontend.topology.Routing;
import io.headwater.keyspace.Topology.Node;
import io.headwater.record.Slots;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * {@code CLUSTER}. {@code NODES} shows every node as a primary; the client's profile decides which
 * followers {@code SLOTS} and {@code SHARDS} add.
 */
public final class ClusterCommands {
  private final NodeServices services;
  private final boolean tls;

  public ClusterCommands(NodeServices services, boolean tls) {
    this.services = services;
    this.tls = tls;
  }

  public void addCommands(ServerCommands table) {
    table.addQuery("cluster|slots", 2, (session, _, reply) -> writeSlots(session, reply));
    table.addQuery("cluster|shards", 2, (session, _, reply) -> writeShards(session, reply));
    table.addQuery(
        "cluster|nodes", 2, (session, _, reply) -> writeNodes(createKnownLayout(session), reply));
    table.addQuery(
        "cluster|info",
        2,
        (_, _, reply) ->
            writeInfo(
                new ClusterLayout(services.getTopology()), services.service().isLoading(), reply));
    table.addQuery(
        "cluster|myid",
        2,
        (_, _, reply) -> {
          var layout = new ClusterLayout(services.getTopology());
          reply.writeBulk(layout.formatNodeId(layout.getTopology().localNode()));
        });
    table.addQuery(
        "cluster|keyslot",
        3,
        (_, arguments, reply) -> reply.writeInteger(Slots.computeSlot(arguments.getBytes(2))));
  }

  /** Returns the current layout, and records that the client of {@code session} is sent it. */
  private ClusterLayout createKnownLayout(Session session) {
    var layout = new ClusterLayout(services.getTopology());
    session.getSettings().setKnownTopology(layout.getTopology());
    return layout;
  }

  private void writeSlots(Session session, ReplyWriter reply) {
    ClusterLayout layout = createKnownLayout(session);
    reply.writeArrayHeader(layout.getRanges().size());
    for (SlotRange range : layout.getRanges()) {
      List<Node> nodes =
          session.getSettings().getProfile().replicaListing().listNodes(layout, range);
      reply.writeArrayHeader(2L + nodes.size());
      reply.writeInteger(range.firstSlot());
      reply.writeInteger(range.lastSlot());
      for (Node node : nodes) {
        reply.writeArrayHeader(4);
        reply.writeBulk(node.clientHost());
        reply.writeInteger(node.clientPort());
        reply.writeBulk(layout.formatNodeId(node));
        reply.writeMapHeader(0);
      }
    }
  }

  /** Writes one shard for each combination of owner and replicas. */
  private void writeShards(Session session, ReplyWriter reply) {
    ClusterLayout layout = createKnownLayout(session);
    Map<List<Node>, List<SlotRange>> shards =
        layout.getRanges().stream()
            .collect(
                Collectors.groupingBy(
                    range ->
                        session
                            .getSettings()
                            .getProfile()
                            .replicaListing()
                            .listNodes(layout, range),
                    LinkedHashMap::new,
                    Collectors.toList()));
    reply.writeArrayHeader(shards.size());
    shards.forEach(
        (nodes, ranges) -> {
          reply.writeMapHeader(2);
          reply.writeBulk("slots");
          reply.writeArrayHeader(2L * ranges.size());
          for (SlotRange range : ranges) {
            reply.writeInteger(range.firstSlot());
            reply.writeInteger(range.lastSlot());
          }
          reply.writeBulk("nodes");
          reply.writeArrayHeader(nodes.size());
          for (Node node : nodes) {

            reply.writeMapHeader(tls ? 8 : 7);
            reply.writeEntry("id", layout.formatNodeId(node));
            reply.writeEntry("port", node.clientPort());
            if (tls) {
              reply.writeEntry("tls-port", node.clientPort());
            }
            reply.writeEntry("ip", node.clientHost());
            reply.writeEntry("endpoint", node.clientHost());
            reply.writeEntry("role", node.equals(nodes.getFirst()) ? "master" : "replica");
            reply.writeEntry("replication-offset", 0);
            reply.writeEntry("health", layout.isReachable(node) ? "online" : "fail");
          }
        });
  }

  private static void writeNodes(ClusterLayout layout, ReplyWriter reply) {
    StringBuilder text = new StringBuilder();
    long epoch = layout.computeEpoch();
    String failureFlag = layout.isIsolated() ? ",fail?" : ",fail";
    for (Node node : layout.getTopology().nodes()) {
      boolean reachable = layout.isReachable(node);
      // Libraries send KEYS to every primary, even a failed one without slots.
      if (!reachable && !layout.isIsolated() && layout.getRangesOf(node).isEmpty()) {
        continue;
      }
      text.append(
          "%s %s:%d@0 %smaster%s - 0 0 %d %s"
              .formatted(
                  layout.formatNodeId(node),
                  node.clientHost(),
                  node.clientPort(),
                  Routing.isLocal(layout.getTopology(), node) ? "myself," : "",
                  reachable ? "" : failureFlag,
                  epoch,
                  reachable ? "connected" : "disconnected"));
      for (SlotRange range : layout.getRangesOf(node)) {
        text.append(' ').append(range.firstSlot()).append('-').append(range.lastSlot());
      }
      text.append('\n');
    }
    reply.writeText(text.toString());
  }

  /**
   * An election leaves the state "ok" while any slot is served, because clients refuse to connect
   * otherwise.
   */
  private static void writeInfo(ClusterLayout layout, boolean loading, ReplyWriter reply) {
    int servedCount =
        layout.getRanges().stream()
            .filter(SlotRange::served)
            .mapToInt(SlotRange::getSlotCount)
            .sum();
    long ownerCount =
        layout.getRanges().stream().map(range -> range.getOwner().nodeId()).distinct().count();
    List<String> lines =
        List.of(
            "cluster_state:" + (servedCount > 0 && !loading ? "ok" : "fail"),
            "cluster_slots_assigned:" + Slots.SLOT_COUNT,
            "cluster_slots_ok:" + servedCount,
            "cluster_slots_pfail:0",
            "cluster_slots_fail:" + (Slots.SLOT_COUNT - servedCount),
            "cluster_known_nodes:" + layout.getTopology().nodes().size(),
            "cluster_size:" + ownerCount,
            "cluster_current_epoch:" + layout.computeEpoch(),
            "cluster_my_epoch:" + layout.computeEpoch());
    reply.writeText(String.join("\r\n", lines) + "\r\n");
  }
}
