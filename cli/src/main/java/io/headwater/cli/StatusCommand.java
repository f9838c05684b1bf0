package io.headwater.cli;

import io.headwater.client.AdminClient;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows a site's role, replication lag and nodes.")
final class StatusCommand extends AdminCommand {
  private static final Duration WATCH_PERIOD = Duration.ofSeconds(1);
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Option(names = "--watch", description = "Repeat every second; with --json, one line each time.")
  boolean watch;

  @Override
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null without a terminal.
  public Integer call() throws IOException, InterruptedException {
    AdminClient client = createClient();
    if (!watch) {
      return printResult(client.getStatus(), StatusFormatter::formatStatus);
    }
    Console console = System.console();
    String separator = console != null && console.isTerminal() ? CLEAR_SCREEN : "\n";
    PrintWriter output = spec.commandLine().getOut();
    while (!output.checkError()) {
      try {
        printResult(client.getStatus(), status -> separator + StatusFormatter.formatStatus(status));
      } catch (IOException e) {
        spec.commandLine().getErr().println("error: " + e.getMessage());
        spec.commandLine().getErr().flush();
      }
      Thread.sleep(WATCH_PERIOD);
    }
    return ExitCode.OK;
  }
}
