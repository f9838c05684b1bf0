package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = "Completes a rolling upgrade.",
    subcommands = UpgradeCommand.Finalize.class)
final class UpgradeCommand {
  private UpgradeCommand() {}

  @Command(
      name = "finalize",
      description = "Raises cluster_version at all sites, once every node runs the new release.")
  static final class Finalize extends AdminCommand {
    @Option(names = "--yes", description = "Confirm that no node will go back.")
    boolean confirmed;

    @Override
    public Integer call() throws IOException {
      return printResult(
          runOperation("/v1/upgrade/finalize", createOptions().put("yes", confirmed)),
          Finalize::formatReport);
    }

    private static String formatReport(JsonNode report) {
      int previousVersion = report.path("previous_cluster_version").asInt();
      int version = report.path("cluster_version").asInt();
      return version == previousVersion
          ? "cluster_version stays " + version + ", the highest that the nodes support."
          : "Raised cluster_version from " + previousVersion + " to " + version + ".";
    }
  }
}
