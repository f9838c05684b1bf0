package io.headwater.simulation.sites;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The program behind scripts/simulate. It takes seeds from its ranges in turn, and prints its
 * totals also if a signal stops it.
 */
public final class SimulationRunner {
  private static final String USAGE =
      "usage: scripts/simulate FIRST_SEED[,FIRST_SEED...] [SEED_COUNT [THREAD_COUNT]] | scripts/simulate --trace SEED";

  private static final String NUMBER_PATTERN = "[0-9]{1,9}";
  private static final int PROGRESS_INTERVAL_SEEDS = 500;

  private final SortedMap<String, Long> counts = new TreeMap<>();
  private final SortedSet<Long> runningSeeds = new TreeSet<>();
  private final boolean traced;
  private int failureCount;
  private int completedCount;

  private SimulationRunner(boolean traced) {
    this.traced = traced;
  }

  public static void main(String[] arguments) {
    boolean traced = arguments.length == 2 && arguments[0].equals("--trace");
    List<String> numbers = List.of(arguments).subList(traced ? 1 : 0, arguments.length);
    if (!String.join(" ", numbers).matches("%1$s(,%1$s)*( %1$s){0,2}".formatted(NUMBER_PATTERN))) {
      System.err.println(USAGE);
      System.exit(2);
    }
    long[] firstSeeds =
        Arrays.stream(numbers.getFirst().split(",")).mapToLong(Long::parseLong).toArray();
    int seedCount = numbers.size() > 1 ? Integer.parseInt(numbers.get(1)) : firstSeeds.length;
    int threadCount =
        numbers.size() > 2
            ? Integer.parseInt(numbers.get(2))
            : Runtime.getRuntime().availableProcessors();
    if (!traced) {
      // A removed node is refused until it learns of its removal, which the tests' settings log.
      System.setProperty("org.slf4j.simpleLogger.log.io.headwater.transport.PeerSender", "off");
    }
    var runner = new SimulationRunner(traced);
    Runtime.getRuntime().addShutdownHook(new Thread(runner::printTotals));
    try (ExecutorService executor = Executors.newFixedThreadPool(Math.max(1, threadCount))) {
      for (int index = 0; index < seedCount; index++) {
        long seed = firstSeeds[index % firstSeeds.length] + index / firstSeeds.length;
        executor.execute(() -> runner.runSeed(seed));
      }
    }
    System.exit(runner.failureCount == 0 ? 0 : 1);
  }

  private void runSeed(long seed) {
    recordStart(seed);
    Map<String, Long> seedCounts = new TreeMap<>();
    Throwable failure = null;
    try {
      SimulationRun.runSeed(seed, traced, seedCounts);
    } catch (Error | RuntimeException thrown) {
      failure = thrown;
    }
    recordResult(seed, seedCounts, failure);
  }

  private synchronized void recordStart(long seed) {
    runningSeeds.add(seed);
  }

  private synchronized void recordResult(
      long seed, Map<String, Long> seedCounts, Throwable failure) {
    runningSeeds.remove(seed);
    seedCounts.forEach((name, count) -> counts.merge(name, count, Long::sum));
    long rangeSize = SimulationRun.FIRST_TAKEOVER_SEED;
    counts.merge("seeds from " + seed / rangeSize * rangeSize, 1L, Long::sum);
    if (failure != null) {
      failureCount++;
      System.out.printf(
          "seed %d failed: %s%n  replay: scripts/simulate --trace %d%n",
          seed, failure instanceof AssertionError ? failure.getMessage() : failure, seed);
      if (traced) {
        failure.printStackTrace(System.out);
      }
    }
    if (++completedCount % PROGRESS_INTERVAL_SEEDS == 0) {
      System.err.println(formatSummary());
    }
  }

  private synchronized void printTotals() {
    counts.forEach((name, count) -> System.out.printf("%12d %s%n", count, name));
    if (!runningSeeds.isEmpty()) {
      System.out.println("stopped during the seeds " + runningSeeds);
    }
    System.out.println(formatSummary());
  }

  private String formatSummary() {
    double cpuSeconds =
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    return "%d of %d seeds failed; %.1f CPU-seconds, %.2f seeds per CPU-second"
        .formatted(failureCount, completedCount, cpuSeconds, completedCount / cpuSeconds);
  }
}
