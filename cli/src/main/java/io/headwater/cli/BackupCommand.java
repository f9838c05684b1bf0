package io.headwater.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.headwater.cli.backup.BackupDirectory;
import io.headwater.cli.backup.BackupDirectory.Access;
import io.headwater.cli.backup.BackupVerifier;
import io.headwater.cli.backup.BackupWriter;
import io.headwater.cli.backup.Manifest;
import io.headwater.cli.backup.Transfer;
import io.headwater.client.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description =
        "Adds a backup of a running site to a directory. It copies only the files that the directory lacks.",
    subcommands = {
      BackupCommand.ListBackups.class,
      BackupCommand.Verify.class,
      BackupCommand.Delete.class
    })
final class BackupCommand extends AdminCommand {
  static final String DIRECTORY_DESCRIPTION = "The directory of the backups.";

  /** Optional only because the subcommands take their own. */
  @Parameters(paramLabel = "DIRECTORY", arity = "0..1", description = DIRECTORY_DESCRIPTION)
  @Nullable Path path;

  @Mixin TransferOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (path == null) {
      throw new ParameterException(spec.commandLine(), "expected DIRECTORY or a subcommand");
    }
    Transfer transfer = options.createTransfer(spec);
    AdminClient client = createClient();
    try (var directory = BackupDirectory.openDirectory(path, Access.ADD)) {
      var writer = new BackupWriter(client, transfer, directory);
      int number = writer.writeBackup();
      return printResult(
          BackupReports.describeCopy(
              number, directory.readManifest(number), transfer, writer.getTotals()),
          report -> BackupReports.formatTransfer("Backed up", report));
    }
  }

  /** A subcommand, which contacts no site. */
  abstract static class DirectoryCommand extends ReportingCommand {
    @Parameters(paramLabel = "DIRECTORY", description = DIRECTORY_DESCRIPTION)
    Path path;
  }

  @Command(name = "list", description = "Lists the complete backups in a directory.")
  static final class ListBackups extends DirectoryCommand {
    @Override
    public Integer call() throws IOException {
      ObjectNode result = createOptions();
      ArrayNode backups = result.putArray("backups");
      ArrayNode damagedBackups = result.putArray("damaged_backups");
      try (var directory = BackupDirectory.openDirectory(path, Access.READ)) {
        for (int number : directory.listNumbers()) {
          try {
            backups.add(BackupReports.describeBackup(number, directory.readManifest(number)));
          } catch (IOException e) {
            damagedBackups.addObject().put("backup", number).put("error", e.getMessage());
          }
        }
      }
      int exitCode = printResult(result, BackupReports::formatList);
      return damagedBackups.isEmpty() ? exitCode : ExitCode.SOFTWARE;
    }
  }

  @Command(name = "verify", description = "Checks every file of the backups against its checksum.")
  static final class Verify extends DirectoryCommand {
    @Option(names = "--backup", paramLabel = "N", description = "Check only this backup.")
    @Nullable Integer selectedNumber;

    @Mixin TransferOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Transfer transfer = options.createTransfer(spec);
      ObjectNode result = createOptions();
      ArrayNode backups = result.putArray("backups");
      var failures = new StringJoiner("\n");
      try (var directory = BackupDirectory.openDirectory(path, Access.READ)) {
        int newestNumber = directory.selectNumber(selectedNumber);
        var verifier = new BackupVerifier(transfer, directory);
        for (int number :
            selectedNumber == null ? directory.listNumbers() : List.of(newestNumber)) {
          try {
            Manifest manifest = directory.readManifest(number);
            verifier.verifyChecksums(manifest);
            backups.add(BackupReports.describeBackup(number, manifest));
          } catch (IOException e) {
            failures.add("backup %d: %s".formatted(number, e.getMessage()));
          }
        }
      }
      if (failures.length() > 0) {
        throw new IOException(failures.toString());
      }
      return printResult(
          result, report -> BackupReports.formatList(report) + "All files match their checksums.");
    }
  }

  @Command(
      name = "delete",
      description = "Deletes backups, and all files that no remaining backup needs.")
  static final class Delete extends DirectoryCommand {
    @Option(names = "--backup", paramLabel = "N", description = "Delete this backup.")
    @Nullable Integer selectedNumber;

    @Option(
        names = "--keep",
        paramLabel = "COUNT",
        description = "Delete all but the newest COUNT backups.")
    @Nullable Integer keptCount;

    @Option(names = "--yes", description = "Confirm the deletion.")
    boolean confirmed;

    @Override
    public Integer call() throws IOException {
      validateOptions();
      ObjectNode result = createOptions();
      try (var directory = BackupDirectory.openDirectory(path, Access.DELETE)) {
        List<Integer> numbers = directory.listNumbers();
        List<Integer> deleted =
            keptCount == null
                ? List.of(directory.selectNumber(selectedNumber))
                : numbers.subList(0, Math.max(0, numbers.size() - keptCount));
        deleted.forEach(result.putArray("deleted_backups")::add);
        result.put("deleted_bytes", directory.deleteBackups(deleted));
      }
      return printResult(
          result,
          report ->
              String.format(
                  Locale.ROOT,
                  "Deleted the backups %s and %,d bytes.",
                  report.path("deleted_backups"),
                  report.path("deleted_bytes").asLong()));
    }

    private void validateOptions() {
      if ((selectedNumber == null) == (keptCount == null)) {
        throw new ParameterException(spec.commandLine(), "expected one of --backup and --keep");
      }
      if (keptCount != null && keptCount < 1) {
        throw new ParameterException(
            spec.commandLine(), "--keep=%d; expected at least 1".formatted(keptCount));
      }
      if (!confirmed) {
        throw new ParameterException(
            spec.commandLine(), "a deleted backup cannot be recovered; confirm with --yes");
      }
    }
  }
}
