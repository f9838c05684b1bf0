package io.headwater.bench;

import io.headwater.bench.load.FillerKeys;
import io.headwater.bench.load.RunClock;
import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.BenchmarkPlan.Recovery;
import io.headwater.bench.recording.ErrorLog;
import io.headwater.bench.recording.ResourceSample;
import io.headwater.bench.recording.ResourceSample.Work;
import io.headwater.bench.recording.RunRecording;
import io.headwater.config.NodeConfig;
import io.headwater.config.Units;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code bench key-count} command; docs/internals/benchmark.md describes its method. */
@Command(
    name = "key-count",
    sortOptions = false,
    description = {
      "Measures the catch-up of the same differences among different numbers of keys.",
      "Prints the result as JSON. The exit code is 1 if a site ends with a wrong key."
    })
final class KeyCountCommand implements Callable<Integer> {
  private static final long SEED = 42;
  private static final double LINK_MBPS = 1000;
  private static final double ROUND_TRIP_MILLIS = 80;
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(30);

  /**
   * The catch-up among {@code keyCount} keys.
   *
   * @param exact whether both sites then held the expected value of every key, and no other key
   */
  record Measurement(
      long keyCount,
      double catchUpSeconds,
      Work source,
      Work sink,
      long linkBytesToSink,
      long linkBytesToSource,
      boolean exact,
      ErrorLog mismatches,
      Map<String, Long> siteKeyCounts) {}

  /** Each ratio is the last measurement divided by the first. */
  record Result(
      long differenceCount,
      Recovery recovery,
      BenchmarkPlan.Cluster cluster,
      List<Measurement> measurements,
      double timeRatio,
      double sourceCpuRatio,
      double sourceReadBytesRatio) {}

  @Spec private CommandSpec spec;
  @Mixin private LocalOptions localOptions;

  @Option(names = "--keys", split = ",", paramLabel = "N", description = "Keys of each run.")
  private List<Long> keyCounts = List.of(400_000L, 50_000_000L);

  @Option(names = "--differences", paramLabel = "N", description = "Keys written during the cut.")
  private long differenceCount = 300_000;

  @Option(
      names = "--recovery",
      description = "default, or overflow: a small queue, and a source restart during the cut.")
  private Recovery recovery = Recovery.OVERFLOW;

  @Option(
      names = "--limit-page-cache",
      description = "Count a node's page cache toward its memory.")
  private boolean pageCacheLimited;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a configuration key.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(names = "--json", description = "No effect: the output is always JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchmarkPlan.Cluster cluster;
    try {
      localOptions.validateOptions(false);
      PlanOptions.requireRange("--differences", differenceCount, 1, PlanOptions.MAX_KEY_COUNT);
      for (long keyCount : keyCounts) {
        PlanOptions.requireRange(
            "--keys (at least --differences)",
            keyCount,
            differenceCount,
            PlanOptions.MAX_KEY_COUNT);
      }
      cluster = createCluster();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    List<Measurement> measurements = new ArrayList<>();
    for (long keyCount : keyCounts) {
      try (var sites = new LocalSites(cluster, localOptions, null, null, this::printProgress)) {
        sites.startSites("filler" + keyCount, true, () -> preloadKeys(sites, keyCount));
        measurements.add(measureCatchUp(sites, keyCount));
      }
    }
    var result =
        new Result(
            differenceCount,
            recovery,
            cluster,
            measurements,
            computeRatio(measurements, Measurement::catchUpSeconds),
            computeRatio(measurements, run -> run.source.cpuSeconds()),
            computeRatio(measurements, run -> (double) run.source.readCallBytes()));
    spec.commandLine().getOut().println(RunRecording.formatJson(result));
    spec.commandLine().getOut().flush();
    return measurements.stream().allMatch(Measurement::exact) ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private BenchmarkPlan.Cluster createCluster() {
    Map<String, String> resolved = new TreeMap<>(settings);
    resolved.putIfAbsent("node.cores", "4");
    String memory = resolved.computeIfAbsent(PlanOptions.MEMORY_KEY, _ -> "4GiB");
    // A queued write has more than 100 bytes.
    double queueBytes =
        recovery == Recovery.OVERFLOW
            ? 4.0 * differenceCount
            : NodeConfig.Replication.DEFAULT_QUEUE_MAX_BYTES;
    String queue =
        resolved.computeIfAbsent(PlanOptions.QUEUE_KEY, _ -> PlanOptions.formatBytes(queueBytes));
    return new BenchmarkPlan.Cluster(
        2,
        1,
        LINK_MBPS,
        List.of(ROUND_TRIP_MILLIS),
        Units.parseSize(memory),
        pageCacheLimited,
        Units.parseSize(queue),
        resolved);
  }

  private void preloadKeys(LocalSites sites, long keyCount)
      throws IOException, InterruptedException {
    try (var keys = new FillerKeys(SEED, keyCount, sites.getAddresses())) {
      BenchmarkRun.preloadFillerKeys(keys, sites, 0, 1, this::printProgress);
    }
  }

  private Measurement measureCatchUp(LocalSites sites, long keyCount)
      throws IOException, InterruptedException {
    try (var keys = new FillerKeys(SEED, keyCount, sites.getAddresses())) {
      sites.setLinkCapped(true);
      waitForSink(sites);
      printProgress("Cutting the link and writing the differences");
      sites.setLinkCut(true);
      keys.writeDifferences(differenceCount);
      if (recovery == Recovery.OVERFLOW) {
        sites.restartNodes(sites.listNodeNames(0), false);
      }
      sites.waitUntilIdle();

      ResourceSample start = sites.sampleResources(0, 0);
      sites.setLinkCut(false);
      var clock = new RunClock(Instant.now());
      waitForSink(sites);
      double seconds = clock.getMillis() / 1000.0;
      ResourceSample end = sites.sampleResources(0, 0);

      printProgress("The sink is current after %s s; comparing every key".formatted(seconds));
      sites.stopMonitoring();
      var mismatches = new ErrorLog();
      long expectedCount =
          keys.compareKeys(0, 1, mismatches, count -> printProgress("  " + count + " keys"));
      Map<String, Long> siteKeyCounts = sites.countKeys();
      List<Work> work = List.copyOf(end.computeWorkSince(start).values());
      ResourceSample.LinkCounters startLink = Objects.requireNonNull(start.link());
      ResourceSample.LinkCounters endLink = Objects.requireNonNull(end.link());
      return new Measurement(
          keyCount,
          seconds,
          work.getFirst(),
          work.getLast(),
          endLink.sentBytes() - startLink.sentBytes(),
          endLink.receivedBytes() - startLink.receivedBytes(),
          mismatches.getCount() == 0
              && siteKeyCounts.values().stream().allMatch(count -> count == expectedCount),
          mismatches,
          siteKeyCounts);
    }
  }

  private void waitForSink(LocalSites sites) throws IOException, InterruptedException {
    if (!sites.createSourceAdmin().waitForSinks(1, CATCH_UP_TIMEOUT, this::printProgress)) {
      throw new IOException(
          "the sink is not current after " + CATCH_UP_TIMEOUT.toMinutes() + " minutes");
    }
  }

  private static double computeRatio(
      List<Measurement> measurements, ToDoubleFunction<Measurement> figure) {
    return Math.round(
            100
                * figure.applyAsDouble(measurements.getLast())
                / figure.applyAsDouble(measurements.getFirst()))
        / 100.0;
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
    spec.commandLine().getErr().flush();
  }
}
