package io.headwater.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Event;
import io.headwater.checker.load.Polling;
import io.headwater.checker.load.Site;
import io.headwater.client.AdminClient;
import io.headwater.local.LocalDeployment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs faults one after another, and waits for all sites to recover from each. */
public final class FaultInjector {
  /** A node's ports are not reused, so a run has a limited number of membership faults. */
  public static final int MAX_ADDED_NODE_COUNT = 16;

  private final FaultContext context;
  private final Operator operator;
  private Site source;
  private int addedNodeCount;

  public FaultInjector(FaultContext context) {
    this.context = context;
    operator = context.operator();
    source = operator.sites().getFirst();
  }

  /**
   * Runs {@code kinds} in random order, each at least once, until {@code duration} has passed.
   * Returns the final source.
   */
  public Site injectFaults(List<FaultKind> kinds, Duration duration)
      throws IOException, InterruptedException {
    long endMicros = operator.recorder().getTimeMicros() + duration.toNanos() / 1000;
    List<FaultKind> round = new ArrayList<>();
    for (int count = 0;
        count < kinds.size() || operator.recorder().getTimeMicros() < endMicros;
        count++) {
      if (round.isEmpty()) {
        round = operator.shuffleList(kinds);
      }
      context.sleepRandomly(0.5);
      FaultKind kind = round.removeLast();
      if ((kind == FaultKind.MEMBERSHIP || kind == FaultKind.EVACUATION)
          && addedNodeCount + 4 > MAX_ADDED_NODE_COUNT) {
        continue;
      }
      operator.printProgress("Fault " + (count + 1) + ": " + kind);
      long startMicros = operator.recorder().getTimeMicros();
      injectFault(kind);
      operator.awaitRecovery(source);
      operator
          .recorder()
          .recordEvent(
              new Event.Fault(kind.toString(), startMicros, operator.recorder().getTimeMicros()));
      // A cold key may otherwise be overwritten before anything reads it.
      context
          .workload()
          .readAllKeys(
              operator.shuffleList(operator.sites()).getFirst(), false, operator.timeout());
      new SinkVerifier(operator).verifyUnderLoad(source, context.smallBounds());
      SinkVerifier.requireNoLoggedDivergence(context.listLogFiles());
    }
    return source;
  }

  private void injectFault(FaultKind kind) throws IOException, InterruptedException {
    switch (kind) {
      case KILL -> new NodeFaults(context).killNodes();
      case RESTART -> new NodeFaults(context).restartNodes();
      case PAUSE -> new NodeFaults(context).pauseNodes();
      case ISOLATE -> new NodeFaults(context).isolateNodes();
      case SLOW_NODE -> new NodeFaults(context).slowNodes();
      case SITE_KILL -> killSites();
      case EMPTY_DISK -> new NodeFaults(context).emptyDisks();
      case OLD_DISK -> new NodeFaults(context).rollBackDisks(source);
      case TRUNCATED_LOG -> new NodeFaults(context).truncateLogs();
      case CORRUPT_LOG -> new NodeFaults(context).corruptLogs();
      case CORRUPT_DATA -> new NodeFaults(context).corruptDataFiles(source);
      case EMPTY_SINK -> new DataLossFaults(context, source).emptySink(false);
      case EMPTY_SOURCE -> source = new DataLossFaults(context, source).emptySource();
      case EMPTY_SINK_MAJORITY -> new DataLossFaults(context, source).emptySink(true);
      case EMPTY_SOURCE_MAJORITY ->
          source = new DataLossFaults(context, source).emptySourceMajority();
      case MEMBERSHIP -> changeMembers();
      case EVACUATION -> evacuateNode();
      case SILENT_CUT -> new LinkFaults(context, source).cutLink(false);
      case RESET_CUT -> new LinkFaults(context, source).cutLink(true);
      case FLAPPING -> new LinkFaults(context, source).flapLink();
      case PATH_CUT -> source = new PathFaults(context, source).cutPath(false);
      case ONE_WAY_PATH_CUT -> source = new PathFaults(context, source).cutPath(true);
      case CATCH_UP_KILL -> new LinkFaults(context, source).killDuringCatchUp();
      case BACKLOG -> new LinkFaults(context, source).writeBacklog();
      case PROMOTE -> source = new SourceFaults(context, source).promoteInSteadyState();
      case PROMOTE_CATCH_UP -> source = new SourceFaults(context, source).promoteDuringCatchUp();
      case PROMOTE_SINK_AHEAD ->
          source = new SourceFaults(context, source).promoteLaggingSink(true);
      case PROMOTE_SINK_UNREACHABLE ->
          source = new SourceFaults(context, source).promoteLaggingSink(false);
      case PROMOTE_TWICE -> source = new SourceFaults(context, source).promoteTwice();
      case PROMOTE_UNORDERED -> source = new SourceFaults(context, source).promoteUnordered();
      case PROMOTE_DECLINE -> source = new SourceFaults(context, source).declineLostWrites();
      case PROMOTE_REACHABLE -> source = new SourceFaults(context, source).promoteReachable();
      case AUTOMATIC_FAILOVER ->
          source = new SourceFaults(context, source).awaitAutomaticFailover();
      case SWITCHOVER -> source = new SourceFaults(context, source).switchSource();
    }
  }

