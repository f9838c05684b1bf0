package io.headwater.cluster.failover;

import io.headwater.cluster.model.CurrentSinks;
import io.headwater.cluster.model.FailoverState;
import io.headwater.cluster.model.LeaseVote;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.VoterState;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.config.FailoverConfig;
import io.headwater.record.Epochs;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this site's {@link LeaseVote}. Each grant follows a linearizable read of the metadata, so
 * none follows a suspension, and any node can time the last one from when it sees that suspension.
 */
final class LeaseVoter {
  /**
   * The request of the source or candidate {@code site}.
   *
   * @param answered whether a recent reply of the recipient has arrived. A source that only sends
   *     gets no lease, so it must not prevent a failover.
   * @param currentSinks null from a candidate, and below {@code cluster_version} 2
   */
  record Request(
      String site,
      long epoch,
      long leaseMillis,
      boolean answered,
      FailoverState.Fence fence,
      @Nullable CurrentSinks currentSinks) {}

  /** How much faster a voter's clock may run than the source's. */
  private static final double MAX_CLOCK_RATIO = 1.5;

  /** The most that one tick adds to the silence, so that a pause of this node does not count. */
  private static final long MAX_TICK_MILLIS = 250;

  /**
   * The part of a lease after which silence suspends a vote. A new coordinator waits for it again.
   */
  private static final double SUSPENSION_LEASE_FRACTION = 0.3;

  private final SiteContext context;
  private final FailoverConfig config;

  /**
   * By former promise, the silence of its source, which counts again if its successors withdraw.
   */
  private final Map<Long, Long> formerSilencesMillis = new HashMap<>();

  private long silenceMillis;
  private long lastTickNanos;
  private boolean coordinatorAtLastTick;
  private long observedPromise = Epochs.NONE;
  private long observedSuspensionRevision;
  private long suspensionEndNanos;

  LeaseVoter(SiteContext context, FailoverConfig config) {
    this.context = context;
    this.config = config;
    lastTickNanos = context.control().clock().getNanoTime();
  }

  /** Returns a lower bound of the time since the last request of the source of {@code epoch}. */
  long getSilenceMillis(long epoch) {
    return epoch == observedPromise ? silenceMillis : formerSilencesMillis.getOrDefault(epoch, 0L);
  }

  void handleTick() {
    SiteMetadata document = context.getDocument();
    long elapsedMillis = (context.control().clock().getNanoTime() - lastTickNanos) / 1_000_000;
    lastTickNanos += elapsedMillis * 1_000_000;
    if (document.epoch() != observedPromise) {
      formerSilencesMillis.put(observedPromise, silenceMillis);
    }
    formerSilencesMillis
        .keySet()
        .removeIf(epoch -> !context.isCoordinator() || document.epochs().findRecord(epoch) == null);
    formerSilencesMillis.replaceAll(
        (_, millis) -> millis + Math.min(elapsedMillis, MAX_TICK_MILLIS));
    LeaseVote vote = document.voterState().leaseVote();
    silenceMillis += Math.min(elapsedMillis, MAX_TICK_MILLIS);
    if (document.epoch() != observedPromise) {
      silenceMillis = 0;
    } else if (!coordinatorAtLastTick || !context.isCoordinator()) {
      silenceMillis = inferSilenceMillis(document);
    }
    coordinatorAtLastTick = context.isCoordinator();
    observedPromise = document.epoch();
    if (vote != null && vote.suspensionRevision() != observedSuspensionRevision) {
      observedSuspensionRevision = vote.suspensionRevision();
      suspensionEndNanos =
          context
              .control()
              .computeDeadline(Duration.ofMillis((long) (MAX_CLOCK_RATIO * vote.leaseMillis())));
    }
  }

  /** Returns the current document, for which {@link #isGranted} tells the answer. */
  CompletableFuture<SiteMetadata> castVote(Request request) {
    if (request.answered && request.site.equals(context.getDocument().sourceSite())) {
      silenceMillis = 0;
    }
    return context
        .metadata()
        .updateDocument(document -> storeCurrentSinks(applyRequest(document, request), request));
  }

  static boolean isGranted(SiteMetadata document, Request request) {
    LeaseVote vote = document.voterState().leaseVote();
    return hasVote(document)
        && vote != null
        && vote.state() == LeaseVote.State.GRANTED
        && vote.holder().equals(request.site)
        && vote.epoch() >= request.epoch
        && vote.leaseMillis() >= request.leaseMillis;
  }

  /** A learner may follow a removed site, whose former members it would complete to a majority. */
  static boolean hasVote(SiteMetadata document) {
    return document.voterState().voter();
  }

