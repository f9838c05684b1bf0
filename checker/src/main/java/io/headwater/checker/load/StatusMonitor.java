package io.headwater.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Event;
import io.headwater.checker.history.Recorder;
import io.headwater.client.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Records the status that every node reports, and waits for sites to recover. */
public final class StatusMonitor implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

  /** A status request reaches every node of a site, so this keeps the work per node constant. */
  private static final int MAX_SITE_SAMPLES_PER_INTERVAL = 5;

  private final Recorder recorder;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean closed;

  /** Starts sampling each admin address of {@code sites}. */
  public StatusMonitor(List<Site> sites, Recorder recorder) {
    this.recorder = recorder;
    for (Site site : sites) {
      int groupCount = Math.ceilDiv(site.adminClients().size(), MAX_SITE_SAMPLES_PER_INTERVAL);
      Duration interval = SAMPLE_INTERVAL.multipliedBy(groupCount);
      for (AdminClient client : site.adminClients()) {
        Duration initialDelay = SAMPLE_INTERVAL.multipliedBy(threads.size() % groupCount);
        threads.add(
            Thread.ofVirtual().start(() -> sampleNode(site, client, initialDelay, interval)));
      }
    }
  }

  public static long parseTimeMicros(JsonNode time) {
    return Recorder.convertToMicros(Instant.parse(time.asText()));
  }

  /**
   * Returns the window of a promotion's {@code report}. It is not final while a member has not
   * answered, because that site may have been promoted by force.
   */
  public static Event.LossWindow parseLossWindow(JsonNode report) {
    JsonNode window = report.required("loss_window");
    return new Event.LossWindow(
        parseTimeMicros(window.required("start")),
        parseTimeMicros(window.required("end")),
        window.required("source_fenced").asBoolean() && report.path("unanswered_sites").isEmpty());
  }

  /**
   * Waits until all nodes of {@code sites} are up, current and follow {@code source}, and each sink
   * among them streams and reports that it has all writes acknowledged before this call. All sites
   * must report that in one pass.
   */
  public void awaitRecovery(List<Site> sites, String source, Duration timeout)
      throws IOException, InterruptedException {
    long startMicros = recorder.getTimeMicros();
    Polling.retryUntilSuccess(
        "the recovery of all sites",
        timeout,
        () -> {
          for (Site site : sites) {
            JsonNode status = recordStatus(site.adminClients().getFirst());
            if (!status.path("source").asText().equals(source)
                || !isRecovered(status, startMicros)) {
              throw new IOException(site.name() + " reports " + status);
            }
          }
          return sites;
        });
  }

  /** Returns the status that the node of {@code client} reports now. */
  public JsonNode recordStatus(AdminClient client) throws IOException {
    long startMicros = recorder.getTimeMicros();
    JsonNode status = client.getStatus();
    long endMicros = recorder.getTimeMicros();
    String site = status.required("site").asText();
    int epoch = status.required("epoch").asInt();
    JsonNode promotion = status.path("promotion");
    recorder.recordEvent(
        new Event.StatusSample(
            site,
            startMicros,
            endMicros,
            epoch,
            status.path("unavailable_partitions").size(),
            isSink(status)
                ? List.of(parseProgress(site, status))
                : status
                    .required("sinks")
                    .valueStream()
                    .map(sink -> parseProgress(sink.required("name").asText(), sink))
                    .toList(),
            promotion.path("epoch").asInt() == epoch && promotion.has("loss_window")
                ? parseLossWindow(promotion)
                : null));
    return status;
  }

  @Override
  public void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean isSink(JsonNode status) {
    return status.required("role").asText().equals("sink");
  }

  private static boolean isRecovered(JsonNode status, long startMicros) {
    return status.path("unavailable_partitions").isEmpty()
        && status
            .required("nodes")
            .valueStream()
            .allMatch(
                node ->
                    node.path("reachable").asBoolean()
                        && !node.path("corrupt_file").asBoolean()
                        && node.path("recovering_replica_count").asInt() == 0)
        && (isSink(status)
            ? status.path("state").asText().equals("streaming")
                && parseTimeMicros(status.required("complete_through")) > startMicros
            : status.path("accepting_writes").asBoolean());
  }

  private static Event.SinkProgress parseProgress(String name, JsonNode progress) {
    return new Event.SinkProgress(
        name,
        progress.required("state").asText(),
        Math.round(progress.required("lag_seconds").asDouble() * 1e6),
        parseTimeMicros(progress.required("complete_through")),
        progress.path("pending_writes").asLong(Long.MAX_VALUE));
  }

  private void sampleNode(Site site, AdminClient client, Duration initialDelay, Duration interval) {
    try {
      Thread.sleep(initialDelay);
      while (!closed) {
        try {
          recordStatus(client);
        } catch (IOException _) {
          // A node that is down reports nothing, which understates nothing.
        } catch (RuntimeException e) {
          recorder.recordEvent(
              new Event.Failure(
                  recorder.getTimeMicros(), "a status of " + site.name() + " is malformed: " + e));
          return;
        }
        Thread.sleep(interval);
      }
    } catch (InterruptedException _) {
      // close() ends the thread.
    }
  }
}
