package io.headwater.raft;

import io.headwater.transport.LoopbackAddresses;
import io.headwater.wal.LogConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Measures three hosts on loopback sockets and real files, with 24 groups and open-loop load.
 * Arguments: an empty directory, proposals/s per node, ReadIndex calls/s per node, seconds per run,
 * then one {@code batchMicros/syncMicros} pair for each run. The first run warms the JVM up.
 */
public final class RaftBenchmark {
  private static final int NODE_COUNT = 3;
  private static final int GROUP_COUNT = 24;
  private static final int PAYLOAD_BYTES = 200;

  private final List<SocketNode> nodes = new ArrayList<>();
  private final List<RaftGroup> groups = new ArrayList<>();
  private final List<CountingMachine> machines = new ArrayList<>();
  private final Recorder commitMicros = new Recorder(2);
  private final Recorder readMicros = new Recorder(2);

  public static void main(String[] arguments) throws IOException {
    for (String intervals : List.of(arguments).subList(4, arguments.length)) {
      int separator = intervals.indexOf('/');
      RaftConfig config =
          createConfig(
              parseMicros(intervals.substring(0, separator)),
              parseMicros(intervals.substring(separator + 1)));
      var benchmark =
          new RaftBenchmark(Files.createTempDirectory(Path.of(arguments[0]), "run"), config);
      System.out.print(intervals + ": ");
      benchmark.measure(
          Integer.parseInt(arguments[1]),
          Integer.parseInt(arguments[2]),
          Integer.parseInt(arguments[3]));
      benchmark.nodes.forEach(SocketNode::close);
    }
  }

  private static Duration parseMicros(String text) {
    return Duration.ofNanos(1000 * Long.parseLong(text));
  }

  private static RaftConfig createConfig(Duration batchInterval, Duration syncInterval) {
    RaftConfig defaults = RaftConfig.DEFAULT;
    // Small segments reach the steady state of written blocks within the warm-up.
    var log =
        new LogConfig(
            4 << 20, defaults.log().maxLogBytes(), defaults.log().cacheBytes(), syncInterval);
    return new RaftConfig(
        log,
        batchInterval,
        defaults.windowBytes(),
        defaults.maxBacklogBytes(),
        defaults.minFreeBytes());
  }

  private RaftBenchmark(Path directory, RaftConfig config) {
    List<String> addresses =
        IntStream.range(0, NODE_COUNT).mapToObj(_ -> LoopbackAddresses.findFreeAddress()).toList();
    var membership = new Membership(IntStream.range(0, NODE_COUNT).boxed().toList(), List.of());
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      var node = new SocketNode(nodeId, addresses, directory, config, Throwable::printStackTrace);
      nodes.add(node);
      for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
        var machine =
            new CountingMachine(
                payload -> recordLatency(commitMicros, ByteBuffer.wrap(payload).getLong()));
        machines.add(machine);
        groups.add(
            node.host.startGroup(
                groupId, membership, LogPosition.START, machine, node.machineScheduler));
      }
    }
  }

  private void measure(int proposalRate, int readRate, int seconds) {
    generateLoad(proposalRate, readRate, 2);
    commitMicros.reset();
    readMicros.reset();
    long startSyncCount = nodes.getFirst().host.getSyncCount();
    Map<String, Long> startCpuNanos = measureCpuNanos();
    generateLoad(proposalRate, readRate, seconds);
    measureCpuNanos()
        .forEach(
            (role, nanos) ->
                System.out.printf(
                    "%s %.3f, ",
                    role, (nanos - startCpuNanos.get(role)) / 1e9 / seconds / NODE_COUNT));
    System.out.printf(
        "cores/node; %d syncs/s; commit %s; read %s%n",
        (nodes.getFirst().host.getSyncCount() - startSyncCount) / seconds,
        formatLatency(commitMicros.getIntervalHistogram(), seconds),
        formatLatency(readMicros.getIntervalHistogram(), seconds));
  }

  private void generateLoad(int proposalRate, int readRate, int seconds) {
    var random = new SplittableRandom();
    double meanGapNanos = 1e9 / NODE_COUNT / (proposalRate + readRate);
    long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
    for (long dueNanos = System.nanoTime();
        dueNanos < endNanos;
        dueNanos += (long) (random.nextExponential() * meanGapNanos)) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long startNanos = dueNanos;
      if (random.nextInt(proposalRate + readRate) < readRate) {
        groups
            .get(random.nextInt(groups.size()))
            .requestReadIndex(_ -> recordLatency(readMicros, startNanos));
        continue;
      }
      for (int replica = random.nextInt(GROUP_COUNT);
          replica < groups.size();
          replica += GROUP_COUNT) {
        long term = machines.get(replica).getLeaderTerm();
        if (term > 0) {
          groups
              .get(replica)
              .propose(term, ByteBuffer.allocate(PAYLOAD_BYTES).putLong(startNanos).array());
        }
      }
    }
  }

  private static void recordLatency(Recorder recorder, long startNanos) {
    recorder.recordValue(Math.max(0, System.nanoTime() - startNanos) / 1000);
  }

  private static Map<String, Long> measureCpuNanos() {
    Map<String, Long> nanosByRole = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      for (String role : List.of("consensus", "sync", "machine")) {
        if (thread.getName().startsWith(role)) {
          nanosByRole.merge(
              role,
              ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()),
              Long::sum);
        }
      }
    }
    return nanosByRole;
  }

  private static String formatLatency(Histogram micros, int seconds) {
    return "%d/s p50 %.2f p99 %.2f ms"
        .formatted(
            micros.getTotalCount() / seconds,
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3);
  }
}