  /** Returns {@code document} with the vote that the source's silence calls for. */
  SiteMetadata computeDocument(SiteMetadata document) {
    LeaseVote vote = document.voterState().leaseVote();
    if (vote == null) {
      return document.membership().failover().requiresLease()
          ? suspendUnknownVote(document)
          : document;
    }
    if (document.epoch() != observedPromise) {
      return document;
    }
    return document.withLeaseVote(
        switch (vote.state()) {
          case GRANTED ->
              vote.holder().equals(document.sourceSite())
                      && silenceMillis < getSuspensionDelayMillis(vote)
                  ? vote
                  : vote.markSuspended(document.revision() + 1);
          case SUSPENDED ->
              hasLastGrantEnded(vote) && silenceMillis >= config.timeout().toMillis()
                  ? vote.markExpired(document.epoch(), null)
                  : vote;
          case EXPIRED ->
              vote.epoch() == document.epoch()
                  ? vote
                  : LeaseVote.createGranted(
                      document.sourceSite(), document.epoch(), config.getLeaseMillis());
        });
  }

  /**
   * Returns a lower bound of the silence for a node that gets no requests, and may become the
   * coordinator. Any request of the source would have ended the suspension of its vote.
   */
  private long inferSilenceMillis(SiteMetadata document) {
    LeaseVote vote = document.voterState().leaseVote();
    if (vote == null) {
      return 0;
    }
    boolean silent =
        switch (vote.state()) {
          case GRANTED -> false;
          case SUSPENDED -> vote.holder().equals(document.sourceSite());
          case EXPIRED -> vote.epoch() == document.epoch();
        };
    if (!silent) {
      return 0;
    }
    return vote.suspensionRevision() == observedSuspensionRevision
        ? silenceMillis
        : getSuspensionDelayMillis(vote);
  }

  private static long getSuspensionDelayMillis(LeaseVote vote) {
    return (long) (SUSPENSION_LEASE_FRACTION * vote.leaseMillis());
  }

  /** The source's own request measures the list that its requests to the other sites carry. */
  private SiteMetadata storeCurrentSinks(SiteMetadata document, Request request) {
    if (document.clusterVersion() < ClusterVersionRange.RELEASE_0_5) {
      return document;
    }
    VoterState state = document.voterState();
    if (request.site.equals(context.getSiteName())) {
      var measured =
          new CurrentSinks(
              document.epoch(),
              document.revision() + 1,
              config.maxLag().toMillis(),
              context.collector().listCurrentSinks(document.epoch(), config.maxLag()));
      return document.epochs().isSource() && !measured.equalsIgnoringRevision(state.currentSinks())
          ? document.withVoterState(state.withCurrentSinks(measured))
          : document;
    }
    return request.currentSinks != null && isGranted(document, request)
        ? document.withVoterState(
            state.withCurrentSinks(request.currentSinks.mergeInto(state.currentSinks())))
        : document;
  }

  private SiteMetadata applyRequest(SiteMetadata document, Request request) {
    LeaseVote vote = document.voterState().leaseVote();
    if (vote == null) {
      return suspendUnknownVote(document);
    }
    if (!request.answered || !request.site.equals(document.sourceSite())) {
      return document;
    }
    if (vote.holder().equals(request.site)) {
      return document.withLeaseVote(
          LeaseVote.createGranted(
              request.site,
              Math.max(vote.epoch(), request.epoch),
              Math.max(vote.leaseMillis(), request.leaseMillis)));
    }
    return hasLastGrantEnded(vote)
            || request.fence.releasesVote(vote)
            || isFirstVote(document, vote)
        ? document.withLeaseVote(
            LeaseVote.createGranted(request.site, request.epoch, request.leaseMillis))
        : document;
  }

  /**
   * Returns whether an unknown vote cannot have had another holder: the site was admitted in the
   * deployment's first epoch, which all members have confirmed as the highest.
   */
  private static boolean isFirstVote(SiteMetadata document, LeaseVote vote) {
    return vote.holder().isEmpty()
        && document.voterState().voter()
        && document.epoch() == document.epochs().rootEpoch();
  }

  private boolean hasLastGrantEnded(LeaseVote vote) {
    return switch (vote.state()) {
      case GRANTED -> false;
      case SUSPENDED ->
          vote.suspensionRevision() == observedSuspensionRevision
              && context.control().hasPassed(suspensionEndNanos);
      case EXPIRED -> true;
    };
  }

  private static SiteMetadata suspendUnknownVote(SiteMetadata document) {
    return document.withLeaseVote(
        LeaseVote.createGranted("", Epochs.NONE, FailoverConfig.MAX_LEASE_MILLIS)
            .markSuspended(document.revision() + 1));
  }
}
