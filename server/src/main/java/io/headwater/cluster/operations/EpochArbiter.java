package io.headwater.cluster.operations;

import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.record.Epochs;
import io.headwater.replication.protocol.EpochClaim;
import io.headwater.replication.state.TakeoverStatus;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides for the whole site whether to accept a higher epoch that no site follows yet. The site
 * rejects it if its own epoch has a later base, or if it has an established stream with a third
 * site. A source that rejects an epoch raises its own above it, which demotes the other source.
 *
 * <p>Only a handover of the site's current epoch makes it the source. Any other unknown epoch that
 * names this site may have begun on disks that it has lost, so its versions may be in use.
 *
 * <p>It also records that a sink follows this site's epoch. Both are changes of the same document,
 * so a site is never demoted on the outdated assumption that no sink follows it.
 */
public final class EpochArbiter {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochArbiter.class);

  private final ControlContext context;
  private final MetadataGroup group;
  private final MetadataClient metadata;
  private final StatusCollector collector;
  private boolean deciding;

  public EpochArbiter(
      ControlContext context,
      MetadataGroup group,
      MetadataClient metadata,
      StatusCollector collector) {
    this.context = context;
    this.group = group;
    this.metadata = metadata;
    this.collector = collector;
  }

  /** Ignores {@code claim} during another decision; partitions repeat their claims. */
  public void handleClaim(EpochClaim claim) {
    SiteMetadata known = group.getDocument();
    if (deciding || !group.hasJoined() || resolveClaim(known, claim, List.of()).equals(known)) {
      return;
    }
    deciding = true;
    CompletableFuture<Collection<TakeoverStatus>> partitions =
        claim.isFollowed() || claim.forced()
            ? CompletableFuture.completedFuture(List.of())
            : sampleStreams(claim);
    var _ =
        partitions
            .thenCompose(
                statuses ->
                    metadata.updateDocument(current -> resolveClaim(current, claim, statuses)))
            .whenComplete(
                (_, failure) -> {
                  deciding = false;
                  if (failure != null) {
                    LOGGER.warn(
                        "the decision on epoch={} of {} failed and will be retried: {}",
                        Epochs.formatEpoch(claim.epoch()),
                        claim.sourceSite(),
                        OperationException.unwrapFailure(failure).getMessage());
                  }
                });
  }

  /** A partition that does not answer may have a stream, so it gets the time of an election. */
  private CompletableFuture<Collection<TakeoverStatus>> sampleStreams(EpochClaim claim) {
    return collector
        .sampleTakeoverStatuses()
        .thenCompose(
            statuses ->
                statuses.size() == context.config().cluster().partitionCount()
                        || hasStreamWithThirdSite(statuses, claim.sourceSite())
                    ? CompletableFuture.completedFuture(statuses)
                    : collector
                        .getTakeoverStatuses()
                        .thenApply(results -> results.values().values()));
  }

  private SiteMetadata resolveClaim(
      SiteMetadata current, EpochClaim claim, Collection<TakeoverStatus> statuses) {
    if (claim.epoch() <= current.epoch()) {
      boolean newlyFollowed =
          claim.epoch() == current.epoch()
              && claim.isFollowed()
              && !claim.equals(current.getClaim());
      return newlyFollowed ? current.confirmClaim() : current;
    }
    if (isAcceptable(current.getClaim(), claim, statuses)) {
      return current.acceptClaim(claim);
    }
    return current.sourceSite().equals(context.getSiteName())
        ? current.raiseEpoch(
            Epochs.raiseAbove(current.epoch(), claim.epoch()), current.sourceSite())
        : current;
  }

  private boolean isAcceptable(
      EpochClaim current, EpochClaim claim, Collection<TakeoverStatus> statuses) {
    boolean namesThisSite = claim.sourceSite().equals(context.getSiteName());
    if (claim.isHandover()) {
      // The target rejects it after accepting a rival, which that rival may not know yet. If the
      // rival accepted it, no source would remain.
      return current.epoch() == claim.baseEpoch()
          || (!namesThisSite && claim.hasLaterBase(current));
    }
    return !namesThisSite
        && !current.hasLaterBase(claim)
        && (claim.forced() || !hasStreamWithThirdSite(statuses, claim.sourceSite()));
  }

  private static boolean hasStreamWithThirdSite(
      Collection<TakeoverStatus> statuses, String claimingSite) {
    return statuses.stream()
        .anyMatch(
            status ->
                status.hasPeer(peer -> peer.established() && !peer.site().equals(claimingSite)));
  }
}
