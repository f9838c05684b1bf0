package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.REFUSED;

import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SinkSettings.Approval;
import io.headwater.cluster.model.SinkSettings.EpochOverride;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.WaitCause;
import io.headwater.cluster.sites.SiteReport;
import io.headwater.cluster.status.StatusAggregator;
import io.headwater.record.Epochs;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.ReplicationStatus.State;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a reset of {@code sink} has to do.
 *
 * @param sinkKeyCount see {@link SinkResetReport}
 * @param report null if the sink did not answer
 * @param partitions the status of each partition of the source
 */
record SinkReset(
    String sink,
    @Nullable Long sinkKeyCount,
    @Nullable SiteReport report,
    List<ReplicationStatus> partitions) {

  SinkResetReport createReport(boolean paused) {
    long sourceKeyCount = partitions.stream().mapToLong(ReplicationStatus::keyCount).sum();
    return new SinkResetReport(sink, paused, sinkKeyCount, sourceKeyCount);
  }

  /** Returns whether the sink runs but is stalled, which would change the effect of the reset. */
  boolean isTransient() {
    List<ReplicationStatus.Progress> progresses =
        partitions.stream()
            .map(partition -> StatusAggregator.findSink(partition, sink))
            .filter(Objects::nonNull)
            .map(ReplicationStatus.Sink::progress)
            .toList();
    if (report != null && sinkKeyCount != null) {
      return report.getPromise() <= partitions.getFirst().epoch()
          && progresses.stream().anyMatch(SinkReset::isDelayed);
    }
    return report != null
        || sinkKeyCount != null
        || progresses.stream()
            .anyMatch(
                progress -> isDelayed(progress) || progress.state().compareTo(State.FULLSYNC) <= 0);
  }

  private static boolean isDelayed(ReplicationStatus.Progress progress) {
    return progress.state() == State.DISCONNECTED && progress.delayedState() != null;
  }

  /** Returns whether all partitions of the sink receive data, so that a fullsync overwrites it. */
  boolean isSinkFollowing() {
    return partitions.stream()
        .map(partition -> StatusAggregator.findSink(partition, sink))
        .allMatch(
            status -> status != null && status.progress().state().compareTo(State.FULLSYNC) <= 0);
  }

  /** Returns whether the sink is being filled from this source, and only lacks its admission. */
  boolean isSinkFollowingAsLearner() {
    return report != null && report.hasLearner() && isSinkFollowing();
  }

  /** A fullsync would not release such a key. */
  boolean hasQuarantinedKey() {
    return report != null && report.partitions().hasQuarantinedKey();
  }

  /** Lets the learner be admitted, whatever it has served on its former disks. */
  SiteMetadata approveAdmission(SiteMetadata document, boolean force) {
    WaitCause waitCause = report == null ? null : report.voterState().waitCause();
    if (!force
        && waitCause != null
        && waitCause.requiredCommand() == WaitCause.Command.SINK_RESET_FORCE) {
      throw new OperationException(REFUSED, waitCause.cause());
    }
    return document.updateSinkSettings(
        sink, settings -> settings.withApproval(force ? Approval.FORCED_RESET : Approval.RESET));
  }

  /** Makes the source raise its epoch, and the sink a learner in that epoch. */
  SiteMetadata orderReset(SiteMetadata document, long resetId, boolean force) {
    EpochOverride current = document.getSinkSettings(sink).epochOverride();
    if (current != null && current.resetId() >= resetId) {
      return document;
    }
    if (!document.epochs().isSource()) {
      throw new OperationException(
          REFUSED, "%s is not the source of an epoch yet".formatted(document.sourceSite()));
    }
    if (!force && mayHoldUnlistedWrites(document)) {
      throw new OperationException(
          REFUSED,
          "%s has not been repaired since the last promotion or its addition, so it may hold writes that are not listed yet; let it catch up, or add --force to discard them"
              .formatted(sink));
    }
    var override =
        new EpochOverride(
            Math.max(document.epoch(), report == null ? Epochs.NONE : report.getHighestEpoch()),
            resetId);
    return approveAdmission(document, force)
        .updateSinkSettings(sink, settings -> settings.withEpochOverride(override))
        .withMembership(
            document.membership().updateSite(sink, site -> resetMember(document, site)));
  }

  /** A site of another deployment joins as a new one, unless it is known to have been a voter. */
  private SiteMember resetMember(SiteMetadata document, SiteMember member) {
    boolean joins =
        member.incarnation() == SiteMember.UNKNOWN_INCARNATION
            && report != null
            && report.epochs().isForeignTo(document.epochs());
    return member
        .withIncarnation(joins ? SiteMember.NO_INCARNATION : member.incarnation())
        .withReconciledEpoch(Epochs.NONE);
  }

  /** A sink that the source refuses never lists its writes, so waiting would not help. */
  private boolean mayHoldUnlistedWrites(SiteMetadata document) {
    SiteMember member = document.membership().findSite(sink);
    return report != null
        && !report.hasLearner()
        && !report.epochs().isForeignTo(document.epochs())
        && report.getPromise() <= document.epoch()
        && report.partitions().exactEpoch() != document.epoch()
        && (member == null || member.reconciledEpoch() < document.epochs().sourceSinceEpoch())
        && partitions.stream()
            .noneMatch(status -> status.loadingCause() == LoadingCause.BEHIND_SINK);
  }
}
