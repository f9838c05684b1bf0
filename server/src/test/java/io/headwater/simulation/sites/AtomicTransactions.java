package io.headwater.simulation.sites;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * A transaction is atomic at every site: each state of a {@link Bank}, and each read of one, has
 * the sum 0. Only {@code lost-writes apply --overwrite} can create another sum.
 */
final class AtomicTransactions {
  private final CommitHistory history;

  /** Reads of entries that no replica had applied, so that their sums were not known yet. */
  private final List<ClientOperation> earlyReads = new ArrayList<>();

  AtomicTransactions(CommitHistory history) {
    this.history = history;
  }

  /** Call this once {@code write} is part of {@code epoch}. */
  void recordWrite(EpochHistory epoch, SourceWrite write) {
    Bank bank = write.key.bank;
    if (bank != null && write.isRepetition() && history.lostWrites.overwriteRequested) {
      bank.validSums.add(bank.computeSum(epoch::findLastWrite));
    }
  }

  /** Checks the state of {@code bank} that a replica of {@code log} has applied. */
  void checkBank(PartitionLog log, Bank bank, Function<KeyHistory, SourceWrite> state) {
    long sum = bank.computeSum(state);
    if (!bank.validSums.contains(sum)) {
      List<SourceWrite> writes = bank.accounts.stream().map(state).toList();
      boolean repeated = writes.stream().anyMatch(SourceWrite::isRepetition);
      reportViolation(
          "after %s, %s has sum=%d in %s; expected one of %s"
              .formatted(
                  repeated ? "lost-writes apply" : "replication",
                  log,
                  sum,
                  writes,
                  bank.validSums));
    }
  }

  void checkRead(ClientOperation operation) {
    if (operation.readUnappliedEntry || operation.kind != ClientOperation.Kind.READ) {
      earlyReads.add(operation);
    } else {
      checkReadSum(operation);
    }
  }

  private void checkReadSum(ClientOperation operation) {
    Bank bank = operation.keys.getFirst().bank;
    if (bank == null || !operation.keys.equals(bank.accounts)) {
      return;
    }
    history.log.countEvent("sums read");
    long sum = Arrays.stream(operation.readRecords).mapToLong(Values::getBalance).sum();
    if (!bank.validSums.contains(sum)) {
      reportViolation(
          "%s saw sum=%d; expected one of %s".formatted(operation, sum, bank.validSums));
    }
  }

  /** Call this once every committed entry is applied. */
  void checkFinalState() {
    earlyReads.forEach(this::checkReadSum);
  }

  private void reportViolation(String description) {
    history.log.reportViolation(AtomicTransactions.class, description);
  }
}
