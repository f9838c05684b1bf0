package io.headwater.bench;

import static io.headwater.bench.Profile.PEAK_CUT_SECONDS;
import static io.headwater.bench.recording.BenchmarkPlan.PEAK_WRITES_PER_SECOND;
import static java.util.Objects.requireNonNullElse;

import io.headwater.bench.load.SlotRanges;
import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.BenchmarkPlan.Fault;
import io.headwater.bench.recording.BenchmarkPlan.Mode;
import io.headwater.bench.recording.BenchmarkPlan.Outage;
import io.headwater.bench.recording.BenchmarkPlan.Recovery;
import io.headwater.config.NodeConfig;
import io.headwater.config.Units;
import io.headwater.local.DeploymentOptions;
import io.headwater.workload.ValueFormat;
import io.headwater.workload.WorkloadConfig;
import io.headwater.workload.WorkloadConfig.Writers;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define a run, and the rules by which a profile supplies the missing ones. */
final class PlanOptions {
  static final String QUEUE_KEY = "replication.queue_max_bytes";

  /** Uncompressed deltas average 170 bytes, so a bound computed from this holds fewer writes. */
  static final int QUEUE_BYTES_PER_WRITE = 160;

  static final long MAX_KEY_COUNT = 4_000_000_000L;
  static final String MEMORY_KEY = "node.memory";
  private static final String TOMBSTONE_KEY = "replication.tombstone_max_bytes";
  private static final String REPLICATION_FACTOR_KEY = "cluster.replication_factor";

  private static final double PEAK_LINK_MBPS = 941;
  private static final int PEAK_CONCURRENT_PLAYERS = 3_000_000;
  private static final int READS_PER_WRITE = 5;
  private static final long SLICE_KEY_COUNT = 50_000_000;
  private static final int UNCACHED_DATA_TO_MEMORY_RATIO = 5;
  private static final int SPARSE_PLAYER_FACTOR = 4;

  /** Leaves two players without a session for each that has one, so that few players return. */
  private static final int SPARSE_KEYS_PER_CONCURRENT_PLAYER = 3 * WorkloadConfig.KEYS_PER_PLAYER;

  private static final long COPY_SET_QUEUE_MAX_BYTES = 10L << 30;
  private static final int ONE_MACHINE_CORE_COUNT = 32;
  private static final int SMALL_MACHINE_WRITES_PER_CORE = 300;
  private static final int REQUESTS_PER_THREAD = 30_000;
  private static final double OVERFLOW_QUEUE_FRACTION = 0.05;

  /**
   * What one of 40 nodes with 5 replicas gets in the cut, for which the default bounds are sized.
   */
  private static final double PEAK_NODE_WRITE_COUNT =
      PEAK_WRITES_PER_SECOND * 5 / 40.0 * PEAK_CUT_SECONDS;

  @Option(
      names = "--profile",
      description =
          "quick; full, for 1/20 of the load; slice, for one node of 40; or copy-set, for five.")
  Profile profile = Profile.QUICK;

  @Option(
      names = "--mode",
      description = "cut; steady; cpu, per write and read; or search, for the highest write rate.")
  Mode mode = Mode.CUT;

  @Option(
      names = "--recovery",
      description = "default, or overflow: a small queue, and source restarts during the cut.")
  Recovery recovery = Recovery.DEFAULT;

  @Option(
      names = "--outage",
      description = "single-cut; second-cut, during a catch-up; or paused-sink, before the cut.")
  Outage outage = Outage.SINGLE_CUT;

  @Option(names = "--workload", description = "The writers: sessions, sparse, zipf or uniform.")
  Writers writers = Writers.SESSIONS;

  @Option(
      names = "--value-format",
      description = "json, unordered, noisy, deflated, binary, text or incompressible.")
  ValueFormat valueFormat = ValueFormat.JSON;

  @Option(names = "--seed", paramLabel = "N", description = "Selects the keys and values.")
  long seed = 42;

  @Option(names = "--keys", paramLabel = "N", description = "Keys of the workload.")
  @Nullable Long keyCount;

  @Option(names = "--filler-keys", paramLabel = "N", description = "Small keys beside them.")
  @Nullable Long fillerKeyCount;

  @Option(names = "--players", paramLabel = "N", description = "Concurrent players of sessions.")
  @Nullable Integer concurrentPlayerCount;

  @Option(names = "--write-rate", paramLabel = "N", description = "Writes per second.")
  @Nullable Integer writesPerSecond;

