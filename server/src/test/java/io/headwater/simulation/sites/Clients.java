package io.headwater.simulation.sites;

import io.headwater.keyspace.Failure;
import io.headwater.partition.log.PartitionRole;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Submits operations and passes their results to the checkers. */
final class Clients {
  static final int HOT_KEY_COUNT = 12;
  private static final List<Kind> ACCOUNT_WRITE_KINDS =
      List.of(
          Kind.TRANSFER,
          Kind.TRANSFER,
          Kind.TRANSFER,
          Kind.MERGE,
          Kind.UPDATE,
          Kind.UPDATE,
          Kind.REPLACE,
          Kind.DELETE_IF_EMPTY);
  private static final List<Kind> WRITE_KINDS =
      List.of(
          Kind.UPDATE,
          Kind.UPDATE,
          Kind.UPDATE,
          Kind.REPLACE,
          Kind.EXPIRE,
          Kind.DELETE,
          Kind.DELETE);

  private static final List<Kind> SAME_PAYLOAD_KINDS =
      List.of(Kind.SET_EXPIRY, Kind.PERSIST, Kind.NO_OP);

  /** Whether the load includes flushes, and writes that keep a key's payload. */
  boolean extendedWorkload;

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
   * An account pays the next one.
   */
  void submitBurst(Site site, int partition, int writeCount, boolean hotKeysOnly) {
    SiteNode leader = site.findLeader(partition, random);
    int keyCount = deployment.parameters.keyCount();
    for (int index = 0; leader != null && index < writeCount; index++) {
      KeyHistory key =
          history
              .partitions
              .get(partition)
              .keys
              .get(index % (hotKeysOnly ? Math.min(keyCount, HOT_KEY_COUNT) : keyCount));
      if (key.bank == null) {
        submitOperation(leader, Kind.UPDATE, List.of(key));
      } else {
        List<KeyHistory> accounts = key.bank.accounts;
        submitOperation(
            leader,
            Kind.TRANSFER,
            List.of(key, accounts.get((accounts.indexOf(key) + 1) % accounts.size())));
      }
    }
  }

  /** Reads {@code key}, or its bank, at every running node of {@code site} while the load runs. */
  void readAtAllNodes(Site site, KeyHistory key) {
    site.nodes.stream()
        .filter(node -> loadRunning && node.isRunning())
        .forEach(node -> submitRead(node, key));
  }

  private void submitRead(SiteNode node, KeyHistory key) {
    submitOperation(node, Kind.READ, key.bank != null ? key.bank.accounts : List.of(key));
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

  private KeyHistory pickKey(int partition) {
    int keyCount = deployment.parameters.keyCount();
    int limit = random.nextBoolean() ? keyCount : Math.min(keyCount, HOT_KEY_COUNT);
    return history.partitions.get(partition).keys.get(random.nextInt(limit));
  }

  /** Returns two or three accounts of {@code bank}. */
  private List<KeyHistory> pickAccounts(Bank bank) {
    List<KeyHistory> accounts = new ArrayList<>(bank.accounts);
    Collections.shuffle(accounts, random);
    return accounts.subList(0, Math.min(accounts.size(), random.nextInt(4) == 0 ? 3 : 2));
  }

  private void submitRandomWrite() {
    int partition = random.nextInt(deployment.parameters.partitionCount());
    for (Site site : deployment.sites) {
      if (history.getLog(site, partition).role == PartitionRole.SOURCE || random.nextInt(32) == 0) {
        SiteNode node =
            random.nextInt(16) == 0
                ? site.pickActiveNode(random)
                : site.findLeader(partition, random);
        KeyHistory key = pickKey(partition);
        if (!history.synchronousWrites.mayRefuseWrite(key)) {
          availability.checkAttempt(history.getLog(site, partition));
        }
        Kind kind =
            RunParameters.pickElement(random, key.bank == null ? WRITE_KINDS : ACCOUNT_WRITE_KINDS);
        if (node == null) {
          continue;
        }
        if (extendedWorkload && random.nextInt(80) == 0) {
          submitOperation(node, Kind.FLUSH, history.partitions.get(partition).keys);
        } else if (extendedWorkload && key.bank == null && random.nextBoolean()) {
          submitOperation(
              node, RunParameters.pickElement(random, SAME_PAYLOAD_KINDS), List.of(key));
        } else {
          submitOperation(
              node,
              kind,
              kind == Kind.TRANSFER || kind == Kind.MERGE ? pickAccounts(key.bank) : List.of(key));
        }
      }
    }
  }

  private void submitRandomRead() {
    SiteNode node =
        RunParameters.pickElement(
            random, RunParameters.pickElement(random, deployment.sites).nodes);
    if (node.isRunning()) {
      NoAnswerWithoutData.checkReadiness(node, history);
      submitRead(node, pickKey(random.nextInt(deployment.parameters.partitionCount())));
    }
  }

  private void checkResult(ClientOperation operation) {
    deployment.log.traceEvent(
        () -> "client " + operation + ": " + (operation.succeeded ? "ok" : operation.failure));
    if (!history.recording) {
      return;
    }
    operation.completedNanos = deployment.simulator.getNanoTime();
    history.synchronousWrites.checkFailure(operation);
    if (operation.failure == Failure.DIVERGED) {
      deployment.log.countEvent("diverged keys refused");
      NoRefusalWithoutForce.checkRefusal(history, operation);
    }
    if (operation.succeeded) {
      operation.partitionLog.unappliedWrites.runWhenApplied(
          operation, () -> checkAgainstHistory(operation));
    } else {
      checkAgainstHistory(operation);
    }
  }

  private void checkAgainstHistory(ClientOperation operation) {
    NoAnswerWithoutData.checkAnswer(operation, deployment.log);
    history.durability.checkResult(operation, operation.completedNanos);
    if (operation.succeeded) {
      history.transactions.checkRead(operation);
      history.synchronousWrites.recordResult(operation);
      deployment.log.countEvent(operation.kind == Kind.READ ? "reads" : "writes");
      if (operation.kind != Kind.READ) {
        availability.recordSuccess(operation.partitionLog);
        history.writers.checkAcknowledgedWrite(operation);
        operation.partitionLog.site.lastWriteNanos = operation.completedNanos;
      }
    }
  }
}
