package io.headwater.simulation.sites;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A source repeats a write only if its site ran {@code lost-writes apply} before it was the source
 * again. Without {@code --overwrite}, that never replaces a newer write or delete of a client, a
 * delete of an absent key included.
 */
final class SafeLostWriteRecovery {
  boolean applyRequested;
  boolean overwriteRequested;

  /** Gets the source of each repetition, and the names of the sites whose write it may repeat. */
  BiConsumer<Site, List<String>> repetitionListener = (_, _) -> {};

  private final CommitHistory history;

  SafeLostWriteRecovery(CommitHistory history) {
    this.history = history;
  }

  void recordRequest(Site site, boolean overwrite) {
    applyRequested = true;
    overwriteRequested |= overwrite;
    for (CommitHistory.Partition partition : history.partitions) {
      PartitionLog log = partition.logs.get(site.index);
      log.appliedPeriods.set(log.sourcePeriod);
    }
  }

  /**
   * Checks a {@code write} that no client submitted, before it is added to its key's states.
   *
   * @return whether it repeats an earlier write at an operator's request
   */
  boolean checkRepeatedWrite(SourceWrite write) {
    // A delete has no write identifier, so it may repeat any earlier one.
    List<SourceWrite> candidates =
        write.key.writes.stream()
            .filter(
                earlier ->
                    Arrays.equals(earlier.record, write.record)
                        && earlier.version.epoch() != write.version.epoch())
            .toList();
    if (!applyRequested || candidates.isEmpty()) {
      return false;
    }
    history.log.countEvent("lost writes repeated");
    write.repeated = true;
    repetitionListener.accept(
        write.site, candidates.stream().map(lost -> lost.site.name).distinct().toList());
    if (candidates.stream().noneMatch(this::wasRequested)) {
      history.log.reportViolation(
          SafeLostWriteRecovery.class,
          "the declined %s was repeated as %s".formatted(candidates.getLast(), write));
    }
    if (!overwriteRequested
        && !Arrays.equals(write.record, write.key.getRecord(write.site))
        && (followsSamePayloadWrite(write)
            || candidates.stream().allMatch(lost -> hasNewerChange(write.site, lost)))) {
      history.log.reportViolation(
          SafeLostWriteRecovery.class,
          "the change %s repeats %s over a client's newer %s"
              .formatted(
                  write,
                  candidates.getLast(),
                  Values.describeRecord(write.key.getRecord(write.site))));
    }
    return true;
  }

  private static boolean followsSamePayloadWrite(SourceWrite write) {
    return write.key.getTimeline(write.site).listSamePayloadWrites(write.version.epoch()).stream()
        .anyMatch(operation -> operation.succeeded && !operation.awaitingApply);
  }

  boolean wasRequested(SourceWrite lost) {
    EpochHistory epoch =
        history.partitions.get(lost.key.partition).epochs.get(lost.version.epoch());
    return epoch.source.appliedPeriods.get(epoch.sourcePeriod);
  }

  /** A change is newer if it has a higher version, or if {@code source} made it later. */
  private boolean hasNewerChange(Site source, SourceWrite lost) {
    KeyHistory.Timeline timeline = lost.key.getTimeline(source);
    SourceWrite current = timeline.states.getLast().write;
    return (current == null || !current.repeated)
        && (timeline.shownVersion.isAfter(lost.version)
            || (current != null
                && current.site.equals(source)
                && current.committedNanos > lost.committedNanos));
  }
}
