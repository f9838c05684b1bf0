package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "promote",
    description = "Makes a sink the source; drains the current source first if it is reachable.")
final class PromoteCommand extends AdminCommand {
  @Option(names = "--yes", description = "Accept the loss of writes within the reported window.")
  boolean confirmed;

  @Option(names = "--dry-run", description = "Change nothing; report the loss window as of now.")
  boolean dryRun;

  @Option(
      names = "--above-epoch",
      paramLabel = "N",
      description =
          "Exceed an epoch number that this site has not heard of. With --force, copy no other site's data.")
  int aboveEpoch;

  @Option(
      names = "--force",
      description =
          "Do not drain the source, and do without sites that do not answer; their newer values become lost writes.")
  boolean force;

  @Override
  public Integer call() throws IOException {
    JsonNode result =
        runOperation(
            "/v1/promote",
            createOptions()
                .put("yes", confirmed)
                .put("dry_run", dryRun)
                .put("force", force)
                .put("above_epoch", aboveEpoch));
    String prefix = dryRun ? "Would promote to " : "Promoted to ";
    return printResult(result, report -> prefix + PromotionFormatter.formatPromotion(report));
  }
}
