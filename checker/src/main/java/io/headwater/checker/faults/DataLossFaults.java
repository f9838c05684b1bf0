package io.headwater.checker.faults;

import io.headwater.checker.history.Event;
import io.headwater.checker.load.Site;
import io.headwater.client.AdminClient;
import io.headwater.local.LocalDeployment;
import io.headwater.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** The loss of all disks of a site, at once or after those of a majority. */
final class DataLossFaults {
  private final FaultContext context;
  private final Operator operator;
  private final LocalDeployment deployment;
  private final Site source;

  DataLossFaults(FaultContext context, Site source) {
    this.context = context;
    this.source = source;
    operator = context.operator();
    deployment = context.deployment();
  }

  /**
   * Empties a sink, perhaps at first without a stale survivor, during a cut, and refills it over a
   * link that is slow at first.
   */
  void emptySink(boolean hasSurvivor) throws IOException, InterruptedException {
    Site sink = context.shuffleSinks(source).getFirst();
    operator.printProgress("  site " + sink.name());
    deployment.cutLink(sink.name(), true);
    long lossMicros = hasSurvivor ? emptyMajority(sink) : emptySite(sink);
    if (hasSurvivor) {
      long _ = emptySite(sink);
    }
    deployment.setLink(FaultContext.SLOW_LINK_MBPS, null);
    deployment.healLink(sink.name());
    context.sleepRandomly(0.7);
    deployment.setLink(FaultContext.LINK_MBPS, null);
    try {
      operator.awaitRejoin(source, context.shuffleSinks(source));
    } finally {
      recordLoss(sink, lossMicros);
    }
  }

  /** Empties the source and promotes a sink, which it returns. */
  Site emptySource() throws IOException, InterruptedException {
    return replaceSource(emptySite(source));
  }

  /**
   * Empties all nodes of the source but one, which has missed writes. The operator then empties
   * that one too and promotes a sink, which this returns.
   */
  Site emptySourceMajority() throws IOException, InterruptedException {
    long lossMicros = emptyMajority(source);
    long _ = emptySite(source);
    return replaceSource(lossMicros);
  }

  private long emptyMajority(Site site) throws IOException, InterruptedException {
    List<String> names = operator.shuffleList(context.listNodeNames(site));
    String survivor = names.removeLast();
    operator.printProgress("  survivor " + survivor);
    deployment.killNode(survivor);
    context.sleepRandomly(1);
    long lossMicros = deleteData(names);
    // This start deletes the high-water marks of the missing directories, as a reboot does.
    deployment.startNode(survivor);
    deployment.startNodes(names);
    requireNotReady(site);
    return lossMicros;
  }

  private Site replaceSource(long lossMicros) throws IOException, InterruptedException {
    var takeover = new SourceFaults(context, source);
    try {
      return takeover.promoteAfterDataLoss(lossMicros);
    } finally {
      recordLoss(source, lossMicros);
    }
  }

  /** Restarts {@code site} with empty disks, and returns the time of the loss. */
  private long emptySite(Site site) throws IOException, InterruptedException {
    long lossMicros = deleteData(context.listNodeNames(site));
    // The manual requires this before a site that has had added nodes is created again.
    for (LocalNode node : deployment.getNodes(site.name())) {
      Files.deleteIfExists(node.directory().resolve(site.name() + "." + node.name() + ".joined"));
    }
    deployment.startNodes(context.listNodeNames(site));
    requireNotReady(site);
    return lossMicros;
  }

  private long deleteData(List<String> nodeNames) throws IOException {
    deployment.killNodes(nodeNames);
    long lossMicros = operator.recorder().getTimeMicros();
    for (String name : nodeNames) {
      DiskDamage.deleteData(deployment.getNode(name));
    }
    return lossMicros;
  }

  /** Lets {@code site} run without its data, and records a failure for each node that is ready. */
  private void requireNotReady(Site site) throws IOException, InterruptedException {
    context.sleepRandomly(1.5);
    for (AdminClient client : site.adminClients()) {
      try {
        client.getText("/readyz");
      } catch (AdminClient.RejectedException _) {
        continue;
      }
      operator
          .recorder()
          .recordEvent(
              new Event.Failure(
                  operator.recorder().getTimeMicros(),
                  "/readyz is 200 at a node of " + site.name() + ", which lacks its data"));
    }
  }

  private void recordLoss(Site site, long lossMicros) {
    operator
        .recorder()
        .recordEvent(
            new Event.DataLoss(site.name(), lossMicros, operator.recorder().getTimeMicros()));
  }
}
