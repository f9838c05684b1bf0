package io.headwater.simulation.sites;

import io.headwater.record.Epochs;

/**
 * Promise 4. An epoch starts with every write of a lower epoch that any sink has served, unless
 * {@link Overrides} explains its loss. A removed site counts again for the writes that follow its
 * {@code sink add}.
 */
final class PromotionKeepsShownWrites {
  private PromotionKeepsShownWrites() {}

  static void checkFork(CommitHistory history, PartitionHistory partition, EpochHistory promoted) {
    promoted.separateSource = isSeparateSource(partition, promoted);
    history.log.countEvent(
        history.quorumOverridden ? "forks checked after an override" : "unforced forks checked");
    for (PartitionLog sink : partition.logs) {
      for (KeyHistory key : partition.keys) {
        SourceWrite shown = key.getTimeline(sink.site).shownWrite;
        SourceWrite inherited = promoted.findInheritedWrite(key);
        if (shown.version.epoch() < promoted.epoch
            && !inherited.reflectsWrite(shown)
            && !precedesAddition(shown, sink.site)
            && !history.overrides.explainsLoss(
                sink.site,
                key,
                partition.epochs.get(shown.version.epoch()),
                shown.committedNanos,
                promoted)) {
          history.log.reportViolation(
              PromotionKeepsShownWrites.class,
              "%s starts epoch=%s with %s, although %s has served %s"
                  .formatted(
                      promoted.source,
                      Epochs.formatEpoch(promoted.epoch),
                      inherited,
                      sink.site,
                      shown));
        }
      }
    }
  }

  /**
   * A removed site is not told so. If it knows of two members, it is promoted alone. That ends once
   * it has stored its new membership, or has received a write that follows its {@code sink add}.
   */
  static boolean isSeparateSource(PartitionHistory partition, EpochHistory promoted) {
    Site site = promoted.source.site;
    return site.removalRequested
        && !site.hasStoredAddition()
        && !Epochs.hasMajorityLevel(promoted.findTakeover().epoch)
        && partition.keys.stream()
            .map(promoted.findTakeover()::findInheritedWrite)
            .allMatch(write -> write.parent == null || precedesAddition(write, site));
  }

  private static boolean precedesAddition(SourceWrite write, Site sink) {
    return sink.removalRequested
        && (write.site != sink.addingSource || write.committedNanos < sink.additionNanos);
  }
}
