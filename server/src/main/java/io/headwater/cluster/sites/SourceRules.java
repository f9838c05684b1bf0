package io.headwater.cluster.sites;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.EpochState;
import io.headwater.cluster.model.SinkSettings;
import io.headwater.cluster.model.SinkSettings.EpochOverride;
import io.headwater.cluster.model.SiteEntry;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMember.State;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.WaitCause;
import io.headwater.record.Epochs;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How the source's metadata changes with the recent {@code reports} of the other sites. */
record SourceRules(ControlContext context, List<SiteReport> reports, CatchUpBarrier catchUp) {
  /** Records what the sites have confirmed, and makes the joining ones members. */
  SiteMetadata updateMembership(SiteMetadata document) {
    SiteMembership membership =
        document
            .membership()
            .enterEpoch(document.epoch())
            .updateSite(
                context.getSiteName(),
                site ->
                    site.withIncarnation(document.siteId())
                        .withReconciledEpoch(document.epoch())
                        .withUnfencedSinceMillis(null));
    for (SiteEntry site : document.sites()) {
      if (membership.findSite(site.name()) == null) {
        membership = membership.changeState(site.name(), State.JOINING);
      }
    }
    // A majority may have promised this epoch before it heard of the source's removal.
    if (membership.isMajority(listVoters(report -> report.getPromise() == document.epoch()))) {
      membership = membership.changeState(context.getSiteName(), State.MEMBER);
    }
    SiteMembership current = membership;
    List<String> confirmingSites =
        listVoters(
            report ->
                report.getPromise() == document.epoch()
                    && report.membership().revision().equals(current.revision()));
    if (!membership.isCommitted() && membership.isCommitQuorum(confirmingSites)) {
      membership = membership.markCommitted();
    }

    SiteMetadata result = document.withMembership(membership);
    for (SiteReport report : reports) {
      if (document.listRemoteSites().contains(report.site())) {
        result = applyReport(result, report);
      }
    }
    return result.withMembership(
        new AdditionRules(document, reports).confirmAdditions(result.membership()));
  }

  /**
   * Starts a raise of the epoch if it is revocable, if a site has promised a higher one that is
   * withdrawn, or if an operator has overridden a site's promise. Only the last needs no majority.
   *
   * @param allowsMinority whether a missing report shows that its site is unreachable
   */
  SiteMetadata planRaise(SiteMetadata document, boolean allowsMinority) {
    EpochState epochs = document.epochs();
    if (epochs.candidacy() != null || document.drain() != null) {
      return document;
    }
    long withdrawnEpoch =
        reports.stream()
            .filter(
                report ->
                    !report.epochs().isForeignTo(epochs)
                        && report.epochs().mergeRecords(epochs.knownEpochs()).getLastActiveEpoch()
                            <= epochs.promise())
            .filter(
                report ->
                    report.epochs().isWithdrawn(report.getPromise())
                        || epochs.isWithdrawn(report.getPromise()))
            .mapToLong(SiteReport::getPromise)
            .reduce(Epochs.NONE, Math::max);
    long overriddenEpoch = getOverriddenEpoch(document);
    boolean overrides = overriddenEpoch >= epochs.promise();
    if (!overrides && !epochs.isRevocable() && withdrawnEpoch < epochs.promise()) {
      return document;
    }

    long floor = Math.max(epochs.getSuccessorFloor(), Math.max(withdrawnEpoch, overriddenEpoch));
    List<SiteReport> followers =
        reports.stream()
            .filter(
                report ->
                    !report.epochs().isForeignTo(epochs)
                        && report.epochs().mergeRecords(epochs.knownEpochs()).getLastActiveEpoch()
                            == epochs.promise())
            .toList();
    if (isRaiseQuorum(document, followers)) {
      EpochRecord record =
          createRecord(Epochs.createSuccessor(floor, context.random()), /* forced= */ false);
      List<String> peers = document.membership().listMembersExcept(context.getSiteName());
      var raise = new Candidacy(record, Candidacy.Kind.RAISE, epochs.promise(), 0, peers, false);
      return peers.isEmpty()
          ? document.raiseEpoch(record)
          : document.withEpochs(epochs.withCandidacy(raise));
    }
    return overrides && allowsMinority
        ? document.raiseEpoch(
            createRecord(
                Epochs.createMinoritySuccessor(floor, context.random()), /* forced= */ true))
        : document;
  }