  @Option(names = "--read-rate", paramLabel = "N", description = "Reads per second, all sites.")
  @Nullable Integer readsPerSecond;

  @Option(names = "--replica-reads", description = "Spread reads over followers with READONLY.")
  boolean replicaReads;

  @Option(names = "--shared-connections", description = "Send reads and writes on one connection.")
  boolean sharedConnections;

  @Option(
      names = "--hot-key",
      paramLabel = "PERCENT",
      description = "Share of all reads and writes that go to one key.")
  int hotKeyPercent;

  @Option(
      names = "--slot-ranges",
      paramLabel = "N",
      description = "Keeps each generator thread's keys in one of N slot ranges, to save packets.")
  int slotRangeCount = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Generator threads per process.")
  @Nullable Integer threadCount;

  @Option(names = "--processes", paramLabel = "N", description = "Generators that share the load.")
  int processCount = 1;

  @Option(names = "--warm-up", paramLabel = "DURATION", description = "Unmeasured initial load.")
  @Nullable String warmUp;

  @Option(
      names = "--steady",
      paramLabel = "DURATION",
      description = "Load before the cut, or one step of a search.")
  @Nullable String steady;

  @Option(names = "--cut", paramLabel = "DURATION", description = "Duration of the cut.")
  @Nullable String cut;

  @Option(
      names = "--settle",
      paramLabel = "DURATION",
      description = "How long lag must stay within 2 s after catch-up.")
  @Nullable String settle;

  @Option(
      names = "--catch-up-timeout",
      paramLabel = "DURATION",
      description = "Limit of the load after the heal; with several processes, its duration.")
  @Nullable String catchUpTimeout;

  @Option(
      names = "--restarts",
      negatable = true,
      description = "Kill and restart each source node during the cut. Default: with overflow.")
  @Nullable Boolean restartDuringCut;

  @Option(
      names = "--kill-during-catch-up",
      description = "Kill and restart a source node and a sink node shortly after the heal.")
  boolean killDuringCatchUp;

  @Option(
      names = "--fault",
      description = "After --mode steady: kill one source node, or restart each gracefully.")
  Fault fault = Fault.NONE;

  @Option(
      names = "--rebuild",
      description = "Rebuild the source's hash trees after the steady load, or at the heal.")
  boolean rebuild;

  @Option(names = "--sites", paramLabel = "N", description = "Local sites, the source included.")
  int siteCount = 3;

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes per site.")
  @Nullable Integer nodeCount;

  @Option(names = "--link-mbps", paramLabel = "N", description = "Capacity of the source's link.")
  @Nullable Double linkMbps;

  @Option(names = "--rtt-ms", split = ",", paramLabel = "N", description = "Round trip per sink.")
  List<Double> roundTripMillis = List.of(80.0, 150.0);

  @Option(names = "--node-memory", paramLabel = "SIZE", description = "Memory bound of each node.")
  @Nullable String nodeMemory;

  @Option(
      names = "--limit-page-cache",
      negatable = true,
      description = "Count a local node's page cache toward its memory. Default: slice, copy-set.")
  @Nullable Boolean pageCacheLimited;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a configuration key on all local nodes.")
  Map<String, String> settings = new TreeMap<>();

  /**
   * Resolves the options, or throws {@link IllegalArgumentException}.
   *
   * @param machine the machine of the local sites; null for running sites, whose bounds are known
   *     only from the options
   */
  BenchmarkPlan createPlan(String profileName, @Nullable Machine machine) {
    BenchmarkPlan.Load load = createLoad(machine);
    BenchmarkPlan.Schedule schedule = createSchedule();
    requireRange("--sites", siteCount, mode == Mode.CUT ? 2 : 1, 26);
    if (outage == Outage.PAUSED_SINK) {
      requireRange("--sites (with --outage paused-sink)", siteCount, 3, 26);
    }
    // Sessions and byte bounds scale with the writes of the cut; a run without one uses its
    // default.
    double cutWriteCount = load.writesPerSecond() * schedule.cutSeconds();
    WorkloadConfig workload = createWorkload(cutWriteCount, load);
    long workloadKeys = (long) workload.playerCount() * WorkloadConfig.KEYS_PER_PLAYER;
    long fillerKeys =
        requireNonNullElse(
            fillerKeyCount,
            profile == Profile.SLICE ? Math.max(0, SLICE_KEY_COUNT - workloadKeys) : 0);
    requireRange("--filler-keys", fillerKeys, 0, MAX_KEY_COUNT);
    long dataBytes = BenchmarkPlan.estimateDataBytes(workload, fillerKeys);
    return new BenchmarkPlan(
        profileName,
        mode,
        recovery,
        workload,
        fillerKeys,
        load,
        schedule,
        createCluster(load.writesPerSecond(), cutWriteCount, dataBytes, machine));
  }

