package io.headwater.bench;

import static java.util.stream.Collectors.joining;

import io.headwater.bench.load.LoadGenerator;
import io.headwater.bench.load.RunClock;
import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.StatusSample;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prints one line about the running load per interval. Used by one thread. */
final class ProgressPrinter {
  private static final double MAX_STATUS_AGE_SECONDS = 3;

  private final BenchmarkPlan plan;
  private final LoadGenerator generator;
  private final RunClock clock;
  private final Duration interval;
  private final Consumer<String> output;
  private final Set<String> printedWrongAnswers = new HashSet<>();
  private double lastSeconds;
  private long lastWriteCount;
  private long lastReadCount;
  private @Nullable ResourceSample lastSample;

  ProgressPrinter(
      BenchmarkPlan plan,
      LoadGenerator generator,
      RunClock clock,
      Duration interval,
      Consumer<String> output) {
    this.plan = plan;
    this.generator = generator;
    this.clock = clock;
    this.interval = interval;
    this.output = output;
    lastSeconds = clock.getSeconds();
  }

  Duration getInterval() {
    return interval;
  }

  static String describeSinks(List<StatusSample> sinks) {
    return sinks.stream()
        .map(
            sink ->
                String.format(
                    Locale.ROOT, "%s %s %.1f s", sink.sink(), sink.state(), sink.lagSeconds()))
        .collect(joining(", "));
  }

  void printProgress(@Nullable ResourceSample sample, List<StatusSample> sinks) {
    LoadGenerator.Progress progress = generator.getProgress();
    double seconds = clock.getSeconds();
    var line =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%5.0f s %,7.0f writes/s %,7.0f reads/s  lag %5.1f s%s",
                seconds,
                (progress.writeCount() - lastWriteCount) / (seconds - lastSeconds),
                (progress.readCount() - lastReadCount) / (seconds - lastSeconds),
                progress.lagSeconds(),
                describeLinkUse(sample)));
    if (!sinks.isEmpty()
        && seconds - sinks.getFirst().request().endSeconds() < MAX_STATUS_AGE_SECONDS) {
      line.append("  | ").append(describeSinks(sinks));
    }
    if (progress.wrongAnswerCount() > 0) {
      line.append("  WRONG ANSWERS: ").append(progress.wrongAnswerCount());
    }
    output.accept(line.toString());
    if (progress.wrongAnswerCount() > printedWrongAnswers.size()) {
      printWrongAnswers();
    }
    lastSeconds = seconds;
    lastWriteCount = progress.writeCount();
    lastReadCount = progress.readCount();
    lastSample = sample;
  }

  /** The report has examples too, but an interrupted run has no report. */
  private void printWrongAnswers() {
    for (String description : generator.listWrongAnswers()) {
      if (printedWrongAnswers.add(description)) {
        output.accept("  wrong answer: " + description);
      }
    }
  }

  private String describeLinkUse(@Nullable ResourceSample sample) {
    if (sample == null || sample.link() == null) {
      return "";
    }
    if (lastSample == null
        || lastSample.link() == null
        || lastSample.timeSeconds() >= sample.timeSeconds()) {
      return "  link    -";
    }
    double bytesPerSecond =
        (sample.link().sentBytes() - lastSample.link().sentBytes())
            / (sample.timeSeconds() - lastSample.timeSeconds());
    return String.format(
        Locale.ROOT,
        "  link %3.0f%%",
        100 * bytesPerSecond / plan.cluster().computeLinkBytesPerSecond());
  }
}
