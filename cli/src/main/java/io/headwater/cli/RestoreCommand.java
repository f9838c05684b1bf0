package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.headwater.cli.backup.BackupLoader;
import io.headwater.cli.backup.ProgressReporter;
import io.headwater.client.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(name = "restore", description = "Loads a backup into an empty, running site.")
final class RestoreCommand extends TransferCommand {
  enum SiteRole {
    SOURCE,
    SINK
  }

  private static final Duration POLL_PERIOD = Duration.ofMillis(200);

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

  @Option(names = "--verify-only", description = "Check the backup's files and contact no site.")
  boolean verifyOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    validateOptions();
    var progress = new ProgressReporter(spec.commandLine().getErr());
    AdminClient client = createClient();
    BackupLoader loader = BackupLoader.verifyBackup(createTransfer(progress), directory);
    if (verifyOnly) {
      return printResult(
          describeBackup(loader.getManifest(), progress),
          report -> formatBackup("Verified", report));
    }
    loader.restoreSite(client, role == SiteRole.SOURCE, aboveEpoch);
    if (role == SiteRole.SINK) {
      return printResult(
          describeBackup(loader.getManifest(), progress),
          report ->
              formatBackup("Restored", report)
                  + "Run `sink resume` at the source. This site serves reads once it has caught up.");
    }
    JsonNode status = awaitWrites(client, progress);
    ObjectNode result = describeBackup(loader.getManifest(), progress);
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
      progress.reportProgress(
          () -> "taking newer records from the sinks; to skip a sink, run `sink pause`");
      Thread.sleep(POLL_PERIOD);
    }
  }

  private static String formatSource(JsonNode report) {
    return formatBackup("Restored", report)
        + "This site is the source in epoch %d.\n".formatted(report.path("epoch").asInt())
        + report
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
