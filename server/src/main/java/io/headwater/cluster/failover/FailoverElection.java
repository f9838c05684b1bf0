package io.headwater.cluster.failover;

import io.headwater.cluster.model.CurrentSinks;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.sites.BackgroundStep;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.cluster.sites.SiteQueries;
import io.headwater.cluster.status.WriteFaults;
import io.headwater.link.Bottleneck;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this site replaces a silent source. The poll changes nothing, so a site that is
 * cut off alone fences nobody. The promotion is an ordinary one without force.
 */
final class FailoverElection {
  /**
   * A site's view of the source of {@code epoch}, its last that is not withdrawn. Concurrent
   * candidacies can leave the sites with different promises.
   *
   * @param failoverDue whether the site is a voter that agrees to a failover
   * @param silenceMillis see {@link LeaseVoter#getSilenceMillis}
   * @param hasWriteFault see {@link WriteFaults}. Release 0.4.0 omits and ignores it.
   * @param currentSinks the list that the site has stored with its last grant, or null
   */
  record Ballot(
      long epoch,
      boolean failoverDue,
      long silenceMillis,
      long lagMillis,
      boolean hasWriteFault,
      @Nullable CurrentSinks currentSinks) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverElection.class);

  private static final Procedure<String, Ballot> GET_BALLOT =
      new Procedure<>("get_failover_ballot", String.class, Ballot.class);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** How long a site waits for each better one, which may be unable to take over. */
  private static final Duration DELAY_PER_RANK = Duration.ofSeconds(2);

  /** Ballots are made at different times, so a smaller difference leaves the order to the names. */
  private static final long LAG_TOLERANCE_MILLIS = 1000;

  /**
   * Below {@code cluster_version} 2, a request can wait behind a large value. It has this long to
   * arrive once the link is free.
   */
  private static final Duration BACKLOG_DELAY = Duration.ofSeconds(3);

  private final SiteContext context;
  private final LeaseVoter voter;
  private final Duration maxLag;
  private final BackgroundStep step;
  private boolean majorityObserved;
  private long majorityStartNanos;
  private long backlogExpiryNanos;

  FailoverElection(SiteContext context, LeaseVoter voter, Duration maxLag) {
    this.context = context;
    this.voter = voter;
    this.maxLag = maxLag;
    backlogExpiryNanos = context.control().clock().getNanoTime();
    step = new BackgroundStep(context.control(), "the automatic failover");
  }

  void registerHandlers() {
    context.remoteCalls().registerProcedure(GET_BALLOT, _ -> createBallot());
  }

  /** {@code promoteSite} runs the promotion. */
  void handleTick(Supplier<CompletableFuture<?>> promoteSite) {
    SiteMetadata document = context.getDocument();
    if (context.isCoordinator()
        && document.isFailoverDue()
        && !document.epochs().isSource()
        && document.epochs().candidacy() == null) {
      step.startIfDue(
          POLL_INTERVAL,
          () ->
              pollSites(document)
                  .thenCompose(ballots -> evaluateBallots(document, ballots, promoteSite)));
    } else {
      majorityObserved = false;
    }
  }

  /** Returns the ballots that agree to replace the source of {@code document}. */
  private CompletableFuture<SortedMap<String, Ballot>> pollSites(SiteMetadata document) {
    return SiteQueries.collectResults(
        document.membership().listMembers(),
        site ->
            (site.equals(context.getSiteName())
                    ? createBallot().thenApply(Optional::of)
                    : context.remoteCalls().callSite(site, GET_BALLOT, ""))
                .thenApply(
                    reply ->
                        reply.filter(
                            ballot ->
                                ballot.failoverDue
                                    && ballot.epoch == document.epochs().getLastActiveEpoch())),
        ballots ->
            ballots
                    .keySet()
                    .containsAll(document.membership().listMembersExcept(document.sourceSite()))
                && ballots.containsKey(context.getSiteName()));
  }

  private CompletableFuture<Ballot> createBallot() {
    SiteMetadata document = context.getDocument();
    if (!document.isFailoverDue() || !document.voterState().voter()) {
      return CompletableFuture.completedFuture(
          new Ballot(document.epochs().getLastActiveEpoch(), false, 0, 0, false, null));
    }
    long silenceMillis = voter.getSilenceMillis(document.epochs().getLastActiveEpoch());
    return context
        .collector()
        .getSiteStatus()
        .thenApply(
            status -> {
              if (status.listLinks(document.sourceSite()).stream()
                  .anyMatch(link -> link.inbound().bottleneck() != Bottleneck.NONE)) {
                backlogExpiryNanos = context.control().computeDeadline(BACKLOG_DELAY);
              }
              SiteStatus.Progress progress = status.upstream();
              long lagMillis =
                  progress == null ? Long.MAX_VALUE : (long) (progress.lagSeconds() * 1000);
              return new Ballot(
                  document.epochs().getLastActiveEpoch(),
                  context.control().hasPassed(backlogExpiryNanos),
                  silenceMillis,
                  lagMillis,
                  WriteFaults.findFault(document, status) != null,
                  document.voterState().currentSinks());
            });
  }

  private CompletableFuture<?> evaluateBallots(
      SiteMetadata document,
      SortedMap<String, Ballot> ballots,
      Supplier<CompletableFuture<?>> promoteSite) {
    Ballot own = ballots.get(context.getSiteName());
    if (own == null || !document.membership().isMajority(ballots.keySet())) {
      majorityObserved = false;
      return recordRefusal(
          document,
          "of the voters %s only %s agree"
              .formatted(document.membership().listMembers(), ballots.keySet()));
    }
    // Every lease has needed one of these sites.
    long silenceMillis =
        ballots.values().stream().mapToLong(Ballot::silenceMillis).min().orElseThrow();
    if (own.lagMillis - silenceMillis > maxLag.toMillis()
        && !wasCurrentAtLastLease(ballots.values())) {
      return recordRefusal(
          document,
          "its lag is unknown or exceeds replication.failover_max_lag. See `promote --dry-run`");
    }
    if (!majorityObserved) {
      majorityObserved = true;
      majorityStartNanos = context.control().clock().getNanoTime();
    }
    long rank =
        ballots.entrySet().stream()
            .filter(other -> precedesLocalSite(other.getKey(), other.getValue(), own))
            .count();
    if (!context.control().hasPassed(majorityStartNanos + rank * DELAY_PER_RANK.toNanos())) {
      return CompletableFuture.completedFuture(null);
    }
    return promoteSite
        .get()
        .handle((_, failure) -> failure)
        .thenCompose(
            failure -> {
              if (failure == null) {
                LOGGER.warn(
                    "{} has taken over from {}, which was silent for {} ms; see `status` for the loss window",
                    context.getSiteName(),
                    document.sourceSite(),
                    silenceMillis);
                return CompletableFuture.completedFuture(null);
              }
              return recordRefusal(
                  document, String.valueOf(OperationException.unwrapFailure(failure).getMessage()));
            });
  }

  /**
   * A restart makes a site forget its silence, and a reboot its lag. But one of the {@code ballots}
   * has granted the last lease, so their newest list is at least as recent as that lease.
   */
  private boolean wasCurrentAtLastLease(Collection<Ballot> ballots) {
    List<CurrentSinks> lists =
        ballots.stream().map(Ballot::currentSinks).filter(Objects::nonNull).toList();
    if (lists.size() < ballots.size()) {
      return false;
    }
    CurrentSinks newest = Collections.max(lists, CurrentSinks.OLDEST_FIRST);
    return ballots.stream().allMatch(ballot -> ballot.epoch == newest.epoch())
        && lists.stream()
            .filter(list -> CurrentSinks.OLDEST_FIRST.compare(list, newest) == 0)
            .allMatch(
                list ->
                    list.maxLagMillis() <= maxLag.toMillis()
                        && list.sites().contains(context.getSiteName()));
  }

  private boolean precedesLocalSite(String site, Ballot ballot, Ballot own) {
    if (ballot.hasWriteFault != own.hasWriteFault) {
      return own.hasWriteFault;
    }
    return Math.abs(ballot.lagMillis - own.lagMillis) > LAG_TOLERANCE_MILLIS
        ? ballot.lagMillis < own.lagMillis
        : site.compareTo(context.getSiteName()) < 0;
  }

  private CompletableFuture<SiteMetadata> recordRefusal(SiteMetadata polled, String cause) {
    return context
        .metadata()
        .updateDocument(
            document ->
                document.isFailoverDue() && document.epoch() == polled.epoch()
                    ? document.withLeaseVote(
                        Objects.requireNonNull(document.voterState().leaseVote())
                            .markExpired(document.epoch(), cause))
                    : document);
  }
}
