package io.headwater.cluster.model;

import io.headwater.config.NodeConfig;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.replication.state.SiteDirective;
import io.headwater.transport.ClusterVersionRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The document that the metadata group replicates.
 *
 * @param revision 0 for the document computed from the configuration; one higher with each change
 * @param siteId random; tells this site from one that was created again under the same name
 * @param clusterVersion the version of the formats that all nodes of the site use
 * @param sites the addresses of the other sites, removed ones included
 * @param sinks at the source, the settings that differ from the defaults
 * @param drain the switchover that currently makes the source refuse writes
 * @param waitCause why this site's candidacy waits or has ended, or why it has no source
 * @param promotion the last promotion of this site, without its detail per partition
 */
public record SiteMetadata(
    long revision,
    long siteId,
    int clusterVersion,
    SiteLayout layout,
    EpochState epochs,
    SiteMembership membership,
    VoterState voterState,
    List<SiteEntry> sites,
    List<SinkSettings> sinks,
    @Nullable Drain drain,
    @Nullable WaitCause waitCause,
    @Nullable PromotionReport promotion) {
  /** The cluster version of an empty site, which may join a deployment with older builds. */
  public static final int CLUSTER_VERSION = ClusterVersionRange.SUPPORTED.lowest();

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
    List<SiteEntry> sites =
        config.replication().sites().stream()
            .map(site -> new SiteEntry(site.name(), 0, site.linkAddresses(), List.of(), false))
            .toList();
    return new SiteMetadata(
        0,
        siteId,
        CLUSTER_VERSION,
        layout,
        EpochState.createEmpty(config.replication().initialSource()),
        new SiteMembership(
            Version.ZERO,
            Version.ZERO,
            Stream.concat(Stream.of(config.cluster().site()), sites.stream().map(SiteEntry::name))
                .map(name -> SiteMember.createNew(name, SiteMember.State.MEMBER))
                .toList(),
            FailoverState.INITIAL),
        VoterState.create(/* voter= */ false),
        sites,
        List.of(),
        null,
        null,
        null);
  }

  public List<Member> members() {
    return layout.members();
  }

  public Placement placement() {
    return layout.placement();
  }

  /** Returns the site's promise. */
  public long epoch() {
    return epochs.promise();
  }

  public String sourceSite() {
    return epochs.sourceSite();
  }

  public SiteDirective toDirective() {
    return new SiteDirective(
        revision,
        clusterVersion,
        epoch(),
        sourceSite(),
        epochs.sourceSinceEpoch(),
        drain != null,
        membership.failover().requiresLease(),
        membership.sites().stream()
            .anyMatch(
                site -> findSite(site.name()) == null && membership.isCommittedMember(site.name())),
        listRemoteSites().stream()
            .map(this::getSinkSettings)
            .map(
                site ->
                    new SiteDirective.RemoteSite(
                        site.name(),
                        site.paused(),
                        site.getResetId(epoch()),
                        membership.isCommittedMember(site.name()),
                        /* joining= */ !membership.isConfirmedMember(site.name())))
            .toList(),
        epochs.listDirectiveEpochs());
  }

  /** Omits removed sites, except the source: it may have been promoted during its removal. */
  public List<String> listRemoteSites() {
    return sites.stream()
        .map(SiteEntry::name)
        .filter(
            name ->
                name.equals(sourceSite()) || !membership.hasState(name, SiteMember.State.REMOVED))
        .toList();
  }

  public List<Integer> getNodeIds() {
    return members().stream().map(Member::nodeId).toList();
  }

  public @Nullable SiteEntry findSite(String name) {
    return sites.stream().filter(site -> site.name().equals(name)).findFirst().orElse(null);
  }

  public SinkSettings getSinkSettings(String name) {
    return sinks.stream()
        .filter(sink -> sink.name().equals(name))
        .findFirst()
        .orElseGet(() -> SinkSettings.createDefault(name));
  }

  /** Throws {@link OperationException} unless the promise names {@code siteName}. */
  public void requireSource(String siteName) {
    if (!sourceSite().equals(siteName)) {
      throw new OperationException(
          OperationException.Kind.REFUSED,
          "%s is a sink; run this command against the source, %s"
              .formatted(siteName, sourceSite()));
    }
  }

  /** Returns why this site is neither a working source nor a voter that has one, or null. */
  public @Nullable WaitCause findWaitCause() {
    if (needsPromotion()) {
      return waitCause;
    }
    if (epochs.isSource() || epoch() == Epochs.NONE) {
      return null;
    }
    if (epochs.candidacy() != null) {
      return waitCause != null ? waitCause : new WaitCause("a promotion is in progress", null);
    }
    LeaseVote vote = voterState.leaseVote();
    if (vote != null && vote.failoverRefusal() != null && isFailoverDue()) {
      return new WaitCause(
          "the source %s is silent, but this site does not take over, because %s"
              .formatted(sourceSite(), vote.failoverRefusal()),
          null);
    }
    if (epochs.isWithdrawn(epoch()) || findSite(sourceSite()) == null) {
      return new WaitCause(
          "there is no source, because the promotion of %s has not finished%s. Unless the previous source resumes by itself, run `promote`"
              .formatted(sourceSite(), waitCause == null ? "" : ": " + waitCause.cause()),
          WaitCause.Command.PROMOTE);
    }
    return voterState.waitCause();
  }

  /** Returns whether this site, which is no candidate, knows that its source has lost its disks. */
  public boolean needsPromotion() {
    return epochs.candidacy() == null
        && waitCause != null
        && waitCause.requiredCommand() == WaitCause.Command.PROMOTE;
  }

  /** Returns whether this site agrees that the source of its promise is replaced automatically. */
  public boolean isFailoverDue() {
    LeaseVote vote = voterState.leaseVote();
    return membership.failover().mode() == FailoverState.Mode.AUTOMATIC
        && vote != null
        && vote.state() == LeaseVote.State.EXPIRED
        && vote.epoch() == epoch();
  }

  public SiteMetadata withLeaseVote(LeaseVote value) {
    return withVoterState(voterState.withLeaseVote(value));
  }

  public boolean hasDrain(long drainId) {
    return drain != null && drain.drainId() == drainId;
  }

  public SiteMetadata endDrain(long drainId) {
    return hasDrain(drainId) ? withDrain(null) : this;
  }

  /**
   * Promises the epoch of {@code record}, unless the site has promised at least that. A promise
   * ends any drain, and a new source withdraws all pauses and resets. The report of the site's last
   * promotion stays only if it is final, and if another site is the candidate.
   */
  public SiteMetadata promiseEpoch(EpochRecord record) {
    if (record.epoch() <= epoch()) {
      return this;
    }
    SiteMetadata result =
        withEpochs(epochs.promiseEpoch(record)).withDrain(null).withWaitCause(null);
    if (!record.sourceSite().equals(sourceSite())) {
      result = result.withSinks(List.of()).withVoterState(voterState.changeSource());
    }
    boolean keepsReport =
        promotion != null && promotion.isFinal() && findSite(record.sourceSite()) != null;
    return keepsReport ? result : result.withPromotion(null);
  }

  /** Makes this empty site the source of a new deployment, whose first epoch is {@code record}. */
  public SiteMetadata createDeployment(EpochRecord record) {
    SiteMetadata created =
        promiseEpoch(record).replaceEpochs(epochs.promiseEpoch(record)).beginFork().becomeSource();
    return created
        .withEpochs(created.epochs.withRootEpoch(record.epoch()))
        .withMembership(created.membership.markCommitted());
  }

  /** Moves this source to the higher epoch of {@code record}, without stopping its writes. */
  public SiteMetadata raiseEpoch(EpochRecord record) {
    return replaceEpochs(epochs.raiseEpoch(record))
        .withMembership(membership.enterEpoch(record.epoch()))
        .withDrain(null);
  }

  /** Starts the revisions of the promise, which this site is about to fork. */
  public SiteMetadata beginFork() {
    return withMembership(membership.enterEpoch(epoch()))
        .withSites(sites.stream().map(site -> site.assignEpoch(epoch())).toList());
  }

  /** Records that all partitions have forked the promise. */
  public SiteMetadata becomeSource() {
    return withEpochs(epochs.becomeSource(epoch()))
        .withVoterState(voterState.markVoter())
        .withWaitCause(null);
  }

  /** Ends the candidacy for {@code epoch}, if this site still has it, because of {@code cause}. */
  public SiteMetadata endCandidacy(long epoch, String cause) {
    return epochs.hasCandidacy(epoch)
        ? withEpochs(epochs.endCandidacy()).withWaitCause(new WaitCause(cause, null))
        : this;
  }

  /** Adds or replaces {@code entry}. */
  public SiteMetadata putSite(SiteEntry entry) {
    List<SiteEntry> entries = new ArrayList<>(sites);
    int index = sites.stream().map(SiteEntry::name).toList().indexOf(entry.name());
    if (index < 0) {
      entries.add(entry);
    } else {
      entries.set(index, entry);
    }
    return withSites(List.copyOf(entries));
  }

  public SiteMetadata updateSinkSettings(String name, UnaryOperator<SinkSettings> change) {
    SinkSettings next = change.apply(getSinkSettings(name));
    return withSinks(
        sites.stream()
            .map(site -> site.name().equals(name) ? next : getSinkSettings(site.name()))
            .filter(sink -> !sink.equals(SinkSettings.createDefault(sink.name())))
            .toList());
  }

  public SiteMetadata withRevision(long value) {
    return new SiteMetadata(
        value,
        siteId,
        clusterVersion,
        layout,
        epochs,
        membership,
        voterState,
        sites,
        sinks,
        drain,
        waitCause,
        promotion);
  }

  public SiteMetadata raiseClusterVersion(int value) {
    return new SiteMetadata(
        revision,
        siteId,
        Math.max(clusterVersion, value),
        layout,
        epochs,
        membership,
        voterState,
        sites,
        sinks,
        drain,
        waitCause,
        promotion);
  }

  public SiteMetadata withLayout(SiteLayout value) {
    return new SiteMetadata(
        revision,
        siteId,
        clusterVersion,
        value,
        epochs,
        membership,
        voterState,
        sites,
        sinks,
        drain,
        waitCause,
        promotion);
  }

  /** An epoch of this site that is new to it, and not its candidacy, is one of its former disks. */
  public SiteMetadata withEpochs(EpochState value) {
    return replaceEpochs(
        value.markOrphaned(
            record ->
                findSite(record.sourceSite()) == null
                    && epochs.findRecord(record.epoch()) == null
                    && !epochs.hasCandidacy(record.epoch())));
  }

  private SiteMetadata replaceEpochs(EpochState value) {
    return new SiteMetadata(
        revision,
        siteId,
        clusterVersion,
        layout,
        value,
        membership,
        voterState,
        sites,
        sinks,
        drain,
        waitCause,
        promotion);
  }

  public SiteMetadata withMembership(SiteMembership value) {
    return new SiteMetadata(
        revision,
        siteId,
        clusterVersion,
        layout,
        epochs,
        value,
        voterState,
        sites,
        sinks,
        drain,
        waitCause,
        promotion);
  }

  public SiteMetadata withVoterState(VoterState value) {
    return new SiteMetadata(
        revision,
        siteId,
        clusterVersion,
        layout,
        epochs,
        membership,
        value,
        sites,
        sinks,
        drain,
        waitCause,
        promotion);
  }

  private SiteMetadata withSites(List<SiteEntry> value) {
    return new SiteMetadata(
        revision,
        siteId,
        clusterVersion,
        layout,
        epochs,
        membership,
        voterState,
        value,
        sinks,
        drain,
        waitCause,
        promotion);
  }

  private SiteMetadata withSinks(List<SinkSettings> value) {
    return new SiteMetadata(
        revision,
        siteId,
        clusterVersion,
        layout,
        epochs,
        membership,
        voterState,
        sites,
        value,
        drain,
        waitCause,
        promotion);
  }

  public SiteMetadata withDrain(@Nullable Drain value) {
    return new SiteMetadata(
        revision,
        siteId,
        clusterVersion,
        layout,
        epochs,
        membership,
        voterState,
        sites,
        sinks,
        value,
        waitCause,
        promotion);
  }

  public SiteMetadata withWaitCause(@Nullable WaitCause value) {
    return new SiteMetadata(
        revision,
        siteId,
        clusterVersion,
        layout,
        epochs,
        membership,
        voterState,
        sites,
        sinks,
        drain,
        value,
        promotion);
  }

  public SiteMetadata withPromotion(@Nullable PromotionReport value) {
    return new SiteMetadata(
        revision,
        siteId,
        clusterVersion,
        layout,
        epochs,
        membership,
        voterState,
        sites,
        sinks,
        drain,
        waitCause,
        value);
  }
}
