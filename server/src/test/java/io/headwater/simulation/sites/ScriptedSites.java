package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.partition.Role;
import io.headwater.record.Epochs;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A deployment that a test drives step by step, with all checkers active. */
final class ScriptedSites {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  final Deployment deployment;
  final Site siteA;
  final Site siteB;

  /** Null in a deployment of two sites. */
  final Site siteC;

  /** Creates stopped sites; {@code siteA} is the initial source. */
  ScriptedSites(long seed, RunParameters parameters) {
    deployment = new Deployment(seed, parameters, Boolean.getBoolean("simulation.trace"));
    siteA = deployment.sites.get(0);
    siteB = deployment.sites.get(1);
    siteC = deployment.sites.size() > 2 ? deployment.sites.get(2) : null;
  }

  /** Returns streaming sites with {@code nodeCount} nodes each and one partition. */
  static ScriptedSites startSites(int nodeCount) {
    return startSites(RunParameters.createDefault(nodeCount, 1, 12));
  }

  static ScriptedSites startSites(RunParameters parameters) {
    return new ScriptedSites(1, parameters).startNodes();
  }

  /** Returns single-node sites that purge every tombstone at once. */
  static ScriptedSites startSitesWithoutTombstones() {
    return startSites(
        RunParameters.createDefault(1, 1, 12).withBounds(RunParameters.LARGE_BOUND, 1));
  }

  ScriptedSites startNodes() {
    deployment.startNodes();
    waitUntilStreaming();
    return this;
  }

  KeyHistory getKey(int index) {
    return getKey(0, index);
  }

  KeyHistory getKey(int partition, int index) {
    return deployment.history.partitions.get(partition).keys.get(KeyLayout.BANK_SIZE + index);
  }

  /** Returns one of the {@link KeyLayout#BANK_SIZE} accounts of the first bank. */
  KeyHistory getAccount(int index) {
    return deployment.history.partitions.getFirst().keys.get(index);
  }

  /** Returns the identifier of a transaction in which the first account pays each other one. */
  int transferBalance(Site site, KeyHistory... accounts) {
    return runOperation(site, Kind.TRANSFER, accounts).writeId;
  }

  void runForSeconds(double seconds) {
    deployment.runFor(Duration.ofMillis(Math.round(seconds * 1000)));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(deployment.tryRunUntil(condition, TIMEOUT))
        .as("the condition after %s", TIMEOUT)
        .isTrue();
  }

  /** Waits until {@code site} has committed the epoch; its stream need not have started. */
  void waitUntilEpochEntered(Site site, int epochNumber) {
    waitUntil(() -> Epochs.getNumber(getLog(site).state.getPromise()) == epochNumber);
  }

  void waitUntilPositionInEpoch(Site site, int epochNumber) {
    waitUntil(() -> Epochs.getNumber(getLog(site).position.epoch()) == epochNumber);
  }

  void waitUntilStreaming() {
    new Convergence(deployment).waitUntilStreaming();
  }

  /** Restores all links and nodes, and runs the checks of the final phase. */
  void checkConvergence() {
    deployment.network.healAll();
    deployment.packets.filter = (_, _, _, _) -> false;
    deployment.startNodes();
    new Convergence(deployment).checkConvergence();
  }

  /** Leaves only the link between {@code first} and {@code second} up. */
  void connectOnly(Site first, Site second) {
    isolateAllSites();
    deployment.healLink(first, second);
  }

  /** Cuts all links, and loses what is in flight on them. */
  void isolateAllSites() {
    deployment.sites.forEach(this::isolateSite);
  }

  void isolateSite(Site site) {
    deployment.isolateSite(site);
    // The ends give up their connections, so nothing written from now on is delivered later.
    deployment
        .getOtherSites(site)
        .forEach(
            other -> deployment.forEachHostPair(site, other, deployment.network::resetConnections));
  }

  /** Returns the identifier of an acknowledged write of {@code key}. */
  int writeKey(Site site, KeyHistory key) {
    return runOperation(site, Kind.UPDATE, key).writeId;
  }

  void deleteKey(Site site, KeyHistory key) {
    runOperation(site, Kind.DELETE, key);
  }

  /** Returns the identifier of the write that {@code site} returns, or -1 if the key is absent. */
  int readKey(Site site, KeyHistory key) {
    return Values.getWriteId(runOperation(site, Kind.READ, key).readRecords[0]);
  }

  /** Submits one operation to {@code node}, and returns it once it has completed or timed out. */
  ClientOperation tryOperation(SiteNode node, Kind kind, KeyHistory... keys) {
    ClientOperation operation = deployment.clients.submitOperation(node, kind, List.of(keys));
    boolean _ = deployment.tryRunUntil(operation::isCompleted, Duration.ofSeconds(5));
    return operation;
  }

