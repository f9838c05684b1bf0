package io.headwater.simulation.sites;

import io.headwater.partition.Role;
import java.util.Arrays;
import java.util.List;

/**
 * While a sink is in a state that it reports as streaming, it equals the source at its position,
 * and a read sees all or none of a transaction. Adoption is per key, so a transaction with an
 * adopted key is exempt from the second rule.
 */
final class AtomicTransactions {
  private final CommitHistory history;

  AtomicTransactions(CommitHistory history) {
    this.history = history;
  }

  void checkStreamingSink(PartitionLog log, List<KeyHistory> keys) {
    if (!log.isStreaming()) {
      return;
    }
    EpochHistory epoch = history.partitions.get(log.partition).epochs.get(log.position.epoch());
    for (KeyHistory key : keys) {
      byte[] expected = epoch.findRecord(key, log.position);
      if (!Arrays.equals(expected, key.getRecord(log.site))) {
        history.log.reportViolation(
            AtomicTransactions.class,
            "%s streams at position=%s with %s of %s; expected %s"
                .formatted(
                    log,
                    log.position,
                    Values.describeRecord(key.getRecord(log.site)),
                    key,
                    Values.describeRecord(expected)));
      }
    }
  }

  void checkRead(ClientOperation operation) {
    PartitionLog log = operation.partitionLog;
    boolean atomic = operation.initialGapBatchCount == log.gapBatchCount || log.role == Role.SOURCE;
    // A site that was promoted with a gap passes its mixture of positions on to its sinks.
    boolean exempt =
        history.partitions.get(log.partition).promotedWithGap
            || operation.keys.stream().anyMatch(key -> key.changedByTakeover);
    if (operation.keys.size() == Clients.GROUP_SIZE
        && atomic
        && !exempt
        && Arrays.stream(operation.readRecords).mapToInt(Values::getWriteId).distinct().count()
            > 1) {
      history.log.reportViolation(
          AtomicTransactions.class, operation + " saw part of a transaction");
    }
  }
}