  /**
   * Returns whether the source and the sites of {@code reports} rule out another source. Learners
   * count only if no member is missing.
   */
  static boolean isRaiseQuorum(SiteMetadata document, List<SiteReport> reports) {
    SiteMembership membership = document.membership();
    Stream<String> voters =
        reports.stream()
            .filter(report -> !report.hasLearner())
            .map(SiteReport::site)
            // It would promise as a learner, and then get no stream until another member returns.
            .filter(site -> document.getSinkSettings(site).getResetId(document.epoch()) == 0);
    return membership.isMajority(Stream.concat(Stream.of(document.sourceSite()), voters).toList())
        || reports.stream()
            .map(SiteReport::site)
            .toList()
            .containsAll(membership.listMembersExcept(document.sourceSite()));
  }

  /** Returns the highest epoch that an operator has ordered the source to exceed. */
  static long getOverriddenEpoch(SiteMetadata document) {
    return document.sinks().stream()
        .map(SinkSettings::epochOverride)
        .mapToLong(override -> override == null ? Epochs.NONE : override.minEpoch())
        .reduce(Epochs.NONE, Math::max);
  }

  private EpochRecord createRecord(long epoch, boolean forced) {
    return EpochRecord.create(
        epoch, context.getSiteName(), context.clock().getWallTimeMillis(), forced);
  }

  /** Returns this site and the voters whose reports satisfy {@code condition}. */
  private List<String> listVoters(Predicate<SiteReport> condition) {
    return Stream.concat(
            Stream.of(context.getSiteName()),
            reports.stream()
                .filter(report -> !report.hasLearner() && condition.test(report))
                .map(SiteReport::site))
        .toList();
  }

  private SiteMetadata applyReport(SiteMetadata document, SiteReport report) {
    String site = report.site();
    EpochOverride override = document.getSinkSettings(site).epochOverride();
    SiteMetadata result =
        document.updateSinkSettings(
            site, sink -> sink.withWaitCause(findWaitCause(document, report)));
    if (override != null
        && report.getHighestEpoch() > document.epoch()
        && !document.epochs().hasCandidacy(report.getHighestEpoch())) {
      var higher =
          new EpochOverride(
              Math.max(override.minEpoch(), report.getHighestEpoch()), override.resetId());
      return result.updateSinkSettings(site, sink -> sink.withEpochOverride(higher));
    }
    if (report.getPromise() != document.epoch() || report.epochs().isForeignTo(document.epochs())) {
      return result;
    }

    // Only after its handshakes do the partitions have the windows of that site's epochs.
    EpochState epochs = result.epochs();
    boolean repaired = report.partitions().exactEpoch() == document.epoch();
    result =
        result.withEpochs(
            epochs.withUnansweredSites(
                epochs.unansweredSites().stream()
                    .filter(
                        member ->
                            !repaired
                                || !member.name().equals(site)
                                || member.isReplacedBy(report.incarnation()))
                    .toList()));
    boolean awaitsReset =
        override != null
            && override.resetId() != 0
            && override.resetId() != report.voterState().resetId();
    if (awaitsReset || !report.isVoter()) {
      return result;
    }

    SiteMembership membership = result.membership();
    boolean exact = repaired && !report.hasLearner();
    if (exact
        && !report.partitions().hasQuarantinedKey()
        && report.membership().revision().equals(membership.revision())) {
      membership =
          membership.updateSite(site, member -> member.withReconciledEpoch(document.epoch()));
    }
    membership =
        membership.updateSite(
            site,
            member ->
                (repaired ? member.withUnfencedSinceMillis(null) : member)
                    .withIncarnation(report.incarnation()));
    boolean forced = document.getSinkSettings(site).isForcedAddition();
    SiteMember added = membership.findSite(site);
    // A report from before the addition may precede a promotion of that site in a drill.
    if (exact
        && catchUp.hasCaughtUp(result, report)
        && added != null
        && added.state() == State.JOINING
        && findVersionConflict(result, report) == null
        && !added.changeRevision().isAfter(report.membership().revision())
        && (forced || membership.isCommitted())) {
      membership = membership.changeState(site, State.MEMBER);
    }
    result = result.withMembership(membership);
    if (exact) {
      EpochOverride remaining = membership.isMember(site) || !forced ? null : override;
      result =
          result.updateSinkSettings(
              site,
              sink -> sink.withEpochOverride(remaining).withApproval(SinkSettings.Approval.NONE));
    }
    return result;
  }

