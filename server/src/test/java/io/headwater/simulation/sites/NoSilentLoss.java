package io.headwater.simulation.sites;

import io.headwater.collection.CollectionStore;
import io.headwater.record.Key;
import io.headwater.replication.state.UnresolvedWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Promise 4. A site that replaces a key's state with one that does not reflect it lists the
 * replaced record until an operator applies or discards it, and lists no record that it never held.
 *
 * <p>A site need not list what a {@code sink reset} replaces, or its own expiry of a record that
 * the new state reflects.
 */
final class NoSilentLoss {
  private record DroppedWrite(Site site, SourceWrite write, long droppedNanos) {}

  private final CommitHistory history;
  private final List<DroppedWrite> unlistedWrites = new ArrayList<>();

  NoSilentLoss(CommitHistory history) {
    this.history = history;
  }

  /** Call this before {@code next}, which does not reflect the state of its key, replaces that. */
  void recordDivergence(PartitionLog log, SourceWrite next) {
    KeyHistory.Timeline timeline = next.key.getTimeline(log.site);
    SourceWrite dropped = timeline.getCurrentWrite();
    boolean expired =
        dropped.mayBeExpiry && log.site.equals(dropped.site) && next.reflectsWrite(dropped.parent);
    if (!log.resetInProgress && !expired && !next.continuesRecordOf(dropped)) {
      history.log.countEvent(
          log.site.equals(dropped.site) ? "own writes lost" : "other writes lost");
      unlistedWrites.add(new DroppedWrite(log.site, dropped, history.log.getNanoTime()));
    }
  }

  /** The list of {@code site} was on the disks that it has lost. */
  void recordDataLoss(Site site) {
    unlistedWrites.removeIf(dropped -> dropped.site.equals(site));
  }

  /** Checks the complete output of {@code lost-writes list} at {@code site}, which streams. */
  void checkList(Site site, List<UnresolvedWrite> rows) {
    for (UnresolvedWrite row : rows) {
      history.log.countEvent("lost writes listed");
      KeyHistory key = history.getKey(new Key(row.key()));
      byte[] value = key.readValue(row.record(), _ -> null);
      if (row.record() != null && row.record().length > CollectionStore.MAX_PACKED_BYTES) {
        history.log.countEvent("lost paged collections listed");
      }
      if (value != null
          && key.getTimeline(site).abandonedWrites.stream()
              .noneMatch(abandoned -> hasRecordOrSuccessor(abandoned, value))
          && !mayLookReassigned(history.getLog(site, key.partition), key, value)) {
        history.log.reportViolation(
            NoSilentLoss.class,
            "%s lists %s of %s, which it has not lost"
                .formatted(site, Values.describeRecord(value), key));
      }
      unlistedWrites.removeIf(
          dropped ->
              dropped.site.equals(site)
                  && dropped.write.key.equals(key)
                  && hasRecordOrSuccessor(dropped.write, value));
    }
    for (DroppedWrite dropped : unlistedWrites) {
      if (dropped.site.equals(site) && !mayBeResolved(dropped)) {
        history.log.reportViolation(
            NoSilentLoss.class,
            "%s dropped %s at %.3f s and does not list it"
                .formatted(site, dropped.write, dropped.droppedNanos / 1e9));
      }
    }
  }

  /**
   * A source on older disks knows only the confirmations that it had stored. They can trail even
   * the writes that those disks hold.
   */
  private static boolean mayLookReassigned(PartitionLog log, KeyHistory key, byte[] record) {
    return key.writes.stream()
        .anyMatch(
            write ->
                Arrays.equals(write.record, record)
                    && write.precedesRollback()
                    && write.isReceivedBy(log));
  }

  /** One batch can hold further writes of the old branch, and then the divergence. */
  private static boolean hasRecordOrSuccessor(SourceWrite write, byte[] record) {
    return write.key.writes.stream()
        .anyMatch(listed -> Arrays.equals(listed.record, record) && listed.reflectsWrite(write));
  }

  /**
   * An apply needs no new write if the source has the record already, or the write itself again.
   */
  private boolean mayBeResolved(DroppedWrite dropped) {
    SourceWrite write = dropped.write;
    return dropped.site.discardPeriod.mayHaveActedSince(dropped.droppedNanos)
        || (dropped.site.applyPeriod.mayHaveActedSince(dropped.droppedNanos)
            && (write.record == null
                || write.key.getTimeline(dropped.site).getCurrentWrite().reflectsWrite(write)
                || write.key.writes.stream()
                    .filter(other -> !other.reflectsWrite(write))
                    .anyMatch(other -> hasRecordOrSuccessor(write, other.record))));
  }
}
