package io.headwater.cluster.sites;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.model.Candidacy.Kind;
import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.FailoverState;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.WaitCause;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.sites.SiteQueries.PromiseReply;
import io.headwater.partition.read.RestartReadGate;
import io.headwater.record.Epochs;
import io.headwater.replication.ReplicationControl;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.replication.takeover.ForkProgress;
import io.headwater.replication.takeover.PartitionAnswer;
import io.headwater.replication.takeover.PromotionRequest;
import io.headwater.runtime.PauseDetector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Takes the site's stored {@link Candidacy} to its end.
 *
 * <ol>
 *   <li>Another site promises, and then this one. If the others refuse, the epoch is withdrawn.
 *   <li>The members promise, and their partitions answer.
 *   <li>Once every partition has its quorum, the candidacy is marked as forking.
 *   <li>Each partition catches up and forks. Steps 2 and 4 repeat, so a lost donor is replaced.
 * </ol>
 *
 * A raise has only the first step, which then needs a majority.
 */
final class CandidacyDriver {
  record ForkRequest(PromotionRequest request, Map<String, PartitionAnswer> answers) {}

  private static final Procedure<ForkRequest, ForkProgress> FORK_EPOCH =
      new Procedure<>("fork_epoch", ForkRequest.class, ForkProgress.class);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  /** A candidacy that no site promises ends, so that it does not depose a source much later. */
  private static final Duration FIRST_PROMISE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * A source with working links that is silent for this long was paused for {@link
   * PauseDetector#MIN_PAUSE}, and so asks its sinks before it acknowledges another write.
   */
  private static final Duration SOURCE_TIMEOUT = PauseDetector.MIN_PAUSE.plusMillis(500);

  /**
   * The same if a node of the source is connected. That node has not been paused, so it notices
   * only an outage of its majority for {@link RestartReadGate#MIN_OUTAGE}, which it sees up to 0.6
   * s late.
   */
  private static final Duration CONNECTED_SOURCE_TIMEOUT =
      RestartReadGate.MIN_OUTAGE.plusSeconds(1);

  /** How long the partitions catch up before they get new answers. */
  private static final Duration FORK_TIMEOUT = Duration.ofSeconds(3);

  private final SiteContext context;
  private final SiteQueries queries;

  private @Nullable Attempt attempt;

  CandidacyDriver(SiteContext context, SiteQueries queries) {
    this.context = context;
    this.queries = queries;
  }

  static void registerHandlers(CallServer server, IntFunction<ReplicationControl> controls) {
    server.registerProcedure(
        FORK_EPOCH,
        (partition, fork) -> controls.apply(partition).forkEpoch(fork.request(), fork.answers()));
  }

  void advanceCandidacy() {
    Candidacy candidacy = context.getDocument().epochs().candidacy();
    if (candidacy == null) {
      attempt = null;
      return;
    }
    if (attempt == null || attempt.epoch != candidacy.getEpoch()) {
      attempt = new Attempt(candidacy.getEpoch());
    }
    attempt.step.startIfDue(RETRY_INTERVAL, attempt::runRound);
  }

  /** This node's work on the candidacy for {@code epoch}. */
  private final class Attempt {
    final long epoch;
    final BackgroundStep step = new BackgroundStep(context.control(), "the promotion");
    final long promiseDeadlineNanos = context.control().computeDeadline(FIRST_PROMISE_TIMEOUT);

    /** When the previous source was first asked, or null. */
    @Nullable Long sourceRequestNanos;

    boolean sourceTimedOut;

    /** A site that was silent during the probe delays a round, so it is asked only if needed. */
    boolean asksAllMembers;

    /** By site, the answers that were requested together with its first promise. */
    final Map<String, CompletableFuture<Optional<SiteAnswer>>> earlyAnswers = new HashMap<>();

    Attempt(long epoch) {
      this.epoch = epoch;
    }

    CompletableFuture<?> runRound() {
      return context.metadata().readDocument().thenCompose(this::continueCandidacy);
    }

    private CompletableFuture<?> continueCandidacy(SiteMetadata document) {
      Candidacy candidacy = document.epochs().candidacy();
      if (candidacy == null || candidacy.getEpoch() != epoch) {
        return CompletableFuture.completedFuture(null);
      }
      if (candidacy.kind() == Kind.RAISE) {
        return requestRaise(document, candidacy);
      }
      return document.epoch() == epoch
          ? listUnforkedPartitions().thenCompose(unforked -> collectAnswers(document, unforked))
          : requestFirstPromise(document, candidacy);
    }

    private CompletableFuture<?> requestRaise(SiteMetadata document, Candidacy candidacy) {
      // The members can change during a raise.
      return SiteQueries.collectResults(
              document.membership().listMembersExcept(context.getSiteName()),
              site -> queries.requestPromise(site, document),
              replies -> hasRaiseQuorum(document, replies.values()))
          .thenCompose(
              replies ->
                  updateCandidacy(
                      listReports(replies),
                      current -> {
                        if (hasRaiseQuorum(current, replies.values())) {
                          return current.raiseEpoch(candidacy.record());
                        }
                        // The source then plans the raise again, above this epoch or without a
                        // majority.
                        boolean blocked =
                            findRefusal(replies) != null
                                || SourceRules.getOverriddenEpoch(current) >= current.epoch();
                        return blocked && context.control().hasPassed(promiseDeadlineNanos)
                            ? current.withEpochs(current.epochs().endCandidacy())
                            : current;
                      }));
    }

    private boolean hasRaiseQuorum(SiteMetadata document, Collection<PromiseReply> replies) {
      return SourceRules.isRaiseQuorum(
          document,
          replies.stream()
              .filter(reply -> reply.refusal() == null)
              .map(PromiseReply::report)
              .toList());
    }

    private CompletableFuture<?> requestFirstPromise(SiteMetadata document, Candidacy candidacy) {
      boolean handover = candidacy.kind() == Kind.HANDOVER;
      return SiteQueries.collectResults(
              handover ? List.of(document.sourceSite()) : candidacy.expectedSites(),
              site -> requestPromiseAndAnswers(site, document),
              CandidacyDriver::hasPromise)
          .thenCompose(
              replies ->
                  updateCandidacy(
                          listReports(replies),
                          current -> {
                            String refusal = findRefusal(replies);
                            if (current.epoch() == epoch || hasPromise(replies)) {
                              return current.promiseEpoch(candidacy.record());
                            }
                            if (refusal != null) {
                              return current.endCandidacy(epoch, refusal);
                            }
                            // The drained source may have promised, and only in time.
                            return !handover && context.control().hasPassed(promiseDeadlineNanos)
                                ? current.endCandidacy(
                                    epoch,
                                    "no promise has arrived from "
                                        + String.join(" or ", candidacy.expectedSites()))
                                : current;
                          })
                      .thenCompose(
                          current ->
                              current.epoch() == epoch
                                  ? continueCandidacy(current)
                                  : CompletableFuture.completedFuture(null)));
    }

    private CompletableFuture<?> collectAnswers(SiteMetadata document, List<Integer> partitions) {
      if (partitions.isEmpty()) {
        return updateCandidacy(List.of(), SiteMetadata::becomeSource);
      }
      Candidacy candidacy = Objects.requireNonNull(document.epochs().candidacy());
      List<String> sites = new ArrayList<>(List.of(context.getSiteName()));
      sites.addAll(
          asksAllMembers
              ? document.membership().listMembersExcept(context.getSiteName())
              : candidacy.expectedSites());
      String source = findAwaitedSource(document, candidacy);
      if (source != null && !sites.contains(source)) {
        sites.add(source);
      }
      return SiteQueries.collectResults(
              sites,
              site ->
                  site.equals(source) ? awaitSource(site, document) : freezeSite(site, document),
              _ -> false)
          .thenCompose(
              answers -> {
                var quorum = new PromotionQuorum(context.getSiteName(), answers, partitions);
                PromotionQuorum.Refusal refusal =
                    quorum.findRefusal(epoch, candidacy.kind(), listRequiredSites(candidacy));
                asksAllMembers |= refusal != null;
                if (refusal == null && awaitsProbedSink(candidacy, quorum)) {
                  return CompletableFuture.completedFuture(null);
                }
                return updateCandidacy(
                        quorum.listReports(),
                        current ->
                            refusal == null
                                ? beginFork(current, quorum)
                                : recordRefusal(current, refusal))
                    .thenCompose(
                        current ->
                            refusal == null && current.epochs().hasCandidacy(epoch)
                                ? queries
                                    .enforceLease(current, partitions)
                                    .thenCompose(
                                        _ -> forkPartitions(quorum, candidacy.kind(), partitions))
                                : CompletableFuture.completedFuture(null));
              });
    }

    private CompletableFuture<Optional<PromiseReply>> requestPromiseAndAnswers(
        String site, SiteMetadata document) {
      CompletableFuture<Optional<PromiseReply>> promise = queries.requestPromise(site, document);
      CompletableFuture<Map<Integer, PartitionAnswer>> answers =
          queries.requestAnswers(site, epoch);
      earlyAnswers.put(
          site,
          promise.thenCompose(
              reply ->
                  reply.isPresent() && reply.get().refusal() == null
                      ? answers.thenApply(
                          pages -> Optional.of(new SiteAnswer(reply.get().report(), pages)))
                      : CompletableFuture.completedFuture(Optional.empty())));
      return promise;
    }

    private CompletableFuture<Optional<SiteAnswer>> freezeSite(String site, SiteMetadata document) {
      CompletableFuture<Optional<SiteAnswer>> early = earlyAnswers.remove(site);
      return early == null || (early.isDone() && early.join().isEmpty())
          ? queries.freezeSite(site, document)
          : early;
    }

    /**
     * Returns the source that a forced promotion must still ask, or null. Other promotions have
     * observed its silence before their candidacy.
     */
    private @Nullable String findAwaitedSource(SiteMetadata document, Candidacy candidacy) {
      EpochRecord base = document.epochs().findRecord(candidacy.baseEpoch());
      if (base == null
          || !(candidacy.kind().isForced() || candidacy.kind() == Kind.REPLACEMENT)
          || candidacy.forking()
          || !document.listRemoteSites().contains(base.sourceSite())
          || !document.membership().isMember(base.sourceSite())
          || sourceTimedOut) {
        return null;
      }
      if (sourceRequestNanos == null) {
        sourceRequestNanos = context.control().clock().getNanoTime();
      }
      return base.sourceSite();
    }

    /** The round keeps the other answers meanwhile, because those sites are frozen. */
    private CompletableFuture<Optional<SiteAnswer>> awaitSource(
        String source, SiteMetadata document) {
      return pollSource(source, document, SOURCE_TIMEOUT)
          .thenCompose(
              answer ->
                  answer.isPresent()
                      ? CompletableFuture.completedFuture(answer)
                      : awaitSourceIfConnected(source, document))
          .thenApply(
              answer -> {
                sourceTimedOut = answer.isEmpty();
                return answer;
              });
    }

    private CompletableFuture<Optional<SiteAnswer>> awaitSourceIfConnected(
        String source, SiteMetadata document) {
      return context
          .collector()
          .getSiteStatus()
          .thenCompose(
              status ->
                  status.isConnectedTo(source)
                      ? pollSource(source, document, CONNECTED_SOURCE_TIMEOUT)
                      : CompletableFuture.completedFuture(Optional.empty()));
    }

    private CompletableFuture<Optional<SiteAnswer>> pollSource(
        String source, SiteMetadata document, Duration timeout) {
      return context
          .control()
          .pollUntil(
              () -> freezeSite(source, document),
              Optional::isPresent,
              Objects.requireNonNull(sourceRequestNanos) + timeout.toNanos());
    }

    /** A forced promotion gives up a sink that has answered its probe only after a timeout. */
    private boolean awaitsProbedSink(Candidacy candidacy, PromotionQuorum quorum) {
      return candidacy.kind() == Kind.FORCED
          && !context.control().hasPassed(promiseDeadlineNanos)
          && quorum.listMissingSinks(epoch).stream().anyMatch(candidacy.expectedSites()::contains);
    }

    private SiteMetadata recordRefusal(SiteMetadata document, PromotionQuorum.Refusal refusal) {
      Candidacy candidacy = Objects.requireNonNull(document.epochs().candidacy());
      return refusal.lacksSites() || candidacy.forking()
          ? document.withWaitCause(new WaitCause(refusal.message(), WaitCause.Command.PROMOTE))
          : document.endCandidacy(epoch, refusal.message());
    }

    private CompletableFuture<?> forkPartitions(
        PromotionQuorum quorum, Kind kind, List<Integer> partitions) {
      PromotionRequest request = quorum.createRequest(epoch, kind);
      CompletableFuture<Optional<WaitCause>> cause =
          CompletableFuture.completedFuture(Optional.empty());
      for (int partition : partitions) {
        var fork = new ForkRequest(request, quorum.getAnswers(partition));
        cause =
            cause.thenCombine(
                context.calls().callLeaders(FORK_EPOCH, fork, List.of(partition), FORK_TIMEOUT),
                (previous, results) -> {
                  ForkProgress progress = results.values().get(partition);
                  if (progress == null) {
                    return previous.or(
                        () ->
                            Optional.of(
                                new WaitCause(
                                    Objects.requireNonNull(results.errors().get(partition)),
                                    null)));
                  }
                  if (progress.forked()) {
                    return previous;
                  }
                  return findRollback(partition, fork.answers())
                      .or(() -> previous)
                      .or(
                          () ->
                              Optional.of(
                                  new WaitCause(
                                      "partition %d: %s".formatted(partition, progress.cause()),
                                      null)));
                });
      }
      return cause.thenCompose(this::awaitFork);
    }

    /**
     * A site that follows this epoch sends no copy. If {@code partition} has not forked after such
     * an answer, it never will.
     */
    private Optional<WaitCause> findRollback(int partition, Map<String, PartitionAnswer> answers) {
      return answers.entrySet().stream()
          .filter(answer -> answer.getValue().history().getLastEpoch() == epoch)
          .findFirst()
          .map(
              answer ->
                  new WaitCause(
                      "in partition %d, %s already follows this promotion, so %s has returned to older disks. Promote that sink, or repeat `promote` here"
                          .formatted(partition, answer.getKey(), context.getSiteName()),
                      WaitCause.Command.PROMOTE));
    }

    private CompletableFuture<?> awaitFork(Optional<WaitCause> cause) {
      return context
          .control()
          .pollUntil(
              this::listUnforkedPartitions,
              unforked -> unforked.isEmpty() || !context.getDocument().epochs().hasCandidacy(epoch),
              context.control().computeDeadline(FORK_TIMEOUT))
          .thenCompose(
              unforked ->
                  updateCandidacy(
                      List.of(),
                      current ->
                          unforked.isEmpty()
                              ? current.becomeSource()
                              : current.withWaitCause(cause.orElse(null))));
    }

    private CompletableFuture<List<Integer>> listUnforkedPartitions() {
      return context
          .collector()
          .sampleTakeoverStatuses()
          .thenApply(
              results ->
                  context.getPartitions().stream()
                      .filter(
                          partition -> {
                            TakeoverStatus status = results.values().get(partition);
                            return status == null
                                || !status.source()
                                || status.replication().epoch() != epoch;
                          })
                      .toList());
    }

    /** Merges {@code reports}, and then applies {@code change} if the candidacy still exists. */
    private CompletableFuture<SiteMetadata> updateCandidacy(
        List<SiteReport> reports, UnaryOperator<SiteMetadata> change) {
      return context
          .metadata()
          .updateDocument(
              document -> {
                SiteMetadata merged = context.getRules().mergeReports(document, reports);
                return merged.epochs().hasCandidacy(epoch) ? change.apply(merged) : merged;
              });
    }
  }

  /** Without a majority, the epoch must not lose what the sites of the probe hold. */
  private static List<String> listRequiredSites(Candidacy candidacy) {
    return candidacy.kind() == Kind.RESTORE || !Epochs.hasMajorityLevel(candidacy.getEpoch())
        ? candidacy.expectedSites()
        : List.of();
  }

  private SiteMetadata beginFork(SiteMetadata document, PromotionQuorum quorum) {
    Candidacy candidacy = Objects.requireNonNull(document.epochs().candidacy());
    if (candidacy.forking()) {
      return document;
    }
    SiteMetadata result =
        PromiseRules.mergeMembership(document, quorum.getMembership()).beginFork();
    return queries
        .getContactTimes()
        .storeTimes(
            result
                .withMembership(
                    inheritFailover(
                        quorum
                            .recordVoters(result.membership(), candidacy.record().forced())
                            .retainCandidate(candidacy.record().sourceSite()),
                        quorum,
                        candidacy.getEpoch()))
                .withEpochs(
                    result
                        .epochs()
                        .withCandidacy(candidacy.markForking())
                        .withUnansweredSites(quorum.listUnansweredSites()))
                .withWaitCause(null));
  }

  /** A source without a majority would get no lease, and its operator has accepted two writers. */
  private static SiteMembership inheritFailover(
      SiteMembership membership, PromotionQuorum quorum, long epoch) {
    if (!membership.failover().requiresLease()) {
      return membership;
    }
    return Epochs.hasMajorityLevel(epoch)
        ? membership.recordFence(quorum.computeFence(epoch))
        : membership.changeFailoverMode(FailoverState.Mode.MANUAL);
  }

  private static List<SiteReport> listReports(SortedMap<String, PromiseReply> replies) {
    return replies.values().stream().map(PromiseReply::report).toList();
  }

  private static boolean hasPromise(SortedMap<String, PromiseReply> replies) {
    return replies.values().stream().anyMatch(reply -> reply.refusal() == null);
  }

  private static @Nullable String findRefusal(SortedMap<String, PromiseReply> replies) {
    return replies.values().stream()
        .filter(reply -> reply.refusal() != null)
        .map(
            reply ->
                "%s refuses the promotion, because %s"
                    .formatted(reply.report().site(), reply.refusal()))
        .findFirst()
        .orElse(null);
  }
}
