package io.headwater.cluster.failover;

import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.cluster.sites.SiteQueries;
import io.headwater.record.Epochs;
import io.headwater.replication.state.Watermark;
import io.headwater.replication.state.WriteLease;
import io.headwater.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Renews the {@link WriteLease} of a source or a candidate. Each node asks the coordinator, and
 * times the lease from its own request. One round of votes serves all requests that precede it.
 */
final class LeaseRenewal {
  /** The result of a round; {@code durationMillis} is 0 without a majority. */
  record Grant(long epoch, long durationMillis) {
    static final Grant NONE = new Grant(Epochs.NONE, 0);
  }

  private static final Procedure<String, Grant> RENEW_LEASE =
      new Procedure<>("renew_lease", String.class, Grant.class);
  private static final Procedure<LeaseVoter.Request, Boolean> REQUEST_VOTE =
      new Procedure<>("request_lease_vote", LeaseVoter.Request.class, Boolean.class);

  /** Separates two rounds, and two requests of a node whose lease is not being renewed. */
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private static final int RENEWALS_PER_LEASE = 5;

  private final SiteContext context;
  private final LeaseVoter voter;
  private final WriteLease lease;
  private final long leaseMillis;

  /** By site, until when its last reply counts as recent. */
  private final Map<String, Long> replyExpiryNanos = new HashMap<>();

  private @Nullable CompletableFuture<Grant> nextRound;
  private long nextRoundNanos;
  private long lastRequestNanos;

  LeaseRenewal(SiteContext context, LeaseVoter voter, WriteLease lease, long leaseMillis) {
    this.context = context;
    this.voter = voter;
    this.lease = lease;
    this.leaseMillis = leaseMillis;
    nextRoundNanos = context.control().clock().getNanoTime();
    lastRequestNanos = nextRoundNanos;
  }

  void registerHandlers(CallServer server) {
    server.registerProcedure(RENEW_LEASE, (_, _) -> joinNextRound());
    context
        .remoteCalls()
        .registerPriorityProcedure(
            REQUEST_VOTE,
            request ->
                voter
                    .castVote(request)
                    .thenApply(document -> LeaseVoter.isGranted(document, request)));
  }

  /** Returns whether the lease is valid, and at most one renewal is overdue. */
  boolean isRenewed() {
    return lease.getRemainingMillis(context.group().getDirective())
        > leaseMillis - 2 * getRenewalInterval().toMillis();
  }

  /**
   * @param needsLease whether the deployment requires a lease, or is about to
   */
  void handleTick(boolean needsLease) {
    if (needsLease
        && isSourceOrCandidate(context.getDocument())
        && context
            .control()
            .hasPassed(
                lastRequestNanos
                    + (isRenewed() ? getRenewalInterval() : RETRY_INTERVAL).toNanos())) {
      requestRenewal();
    }
    startRoundIfDue();
  }

  private Duration getRenewalInterval() {
    return Duration.ofMillis(leaseMillis / RENEWALS_PER_LEASE);
  }

  private boolean isSourceOrCandidate(SiteMetadata document) {
    return document.epochs().isSource() || document.epochs().hasCandidacy(document.epoch());
  }

  private void requestRenewal() {
    Watermark requestTime = Watermark.readClock(context.control().clock());
    lastRequestNanos = requestTime.nanos();
    Futures.endChain(
        context
            .calls()
            .callLeaders(RENEW_LEASE, "", List.of(0), Duration.ofMillis(leaseMillis))
            .thenAccept(
                results -> {
                  Grant grant = results.values().getOrDefault(0, Grant.NONE);
                  if (grant.durationMillis > 0) {
                    lease.recordGrant(grant.epoch, requestTime, grant.durationMillis);
                  }
                }));
  }

  private CompletableFuture<Grant> joinNextRound() {
    CompletableFuture<Grant> round =
        Objects.requireNonNullElseGet(nextRound, CompletableFuture::new);
    nextRound = round;
    startRoundIfDue();
    return round;
  }

  private void startRoundIfDue() {
    CompletableFuture<Grant> round = nextRound;
    if (round != null && context.control().hasPassed(nextRoundNanos)) {
      nextRound = null;
      nextRoundNanos = context.control().computeDeadline(RETRY_INTERVAL);
      Futures.endChain(
          runRound()
              .exceptionally(Futures.returnOnFailure(Grant.NONE))
              .thenAccept(round::complete));
    }
  }

  /** The site's own vote also provides the current members. Without them it asks no other site. */
  private CompletableFuture<Grant> runRound() {
    SiteMetadata known = context.getDocument();
    if (!isSourceOrCandidate(known)) {
      return CompletableFuture.completedFuture(Grant.NONE);
    }
    LeaseVoter.Request request = createRequest(known, /* answered= */ true);
    return voter
        .castVote(request)
        .thenCompose(
            document ->
                document.epoch() == request.epoch()
                    ? collectVotes(document, LeaseVoter.isGranted(document, request))
                    : CompletableFuture.completedFuture(Grant.NONE));
  }

  private CompletableFuture<Grant> collectVotes(SiteMetadata document, boolean ownVote) {
    return SiteQueries.collectResults(
            document.membership().listMembersExcept(context.getSiteName()),
            site -> requestVote(site, document),
            votes -> isMajority(document, ownVote, votes))
        .thenApply(
            votes ->
                isMajority(document, ownVote, votes)
                    ? new Grant(document.epoch(), leaseMillis)
                    : Grant.NONE);
  }

  private CompletableFuture<Optional<Boolean>> requestVote(String site, SiteMetadata document) {
    Long expiryNanos = replyExpiryNanos.get(site);
    boolean answered = expiryNanos != null && !context.control().hasPassed(expiryNanos);
    return context
        .remoteCalls()
        .callSite(site, REQUEST_VOTE, createRequest(document, answered))
        .thenApply(
            vote -> {
              if (vote.isPresent()) {
                replyExpiryNanos.put(
                    site,
                    context
                        .control()
                        .computeDeadline(
                            getRenewalInterval().plus(RETRY_INTERVAL.multipliedBy(2))));
              }
              return vote;
            });
  }

  private LeaseVoter.Request createRequest(SiteMetadata document, boolean answered) {
    return new LeaseVoter.Request(
        context.getSiteName(),
        document.epoch(),
        leaseMillis,
        answered,
        document.membership().failover().fence(),
        document.epochs().isSource() ? document.voterState().currentSinks() : null);
  }

  private boolean isMajority(SiteMetadata document, boolean ownVote, Map<String, Boolean> votes) {
    return document
        .membership()
        .isMajority(
            document.membership().listMembers().stream()
                .filter(
                    site ->
                        site.equals(context.getSiteName())
                            ? ownVote
                            : votes.getOrDefault(site, false))
                .toList());
  }
}
