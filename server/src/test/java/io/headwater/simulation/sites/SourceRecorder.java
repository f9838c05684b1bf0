package io.headwater.simulation.sites;

import io.headwater.partition.log.PartitionRole;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.simulation.sites.CommitHistory.KeyChange;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Adds the forks and the writes in one batch of a replica to a {@link PartitionHistory}. */
final class SourceRecorder {
  private final CommitHistory history;
  private final PartitionHistory partition;
  private final PartitionLog log;
  private final ReplicaState before;
  private final ReplicaState after;
  private final ReplicaState.KeyReader reader;
  private final List<KeyChange> changes;

  /** The epoch in which the batch has acted as the source so far, or null. */
  private EpochHistory currentEpoch;

  /** The last sequence number of {@link #currentEpoch} that the batch has passed. */
  private long currentSequence;

  SourceRecorder(
      CommitHistory history,
      PartitionLog log,
      ReplicaState before,
      ReplicaState after,
      ReplicaState.KeyReader reader,
      List<KeyChange> changes) {
    this.history = history;
    this.partition = history.partitions.get(log.partition);
    this.log = log;
    this.before = before;
    this.after = after;
    this.reader = reader;
    this.changes = changes;
  }

  void recordBatch() {
    if (before.getRole() == PartitionRole.SOURCE) {
      currentEpoch = partition.epochs.get(before.getPosition().epoch());
      currentSequence = before.getPosition().sequence();
    }

    for (KeyChange change : changes) {
      if (change.next() == null) {
        continue;
      }
      Version version = change.next().metadata().version();
      // A source applies its epoch before any other site can, so only it applies an unknown one.
      if (!partition.epochs.containsKey(version.epoch()) || endsAsSourceOf(version.epoch())) {
        enterEpoch(version.epoch());
      }
      if (currentEpoch != null
          && version.epoch() == currentEpoch.epoch
          && version.sequence() > currentSequence) {
        recordWrite(change, version);
      } else if (currentEpoch == null && change.next().record() == null) {
        log.receivedTombstones.add(Map.entry(change.key(), version));
      }
    }
    if (after.getRole() == PartitionRole.SOURCE) {
      enterEpoch(after.getPosition().epoch());
      skipThrough(after.getPosition().sequence());
      currentEpoch.sourceDataLost = false;
    } else if (after.getPosition().epoch() == before.getPromise()
        && before.getPromise() != Epochs.NONE
        && after.getPromise() > before.getPromise()
        && !partition.epochs.containsKey(before.getPromise())) {
      // The batch holds a fork, no write, and the promise that ends its epoch.
      enterEpoch(before.getPromise());
    }
  }

  private boolean endsAsSourceOf(long epoch) {
    return after.getRole() == PartitionRole.SOURCE && after.getPosition().epoch() == epoch;
  }

  private void enterEpoch(long epoch) {
    if (currentEpoch != null && currentEpoch.epoch == epoch) {
      return;
    }
    EpochHistory known = partition.epochs.get(epoch);
    if (known != null && !known.source.equals(log)) {
      reportViolation("is the source of an epoch of " + known.source.site);
    }
    // A source on older disks can start the same epoch again, at another position.
    boolean forks =
        known == null || (known.forkNanos <= log.site.rollbackNanos && !hasSameForks(known));
    currentEpoch = forks ? forkEpoch(epoch) : known;
    currentSequence = 0;
  }

  private boolean hasSameForks(EpochHistory known) {
    return partition.keysByGroup.keySet().stream()
        .allMatch(
            group -> {
              EpochHistory.Position fork = known.forks[group];
              return Objects.equals(
                  after.findForkPosition(known.epoch, group),
                  fork == null ? null : new Version(fork.history().epoch, fork.sequence()));
            });
  }

  /** {@link ExactGroups} verifies the stored fork positions by the records that follow them. */
  private EpochHistory forkEpoch(long epoch) {
    var created =
        new EpochHistory(
            log, epoch, history.log.getNanoTime(), currentEpoch, partition.epochs.get(epoch));
    for (int group : partition.keysByGroup.keySet()) {
      Version fork = after.findForkPosition(epoch, group);
      if (fork != null) {
        if (!partition.epochs.containsKey(fork.epoch())) {
          // The batch also holds the start of that epoch, which has no write.
          var _ = forkEpoch(fork.epoch());
        }
        created.forks[group] = partition.findPosition(group, fork, this::findInheritedRecord);
      }
    }
    partition.epochs.put(epoch, created);
    history.recordFork(partition, created);
    return created;
  }

  /** Only a source that raises its epoch writes in the batch of its fork. */
  private byte[] findInheritedRecord(KeyHistory key) {
    return currentEpoch != null ? currentEpoch.findLastWrite(key).record : reader.readRecord(key);
  }

  private void recordWrite(KeyChange change, Version version) {
    KeyHistory key = history.getKey(change.key());
    byte[] record = key.findValue(change.next().record());
    Predicate<SourceWrite> isSameWrite =
        write ->
            write.version.equals(version)
                && write.key.equals(key)
                && Arrays.equals(write.record, record);
    Map.Entry<Long, SourceWrite> known = currentEpoch.writesBySequence.higherEntry(currentSequence);
    if (known != null && isSameWrite.test(known.getValue())) {
      currentSequence = version.sequence();
      return;
    }
    // A repair can bring back what a source had written before its disks were rolled back.
    if (!endsAsSourceOf(version.epoch()) && key.writes.stream().anyMatch(isSameWrite)) {
      return;
    }
    // A replay can apply the site's last writes and a later repair in one batch.
    if (!endsAsSourceOf(version.epoch())
        && record == null
        && log.receivedTombstones.contains(Map.entry(change.key(), version))) {
      return;
    }
    if (known != null) {
      reuseSequence(known.getValue());
    } else if (after.getIndex() <= log.appliedIndex) {
      reportViolation("applies a write at version=" + version + " that an earlier replica lacks");
    }
    var write =
        new SourceWrite(
            log.site,
            currentEpoch.findLastWrite(key),
            version,
            key,
            record,
            history.log.getNanoTime());
    currentSequence = version.sequence();
    currentEpoch.addWrite(write);
    history.durability.checkWriteWasSubmitted(write);
    history.transactions.recordWrite(currentEpoch, write);
    key.writes.add(write);
  }

  /** The batch has reached {@code sequence} without a further write. */
  private void skipThrough(long sequence) {
    Map.Entry<Long, SourceWrite> known = currentEpoch.writesBySequence.higherEntry(currentSequence);
    if (known != null && known.getKey() <= sequence) {
      reuseSequence(known.getValue());
    }
  }

  /** The batch contradicts the recorded {@code write}, which only older disks can cause. */
  private void reuseSequence(SourceWrite write) {
    if (!write.precedesRollback()) {
      reportViolation("lacks the committed " + write);
    }
    history.log.countEvent("versions reused after a rollback");
    currentEpoch = new EpochHistory(currentEpoch, currentSequence);
    partition.epochs.put(currentEpoch.epoch, currentEpoch);
  }

  private void reportViolation(String description) {
    history.log.reportViolation(
        DurableLinearizableSource.class,
        "at indexes (%d, %d], a replica of %s %s"
            .formatted(before.getIndex(), after.getIndex(), log, description));
  }
}
