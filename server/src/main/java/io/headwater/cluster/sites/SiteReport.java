package io.headwater.cluster.sites;

import io.headwater.cluster.model.EpochState;
import io.headwater.cluster.model.SiteEntry;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.VoterState;
import java.util.List;
import java.util.Objects;

/**
 * What {@code site} tells other sites about itself: a committed state of its metadata, and a sample
 * of its partitions.
 */
public record SiteReport(
    String site,
    long incarnation,
    int clusterVersion,
    EpochState epochs,
    SiteMembership membership,
    VoterState voterState,
    List<SiteEntry> sites,
    PartitionSummary partitions) {
  public SiteReport {
    Objects.requireNonNull(site, "site is required");
    Objects.requireNonNull(epochs, "epochs is required");
    Objects.requireNonNull(membership, "membership is required");
    Objects.requireNonNull(voterState, "voter_state is required");
    Objects.requireNonNull(partitions, "partitions is required");
    sites = List.copyOf(sites);
  }

  static SiteReport create(String site, SiteMetadata document, PartitionSummary partitions) {
    return new SiteReport(
        site,
        document.siteId(),
        document.clusterVersion(),
        document.epochs(),
        document.membership(),
        document.voterState(),
        document.sites(),
        partitions);
  }

  public long getPromise() {
    return epochs.promise();
  }

  /** Returns the epoch that a source must exceed to reset this site. */
  public long getHighestEpoch() {
    return Math.max(getPromise(), partitions.dataEpoch());
  }

  public boolean isVoter() {
    return voterState.voter();
  }

  /** Returns whether the site or one of its partitions awaits its admission. */
  public boolean hasLearner() {
    return !isVoter() || partitions.hasLearner();
  }
}
