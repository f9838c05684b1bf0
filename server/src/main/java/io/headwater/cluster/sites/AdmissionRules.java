package io.headwater.cluster.sites;

import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.SinkSettings;
import io.headwater.cluster.model.SinkSettings.Approval;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.WaitCause;
import io.headwater.record.Epochs;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the source with {@code document} admits {@code learner}, which is an exact copy.
 *
 * @param appliedResetId the reset that all partitions of the learner have begun, or 0
 * @param servedEpochs the highest epoch in which each node of the learner has served from lost
 *     disks
 * @param caughtUp whether the learner has passed the {@link CatchUpBarrier}
 * @param reports by site, what the other members have reported after the learner's request
 */
record AdmissionRules(
    SiteMetadata document,
    SiteReport learner,
    long appliedResetId,
    List<Long> servedEpochs,
    boolean caughtUp,
    Map<String, SiteReport> reports) {

  /** Returns the members whose reports the decision needs. */
  List<String> listRequiredReports() {
    return isAdditionStored() ? listConfirmingMembers() : listOtherMembers();
  }

  /** Returns null if the learner is admitted. */
  @Nullable WaitCause findRefusal() {
    WaitCause refusal = findRegressionCause();
    return refusal != null || isAdditionStored()
        ? refusal
        : createWaitCause(
            "serves no reads until a majority of the other members has stored its addition", null);
  }

  /** Returns the document with the learner's membership or, if that is stored, its admission. */
  SiteMetadata recordProgress() {
    String name = learner.site();
    SiteMembership membership = document.membership();
    if (findRegressionCause() != null) {
      return document;
    }
    if (membership.hasState(name, SiteMember.State.JOINING)) {
      return membership.isCommitted() || getSettings().isForcedAddition()
          ? document.withMembership(membership.changeState(name, SiteMember.State.MEMBER))
          : document;
    }
    if (!isAdditionStored()) {
      return document;
    }
    membership = new AdditionRules(document, reports.values()).confirmAdditions(membership);
    if (hasLostDisks(learner)
        || learner.voterState().resetAccepted()
        || getSettings().approval() != Approval.NONE) {
      // The operator has accepted what this learner has served, and nothing else.
      for (String other : listOtherEmptiedSites()) {
        membership = membership.updateSite(other, site -> site.withReconciledEpoch(Epochs.NONE));
      }
    }
    return document.withMembership(
        membership.updateSite(
            name,
            site ->
                site.withIncarnation(learner.incarnation()).withReconciledEpoch(document.epoch())));
  }

  /** Returns why the learner might serve older values than on its former disks, or null. */
  private @Nullable WaitCause findRegressionCause() {
    SiteMember member = document.membership().findSite(learner.site());
    long resetId = getSettings().getResetId(Long.MAX_VALUE);
    if (!document.epochs().isSource()
        || document.epoch() != learner.getPromise()
        || member == null
        || member.state() == SiteMember.State.REMOVED
        || (resetId != 0 && resetId != appliedResetId)) {
      return createWaitCause("waits for the current epoch or reset of its source", null);
    }
    WaitCause versionConflict = SourceRules.findVersionConflict(document, learner);
    if (versionConflict != null) {
      return versionConflict;
    }
    for (String other : listConfirmingMembers()) {
      SiteReport report = reports.get(other);
      if (report == null || report.getPromise() != document.epoch()) {
        return createWaitCause(
            "serves no reads until %s confirms the source's epoch. If that site is lost, run `sink remove %1$s` at the source"
                .formatted(other),
            null);
      }
    }
    WaitCause resetRequest = hasLostDisks(learner) ? findResetRequest(member) : null;
    return resetRequest != null || caughtUp
        ? resetRequest
        : createWaitCause("serves no reads until it has caught up with the source", null);
  }

  /** Returns why the emptied learner needs a {@code sink reset}, or null. */
  private @Nullable WaitCause findResetRequest(SiteMember member) {

    Approval approval = getSettings().approval();
    String forceCause = findForceCause(member);
    if (forceCause != null && approval != Approval.FORCED_RESET) {
      return createResetRequest(forceCause, WaitCause.Command.SINK_RESET_FORCE);
    }
    if (approval != Approval.NONE || learner.voterState().resetAccepted()) {
      return null;
    }
    for (long epoch : servedEpochs) {
      // A raise can interrupt an admission that has already accepted these disks.
      if (member.incarnation() != learner.incarnation() && isUnknownEpoch(epoch)) {
        return createResetRequest(
            "its former disks have served epoch %s, which %s does not know. If another site is the source, connect the learner to that one instead"
                .formatted(Epochs.formatEpoch(epoch), document.sourceSite()),
            WaitCause.Command.SINK_RESET);
      }
    }
    return isReconciled(member)
        ? null
        : createResetRequest(
            "it has not been an exact copy since a forced promotion, a restore, a change of the members or an upgrade from a release before 0.4.0",
            WaitCause.Command.SINK_RESET);
  }

  /**
   * Returns the members that must confirm that the source's epoch is still the highest. A site that
   * looks new may have been admitted by a later source, which was a voter of this one.
   */
  private List<String> listConfirmingMembers() {
    if (hasLostDisks(learner)) {
      return listOtherMembers();
    }
    return hasNeverVoted(learner.site())
        ? listOtherMembers().stream().filter(site -> !hasNeverVoted(site)).toList()
        : List.of();
  }

  /**
   * Returns whether {@code site} may have forgotten what it has promised and served. That is not so
   * if it was reset, or if only the end of its admission is missing: the reply in this epoch, or
   * the change of its metadata after that of its partitions.
   */
  private boolean hasLostDisks(SiteReport site) {
    SiteMember member = document.membership().findSite(site.site());
    if (member == null || member.incarnation() != site.incarnation()) {
      return !hasNeverVoted(site.site());
    }
    boolean partitionsAdmitted =
        site.partitions().exactEpoch() != Epochs.NONE && !site.partitions().hasLearner();
    return !site.voterState().resetAccepted()
        && (site.isVoter() || !partitionsAdmitted)
        && (site.isVoter() || member.reconciledEpoch() != document.epoch());
  }

  /** The metadata drops its oldest epochs. */
  private boolean isUnknownEpoch(long epoch) {
    return document.epochs().findRecord(epoch) == null
        && document.epochs().knownEpochs().stream().anyMatch(record -> record.epoch() < epoch);
  }

  private boolean hasNeverVoted(String site) {
    SiteMember member = document.membership().findSite(site);
    return member != null && member.incarnation() == SiteMember.NO_INCARNATION;
  }

  /**
   * Any later fork can continue the branch of a forced epoch, so once there is one, only a copy of
   * the current source counts.
   */
  private boolean isReconciled(SiteMember member) {
    long reconciledEpoch = member.reconciledEpoch();
    return reconciledEpoch != Epochs.NONE
        && document.epochs().listActiveEpochs().stream()
            .filter(EpochRecord::forced)
            .allMatch(
                record ->
                    reconciledEpoch
                        >= Math.max(record.epoch(), document.epochs().sourceSinceEpoch()));
  }

  /** Returns why the other members' reports do not rule out a later source, or null if they do. */
  private @Nullable String findForceCause(SiteMember member) {
    List<String> emptiedSites = listOtherEmptiedSites();
    if (!emptiedSites.isEmpty()) {
      return emptiedSites.getFirst() + " has lost its data too";
    }
    // The learner's own addition may need its vote.
    SiteMembership membership = document.membership();
    return membership.hasPendingChange(document.epochs().sourceSinceEpoch())
            && !membership.getLastChange().equals(member.changeRevision())
        ? "no majority has stored the last change of the members"
        : null;
  }

  private boolean isAdditionStored() {
    return new AdditionRules(document, reports.values())
        .isConfirmed(document.membership(), learner.site());
  }

  private List<String> listOtherEmptiedSites() {
    return reports.values().stream()
        .filter(report -> report.hasLearner() && hasLostDisks(report))
        .map(SiteReport::site)
        .toList();
  }

  private List<String> listOtherMembers() {
    return document.membership().listMembersExcept(document.sourceSite()).stream()
        .filter(site -> !site.equals(learner.site()))
        .toList();
  }

  private SinkSettings getSettings() {
    return document.getSinkSettings(learner.site());
  }

  private WaitCause createResetRequest(String cause, WaitCause.Command command) {
    return createWaitCause(
        "may have served values that the source lacks, because %s. To accept that, run `sink reset %s --yes%s` at the source"
            .formatted(
                cause,
                learner.site(),
                command == WaitCause.Command.SINK_RESET_FORCE ? " --force" : ""),
        command);
  }

  private WaitCause createWaitCause(String predicate, WaitCause.@Nullable Command command) {
    return new WaitCause(learner.site() + " is a learner, and " + predicate, command);
  }
}