  PromotionReport promoteSite(Site site, int aboveEpoch) {
    return deployment
        .operator
        .awaitResult(deployment.operator.promoteSite(site, aboveEpoch))
        .orElseThrow();
  }

  PromotionReport forcePromotion(Site site, int aboveEpoch) {
    Operator operator = deployment.operator;
    return operator.awaitResult(operator.forcePromotion(site, aboveEpoch)).orElseThrow();
  }

  /** Returns once {@code target} is the source. */
  void switchSource(Site source, Site target) {
    var _ =
        deployment
            .operator
            .awaitResult(deployment.operator.switchSource(source, target))
            .orElseThrow();
    waitUntil(() -> getLog(target).role == Role.SOURCE);
  }

  <T> T runCommand(Site site, Function<SiteOperations, CompletableFuture<T>> command) {
    return deployment
        .operator
        .awaitResult(deployment.operator.submitCommand(site, command))
        .orElseThrow();
  }

  SiteStatus getStatus(Site site) {
    return deployment.operator.awaitResult(deployment.operator.requestStatus(site)).orElseThrow();
  }

  SiteStatus.Progress getSinkProgress(Site source, Site sink) {
    return getSinkStatus(source, sink).progress();
  }

  SiteStatus.Sink getSinkStatus(Site source, Site sink) {
    return getStatus(source).sinks().stream()
        .filter(report -> report.name().equals(sink.name))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Replicates a write of {@code key}, and leaves {@code source} powered off with the disks from
   * before it. Later commits are not recorded.
   */
  void rollBackWrite(Site source, KeyHistory key) {
    var olderData = source.nodes.stream().map(SiteNode::copyData).toList();
    writeKey(source, key);
    runForSeconds(1);
    deployment.history.recording = false;
    source.nodes.forEach(SiteNode::losePower);
    source.nodes.forEach(node -> node.restoreData(olderData.get(node.nodeId)));
  }

  Backups.Backup createBackup(Site site) {
    var backups = new Backups(deployment);
    backups.startBackup(site);
    waitUntil(() -> !backups.completeBackups.isEmpty());
    return backups.completeBackups.getFirst();
  }

  /** Empties {@code site}, and returns once it is a source with the data of {@code backup}. */
  void restoreSource(Site site, Backups.Backup backup) {
    wipeSite(site);
    startRestore(site, backup, /* asSource= */ true);
    waitUntil(() -> getLog(site).role == Role.SOURCE);
  }

  void startRestore(Site site, Backups.Backup backup, boolean asSource) {
    new SiteRestore(deployment, site, backup.partitions(), asSource, () -> {})
        .startRestore(() -> {});
  }

  /** Restarts all nodes of {@code site} with empty disks. */
  void wipeSite(Site site) {
    site.nodes.forEach(SiteNode::losePower);
    List.copyOf(site.nodes).forEach(SiteNode::decommissionNode);
    deployment.history.recordDataLoss(site);
    site.installNodes(deployment);
    site.nodes.forEach(SiteNode::startProcess);
  }

  /** Returns the write identifiers of the lost writes of {@code site}; -1 stands for a delete. */
  List<Integer> listLostWrites(Site site) {
    return deployment.operator.listLostWrites(site).stream()
        .map(write -> Values.getWriteId(write.record()))
        .toList();
  }

  Instant getWallTime(Site site) {
    return Instant.ofEpochMilli(site.nodes.getFirst().process.getClock().getWallTimeMillis());
  }

  PartitionLog getLog(Site site) {
    return deployment.history.getLog(site, 0);
  }

  SiteNode findLeader(Site site) {
    waitUntil(() -> site.findLeader(0, deployment.random) != null);
    return site.findLeader(0, deployment.random);
  }

  /** Repeats an operation at the leader until it succeeds. */
  ClientOperation runOperation(Site site, Kind kind, KeyHistory... keys) {
    long deadlineNanos = deployment.simulator.getNanoTime() + TIMEOUT.toNanos();
    while (deployment.simulator.getNanoTime() < deadlineNanos) {
      SiteNode leader = site.findLeader(keys[0].partition, deployment.random);
      ClientOperation operation = leader == null ? null : tryOperation(leader, kind, keys);
      if (operation != null && operation.succeeded) {
        return operation;
      }
      runForSeconds(0.1);
    }
    throw new AssertionError(
        "%s of %s at %s did not succeed within %s".formatted(kind, List.of(keys), site, TIMEOUT));
  }
}
