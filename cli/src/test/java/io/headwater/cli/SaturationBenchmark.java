package io.headwater.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import io.headwater.local.LocalDeployment;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * The generator of {@code scripts/measure-saturation}. It sends equally many {@code SET}s and
 * {@code GET}s of unevenly busy keys, and checks that each value belongs to its key. Above the peak
 * it drops the commands beyond a backlog of 4 s, whatever their kind, so the mix stays equal.
 */
public final class SaturationBenchmark {
  private static final int KEY_COUNT = 200_000;
  private static final int VALUE_BYTES = 500;
  private static final int MAX_BACKLOG_SECONDS = 4;
  private static final int WINDOW_SECONDS = 5;
  private static final int MAX_RECOVERY_SECONDS = 30;
  private static final byte[] GET = "GET".getBytes(US_ASCII);
  private static final byte[] SET = "SET".getBytes(US_ASCII);

  /** Successes per second, and their latency from the scheduled time. */
  private record Window(double rate, double p99Millis) {}

  private final List<ClusterClient> clients;
  private final SplittableRandom random = new SplittableRandom();
  private final Recorder latencyMicros = new Recorder(2);
  private final LongAdder completedCount = new LongAdder();
  private final LongAdder wrongCount = new LongAdder();
  private final Map<String, Long> errorCounts = new ConcurrentHashMap<>();
  private long sentCount;

  private SaturationBenchmark(List<InetSocketAddress> nodes) {
    ClientOptions options = ClientOptions.DEFAULT.withMaxPendingBytes(Long.MAX_VALUE);
    clients =
        Stream.generate(() -> new ClusterClient(nodes, options))
            .limit(Runtime.getRuntime().availableProcessors())
            .toList();
  }

  /** Takes the directory of the deployment. */
  public static void main(String[] arguments) throws IOException {
    var deployment = new LocalDeployment(Path.of(arguments[0]));
    var benchmark =
        new SaturationBenchmark(
            deployment.getClientAddresses("site-a").stream()
                .map(ClusterClient::parseAddress)
                .toList());
    benchmark.runStage("warm-up", 90, 1024, 0);
    double peakRate = 0;
    for (int inFlightCount : new int[] {1024, 8192, 32_768}) {
      List<Window> windows = benchmark.runStage("depth " + inFlightCount, 20, inFlightCount, 0);
      peakRate = Math.max(peakRate, computeMeanRate(windows));
    }
    int backlogCount = (int) (MAX_BACKLOG_SECONDS * peakRate);
    // The first window holds the backlog of the previous stage.
    double normalMillis =
        benchmark.runStage("normal", 30, backlogCount, peakRate / 2).stream()
            .skip(1)
            .mapToDouble(Window::p99Millis)
            .max()
            .orElseThrow();
    long electionCount = -countElections(deployment);
    long offeredCount = -benchmark.sentCount;
    double overloadRate =
        computeMeanRate(benchmark.runStage("overload", 60, backlogCount, 2 * peakRate));
    offeredCount += benchmark.sentCount;
    List<Window> recovery = benchmark.runStage("recovery", 45, backlogCount, peakRate / 2);
    electionCount += countElections(deployment);
    int recoverySeconds = 0;
    for (int index = 0; index < recovery.size(); index++) {
      Window window = recovery.get(index);
      if (window.p99Millis > 2 * normalMillis || window.rate < 0.45 * peakRate) {
        recoverySeconds = (index + 1) * WINDOW_SECONDS;
      }
    }

    double offeredRatio = offeredCount / 60.0 / peakRate;
    boolean passed =
        offeredRatio >= 1.95
            && overloadRate >= 0.9 * peakRate
            && electionCount == 0
            && recoverySeconds <= MAX_RECOVERY_SECONDS
            && benchmark.wrongCount.sum() == 0;
    System.out.printf(
        "%s: peak=%.0f/s offered_ratio=%.2f throughput_ratio=%.3f elections=%d normal_p99=%.1fms recovery=%ds wrong_answers=%d%n",
        passed ? "PASS" : "FAIL",
        peakRate,
        offeredRatio,
        overloadRate / peakRate,
        electionCount,
        normalMillis,
        recoverySeconds,
        benchmark.wrongCount.sum());
    System.exit(passed ? 0 : 1);
  }

  private static double computeMeanRate(List<Window> windows) {
    return windows.stream().mapToDouble(Window::rate).average().orElseThrow();
  }

  /** A planned handover is no election. */
  private static long countElections(LocalDeployment deployment) throws IOException {
    long count = 0;
    for (LocalNode node : deployment.getNodes()) {
      count +=
          Files.readAllLines(node.getLogFile()).stream()
              .filter(line -> line.contains("starts an election"))
              .count();
    }
    return count;
  }

  /** Offers {@code rate} commands per second, or if that is 0, keeps {@code inFlightCount} open. */
  private List<Window> runStage(String name, int seconds, int inFlightCount, double rate) {
    List<Window> windows = new ArrayList<>();
    long startNanos = System.nanoTime();
    long windowStartNanos = startNanos;
    long firstCount = sentCount;
    while (windows.size() < seconds / WINDOW_SECONDS) {
      long nowNanos = System.nanoTime();
      long dueNanos =
          rate == 0 ? nowNanos : startNanos + (long) ((sentCount - firstCount) * 1e9 / rate);
      if (nowNanos - windowStartNanos >= Duration.ofSeconds(WINDOW_SECONDS).toNanos()) {
        windows.add(finishWindow(name, nowNanos - windowStartNanos));
        windowStartNanos = nowNanos;
      } else if (dueNanos - nowNanos <= 0 && sentCount - completedCount.sum() < inFlightCount) {
        sendCommand(dueNanos);
      } else if (dueNanos - nowNanos <= 0 && rate > 0) {
        sentCount++;
        completedCount.increment();
        errorCounts.merge("dropped", 1L, Long::sum);
      } else {
        LockSupport.parkNanos(500_000);
      }
    }
    return windows;
  }

  private Window finishWindow(String stageName, long durationNanos) {
    Histogram histogram = latencyMicros.getIntervalHistogram();
    var window =
        new Window(
            histogram.getTotalCount() * 1e9 / durationNanos,
            histogram.getValueAtPercentile(99) / 1e3);
    System.out.printf(
        "%s: %.0f/s, p50 %.1f ms, p99 %.1f ms, errors %s%n",
        stageName,
        window.rate,
        histogram.getValueAtPercentile(50) / 1e3,
        window.p99Millis,
        errorCounts);
    errorCounts.clear();
    return window;
  }

  /** The probability of a key is about inversely proportional to its number. */
  private void sendCommand(long dueNanos) {
    byte[] key = ("key:" + (int) Math.pow(KEY_COUNT, random.nextDouble()) + ":").getBytes(US_ASCII);
    byte[][] command = {GET, key};
    if (random.nextBoolean()) {
      command = new byte[][] {SET, key, new byte[VALUE_BYTES]};
      random.nextBytes(command[2]);
      System.arraycopy(key, 0, command[2], 0, key.length);
    }
    clients
        .get((int) (sentCount++ % clients.size()))
        .sendToLeader(command, reply -> recordReply(key, reply, dueNanos));
  }

  private void recordReply(byte[] key, Reply reply, long dueNanos) {
    completedCount.increment();
    if (!reply.isSuccess()) {
      errorCounts.merge(reply.error().split(" ", 2)[0], 1L, Long::sum);
    } else if (reply.value() instanceof byte[] value
        && (value.length != VALUE_BYTES || Arrays.mismatch(key, value) != key.length)) {
      wrongCount.increment();
    } else {
      latencyMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
    }
  }
}
