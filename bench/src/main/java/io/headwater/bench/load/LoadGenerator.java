package io.headwater.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.LoadRecording;
import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import io.headwater.workload.GameData;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** The streams of one generator process. Methods block; call them from outside the event loops. */
public final class LoadGenerator implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

  /**
   * The current state of the load. Counts are cumulative.
   *
   * @param timedOutWriteCount the writes that have timed out and that a node may still execute
   * @param lagSeconds the measured lag of the worst sink
   * @param lastExcessLagSeconds the last time at which that lag was above its bound
   */
  public record Progress(
      long writeCount,
      long readCount,
      long unfinishedCount,
      long timedOutWriteCount,
      long wrongAnswerCount,
      double lagSeconds,
      double lastExcessLagSeconds) {
    private Progress combineWith(Progress other) {
      return new Progress(
          writeCount + other.writeCount,
          readCount + other.readCount,
          unfinishedCount + other.unfinishedCount,
          timedOutWriteCount + other.timedOutWriteCount,
          wrongAnswerCount + other.wrongAnswerCount,
          Math.max(lagSeconds, other.lagSeconds),
          Math.max(lastExcessLagSeconds, other.lastExcessLagSeconds));
    }
  }

  private final BenchmarkPlan plan;
  private final int firstStreamIndex;
  private final List<SiteAddresses> sites;
  private final List<KeyStream> streams;

  /** {@code sites} starts with the source. */
  public LoadGenerator(BenchmarkPlan plan, int processIndex, List<SiteAddresses> sites) {
    this.plan = plan;
    this.sites = sites;
    firstStreamIndex = processIndex * plan.load().threadCount();
    streams =
        IntStream.range(0, plan.load().threadCount())
            .mapToObj(thread -> new KeyStream(plan, firstStreamIndex + thread, sites))
            .toList();
  }

  /** Writes the initial data set, passing the number of written keys to {@code onProgress}. */
  public void preloadKeys(LongConsumer onProgress) throws IOException, InterruptedException {
    var data =
        new GameData(
            plan.workload().seed(),
            plan.workload().valueFormat(),
            SlotRanges.createKeyMapper(plan.load().slotRangeCount()));
    String key = new String(data.buildProfileKey(firstStreamIndex), US_ASCII);
    try (var client = createClient(sites.getFirst())) {
      if (requireInteger(client.sendToLeader("EXISTS", key), "EXISTS " + key) != 0) {
        throw new IOException(
            "the source holds the keys of an earlier run with --seed %d; choose another seed"
                .formatted(plan.workload().seed()));
      }
    }
    scanKeys(KeyStream::preloadKeys, onProgress);
  }

  public void startLoad(RunClock clock) {
    runOnStreams(stream -> stream.startLoad(clock));
  }

  public void setWriteRate(int writesPerSecond) {
    runOnStreams(stream -> stream.getLoad().setWriteRate(writesPerSecond));
  }

  public void setReadRate(int readsPerSecond) {
    runOnStreams(stream -> stream.getLoad().setReadRate(readsPerSecond));
  }

  public Progress getProgress() {
    return queryStreams(stream -> stream.getLoad().getProgress()).stream()
        .reduce(Progress::combineWith)
        .orElseThrow();
  }

  /** Returns the descriptions of the first wrong answers of each stream. */
  public List<String> listWrongAnswers() {
    return queryStreams(stream -> stream.getRecording().wrongAnswers().getExamples()).stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Stops issuing requests and waits until each unfinished one has succeeded or failed. */
  public void stopLoad() throws InterruptedException {
    runOnStreams(stream -> stream.getLoad().stopRequests());
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    while (getProgress().unfinishedCount() > 0) {
      if (System.nanoTime() - deadlineNanos > 0) {
        runOnStreams(stream -> stream.getLoad().disableRetries());
      }
      Thread.sleep(50);
    }
    // A machine that is lost never closes its connections.
    while (getProgress().timedOutWriteCount() > 0 && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(50);
    }
  }

  /** Reads every key at every site, records the mismatches, and returns the number of keys. */
  public long compareKeys(LongConsumer onProgress) throws IOException, InterruptedException {
    return scanKeys(KeyStream::compareKeys, onProgress);
  }

  /** Returns how many of the keys that {@link #compareKeys} read should exist. */
  public long countPresentKeys() {
    return queryStreams(KeyStream::getPresentKeyCount).stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the sum of {@code DBSIZE} over the nodes of {@code site} that lead slots. */
  public static long countSiteKeys(SiteAddresses site) throws IOException {
    try (var client = createClient(site)) {
      List<InetSocketAddress> leaders = List.of();
      for (int index = 0; index < site.clientAddresses().size() && leaders.isEmpty(); index++) {
        leaders = client.refreshSlots().join();
      }
      long keyCount = 0;
      for (InetSocketAddress node : leaders.isEmpty() ? site.clientAddresses() : leaders) {
        keyCount += requireInteger(client.sendToNode(node, "DBSIZE"), "DBSIZE at " + site.name());
      }
      return keyCount;
    }
  }

  /** Returns a merged copy of the observations so far. */
  public LoadRecording copyRecording() {
    var copy = LoadRecording.createEmpty(sites.stream().map(SiteAddresses::name).toList());
    runOnStreams(stream -> copy.mergeFrom(stream.getRecording()));
    return copy;
  }

  @Override
  public void close() {
    streams.forEach(KeyStream::close);
  }

  private long scanKeys(
      BiFunction<KeyStream, LongAdder, CompletableFuture<Void>> scan, LongConsumer onProgress)
      throws IOException, InterruptedException {
    var keyCount = new LongAdder();
    KeyScan.awaitScans(
        queryStreams(stream -> scan.apply(stream, keyCount)),
        () -> onProgress.accept(keyCount.sum()));
    return keyCount.sum();
  }

  /** Runs {@code query} on each stream's event loop, one stream after the other. */
  private <T> List<T> queryStreams(Function<KeyStream, T> query) {
    return streams.stream()
        .map(
            stream ->
                CompletableFuture.supplyAsync(() -> query.apply(stream), stream.eventLoop).join())
        .toList();
  }

  private void runOnStreams(Consumer<KeyStream> action) {
    for (KeyStream stream : streams) {
      CompletableFuture.runAsync(() -> action.accept(stream), stream.eventLoop).join();
    }
  }

  private static ClusterClient createClient(SiteAddresses site) {
    return new ClusterClient(site.clientAddresses(), site.clientOptions());
  }

  private static long requireInteger(CompletableFuture<Reply> result, String description)
      throws IOException {
    Reply reply = result.join();
    if (!reply.isSuccess()) {
      throw new IOException(description + " failed: " + reply.error());
    }
    return reply.getLong();
  }
}
