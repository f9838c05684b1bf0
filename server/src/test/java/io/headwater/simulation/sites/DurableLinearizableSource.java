package io.headwater.simulation.sites;

import io.headwater.record.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Promise 1. The replicas of a site apply one sequence of writes, which never loses an element.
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

  /** {@link SourceRecorder} and {@link ExactGroups} compare the records of such replicas. */
  void checkReplicaAgreement(PartitionLog log, ReplicaState state) {
    int hash = state.computeHash();
    if (log.stateHashesByIndex.getOrDefault(state.getIndex(), hash) != hash) {
      reportViolation(
          log,
          "a replica of %s has another state at index=%d than an earlier one"
              .formatted(log, state.getIndex()));
    }
    log.stateHashesByIndex.put(state.getIndex(), hash);
  }

  /** Checks that a client asked for {@code write}, once, or that the key has expired. */
  void checkWriteWasSubmitted(SourceWrite write) {
    boolean submitted =
        write.record == null ? matchDelete(write) : (matchExpiryWrite(write) || matchRecord(write));
    if (!submitted && !history.lostWrites.checkRepeatedWrite(write)) {
      history.log.reportViolation(
          DurableLinearizableSource.class, "no accepted operation made " + write);
    }
  }

  private static boolean matchExpiryWrite(SourceWrite write) {
    for (ClientOperation operation : write.key.getTimeline(write.site).samePayloadWrites) {
      if (operation.kind.keepsPayload()
          && operation.executedEpoch == write.version.epoch()
          && !operation.isRefused()
          && operation.committedKeys.isEmpty()
          && Arrays.equals(operation.readRecords[0], write.parent.record)
          && Arrays.equals(operation.writtenRecords[0], write.record)) {
        operation.committedKeys.set(0);
        write.expiryOnly = true;
        break;
      }
    }
    return write.expiryOnly;
  }

  private boolean matchRecord(SourceWrite write) {
    ClientOperation operation = operations.get(Values.getWriteId(write.record));
    int index = operation.keys.indexOf(write.key);
    if (index < 0 || operation.isRefused() || operation.committedKeys.get(index)) {
      return false;
    }
    operation.committedKeys.set(index);
    byte[] read = operation.readRecords[index];
    return Arrays.equals(operation.writtenRecords[index], write.record)
        && (Arrays.equals(read, write.parent.record)
            || (read == null && isExpired(write.parent.record, operation.timeMillis)));
  }

  /** A delete has no write identifier, so it is matched by the record that it removes. */
  private boolean matchDelete(SourceWrite write) {
    byte[] removed = write.parent.record;
    long maxTimeMillis =
        wallTimeOriginMillis
            + write.committedNanos / 1_000_000
            + 1
            + write.site.maxClockOffsetMillis;
    write.mayBeExpiry =
        Values.hasExpiry(removed) && Records.getExpiryMillis(removed) <= maxTimeMillis;
    return write.mayBeExpiry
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
          changes && read == null && isExpired(state.write.record, operation.timeMillis);
      if (state.hidden || !(expired || Arrays.equals(state.write.record, read))) {
        continue;
      }
      if (!changes) {
        timeline.observedIndex = Math.max(timeline.observedIndex, index);
        return;
      }
      KeyHistory.State next = states.get(index + 1);
      // A delete of the same record can also precede this one in a branch that the site has left.
      if (Arrays.equals(next.write.record, written)
          && state.write.equals(next.write.parent)
          && next.write.version.epoch() >= operation.executedEpoch) {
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

  private static boolean isExpired(byte[] record, long timeMillis) {
    return record != null && Records.getExpiryMillis(record) <= timeMillis;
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
        log.isSource() ? DurableLinearizableSource.class : MonotonicSinkReads.class, description);
  }
}
