package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.REFUSED;
import static io.headwater.cluster.model.OperationException.Kind.UNAVAILABLE;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.model.Candidacy.Kind;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.WaitCause;
import io.headwater.cluster.operations.DrainMessages.Reply;
import io.headwater.cluster.operations.PromotionPlanner.Plan;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.sites.ContactTimes;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.cluster.sites.SiteQueries;
import io.headwater.record.Epochs;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.ReplicationStatus.Promotion;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One command that makes this site the source. It probes the members, has a reachable source
 * drained, and stores a {@link Candidacy}. That is its only decision, so the promotion finishes
 * without it, and repeating the command waits and reports.
 */
final class PromotionCoordinator {
  private static final Duration PROMOTION_TIMEOUT = Duration.ofMinutes(2);

  /** The time for a drained source's promise, or for another command's candidacy. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

  /** After this long, the sites are probed again before a failover. */
  private static final Duration PLAN_LIFETIME = Duration.ofSeconds(1);

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(15);

  private final SiteContext context;
  private final PromotionOptions options;
  private final PromotionPlanner planner;
  private final ContactTimes contactTimes;

  /** The candidacy that the site had when this command began to probe. */
  private long previousCandidacyEpoch = Epochs.NONE;

  private long previousPromise = Epochs.NONE;
  private @Nullable DrainResult drainResult;

  /** The command fails if its candidacy lacks sites without interruption until then. */
  private long quorumDeadlineNanos;

  PromotionCoordinator(SiteContext context, SiteQueries queries, PromotionOptions options) {
    this.context = context;
    this.options = options;
    contactTimes = queries.getContactTimes();
    planner = new PromotionPlanner(context, queries, context.getSiteName(), options);
  }

  CompletableFuture<PromotionReport> promoteSite() {
    return context
        .pollDocument(
            document -> options.dryRun() || !isCandidate(document) || needsOperator(document),
            HANDOVER_TIMEOUT)
        .thenCompose(
            document ->
                (options.force() || options.restore()) && document.epochs().isSource()
                    ? context
                        .collector()
                        .awaitTakeoverStatuses()
                        .thenCompose(
                            statuses ->
                                startPromotion(
                                    document, statuses.stream().anyMatch(TakeoverStatus::learner)))
                    : startPromotion(document, /* admitsLearner= */ false));
  }

  /**
   * Promotes the previous source after its successor has withdrawn. It replaces no other source.
   */
  CompletableFuture<?> resumeSource() {
    return planner
        .planCandidacy(Kind.FAILOVER, null, /* checksSource= */ true)
        .thenCompose(
            plan -> {
              EpochRecord base = plan.requireAccepted().findBaseEpoch();
              return context
                  .metadata()
                  .updateDocument(
                      document ->
                          document.epochs().shouldResumeSource(context.getSiteName())
                                  && base != null
                                  && base.sourceSite().equals(context.getSiteName())
                              ? storeCandidacy(document, plan, plan.candidacy())
                              : document);
            });
  }

  /** Replaces a source that a majority has not heard for the failover timeout. */
  CompletableFuture<PromotionReport> replaceSilentSource() {
    SiteMetadata silent = context.getDocument();
    return planner
        .planCandidacy(Kind.AUTOMATIC, silent.sourceSite(), /* checksSource= */ false)
        .thenCompose(
            plan ->
                context
                    .metadata()
                    .updateDocument(
                        document -> {
                          if (isCandidate(document) || document.epochs().isSource()) {
                            return document;
                          }
                          if (!document.isFailoverDue()
                              || plan.candidacy().baseEpoch() > silent.epoch()) {
                            throw new OperationException(
                                REFUSED, "a source has answered meanwhile");
                          }
                          return storeCandidacy(document, plan.requireAccepted(), plan.candidacy());
                        }))
        .thenCompose(_ -> awaitCandidacy());
  }

  /**
   * Decides what the command has to do.
   *
   * @param admitsLearner whether this source is promoted again, because a partition has lost its
   *     data or was restored
   */
  private CompletableFuture<PromotionReport> startPromotion(
      SiteMetadata document, boolean admitsLearner) {
    boolean exceedsOption = Epochs.getNumber(document.epoch()) > options.aboveEpoch();
    if (document.epochs().isSource() && exceedsOption && !admitsLearner) {
      if (Epochs.getNumber(document.epochs().sourceSinceEpoch()) <= 1 && !options.restore()) {
        throw new OperationException(REFUSED, context.getSiteName() + " is already the source");
      }
      return awaitWrites(document);
    }
    if (isCandidate(document)
        && document.epochs().hasCandidacy(document.epoch())
        && exceedsOption
        && !needsOperator(document)
        && !options.force()
        && !options.dryRun()) {
      return awaitCandidacy();
    }
    rememberState(document);

    String source = document.sourceSite();
    if (options.force() && !options.dryRun()) {
      drainResult = source.equals(context.getSiteName()) ? null : DrainResult.SKIPPED;
      return planner
          .planCandidacy(options.getKind(), null, /* checksSource= */ false)
          .thenCompose(plan -> runCandidacy(plan.requireAccepted(), plan.candidacy()));
    }
    CompletableFuture<Plan> probe =
        planner.planCandidacy(options.getKind(), source, /* checksSource= */ options.restore());
    if (options.dryRun()) {
      return probe.thenCombine(contactTimes.requestTimes(), planner::forecastPromotion);
    }
    // A lost source's silence is measured during the probe.
    SourceDrain drain = createDrain(source);
    CompletableFuture<?> observation =
        options.restore() || !document.listRemoteSites().contains(source)
            ? CompletableFuture.completedFuture(null)
            : drain.observeSource(probe);
    return probe
        .thenApply(Plan::requireAccepted)
        .thenCompose(plan -> observation.thenCompose(_ -> drainSource(document, plan, drain)));
  }

