package io.headwater.replication.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the site's metadata group has decided about replication. Partition leaders converge on it.
 * Each partition also keeps its own promise, and ignores a directive with a lower one.
 *
 * @param revision rises with each decision, so a lower one is stale
 * @param clusterVersion the site's {@code cluster_version}, which all sites support
 * @param epoch the highest epoch that the site has promised, or {@code Epochs.NONE}
 * @param sourceSite the candidate or source of {@code epoch}
 * @param sourceSinceEpoch if this site is the source, the epoch in which it became that; otherwise
 *     {@code Epochs.NONE}. A partition that is the source in that epoch or a later one raises its
 *     epoch to {@code epoch}, and keeps accepting writes.
 * @param draining whether the source refuses writes to prepare a switchover
 * @param requiresLease whether a source admits writes only with a {@link WriteLease}
 * @param member like that of {@link RemoteSite}, for this site
 * @param remoteSites all other sites of the deployment
 * @param knownEpochs in ascending order, the epochs through {@code epoch} that a site may have
 *     forked
 */
public record SiteDirective(
    long revision,
    int clusterVersion,
    long epoch,
    String sourceSite,
    long sourceSinceEpoch,
    boolean draining,
    boolean requiresLease,
    boolean member,
    List<RemoteSite> remoteSites,
    List<KnownEpoch> knownEpochs) {
  /**
   * Another site.
   *
   * @param paused whether the source sends it nothing
   * @param resetId 0, or a new value to permit one overwrite of that site's data, whatever its
   *     history
   * @param member false until a majority has stored its addition; a promotion may overlook it
   * @param joining whether it must serve no reads, because it is no confirmed member
   */
  public record RemoteSite(
      String name, boolean paused, long resetId, boolean member, boolean joining) {}

  /**
   * An epoch and its candidate or source.
   *
   * @param startMillis on the clock of {@code sourceSite}, a time before the epoch's first write; 0
   *     if unknown
   * @param forced false if the source or every other sink is known to take part in its promotion
   * @param orphaned whether {@code sourceSite} has lost the disks on which it may have forked it
   */
  public record KnownEpoch(
      long epoch, String sourceSite, long startMillis, boolean forced, boolean orphaned) {}

  /** Returns the site called {@code name}, or null if the deployment has none. */
  public @Nullable RemoteSite findRemoteSite(String name) {
    for (RemoteSite site : remoteSites) {
      if (site.name().equals(name)) {
        return site;
      }
    }
    return null;
  }

  /** Returns whether {@code name} is another site and a member of the deployment. */
  public boolean isMember(String name) {
    RemoteSite site = findRemoteSite(name);
    return site != null && site.member();
  }
}
