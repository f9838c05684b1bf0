package io.headwater.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.bench.load.RunClock;
import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.RunRecording.Fullsync;
import io.headwater.bench.recording.RunRecording.Rebuild;
import io.headwater.bench.recording.StatusSample;
import io.headwater.client.AdminClient;
import io.headwater.client.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The admin API of the source, through whichever of its nodes answers. Thread-safe. */
final class SourceAdmin {
  /** An unknown lag is recorded as this, which exceeds every bound and fits the plot. */
  private static final double MAX_LAG_SECONDS = 1e9;

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FULLSYNC_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PAUSE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration REBUILD_TIMEOUT = Duration.ofDays(1);
  private static final int POLL_INTERVAL_MILLIS = 250;
  private static final int POLLS_PER_MESSAGE = 20;

  private final List<AdminClient> clients;
  private final AtomicInteger failureCount = new AtomicInteger();

  SourceAdmin(List<String> addresses, @Nullable Credentials credentials) {
    clients =
        addresses.stream()
            .map(address -> new AdminClient(address, STATUS_TIMEOUT, credentials))
            .toList();
  }

  boolean hasAddresses() {
    return !clients.isEmpty();
  }

  /** Returns one sample per sink. After a failure, the next call asks the next node. */
  List<StatusSample> readStatus(RunClock clock) throws IOException {
    double startSeconds = clock.getSeconds();
    JsonNode status;
    try {
      status = selectClient().getStatus();
    } catch (IOException e) {
      failureCount.incrementAndGet();
      throw e;
    }
    var request = new Interval(startSeconds, clock.getSeconds());
    List<StatusSample> samples = new ArrayList<>();
    for (JsonNode sink : status.path("sinks")) {
      if (sink.path("lag_seconds").isNumber()) {
        samples.add(
            new StatusSample(
                request,
                sink.path("name").asText(),
                sink.path("state").asText(),
                Math.min(sink.path("lag_seconds").asDouble(), MAX_LAG_SECONDS),
                sink.path("pending_writes").asLong(),
                sink.path("queue_overflow_count").asLong()));
      }
    }
    return samples;
  }

  /** Returns whether status claimed within {@code timeout} that all earlier writes had arrived. */
  boolean waitForSinks(int sinkCount, Duration timeout, Consumer<String> progress)
      throws InterruptedException {
    var clock = new RunClock(Instant.now());
    for (int poll = 1; clock.getSeconds() < timeout.toSeconds(); poll++) {
      String description;
      try {
        List<StatusSample> sinks = readStatus(clock);
        if (sinks.stream().filter(sink -> sink.computeCompleteThroughSeconds() > 0).count()
            >= sinkCount) {
          return true;
        }
        description = ProgressPrinter.describeSinks(sinks);
      } catch (IOException e) {
        description = e.getMessage();
      }
      if (poll % POLLS_PER_MESSAGE == 0) {
        progress.accept("  waiting for the sinks: " + description);
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return false;
  }

  /** Runs a fullsync to all sinks, and times it from outside. */
  Fullsync runFullsync(RunClock clock) {
    long startMillis = clock.getMillis();
    try {
      JsonNode result =
          selectClient().postJson("/v1/fullsync", Map.of("wait", true), FULLSYNC_TIMEOUT);
      return new Fullsync(
          (clock.getMillis() - startMillis) / 1000.0,
          result.path("keys_sent").asLong(),
          result.path("bytes_sent").asLong(),
          null);
    } catch (IOException e) {
      return new Fullsync((clock.getMillis() - startMillis) / 1000.0, 0, 0, e.toString());
    }
  }

  void setSinkPaused(String sinkName, boolean paused) throws IOException {
    selectClient()
        .postJson(
            paused ? "/v1/sink/pause" : "/v1/sink/resume", Map.of("sink", sinkName), PAUSE_TIMEOUT);
  }

  /** Rebuilds the hash trees of all replicas, and times it from outside. */
  Rebuild rebuildTrees(RunClock clock) throws IOException {
    double startSeconds = clock.getSeconds();
    JsonNode result =
        selectClient().postJson("/v1/tree/rebuild", Map.of("wait", true), REBUILD_TIMEOUT);
    return new Rebuild(
        new Interval(startSeconds, clock.getSeconds()), result.path("keys_read").asLong());
  }

  private AdminClient selectClient() {
    return clients.get(failureCount.get() % clients.size());
  }
}
