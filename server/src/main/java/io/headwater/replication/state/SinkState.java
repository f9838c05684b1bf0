package io.headwater.replication.state;

import io.headwater.replication.protocol.CoveredSite;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The part of {@link ReplicationState} that a sink keeps. */
public final class SinkState {
  /** Every write acknowledged before this time is present. */
  public long completeThroughMillis;

  /** The source has reported that all its sinks have the changes through this sequence number. */
  public long confirmedSequence;

  /**
   * The sites that {@link #confirmedSequence} and {@link ReplicationState#agreementMillis}
   * describe.
   */
  public List<CoveredSite> coveredSites = List.of();

  /**
   * While the partition has a gap, it may hold this many changes from histories that it has left,
   * which its sequence number does not count.
   */
  public long divergentChangeCount;

  /** The identifiers of the last stream that it started and of the last reset. */
  public long runId;

  public long resetId;

  /** The first of the consecutive accepted epochs that name the current source. */
  public long firstSourceEpoch;

  /** The slot groups that a candidate has copied and verified, and publishes with its fork. */
  public final NavigableMap<Integer, HeldGroup> heldGroups = new TreeMap<>();

  /** Returns whether {@link #coveredSites} includes every remote site of {@code directive}. */
  public boolean coversAllSites(SiteDirective directive) {
    if (coveredSites.isEmpty()) {
      // Releases before 0.3.0 stored no names. Only an added site can be newer than their last
      // mark.
      return List.<String>of().stream().allMatch(site -> directive.findRemoteSite(site) == null);
    }
    return directive.remoteSites().stream()
        .allMatch(
            site -> coveredSites.stream().anyMatch(covered -> covered.name().equals(site.name())));
  }

  /**
   * Returns whether a new source may inherit the progress of {@code siteName}. Any site without
   * progress lowers {@link #confirmedSequence}, which then cannot reveal another site's loss of
   * data.
   */
  public boolean isProgressKnown(String siteName) {
    return coveredSites.contains(new CoveredSite(siteName, /* progressKnown= */ true))
        && coveredSites.stream().allMatch(CoveredSite::progressKnown);
  }
}
