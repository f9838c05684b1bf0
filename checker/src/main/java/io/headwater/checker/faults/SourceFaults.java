package io.headwater.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Event;
import io.headwater.checker.history.Recorder;
import io.headwater.checker.load.Polling;
import io.headwater.checker.load.Site;
import io.headwater.local.LocalDeployment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Changes of the source. Each method returns the new source. */
final class SourceFaults {
  private final FaultContext context;
  private final Operator operator;
  private final LocalDeployment deployment;
  private final Recorder recorder;
  private final Site source;
  private final Site target;
  private final Site otherSink;
  private long sourceLossMicros;
  private boolean sourceKilled;

  SourceFaults(FaultContext context, Site source) {
    this.context = context;
    operator = context.operator();
    this.source = source;
    deployment = context.deployment();
    recorder = operator.recorder();
    List<Site> sinks = context.shuffleSinks(source);
    target = sinks.getFirst();
    otherSink = sinks.getLast();
    operator.printProgress("  from " + source.name() + " to " + target.name());
  }

  /** Switches to a sink and back, and leaves one of the two as the source. */
  Site switchSource() throws IOException, InterruptedException {
    runSwitchover(source, target);
    runSwitchover(target, source);
    if (operator.random().nextBoolean()) {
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
    Thread.sleep(operator.random().nextInt(1000, 4000));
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
    deployment.cutLink(target.name(), operator.random().nextBoolean());
    context.sleepRandomly(1);
    loseSource();
    if (!otherSinkReachable) {
      deployment.cutLink(otherSink.name(), operator.random().nextBoolean());
    }
    deployment.healLink(target.name());
    promoteTarget(false);
    if (operator.random().nextBoolean()) {
      deployment.healLink(otherSink.name());
      context.sleepRandomly(0.5);
    }
    return rejoinSource();
  }

  private void runSwitchover(Site from, Site to) throws IOException, InterruptedException {
    operator.runSwitchover(from, to);
    context.sleepRandomly(0.3);
  }

  /** Cuts the source off. Its clients keep writing, unless its nodes are killed as well. */
  private void loseSource() throws IOException {
    sourceKilled = operator.random().nextBoolean();
    operator.printProgress("  " + source.name() + (sourceKilled ? " killed" : " cut off"));
    sourceLossMicros = recorder.getTimeMicros();
    deployment.cutLink(source.name(), operator.random().nextBoolean());
    if (sourceKilled) {
      deployment.killNodes(context.listNodeNames(source));
    }
  }

  private void promoteTarget(boolean steadyState) throws IOException, InterruptedException {
    operator.promoteSite(target, sourceLossMicros, steadyState);
    context.workload().readAllKeys(target, false, operator.timeout());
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
      if (context.smallBounds()) {
        Polling.retryUntilSuccess(
            "streaming from " + target.name(),
            operator.timeout(),
            () -> resetRefusedSinks(resetStarts));
      }
      operator.awaitRecovery(target);
    } finally {
      resetStarts.forEach(
          (site, startMicros) ->
              recorder.recordEvent(
                  new Event.SinkReset(site, startMicros, recorder.getTimeMicros())));
    }
    operator.finishRejoin(source, target, context.workload());
    return target;
  }

  /** Resets, once, each sink for which the status asks for that. Throws until all sinks stream. */
  private JsonNode resetRefusedSinks(Map<String, Long> resetStarts)
      throws IOException, InterruptedException {
    JsonNode sinks =
        operator.monitor().recordStatus(target.adminClients().getFirst()).required("sinks");
    for (JsonNode sink : sinks) {
      String name = sink.required("name").asText();
      if (sink.path("cause").asText().contains("tombstone_max_bytes")
          && resetStarts.putIfAbsent(name, recorder.getTimeMicros()) == null) {
        operator.printProgress("  reset of " + name);
        operator.runCommand(
            target, "/v1/sink/reset", Map.of("sink", name, "yes", true, "force", true));
      }
    }
    if (!sinks.valueStream().allMatch(sink -> sink.path("state").asText().equals("streaming"))) {
      throw new IOException(sinks.toString());
    }
    return sinks;
  }
}
