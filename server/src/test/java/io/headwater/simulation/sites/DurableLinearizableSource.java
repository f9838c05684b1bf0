package io.headwater.simulation.sites;

import io.headwater.partition.AppliedHeader;
import io.headwater.partition.Role;
import io.headwater.record.Records;
import io.headwater.record.Version;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Promise 1. The replicas of a site apply one sequence of changes, which never loses an element.
 * Every successful operation takes effect at one point of it, not before the point of any operation
 * that had completed when it began. A refused write never appears. Violations at a sink are
 * reported as {@link MonotonicSinkReads}, which depends on the same property.
 */
final class DurableLinearizableSource {
  /** By write identifier. */
  final List<ClientOperation> operations = new ArrayList<>();

  private final List<EarlyRead> earlyReads = new ArrayList<>();

  private final CommitHistory history;
  private final long wallTimeOriginMillis;

  DurableLinearizableSource(CommitHistory history, long wallTimeOriginMillis) {
    this.wallTimeOriginMillis = wallTimeOriginMillis;
    this.history = history;
  }

  static int hashChange(CommitHistory.KeyChange change) {
    return 31 * change.key().hashCode()
        + (change.isPurge() ? change.purgedTombstone() : change.next().metadata()).hashCode();
  }

  /** Returns those of {@code changes} that no other replica has applied yet. */
  List<CommitHistory.KeyChange> selectNewChanges(
      PartitionLog log,
      long startIndex,
      List<CommitHistory.KeyChange> changes,
      AppliedHeader header) {
    var purges = changes.stream().filter(CommitHistory.KeyChange::isPurge).toList();
    var writes = changes.stream().filter(change -> !change.isPurge()).toList();
    int recordedPurgeCount =
        checkReplicaAgreement(
            log, log.purgeHashes, log.purgeCountsByIndex, startIndex, purges, header);
    int recordedWriteCount =
        checkReplicaAgreement(
            log, log.changeHashes, log.changeCountsByIndex, startIndex, writes, header);
    List<CommitHistory.KeyChange> newChanges = new ArrayList<>();
    for (CommitHistory.KeyChange change : changes) {
      if ((change.isPurge() ? recordedPurgeCount-- : recordedWriteCount--) <= 0) {
        newChanges.add(change);
      }
    }
    return newChanges;
  }

  /** Returns how many of {@code changes} another replica has applied already. */
  private int checkReplicaAgreement(
      PartitionLog log,
      IntList hashes,
      Long2IntMap countsByIndex,
      long startIndex,
      List<CommitHistory.KeyChange> changes,
      AppliedHeader header) {
    long endIndex = header.index();
    int startCount = countsByIndex.get(startIndex);
    int endCount = startCount + changes.size();
    int recordedCount = Math.min(changes.size(), hashes.size() - startCount);
    boolean agrees =
        countsByIndex.getOrDefault(endIndex, endCount) == endCount
            && (endIndex > log.appliedIndex
                ? endCount >= hashes.size()
                : endCount <= hashes.size());
    for (int index = 0; index < recordedCount; index++) {
      agrees &= hashes.getInt(startCount + index) == hashChange(changes.get(index));
    }

    if (!agrees) {
      reportViolation(
          log,
          "a replica of %s applied other changes at indexes (%d, %d] than an earlier one"
              .formatted(log, startIndex, endIndex));
    }
    countsByIndex.put(endIndex, endCount);
    return Math.max(0, recordedCount);
  }

  /** Checks that a client asked for {@code write}, once, or that the key has expired. */
  void checkWriteWasSubmitted(SourceWrite write) {
    boolean submitted =
        write.record == null ? matchDelete(write) : (matchExpiryWrite(write) || matchRecord(write));
    if (!submitted && !matchReplay(write) && !history.lostWrites.checkRepeatedWrite(write)) {
      history.log.reportViolation(
          DurableLinearizableSource.class, "no accepted operation made " + write);
    }
  }

