package io.headwater.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.LoadRecording;
import io.headwater.client.ClientOptions;
import io.headwater.client.ClusterClient;
import io.headwater.workload.GameWorkload;
import io.netty.channel.IoEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One stream's keys through the phases of a run: preload, load and comparison. Every method but the
 * constructor and {@link #close} runs on {@link #eventLoop}.
 */
final class KeyStream implements AutoCloseable {
  /** Long, because a write that times out blocks its key; see {@link OrderedWriter}. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_DURATION = Duration.ofSeconds(5);

  /** Over the streams of one process. */
  private static final int SCAN_CONCURRENCY = 2048;

  private static final List<KeyKind> KEY_KINDS = List.of(KeyKind.values());

  /** A {@link KeyScan.Visitor} of one key. */
  private interface KeyVisitor {
    void visitKey(KeyScan scan, KeyKind kind, long id, Runnable onCompletion);
  }

  final IoEventLoop eventLoop;

  private final BenchmarkPlan plan;
  private final int streamIndex;
  private final GameWorkload workload;
  private final KeyTable keys;
  private final ClusterClient writeClient;
  private final List<ClusterClient> readClients;
  private final LoadRecording recording;
  private @Nullable StreamLoad load;
  private long presentKeyCount;

  KeyStream(BenchmarkPlan plan, int streamIndex, List<SiteAddresses> sites) {
    this.plan = plan;
    this.streamIndex = streamIndex;
    int streamCount = plan.load().countStreams();
    workload =
        new GameWorkload(
            plan.workload(),
            streamIndex,
            streamCount,
            SlotRanges.createKeyMapper(plan.load().slotRangeCount()));
    keys = new KeyTable(workload.getData(), plan.workload(), streamCount, sites.size());
    recording = LoadRecording.createEmpty(sites.stream().map(SiteAddresses::name).toList());
    eventLoop = ClusterClient.createEventLoop("load-" + streamIndex);
    ClientOptions options =
        sites.getFirst().clientOptions().withTimeouts(REPLY_TIMEOUT, RETRY_DURATION);
    ClientOptions readOptions = options.withReplicaReads(plan.load().replicaReads());
    readClients =
        sites.stream()
            .map(site -> new ClusterClient(site.clientAddresses(), readOptions, eventLoop))
            .toList();
    // Replies arrive in order, so a read on a shared connection waits for the fsync of earlier
    // writes.
    writeClient =
        plan.load().sharedConnections()
            ? readClients.getFirst()
            : new ClusterClient(sites.getFirst().clientAddresses(), options, eventLoop);
  }

  LoadRecording getRecording() {
    return recording;
  }

  StreamLoad getLoad() {
    return Objects.requireNonNull(load, "the load has not started");
  }

  /** Returns how many keys {@link #compareKeys} expected to exist. */
  long getPresentKeyCount() {
    return presentKeyCount;
  }

  CompletableFuture<Void> preloadKeys(LongAdder writtenKeyCount) {
    return scanKeys(
        writtenKeyCount,
        (scan, kind, id, onCompletion) ->
            scan.sendUntilSuccess(
                writeClient,
                kind.buildWrite(workload.getData(), id, -1, keys.getLatestVersion(kind, id)),
                _ -> onCompletion.run()));
  }

  void startLoad(RunClock clock) {
    load =
        new StreamLoad(
            plan,
            streamIndex,
            workload,
            keys,
            writeClient,
            readClients,
            eventLoop,
            clock,
            recording);
  }

  /** Compares each key at each site with its final version, which is generated anew. */
  CompletableFuture<Void> compareKeys(LongAdder comparedKeyCount) {
    return scanKeys(
        comparedKeyCount,
        (scan, kind, id, onCompletion) -> {
          byte[][] command = kind.buildRead(workload.getData(), id);
          long[] siteHashes = new long[readClients.size()];
          int[] remainingSiteCount = {readClients.size()};
          for (int index = 0; index < readClients.size(); index++) {
            int site = index;
            scan.sendUntilSuccess(
                readClients.get(site),
                command,
                reply -> {
                  siteHashes[site] = ValueHashes.hashReply(reply.value());
                  if (--remainingSiteCount[0] == 0) {
                    compareValues(kind, id, siteHashes);
                    onCompletion.run();
                  }
                });
          }
        });
  }

  @Override
  public void close() {
    writeClient.close();
    readClients.forEach(ClusterClient::close);
    var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private void compareValues(KeyKind kind, long id, long[] siteHashes) {
    int version = keys.findFinalVersion(kind, id, siteHashes[KeyHistory.SOURCE_INDEX]);
    long expectedHash = kind.computeValueHash(workload.getData(), id, version);
    presentKeyCount += expectedHash == ValueHashes.ABSENT ? 0 : 1;
    for (int site = 0; site < siteHashes.length; site++) {
      if (siteHashes[site] != expectedHash) {
        recordMismatch(site, keys.getHistory(kind, id), siteHashes[site], version);
      }
    }
  }

  private void recordMismatch(int site, KeyHistory history, long hash, int expectedVersion) {
    recording
        .mismatches()
        .recordError(
            "%s: %s is %s, expected version %d"
                .formatted(
                    recording.sites().get(site).name(),
                    new String(history.kind.buildKey(workload.getData(), history.id), US_ASCII),
                    CheckedReader.describeValue(history, hash),
                    expectedVersion));
  }

  private long toId(long scanIndex) {
    return streamIndex + scanIndex / KEY_KINDS.size() * plan.load().countStreams();
  }

  private static KeyKind toKind(long scanIndex) {
    return KEY_KINDS.get((int) (scanIndex % KEY_KINDS.size()));
  }

  private CompletableFuture<Void> scanKeys(LongAdder visitedKeyCount, KeyVisitor visitor) {
    long matchEnd = workload.getNextMatchToCreate();
    // Each id of the stream has one index per kind, but only a player's id has all kinds.
    LongStream indexes =
        LongStream.iterate(0, index -> toId(index) < matchEnd, index -> index + 1)
            .filter(
                index ->
                    toKind(index) == KeyKind.MATCH || toId(index) < plan.workload().playerCount());
    return new KeyScan(
            eventLoop,
            indexes,
            (scan, index, onCompletion) -> {
              visitedKeyCount.increment();
              visitor.visitKey(scan, toKind(index), toId(index), onCompletion);
            })
        .startScan(Math.ceilDiv(SCAN_CONCURRENCY, plan.load().threadCount()));
  }
}
