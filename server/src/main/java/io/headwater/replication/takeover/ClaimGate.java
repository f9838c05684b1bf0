package io.headwater.replication.takeover;

import io.headwater.partition.Role;
import io.headwater.record.Epochs;
import io.headwater.replication.protocol.EpochClaim;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.session.SessionOwner;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.SiteDirective;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a partition out of an epoch that no site follows until the site's metadata has accepted it,
 * so that all partitions of a site choose the same source.
 */
public final class ClaimGate {
  private static final Duration SUBMIT_INTERVAL = Duration.ofMillis(200);

  /** The sender of an {@code Open} has started another session by then. */
  private static final Duration DEFERRAL_TIMEOUT = SessionOwner.MAX_OPEN_TIMEOUT;

  /** The reply of a site without data to a promotion that no site follows. */
  public static final SinkMessage.Refuse ABSTENTION =
      new SinkMessage.Refuse(
          "it is empty, and may have followed a later promotion than this site's before it lost its data. It is filled once another site has accepted this one, or all others are empty too; run `sink remove` for each site that is lost",
          Epochs.NONE,
          /* abstains= */ true);

  private record DeferredOpen(EpochClaim claim, long receiveNanos, Runnable retry) {}

  private final LeaderContext context;
  private @Nullable DeferredOpen deferred;
  private long lastSubmitNanos;

  public ClaimGate(LeaderContext context) {
    this.context = context;
    this.lastSubmitNanos = context.getNanoTime() - SUBMIT_INTERVAL.toNanos();
  }

  /**
   * Returns whether the partition may enter the higher epoch of {@code claim} now. Otherwise the
   * control plane decides, and the directive brings the result.
   */
  public boolean admitClaim(EpochClaim claim) {
    if (claim.isFollowed()
        || claim.epoch() == context.getDirective().epoch()
        || (!claim.isHandover()
            && claim.sourceSite().equals(context.state().sourceSite)
            && claim.sourceSite().equals(context.getDirective().sourceSite()))) {
      return true;
    }
    if (!lacksEpoch()) {
      submitClaim(claim);
    }
    return false;
  }

  /** Returns whether the site is new or has lost its disks, so it cannot compare two claims. */
  public boolean lacksEpoch() {
    return context.getDirective().epoch() == Epochs.NONE;
  }

  /**
   * Handles a higher epoch that names this site as its source. The partition enters it only by a
   * directive, and only if it holds the data that was handed over.
   */
  public void submitClaimForLocalSite(EpochClaim claim) {
    ReplicationState state = context.state();
    boolean holdsDrainedData =
        claim.isHandover()
            && state.seeded
            && !state.restorePending
            && state.history.getLastEpoch() == claim.baseEpoch();
    if (holdsDrainedData || context.leader().getState().role() == Role.SOURCE) {
      submitClaim(claim);
    } else if (claim.isHandover()) {
      forwardClaim(claim);
    }
  }

  /** Returns whether the site's metadata has {@code epoch} as followed, or has a higher epoch. */
  public boolean isRecorded(long epoch) {
    SiteDirective directive = context.getDirective();
    return directive.epoch() > epoch || (directive.epoch() == epoch);
  }

  /**
   * Returns whether a restored sink knows its epoch only from the backup. No site may have followed
   * that epoch, so the sink reports it to nobody.
   */
  public boolean isEpochFromBackup() {
    ReplicationState state = context.state();
    return state.restorePending
        && state.sink.runId == 0
        && state.epoch == state.history.getLastEpoch()
        && state.epoch > context.getDirective().epoch()
        && context.leader().getState().role() != Role.SOURCE;
  }

  /** Returns the reply of a sink that will never accept {@code claim}, or null. */
  public SinkMessage.@Nullable Refuse findRefusal(EpochClaim claim) {
    EpochClaim current = context.findClaim();
    if (current == null || context.isSourceSite() || !current.hasLaterBase(claim)) {
      return null;
    }
    return new SinkMessage.Refuse(
        ("it follows %1$s in epoch %2$s, which this site's promotion has missed; this site becomes"
                + " a sink when %1$s is reachable. If %1$s is lost, promote %3$s, or run"
                + " `promote --force --above-epoch %4$d` here")
            .formatted(
                current.sourceSite(),
                Epochs.formatEpoch(current.epoch()),
                context.getConfig().siteName(),
                Epochs.getNumber(current.epoch())),
        Epochs.NONE);
  }

  /** Runs {@code retry} once the epoch of {@code claim} {@linkplain #isRecorded is recorded}. */
  public void deferOpen(EpochClaim claim, Runnable retry) {
    deferred = new DeferredOpen(claim, context.getNanoTime(), retry);
  }

  public void discardDeferredOpen() {
    deferred = null;
  }

  public void runTick() {
    DeferredOpen open = deferred;
    if (open == null) {
      return;
    }
    if (isRecorded(open.claim.epoch())) {
      deferred = null;
      open.retry.run();
    } else if (context.hasElapsed(DEFERRAL_TIMEOUT, open.receiveNanos)) {
      deferred = null;
    } else if ((open.claim.epoch() > context.state().epoch
            || open.claim.isFollowed()
            || isEpochFromBackup())
        && context.hasElapsed(SUBMIT_INTERVAL, lastSubmitNanos)) {
      submitClaim(open.claim);
    }
  }

  private void submitClaim(EpochClaim claim) {
    lastSubmitNanos = context.getNanoTime();
    context.site().claimListener().accept(claim);
    forwardClaim(claim);
  }

  private void forwardClaim(EpochClaim claim) {
    String source = context.state().sourceSite;
    // The claim's site may have no link to this sink's source, which alone can raise the epoch.
    if (context.getDirective().findRemoteSite(source) != null
        && (claim.isHandover() || !source.equals(claim.sourceSite()))) {
      context.announceClaim(source, claim);
    }
  }
}
