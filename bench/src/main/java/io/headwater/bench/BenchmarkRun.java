package io.headwater.bench;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.headwater.bench.load.EchoProbe;
import io.headwater.bench.load.FillerKeys;
import io.headwater.bench.load.LoadGenerator;
import io.headwater.bench.load.ProcessBarrier;
import io.headwater.bench.load.RunClock;
import io.headwater.bench.load.SiteAddresses;
import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.ErrorLog;
import io.headwater.bench.recording.LatencySeries;
import io.headwater.bench.recording.LoadRecording;
import io.headwater.bench.recording.RunRecording;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One generator process's run: preload, load with faults, and the final comparison. */
final class BenchmarkRun {
  private static final Duration PRELOAD_SYNC_TIMEOUT = Duration.ofHours(1);
  private static final Duration FINAL_SYNC_TIMEOUT = Duration.ofMinutes(5);

  /** Without status, the wait for the sinks is the promised lag plus a margin. */
  private static final Duration FIXED_SYNC_WAIT = Duration.ofSeconds(15);

  /** The time in which every process learns that the last one has reached the start barrier. */
  private static final Duration START_DELAY = Duration.ofSeconds(10);

  /** Returns the number of keys by site. */
  interface KeyCounter {
    Map<String, Long> countKeys() throws IOException, InterruptedException;
  }

  private static final int KEY_COUNT_ATTEMPTS = 30;
  private static final Duration KEY_COUNT_RETRY_DELAY = Duration.ofSeconds(2);

  private static final String PRELOAD_BARRIER = "preload";
  private static final String START_BARRIER = "start";
  private static final String COMPARISON_BARRIER = "comparison";

  private static final long FILLER_PART_KEY_COUNT = 4_000_000;
  private static final long BASE_HEAP_BYTES = 3L << 30;
  private static final long HEAP_BYTES_PER_KEY = 400;

  private final BenchmarkPlan plan;
  private final int processIndex;
  private final Sites sites;
  private final Duration progressInterval;
  private final Consumer<String> output;
  private long existingKeyCount;
  private double preloadSeconds;

  BenchmarkRun(
      BenchmarkPlan plan,
      int processIndex,
      Sites sites,
      Duration progressInterval,
      Consumer<String> output) {
    this.plan = plan;
    this.processIndex = processIndex;
    this.sites = sites;
    this.progressInterval = progressInterval;
    this.output = output;
  }

  /** Returns a file name that differs between plans whose preloads differ. */
  String formatDataName() {
    return "keys%d+%d-%s-seed%d-ranges%d"
        .formatted(
            plan.countWorkloadKeys(),
            plan.fillerKeyCount(),
            plan.workload().valueFormat(),
            plan.workload().seed(),
            plan.load().slotRangeCount())
        .toLowerCase(Locale.ROOT);
  }

  /**
   * Runs the load and the comparison on sites that hold the preload.
   *
   * @param startTime that of the warm-up; null starts it now
   * @param recordingFile receives the load's recording before the comparison, which can fail
   */
  RunRecording executeRun(@Nullable Instant startTime, @Nullable Path recordingFile)
      throws IOException, InterruptedException {
    limitHeapGrowth();
    SourceAdmin admin = sites.createSourceAdmin();
    try (var generator = new LoadGenerator(plan, processIndex, sites.getAddresses())) {
      RunClock clock =
          createClock(startTime == null && hasOtherProcesses() ? awaitStartTime() : startTime);
      if (hasOtherProcesses() && processIndex == 0) {
        createBarrier(COMPARISON_BARRIER).createKey();
      }
      sites.setLinkCapped(true);
      generator.startLoad(clock);
      var printer = new ProgressPrinter(plan, generator, clock, progressInterval, output);
      var monitor = new RunMonitor(sites, admin, clock, printer, output);
      RunRecording.Timeline timeline;
      LatencySeries echoLatencies;
      try (monitor;
          var echoProbe = new EchoProbe(clock)) {
        timeline =
            new LoadScenario(plan, sites, admin, generator, clock, output)
                .runScenario(preloadSeconds);
        echoLatencies = echoProbe.finishProbe();
      }
      generator.stopLoad();
      BiFunction<LoadRecording, RunRecording.Comparison, RunRecording> createRecording =
          (load, comparison) -> {
            load.mergeFrom(generator.copyRecording());
            return new RunRecording(
                RunRecording.FORMAT_VERSION,
                plan,
                List.of(processIndex),
                clock.toInstant(0).toEpochMilli(),
                timeline,
                load,
                echoLatencies,
                comparison,
                monitor.copyResources(),
                monitor.copyStatuses());
          };
      if (recordingFile != null) {
        LoadRecording load = createEmptyLoad();
        load.mismatches().recordError("the final comparison has not finished");
        createRecording
            .apply(load, new RunRecording.Comparison(0, 0, Map.of()))
            .writeFile(recordingFile);
      }
      LoadRecording load = createEmptyLoad();
      return createRecording.apply(load, compareSites(generator, load.mismatches()));
    }
  }

