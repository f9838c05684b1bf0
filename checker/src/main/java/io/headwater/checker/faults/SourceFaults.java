package io.headwater.checker.faults;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.Recorder;
import io.headwater.checker.load.Polling;
import io.headwater.checker.load.Site;
import io.headwater.local.LocalDeployment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Changes of the source. Each method returns the new source. */
final class SourceFaults {
  /** By how much the first write may follow {@code replication.failover_timeout}. */
  private static final Duration MAX_FAILOVER_DELAY = Duration.ofSeconds(5);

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
  private boolean forced;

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
   * Promotes a sink that is behind the other. If that one is unreachable, the promotion needs
   * force, and the other sink quarantines its lead.
   */
  Site promoteLaggingSink(boolean otherSinkReachable) throws IOException, InterruptedException {
    deployment.cutLink(target.name(), operator.random().nextBoolean());
    context.sleepRandomly(1);
    loseSite(source);
    if (!otherSinkReachable) {
      deployment.cutLink(otherSink.name(), operator.random().nextBoolean());
    }
    deployment.healLink(target.name());
    if (otherSinkReachable) {
      promoteSite(target, false);
    } else {
      operator.requireRefusedPromotion(target);
      forcePromotion(target, false);
    }
    if (operator.random().nextBoolean()) {
      deployment.healLink(otherSink.name());
      context.sleepRandomly(0.5);
    }
    return recoverLostWrites(target, source);
  }

  Site promoteReachable() throws IOException, InterruptedException {
    operator.printProgress("  " + target.name() + " takes over");
    operator.promoteWithoutLoss(target);
    return target;
  }

  /** Loses the source, and runs no command until a sink accepts writes. */
  Site awaitAutomaticFailover() throws IOException, InterruptedException {
    for (Site site : operator.sites()) {
      operator.waitForStatus(site, status -> status.path("failover").asText().equals("automatic"));
    }
    loseSite(source);
    long cutMicros = recorder.getTimeMicros();
    Site successor =
        Polling.retryUntilSuccess(
            "an automatic failover", operator.timeout(), this::findWritableSink);
    long delayMillis = (recorder.getTimeMicros() - cutMicros) / 1000;
    operator.printProgress(
        "  %s accepts writes after %d ms".formatted(successor.name(), delayMillis));
    Duration limit = context.failoverTimeout().plus(MAX_FAILOVER_DELAY);
    if (delayMillis > limit.toMillis()) {
      recorder.recordEvent(
          new Event.Failure(
              recorder.getTimeMicros(),
              "the automatic failover took %d ms; expected at most %d"
                  .formatted(delayMillis, limit.toMillis())));
    }
    operator.recordAutomaticPromotion(successor, sourceLossMicros, cutMicros);
    context.workload().readAllKeys(successor, false, operator.timeout());
    context.sleepRandomly(0.5);
    recorder.recordEvent(
        new Event.AutomaticFailover(
            source.name(), successor.name(), cutMicros, recorder.getTimeMicros()));
    return recoverLostWrites(successor, source);
  }

  private Site findWritableSink() throws IOException {
    return Stream.of(target, otherSink)
        .filter(sink -> sink.adminClients().getFirst().isSourceReady())
        .findAny()
        .orElseThrow(() -> new IOException("no sink accepts writes"));
  }

  /** Loses the promoted site too, once the other sink follows it. */
  Site promoteTwice() throws IOException, InterruptedException {
    loseSite(source);
    promoteSite(target, true);
    operator.waitForStatus(
        otherSink, status -> status.path("source").asText().equals(target.name()));
    loseSite(target);
    forcePromotion(otherSink, false);
    return recoverLostWrites(otherSink, target, source);
  }

  /**
   * Promotes a sink that is cut off, and then the other one, which does not know of that. The
   * former source follows the second, which must remain the source when the first returns.
   */
  Site promoteUnordered() throws IOException, InterruptedException {
    loseSite(source);
    deployment.cutLink(target.name(), true);
    forcePromotion(target, true);
    loseSite(target);
    forcePromotion(otherSink, false);
    deployment.startNodes(context.listNodeNames(source));
    deployment.healLink(source.name());
    operator.awaitRejoin(otherSink, List.of(source));
    operator.waitForStatus(
        otherSink, status -> !status.path("promotion").path("revocable").asBoolean(true));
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
    operator.printProgress("  from " + from.name() + " to " + to.name());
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

  private void forcePromotion(Site site, boolean steadyState)
      throws IOException, InterruptedException {
    forced = true;
    promoteSite(site, steadyState);
  }

  private void promoteSite(Site site, boolean steadyState)
      throws IOException, InterruptedException {
    operator.printProgress("  " + site.name() + " takes over");
    operator.promoteSite(site, sourceLossMicros, steadyState, forced);
    context.workload().readAllKeys(site, false, operator.timeout());
    context.sleepRandomly(0.5);
  }

  private Site recoverLostWrites(Site newSource, Site... formerSources)
      throws IOException, InterruptedException {
    rejoinSites(newSource, formerSources);
    for (Site formerSource : formerSources) {
      lostWrites.applyWrites(formerSource, newSource);
    }
    if (forced) {
      for (Site sink : context.shuffleSinks(newSource)) {
        lostWrites.resolveQuarantine(sink, newSource);
      }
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
    operator.awaitRejoin(newSource, context.shuffleSinks(newSource));
    Stream.of(formerSources).forEach(operator::recordRejoin);

    context.sleepRandomly(0.5);
  }
}
