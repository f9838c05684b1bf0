package io.headwater.simulation.sites;

import io.headwater.partition.Role;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.util.List;
import java.util.random.RandomGenerator;

/** Submits operations and passes their results to the checkers. */
final class Clients {
  /** The first keys of a partition form groups that only transactions write. */
  static final int GROUP_SIZE = 3;

  private static final int GROUP_COUNT = 2;
  private static final int HOT_KEY_COUNT = 6;
  private static final List<Kind> WRITE_KINDS =
      List.of(
          Kind.UPDATE,
          Kind.UPDATE,
          Kind.UPDATE,
          Kind.REPLACE,
          Kind.EXPIRE,
          Kind.DELETE,
          Kind.DELETE);

  private final Deployment deployment;
  private final RandomGenerator random;
  private final CommitHistory history;
  private final AvailableSource availability;
  private boolean loadRunning;

  Clients(Deployment deployment) {
    this.deployment = deployment;
    this.random = deployment.random;
    this.history = deployment.history;
    this.availability = new AvailableSource(deployment);
  }

  /** Starts random writes at every site that acts as a source, and reads at every node. */
  void startLoad(int writesPerSecond) {
    loadRunning = true;
    repeatAction(writesPerSecond, this::submitRandomWrite);
    repeatAction(40, this::submitRandomRead);
  }

  void stopLoad() {
    loadRunning = false;
  }

  ClientOperation submitOperation(SiteNode node, Kind kind, List<KeyHistory> keys) {
    int partition = keys.getFirst().partition;
    List<ClientOperation> submitted = history.durability.operations;
    var operation =
        new ClientOperation(
            submitted.size(),
            kind,
            history.getLog(node.site, partition),
            keys,
            deployment.parameters.bodyBytes(),
            this::checkResult);
    operation.submittedNanos = deployment.simulator.getNanoTime();
    submitted.add(operation);
    if (kind == Kind.DELETE) {
      keys.forEach(key -> key.unmatchedDeleteCount++);
    }
    node.submitRequest(
        core -> {
          if (kind == Kind.READ) {
            core.submitReads(partition, true, List.of(operation));
          } else {
            core.submitWrites(partition, List.of(operation));
          }
        });
    return operation;
  }

  /**
   * Submits {@code writeCount} updates of {@code partition}: of each key in turn, or of hot keys.
   */
  void submitBurst(Site site, int partition, int writeCount, boolean hotKeysOnly) {
    SiteNode leader = site.findLeader(partition, random);
    int keyCount = deployment.parameters.keyCount();
    for (int index = 0; leader != null && index < writeCount; index++) {
      int keyIndex = hotKeysOnly ? keyCount - 1 - index % 2 : index % keyCount;
      submitOperation(leader, Kind.UPDATE, getGroup(partition, keyIndex));
    }
  }

  /** Returns the keys that are written together with the key at {@code keyIndex}. */
  List<KeyHistory> getGroup(int partition, int keyIndex) {
    boolean grouped = keyIndex < GROUP_COUNT * GROUP_SIZE;
    int start = grouped ? keyIndex - keyIndex % GROUP_SIZE : keyIndex;
    return history
        .partitions
        .get(partition)
        .keys
        .subList(start, start + (grouped ? GROUP_SIZE : 1));
  }

  private void repeatAction(int ratePerSecond, Runnable action) {
    deployment.simulator.scheduleAfterNanos(
        (long) (random.nextExponential() * 1e9 / ratePerSecond),
        () -> {
          if (loadRunning) {
            action.run();
            repeatAction(ratePerSecond, action);
          }
        });
  }

  private List<KeyHistory> pickKeys(int partition) {
    int keyCount = deployment.parameters.keyCount();
    int limit =
        random.nextBoolean()
            ? keyCount
            : Math.min(keyCount, GROUP_COUNT * GROUP_SIZE + HOT_KEY_COUNT);
    return getGroup(partition, random.nextInt(limit));
  }

  private void submitRandomWrite() {
    int partition = random.nextInt(deployment.parameters.partitionCount());
    for (Site site : deployment.sites) {
      if (history.getLog(site, partition).role == Role.SOURCE || random.nextInt(32) == 0) {
        availability.checkAttempt(history.getLog(site, partition));
        SiteNode node =
            random.nextInt(16) == 0
                ? site.pickActiveNode(random)
                : site.findLeader(partition, random);
        List<KeyHistory> keys = pickKeys(partition);
        Kind kind = RunParameters.pickElement(random, WRITE_KINDS);
        if (node != null) {
          // The keys of a group would expire one by one.
          submitOperation(node, keys.size() > 1 && kind == Kind.EXPIRE ? Kind.UPDATE : kind, keys);
        }
      }
    }
  }

  private void submitRandomRead() {
    SiteNode node =
        RunParameters.pickElement(
            random, RunParameters.pickElement(random, deployment.sites).nodes);
    if (node.isRunning()) {
      submitOperation(
          node, Kind.READ, pickKeys(random.nextInt(deployment.parameters.partitionCount())));
    }
  }

  private void checkResult(ClientOperation operation) {
    deployment.log.traceEvent(
        () -> "client " + operation + ": " + (operation.succeeded ? "ok" : operation.failure));
    if (!history.recording) {
      return;
    }
    history.durability.checkResult(operation, deployment.simulator.getNanoTime());
    if (operation.succeeded) {
      history.transactions.checkRead(operation);
      deployment.log.countEvent(operation.kind == Kind.READ ? "reads" : "writes");
      if (operation.kind != Kind.READ) {
        availability.recordSuccess(operation.partitionLog);
      }
    }
  }
}
