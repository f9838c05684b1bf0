package io.headwater.admin;

import io.headwater.cluster.model.SiteStatus;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The site's lag and link use during the last 30 minutes or more, as this node saw them. It
 * requests no status of its own, because each request reaches every node. Thread-safe.
 */
final class StatusHistory {
  /** Each map is by site name. A lag that is unknown is omitted. */
  record Sample(
      long timeMillis,
      Map<String, Double> lagSeconds,
      Map<String, Long> sentBitsPerSecond,
      Map<String, Long> receivedBitsPerSecond) {}

  /**
   * The response to {@code /v1/history}.
   *
   * @param startMillis identifies the history, which a restart of the node replaces
   * @param nextIndex the value of {@code from} that selects only later samples
   * @param samples oldest first
   */
  record Samples(long startMillis, long nextIndex, List<Sample> samples) {}

  private record LinkId(String node, String remoteSite) {}

  /** The lowest mean time between samples. */
  private static final long SAMPLE_PERIOD_NANOS = 2_000_000_000;

  /** A status that is collected with the same period may arrive earlier by this much. */
  private static final long MAX_JITTER_NANOS = 1_000_000_000;

  private static final int MAX_SAMPLES = 900;

  private final long startMillis = System.currentTimeMillis();
  private final Deque<Sample> samples = new ArrayDeque<>();
  private Map<LinkId, SiteStatus.Link> previousLinks = Map.of();
  private long previousNanos;
  private long nextSampleNanos;
  private long nextIndex;

  /** Returns the samples from the index in the parameter {@code from} of {@code uri}, or all. */
  AdminResponse answerQuery(QueryStringDecoder uri) {
    String fromIndex = uri.parameters().getOrDefault("from", List.of("0")).getFirst();
    if (!fromIndex.matches("[0-9]{1,18}")) {
      return AdminResponse.createError(
          HttpResponseStatus.BAD_REQUEST, "from must be the next_index of an earlier response");
    }
    return AdminResponse.createJson(copySamples(Long.parseLong(fromIndex)));
  }

  private synchronized Samples copySamples(long fromIndex) {
    long skippedCount = Math.max(0, fromIndex - (nextIndex - samples.size()));
    return new Samples(startMillis, nextIndex, samples.stream().skip(skippedCount).toList());
  }

  /** Ignores {@code status} if no sample is due. */
  synchronized void addSample(SiteStatus status, long timeMillis, long nanos) {
    long delayNanos = nextIndex == 0 ? Long.MAX_VALUE : nanos - nextSampleNanos;
    if (delayNanos < 0) {
      return;
    }
    nextSampleNanos = nanos - Math.min(delayNanos, MAX_JITTER_NANOS) + SAMPLE_PERIOD_NANOS;
    var sample = new Sample(timeMillis, new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    // A node in a minority only ages its last figures.
    if (status.reachesMajority()) {
      addLag(sample, status.site(), status.upstream());
      status.sinks().forEach(sink -> addLag(sample, sink.name(), sink.progress()));
    }
    Map<LinkId, SiteStatus.Link> links = new HashMap<>();
    for (SiteStatus.Node node : status.nodes()) {
      if (node.report() != null) {
        node.report()
            .links()
            .forEach(link -> links.put(new LinkId(node.name(), link.site()), link));
      }
    }
    double elapsedSeconds = Math.max(1, nanos - previousNanos) / 1e9;
    links.forEach((id, link) -> addRates(sample, previousLinks.get(id), link, elapsedSeconds));
    previousLinks = links;
    previousNanos = nanos;
    samples.add(sample);
    nextIndex++;
    if (samples.size() > MAX_SAMPLES) {
      samples.remove();
    }
  }

  private static void addLag(Sample sample, String sink, SiteStatus.@Nullable Progress progress) {
    if (progress != null && progress.lagKnown()) {
      sample.lagSeconds().put(sink, progress.lagSeconds());
    }
  }

  private static void addRates(
      Sample sample,
      SiteStatus.@Nullable Link previous,
      SiteStatus.Link link,
      double elapsedSeconds) {
    if (previous != null) {
      long sent = computeBitRate(link.bytesSent() - previous.bytesSent(), elapsedSeconds);
      long received =
          computeBitRate(link.bytesReceived() - previous.bytesReceived(), elapsedSeconds);
      sample.sentBitsPerSecond().merge(link.site(), sent, Long::sum);
      sample.receivedBitsPerSecond().merge(link.site(), received, Long::sum);
    }
  }

  /** {@code byteCount} is negative if the node has restarted. */
  private static long computeBitRate(long byteCount, double elapsedSeconds) {
    return Math.round(Math.max(0, byteCount) * Byte.SIZE / elapsedSeconds);
  }
}