  private SourceDrain createDrain(String source) {
    return new SourceDrain(context.control(), context.collector(), context.calls(), source);
  }

  private CompletableFuture<PromotionReport> drainSource(
      SiteMetadata document, Plan plan, SourceDrain observed) {
    EpochRecord base = plan.findBaseEpoch();
    if (options.restore()
        || base == null
        || !document.listRemoteSites().contains(base.sourceSite())) {
      return runCandidacy(plan, plan.candidacy());
    }
    long planExpiryNanos = context.control().computeDeadline(PLAN_LIFETIME);
    return (base.sourceSite().equals(document.sourceSite())
            ? observed
            : createDrain(base.sourceSite()))
        .drainSource(base.epoch())
        .thenCompose(
            reply -> {
              drainResult = reply.result();
              if (reply.result() == DrainResult.DRAINED) {
                return runHandover(plan, base.sourceSite(), reply);
              }
              boolean planCurrent =
                  reply.result() == DrainResult.UNREACHABLE
                      && plan.quorum().findActiveSource() == null
                      && !context.control().hasPassed(planExpiryNanos);
              return planCurrent
                  ? runCandidacy(plan, plan.candidacy())
                  : runFailover(base.sourceSite());
            });
  }

  private CompletableFuture<PromotionReport> runFailover(String source) {
    boolean lostData = drainResult == DrainResult.SOURCE_LOST_DATA;
    boolean answers = lostData || drainResult == DrainResult.NOT_SOURCE;
    return planner
        .planCandidacy(
            lostData ? Kind.REPLACEMENT : Kind.FAILOVER,
            answers ? null : source,
            /* checksSource= */ !lostData)
        .thenCompose(plan -> runCandidacy(plan, plan.candidacy()));
  }

  private CompletableFuture<PromotionReport> runHandover(Plan first, String source, Reply reply) {
    // With two sites, the first probe has not waited for the source.
    CompletableFuture<Plan> complete =
        Epochs.hasMajorityLevel(first.candidacy().getEpoch())
            ? CompletableFuture.completedFuture(first)
            : planner.planCandidacy(Kind.HANDOVER, null, /* checksSource= */ false);
    return complete.thenCompose(
        plan ->
            runCandidacy(
                plan,
                planner.createHandover(plan.candidacy(), source, reply.drainId(), reply.epoch())));
  }

  /** Stores {@code candidacy}, unless a concurrent command has stored or finished one. */
  private CompletableFuture<PromotionReport> runCandidacy(Plan plan, Candidacy candidacy) {
    return context
        .metadata()
        .updateDocument(
            document -> {
              if (hasNewCandidacy(document)) {
                return document;
              }
              // The command fails, so a handover that it has given up must not proceed later.
              return plan.refusal() == null
                  ? storeCandidacy(document, plan, candidacy)
                  : endUnpromisedHandover(document);
            })
        .thenCompose(
            document -> {
              if (!hasNewCandidacy(document)) {
                plan.requireAccepted();
              }
              if (!document.epochs().hasCandidacy(candidacy.getEpoch())
                  && document.epoch() != candidacy.getEpoch()
                  && drainResult != DrainResult.DRAINED) {
                drainResult = null;
              }
              return candidacy.kind() == Kind.HANDOVER ? awaitHandover() : awaitCandidacy();
            });
  }

  private static SiteMetadata storeCandidacy(
      SiteMetadata document, Plan plan, Candidacy candidacy) {
    return PromotionPlanner.storeCandidacy(
        document, candidacy, plan.quorum().getMembership(), plan.quorum().getRootEpoch());
  }

  private static SiteMetadata endUnpromisedHandover(SiteMetadata document) {
    return awaitsHandover(document)
        ? document.withEpochs(document.epochs().endCandidacy())
        : document;
  }

  private CompletableFuture<PromotionReport> awaitHandover() {
    return context
        .pollDocument(document -> !awaitsHandover(document), HANDOVER_TIMEOUT)
        .thenCompose(
            document -> {
              if (!awaitsHandover(document)) {
                return awaitCandidacy();
              }
              rememberState(document);
              drainResult = DrainResult.INTERRUPTED;
              return runFailover(document.sourceSite());
            });
  }

