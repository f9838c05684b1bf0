package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.keyspace.Failure;
import io.headwater.partition.log.PartitionRole;
import io.headwater.record.Epochs;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.protocol.Message;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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

  /** Like {@link #startSites(int)}, but a cut link separates its two sites. */
  static ScriptedSites startSitesWithoutRouting(int nodeCount) {
    return startSitesWithoutRouting(RunParameters.createDefault(nodeCount, 1, 12));
  }

  static ScriptedSites startSitesWithoutRouting(RunParameters parameters) {
    var sites = new ScriptedSites(1, parameters);
    sites.deployment.routing = Deployment.NO_ROUTING;
    return sites.startNodes();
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

  /** Waits until {@code sink} has repaired all groups from {@code source}, in its epoch. */
  void waitUntilFollowing(Site sink, Site source) {
    PartitionLog sourceLog = getLog(source);
    waitUntil(
        () ->
            sourceLog.isSource()
                && getLog(sink).isStreaming()
                && getLog(sink).position.epoch() == sourceLog.position.epoch());
    // The listing of lost writes ends after the repair.
    waitUntil(() -> getStatus(sink).upstream().state() == ReplicationStatus.State.STREAMING);
  }

  /** Restores all links and nodes, and runs the checks of the final phase. */
  void checkConvergence() {
    endFaults();
    new Convergence(deployment).checkConvergence();
  }

  /** Like {@link #checkConvergence}, but the operator applies no lost write. */
  void checkConvergenceWithoutApply() {
    endFaults();
    new Convergence(deployment).disableApply().checkConvergence();
  }

  private void endFaults() {
    deployment.network.healAll();
    deliverAllMessages();
    deployment.startNodes();
  }

  /** Drops the partitions' messages of {@code type} to {@code receiver}, and no others. */
  void dropMessages(Site receiver, Class<? extends Message> type) {
    deployment.packets.filter =
        (_, toSite, _, message) -> toSite.equals(receiver) && type.isInstance(message);
  }

  /**
   * Lets {@code receiver} get repairs, but keeps it from verifying {@code slotGroup} afterwards.
   */
  void dropChecks(Site receiver, int slotGroup) {
    var repairStarted = new AtomicBoolean();
    deployment.packets.filter =
        (_, toSite, _, message) -> {
          if (toSite.equals(receiver) && message instanceof SourceMessage.Repair) {
            repairStarted.set(true);
          }
          return toSite.equals(receiver)
              && repairStarted.get()
              && message instanceof SourceMessage.Check check
              && check.range().getFirstSlotGroup() <= slotGroup
              && slotGroup < check.range().getEndSlotGroup();
        };
  }

  /** Writes every key of the first partition, and returns once those writes are acknowledged. */
  void writeAllKeys(Site source) {
    writeKey(source, getKey(0));
    deployment.clients.submitBurst(source, 0, deployment.parameters.keyCount(), false);
    writeKey(source, getKey(0));
  }

  void deliverAllMessages() {
    deployment.packets.filter = (_, _, _, _) -> false;
  }

  /** Leaves the links up among {@code part}, and among the other sites. */
  void splitSites(Site... part) {
    List<Site> members = List.of(part);
    deployment.network.healAll();
    for (Site member : members) {
      for (Site other : deployment.sites) {
        if (!members.contains(other)) {
          deployment.cutLink(member, other);
          deployment.forEachHostPair(member, other, deployment.network::resetConnections);
        }
      }
    }
  }

  /** Like {@link #writeKey}, but returns once each of {@code sinks} has shown the write. */
  int replicateWrite(Site source, KeyHistory key, Site... sinks) {
    int writeId = writeKey(source, key);
    for (Site sink : sinks) {
      waitUntil(() -> Values.getWriteId(key.getRecord(sink)) == writeId);
      assertThat(readKey(sink, key)).isEqualTo(writeId);
    }
    return writeId;
  }

  /** Returns whether one write at the leader of {@code site} succeeds. */
  boolean tryWrite(Site site, KeyHistory key) {
    return tryOperation(findLeader(site), Kind.UPDATE, key).succeeded;
  }

  boolean tryRead(Site site, KeyHistory key) {
    return tryOperation(findLeader(site), Kind.READ, key).succeeded;
  }

  /** Returns whether a read of {@code key} gets {@code -DIVERGED}. */
  boolean isDiverged(Site site, KeyHistory key) {
    return tryOperation(findLeader(site), Kind.READ, key).failure == Failure.DIVERGED;
  }

  /** Returns the error message of an unforced {@code promote} that must fail. */
  String requireRefusedPromotion(Site site) {
    return requireRefusal(deployment.operator.promoteSite(site, 0));
  }

  /** Returns the error message of {@code command}, which must fail. */
  String requireRefusal(CompletableFuture<?> command) {
    assertThat(deployment.operator.awaitResult(command)).isEmpty();
    assertThat(command).isCompletedExceptionally();
    return command.exceptionNow().getMessage();
  }

  /** Runs the simulation until {@code command} completes, and throws its failure. */
  <T> T requireResult(CompletableFuture<T> command) {
    var _ = deployment.operator.awaitResult(command);
    assertThat(command).isDone();
    return command.join();
  }

  void addSink(Site source, Site sink, boolean force) {
    requireResult(deployment.operator.addSink(source, sink, force));
  }

  void removeSink(Site source, Site sink, boolean force) {
    requireResult(deployment.operator.removeSink(source, sink, force));
  }

  ApplyResult applyLostWrites(Site site) {
    return requireResult(deployment.operator.applyLostWrites(site, /* overwrite= */ false));
  }

  void discardLostWrites(Site site) {
    requireResult(deployment.operator.discardLostWrites(site, /* partial= */ false));
  }

  /** Discards what a site has listed before its rejoin has ended. */
  void discardPartialList(Site site) {
    requireResult(deployment.operator.discardLostWrites(site, /* partial= */ true));
  }

  /** Returns a key that is no account, in the lowest slot group that has one. */
  KeyHistory getFirstGroupKey() {
    return listKeysByGroup().getFirst();
  }

  KeyHistory getLastGroupKey() {
    return listKeysByGroup().getLast();
  }

  private List<KeyHistory> listKeysByGroup() {
    return deployment.history.partitions.getFirst().keysByGroup.values().stream()
        .flatMap(List::stream)
        .filter(key -> key.bank == null)
        .toList();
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
    return requireResult(deployment.operator.promoteSite(site, aboveEpoch));
  }

  PromotionReport forcePromotion(Site site, int aboveEpoch) {
    return requireResult(deployment.operator.forcePromotion(site, aboveEpoch));
  }

  /** Returns once {@code target} is the source. */
  void switchSource(Site source, Site target) {
    requireResult(deployment.operator.switchSource(source, target));
    waitUntil(() -> getLog(target).role == PartitionRole.SOURCE);
  }

  <T> T runCommand(Site site, Function<SiteOperations, CompletableFuture<T>> command) {
    return requireResult(deployment.operator.submitCommand(site, command));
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
    waitUntil(() -> getLog(site).role == PartitionRole.SOURCE);
  }

  void startRestore(Site site, Backups.Backup backup, boolean asSource) {
    new SiteRestore(deployment, site, backup.partitions(), asSource, () -> {})
        .startRestore(() -> {});
  }

  /** Restarts all nodes of {@code site} with empty disks, and without their marker directories. */
  void wipeSite(Site site) {
    site.discardMarkers(deployment.simulator.getNanoTime());
    wipeDataDirectories(site);
  }

  /** Like {@link #wipeSite}, but the marker directories survive. */
  void wipeDataDirectories(Site site) {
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

  /** Returns the reading of the slower clock, on which a loss window starts. */
  Instant getEarliestTime(Site source, Site candidate) {
    return Collections.min(List.of(getWallTime(source), getWallTime(candidate)));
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