  /** All sites take the {@code cluster_version} of a member, so no addition may raise it. */
  static @Nullable WaitCause findVersionConflict(SiteMetadata document, SiteReport report) {
    return report.clusterVersion() <= document.clusterVersion()
            || document.membership().isMember(report.site())
        ? null
        : new WaitCause(
            "%s has cluster_version=%d, and becomes a member after `upgrade finalize` at the source"
                .formatted(report.site(), report.clusterVersion()),
            null);
  }

  /** Returns why the site of {@code report} does not follow the source or is no voter, or null. */
  static @Nullable WaitCause findWaitCause(SiteMetadata document, SiteReport report) {
    EpochState reported = report.epochs();
    if (reported.isForeignTo(document.epochs())) {
      return document.getSinkSettings(report.site()).getResetId(Long.MAX_VALUE) != 0
          ? null
          : new WaitCause(
              "%s holds the data of another deployment, perhaps the only copy; compare the key counts of both sites and see the runbook \"Lost data\""
                  .formatted(report.site()),
              WaitCause.Command.SINK_RESET);
    }
    boolean refuses =
        reported.promise() > document.epoch()
            && !document.epochs().hasCandidacy(reported.promise())
            && !reported.isWithdrawn(reported.promise())
            && !(document.membership().isMember(report.site())
                && document.membership().isMember(reported.sourceSite()));
    if (refuses && document.getSinkSettings(report.site()).epochOverride() == null) {
      return new WaitCause(
          "%s has promised the higher epoch %s of %s, which is not a member. `sink add %1$s --force` makes it follow this source; it then lists the writes that only it holds as lost writes"
              .formatted(
                  report.site(), Epochs.formatEpoch(reported.promise()), reported.sourceSite()),
          WaitCause.Command.SINK_ADD_FORCE);
    }
    if (reported.promise() < document.epoch()
        && reported.promise() != Epochs.NONE
        && !report.membership().acceptsSite(document.sourceSite(), document.membership())
        && document.getSinkSettings(report.site()).epochOverride() == null) {
      return new WaitCause(
          "%s has removed %s from its members. `sink add %1$s --force` makes it follow this source; it then lists the writes that only it holds as lost writes"
              .formatted(report.site(), document.sourceSite()),
          WaitCause.Command.SINK_ADD_FORCE);
    }
    WaitCause versionConflict = findVersionConflict(document, report);
    if (versionConflict != null) {
      return versionConflict;
    }
    if (report.isVoter()
        && !report.hasLearner()
        && report.partitions().exactEpoch() == document.epoch()
        && !document.membership().isConfirmedMember(report.site())) {
      return new WaitCause(
          "%s serves no reads until a majority of the other members has stored its addition. If one of them is lost, run `sink remove` for it"
              .formatted(report.site()),
          null);
    }
    return reported.promise() == document.epoch() ? report.voterState().waitCause() : null;
  }
}
