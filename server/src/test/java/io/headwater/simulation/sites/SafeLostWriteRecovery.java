package io.headwater.simulation.sites;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A source repeats a write only if a site that has lost it ran {@code lost-writes apply} before it
 * was the source again. Without {@code --overwrite}, that never replaces a client's write or delete
 * that the lost write does not reflect, a delete of an absent key included.
 */
final class SafeLostWriteRecovery {
  /** {@code log} has lost {@code write} in its {@link PartitionLog#sourcePeriod}. */
  private record LostWrite(PartitionLog log, SourceWrite write, int sourcePeriod) {}

  boolean overwriteRequested;

  /** Gets the source of each repetition, and the names of the sites whose write it may repeat. */
  BiConsumer<Site, List<String>> repetitionListener = (_, _) -> {};

  private final CommitHistory history;
  private final List<LostWrite> lostWrites = new ArrayList<>();

  SafeLostWriteRecovery(CommitHistory history) {
    this.history = history;
  }

  void recordLostWrite(PartitionLog log, SourceWrite write) {
    lostWrites.add(new LostWrite(log, write, log.sourcePeriod));
  }

  void recordRequest(Site site, boolean overwrite) {
    overwriteRequested |= overwrite;
    for (PartitionHistory partition : history.partitions) {
      PartitionLog log = partition.logs.get(site.index);
      log.appliedPeriods.set(log.sourcePeriod);
    }
  }

  /**
   * Checks a {@code write} that no client has submitted.
   *
   * @return whether it repeats a lost write
   */
  boolean checkRepeatedWrite(SourceWrite write) {
    // A delete has no write identifier, so it may repeat any lost one.
    List<LostWrite> candidates =
        lostWrites.stream()
            .filter(lost -> lost.write.key.equals(write.key))
            .filter(lost -> Arrays.equals(lost.write.record, write.record))
            .toList();
    if (candidates.isEmpty()) {
      return false;
    }
    history.log.countEvent("lost writes repeated");
    write.repeatedWrites = candidates.stream().map(LostWrite::write).toList();
    repetitionListener.accept(
        write.site, candidates.stream().map(lost -> lost.log.site.name).distinct().toList());
    if (candidates.stream().noneMatch(lost -> lost.log.appliedPeriods.get(lost.sourcePeriod))) {
      reportViolation(
          "the declined %s was repeated as %s".formatted(write.repeatedWrites.getLast(), write));
    }
    if (!overwriteRequested
        && !Arrays.equals(write.record, write.parent.record)
        && (followsSamePayloadWrite(write)
            || write.repeatedWrites.stream().noneMatch(lost -> isBasedOn(lost, write.parent)))) {
      reportViolation(
          "the change %s repeats %s over the newer %s"
              .formatted(write, write.repeatedWrites.getLast(), write.parent));
    }
    return true;
  }

  /** Returns whether {@code lost} reflects {@code current}, or the write that this repeats. */
  private static boolean isBasedOn(SourceWrite lost, SourceWrite current) {
    return lost.reflectsWrite(current)
        || current.repeatedWrites.stream().anyMatch(original -> isBasedOn(lost, original));
  }

  private static boolean followsSamePayloadWrite(SourceWrite write) {
    return write.key.getTimeline(write.site).samePayloadWrites.stream()
        .filter(operation -> operation.executedEpoch == write.version.epoch())
        .anyMatch(operation -> operation.succeeded && !operation.awaitingApply);
  }

  private void reportViolation(String description) {
    history.log.reportViolation(SafeLostWriteRecovery.class, description);
  }
}
