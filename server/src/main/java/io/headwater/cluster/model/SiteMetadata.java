package io.headwater.cluster.model;

import io.headwater.config.NodeConfig;
import io.headwater.record.Epochs;
import io.headwater.replication.protocol.EpochClaim;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.state.SiteDirective.RemoteSite;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The document that the metadata group replicates.
 *
 * @param revision 0 for the document computed from the configuration; one higher with each change
 * @param siteId random; tells this site from one that was created again under the same name
 * @param ownClaim the claim of this site's last promotion or handover, also after a demotion; null
 *     if its last epoch as the source was the first one or was handed over to it
 * @param relayedHandover the claim to {@code epoch} if that is a handover between two other sites
 *     whose target has not confirmed it
 * @param sites the other sites, removed ones included
 * @param remoteSites the operator's settings for each of {@code sites}
 * @param drain the switchover that currently makes the source refuse writes
 * @param promotion the last promotion of this site, without its detail per partition
 */
public record SiteMetadata(
    long revision,
    long siteId,
    SiteLayout layout,
    long epoch,
    String sourceSite,
    @Nullable EpochClaim ownClaim,
    @Nullable EpochClaim relayedHandover,
    List<SiteEntry> sites,
    List<RemoteSite> remoteSites,
    @Nullable Drain drain,
    @Nullable PromotionReport promotion) {

  /** A switchover's pause of writes, which ends by itself after {@code timeoutMillis}. */
  public record Drain(long drainId, String target, int coordinatorNodeId, long timeoutMillis) {}

  /** With {@code node.id} set, the result lists only that node and is never committed. */
  public static SiteMetadata createInitial(NodeConfig config, long siteId) {
    List<Member> members = new ArrayList<>();
    for (NodeConfig.ClusterNode node : config.cluster().nodes()) {
      members.add(
          new Member(
              members.size(),
              node.name(),
              node.zone(),
              node.addresses(),
              Member.State.ACTIVE,
              Member.NO_NODE));
    }
    int partitionCount = config.cluster().partitionCount();
    SiteLayout layout;
    if (config.node().id().isEmpty()) {
      layout =
          SiteLayout.createInitial(
              List.copyOf(members),
              Placement.computeInitial(
                  members.stream().map(Member::zone).toList(),
                  partitionCount,
                  config.cluster().replicationFactor()));
    } else {
      NodeConfig.ClusterNode node = config.getLocalNode();
      layout =
          SiteLayout.createInitial(
              List.of(
                  new Member(
                      config.getNodeId(),
                      node.name(),
                      node.zone(),
                      node.addresses(),
                      Member.State.JOINING,
                      Member.NO_NODE)),
              new Placement(
                  Collections.nCopies(partitionCount, List.of(config.getNodeId())), List.of()));
    }
    var document =
        new SiteMetadata(
            0,
            siteId,
            layout,
            Epochs.NONE,
            config.replication().initialSource(),
            null,
            null,
            List.of(),
            List.of(),
            null,
            null);
    for (NodeConfig.RemoteSite site : config.replication().sites()) {
      document =
          document.putSite(
              new SiteEntry(site.name(), 0, false, site.linkAddresses(), List.of(), false));
    }
    return document;
  }

  public List<Member> members() {
    return layout.members();
  }

  public Placement placement() {
    return layout.placement();
  }

  /** Omits removed sites, except the source: it may have been promoted during its removal. */
  public SiteDirective toDirective() {
    return new SiteDirective(
        revision,
        epoch,
        sourceSite,
        Epochs.NONE,
        drain != null,
        remoteSites.stream()
            .filter(
                site ->
                    site.name().equals(sourceSite)
                        || !Objects.requireNonNull(findSite(site.name())).removed())
            .toList(),
        List.of());
  }

  public List<Integer> getNodeIds() {
    return members().stream().map(Member::nodeId).toList();
  }

  public @Nullable SiteEntry findSite(String name) {
    return sites.stream().filter(site -> site.name().equals(name)).findFirst().orElse(null);
  }

  /** Throws {@link OperationException} unless {@code siteName} is the source. */
  public void requireSource(String siteName) {
    if (!sourceSite.equals(siteName)) {
      throw new OperationException(
          OperationException.Kind.REFUSED,
          "%s is a sink; run this command against the source, %s".formatted(siteName, sourceSite));
    }
  }

  public boolean hasDrain(long drainId) {
    return drain != null && drain.drainId() == drainId;
  }

  public SiteMetadata withRevision(long value) {
    return new SiteMetadata(
        value,
        siteId,
        layout,
        epoch,
        sourceSite,
        ownClaim,
        relayedHandover,
        sites,
        remoteSites,
        drain,
        promotion);
  }

  public SiteMetadata withLayout(SiteLayout value) {
    return new SiteMetadata(
        revision,
        siteId,
        value,
        epoch,
        sourceSite,
        ownClaim,
        relayedHandover,
        sites,
        remoteSites,
        drain,
        promotion);
  }

  /**
   * Returns this document unless {@code newEpoch} is higher. A new epoch ends any drain, and a new
   * source withdraws all pauses and resets. An epoch of this site outdates the report of its last
   * promotion.
   */
  public SiteMetadata raiseEpoch(long newEpoch, String newSource) {
    if (newEpoch <= epoch) {
      return this;
    }
    List<RemoteSite> settings =
        newSource.equals(sourceSite)
            ? remoteSites
            : remoteSites.stream()
                .map(site -> new RemoteSite(site.name(), false, 0, true))
                .toList();
    boolean local = findSite(newSource) == null;
    EpochClaim claim = ownClaim;
    if (local) {
      claim =
          Epochs.hasSameIdentifier(newEpoch, epoch) && newSource.equals(sourceSite)
              ? getClaim().raiseEpoch(newEpoch)
              : null;
    }
    PromotionReport report = local ? null : promotion;
    return new SiteMetadata(
        revision, siteId, layout, newEpoch, newSource, claim, null, sites, settings, null, report);
  }

  /** Makes this site the source by {@code claim}, unless the document has a higher epoch. */
  public SiteMetadata claimEpoch(EpochClaim claim) {
    return claim.epoch() <= epoch
        ? this
        : raiseEpoch(claim.epoch(), claim.sourceSite()).withOwnClaim(claim);
  }

  /** Like {@link #claimEpoch}; changes of sinks at the empty site then supersede earlier ones. */
  public SiteMetadata claimRestoredEpoch(EpochClaim claim) {
    SiteMetadata result = claimEpoch(claim);
    if (claim.epoch() > epoch) {
      for (SiteEntry site : sites) {
        result = result.putSite(site.assignEpoch(claim.epoch()));
      }
    }
    return result;
  }

  /** Enters the higher epoch of {@code claim}. Only its target makes a handover followed. */
  public SiteMetadata acceptClaim(EpochClaim claim) {
    boolean relayed = claim.isHandover() && findSite(claim.sourceSite()) != null;
    return raiseEpoch(claim.epoch(), claim.sourceSite())
        .withRelayedHandover(relayed ? claim : null);
  }

  /** Records that the current epoch is followed. */
  public SiteMetadata confirmClaim() {
    return relayedHandover != null
        ? withRelayedHandover(null)
        : withOwnClaim(EpochClaim.createFollowed(epoch, sourceSite));
  }

  private SiteMetadata withRelayedHandover(@Nullable EpochClaim value) {
    return new SiteMetadata(
        revision,
        siteId,
        layout,
        epoch,
        sourceSite,
        ownClaim,
        value,
        sites,
        remoteSites,
        drain,
        promotion);
  }

  private SiteMetadata withOwnClaim(EpochClaim value) {
    return new SiteMetadata(
        revision,
        siteId,
        layout,
        epoch,
        sourceSite,
        value,
        relayedHandover,
        sites,
        remoteSites,
        drain,
        promotion);
  }

  /** Returns the claim to {@link #epoch}. */
  public EpochClaim getClaim() {
    return Objects.requireNonNullElse(
        findStoredClaim(), EpochClaim.createFollowed(epoch, sourceSite));
  }

  private @Nullable EpochClaim findStoredClaim() {
    return ownClaim != null && ownClaim.epoch() == epoch ? ownClaim : relayedHandover;
  }

  /** Adds or replaces {@code entry}. A removal ends the site's pause, reset and switchover. */
  public SiteMetadata putSite(SiteEntry entry) {
    List<SiteEntry> entries = new ArrayList<>(sites);
    List<RemoteSite> settings = new ArrayList<>(remoteSites);
    var defaults = new RemoteSite(entry.name(), false, 0, true);
    int index = sites.stream().map(SiteEntry::name).toList().indexOf(entry.name());
    if (index < 0) {
      entries.add(entry);
      settings.add(defaults);
    } else {
      entries.set(index, entry);
      settings.set(index, entry.removed() ? defaults : settings.get(index));
    }
    boolean endsDrain = entry.removed() && drain != null && drain.target().equals(entry.name());
    return new SiteMetadata(
        revision,
        siteId,
        layout,
        epoch,
        sourceSite,
        ownClaim,
        relayedHandover,
        List.copyOf(entries),
        List.copyOf(settings),
        endsDrain ? null : drain,
        promotion);
  }

  public SiteMetadata withRemoteSites(List<RemoteSite> value) {
    return new SiteMetadata(
        revision,
        siteId,
        layout,
        epoch,
        sourceSite,
        ownClaim,
        relayedHandover,
        sites,
        value,
        drain,
        promotion);
  }

  public SiteMetadata withDrain(@Nullable Drain value) {
    return new SiteMetadata(
        revision,
        siteId,
        layout,
        epoch,
        sourceSite,
        ownClaim,
        relayedHandover,
        sites,
        remoteSites,
        value,
        promotion);
  }

  public SiteMetadata endDrain(long drainId) {
    return hasDrain(drainId) ? withDrain(null) : this;
  }

  public SiteMetadata withPromotion(PromotionReport value) {
    return new SiteMetadata(
        revision,
        siteId,
        layout,
        epoch,
        sourceSite,
        ownClaim,
        relayedHandover,
        sites,
        remoteSites,
        drain,
        value);
  }
}
