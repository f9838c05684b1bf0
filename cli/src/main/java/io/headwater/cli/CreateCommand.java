package io.headwater.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "create",
    description = "Makes the empty source of a new deployment answer clients.")
final class CreateCommand extends AdminCommand {
  @Option(names = "--force", description = "Serve what the site holds although it has lost data.")
  boolean force;

  @Override
  public Integer call() throws IOException {
    return printResult(
        runOperation("/v1/create", createOptions().put("force", force)),
        report -> {
          int partitionCount = report.path("created_partition_count").asInt();
          String site = report.path("site").asText();
          return partitionCount == 0
              ? site + " has been created before; nothing changed."
              : "Created %d partitions of %s.".formatted(partitionCount, site);
        });
  }
}
