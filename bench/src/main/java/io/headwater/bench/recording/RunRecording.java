package io.headwater.bench.recording;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.headwater.workload.WorkloadConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one or more generator processes measured in a run.
 *
 * @param processIndexes the processes whose observations {@code load} contains
 * @param startEpochMillis the wall-clock time of the end of the warm-up
 */
public record RunRecording(
    int formatVersion,
    BenchmarkPlan plan,
    List<Integer> processIndexes,
    long startEpochMillis,
    Timeline timeline,
    LoadRecording load,
    LatencySeries echoLatencies,
    Comparison comparison,
    List<ResourceSample> resources,
    List<StatusSample> statuses) {
  public static final int FORMAT_VERSION = 4;

  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .addMixIn(WorkloadConfig.class, DerivedProperties.class);

  @JsonIgnoreProperties("initial_match_count")
  private interface DerivedProperties {}

  /**
   * What the controller did.
   *
   * @param preloadSeconds until the sinks held the initial data set
   * @param cut from the start of the outage until its last heal
   * @param linkUp the part of {@code cut} in which the link was up; null if there was none
   * @param endSeconds the end of the load
   * @param restarts each from the signal until the node was ready again
   * @param fullsync a fullsync of equal sites under load; null if none was started
   * @param rebuild null if none was started, or if it outlasted the load
   */
  public record Timeline(
      double preloadSeconds,
      @Nullable Interval cut,
      @Nullable Interval linkUp,
      double endSeconds,
      List<Restart> restarts,
      @Nullable Fullsync fullsync,
      @Nullable Rebuild rebuild,
      List<SearchStep> searchSteps) {}

  /** A rebuild of the source's hash trees; {@code keysRead} counts every replica. */
  public record Rebuild(Interval interval, long keysRead) {}

  /** A deliberate stop and restart of a node. */
  public record Restart(String node, Interval interval) {}

  /** {@code error} is null if the fullsync completed. */
  public record Fullsync(
      double durationSeconds, long keysSent, long bytesSent, @Nullable String error) {}

  /** One write rate that a search tried; {@code failure} is null if it was sustained. */
  public record SearchStep(
      int writesPerSecond,
      Interval interval,
      double lagP99Seconds,
      double writeP99Millis,
      @Nullable String failure) {}

  /**
   * The totals of the final comparison.
   *
   * @param comparedKeyCount the keys that were read at every site, deleted ones included
   * @param siteKeyCounts the sum of {@code DBSIZE} over each site's nodes
   */
  public record Comparison(
      long comparedKeyCount, long expectedKeyCount, Map<String, Long> siteKeyCounts) {}

  /** Formats {@code value} as indented JSON with names in snake_case. */
  public static String formatJson(Object value) throws IOException {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
  }

  public static RunRecording readFile(Path file) throws IOException {
    var tree = MAPPER.readTree(file.toFile());
    if (tree.path("format_version").asInt() != FORMAT_VERSION) {
      throw new IOException(file + " is not a recording with format_version " + FORMAT_VERSION);
    }
    return MAPPER.treeToValue(tree, RunRecording.class);
  }

  public void writeFile(Path file) throws IOException {
    MAPPER.writeValue(file.toFile(), this);
  }

  /**
   * Merges the recordings of all processes of one run. Process 0, which controlled the run,
   * supplies the timeline and the samples.
   */
  public static RunRecording mergeRecordings(List<RunRecording> recordings) {
    RunRecording first =
        recordings.stream()
            .min(Comparator.comparing(recording -> recording.processIndexes.getFirst()))
            .orElseThrow();
    var load = LoadRecording.createEmpty(first.load.listSiteNames());
    long comparedKeyCount = 0;
    long expectedKeyCount = 0;
    for (RunRecording recording : recordings) {
      if (!recording.plan.equals(first.plan)
          || recording.startEpochMillis != first.startEpochMillis) {
        throw new IllegalArgumentException(
            "the recordings of processes %s and %s differ in their options or start time"
                .formatted(first.processIndexes, recording.processIndexes));
      }
      load.mergeFrom(recording.load);
      comparedKeyCount += recording.comparison.comparedKeyCount;
      expectedKeyCount += recording.comparison.expectedKeyCount;
    }
    List<Integer> indexes =
        recordings.stream().flatMap(entry -> entry.processIndexes.stream()).sorted().toList();
    int processCount = first.plan.load().processCount();
    if (!indexes.equals(IntStream.range(0, processCount).boxed().toList())) {
      throw new IllegalArgumentException(
          "expected one recording for each of %d processes, got processes %s"
              .formatted(processCount, indexes));
    }
    return new RunRecording(
        FORMAT_VERSION,
        first.plan,
        indexes,
        first.startEpochMillis,
        first.timeline,
        load,
        first.echoLatencies,
        new Comparison(comparedKeyCount, expectedKeyCount, first.comparison.siteKeyCounts),
        first.resources,
        first.statuses);
  }
}
