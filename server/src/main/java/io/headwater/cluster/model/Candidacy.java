package io.headwater.cluster.model;

import java.util.List;
import java.util.Objects;

/**
 * This site's attempt to become the source of an epoch. It is stored, so any node can finish it.
 *
 * @param baseEpoch the highest epoch, withdrawn ones aside, that the probe has found. A site that
 *     knows a higher one refuses the first promise.
 * @param drainId for {@link Kind#HANDOVER}, the drain that must still be in force at the source
 * @param expectedSites the other members that have answered the probe
 * @param forking whether a partition may have forked, which rules out a withdrawal
 */
public record Candidacy(
    EpochRecord record,
    Kind kind,
    long baseEpoch,
    long drainId,
    List<String> expectedSites,
    boolean forking) {
  /** How the candidate treats the previous source and the sites that do not answer. */
  public enum Kind {
    /** The source is drained, and promises first. */
    HANDOVER,
    /** There is no source, or it does not answer. */
    FAILOVER,
    /** Like {@link #FAILOVER}, but a source that still streams is replaced too. */
    REPLACEMENT,
    /**
     * Like {@link #REPLACEMENT}, but a site refuses it unless its {@link LeaseVote} has expired.
     */
    AUTOMATIC,

    /** The candidate holds a backup, and needs the answers of {@code expectedSites}. */
    RESTORE,
    /** Any source is replaced, and any site may be missing. */
    FORCED,
    /** Like {@link #FORCED}, and no other site's data is copied. */
    FORCED_WITHOUT_DONORS,
    /** The source raises its own epoch, and keeps accepting writes. */
    RAISE;

    public boolean isForced() {
      return this == FORCED || this == FORCED_WITHOUT_DONORS;
    }

    /** Returns whether a source that accepts writes, and its sinks, refuse the first promise. */
    public boolean yieldsToSource() {
      return this == FAILOVER || this == RESTORE;
    }
  }

  public Candidacy {
    record = Objects.requireNonNull(record, "record is required").withBaseEpoch(baseEpoch);
    Objects.requireNonNull(kind, "kind is required");
    expectedSites = List.copyOf(expectedSites);
  }

  public long getEpoch() {
    return record.epoch();
  }

  public Candidacy markForking() {
    return new Candidacy(record, kind, baseEpoch, drainId, expectedSites, /* forking= */ true);
  }
}
