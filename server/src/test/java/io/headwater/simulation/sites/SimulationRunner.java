package io.headwater.simulation.sites;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;

/** The program behind scripts/simulate. */
public final class SimulationRunner {
  private static final String USAGE =
      "usage: scripts/simulate FIRST_SEED [SEED_COUNT [THREAD_COUNT]] | scripts/simulate --trace SEED";

  private static final int PROGRESS_INTERVAL_SEEDS = 5000;

  private final SortedMap<String, Long> counts = new TreeMap<>();
  private int failureCount;
  private int completedCount;

  private SimulationRunner() {}

  public static void main(String[] arguments) {
    boolean traced = arguments.length == 2 && arguments[0].equals("--trace");
    List<String> numbers = List.of(arguments).subList(traced ? 1 : 0, arguments.length);
    if (numbers.isEmpty()
        || numbers.size() > 3
        || !numbers.stream().allMatch(number -> number.matches("[0-9]{1,9}"))) {
      System.err.println(USAGE);
      System.exit(2);
    }
    int seedCount = numbers.size() > 1 ? Integer.parseInt(numbers.get(1)) : 1;
    int threadCount =
        numbers.size() > 2
            ? Integer.parseInt(numbers.get(2))
            : Runtime.getRuntime().availableProcessors();
    if (!traced) {
      // A removed node is refused until it learns of its removal, which the tests' settings log.
      System.setProperty("org.slf4j.simpleLogger.log.io.headwater.transport.PeerSender", "off");
    }
    var runner = new SimulationRunner();
    runner.runSeeds(
        Long.parseLong(numbers.getFirst()), seedCount, Math.max(1, threadCount), traced);
    System.exit(runner.failureCount == 0 ? 0 : 1);
  }

  private void runSeeds(long firstSeed, int seedCount, int threadCount, boolean traced) {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      LongStream.range(firstSeed, firstSeed + seedCount)
          .forEach(seed -> executor.execute(() -> runSeed(seed, traced)));
    }
    // A seed that another Error ends, such as an exhausted heap, has not passed.
    failureCount += seedCount - completedCount;
    counts.forEach((name, count) -> System.out.printf("%12d %s%n", count, name));
    double cpuSeconds =
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    System.out.printf(
        "%d of %d seeds failed; %.1f CPU-seconds, %.1f seeds per CPU-second%n",
        failureCount, seedCount, cpuSeconds, seedCount / cpuSeconds);
  }

  private void runSeed(long seed, boolean traced) {
    Map<String, Long> seedCounts = new TreeMap<>();
    Throwable failure = null;
    try {
      SimulationRun.runSeed(seed, traced, seedCounts);
    } catch (AssertionError | RuntimeException thrown) {
      failure = thrown;
    }
    recordResult(seed, traced, seedCounts, failure);
  }

  private synchronized void recordResult(
      long seed, boolean traced, Map<String, Long> seedCounts, Throwable failure) {
    seedCounts.forEach((name, count) -> counts.merge(name, count, Long::sum));
    if (++completedCount % PROGRESS_INTERVAL_SEEDS == 0) {
      System.err.println(completedCount + " seeds completed");
    }
    if (failure != null) {
      failureCount++;
      System.out.printf(
          "seed %d failed: %s%n  replay: scripts/simulate --trace %d%n",
          seed, failure instanceof AssertionError ? failure.getMessage() : failure, seed);
      if (traced) {
        failure.printStackTrace(System.out);
      }
    }
  }
}
