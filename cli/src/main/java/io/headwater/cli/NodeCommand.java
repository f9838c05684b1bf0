package io.headwater.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Manages the nodes of a site.",
    subcommands = NodeCommand.OverrideRecovery.class)
final class NodeCommand {
  private NodeCommand() {}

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
