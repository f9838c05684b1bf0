package io.headwater.cluster.model;

import io.headwater.record.Epochs;
import io.headwater.replication.state.SiteDirective;
import java.util.Objects;

/**
 * What a site knows about one epoch. A flag that is set at any site spreads to all.
 *
 * @param sourceSite the candidate that has chosen {@code epoch}
 * @param baseEpoch see {@link Candidacy#baseEpoch}; {@link Epochs#NONE} if unknown
 * @param startMillis on the clock of {@code sourceSite}, a time before the epoch's first write; 0
 *     if unknown
 * @param forced whether its history may lack changes that a sink has served
 * @param legacy whether a release without epoch levels has chosen it
 * @param withdrawn whether its candidate will never fork it
 * @param orphaned at its candidate, whether the disks on which it may have been forked are lost.
 *     Only this flag does not spread.
 */
public record EpochRecord(
    long epoch,
    String sourceSite,
    long baseEpoch,
    long startMillis,
    boolean forced,
    boolean legacy,
    boolean withdrawn,
    boolean orphaned) {
  public EpochRecord {
    Objects.requireNonNull(sourceSite, "source_site is required");
  }

  public static EpochRecord create(
      long epoch, String sourceSite, long startMillis, boolean forced) {
    return new EpochRecord(
        epoch,
        sourceSite,
        Epochs.NONE,
        startMillis,
        forced,
        /* legacy= */ false,
        /* withdrawn= */ false,
        /* orphaned= */ false);
  }

  /** Until the epoch's own record arrives, its start is unknown, and so is whether it is forced. */
  public SiteDirective.KnownEpoch toKnownEpoch() {
    boolean unproven = !legacy && (startMillis == 0 || !Epochs.hasMajorityLevel(epoch));
    return new SiteDirective.KnownEpoch(
        epoch, sourceSite, startMillis, forced || unproven, orphaned);
  }

  /** Returns whether this epoch was chosen without regard to the lower epoch of {@code other}. */
  boolean skipsEpoch(EpochRecord other) {
    return !legacy && baseEpoch < other.epoch && other.epoch < epoch;
  }

  EpochRecord withBaseEpoch(long value) {
    return new EpochRecord(
        epoch, sourceSite, value, startMillis, forced, legacy, withdrawn, orphaned);
  }

  EpochRecord mergeWith(EpochRecord other) {
    return new EpochRecord(
        epoch,
        sourceSite,
        Math.max(baseEpoch, other.baseEpoch),
        Math.max(startMillis, other.startMillis),
        forced || other.forced,
        legacy || other.legacy,
        withdrawn || other.withdrawn,
        orphaned);
  }

  EpochRecord markForced() {
    return new EpochRecord(
        epoch, sourceSite, baseEpoch, startMillis, /* forced= */ true, legacy, withdrawn, orphaned);
  }

  EpochRecord markWithdrawn() {
    return new EpochRecord(
        epoch, sourceSite, baseEpoch, startMillis, forced, legacy, /* withdrawn= */ true, orphaned);
  }

  EpochRecord markOrphaned() {
    return new EpochRecord(
        epoch, sourceSite, baseEpoch, startMillis, forced, legacy, withdrawn, /* orphaned= */ true);
  }
}