  private LoadRecording createEmptyLoad() {
    return LoadRecording.createEmpty(
        sites.getAddresses().stream().map(SiteAddresses::name).toList());
  }

  void executePreload() throws IOException, InterruptedException {
    // Other processes may have begun their preload, so with several the sites must start empty.
    existingKeyCount =
        hasOtherProcesses() ? 0 : LoadGenerator.countSiteKeys(sites.getAddresses().getFirst());
    try (var generator = new LoadGenerator(plan, processIndex, sites.getAddresses())) {
      preloadSeconds = preloadSites(generator);
    }
  }

  /** Otherwise the collector lets garbage displace a quarter of the machine's page cache. */
  private void limitHeapGrowth() {
    long softMaxBytes =
        BASE_HEAP_BYTES
            + HEAP_BYTES_PER_KEY * plan.countWorkloadKeys() / plan.load().processCount();
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption(
            "SoftMaxHeapSize",
            Long.toString(Math.min(softMaxBytes, Runtime.getRuntime().maxMemory())));
  }

  private double preloadSites(LoadGenerator generator) throws IOException, InterruptedException {
    var clock = new RunClock(Instant.now());
    long keyCount = plan.countWorkloadKeys() / plan.load().processCount();
    output.accept(String.format(Locale.ROOT, "Preloading %,d keys", keyCount));
    sites.setLinkCapped(false);
    generator.preloadKeys(count -> printKeyCount(count, clock));
    try (FillerKeys filler = createFillerKeys()) {
      preloadFillerKeys(filler, sites, processIndex, plan.load().processCount(), output);
    }
    if (hasOtherProcesses()) {
      output.accept("Waiting for the preloads of the other processes");
      createBarrier(PRELOAD_BARRIER).awaitProcesses(processIndex, PRELOAD_SYNC_TIMEOUT);
    }
    requirePreloadAtSinks(waitForSinks(PRELOAD_SYNC_TIMEOUT));
    output.accept("All sites hold the keys after %.0f s".formatted(clock.getSeconds()));
    return clock.getMillis() / 1000.0;
  }

  /** Waits for the sinks after each part of the keys, so that the source's queue stays short. */
  static void preloadFillerKeys(
      FillerKeys filler, Sites sites, int processIndex, int processCount, Consumer<String> output)
      throws IOException, InterruptedException {
    SourceAdmin admin = sites.createSourceAdmin();
    var clock = new RunClock(Instant.now());
    int partCount = (int) Math.ceilDiv(filler.getKeyCount(), FILLER_PART_KEY_COUNT);
    for (int part = 0; part < partCount; part++) {
      filler.preloadKeys(part * processCount + processIndex, partCount * processCount);
      if (admin.hasAddresses()) {
        requirePreloadAtSinks(
            admin.waitForSinks(sites.getAddresses().size() - 1, PRELOAD_SYNC_TIMEOUT, output));
      }
      output.accept(
          formatKeyCount(filler.getKeyCount() * (part + 1) / partCount, clock) + " (filler)");
    }
  }

  private static void requirePreloadAtSinks(boolean arrived) throws IOException {
    if (!arrived) {
      throw new IOException(
          "the sinks lack preloaded keys after " + PRELOAD_SYNC_TIMEOUT.toMinutes() + " minutes");
    }
  }

  private FillerKeys createFillerKeys() {
    return new FillerKeys(plan.workload().seed(), plan.fillerKeyCount(), sites.getAddresses());
  }

  /** Process 0 reaches the barrier once the sinks hold all preloads. */
  private Instant awaitStartTime() throws IOException, InterruptedException {
    return createBarrier(START_BARRIER)
        .awaitProcesses(processIndex, PRELOAD_SYNC_TIMEOUT)
        .plus(START_DELAY);
  }

  private ProcessBarrier createBarrier(String name) {
    return new ProcessBarrier(
        sites.getAddresses().getFirst(),
        "bench:" + plan.workload().seed() + ":" + name,
        plan.load().processCount());
  }

  private boolean hasOtherProcesses() {
    return plan.load().processCount() > 1;
  }

