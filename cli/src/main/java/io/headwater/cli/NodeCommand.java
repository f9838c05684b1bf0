package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Manages the nodes of a site.",
    subcommands = {
      NodeCommand.ListNodes.class,
      NodeCommand.Add.class,
      NodeCommand.Replace.class,
      NodeCommand.Remove.class,
      NodeCommand.Evacuate.class,
      NodeCommand.OverrideRecovery.class
    })
final class NodeCommand {
  private NodeCommand() {}

  private static String formatNodes(JsonNode report) {
    String format = "%-20s %4s  %-10s %-9s %-9s %8s %8s%n";
    var text =
        new StringBuilder(
            String.format(
                format, "NODE", "ID", "ZONE", "STATE", "REACHABLE", "REPLICAS", "PLANNED"));
    for (JsonNode node : report.path("nodes")) {
      text.append(
          String.format(
              format,
              node.path("name").asText(),
              node.path("id"),
              node.path("zone").asText(),
              node.path("state").asText(),
              node.path("reachable").asBoolean() ? "yes" : "no",
              node.path("replica_count"),
              node.path("planned_replica_count")));
    }
    return text
        + "Replica moves: %s remaining, %s in progress"
            .formatted(report.path("remaining_moves"), report.path("active_moves"));
  }

  @Command(name = "list", description = "Shows the nodes, their replicas and the remaining moves.")
  static final class ListNodes extends AdminCommand {
    @Option(names = "--wait", description = "Wait until all changes are complete.")
    boolean waits;

    @Override
    public Integer call() throws IOException {
      return printResult(
          runOperation("/v1/node/list", createOptions().put("wait", waits)),
          NodeCommand::formatNodes);
    }
  }

  abstract static class NewNode extends AdminCommand {
    @Option(
        names = "--client-address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "The new node's address for clients.")
    String clientAddress;

    @Option(
        names = "--admin-address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Its address for the admin API.")
    String newAdminAddress;

    @Option(
        names = "--peer-address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Its address within the site.")
    String peerAddress;

    @Option(
        names = "--link-address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Its address for other sites.")
    String linkAddress;

    @Option(names = "--zone", paramLabel = "NAME", description = "Its failure domain.")
    @Nullable String zone;

    final int addNode(String name, ObjectNode options) throws IOException {
      options
          .put("node", name)
          .put("zone", zone)
          .put("client_address", clientAddress)
          .put("admin_address", newAdminAddress)
          .put("peer_address", peerAddress)
          .put("link_address", linkAddress);
      return printResult(
          runOperation("/v1/node/" + spec.name(), options),
          report ->
              "Added %s. Start it with `id = %s` in the [node] table of its configuration."
                  .formatted(name, report.path("id")));
    }
  }

  @Command(name = "add", description = "Adds a node, which gets replicas once it runs.")
  static final class Add extends NewNode {
    @Parameters(paramLabel = "NAME", description = "The new node.")
    String node;

    @Override
    public Integer call() throws IOException {
      return addNode(node, createOptions());
    }
  }

  @Command(name = "replace", description = "Adds a node that takes over the replicas of another.")
  static final class Replace extends NewNode {
    @Parameters(
        index = "0",
        paramLabel = "OLD",
        description = "The node to remove; it may be down.")
    String replacedNode;

    @Parameters(index = "1", paramLabel = "NEW", description = "The new node.")
    String node;

    @Override
    public Integer call() throws IOException {
      return addNode(node, createOptions().put("replaces", replacedNode));
    }
  }

  @Command(name = "remove", description = "Moves all replicas off nodes, which then stop.")
  static final class Remove extends AdminCommand {
    @Parameters(paramLabel = "NAME", arity = "1..*", description = "The nodes; they may be down.")
    List<String> nodes;

    @Option(names = "--wait", description = "Wait until the nodes have been removed.")
    boolean waits;

    @Override
    public Integer call() throws IOException {
      return printResult(
          runOperation(
              "/v1/node/remove", createOptions().put("wait", waits).putPOJO("nodes", nodes)),
          NodeCommand::formatNodes);
    }
  }

  @Command(
      name = "evacuate",
      description = "Re-creates the replicas of unreachable nodes in any zone, until they return.")
  static final class Evacuate extends AdminCommand {
    @Parameters(paramLabel = "NAME", arity = "0..*", description = "The nodes.")
    List<String> nodes = List.of();

    @Option(names = "--zone", paramLabel = "NAME", description = "All unreachable nodes of a zone.")
    @Nullable String zone;

    @Option(names = "--wait", description = "Wait until the replicas are complete.")
    boolean waits;

    @Override
    public Integer call() throws IOException {
      ObjectNode options = createOptions().put("zone", zone).put("wait", waits);
      return printResult(
          runOperation(
              "/v1/node/evacuate", nodes.isEmpty() ? options : options.putPOJO("nodes", nodes)),
          NodeCommand::formatNodes);
    }
  }

  @Command(
      name = "override-recovery",
      description = "Lets a node vote although it cannot prove that its disk is current.")
  static final class OverrideRecovery extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The node.")
    String node;

    @Option(names = "--yes", description = "Accept that an outdated disk loses writes.")
    boolean confirmed;

    @Override
    public Integer call() throws IOException {
      return printResult(
          runOperation(
              "/v1/node/override-recovery",
              createOptions().put("node", node).put("yes", confirmed)),
          report -> "Replicas declared current: " + report.path("replica_count").asInt());
    }
  }
}
