package io.headwater.simulation.sites;

import io.headwater.cluster.membership.MembershipOperations;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.record.Key;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Promise 2. Once all faults have ended, and with only the commands of {@link RecoveryRunbook},
 * exactly one site accepts writes and every other one streams from it as a voter. After {@code
 * lost-writes apply} or {@code discard} no key is quarantined, and 2 s after the last write every
 * replica of every site returns the source's record for every key.
 */
final class Convergence {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(300);
  private static final Duration MAX_LAG = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  private final Deployment deployment;
  private final CommitHistory history;
  private final RecoveryRunbook runbook;
  private final long startNanos;

  private boolean applyEnabled = true;
  private Site source;
  private String obstacle = "";

  Convergence(Deployment deployment) {
    this.deployment = deployment;
    this.history = deployment.history;
    this.runbook = new RecoveryRunbook(deployment);
    this.startNanos = deployment.simulator.getNanoTime();
  }

  /** Keeps the operator from applying lost writes, so that a test can list them afterwards. */
  Convergence disableApply() {
    applyEnabled = false;
    return this;
  }

  /** Runs the final phase, which starts when all faults have ended. */
  void checkConvergence() {
    var _ = waitUntilStreaming();
    deployment.clients.stopLoad();
    compareRecords();
    history.durability.checkEarlyReads();
    for (Site site : deployment.sites) {
      List<UnresolvedWrite> lostWrites = deployment.operator.listLostWrites(site);
      history.silentLoss.checkList(site, lostWrites);
      if (applyEnabled
          && !lostWrites.isEmpty()
          && !site.equals(source)
          && deployment.random.nextBoolean()) {
        deleteAbsentKeys(lostWrites);
        deployment
            .operator
            .awaitResult(
                deployment.operator.applyLostWrites(site, deployment.random.nextInt(4) == 0))
            .ifPresent(_ -> deployment.log.countEvent("lost-write applications"));
        compareRecords();
      }
      if (history.hasQuarantinedKey(site)) {
        discardQuarantinedKeys(site);
      }
    }
    compareReplicas();
    history.transactions.checkFinalState();
    NoLeakedPages.checkSource(deployment, source);
    BoundedResources.checkIdleSnapshots(deployment);
    deployment.log.throwIfViolated();
  }

  private void discardQuarantinedKeys(Site site) {
    var discard = deployment.operator.discardLostWrites(site, /* partial= */ false);
    if (deployment.operator.awaitResult(discard).isEmpty() || history.hasQuarantinedKey(site)) {
      deployment.log.reportViolation(
          Convergence.class,
          "%s still refuses keys after lost-writes discard: %s".formatted(site, discard));
    }
  }

  /** Gives {@code lost-writes apply} deletes to preserve that change nothing at the source. */
  private void deleteAbsentKeys(List<UnresolvedWrite> lostWrites) {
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
    return source;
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
    Map<Site, SiteStatus> statuses = runbook.requestStatuses();
    source = runbook.findSource(statuses);
    obstacle = findObstacle(statuses);
    if (obstacle != null) {
      runbook.runCommands(statuses);
      return false;
    }
    obstacle = "an operator's command has not completed";
    return deployment.sites.stream().allMatch(this::isSettled) && idle;
  }

  /** Returns null if all sites report one source, whose sinks are all current voters. */
  private String findObstacle(Map<Site, SiteStatus> statuses) {
    if (source == null) {
      return "no site accepts writes: " + describeStatuses(statuses);
    }
    SiteStatus status = statuses.get(source);
    if (status.draining()
        || status.sinks().size() < deployment.sites.size() - 1
        || RecoveryRunbook.isRevocable(status)
        || !status.sinks().stream().allMatch(sink -> sink.member() && isCurrent(sink.progress()))) {
      return describeStatuses(statuses);
    }
    for (Site site : deployment.sites) {
      SiteStatus own = statuses.get(site);
      if (own == null) {
        return site + " reports no status";
      }
      if (!own.epochId().equals(status.epochId())
          || !own.voter()
          || own.acceptingWrites() != site.equals(source)
          || (own.upstream() != null && !isCurrent(own.upstream()))) {
        return describeStatus(own) + " beside " + describeStatus(status);
      }
      if (own.nodes().stream()
          .anyMatch(node -> node.report() == null || node.report().recoveringReplicaCount() > 0)) {
        return site + " reports " + own.nodes();
      }
    }
    return null;
  }

  static String describeStatuses(Map<Site, SiteStatus> statuses) {
    return statuses.values().stream().map(Convergence::describeStatus).toList().toString();
  }

  private static String describeStatus(SiteStatus status) {
    return "%s %s of epoch=%s source=%s voter=%b%s%s%s %s"
        .formatted(
            status.site(),
            status.role(),
            status.epochId(),
            status.source(),
            status.voter(),
            status.draining() ? " draining" : "",
            RecoveryRunbook.isRevocable(status) ? " revocable" : "",
            status.waiting() == null ? "" : " " + status.waiting(),
            status.upstream() != null
                ? describeProgress(status.upstream())
                : status.sinks().stream().map(Convergence::describeSink).toList());
  }

  private static String describeSink(SiteStatus.Sink sink) {
    return "%s member=%b %s%s"
        .formatted(
            sink.name(),
            sink.member(),
            describeProgress(sink.progress()),
            sink.waiting() == null ? "" : " " + sink.waiting());
  }

  private static String describeProgress(SiteStatus.Progress progress) {
    return "%s lag=%.1f '%s'".formatted(progress.state(), progress.lagSeconds(), progress.cause());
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
                RecoveryRunbook.QUERY_TIMEOUT)
            .orElse(null);
    obstacle = "%s runs the nodes %s and reports %s".formatted(site, site.nodes, list);
    return site.joiningNode == null
        && list != null
        && list.settled()
        && list.nodes().stream().allMatch(node -> node.state() == Member.State.ACTIVE)
        && list.nodes().size() == site.nodes.size();
  }

  /** A lag that reaches back into a fault does not show that the link has recovered. */
  private boolean isCurrent(SiteStatus.Progress progress) {
    return progress.state() == State.STREAMING
        && progress.lagSeconds() * 1e9
            < Math.min(MAX_LAG.toNanos(), deployment.simulator.getNanoTime() - startNanos);
  }

  /** Compares the stored records, which include those of quarantined keys. */
  private void compareRecords() {
    // A key that expires during the comparison would be a further write.
    waitUntil(() -> removeExpiryTimes());
    deployment.runFor(MAX_LAG);
    for (PartitionHistory partition : history.partitions) {
      for (KeyHistory key : partition.keys) {
        deployment.sites.forEach(site -> compareRecord(site.name, key, key.getRecord(site)));
      }
    }
  }

  private void compareReplicas() {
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
    waitUntil(() -> readReplicas(unread));
  }

  private boolean removeExpiryTimes() {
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
  private boolean readReplicas(Map<SiteNode, Set<PartitionHistory>> unread) {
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
        compareRecord(node.name, read.keys.get(keyIndex), read.readRecords[keyIndex]);
      }
      unread.get(node).remove(history.partitions.get(read.partitionLog.partition));
    }
    return unread.values().stream().allMatch(Set::isEmpty);
  }

  private void compareRecord(String holder, KeyHistory key, byte[] record) {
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
