package io.headwater.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Event;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Recorder;
import io.headwater.checker.load.Polling;
import io.headwater.checker.load.Site;
import io.headwater.checker.load.StatusMonitor;
import io.headwater.checker.load.Values;
import io.headwater.client.Reply.Outcome;
import io.headwater.local.LocalDeployment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Changes of the source. Each method returns the new source. */
final class SourceFaults {
  private final FaultContext context;
  private final LocalDeployment deployment;
  private final Recorder recorder;
  private final Site source;
  private final Site target;
  private final Site otherSink;
  private long sourceLossMicros;
  private boolean sourceKilled;

  SourceFaults(FaultContext context, Site source) {
    this.context = context;
    this.source = source;
    deployment = context.deployment();
    recorder = context.recorder();
    List<Site> sinks = context.shuffleSinks(source);
    target = sinks.getFirst();
    otherSink = sinks.getLast();
    context.printProgress("  from " + source.name() + " to " + target.name());
  }

  /** Switches to a sink and back, and leaves one of the two as the source. */
  Site switchSource() throws IOException, InterruptedException {
    runSwitchover(source, target);
    runSwitchover(target, source);
    if (context.random().nextBoolean()) {
      return source;
    }
    runSwitchover(source, target);
    return target;
  }

  Site promoteInSteadyState() throws IOException, InterruptedException {
    loseSource();
    promoteTarget(true);
    return rejoinSource();
  }

  Site promoteDuringCatchUp() throws IOException, InterruptedException {
    deployment.cutLink(source.name(), true);
    context.sleepRandomly(2);
    deployment.setLink(FaultContext.SLOW_LINK_MBPS, null);
    deployment.healLink(source.name());
    Thread.sleep(context.random().nextInt(1000, 4000));
    loseSource();
    deployment.setLink(FaultContext.LINK_MBPS, null);
    promoteTarget(false);
    return rejoinSource();
  }

  /**
   * Promotes a sink that is behind the other, which is reachable during the promotion or only
   * later.
   */
  Site promoteLaggingSink(boolean otherSinkReachable) throws IOException, InterruptedException {
    deployment.cutLink(target.name(), context.random().nextBoolean());
    context.sleepRandomly(1);
    loseSource();
    if (!otherSinkReachable) {
      deployment.cutLink(otherSink.name(), context.random().nextBoolean());
    }
    deployment.healLink(target.name());
    promoteTarget(false);
    if (context.random().nextBoolean()) {
      deployment.healLink(otherSink.name());
      context.sleepRandomly(0.5);
    }
    return rejoinSource();
  }

  private void runSwitchover(Site from, Site to) throws IOException, InterruptedException {
    long startMicros = recorder.getTimeMicros();
    JsonNode report =
        context.runCommand(from, "/v1/switchover", Map.of("to", to.name(), "yes", true));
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
    context.awaitRecovery(to);
    context.sleepRandomly(0.3);
  }

  /** Cuts the source off. Its clients keep writing, unless its nodes are killed as well. */
  private void loseSource() throws IOException {
    sourceKilled = context.random().nextBoolean();
    context.printProgress("  " + source.name() + (sourceKilled ? " killed" : " cut off"));
    sourceLossMicros = recorder.getTimeMicros();
    deployment.cutLink(source.name(), context.random().nextBoolean());
    if (sourceKilled) {
      deployment.killNodes(context.listNodeNames(source));
    }
  }

  private void promoteTarget(boolean steadyState) throws IOException, InterruptedException {
    long startMicros = recorder.getTimeMicros();
    JsonNode report = context.runCommand(target, "/v1/promote", Map.of("yes", true));
    recorder.recordEvent(
        new Event.SourceChange(
            target.name(),
            report.required("epoch").asInt(),
            startMicros,
            recorder.getTimeMicros(),
            StatusMonitor.parseLossWindow(report.required("loss_window")),
            report
                .required("partitions")
                .valueStream()
                .map(partition -> StatusMonitor.parseTimeMicros(partition.required("start")))
                .toList(),
            sourceLossMicros,
            steadyState));
    context.workload().readAllKeys(target, false, context.timeout());
    context.sleepRandomly(0.5);
  }

  private Site rejoinSource() throws IOException, InterruptedException {
    if (sourceKilled) {
      deployment.startNodes(context.listNodeNames(source));
      context.sleepRandomly(0.5);
    }
    deployment.healAllLinks();
    Map<String, Long> resetStarts = new TreeMap<>();
    try {
      if (context.resetPermitted()) {
        Polling.retryUntilSuccess(
            "streaming from " + target.name(),
            context.timeout(),
            () -> resetRefusedSinks(resetStarts));
      }
      context.awaitRecovery(target);
    } finally {
      resetStarts.forEach(
          (site, startMicros) ->
              recorder.recordEvent(
                  new Event.SinkReset(site, startMicros, recorder.getTimeMicros())));
    }
    recorder.recordEvent(new Event.Rejoin(source.name(), recorder.getTimeMicros()));
    applyLostWrites();
    return target;
  }

  /** Resets, once, each sink for which the status asks for that. Throws until all sinks stream. */
  private JsonNode resetRefusedSinks(Map<String, Long> resetStarts)
      throws IOException, InterruptedException {
    JsonNode sinks =
        context.monitor().recordStatus(target.adminAddresses().getFirst()).required("sinks");
    for (JsonNode sink : sinks) {
      String name = sink.required("name").asText();
      if (sink.path("cause").asText().contains("tombstone_max_bytes")
          && resetStarts.putIfAbsent(name, recorder.getTimeMicros()) == null) {
        context.printProgress("  reset of " + name);
        context.runCommand(target, "/v1/sink/reset", Map.of("sink", name, "yes", true));
      }
    }
    if (!sinks.valueStream().allMatch(sink -> sink.path("state").asText().equals("streaming"))) {
      throw new IOException(sinks.toString());
    }
    return sinks;
  }

  private void applyLostWrites() throws IOException, InterruptedException {
    List<JsonNode> writes = new ArrayList<>();
    JsonNode page = context.runCommand(source, "/v1/lost-writes/list", Map.of());
    page.required("writes").forEach(writes::add);
    while (page.has("next_cursor")) {
      page =
          context.runCommand(
              source,
              "/v1/lost-writes/list",
              Map.of("cursor", page.required("next_cursor").asText()));
      page.required("writes").forEach(writes::add);
    }
    long startMicros = recorder.getTimeMicros();
    JsonNode report = context.runCommand(source, "/v1/lost-writes/apply", Map.of("yes", true));
    long endMicros = recorder.getTimeMicros();
    context.printProgress("  lost writes: " + report);
    for (JsonNode write : writes) {
      // The second key of a pair is recorded under the first key's name.
      String key = write.required("key").asText().replaceAll("[{}]", "");
      List<byte[]> elements =
          write
              .required("elements_base64")
              .valueStream()
              .map(element -> Base64.getDecoder().decode(element.asText()))
              .toList();
      recorder.recordEvent(
          new Operation(
              target.name(),
              "",
              key,
              Operation.Action.RESTORE,
              Values.decodeState(key, elements),
              "",
              Outcome.UNKNOWN,
              "",
              "",
              startMicros,
              endMicros));
    }
  }
}
