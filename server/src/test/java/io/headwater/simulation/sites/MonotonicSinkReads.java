package io.headwater.simulation.sites;

import io.headwater.record.Version;
import java.util.Arrays;

/**
 * Promise 3. The readable states of a key at one site follow the order in which sources wrote them,
 * across epochs too; a key becomes absent only by a later delete. {@link DurableLinearizableSource}
 * checks that reads at all nodes follow those states.
 *
 * <p>The exemptions apply only at the moment when a site finishes rejoining: a key whose last shown
 * write is the site's own as a source, any key if a {@code sink reset} caused that rejoining, and
 * any key if the site has lost all its disks and is refilled by a source that lacks the shown write
 * and awaits no sink that has it.
 */
final class MonotonicSinkReads {
  private final CommitHistory history;

  MonotonicSinkReads(CommitHistory history) {
    this.history = history;
  }

  /** {@code state} has become readable; {@code wasPresent} if it follows a record. */
  void checkShownState(
      PartitionLog log, KeyHistory key, boolean wasPresent, KeyHistory.State state) {
    KeyHistory.Timeline timeline = key.getTimeline(log.site);
    Version shown = timeline.shownVersion;
    Version version = state.write == null ? Version.ZERO : state.write.version;
    if (state.record == null) {
      Version firstDelete = wasPresent ? key.deleteVersions.higher(shown) : shown;
      version = firstDelete == null ? null : Version.max(version, firstDelete);
    }
    if (version == null || shown.isAfter(version)) {
      history.log.reportViolation(
          MonotonicSinkReads.class,
          "%s at %s went back from version=%s to %s"
              .formatted(
                  key,
                  log.site,
                  shown,
                  state.record == null ? "absence without a later delete" : state.write));
    } else {
      timeline.shownVersion = version;
    }
  }

  /** A delete of a missing key is a write of its epoch, whether or not it left a tombstone. */
  void recordDeleteOfMissingKey(ClientOperation operation, KeyHistory key) {
    if (history.isOwnEpoch(operation.partitionLog, operation.initialEpoch)) {
      KeyHistory.Timeline timeline = key.getTimeline(operation.partitionLog.site);
      timeline.shownVersion =
          Version.max(timeline.shownVersion, new Version(operation.initialEpoch, 0));
    }
  }

  /**
   * The states that {@code log} reached while it was rejoining, or being {@code refilled}, have
   * become readable.
   */
  void checkRejoinedPartition(PartitionLog log, boolean refilled) {
    boolean refilledInAnotherEpoch = refilled && log.position.epoch() != log.lostEpoch;
    for (KeyHistory key : history.partitions.get(log.partition).keys) {
      KeyHistory.Timeline timeline = key.getTimeline(log.site);
      KeyHistory.State state = timeline.states.getLast();
      boolean exempt =
          log.resetInProgress
              || (refilledInAnotherEpoch && !hasAvailableCopy(log, key))
              || history.isOwnEpoch(log, timeline.shownVersion.epoch());
      if (exempt) {
        timeline.shownVersion = state.record == null ? Version.ZERO : state.write.version;
      } else if (state.hidden) {
        checkShownState(log, key, findLastShownState(timeline).record != null, state);
      }
      state.hidden = false;
      history.replacedValues.checkRejoinedKey(log.site, key, exempt);
    }
  }

  /**
   * Returns whether the source of {@code log} had at its position, or waits for, the last shown
   * write of {@code key}.
   */
  private boolean hasAvailableCopy(PartitionLog log, KeyHistory key) {
    CommitHistory.Partition partition = history.partitions.get(log.partition);
    EpochHistory epoch = partition.epochs.get(log.position.epoch());
    SourceWrite shown = partition.writes.get(key.getTimeline(log.site).shownVersion);
    return shown != null
        && ((shown.record == null
                ? log.storedState.history.containsVersion(shown.version)
                    || shown.equals(key.getTimeline(log.site).currentWrite)
                : Arrays.equals(shown.record, epoch.findRecord(key, log.position)))
            || partition.logs.stream()
                .filter(holder -> shown.equals(key.getTimeline(holder.site).currentWrite))
                .anyMatch(
                    holder -> !holder.isHidden() && epoch.source.isAwaitingOffer(holder.site)));
  }

  private static KeyHistory.State findLastShownState(KeyHistory.Timeline timeline) {
    return timeline.states.reversed().stream()
        .filter(state -> !state.hidden)
        .findFirst()
        .orElseThrow();
  }
}
