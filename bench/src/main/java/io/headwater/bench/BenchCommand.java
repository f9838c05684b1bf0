package io.headwater.bench;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.report.BenchmarkReport;
import io.headwater.bench.report.Condition;
import io.headwater.bench.report.LagPlot;
import io.headwater.bench.report.ReportSummary;
import io.headwater.runtime.CoreAffinity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code bench} command; docs/internals/benchmark.md describes its method. */
@Command(
    name = "bench",
    sortOptions = false,
    subcommands = KeyCountCommand.class,
    description = {
      "Measures lag and catch-up after a link cut under load, and checks every answer.",
      "Prints the result as JSON. The exit code is 1 unless the run is valid."
    })
public final class BenchCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final String RECORDING_FILE = "recording.json";

  @Spec private CommandSpec spec;
  @Mixin private PlanOptions planOptions;
  @Mixin private RemoteOptions remoteOptions;
  @Mixin private LocalOptions localOptions;

  @Option(
      names = "--source-cpus",
      paramLabel = "N",
      description =
          "Pins the threads of local nodes, each source node to N CPUs of its own; 0 pins nothing.")
  private int sourceCpuCount;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "For the report, plot, recording and logs. Default: bench-results/TIME.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Runs nothing; reports on the recording.json files of one run's processes.")
  private List<Path> recordingFiles = new ArrayList<>();

  @Option(names = "--json", description = "No effect: the output is always JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Path output = Objects.requireNonNullElseGet(outputDirectory, BenchCommand::nameOutputDirectory);
    RunRecording recording;
    try {
      recording = recordingFiles.isEmpty() ? executeRun(output) : mergeRecordings();
    } catch (InterruptedException _) {
      printProgress("Interrupted");
      return ExitCode.SOFTWARE;
    }
    if (recording == null) {
      return ExitCode.OK;
    }
    Files.createDirectories(output);
    recording.writeFile(output.resolve(RECORDING_FILE));
    BenchmarkReport report = BenchmarkReport.computeReport(recording);
    String reportJson = RunRecording.formatJson(report);
    Files.writeString(output.resolve("report.json"), reportJson + "\n");
    Files.writeString(output.resolve("plot.svg"), LagPlot.renderSvg(recording));
    ReportSummary.formatFigures(report).forEach(this::printProgress);
    for (Condition condition : report.conditions()) {
      printProgress(
          "  %-12s %s: %s".formatted(condition.verdict(), condition.name(), condition.detail()));
    }
    printProgress("The run is %s; see %s".formatted(report.verdict(), output));
    spec.commandLine().getOut().println(reportJson);
    spec.commandLine().getOut().flush();
    return report.valid() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /** Returns null after {@code --preload only}. */
  private @Nullable RunRecording executeRun(Path output) throws IOException, InterruptedException {
    BenchmarkPlan plan;
    RemoteSites remoteSites = null;
    CpuLayout cpuLayout = null;
    try {
      boolean remote = !remoteOptions.sites.isEmpty();
      if (remote) {
        planOptions.siteCount = remoteOptions.sites.size();
      }
      plan =
          planOptions.createPlan(
              planOptions.getProfileName(), remote ? null : Machine.inspectMachine());
      remoteOptions.validateOptions(plan);
      localOptions.validateOptions(remote);
      if (remote) {
        remoteSites = new RemoteSites(remoteOptions, plan.cluster());
      } else {
        cpuLayout = CpuLayout.createLayout(plan, sourceCpuCount, CoreAffinity.listProcessCpus());
      }
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    Files.createDirectories(output);
    printProgress(BenchmarkReport.formatScale(plan));
    try (Sites sites =
        remoteSites != null
            ? remoteSites
            : new LocalSites(
                plan.cluster(),
                localOptions,
                cpuLayout,
                output.resolve("logs"),
                this::printProgress)) {
      var run =
          new BenchmarkRun(
              plan, remoteOptions.processIndex, sites, PROGRESS_INTERVAL, this::printProgress);
      if (sites instanceof LocalSites localSites) {
        localSites.startSites(run.formatDataName(), plan.fillerKeyCount() > 0, run::executePreload);
      } else if (remoteOptions.preload != RemoteOptions.Preload.SKIP) {
        run.executePreload();
      }
      return remoteOptions.preload == RemoteOptions.Preload.ONLY
          ? null
          : run.executeRun(remoteOptions.startTime, output.resolve(RECORDING_FILE));
    }
  }

  private RunRecording mergeRecordings() throws IOException {
    List<RunRecording> recordings = new ArrayList<>();
    for (Path file : recordingFiles) {
      recordings.add(RunRecording.readFile(file));
    }
    return RunRecording.mergeRecordings(recordings);
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }

  private static Path nameOutputDirectory() {
    var format = DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss").withZone(ZoneOffset.UTC);
    return Path.of(
        "bench-results", format.format(Instant.now()) + "-" + ProcessHandle.current().pid());
  }
}
