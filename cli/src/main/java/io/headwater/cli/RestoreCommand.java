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
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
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

  private static final Duration POLL_PERIOD = Duration.ofMillis(200);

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
      description = "Do not adopt from this site, which the restored site does not know.")
  List<String> ignoredSites = new ArrayList<>();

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
              .restoreSite(role == SiteRole.SOURCE, aboveEpoch, ignoredSites);
    }
    if (role == SiteRole.SINK) {
      return printResult(
          BackupReports.describeCopy(number, manifest, transfer, totals),
          report ->
              BackupReports.formatTransfer("Restored", report)
                  + "Run `sink resume` at the source. This site serves reads once it has caught up.");
    }
    JsonNode status = awaitWrites(client, transfer.getProgress());
    ObjectNode result = BackupReports.describeCopy(number, manifest, transfer, totals);
    result.set("epoch", status.path("epoch"));
    result.set("sinks", status.path("sinks"));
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
    if (role != SiteRole.SOURCE && aboveEpoch != 0) {
      throw new ParameterException(spec.commandLine(), "--above-epoch requires --as source");
    }
    if (role != SiteRole.SOURCE && !ignoredSites.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "--ignore-site requires --as source");
    }
  }

  private static JsonNode awaitWrites(AdminClient client, ProgressReporter progress)
      throws IOException, InterruptedException {
    while (true) {
      JsonNode status = client.getStatus();
      if (!status.path("role").asText().equals("source")) {
        throw new IOException(
            "the data is restored, but %s is the source in a higher epoch; this site is now its sink"
                .formatted(status.path("source").asText()));
      }
      if (status.path("accepting_writes").asBoolean()) {
        return status;
      }
      progress.reportProgress(() -> "taking newer records from the sinks\n" + formatSinks(status));
      Thread.sleep(POLL_PERIOD);
    }
  }

  private static String formatSource(JsonNode report) {
    return BackupReports.formatTransfer("Restored", report)
        + "This site is the source in epoch %d.\n".formatted(report.path("epoch").asInt())
        + formatSinks(report);
  }

  private static String formatSinks(JsonNode report) {
    return report
        .path("sinks")
        .valueStream()
        .map(
            sink ->
                "%s: %s. %s"
                    .formatted(
                        sink.path("name").asText(),
                        sink.path("state").asText(),
                        sink.path("cause").asText()))
        .collect(Collectors.joining("\n"));
  }
}
