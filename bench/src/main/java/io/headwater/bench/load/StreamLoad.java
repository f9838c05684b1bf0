package io.headwater.bench.load;

import static io.headwater.bench.recording.LatencySeries.FAILURE_MICROS;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.LatencySeries;
import io.headwater.bench.recording.LoadRecording;
import io.headwater.client.ClusterClient;
import io.headwater.workload.GameWorkload;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The open-loop reads and writes of one stream. Latency runs from a request's scheduled time. */
final class StreamLoad {
  private static final long TICK_NANOS = 1_000_000;
  private static final long PROBE_INTERVAL_NANOS = 10_000_000;

  private static final long SILENCE_CHECK_INTERVAL_NANOS = 250_000_000;

  /** Longer than an election, and shorter than {@link #MAX_BACKLOG_SECONDS}. */
  private static final Duration MIN_NODE_SILENCE = Duration.ofSeconds(1);

  /** Over all streams. */
  private static final int LAG_SAMPLES_PER_SECOND = 400;

  /** A low rate implies a slow machine, where reading many samples would itself look like lag. */
  private static final double MAX_SAMPLE_PROBABILITY = 0.1;

  private static final int MAX_LAG_SAMPLE_COUNT = 12_000;

  /** Past this many seconds of unfinished requests, a new one fails without being sent. */
  private static final int MAX_BACKLOG_SECONDS = 2;

  /** The profile that {@code --hot-key} selects. It belongs to stream 0. */
  private static final int HOT_PLAYER = 0;

  private static final int PROFILE_READ_PERCENT = 80;
  private static final int INVENTORY_READ_PERCENT = 15;

  private final GameWorkload workload;
  private final KeyTable keys;
  private final RunClock clock;
  private final LoadRecording recording;
  private final int streamCount;
  private final double hotKeyProbability;
  private final boolean leadersRecorded;
  private final ClusterClient writeClient;
  private final List<ClusterClient> readClients;
  private final OrderedWriter writer;
  private final List<CheckedReader> readers = new ArrayList<>();
  private final List<LagProbe> lagProbes = new ArrayList<>();
  private final RequestSchedule writeSchedule;
  private final RequestSchedule readSchedule;
  private final SplittableRandom random = new SplittableRandom();
  private final int[] unfinishedReadCounts;
  private final Future<?> timer;
  private int unfinishedWriteCount;
  private long offeredReadCount;
  private long completedReadCount;
  private long completedWriteCount;
  private long lagMillis;
  private long lastExcessLagMillis = Long.MIN_VALUE;
  private long nextTickNanos;
  private long nextProbeNanos = Long.MIN_VALUE;
  private long nextSilenceCheckNanos = Long.MIN_VALUE;

  /** Starts the load at the beginning of the warm-up; {@code readClients} has one per site. */
  StreamLoad(
      BenchmarkPlan plan,
      int streamIndex,
      GameWorkload workload,
      KeyTable keys,
      ClusterClient writeClient,
      List<ClusterClient> readClients,
      EventLoop eventLoop,
      RunClock clock,
      LoadRecording recording) {
    this.workload = workload;
    this.keys = keys;
    this.clock = clock;
    this.recording = recording;
    streamCount = plan.load().countStreams();
    hotKeyProbability = streamIndex == 0 ? plan.load().hotKeyPercent() * streamCount / 100.0 : 0;
    leadersRecorded = plan.schedule().fault() != BenchmarkPlan.Fault.NONE;
    this.writeClient = writeClient;
    this.readClients = readClients;
    writer = new OrderedWriter(writeClient, eventLoop, keys, recording);
    for (int site = 0; site < readClients.size(); site++) {
      var reader =
          new CheckedReader(
              site, readClients.get(site)::sendToReplica, workload.getData(), clock, recording);
      readers.add(reader);
      if (site != KeyHistory.SOURCE_INDEX) {
        lagProbes.add(
            new LagProbe(
                reader, clock, recording.sites().get(site), MAX_LAG_SAMPLE_COUNT / streamCount));
      }
    }
    unfinishedReadCounts = new int[readers.size()];
    long warmUpNanos = (long) (plan.schedule().warmUpSeconds() * 1e9);
    writeSchedule =
        new RequestSchedule(
            -warmUpNanos, warmUpNanos / 2.0, plan.load().writesPerSecond() / (double) streamCount);
    readSchedule =
        new RequestSchedule(
            -warmUpNanos, warmUpNanos / 2.0, plan.load().readsPerSecond() / (double) streamCount);
    nextTickNanos = -warmUpNanos;
    timer = eventLoop.scheduleWithFixedDelay(this::handleTick, 0, TICK_NANOS, TimeUnit.NANOSECONDS);
  }

  void setWriteRate(int totalWritesPerSecond) {
    writeSchedule.setRate(totalWritesPerSecond / (double) streamCount, clock.getNanos());
  }

  void setReadRate(int totalReadsPerSecond) {
    readSchedule.setRate(totalReadsPerSecond / (double) streamCount, clock.getNanos());
  }

  /** Throws if an exception has stopped the timer. */
  LoadGenerator.Progress getProgress() {
    if (timer.state() == Future.State.FAILED) {
      throw new IllegalStateException("the load generator failed", timer.exceptionNow());
    }
    int unfinishedCount = unfinishedWriteCount;
    for (int count : unfinishedReadCounts) {
      unfinishedCount += count;
    }
    return new LoadGenerator.Progress(
        completedWriteCount,
        completedReadCount,
        unfinishedCount,
        writer.getTimedOutWriteCount(),
        recording.wrongAnswers().getCount(),
        lagMillis / 1000.0,
        lastExcessLagMillis / 1000.0);
  }

