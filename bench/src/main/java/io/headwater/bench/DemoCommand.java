package io.headwater.bench;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.RunRecording;
import io.headwater.bench.report.BenchmarkReport;
import io.headwater.bench.report.Condition;
import io.headwater.bench.report.ReportSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code demo} command: a short benchmark run whose exit code depends on correctness alone. */
@Command(
    name = "demo",
    description = "Starts three sites, cuts and heals their link under load, and verifies them.")
public final class DemoCommand implements Callable<Integer> {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
  private static final int WRITES_PER_CORE = 150;
  private static final int MAX_WRITES_PER_SECOND = 3000;
  private static final int KEYS_PER_WRITE_RATE = 20;
  private static final int CUT_SECONDS = 20;
  private static final int QUEUE_SECONDS = 8;

  /** With fewer cores, JIT compilation in nine JVMs takes the whole machine for minutes. */
  private static final int MIN_CORES_FOR_NINE_NODES = 6;

  /** Below this, probes and headers rather than writes would determine the link's use. */
  private static final double MIN_LINK_MBPS = 3;

  @Spec private CommandSpec spec;

  @Option(names = "--dir", paramLabel = "DIR", description = "Temporary data of the sites.")
  private @Nullable Path directory;

  @Option(names = "--base-port", paramLabel = "PORT", description = "Default: any free range.")
  private @Nullable Integer basePort;

  @Option(names = "--json", description = "Prints the figures as JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    BenchmarkPlan plan = createPlan(Machine.inspectMachine());
    printLine("Headwater demo: a source site streams its writes to two sinks, 80 and 150 ms away.");
    printLine(
        "The link will be cut for %d s. The queue holds about %d s, so fullsync repairs the sinks."
            .formatted(CUT_SECONDS, QUEUE_SECONDS));
    RunRecording recording;
    var localOptions = new LocalOptions();
    localOptions.directory = directory;
    localOptions.basePort = basePort;
    try (var sites = new LocalSites(plan.cluster(), localOptions, null, null, this::printLine)) {
      var run = new BenchmarkRun(plan, 0, sites, PROGRESS_INTERVAL, this::printLine);
      sites.startSites(run.formatDataName(), false, run::executePreload);
      printLine("Dashboard: http://" + sites.getSourceAdminAddresses().getFirst() + "/");
      recording = run.executeRun(null, null);
    } catch (InterruptedException _) {
      printLine("Interrupted; the sites are stopped and their data is deleted");
      return ExitCode.SOFTWARE;
    }
    BenchmarkReport report = BenchmarkReport.computeReport(recording);
    printLine("");
    ReportSummary.formatFigures(report).forEach(this::printLine);
    boolean correct = printVerdict(report);
    printLine("The sites are stopped and their data is deleted.");
    if (json) {
      spec.commandLine().getOut().println(RunRecording.formatJson(report));
      spec.commandLine().getOut().flush();
    }
    return correct ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  static BenchmarkPlan createPlan(Machine machine) {
    int writeRate = Math.min(MAX_WRITES_PER_SECOND, WRITES_PER_CORE * machine.coreCount());
    var options = new PlanOptions();
    options.recovery = BenchmarkPlan.Recovery.OVERFLOW;
    options.restartDuringCut = false;
    options.nodeCount = machine.coreCount() < MIN_CORES_FOR_NINE_NODES ? 1 : 3;
    options.writesPerSecond = writeRate;
    options.keyCount = (long) KEYS_PER_WRITE_RATE * writeRate;
    options.linkMbps = Math.max(MIN_LINK_MBPS, PlanOptions.computeLinkMbps(writeRate));
    options.warmUp = "10s";
    options.steady = "10s";
    options.cut = CUT_SECONDS + "s";
    options.settle = "5s";
    options.catchUpTimeout = "120s";
    options.settings.put(
        PlanOptions.QUEUE_KEY,
        PlanOptions.formatBytes(
            (double) QUEUE_SECONDS * writeRate * PlanOptions.QUEUE_BYTES_PER_WRITE));
    return options.createPlan("demo", machine);
  }

  /** Latency limits are for the benchmark; the demo also runs on overloaded machines. */
  private boolean printVerdict(BenchmarkReport report) {
    List<Condition> failures =
        report.conditions().stream()
            .filter(condition -> condition.verdict() == Condition.Verdict.FAIL)
            .filter(condition -> condition.correctness() || condition.name().equals("caught_up"))
            .toList();
    printLine("");
    for (Condition failure : failures) {
      printLine("FAILED " + failure.name() + ": " + failure.detail());
    }
    if (failures.isEmpty()) {
      long keyCount = report.comparison().expectedKeyCount();
      printLine(
          String.format(
              Locale.ROOT,
              "All sites are equal: %,d keys match and %,d deleted keys are absent."
                  + " No answer was wrong.",
              keyCount,
              report.comparison().comparedKeyCount() - keyCount));
    }
    return failures.isEmpty();
  }

  private void printLine(String line) {
    var writer = json ? spec.commandLine().getErr() : spec.commandLine().getOut();
    writer.println(line);
    writer.flush();
  }
}