  private RunClock createClock(@Nullable Instant startTime) throws IOException {
    Instant now = Instant.now();
    if (startTime != null && startTime.isBefore(now)) {
      throw new IOException("the preload ended at " + now + ", after --start-at " + startTime);
    }
    BenchmarkPlan.Schedule schedule = plan.schedule();
    var clock =
        new RunClock(
            (startTime == null ? now : startTime)
                .plusMillis(Math.round(schedule.warmUpSeconds() * 1000)));
    output.accept("Starting the load; measurements begin at 0 s, after the warm-up");
    if (plan.mode() == BenchmarkPlan.Mode.CUT && sites instanceof RemoteSites) {
      output.accept(
          "The cut lasts from %s to %s"
              .formatted(
                  clock.toInstant(schedule.steadySeconds()),
                  clock.toInstant(schedule.steadySeconds() + schedule.cutSeconds())));
    }
    return clock;
  }

  private RunRecording.Comparison compareSites(LoadGenerator generator, ErrorLog mismatches)
      throws IOException, InterruptedException {
    output.accept("Load stopped; comparing every key at every site through the client protocol");
    sites.setLinkCapped(false);
    sites.stopMonitoring();
    if (hasOtherProcesses()) {
      awaitComparisonBarrier();
    }
    if (!waitForSinks(FINAL_SYNC_TIMEOUT)) {
      output.accept("Status still reports a gap; comparing nevertheless");
    }
    var clock = new RunClock(Instant.now());
    long comparedKeyCount = generator.compareKeys(count -> printKeyCount(count, clock));
    long fillerKeyCount;
    try (FillerKeys filler = createFillerKeys()) {
      fillerKeyCount =
          filler.compareKeys(
              processIndex,
              plan.load().processCount(),
              mismatches,
              count -> printKeyCount(comparedKeyCount + count, clock));
    }
    output.accept("Compared all keys in %.0f s".formatted(clock.getSeconds()));
    return new RunRecording.Comparison(
        comparedKeyCount + fillerKeyCount,
        existingKeyCount + generator.countPresentKeys() + fillerKeyCount,
        countKeys(sites::countKeys, KEY_COUNT_RETRY_DELAY, output));
  }

  /**
   * While a leader moves, {@code DBSIZE} fails, or the sum over the nodes has its partition twice
   * or not at all. Without counts, the comparison of values remains.
   */
  static Map<String, Long> countKeys(
      KeyCounter counter, Duration retryDelay, Consumer<String> output)
      throws InterruptedException {
    for (int attempt = 0; attempt < KEY_COUNT_ATTEMPTS; attempt++) {
      try {
        Map<String, Long> keyCounts = counter.countKeys();
        if (keyCounts.equals(counter.countKeys()) || attempt == KEY_COUNT_ATTEMPTS - 1) {
          return keyCounts;
        }
        output.accept("  the key counts changed between two readings");
      } catch (IOException e) {
        output.accept("  counting the keys failed: " + e.getMessage());
      }
      Thread.sleep(retryDelay);
    }
    return Map.of();
  }

  /** Only process 0 reads status, so it releases the others once the sinks have caught up. */
  private void awaitComparisonBarrier() throws IOException, InterruptedException {
    if (processIndex > 0) {
      createBarrier(COMPARISON_BARRIER).awaitDeletion(FINAL_SYNC_TIMEOUT.multipliedBy(2));
      return;
    }
    SourceAdmin admin = sites.createSourceAdmin();
    if (admin.hasAddresses()) {
      admin.waitForSinks(sites.getAddresses().size() - 1, FINAL_SYNC_TIMEOUT, output);
    }
    for (String name : List.of(PRELOAD_BARRIER, START_BARRIER, COMPARISON_BARRIER)) {
      createBarrier(name).deleteKey();
    }
  }

  private boolean waitForSinks(Duration timeout) throws InterruptedException {
    SourceAdmin admin = sites.createSourceAdmin();
    // Other processes stop up to one latency window later, and their keys are counted too.
    if (!admin.hasAddresses() || hasOtherProcesses()) {
      Thread.sleep(FIXED_SYNC_WAIT);
    }
    return !admin.hasAddresses()
        || admin.waitForSinks(sites.getAddresses().size() - 1, timeout, output);
  }

  private void printKeyCount(long count, RunClock clock) {
    output.accept(formatKeyCount(count, clock));
  }

  private static String formatKeyCount(long count, RunClock clock) {
    return String.format(Locale.ROOT, "  %,d keys, %,.0f/s", count, count / clock.getSeconds());
  }
}
