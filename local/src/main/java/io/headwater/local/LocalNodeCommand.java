package io.headwater.local;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** The {@code local node} command. */
@Command(name = "node", description = "Add and remove nodes; inject and end node faults.")
final class LocalNodeCommand {
  /** The nodes that a subcommand applies to. */
  static final class Selection {
    @Parameters(paramLabel = "NODE", arity = "1..*", description = "A node, such as site-a-1.")
    List<String> names;
  }

  private interface NodeAction {
    void run(LocalDeployment deployment, String name) throws IOException;
  }

  @ParentCommand private LocalCommand parent;

  @Command(name = "add", description = "Add nodes to a site and wait for the rebalancing.")
  void addNodes(
      @Option(
              names = "--site",
              paramLabel = "NAME",
              defaultValue = "site-a",
              description = "The site.")
          String site,
      @Option(
              names = "--count",
              paramLabel = "N",
              defaultValue = "1",
              description = "The number of nodes.")
          int count)
      throws IOException {
    parent.runAction(
        deployment ->
            parent.printProgress(
                "Added "
                    + String.join(
                        ", ",
                        deployment.addNodes(site, count).stream().map(LocalNode::name).toList())));
  }

  @Command(name = "remove", description = "Move all replicas off nodes and delete the nodes.")
  void removeNodes(@Mixin Selection selection) throws IOException {
    runForAll(selection, "Removed", deployment -> deployment.removeNodes(selection.names));
  }

  @Command(name = "kill", description = "Send SIGKILL.")
  void killNodes(@Mixin Selection selection) throws IOException {
    runForAll(selection, "Killed", deployment -> deployment.killNodes(selection.names));
  }

  @Command(name = "start", description = "Restart on the node's data directory.")
  void startNodes(@Mixin Selection selection) throws IOException {
    runForAll(selection, "Started", deployment -> deployment.startNodes(selection.names));
  }

  @Command(name = "pause", description = "Send SIGSTOP.")
  void pauseNodes(@Mixin Selection selection) throws IOException {
    runForEach(selection, "Paused", LocalDeployment::pauseNode);
  }

  @Command(name = "resume", description = "Send SIGCONT.")
  void resumeNodes(@Mixin Selection selection) throws IOException {
    runForEach(selection, "Resumed", LocalDeployment::resumeNode);
  }

  @Command(name = "isolate", description = "Cut off from all other nodes, but not from clients.")
  void isolateNodes(@Mixin Selection selection) throws IOException {
    runForEach(selection, "Isolated", LocalDeployment::isolateNode);
  }

  @Command(name = "slow", description = "Delay the traffic with all other nodes by up to 0.14 s.")
  void slowNodes(@Mixin Selection selection) throws IOException {
    runForEach(selection, "Slowed", LocalDeployment::slowNode);
  }

  @Command(name = "reconnect", description = "End the isolation or the delay.")
  void reconnectNodes(@Mixin Selection selection) throws IOException {
    runForEach(selection, "Reconnected", LocalDeployment::reconnectNode);
  }

  private void runForEach(Selection selection, String verb, NodeAction action) throws IOException {
    runForAll(
        selection,
        verb,
        deployment -> {
          for (String name : selection.names) {
            action.run(deployment, name);
          }
        });
  }

  private void runForAll(Selection selection, String verb, LocalCommand.Action action)
      throws IOException {
    parent.runAction(
        deployment -> {
          for (String name : selection.names) {
            var _ = deployment.getNode(name); // An unknown name fails before any node is affected.
          }
          action.run(deployment);
          parent.printProgress(verb + " " + String.join(", ", selection.names));
        });
  }
}
