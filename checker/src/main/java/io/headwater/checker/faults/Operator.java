package io.headwater.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Event;
import io.headwater.checker.history.Recorder;
import io.headwater.checker.load.Polling;
import io.headwater.checker.load.Site;
import io.headwater.checker.load.StatusMonitor;
import io.headwater.client.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs admin commands, and records those that change the source.
 *
 * @param timeout limits each recovery and command
 */
public record Operator(
    List<Site> sites,
    Recorder recorder,
    StatusMonitor monitor,
    SplittableRandom random,
    Duration timeout,
    Consumer<String> progressListener) {
  /** Runs a command at a random node of {@code site}, and repeats it while it fails. */
  JsonNode runCommand(Site site, String path, Map<String, Object> options)
      throws IOException, InterruptedException {
    return runCommand(site, shuffleList(site.adminClients()).getFirst(), path, options);
  }

  /** Runs a command at the node of {@code client}, and repeats it while it fails. */
  JsonNode runCommand(Site site, AdminClient client, String path, Map<String, Object> options)
      throws IOException, InterruptedException {
    return Polling.retryUntilSuccess(
        path + " at " + site.name(), timeout, () -> client.postJson(path, options, timeout));
  }

  void awaitRecovery(Site source) throws IOException, InterruptedException {
    monitor.awaitRecovery(sites, source.name(), timeout);
  }

  void printProgress(String message) {
    progressListener.accept(message);
  }

  <T> List<T> shuffleList(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  void runSwitchover(Site from, Site to) throws IOException, InterruptedException {
    long startMicros = recorder.getTimeMicros();
    AdminClient client = shuffleList(from.adminClients()).getFirst();
    var lastFailure = new AtomicReference<@Nullable IOException>();
    JsonNode report =
        Polling.retryUntilSuccess(
            "/v1/switchover at " + from.name(),
            timeout,
            () -> requestSwitchover(client, from, to, lastFailure));
    finishHandover(to, report, startMicros);
  }

  private void finishHandover(Site to, JsonNode report, long startMicros)
      throws IOException, InterruptedException {
    recorder.recordEvent(
        new Event.SourceChange(
            to.name(),
            report.required("epoch").asInt(),
            startMicros,
            recorder.getTimeMicros(),
            null,
            List.of(),
            startMicros,
            true));
    awaitRecovery(to);
  }

  /**
   * Returns the report, or the node's status if an earlier call has switched already. An error
   * reply to that call fails the check, but the other checkers must still learn of the new source.
   *
   * @param lastFailure that of the last call that can have committed, or null
   */
  private JsonNode requestSwitchover(
      AdminClient client, Site from, Site to, AtomicReference<@Nullable IOException> lastFailure)
      throws IOException {
    IOException failure = lastFailure.get();
    if (failure != null) {
      JsonNode status = monitor.recordStatus(client);
      if (status.required("source").asText().equals(to.name())) {
        recordUnreportedSwitchover(from, to, failure);
        return status;
      }
    }
    try {
      return client.postJson("/v1/switchover", Map.of("to", to.name(), "yes", true), timeout);
    } catch (AdminClient.ReplyLostException
        | AdminClient.RejectedException
        | AdminClient.MalformedReplyException e) {
      // A sink refuses the call before it starts, so an earlier call committed after the status.
      if (!String.valueOf(e.getMessage()).startsWith(from.name() + " is a sink")) {
        lastFailure.set(e);
      }
      throw e;
    }
  }

  private void recordUnreportedSwitchover(Site from, Site to, IOException failure) {
    if (failure instanceof AdminClient.ReplyLostException) {
      printProgress("  the switchover took effect, but its reply was lost");
      recorder.recordEvent(new Event.LostSwitchoverReply(to.name(), recorder.getTimeMicros()));
    } else {
      recorder.recordEvent(
          new Event.Failure(
              recorder.getTimeMicros(),
              "the switchover from %s to %s took effect, but failed with: %s"
                  .formatted(from.name(), to.name(), failure.getMessage())));
    }
  }

  void promoteSite(Site target, long sourceLossMicros, boolean steadyState, boolean forced)
      throws IOException, InterruptedException {
    long startMicros = recorder.getTimeMicros();
    if (forced) {
      recorder.recordEvent(new Event.ForcedPromotion(target.name(), startMicros));
    }
    JsonNode report = runCommand(target, "/v1/promote", Map.of("yes", true, "force", forced));
    recordPromotion(target, report, startMicros, sourceLossMicros, steadyState);
  }

  /** At a site that is the source already, {@code promote} only repeats the report. */
  void recordAutomaticPromotion(Site site, long sourceLossMicros, long startMicros)
      throws IOException, InterruptedException {
    JsonNode report = runCommand(site, "/v1/promote", Map.of("yes", true));
    recordPromotion(site, report, startMicros, sourceLossMicros, /* steadyState= */ true);
  }

  private void recordPromotion(
      Site target, JsonNode report, long startMicros, long sourceLossMicros, boolean steadyState) {
    recorder.recordEvent(
        new Event.SourceChange(
            target.name(),
            report.required("epoch").asInt(),
            startMicros,
            recorder.getTimeMicros(),
            StatusMonitor.parseLossWindow(report),
            report
                .required("partitions")
                .valueStream()
                .map(partition -> StatusMonitor.parseTimeMicros(partition.required("start")))
                .toList(),
            sourceLossMicros,
            steadyState));
  }

  /** Records a failure unless {@code promote} at {@code target} fails and changes nothing. */
  void requireRefusedPromotion(Site target) throws IOException, InterruptedException {
    JsonNode before = waitForStatus(target, _ -> true);
    String outcome;
    try {
      outcome =
          "returned "
              + target
                  .adminClients()
                  .getFirst()
                  .postJson("/v1/promote", Map.of("yes", true), timeout);
    } catch (AdminClient.RejectedException refusal) {
      JsonNode after = waitForStatus(target, _ -> true);
      if (String.valueOf(refusal.getMessage()).contains("--force")
          && after.required("epoch_id").equals(before.required("epoch_id"))) {
        return;
      }
      outcome =
          "failed with '%s' in epoch_id=%s".formatted(refusal.getMessage(), after.get("epoch_id"));
    }
    recorder.recordEvent(
        new Event.Failure(
            recorder.getTimeMicros(),
            "without a majority, promote at %s %s; expected a refusal that names --force, in epoch_id=%s"
                .formatted(target.name(), outcome, before.get("epoch_id"))));
  }

  /** Promotes a sink of a healthy source, which must lose no write. */
  void promoteWithoutLoss(Site target) throws IOException, InterruptedException {
    long startMicros = recorder.getTimeMicros();
    finishHandover(target, runCommand(target, "/v1/promote", Map.of("yes", true)), startMicros);
  }

  /** Records that {@code formerSource} streams from the promoted site. */
  void recordRejoin(Site formerSource) {
    recorder.recordEvent(new Event.Rejoin(formerSource.name(), recorder.getTimeMicros()));
  }

  /** Returns the first status of {@code site} that meets {@code condition}. */
  JsonNode waitForStatus(Site site, Predicate<JsonNode> condition)
      throws IOException, InterruptedException {
    return Polling.retryUntilSuccess(
        "the expected status of " + site.name(),
        timeout,
        () -> {
          JsonNode status = monitor.recordStatus(site.adminClients().getFirst());
          if (!condition.test(status)) {
            throw new IOException(status.toString());
          }
          return status;
        });
  }

  /** Waits until {@code sinks} stream from {@code source}, and resets those that wait for that. */
  void awaitRejoin(Site source, List<Site> sinks) throws IOException, InterruptedException {
    Map<String, Long> resetStarts = new TreeMap<>();
    try {
      Polling.retryUntilSuccess(
          "streaming from " + source.name(),
          timeout,
          () -> resetLearners(source, sinks, resetStarts));
      monitor.awaitRecovery(
          Stream.concat(Stream.of(source), sinks.stream()).toList(), source.name(), timeout);
    } finally {
      resetStarts.forEach(
          (site, startMicros) ->
              recorder.recordEvent(
                  new Event.SinkReset(site, startMicros, recorder.getTimeMicros())));
    }
  }

  /**
   * Resets, once, each of {@code sinks} for which the status asks for that. Throws until all
   * stream.
   */
  private List<JsonNode> resetLearners(Site source, List<Site> sinks, Map<String, Long> resetStarts)
      throws IOException, InterruptedException {
    List<String> names = sinks.stream().map(Site::name).toList();
    List<JsonNode> reports =
        monitor
            .recordStatus(source.adminClients().getFirst())
            .required("sinks")
            .valueStream()
            .filter(report -> names.contains(report.required("name").asText()))
            .toList();
    for (JsonNode report : reports) {
      String name = report.required("name").asText();
      if (report.path("waiting").path("required_command").asText().equals("sink_reset")
          && resetStarts.putIfAbsent(name, recorder.getTimeMicros()) == null) {
        printProgress("  reset of " + name);
        runCommand(source, "/v1/sink/reset", Map.of("sink", name, "yes", true));
      }
    }
    if (reports.size() < names.size()
        || !reports.stream()
            .allMatch(report -> report.path("state").asText().equals("streaming"))) {
      throw new IOException(reports.toString());
    }
    return reports;
  }
}
