package io.headwater.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Event;
import io.headwater.checker.history.Recorder;
import io.headwater.checker.load.Polling;
import io.headwater.checker.load.Site;
import io.headwater.local.LocalDeployment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Changes of the source. Each method returns the new source. */
final class SourceFaults {
  private final FaultContext context;
  private final Operator operator;
  private final LocalDeployment deployment;
  private final Recorder recorder;
  private final Site source;
  private final Site target;
  private final Site otherSink;

  private final List<String> killedNodeNames = new ArrayList<>();
  private final LostWriteRunbook lostWrites;
  private long sourceLossMicros;

  SourceFaults(FaultContext context, Site source) {
    this.context = context;
    operator = context.operator();
    this.source = source;
    deployment = context.deployment();
    recorder = operator.recorder();
    lostWrites = new LostWriteRunbook(operator, context.workload());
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
    loseSite(source);
    promoteSite(target, true);
    return recoverLostWrites(target, source);
  }

  Site promoteDuringCatchUp() throws IOException, InterruptedException {
    deployment.cutLink(source.name(), true);
    context.sleepRandomly(2);
    deployment.setLink(FaultContext.SLOW_LINK_MBPS, null);
    deployment.healLink(source.name());
    Thread.sleep(operator.random().nextInt(1000, 4000));
    loseSite(source);
    deployment.setLink(FaultContext.LINK_MBPS, null);
    promoteSite(target, false);
    return recoverLostWrites(target, source);
  }

  /**
   * Promotes a sink that is behind the other, which is reachable during the promotion or only
   * later.
   */
  Site promoteLaggingSink(boolean otherSinkReachable) throws IOException, InterruptedException {
    deployment.cutLink(target.name(), operator.random().nextBoolean());
    context.sleepRandomly(1);
    loseSite(source);
    if (!otherSinkReachable) {
      deployment.cutLink(otherSink.name(), operator.random().nextBoolean());
    }
    deployment.healLink(target.name());
    promoteSite(target, false);
    if (operator.random().nextBoolean()) {
      deployment.healLink(otherSink.name());
      context.sleepRandomly(0.5);
    }
    return recoverLostWrites(target, source);
  }

  Site promoteReachable() throws IOException, InterruptedException {
    operator.promoteWithoutLoss(target);
    return target;
  }

  /** Loses the promoted site too, once the other sink follows it. */
  Site promoteTwice() throws IOException, InterruptedException {
    loseSite(source);
    promoteSite(target, true);
    operator.waitForStatus(
        otherSink, status -> status.path("source").asText().equals(target.name()));
    loseSite(target);
    promoteSite(otherSink, false);
    return recoverLostWrites(otherSink, target, source);
  }

  /**
   * Promotes a sink that is cut off, and then the other one, which does not know of that. The
   * former source follows the second, which must remain the source when the first returns.
   */
  Site promoteUnordered() throws IOException, InterruptedException {
    loseSite(source);
    deployment.cutLink(target.name(), true);
    promoteSite(target, true);
    loseSite(target);
    promoteSite(otherSink, false);
    deployment.startNodes(context.listNodeNames(source));
    deployment.healLink(source.name());
    awaitRejoin(otherSink, List.of(source));
    context.workload().readAllKeys(source, false, operator.timeout());
    return recoverLostWrites(otherSink, source, target);
  }

  /** Loses one source twice, and applies only the writes that it lost the second time. */
  Site declineLostWrites() throws IOException, InterruptedException {
    cutSite(source);
    promoteSite(target, true);
    rejoinSites(target, source);
    lostWrites.declineWrites(source);
    context.workload().readAllKeys(target, false, operator.timeout());
    runSwitchover(target, source);
    return promoteInSteadyState();
  }

  /** Replaces a source that runs without its data since {@code lossMicros}. */
  Site promoteAfterDataLoss(long lossMicros) throws IOException, InterruptedException {
    sourceLossMicros = lossMicros;
    promoteSite(target, false);
    rejoinSites(target, source);
    return target;
  }

  private void runSwitchover(Site from, Site to) throws IOException, InterruptedException {
    operator.runSwitchover(from, to);
    context.sleepRandomly(0.3);
  }

  /** Cuts {@code site} off. Its clients keep writing, unless its nodes are killed as well. */
  private void loseSite(Site site) throws IOException {
    cutSite(site);
    if (operator.random().nextBoolean()) {
      operator.printProgress("  " + site.name() + " killed");
      killedNodeNames.addAll(context.listNodeNames(site));
      deployment.killNodes(context.listNodeNames(site));
    }
  }

  private void cutSite(Site site) throws IOException {
    operator.printProgress("  " + site.name() + " cut off");
    sourceLossMicros = recorder.getTimeMicros();
    deployment.cutLink(site.name(), operator.random().nextBoolean());
  }

  private void promoteSite(Site site, boolean steadyState)
      throws IOException, InterruptedException {
    operator.promoteSite(site, sourceLossMicros, steadyState);
    context.workload().readAllKeys(site, false, operator.timeout());
    context.sleepRandomly(0.5);
  }

  private Site recoverLostWrites(Site newSource, Site... formerSources)
      throws IOException, InterruptedException {
    rejoinSites(newSource, formerSources);
    for (Site formerSource : formerSources) {
      lostWrites.applyWrites(formerSource, newSource);
    }
    context.workload().readAllKeys(newSource, false, operator.timeout());
    return newSource;
  }

  /** Restores all nodes and links. Clients then write for a moment at {@code newSource}. */
  private void rejoinSites(Site newSource, Site... formerSources)
      throws IOException, InterruptedException {
    if (!killedNodeNames.isEmpty()) {
      deployment.startNodes(killedNodeNames);
      killedNodeNames.clear();
      context.sleepRandomly(0.5);
    }
    deployment.healAllLinks();
    awaitRejoin(newSource, context.shuffleSinks(newSource));
    Stream.of(formerSources).forEach(operator::recordRejoin);
    lostWrites.recordConflicts();
    context.sleepRandomly(0.5);
  }

  private void awaitRejoin(Site newSource, List<Site> sinks)
      throws IOException, InterruptedException {
    Map<String, Long> resetStarts = new TreeMap<>();
    try {
      if (context.smallBounds()) {
        Polling.retryUntilSuccess(
            "streaming from " + newSource.name(),
            operator.timeout(),
            () -> resetRefusedSinks(newSource, sinks, resetStarts));
      }
      operator
          .monitor()
          .awaitRecovery(
              Stream.concat(Stream.of(newSource), sinks.stream()).toList(),
              newSource.name(),
              operator.timeout());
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
  private List<JsonNode> resetRefusedSinks(
      Site newSource, List<Site> sinks, Map<String, Long> resetStarts)
      throws IOException, InterruptedException {
    List<JsonNode> reports =
        operator
            .monitor()
            .recordStatus(newSource.adminClients().getFirst())
            .required("sinks")
            .valueStream()
            .filter(
                report ->
                    sinks.stream()
                        .map(Site::name)
                        .anyMatch(report.required("name").asText()::equals))
            .toList();
    for (JsonNode report : reports) {
      String name = report.required("name").asText();
      if (report.path("cause").asText().contains("tombstone_max_bytes")
          && resetStarts.putIfAbsent(name, recorder.getTimeMicros()) == null) {
        operator.printProgress("  reset of " + name);
        operator.runCommand(
            newSource, "/v1/sink/reset", Map.of("sink", name, "yes", true, "force", true));
      }
    }
    if (!reports.stream().allMatch(report -> report.path("state").asText().equals("streaming"))) {
      throw new IOException(reports.toString());
    }
    return reports;
  }
}
