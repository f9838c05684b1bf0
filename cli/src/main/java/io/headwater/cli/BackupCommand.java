package io.headwater.cli;

import io.headwater.cli.backup.BackupWriter;
import io.headwater.cli.backup.Manifest;
import io.headwater.cli.backup.ProgressReporter;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "backup", description = "Copies a running site's data into a new directory.")
final class BackupCommand extends TransferCommand {
  @Override
  public Integer call() throws IOException, InterruptedException {
    var progress = new ProgressReporter(spec.commandLine().getErr());
    Manifest manifest =
        new BackupWriter(createClient(), createTransfer(progress), directory).writeBackup();
    return printResult(
        describeBackup(manifest, progress), report -> formatBackup("Backed up", report));
  }
}
