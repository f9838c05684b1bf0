package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.headwater.cli.backup.BackupDirectory;
import io.headwater.cli.backup.BackupLoader;
import io.headwater.cli.backup.BackupVerifier;
import io.headwater.cli.backup.Manifest;
import io.headwater.cli.backup.ProgressReporter;
import io.headwater.cli.backup.ReplicaCopier;
import io.headwater.cli.backup.Transfer;
import io.headwater.client.AdminClient;
import io.headwater.cluster.operations.SiteOperations;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Loads a backup into an empty, running site.")
final class RestoreCommand extends AdminCommand {
  enum SiteRole {
    SOURCE,
    SINK
  }

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  @Parameters(paramLabel = "DIRECTORY", description = BackupCommand.DIRECTORY_DESCRIPTION)
  Path path;

  @Option(
      names = "--backup",
      paramLabel = "N",
      description = "Restore this backup instead of the newest.")
  @Nullable Integer selectedNumber;

  @Mixin TransferOptions options;

  @Option(
      names = "--as",
      paramLabel = "source|sink",
      description = "A source starts a new epoch; a sink then needs only the differences.")
  @Nullable SiteRole role;

  @Option(names = "--yes", description = "Confirm that the other sites will follow this source.")
  boolean confirmed;

  @Option(
      names = "--above-epoch",
      paramLabel = "N",
      description = "Exceed the epoch number of a site that is unreachable.")
  int aboveEpoch;

  @Option(
      names = "--ignore-site",
      paramLabel = "NAME",
      description =
          "Do without this site if it does not answer; its newer values become lost writes.")
  List<String> ignoredSites = new ArrayList<>();

  @Option(
      names = "--force",
      description = "Do without all members that do not answer, and replace a working source.")
  boolean force;

  @Option(names = "--verify-only", description = "Check the backup's files and contact no site.")
  boolean verifyOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    validateOptions();
    Transfer transfer = options.createTransfer(spec);
    AdminClient client = createClient();
    int number;
    Manifest manifest;
    ReplicaCopier.Totals totals;
    try (var directory = BackupDirectory.openDirectory(path, BackupDirectory.Access.READ)) {
      number = directory.selectNumber(selectedNumber);
      manifest = directory.readManifest(number);
      if (verifyOnly) {
        new BackupVerifier(transfer, directory).verifyChecksums(manifest);
        return printResult(
            BackupReports.describeTransfer(number, manifest, transfer),
            report -> BackupReports.formatTransfer("Verified", report));
      }
      totals =
          new BackupLoader(client, transfer, directory, manifest)
              .loadBackup(role == SiteRole.SOURCE, ignoredSites);
    }
    if (role == SiteRole.SINK) {
      return printResult(
          BackupReports.describeCopy(number, manifest, transfer, totals),
          report ->
              BackupReports.formatTransfer("Restored", report)
                  + "Run `sink resume` at the source. This site serves reads once it has caught up.");
    }
    JsonNode promotion = promoteSite(client, transfer.getProgress());
    ObjectNode result = BackupReports.describeCopy(number, manifest, transfer, totals);
    result.set("epoch", promotion.path("epoch"));
    result.set("promotion", promotion);
    result.set("sinks", client.getStatus().path("sinks"));
    return printResult(result, RestoreCommand::formatSource);
  }

  private void validateOptions() {
    if (verifyOnly == (role != null)) {
      throw new ParameterException(
          spec.commandLine(), "expected one of --as source, --as sink and --verify-only");
    }
    if (role == SiteRole.SOURCE && !confirmed) {
      throw new ParameterException(
          spec.commandLine(),
          "this site becomes the source of all sites in a new epoch; confirm with --yes");
    }
    if (role != SiteRole.SOURCE && (aboveEpoch != 0 || force || !ignoredSites.isEmpty())) {
      throw new ParameterException(
          spec.commandLine(), "--above-epoch, --force and --ignore-site require --as source");
    }
    if (aboveEpoch < 0 || aboveEpoch > SiteOperations.MAX_EPOCH_NUMBER) {
      throw new ParameterException(
          spec.commandLine(),
          "--above-epoch=%d; expected 0 to %d"
              .formatted(aboveEpoch, SiteOperations.MAX_EPOCH_NUMBER));
    }
  }

  /** A request waits for a limited time, and the copy of the sinks' newer data may take longer. */
  private JsonNode promoteSite(AdminClient client, ProgressReporter progress)
      throws IOException, InterruptedException {
    ObjectNode request =
        createOptions().put("yes", confirmed).put("above_epoch", aboveEpoch).put("force", force);
    ignoredSites.forEach(site -> request.withArrayProperty("ignored_sites").add(site));
    progress.reportProgress(() -> "asking the other sites for newer data");
    while (true) {
      try {
        return client.postJson("/v1/restore/promote", request);
      } catch (IOException e) {
        if (!(e instanceof AdminClient.RejectedException rejection)
            || rejection.getStatusCode() != HttpURLConnection.HTTP_UNAVAILABLE
            || !isCatchingUp(client.getStatus())) {
          throw new IOException(
              e.getMessage()
                  + "; the backup is loaded, and repeating this command continues with the promotion",
              e);
        }
        progress.reportProgress(() -> String.valueOf(e.getMessage()));
        // A repeated --force would start another promotion.
        request.put("force", false);
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static boolean isCatchingUp(JsonNode status) {
    return status.path("source").equals(status.path("site"))
        && !status.path("waiting").hasNonNull("required_command");
  }

  private static String formatSource(JsonNode report) {
    return BackupReports.formatTransfer("Restored", report)
        + "Promoted to "
        + PromotionFormatter.formatPromotion(report.path("promotion"));
  }
}
