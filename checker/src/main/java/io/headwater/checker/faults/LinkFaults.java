package io.headwater.checker.faults;

import io.headwater.checker.history.Event;
import io.headwater.checker.load.Site;
import io.headwater.local.LocalDeployment;
import java.io.IOException;

/** Cuts of the source or of one sink. */
final class LinkFaults {
  private static final int FLAP_COUNT = 8;

  /**
   * These change so many keys of one partition that the source skips the backlog and repairs them.
   */
  private static final int BACKLOG_OPERATION_COUNT = 8000;

  private final FaultContext context;
  private final Operator operator;
  private final LocalDeployment deployment;
  private final Site source;
  private final String site;

  LinkFaults(FaultContext context, Site source) {
    this.context = context;
    operator = context.operator();
    this.source = source;
    deployment = context.deployment();
    site =
        (operator.random().nextBoolean() ? source : context.shuffleSinks(source).getFirst()).name();
    operator.printProgress("  link of " + site);
  }

  void cutLink(boolean reset) throws IOException, InterruptedException {
    deployment.cutLink(site, reset);
    long startMicros = operator.recorder().getTimeMicros();
    context.sleepRandomly(2);
    operator
        .recorder()
        .recordEvent(
            new Event.Cut(site, source.name(), startMicros, operator.recorder().getTimeMicros()));
    deployment.healLink(site);
  }

  void flapLink() throws IOException, InterruptedException {
    for (int flap = 0; flap < FLAP_COUNT; flap++) {
      deployment.cutLink(site, operator.random().nextBoolean());
      context.sleepRandomly(flap == 0 ? 1 : 0.2);
      deployment.healLink(site);
      context.sleepRandomly(0.2);
    }
  }

  /** Writes transactions in one partition during a long cut, and reads them during the catch-up. */
  void writeBacklog() throws IOException, InterruptedException {
    context.workload().setHotPartition(true);
    context.sleepRandomly(0.3);
    deployment.cutLink(site, true);
    context.workload().waitForOperations(BACKLOG_OPERATION_COUNT);
    deployment.setLink(FaultContext.SLOW_LINK_MBPS, null);
    deployment.healLink(site);
    context.sleepRandomly(1);
    deployment.setLink(FaultContext.LINK_MBPS, null);
    operator.awaitRecovery(source);
    context.workload().setHotPartition(false);
  }

  /** Kills nodes during a cut, and again during the slow catch-up after it. */
  void killDuringCatchUp() throws IOException, InterruptedException {
    deployment.cutLink(site, operator.random().nextBoolean());
    new NodeFaults(context).killNodes();
    context.sleepRandomly(1);
    deployment.setLink(FaultContext.SLOW_LINK_MBPS, null);
    deployment.healLink(site);
    context.sleepRandomly(0.4);
    new NodeFaults(context).killNodes();
    deployment.setLink(FaultContext.LINK_MBPS, null);
  }
}
