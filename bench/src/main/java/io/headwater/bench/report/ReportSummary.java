package io.headwater.bench.report;

import static io.headwater.bench.report.BenchmarkReport.formatNumber;

import io.headwater.bench.recording.RunRecording;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The main figures of a report as lines of text. */
public final class ReportSummary {
  private final List<String> lines = new ArrayList<>();

  private ReportSummary() {}

  public static List<String> formatFigures(BenchmarkReport report) {
    var summary = new ReportSummary();
    summary.lines.add(report.scale());
    LagFigures lag = report.lag();
    summary.addLine("Steady lag p99", lag.steadyP99Seconds(), "s");
    summary.addLine("Catch-up time", lag.catchUpSeconds(), "s");
    summary.addLine("Catch-up time according to status", lag.statusCatchUpSeconds(), "s");
    summary.addLine("Catch-up time / cut", lag.catchUpRatio(), "");
    if (report.link() != null) {
      summary.addLinkLines(report.link());
    }
    if (report.search() != null) {
      summary.addLine(
          "Highest sustained write rate", (double) report.search().maxWritesPerSecond(), "/s");
    }
    RunRecording.Fullsync fullsync = report.timeline().fullsync();
    if (fullsync != null && fullsync.error() == null) {
      summary.addLine("Fullsync of equal sites under load", fullsync.durationSeconds(), "s");
    }
    for (RunRecording.Restart restart : report.timeline().restarts()) {
      summary.addLine(
          "From the signal until " + restart.node() + " is ready",
          restart.interval().computeDurationSeconds(),
          "s");
    }
    if (lag.faultRecoverySeconds() != null) {
      summary.addLine("Until lag is within 2 s again", lag.faultRecoverySeconds(), "s");
      summary.addLine("Slowest write", report.requests().writes().maxMs(), "ms");
      summary.addLine(
          "Attempts with an unknown outcome",
          (double) report.requests().unknownOutcomes().getCount(),
          "");
    }
    RunRecording.Rebuild rebuild = report.timeline().rebuild();
    if (rebuild != null) {
      summary.addLine(
          "Tree rebuild of " + rebuild.keysRead() + " keys",
          rebuild.interval().computeDurationSeconds(),
          "s");
    }
    summary.addCpuLines(report.resources());
    report
        .requests()
        .writeP99MsByPhase()
        .forEach((phase, millis) -> summary.addLine("Write p99, " + phase, millis, "ms"));
    summary.addLine("Read p99, worst site and window", report.requests().worstReadP99Ms(), "ms");
    summary.addLine(
        "Echo p99, worst window",
        report.requests().windows().stream()
            .map(RequestFigures.Window::echoP99Ms)
            .max(Double::compare)
            .orElse(null),
        "ms");
    return summary.lines;
  }

  private void addCpuLines(ResourceFigures resources) {
    resources
        .phases()
        .forEach((phase, usage) -> addSiteLine("CPU by site, " + phase, usage.cpuSeconds(), "s"));
    addLine("CPU per write, all nodes, without reads", resources.cpuMicrosPerWrite(), "us");
    addSiteLine("CPU per read by site, without writes", resources.cpuMicrosPerRead(), "us");
  }

  private void addSiteLine(String label, Map<String, Double> values, String unit) {
    if (!values.isEmpty()) {
      addText(
          label,
          values.values().stream()
              .map(BenchmarkReport::formatNumber)
              .collect(Collectors.joining(", ")),
          unit);
    }
  }

  private void addText(String label, String text, String unit) {
    lines.add("  %-40s %8s %s".formatted(label, text, unit).stripTrailing());
  }

  private void addLinkLines(LinkFigures link) {
    addLine("Link bytes per write per sink", link.steady().bytesPerWritePerSink(), "");
    addLine("  at which the link is full", link.roofline().budgetBytesPerWritePerSink(), "");
    if (link.catchUp() != null && link.repair() != null) {
      addLine(
          "Bytes per missed write per sink, gross",
          link.repair().grossBytesPerMissedWritePerSink(),
          "");
      addLine(
          "  net of new writes at their steady cost",
          link.repair().netBytesPerMissedWritePerSink(),
          "");
      addLine("Link utilization during catch-up", 100 * link.catchUp().utilization(), "%");
    }
    if (link.lastTenthUtilization() != null) {
      addLine("  in its last tenth", 100 * link.lastTenthUtilization(), "%");
    }
  }

  private void addLine(String label, @Nullable Double value, String unit) {
    if (value != null) {
      addText(label, formatNumber(value), unit);
    }
  }
}