  private static boolean matchExpiryWrite(SourceWrite write) {
    for (ClientOperation operation :
        write.key.getTimeline(write.site).listSamePayloadWrites(write.version.epoch())) {
      if (!operation.isRefused()
          && operation.committedKeys.isEmpty()
          && Arrays.equals(operation.readRecords[0], write.key.getRecord(write.site))
          && Arrays.equals(operation.writtenRecords[0], write.record)) {
        operation.committedKeys.set(0);
        write.expiryOnly = true;
        break;
      }
    }
    return write.expiryOnly;
  }

  /**
   * An adoption may write an earlier delete again, or an earlier payload with a client's expiry
   * time. If those times precede the record that a site holds, it gives that record a new origin.
   */
  private boolean matchReplay(SourceWrite write) {
    write.replayed =
        history.getLog(write.site, write.key.partition).adoptedKeys.contains(write.key.key)
            && history.partitions.get(write.key.partition).logs.stream()
                .flatMap(log -> write.key.getTimeline(log.site).samePayloadWrites.stream())
                .filter(operation -> operation.writtenRecords[0] != null)
                .anyMatch(
                    operation ->
                        operation.kind == ClientOperation.Kind.NO_OP
                            ? renewsTombstone(write, operation)
                            : (repeatsExpiry(write, operation)
                                || copiesLaterRecord(write, operation)));
    if (write.replayed) {
      history.log.countEvent("expiry times replayed");
    }
    return write.replayed;
  }

  /** Returns whether the key stays absent, after a delete in the epoch of {@code noOp} or later. */
  private static boolean renewsTombstone(SourceWrite write, ClientOperation noOp) {
    return write.record == null
        && write.key.getRecord(write.site) == null
        && write.key.deleteVersions.ceiling(new Version(noOp.initialEpoch, 0)) != null;
  }

  private static boolean repeatsExpiry(SourceWrite write, ClientOperation operation) {
    if (write.record == null) {
      // A flush has a delete version, but no write, for a key that its source lacked.
      byte[] removed = write.key.getRecord(write.site);
      return removed == null
          ? !write.key.deleteVersions.isEmpty()
          : write.key.writes.stream()
              .filter(earlier -> Values.getWriteId(earlier.record) == Values.getWriteId(removed))
              .anyMatch(earlier -> write.key.deleteVersions.higher(earlier.version) != null);
    }
    long expiryMillis = Records.getExpiryMillis(operation.writtenRecords[0]);
    return write.key.writes.stream()
        .map(earlier -> earlier.record)
        .filter(record -> record != null)
        .map(record -> Values.replaceExpiry(record, expiryMillis))
        .anyMatch(record -> Arrays.equals(write.record, record));
  }

  /** Returns whether a site holds the record, from the epoch of {@code operation} or later. */
  private boolean copiesLaterRecord(SourceWrite write, ClientOperation operation) {
    return history.partitions.get(write.key.partition).logs.stream()
        .map(log -> write.key.getTimeline(log.site).currentWrite)
        .filter(held -> held != null && held.version.epoch() >= operation.initialEpoch)
        .anyMatch(held -> Arrays.equals(write.record, held.record));
  }

  private boolean matchRecord(SourceWrite write) {
    ClientOperation operation = operations.get(Values.getWriteId(write.record));
    int index = operation.keys.indexOf(write.key);
    if (index < 0 || operation.isRefused() || operation.committedKeys.get(index)) {
      return false;
    }
    operation.committedKeys.set(index);
    return Arrays.equals(operation.writtenRecords[index], write.record);
  }

