package io.headwater.checker;

import io.headwater.checker.faults.FaultInjector;
import io.headwater.checker.history.History;
import io.headwater.checker.load.Site;
import io.headwater.checker.promises.CheckReport;
import io.headwater.client.ClientOptions;
import io.headwater.local.LocalDeployment;
import io.headwater.local.LocalNode;
import io.headwater.local.PortReservation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command {@code check}. Its exit code is 1 if the history violates a promise. */
@Command(
    name = "check",
    sortOptions = false,
    description =
        "Records client operations at all sites under faults, and checks that history against each promise.")
public final class CheckCommand implements Callable<Integer> {
  private static final int SITE_COUNT = 3;

  @Spec CommandSpec spec;
  @Mixin CheckOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      options.validateOptions();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    CheckReport report =
        options.historyFile == null
            ? recordAndCheck()
            : CheckReport.checkHistory(History.readFile(options.historyFile));
    PrintWriter output = spec.commandLine().getOut();
    output.println(options.json ? History.MAPPER.writeValueAsString(report) : formatReport(report));
    output.flush();
    return report.valid() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private CheckReport recordAndCheck() throws IOException, InterruptedException {
    Path historyFile = Files.createDirectories(options.directory).resolve("history.jsonl.gz");
    var deployment = new LocalDeployment(options.directory.resolve("sites"));
    if (deployment.exists()) {
      throw new ParameterException(
          spec.commandLine(),
          "%s holds the sites of another check; use another --dir, or run 'local down --delete --dir %<s'"
              .formatted(deployment.getDirectory()));
    }
    List<Site> runningSites = options.listRunningSites();
    if (runningSites.isEmpty()) {
      recordLocalSites(deployment, historyFile);
    } else {
      new RecordingRun(options, runningSites, null, this::printProgress).recordHistory(historyFile);
    }
    printProgress("Checking " + historyFile);
    CheckReport report = CheckReport.checkHistory(History.readFile(historyFile));
    History.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(options.directory.resolve("report.json").toFile(), report);
    if (report.valid()) {
      deployment.destroy();
    } else if (deployment.exists()) {
      printProgress("The nodes' logs and data remain in " + deployment.getDirectory());
    }
    return report;
  }

  private void recordLocalSites(LocalDeployment deployment, Path historyFile)
      throws IOException, InterruptedException {
    var shutdownHook = new Thread(() -> stopSites(deployment));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try (PortReservation ports =
        options.basePort == null
            ? PortReservation.reserveForGrowth(
                SITE_COUNT, options.nodeCount, FaultInjector.MAX_ADDED_NODE_COUNT)
            : null) {
      try {
        deployment.start(
            options
                .createDeploymentOptions()
                .setSiteCount(SITE_COUNT)
                .setBasePort(
                    ports == null ? options.basePort : Integer.valueOf(ports.getBasePort()))
                .setProgressListener(this::printProgress));
        List<Site> sites = new ArrayList<>();
        for (String name : deployment.getSiteNames()) {
          sites.add(
              new Site(
                  name,
                  deployment.getClientAddresses(name),
                  ClientOptions.DEFAULT,
                  Site.createAdminClients(deployment.getAdminAddresses(name), null)));
        }
        new RecordingRun(options, sites, deployment, this::printProgress)
            .recordHistory(historyFile);
      } finally {
        stopSites(deployment);
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      }
    }
  }

  private static void stopSites(LocalDeployment deployment) {
    try {
      if (deployment.exists()) {
        // SIGKILL leaves the data of a failed check as it was.
        deployment.killNodes(deployment.getNodes().stream().map(LocalNode::name).toList());
        deployment.stop();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void printProgress(String message) {
    spec.commandLine()
        .getErr()
        .println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
    spec.commandLine().getErr().flush();
  }

  private static String formatReport(CheckReport report) {
    var text = new StringBuilder();
    for (CheckReport.CheckerResult checker : report.checkers()) {
      text.append(
          String.format(
              Locale.ROOT,
              "%-28s %,12d checks %,8d violations%n",
              checker.name(),
              checker.checkedCount(),
              checker.violationCount()));
      checker.violations().forEach(violation -> text.append("  ").append(violation).append('\n'));
    }
    for (CheckReport.Takeover takeover : report.takeovers()) {
      text.append(
          String.format(
              Locale.ROOT,
              "Takeover by %s%s: loss window from %.2f s before the loss; promote took %.2f s%n",
              takeover.site(),
              takeover.steadyState() ? " in steady state" : "",
              takeover.windowLeadSeconds(),
              takeover.commandSeconds()));
    }
    text.append(
        String.format(
            Locale.ROOT,
            "Faults after which verify reported known gaps: %d; lost switchover replies: %d%n",
            report.verifyGaps().faultCount(),
            report.lostSwitchoverReplyCount()));
    return text.append(
            String.format(
                Locale.ROOT,
                "%s: %.0f s, operations %s, faults %s",
                report.valid() ? "Valid" : "VIOLATED",
                report.durationSeconds(),
                report.operations(),
                report.faults()))
        .toString();
  }
}
