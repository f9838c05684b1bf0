package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Topology;
import io.headwater.link.compression.GameTraffic;
import io.headwater.record.Key;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.simulation.Simulator;
import io.headwater.workload.GameWorkload;
import io.headwater.workload.GameWorkload.Write;
import io.headwater.workload.GameWorkload.WriteType;
import io.headwater.workload.ValueFormat;
import io.headwater.workload.WorkloadConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The benchmark's cut and catch-up in virtual time: the game workload, two sinks at 80 and 150 ms,
 * and one shared link. Nodes have a sync delay and a background rate limit, but unlimited CPU.
 * {@link #main} takes settings such as {@code nodes=40} and prints the link use of every second.
 */
final class CatchUpScenario {
  private static final Map<String, String> DEFAULT_SETTINGS =
      parseSettings(
          "seed=1 nodes=3 partitions=24 writers=SESSIONS writes_per_second=15000 players=125000"
              + " cut_seconds=120 earlier_writes=0 link_factor=1 later_link_factor=1 configured_cap=false"
              + " queue=32GiB memory=256MiB format=JSON background_mib=1024 sync_ms=5 timeout_seconds=56");

  private static final double LINK_BYTES_PER_WRITE = 941e6 / 8 / 300_000;
  private static final long UNLIMITED_BYTES_PER_SECOND = 10_000_000_000L;
  private static final Duration WRITE_PERIOD = Duration.ofMillis(10);
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);
  private static final Duration CAPACITY_CHANGE_DELAY = Duration.ofSeconds(8);
  private static final int BULK_WRITE_COUNT = 200;
  private static final double MAX_LAG_SECONDS = 2;

  /**
   * One catch-up, from the heal until {@code status} reports a lag of at most 2 s for both sinks.
   *
   * @param firstSinkSeconds when the faster sink had caught up
   * @param maxLiveLagSeconds the longest time until a sink stores a write to a key that did not
   *     change in the cut
   */
  record Result(
      double seconds,
      double firstSinkSeconds,
      double utilization,
      long linkBytes,
      long reverseLinkBytes,
      double maxLiveLagSeconds) {
    @Override
    public String toString() {
      return "seconds=%.1f firstSinkSeconds=%.1f utilization=%.3f linkBytes=%d maxLiveLagSeconds=%.2f"
          .formatted(seconds, firstSinkSeconds, utilization, linkBytes, maxLiveLagSeconds);
    }
  }

  private final Map<String, String> settings = new HashMap<>(DEFAULT_SETTINGS);
  private final CoreDeployment deployment;
  private final Simulator simulator;
  private final SimulatedBottleneck link;
  private final SimulatedBottleneck reverseLink;
  private final WorkloadConfig workloadConfig;
  private final GameTraffic traffic;
  private final List<Long> utilizationPercents = new ArrayList<>();
  private double linkBytesPerSecond;
  private long maxLiveLagNanos;

  /** {@code overrides} are NAME=VALUE pairs, separated by spaces. */
  CatchUpScenario(String overrides) {
    settings.putAll(parseSettings(overrides));
    if (!settings.keySet().equals(DEFAULT_SETTINGS.keySet())) {
      throw new IllegalArgumentException(
          "overrides=%s must name only %s".formatted(overrides, DEFAULT_SETTINGS.keySet()));
    }
    linkBytesPerSecond =
        getNumber("writes_per_second") * LINK_BYTES_PER_WRITE * getNumber("link_factor");
    deployment =
        new CoreDeployment(
            (long) getNumber("seed"),
            List.of("a", "b", "c"),
            (int) getNumber("nodes"),
            (int) getNumber("partitions"),
            this::editConfig,
            process -> {
              process.setSyncDelay(Duration.ofMillis((long) getNumber("sync_ms")));
              process.setBackgroundBytesPerSecond((long) (getNumber("background_mib") * (1 << 20)));
            });
    simulator = deployment.simulator;
    link = new SimulatedBottleneck(simulator, UNLIMITED_BYTES_PER_SECOND);
    reverseLink = new SimulatedBottleneck(simulator, UNLIMITED_BYTES_PER_SECOND);
    workloadConfig =
        new WorkloadConfig(
            (long) getNumber("seed"),
            (int) getNumber("players"),
            WorkloadConfig.Writers.valueOf(settings.get("writers")),
            ValueFormat.valueOf(settings.get("format")),
            countMissedWrites() / 120,
            WorkloadConfig.DEFAULT_WRITES_PER_SESSION);
    traffic = new GameTraffic(workloadConfig);
  }

  public static void main(String[] arguments) {
    var scenario = new CatchUpScenario(String.join(" ", arguments));
    Result result = scenario.measureCatchUp();
    System.out.println(result);
    System.out.printf(
        "bytes per missed write and sink: forward=%.1f reverse=%.1f%n",
        result.linkBytes / 2.0 / scenario.countMissedWrites(),
        result.reverseLinkBytes / 2.0 / scenario.countMissedWrites());
    System.out.println("link use per second, %: " + scenario.utilizationPercents);
  }

  Result measureCatchUp() {
    deployment.waitUntilStreaming("a-1");
    writeAll(listInitialRecords());
    for (int count = 0; count < getNumber("earlier_writes"); count += BULK_WRITE_COUNT) {
      // Without this pause the queue overflows, and the sinks get whole records.
      simulator.runFor(Duration.ofMillis(count == 0 ? 30_000 : 100));
      writeAll(Stream.generate(traffic.getWorkload()::nextWrite).limit(BULK_WRITE_COUNT).toList());
    }
    deployment.waitUntilStreaming("a-1");
    connectSink("b", Duration.ofMillis(40));
    connectSink("c", Duration.ofMillis(75));
    setCapacity(linkBytesPerSecond);
    simulator.runFor(Duration.ofSeconds(2));
    offerWrites(simulator.getNanoTime() + Duration.ofSeconds(3).toNanos());
    simulator.runFor(Duration.ofSeconds(3));
    deployment.cutSite("a");
    simulator.runFor(Duration.ofSeconds(4));
    writeMissedWrites();
    offerWrites(Long.MAX_VALUE);
    simulator.runFor(Duration.ofMillis(simulator.getRandom().nextInt(2000, 2500)));
    deployment.network.healAll();
    simulator.schedule(Duration.ofSeconds(2), this::writeProbe);
    simulator.schedule(
        CAPACITY_CHANGE_DELAY,
        () -> setCapacity(linkBytesPerSecond * getNumber("later_link_factor")));
    return waitUntilCaughtUp();
  }

  private Result waitUntilCaughtUp() {
    long healNanos = simulator.getNanoTime();
    long healBytes = link.getTransferredBytes();
    long healReverseBytes = reverseLink.getTransferredBytes();
    double seconds = 0;
    double firstSinkSeconds = 0;
    double busySeconds = 0;
    double reportedSeconds = 0;
    double reportedBusySeconds = 0;
    for (long laggingCount = 2; laggingCount > 0; ) {
      long startBytes = link.getTransferredBytes();
      simulator.runFor(POLL_PERIOD);
      SiteStatus status = deployment.getStatus("a-1");
      seconds = (simulator.getNanoTime() - healNanos) / 1e9;
      if (seconds > getNumber("timeout_seconds")) {
        throw new AssertionError("no catch-up after %.0f s: %s".formatted(seconds, status));
      }
      firstSinkSeconds = laggingCount == 2 ? seconds : firstSinkSeconds;
      laggingCount =
          status.sinks().stream()
              .filter(sink -> sink.progress().lagSeconds() > MAX_LAG_SECONDS)
              .count();
      busySeconds += (link.getTransferredBytes() - startBytes) / linkBytesPerSecond;
      if (seconds >= utilizationPercents.size() + 1) {
        utilizationPercents.add(
            Math.round(100 * (busySeconds - reportedBusySeconds) / (seconds - reportedSeconds)));
        reportedSeconds = seconds;
        reportedBusySeconds = busySeconds;
      }
    }
    return new Result(
        seconds,
        firstSinkSeconds,
        busySeconds / seconds,
        link.getTransferredBytes() - healBytes,
        reverseLink.getTransferredBytes() - healReverseBytes,
        maxLiveLagNanos / 1e9);
  }

  private static Map<String, String> parseSettings(String text) {
    Map<String, String> parsed = new HashMap<>();
    Pattern.compile("([^ =]+)=?(\\S*)")
        .matcher(text)
        .results()
        .forEach(match -> parsed.put(match.group(1), match.group(2)));
    return parsed;
  }

  private double getNumber(String name) {
    return Double.parseDouble(settings.get(name));
  }

  private boolean isCapConfigured() {
    return Boolean.parseBoolean(settings.get("configured_cap"));
  }

  private int countMissedWrites() {
    return (int) (getNumber("writes_per_second") * getNumber("cut_seconds"));
  }

  private String editConfig(String text) {
    return text.replaceFirst(
            "memory = \"\\w+\"", "memory = \"%s\"".formatted(settings.get("memory")))
        .replace("[cluster]", "[cluster]\nreplication_factor = 1")
        .replace(
            "[replication]",
            "[replication]\nqueue_max_bytes = \"%s\"\nlink_max_mbps = %s"
                .formatted(
                    settings.get("queue"), isCapConfigured() ? linkBytesPerSecond * 8 / 1e6 : 0));
  }

  private void connectSink(String site, Duration latency) {
    for (String source : deployment.configs.getNodeNames("a")) {
      for (String sink : deployment.configs.getNodeNames(site)) {
        deployment.network.setLatency(source, sink, latency, Duration.ofMillis(1));
        deployment.network.setBottleneck(source, sink, link);
        deployment.network.setBottleneck(sink, source, reverseLink);
        deployment.network.resetConnections(source, sink);
      }
    }
  }

  private void setCapacity(double bytesPerSecond) {
    linkBytesPerSecond = bytesPerSecond;
    if (!isCapConfigured()) {
      link.setBytesPerSecond((long) bytesPerSecond);
      reverseLink.setBytesPerSecond((long) bytesPerSecond);
    }
  }

  /** Returns version 0 of the keys that are changed before the timeout. */
  private Set<Write> listInitialRecords() {
    var workload = new GameWorkload(workloadConfig);
    Set<Write> records = new LinkedHashSet<>();
    for (int count = 0;
        count
            < countMissedWrites()
                + getNumber("earlier_writes")
                + getNumber("writes_per_second") * (getNumber("timeout_seconds") + 6);
        count++) {
      Write write = workload.nextWrite();
      if (write.type() == WriteType.SET_PROFILE || write.type() == WriteType.HSET_INVENTORY) {
        records.add(new Write(write.type(), write.id(), 0));
      }
    }
    return records;
  }

  /** Writes at most the last four versions of each key, which leaves the same repairs as all do. */
  private void writeMissedWrites() {
    Map<Write, List<Write>> writesByKey = new LinkedHashMap<>();
    Set<Write> writes = new LinkedHashSet<>();
    for (int count = 0; count < countMissedWrites(); count++) {
      Write write = traffic.getWorkload().nextWrite();
      List<Write> versions =
          writesByKey.computeIfAbsent(
              new Write(write.type(), write.id(), 0), _ -> new ArrayList<>());
      versions.add(write);
      writes.add(write);
      if (versions.size() > 4) {
        writes.remove(versions.removeFirst());
      }
    }
    writeAll(writes);
  }

  private void writeAll(Collection<Write> writes) {
    for (List<Write> batch :
        writes.stream().gather(Gatherers.windowFixed(BULK_WRITE_COUNT)).toList()) {
      for (CompletableFuture<Failure> result : batch.stream().map(this::submitWrite).toList()) {
        if (deployment.awaitResult(result) != null) {
          throw new AssertionError("write failed: " + result.join());
        }
      }
    }
  }

  private void offerWrites(long endNanos) {
    if (simulator.getNanoTime() < endNanos) {
      for (int count = 0;
          count < getNumber("writes_per_second") * WRITE_PERIOD.toMillis() / 1000;
          count++) {
        var _ = submitWrite(traffic.getWorkload().nextWrite());
      }
      simulator.schedule(WRITE_PERIOD, () -> offerWrites(endNanos));
    }
  }

  private CompletableFuture<Failure> submitWrite(Write write) {
    String key = new String(traffic.getWorkload().buildKey(write), UTF_8);
    byte[] record = write.type() == WriteType.DEL_MATCH ? null : traffic.buildRecord(write);
    return deployment.submitRecord("a-1", key, record);
  }

  /** Writes a new key in every poll period, and measures when each sink has it. */
  private void writeProbe() {
    long writeNanos = simulator.getNanoTime();
    String key = "probe:" + writeNanos;
    var _ = deployment.submitWrite("a-1", key);
    List.of("b-1", "c-1").forEach(node -> pollProbe(node, key, writeNanos));
    simulator.schedule(POLL_PERIOD, this::writeProbe);
  }

  private void pollProbe(String node, String key, long writeNanos) {
    maxLiveLagNanos = Math.max(maxLiveLagNanos, simulator.getNanoTime() - writeNanos);
    // Reads see the key only once its slot group is repaired, which `seconds` measures.
    int partition = deployment.getPartition(key);
    Topology.Node leader =
        deployment.getCore(node).getTopology().partitions().get(partition).leader();
    if (leader == null
        || deployment
                .hosts
                .get(leader.name())
                .store
                .openPartition(partition)
                .getMetadata(new Key(key.getBytes(UTF_8)))
            == null) {
      simulator.schedule(POLL_PERIOD.dividedBy(2), () -> pollProbe(node, key, writeNanos));
    }
  }
}