  String getProfileName() {
    return profile.toString();
  }

  static double computeLinkMbps(int writesPerSecond) {
    return PEAK_LINK_MBPS * writesPerSecond / PEAK_WRITES_PER_SECOND;
  }

  private BenchmarkPlan.Load createLoad(@Nullable Machine machine) {
    int defaultRate =
        profile == Profile.QUICK && machine != null && machine.coreCount() < ONE_MACHINE_CORE_COUNT
            ? SMALL_MACHINE_WRITES_PER_CORE * machine.coreCount()
            : profile.writesPerSecond;
    int writes = requireNonNullElse(writesPerSecond, defaultRate);
    requireRange("--write-rate", writes, 1, 10_000_000);
    int reads = requireNonNullElse(readsPerSecond, READS_PER_WRITE * writes);
    requireRange("--read-rate", reads, 0, 100_000_000);
    requireRange("--processes", processCount, 1, mode == Mode.SEARCH ? 1 : 1000);
    int peakRequests = reads + (mode == Mode.SEARCH ? 4 : 1) * writes;
    int threads =
        requireNonNullElse(
            threadCount, Math.ceilDiv(peakRequests, REQUESTS_PER_THREAD * processCount));
    requireRange("--threads", threads, 1, 256);
    // A key belongs to one generator thread.
    requireRange(
        "--hot-key (at most one thread's share)", hotKeyPercent, 0, 100 / (threads * processCount));
    requireRange("--slot-ranges", slotRangeCount, 1, SlotRanges.MAX_RANGE_COUNT);
    if (Integer.bitCount(slotRangeCount) != 1 || threads * processCount % slotRangeCount != 0) {
      throw new IllegalArgumentException(
          "--slot-ranges is %d; expected a power of two that divides the %d generator threads"
              .formatted(slotRangeCount, threads * processCount));
    }
    return new BenchmarkPlan.Load(
        writes,
        reads,
        replicaReads,
        sharedConnections,
        hotKeyPercent,
        slotRangeCount,
        threads,
        processCount);
  }

  private BenchmarkPlan.Schedule createSchedule() {
    double cutSeconds = parseSeconds("--cut", cut, profile.cutSeconds);
    double settleSeconds = parseSeconds("--settle", settle, profile.settleSeconds);
    double steadySeconds = parseSeconds("--steady", steady, profile.steadySeconds);
    requireRange("--cut in seconds", (long) cutSeconds, 1, 86_400);
    requireRange("--steady in seconds", (long) steadySeconds, 1, 86_400);
    requireRange("--settle in seconds", (long) settleSeconds, 1, 86_400);
    if (fault != Fault.NONE && (mode != Mode.STEADY || processCount > 1)) {
      throw new IllegalArgumentException("--fault requires --mode steady and --processes 1");
    }
    boolean restarts = requireNonNullElse(restartDuringCut, recovery == Recovery.OVERFLOW);
    if (outage != Outage.SINGLE_CUT && (mode != Mode.CUT || restarts)) {
      throw new IllegalArgumentException("--outage requires --mode cut and --no-restarts");
    }
    double defaultTimeout = (processCount > 1 ? 1 : 3) * cutSeconds + settleSeconds;
    return new BenchmarkPlan.Schedule(
        parseSeconds("--warm-up", warmUp, profile.warmUpSeconds),
        steadySeconds,
        cutSeconds,
        outage,
        settleSeconds,
        parseSeconds("--catch-up-timeout", catchUpTimeout, defaultTimeout),
        processCount > 1,
        restarts,
        killDuringCatchUp,
        fault,
        rebuild);
  }

