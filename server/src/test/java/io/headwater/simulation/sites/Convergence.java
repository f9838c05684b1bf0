package io.headwater.simulation.sites;

import io.headwater.cluster.membership.MembershipOperations;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.partition.Role;
import io.headwater.record.Key;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Promise 2. Once all faults have ended, the sites agree on one source, every sink streams, and 2 s
 * after the last write every replica of every site returns the source's record for every key. A
 * sink may need {@code sink reset} only if, in the partition of the key that the refusal names,
 * some replica's tombstones really exceeded their bound or an earlier reset discarded some, or if
 * none were kept for that sink before its {@code sink add}.
 */
final class Convergence {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);
  private static final Duration MAX_LAG = Duration.ofSeconds(2);
  private static final long RESET_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long FAILOVER_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  /** A removed node can exit before it answers; the query is then repeated. */
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  private final Deployment deployment;
  private final CommitHistory history;
  private final Map<Site, Long> resetTimesNanos = new HashMap<>();
  private final long startNanos;

  private String obstacle = "";

  Convergence(Deployment deployment) {
    this.deployment = deployment;
    this.history = deployment.history;
    this.startNanos = deployment.simulator.getNanoTime();
  }

  /** Runs the final phase, which starts when all faults have ended. */
  void checkConvergence() {
    Site source = waitUntilStreaming();
    deployment.clients.stopLoad();
    compareReplicas(source);
    history.durability.checkEarlyReads();
    for (Site site : deployment.sites) {
      List<UnresolvedWrite> exported =
          history.partitions.getFirst().epochs.size() > 1
              ? deployment.operator.listLostWrites(site)
              : List.of();
      history.silentLoss.checkList(site, exported);
      if (!exported.isEmpty() && !site.equals(source) && deployment.random.nextBoolean()) {
        deleteAbsentKeys(source, exported);
        deployment
            .operator
            .awaitResult(
                deployment.operator.applyLostWrites(site, deployment.random.nextInt(4) == 0))
            .ifPresent(_ -> deployment.log.countEvent("lost-write applications"));
        compareReplicas(source);
      }
    }
    history.transactions.checkFinalState();

    BoundedResources.checkIdleSnapshots(deployment);
    deployment.log.throwIfViolated();
  }

  /** Gives {@code lost-writes apply} deletes to preserve that change nothing at the source. */
  private void deleteAbsentKeys(Site source, List<UnresolvedWrite> lostWrites) {
    for (UnresolvedWrite write : lostWrites) {
      KeyHistory key = history.getKey(new Key(write.key()));
      SiteNode leader = source.findLeader(key.partition, deployment.random);
      if (leader != null && key.getRecord(source) == null && deployment.random.nextBoolean()) {
        deployment.clients.submitOperation(leader, Kind.DELETE_IF_EMPTY, List.of(key));
      }
    }
    deployment.runFor(POLL_INTERVAL);
  }

  /** Returns the source once all sites report that every sink streams in its epoch. */
  Site waitUntilStreaming() {
    waitUntil(this::isStreaming);
    return history.findNewestSource();
  }

  private void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = deployment.simulator.getNanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (deployment.simulator.getNanoTime() > deadlineNanos) {
        deployment.log.reportViolation(Convergence.class, "after " + TIMEOUT + ", " + obstacle);
      }
      deployment.runFor(POLL_INTERVAL);
    }
  }

  private boolean isStreaming() {
    boolean idle = deployment.operator.isIdle();
    addMissingSinks();
    replaceLostSource();
    Site source = history.findNewestSource();
    SiteStatus status = source == null ? null : getStatus(source);

    if (status == null
        || !status.acceptingWrites()
        || status.draining()
        || status.sinks().size() < deployment.sites.size() - 1) {
      obstacle = source + " accepts no writes: " + status;
      if (status != null
          && !history.hasData(source)
          && status.sinks().size() == deployment.sites.size() - 1) {
        // A restored source waits even for a refused sink.
        repairSinks(source, status);
      }
      return false;
    }
    for (SiteStatus.Sink report : status.sinks()) {
      if (!isCurrent(report.progress())) {
        obstacle = source + " reports " + report;
        repairSinks(source, status);
        return false;
      }
    }
    for (Site site : deployment.sites) {
      SiteStatus own = site.equals(source) ? status : getStatus(site);
      if (own == null
          || !own.epochId().equals(status.epochId())
          || (own.upstream() != null && !isCurrent(own.upstream()))
          || own.nodes().stream()
              .anyMatch(
                  node -> node.report() == null || node.report().recoveringReplicaCount() > 0)) {
        obstacle = site + " reports " + own;
        return false;
      }
      if (!isSettled(site)) {
        return false;
      }
    }
    obstacle = "an operator's command has not completed";
    return idle;
  }

  /** Returns whether every membership change has ended and every removed node has exited. */
  private boolean isSettled(Site site) {
    if (site.joiningNode == null && site.nextNodeId == site.initialNodeCount) {
      return true;
    }
    MembershipOperations.NodeList list =
        deployment
            .operator
            .awaitResult(
                deployment.operator.submitCommand(
                    site, operations -> operations.getMembership().listNodes(false)),
                QUERY_TIMEOUT)
            .orElse(null);
    obstacle = "%s runs the nodes %s and reports %s".formatted(site, site.nodes, list);
    return site.joiningNode == null
        && list != null
        && list.settled()
        && list.nodes().size() == site.nodes.size();
  }

  /**
   * Adds the sites that an operator has removed, or failed to add, at each source that lacks them.
   */
  private void addMissingSinks() {
    for (Site source : deployment.sites) {
      List<Site> sinks =
          deployment.getOtherSites(source).stream().filter(site -> site.membershipChanged).toList();
      SiteStatus status =
          sinks.isEmpty() || history.getLog(source, 0).role != Role.SOURCE
              ? null
              : getStatus(source);
      for (Site sink : sinks) {
        if (status != null
            && status.sinks().stream().noneMatch(report -> report.name().equals(sink.name))) {
          deployment.operator.addSink(source, sink);
        }
      }
    }
  }

  /** Promotes a sink that still names a source which has lost its disks. */
  private void replaceLostSource() {
    long nowNanos = deployment.simulator.getNanoTime();
    if (nowNanos - Math.max(startNanos, deployment.operator.getLastTakeoverNanos())
        < FAILOVER_TIMEOUT_NANOS) {
      return;
    }
    for (Site lost : deployment.sites) {
      if (lost.dataLossNanos < 0 || history.getLog(lost, 0).role == Role.SOURCE) {
        continue;
      }
      for (Site sink : deployment.getOtherSites(lost)) {
        SiteStatus status = getStatus(sink);
        if (status != null && lost.name.equals(status.source()) && history.hasData(sink)) {
          deployment.operator.awaitResult(deployment.operator.promoteSite(sink, 0));
          return;
        }
      }
    }
  }

  /** A lag that reaches back into a fault does not show that the link has recovered. */
  private boolean isCurrent(SiteStatus.Progress progress) {
    return progress.state() == State.STREAMING
        && progress.lagSeconds() * 1e9
            < Math.min(MAX_LAG.toNanos(), deployment.simulator.getNanoTime() - startNanos);
  }

  private SiteStatus getStatus(Site site) {
    return deployment
        .operator
        .awaitResult(deployment.operator.requestStatus(site), QUERY_TIMEOUT)
        .orElse(null);
  }

  /** Does what the status asks an operator to do. */
  private void repairSinks(Site source, SiteStatus status) {
    for (Site sink : deployment.getOtherSites(source)) {
      String cause =
          status.sinks().stream()
              .filter(report -> report.name().equals(sink.name))
              .findFirst()
              .orElseThrow()
              .progress()
              .cause();
      if (cause.contains("paused")) {
        deployment.operator.resumeSink(source, sink);
      }
      long nowNanos = deployment.simulator.getNanoTime();
      if (!cause.contains("sink reset")
          || nowNanos - resetTimesNanos.getOrDefault(sink, -RESET_INTERVAL_NANOS)
              < RESET_INTERVAL_NANOS) {
        continue;
      }
      resetTimesNanos.put(sink, nowNanos);
      var _ = deployment.operator.resetSink(source, sink);
    }
  }

  private void compareReplicas(Site source) {
    // A key that expires during the comparison would be a further write.
    waitUntil(() -> removeExpiryTimes(source));
    deployment.runFor(MAX_LAG);
    for (PartitionHistory partition : history.partitions) {
      for (KeyHistory key : partition.keys) {
        deployment.sites.forEach(
            site -> compareRecord(source, site.name, key, key.getRecord(site)));
      }
    }
    Map<SiteNode, Set<PartitionHistory>> unread = new LinkedHashMap<>();
    for (SiteNode node : deployment.getNodes()) {
      unread.put(node, new LinkedHashSet<>(history.partitions));
      unread
          .get(node)
          .removeIf(
              partition ->
                  node.site.nodes.size() > node.site.initialNodeCount
                      && !node.hasReplica(history.partitions.indexOf(partition)));
    }
    waitUntil(() -> readReplicas(source, unread));
  }

  private boolean removeExpiryTimes(Site source) {
    List<ClientOperation> writes = new ArrayList<>();
    deployment.runFor(Duration.ofMillis(100));
    obstacle = source + " does not accept the last writes";
    for (PartitionHistory partition : history.partitions) {
      for (KeyHistory key : partition.keys) {
        if (Values.hasExpiry(key.getRecord(source))) {
          SiteNode leader = source.findLeader(key.partition, deployment.random);
          if (leader == null) {
            return false;
          }
          writes.add(deployment.clients.submitOperation(leader, Kind.UPDATE, List.of(key)));
        }
      }
    }
    return deployment.tryRunUntil(
            () -> writes.stream().allMatch(ClientOperation::isCompleted), READ_TIMEOUT)
        && writes.stream().allMatch(write -> write.succeeded);
  }

  /** Reads all keys of the {@code unread} replicas, and removes those that answered. */
  private boolean readReplicas(Site source, Map<SiteNode, Set<PartitionHistory>> unread) {
    List<ClientOperation> reads = new ArrayList<>();
    List<SiteNode> readNodes = new ArrayList<>();
    unread.forEach(
        (node, partitions) ->
            partitions.forEach(
                partition -> {
                  reads.add(deployment.clients.submitOperation(node, Kind.READ, partition.keys));
                  readNodes.add(node);
                }));
    boolean _ =
        deployment.tryRunUntil(
            () -> reads.stream().allMatch(ClientOperation::isCompleted), READ_TIMEOUT);
    for (int index = 0; index < reads.size(); index++) {
      ClientOperation read = reads.get(index);
      SiteNode node = readNodes.get(index);
      if (!read.succeeded) {
        obstacle =
            "a read of %s on %s fails with %s".formatted(read.partitionLog, node, read.failure);
        continue;
      }
      for (int keyIndex = 0; keyIndex < read.keys.size(); keyIndex++) {
        compareRecord(source, node.name, read.keys.get(keyIndex), read.readRecords[keyIndex]);
      }
      unread.get(node).remove(history.partitions.get(read.partitionLog.partition));
    }
    return unread.values().stream().allMatch(Set::isEmpty);
  }

  private void compareRecord(Site source, String holder, KeyHistory key, byte[] record) {
    if (!Arrays.equals(record, key.getRecord(source))) {
      deployment.log.reportViolation(
          Convergence.class,
          "%s has %s of %s; expected %s"
              .formatted(
                  holder,
                  Values.describeRecord(record),
                  key,
                  Values.describeRecord(key.getRecord(source))));
    }
  }
}