  private CompletableFuture<PromotionReport> awaitCandidacy() {
    restartQuorumTimeout();
    return context
        .pollDocument(
            document -> {
              if (!needsOperator(document)) {
                restartQuorumTimeout();
              }
              return !isCandidate(document) || context.control().hasPassed(quorumDeadlineNanos);
            },
            PROMOTION_TIMEOUT)
        .thenCompose(
            document -> {
              WaitCause waitCause = document.waitCause();
              if (isCandidate(document)) {
                throw new OperationException(
                    UNAVAILABLE,
                    "the promotion continues, and repeating this command waits for it"
                        + (waitCause == null ? "" : "; " + waitCause.cause()));
              }
              if (document.epochs().isSource()) {
                return awaitWrites(document);
              }
              throw waitCause == null
                  ? PromotionPlanner.createSupersededError(document)
                  : new OperationException(
                      REFUSED, "the promotion was withdrawn: " + waitCause.cause());
            });
  }

  private void restartQuorumTimeout() {
    quorumDeadlineNanos = context.control().computeDeadline(ControlContext.TRANSIENT_STATE_TIMEOUT);
  }

  /** Waits until all partitions accept writes, and stores the report. */
  private CompletableFuture<PromotionReport> awaitWrites(SiteMetadata promoted) {
    long epoch = promoted.epochs().sourceSinceEpoch();
    int partitionCount = promoted.placement().getPartitions().size();
    return context
        .control()
        .pollUntil(
            context.collector()::getTakeoverStatuses,
            results -> collectPromotions(results, epoch).size() == partitionCount,
            context.control().computeDeadline(WRITE_TIMEOUT))
        .thenCompose(
            results -> {
              SortedMap<Integer, Promotion> promotions = collectPromotions(results, epoch);
              if (promotions.size() < partitionCount) {
                throw new OperationException(
                    UNAVAILABLE,
                    "%s is the source, but only %d of %d partitions accept writes after %d s; see `status`"
                        .formatted(
                            context.getSiteName(),
                            promotions.size(),
                            partitionCount,
                            WRITE_TIMEOUT.toSeconds()));
              }
              PromotionReport report =
                  PromotionReport.combinePartitions(promoted.epochs(), promotions)
                      .includeSilentMembers(
                          promoted,
                          results.values().values().stream()
                              .map(TakeoverStatus::replication)
                              .toList());
              return context
                  .metadata()
                  .updateDocument(
                      current ->
                          current.epoch() == promoted.epoch()
                              ? current.withPromotion(report.withoutDetail())
                              : current)
                  .thenApply(_ -> report.withDetail(drainResult, report.partitions()));
            });
  }

  /** Returns the promotions of the partitions that accept writes in {@code epoch} or a raise. */
  private SortedMap<Integer, Promotion> collectPromotions(
      CallResults<TakeoverStatus> results, long epoch) {
    SortedMap<Integer, Promotion> promotions = new TreeMap<>();
    results
        .values()
        .forEach(
            (partition, takeoverStatus) -> {
              ReplicationStatus status = takeoverStatus.replication();
              if (status.epoch() > epoch && !status.sourceSite().equals(context.getSiteName())) {
                throw PromotionPlanner.createSupersededError(status.epoch(), status.sourceSite());
              }
              if (status.loadingCause() == LoadingCause.BEHIND_SINK && status.epoch() >= epoch) {
                throw new OperationException(
                    REFUSED,
                    "in partition %d, a sink holds writes that this source has lost. Promote that sink; or accept the loss with `sink reset`; or run `promote --force` here"
                        .formatted(partition));
              }
              Promotion promotion = status.promotion();
              if (status.epoch() >= epoch && status.acceptingWrites() && promotion != null) {
                promotions.put(partition, promotion);
              }
            });
    return promotions;
  }

  private void rememberState(SiteMetadata document) {
    Candidacy candidacy = document.epochs().candidacy();
    previousCandidacyEpoch = candidacy == null ? Epochs.NONE : candidacy.getEpoch();
    previousPromise = document.epoch();
  }

  /** Returns whether the site has begun or advanced a promotion since {@link #rememberState}. */
  private boolean hasNewCandidacy(SiteMetadata document) {
    if (isCandidate(document)) {
      return !document.epochs().hasCandidacy(previousCandidacyEpoch)
          || (document.epoch() != previousPromise
              && document.epoch() == previousCandidacyEpoch
              && !options.force());
    }
    long sinceEpoch = document.epochs().sourceSinceEpoch();
    return document.epochs().isSource()
        && (sinceEpoch > previousPromise || sinceEpoch == previousCandidacyEpoch);
  }

  private static boolean isCandidate(SiteMetadata document) {
    Candidacy candidacy = document.epochs().candidacy();
    return candidacy != null && candidacy.kind() != Kind.RAISE;
  }

  private static boolean awaitsHandover(SiteMetadata document) {
    Candidacy candidacy = document.epochs().candidacy();
    return candidacy != null
        && candidacy.kind() == Kind.HANDOVER
        && candidacy.getEpoch() != document.epoch();
  }

  private static boolean needsOperator(SiteMetadata document) {
    return document.waitCause() != null && document.waitCause().requiredCommand() != null;
  }
}