  /** Kills all nodes of the source and of one sink, in either order. */
  private void killSites() throws IOException, InterruptedException {
    for (Site site :
        operator.shuffleList(List.of(source, context.shuffleSinks(source).getFirst()))) {
      operator.printProgress("  site " + site.name());
      context.deployment().killNodes(context.listNodeNames(site));
      context.sleepRandomly(0.3);
      context.deployment().startNodes(context.listNodeNames(site));
    }
  }

  /** Adds a node to a site, evacuates a killed one, and requires its former replicas to return. */
  private void evacuateNode() throws IOException, InterruptedException {
    LocalDeployment deployment = context.deployment();
    Site site = operator.shuffleList(operator.sites()).getFirst();
    if (site.clientAddresses().size() < 3) {
      return;
    }
    String addedName = deployment.addNodes(site.name(), 1).getFirst().name();
    addedNodeCount++;
    // The status is read at the first node.
    String name = context.listNodeNames(site).get(1);
    AdminClient client = site.adminClients().getFirst();
    JsonNode formerNodes = operator.runCommand(site, client, "/v1/node/list", Map.of("wait", true));
    deployment.killNode(name);
    operator.runCommand(
        site, client, "/v1/node/evacuate", Map.of("nodes", List.of(name), "wait", true));
    operator.waitForStatus(
        site,
        status ->
            status.required("failure_tolerance").equals(status.required("max_failure_tolerance")));
    deployment.startNodes(List.of(name));
    Polling.retryUntilSuccess(
        "the former replicas of " + name,
        operator.timeout(),
        () -> {
          JsonNode nodes = client.postJson("/v1/node/list", Map.of(), operator.timeout());
          if (!nodes.equals(formerNodes)) {
            throw new IOException(nodes.toString());
          }
          return nodes;
        });
    deployment.removeNodes(List.of(addedName));
    operator.printProgress(
        "  added %s, evacuated %s and started it again".formatted(addedName, name));
  }

  /**
   * At the source and at one sink: adds a node, replaces it, running or dead, and removes that one.
   */
  private void changeMembers() throws IOException, InterruptedException {
    LocalDeployment deployment = context.deployment();
    for (Site site : List.of(source, context.shuffleSinks(source).getFirst())) {
      String addedName = deployment.addNodes(site.name(), 1).getFirst().name();
      if (operator.random().nextBoolean()) {
        deployment.killNode(addedName);
      }
      String replacementName = deployment.replaceNode(addedName).name();
      addedNodeCount += 2;
      context.sleepRandomly(0.3);
      deployment.removeNodes(List.of(replacementName));
      operator.printProgress(
          "  added %s, replaced it by %s and removed that".formatted(addedName, replacementName));
    }
  }
}