  private WorkloadConfig createWorkload(double cutWriteCount, BenchmarkPlan.Load load) {
    double scale = cutWriteCount / (PEAK_WRITES_PER_SECOND * PEAK_CUT_SECONDS);
    int scaledPlayers = (int) Math.ceil(PEAK_CONCURRENT_PLAYERS * scale);
    boolean sparse = writers == Writers.SPARSE;
    int players =
        requireNonNullElse(
            concurrentPlayerCount, (sparse ? SPARSE_PLAYER_FACTOR : 1) * scaledPlayers);
    long sparseKeys = sparse ? (long) SPARSE_KEYS_PER_CONCURRENT_PLAYER * players : 0;
    long keys = requireNonNullElse(keyCount, Math.max(profile.keyCount, sparseKeys));
    requireRange("--keys", keys, 100L * load.countStreams(), MAX_KEY_COUNT);
    int playerCount = (int) (keys / WorkloadConfig.KEYS_PER_PLAYER);
    if (writers.hasSessions()) {
      requireRange("--players (at most an eighth of --keys)", players, 1, playerCount / 2);
    }
    double writesPerSession =
        WorkloadConfig.DEFAULT_WRITES_PER_SESSION * scaledPlayers / Math.max(1, players);
    return new WorkloadConfig(
        seed, playerCount, writers, valueFormat, players, Math.max(1, writesPerSession));
  }

  private BenchmarkPlan.Cluster createCluster(
      int writeRate, double cutWriteCount, long dataBytes, @Nullable Machine machine) {
    int nodeCount = requireNonNullElse(this.nodeCount, profile.nodeCount);
    requireRange("--nodes", nodeCount, 1, 1000);
    boolean limited =
        requireNonNullElse(pageCacheLimited, profile.exceedsMemory() && machine != null);
    if (limited && machine == null) {
      throw new IllegalArgumentException("--limit-page-cache cannot be combined with --site");
    }
    Map<String, String> resolved = new TreeMap<>(settings);
    if (nodeMemory != null) {
      resolved.put(MEMORY_KEY, nodeMemory);
    }
    int replicationFactor =
        settings.containsKey(REPLICATION_FACTOR_KEY)
            ? Integer.parseInt(settings.get(REPLICATION_FACTOR_KEY))
            : nodeCount >= 5 ? 5 : Math.min(3, nodeCount);
    if (machine != null) {
      double nodeWriteCount = cutWriteCount * replicationFactor / nodeCount;
      double boundScale = nodeWriteCount / PEAK_NODE_WRITE_COUNT;
      double overflowBound = OVERFLOW_QUEUE_FRACTION * QUEUE_BYTES_PER_WRITE * nodeWriteCount;
      long queueMaxBytes =
          profile == Profile.COPY_SET
              ? COPY_SET_QUEUE_MAX_BYTES
              : NodeConfig.Replication.DEFAULT_QUEUE_MAX_BYTES;
      resolved.putIfAbsent(
          QUEUE_KEY,
          formatBytes(recovery == Recovery.OVERFLOW ? overflowBound : boundScale * queueMaxBytes));
      resolved.putIfAbsent(
          TOMBSTONE_KEY,
          formatBytes(boundScale * NodeConfig.Replication.DEFAULT_TOMBSTONE_MAX_BYTES));
      long share = machine.computeNodeShareBytes(siteCount * nodeCount);
      if (profile.exceedsMemory()) {
        share =
            Math.min(
                share, dataBytes * replicationFactor / nodeCount / UNCACHED_DATA_TO_MEMORY_RATIO);
      }
      resolved.putIfAbsent(
          MEMORY_KEY,
          formatBytes(
              (double)
                  Math.clamp(
                      share, DeploymentOptions.MIN_NODE_MEMORY_BYTES, profile.maxNodeMemoryBytes)));
    }
    double mbps = requireNonNullElse(linkMbps, computeLinkMbps(writeRate));
    if (!(mbps >= 0.01 && mbps <= 100_000)) {
      throw new IllegalArgumentException("--link-mbps=" + mbps + " must be from 0.01 to 100000");
    }
    return new BenchmarkPlan.Cluster(
        siteCount,
        nodeCount,
        mbps,
        roundTripMillis,
        Units.parseSize(resolved.getOrDefault(MEMORY_KEY, "0B")),
        limited,
        Units.parseSize(resolved.getOrDefault(QUEUE_KEY, "0B")),
        resolved);
  }

  static String formatBytes(double bytes) {
    return Math.max(1, (long) bytes >> 10) + "KiB";
  }

  private static double parseSeconds(String option, @Nullable String text, double defaultSeconds) {
    try {
      return text == null ? defaultSeconds : Units.parseDuration(text).toMillis() / 1000.0;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(option + ": " + e.getMessage(), e);
    }
  }

  static void requireRange(String option, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s is %d; expected %d to %d".formatted(option, value, minimum, maximum));
    }
  }
}