  void stopRequests() {
    timer.cancel(false);
  }

  void disableRetries() {
    writer.disableRetries();
  }

  private void handleTick() {
    long nowNanos = clock.getNanos();
    // One entry for every tick that was due, so that a pause weighs by its duration.
    for (; nextTickNanos <= nowNanos; nextTickNanos += TICK_NANOS) {
      recording.schedulingDelays().recordLatency(nextTickNanos, (nowNanos - nextTickNanos) / 1000);
    }
    writeSchedule.issueDueRequests(nowNanos, this::issueWrite);
    readSchedule.issueDueRequests(nowNanos, this::issueRead);
    if (nowNanos >= nextSilenceCheckNanos) {
      nextSilenceCheckNanos = nowNanos + SILENCE_CHECK_INTERVAL_NANOS;
      writeClient.disconnectReplacedNodes(MIN_NODE_SILENCE);
      readClients.forEach(client -> client.disconnectReplacedNodes(MIN_NODE_SILENCE));
    }
    if (nowNanos >= nextProbeNanos) {
      nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
      lagMillis = lagProbes.stream().mapToLong(LagProbe::measureLag).max().orElse(0);
      if (lagMillis > BenchmarkPlan.MAX_LAG_MILLIS) {
        lastExcessLagMillis = clock.getMillis();
      }
    }
  }

  private void issueWrite(long scheduledNanos) {
    if (unfinishedWriteCount > MAX_BACKLOG_SECONDS * writeSchedule.getRate()) {
      recordResult(recording.writeLatencies(), scheduledNanos, false);
      return;
    }
    KeyHistory history = selectKey(this::sampleWrittenKey);
    LoadRecording.Leader leader = findLeader(writeClient, history);
    unfinishedWriteCount++;
    writer.writeNextVersion(
        history,
        (version, succeeded) -> {
          completeWrite(history, version, scheduledNanos, succeeded);
          if (leader != null) {
            recordResult(leader.writeLatencies(), scheduledNanos, succeeded);
          }
        });
  }

  private KeyHistory selectKey(Supplier<KeyHistory> sampler) {
    return random.nextDouble() < hotKeyProbability
        ? keys.getHistory(KeyKind.PROFILE, HOT_PLAYER)
        : sampler.get();
  }

  /** Returns the recording of the node to which {@code client} routes the key, if one is kept. */
  private LoadRecording.@Nullable Leader findLeader(ClusterClient client, KeyHistory history) {
    if (!leadersRecorded) {
      return null;
    }
    InetSocketAddress node =
        client.selectLeader(history.kind.buildKey(workload.getData(), history.id));
    return recording.getLeader(node.getHostString() + ":" + node.getPort());
  }

  private KeyHistory sampleWrittenKey() {
    GameWorkload.Write write = workload.nextWrite();
    KeyKind kind =
        switch (write.type()) {
          case SET_PROFILE -> KeyKind.PROFILE;
          case HSET_INVENTORY -> KeyKind.INVENTORY;
          case SET_MATCH, DEL_MATCH -> KeyKind.MATCH;
        };
    return keys.getHistory(kind, write.id());
  }

  private void completeWrite(
      KeyHistory history, int version, long scheduledNanos, boolean succeeded) {
    unfinishedWriteCount--;
    recordResult(recording.writeLatencies(), scheduledNanos, succeeded);
    if (succeeded) {
      long nowMillis = clock.getMillis();
      completedWriteCount++;
      recording.acknowledgedWrites().addValue(nowMillis, 1);
      double probability = LAG_SAMPLES_PER_SECOND / (writeSchedule.getRate() * streamCount);
      if (random.nextDouble() < Math.min(MAX_SAMPLE_PROBABILITY, probability)) {
        lagProbes.forEach(probe -> probe.addSample(history, version, nowMillis));
      }
    }
  }

  private void issueRead(long scheduledNanos) {
    int site = (int) (offeredReadCount++ % readers.size());
    LatencySeries latencies = recording.sites().get(site).readLatencies();
    if (unfinishedReadCounts[site]
        > MAX_BACKLOG_SECONDS * readSchedule.getRate() / readers.size()) {
      recordResult(latencies, scheduledNanos, false);
      return;
    }
    KeyHistory history = selectKey(this::sampleReadKey);
    LoadRecording.Leader leader =
        site == KeyHistory.SOURCE_INDEX ? findLeader(readClients.get(site), history) : null;
    unfinishedReadCounts[site]++;
    readers
        .get(site)
        .readKey(
            history,
            succeeded -> {
              unfinishedReadCounts[site]--;
              completedReadCount += succeeded ? 1 : 0;
              recordResult(latencies, scheduledNanos, succeeded);
              if (leader != null) {
                recordResult(leader.readLatencies(), scheduledNanos, succeeded);
              }
            });
  }

  /** A match is read by the id of a Zipf player; these matches are deleted as the run proceeds. */
  private KeyHistory sampleReadKey() {
    int percentile = random.nextInt(100);
    KeyKind kind = KeyKind.PROFILE;
    if (percentile >= PROFILE_READ_PERCENT) {
      boolean inventory = percentile < PROFILE_READ_PERCENT + INVENTORY_READ_PERCENT;
      kind = inventory ? KeyKind.INVENTORY : KeyKind.MATCH;
    }
    return keys.getHistory(kind, workload.sampleReader());
  }

  private void recordResult(LatencySeries latencies, long scheduledNanos, boolean succeeded) {
    latencies.recordLatency(
        scheduledNanos, succeeded ? (clock.getNanos() - scheduledNanos) / 1000 : FAILURE_MICROS);
  }
}
