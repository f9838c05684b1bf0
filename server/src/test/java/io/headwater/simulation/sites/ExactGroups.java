package io.headwater.simulation.sites;

import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * After every batch of every replica, each slot group that has a stored position holds exactly the
 * records that a source had at that position. So no record is invented, and no two writes of a
 * group are reordered. A replica that serves has a position for each group.
 */
final class ExactGroups {
  /** A verified state of one key at a replica. */
  record Observation(
      SourceWrite write,
      EpochHistory.Position position,
      boolean hasTombstone,
      boolean quarantined) {}

  /** Larger partitions compare only the keys that a batch has changed or should have changed. */
  private static final int MAX_SCANNED_KEY_COUNT = 64;

  private final CommitHistory history;
  private final PartitionHistory partition;
  private final PartitionLog log;
  private final ReplicaState.KeyReader reader;

  ExactGroups(CommitHistory history, PartitionLog log, ReplicaState.KeyReader reader) {
    this.history = history;
    this.partition = history.partitions.get(log.partition);
    this.log = log;
    this.reader = reader;
  }

  /** Returns the states of at least all keys whose state or readability the batch has changed. */
  List<Observation> checkBatch(
      ReplicaState before, ReplicaState after, List<CommitHistory.KeyChange> changes) {
    Set<KeyHistory> changedKeys = listChangedKeys(before, after, changes);
    List<Observation> observations = new ArrayList<>();
    partition.keysByGroup.forEach(
        (group, keys) -> {
          Version version = after.findGroupPosition(group);
          EpochHistory.Position position =
              version == null ? null : partition.findPosition(group, version, reader::readRecord);
          if (position != null) {
            List<KeyHistory> checkedKeys =
                changedKeys == null ? keys : keys.stream().filter(changedKeys::contains).toList();
            checkedKeys.forEach(key -> observations.add(checkKey(key, version, position)));
            checkedKeys.stream()
                .filter(key -> key.bank != null)
                .map(key -> key.bank)
                .distinct()
                .forEach(bank -> history.transactions.checkBank(log, bank, position::findWrite));
          } else if (version != null || after.isServing()) {
            reportViolation(
                "%s has group=%d at position=%s, which no source has had"
                    .formatted(log, group, version));
          }
        });
    return observations;
  }

  /** Returns null if any key may have changed. */
  private Set<KeyHistory> listChangedKeys(
      ReplicaState before, ReplicaState after, List<CommitHistory.KeyChange> changes) {
    if (partition.keys.size() <= MAX_SCANNED_KEY_COUNT
        || log.appliedIndex < before.getIndex()
        || before.getRole() != after.getRole()
        || before.isServing() != after.isServing()
        || before.getUnpublishedGroups() != after.getUnpublishedGroups()
        || before.mayRefuseKeys()
        || after.mayRefuseKeys()) {
      return null;
    }
    Set<KeyHistory> keys = new LinkedHashSet<>();
    changes.forEach(change -> keys.add(history.getKey(change.key())));
    Set<List<Version>> advances = new LinkedHashSet<>();
    for (int group : partition.keysByGroup.keySet()) {
      Version start = before.findGroupPosition(group);
      Version end = after.findGroupPosition(group);
      EpochHistory epoch = end == null ? null : partition.epochs.get(end.epoch());
      if (epoch == null
          || epoch.rolledBackBranch != null
          || start == null
          || start.epoch() != end.epoch()
          || start.isAfter(end)) {
        keys.addAll(partition.keysByGroup.get(group));
      } else if (advances.add(List.of(start, end))) {
        epoch
            .writesBySequence
            .subMap(start.sequence(), false, end.sequence(), true)
            .values()
            .stream()
            .forEach(write -> keys.add(write.key));
      }
    }
    return keys;
  }

  private Observation checkKey(KeyHistory key, Version version, EpochHistory.Position position) {
    SourceWrite expected = position.findWrite(key);
    ReplicaState.KeyView view = reader.readKey(key);
    if (view == null) {
      return new Observation(
          expected, position, expected.record == null, key.isQuarantined(log.site));
    }
    if (!Arrays.equals(view.record(), expected.record)) {
      reportViolation(
          "%s has %s at position=%s; expected %s"
              .formatted(log, Values.describeRecord(view.record()), version, expected));
    }
    return new Observation(expected, position, view.hasTombstone(), view.quarantined());
  }

  private void reportViolation(String description) {
    history.log.reportViolation(ExactGroups.class, description);
  }
}
