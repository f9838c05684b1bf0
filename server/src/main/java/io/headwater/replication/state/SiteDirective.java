package io.headwater.replication.state;

import io.headwater.replication.protocol.EpochClaim;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the site's metadata group has decided about replication. Partition leaders converge on it.
 * Each partition also keeps its own epoch, and ignores a directive with a lower one.
 *
 * @param revision rises with each decision, so a lower one is stale
 * @param epoch the highest epoch that the site knows, or {@code Epochs.NONE}
 * @param sourceSite the source of {@code epoch}; this site promotes its partitions if it is named
 * @param ownClaim null unless this site started {@code epoch} without the previous source, or knows
 *     it as a handover to another site
 * @param draining whether the source refuses writes to prepare a switchover
 * @param remoteSites all other sites of the deployment
 * @param changedSites the sites that an operator has added or removed
 */
public record SiteDirective(
    long revision,
    long epoch,
    String sourceSite,
    @Nullable EpochClaim ownClaim,
    boolean draining,
    List<RemoteSite> remoteSites,
    List<String> changedSites) {
  /**
   * Another site.
   *
   * @param paused whether the source sends it nothing
   * @param resetId a higher value permits one overwrite of that site's data, whatever its history
   */
  public record RemoteSite(String name, boolean paused, long resetId) {}

  /** Returns the claim to {@link #epoch}. */
  public EpochClaim getClaim() {
    return ownClaim != null ? ownClaim : EpochClaim.createFollowed(epoch, sourceSite);
  }

  /** Returns the site called {@code name}, or null if the deployment has none. */
  public @Nullable RemoteSite findRemoteSite(String name) {
    for (RemoteSite site : remoteSites) {
      if (site.name().equals(name)) {
        return site;
      }
    }
    return null;
  }
}