  /** A delete has no write identifier, so it is matched by the record that it removes. */
  private boolean matchDelete(SourceWrite write) {
    byte[] removed = write.key.getRecord(write.site);
    long maxTimeMillis =
        wallTimeOriginMillis
            + write.committedNanos / 1_000_000
            + 1
            + write.site.maxClockOffsetMillis;
    return (Values.hasExpiry(removed) && Records.getExpiryMillis(removed) <= maxTimeMillis)
        || write.key.pendingDeletes.stream()
            .filter(
                operation ->
                    operation.partitionLog.site.equals(write.site)
                        && !operation.isRefused()
                        && Arrays.equals(
                            operation.readRecords[operation.keys.indexOf(write.key)], removed))
            .findFirst()
            .map(write.key.pendingDeletes::remove)
            .orElse(false);
  }

  void checkResult(ClientOperation operation, long nowNanos) {
    if (operation.isRefused() && !operation.committedKeys.isEmpty()) {
      reportViolation(
          operation.partitionLog,
          operation + " was committed and failed with " + operation.failure);
    }
    for (int index = 0; operation.succeeded && index < operation.keys.size(); index++) {
      checkKey(operation, index, nowNanos);
    }
  }

  private void checkKey(ClientOperation operation, int keyIndex, long nowNanos) {
    KeyHistory key = operation.keys.get(keyIndex);
    KeyHistory.Timeline timeline = key.getTimeline(operation.partitionLog.site);
    List<KeyHistory.State> states = timeline.states;
    byte[] read = operation.readRecords[keyIndex];
    byte[] written = operation.writtenRecords[keyIndex];
    boolean changes = !Arrays.equals(read, written);
    int minIndex = operation.findMinIndex(keyIndex);
    for (int index = minIndex; index + (changes ? 1 : 0) < states.size(); index++) {
      KeyHistory.State state = states.get(index);
      boolean expired =
          changes
              && read == null
              && state.record != null
              && Records.getExpiryMillis(state.record) <= operation.timeMillis;
      if (state.hidden || !(expired || Arrays.equals(state.record, read))) {
        continue;
      }
      if (!changes) {
        timeline.observedIndex = Math.max(timeline.observedIndex, index);
        if (operation.kind != ClientOperation.Kind.READ
            && !operation.kind.keepsPayload()
            && index == states.size() - 1) {
          history.monotonicReads.recordDeleteOfMissingKey(operation, key);
        }
        return;
      }
      KeyHistory.State next = states.get(index + 1);
      if (Arrays.equals(next.record, written) && next.write != null) {
        timeline.observedIndex = Math.max(timeline.observedIndex, index + 1);
        if (nowNanos < next.write.acknowledgedNanos) {
          next.write.acknowledgedNanos = nowNanos;
          next.write.replyDelayed = next.write.site.hadFaultSince(operation.submittedNanos);
        }
        return;
      }
    }
    if (operation.readUnappliedEntry && operation.kind == ClientOperation.Kind.READ) {
      timeline.lastEarlyRead = new EarlyRead(operation, keyIndex, states.size());
      earlyReads.add(timeline.lastEarlyRead);
      timeline.observedIndex = states.size();
      return;
    }
    reportViolation(
        operation.partitionLog,
        "%s matches no state of %s from index=%d".formatted(operation, key, minIndex));
  }

  /** No replica of {@code site} will apply the entries that its early reads saw. */
  void recordDataLoss(Site site) {
    earlyReads.removeIf(read -> read.operation().partitionLog.site.equals(site));
  }

  /** Call this once every committed entry is applied. */
  void checkEarlyReads() {
    history.partitions.stream()
        .flatMap(partition -> partition.logs.stream())
        .forEach(log -> log.unappliedWrites.checkAllApplied(history.log));
    for (EarlyRead read : earlyReads) {
      ClientOperation operation = read.operation();
      if (read.findStateIndex() == read.getStates().size()) {
        reportViolation(operation.partitionLog, operation + " matches no current or later state");
      }
    }
  }

  private void reportViolation(PartitionLog log, String description) {
    history.log.reportViolation(
        log.role == Role.SOURCE ? DurableLinearizableSource.class : MonotonicSinkReads.class,
        description);
  }
}
