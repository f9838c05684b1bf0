package io.headwater.local.emulator;

import io.headwater.local.emulator.EmulatedSites.Connection;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Prints the emulator's accuracy as the table of journal/decisions/link-emulator.md. */
final class EmulatorBenchmark {
  private static final int CONNECTION_COUNT = 6;
  private static final int PROBE_COUNT = 15;

  private EmulatorBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    System.out.println(
        "| Cap, Mbit/s | Measured | Smallest / largest share | Idle RTT, ms | Saturated RTT, ms"
            + " | Backlog per sender, KiB | CPU, cores |");
    for (String mbps : arguments) {
      try (var sites =
          new EmulatedSites(new LinkConditions(Double.parseDouble(mbps), List.of(80.0, 150.0)))) {
        printMeasurement(mbps, sites);
      }
    }
  }

  private static void printMeasurement(String mbps, EmulatedSites sites)
      throws IOException, InterruptedException {
    Connection probe = sites.openConnection(0, 1);
    double idleRttMillis = measureMedianRttMillis(probe);
    List<Connection> connections = new ArrayList<>();
    for (int i = 0; i < CONNECTION_COUNT; i++) {
      connections.add(sites.openConnection(0, 1 + i % 2));
    }
    List<Transfer> transfers =
        connections.stream()
            .map(connection -> new Transfer(connection.client(), connection.target(), 1L << 50))
            .toList();
    Thread.sleep(Duration.ofSeconds(2));
    double saturatedRttMillis = measureMedianRttMillis(probe);

    long[] shares = transfers.stream().mapToLong(Transfer::getReceivedBytes).toArray();
    long startNanos = System.nanoTime();
    long startCpuNanos = getEventLoopCpuNanos();
    Thread.sleep(Duration.ofSeconds(8));
    Arrays.setAll(shares, i -> transfers.get(i).getReceivedBytes() - shares[i]);
    double elapsedNanos = (double) (System.nanoTime() - startNanos);
    var statistics = Arrays.stream(shares).summaryStatistics();
    long backlogBytes =
        transfers.stream()
            .mapToLong(entry -> entry.getSentBytes() - entry.getReceivedBytes())
            .sum();
    System.out.printf(
        "| %s | %.3f | %.3f | %.2f | %.1f | %d | %.3f |%n",
        mbps,
        statistics.getSum() * 8_000.0 / elapsedNanos,
        (double) statistics.getMin() / statistics.getMax(),
        idleRttMillis,
        saturatedRttMillis,
        backlogBytes / CONNECTION_COUNT / 1024,
        (getEventLoopCpuNanos() - startCpuNanos) / elapsedNanos);
  }

  private static double measureMedianRttMillis(Connection probe) throws IOException {
    List<Duration> samples = new ArrayList<>();
    for (int i = 0; i < PROBE_COUNT; i++) {
      samples.add(probe.measureRoundTrip());
    }
    return samples.stream().sorted().toList().get(PROBE_COUNT / 2).toNanos() / 1e6;
  }

  private static long getEventLoopCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("link-emulator"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
