package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.REFUSED;
import static io.headwater.cluster.model.OperationException.Kind.UNAVAILABLE;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.model.Candidacy.Kind;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.EpochState;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.sites.PromiseRules;
import io.headwater.cluster.sites.PromotionQuorum;
import io.headwater.cluster.sites.SiteAnswer;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.cluster.sites.SiteQueries;
import io.headwater.record.Epochs;
import io.headwater.replication.state.ReplicationStatus.Promotion;
import io.headwater.replication.takeover.DonorSelection;
import io.headwater.replication.takeover.LossWindows;
import io.headwater.replication.takeover.PartitionAnswer;
import io.headwater.replication.takeover.PromotionRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Probes the members for one promotion of {@code candidate}. A probe changes nothing. */
final class PromotionPlanner {
  /** A candidacy that the answers of {@code quorum} permit, unless there is a {@code refusal}. */
  record Plan(
      Candidacy candidacy, PromotionQuorum quorum, PromotionQuorum.@Nullable Refusal refusal) {
    Plan requireAccepted() {
      if (refusal != null) {
        throw new OperationException(REFUSED, refusal.message());
      }
      return this;
    }

    /** Returns the highest epoch that a site may have forked, or null if there is none. */
    @Nullable EpochRecord findBaseEpoch() {
      List<EpochRecord> epochs = quorum.listActiveEpochs();
      return epochs.isEmpty() ? null : epochs.getLast();
    }
  }

  /** Covers a reconnection, and the time in which a sink notices that its source is silent. */
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(2500);

  /** The wait for a needed site, which may be stalled or starting, before force is advised. */
  private static final Duration NEEDED_SITE_TIMEOUT = Duration.ofSeconds(10);

  private final SiteContext context;
  private final SiteQueries queries;
  private final String candidate;
  private final PromotionOptions options;
  private final Map<String, String> handshakeRefusals = new TreeMap<>();
  private List<String> connectedSites = List.of();

  PromotionPlanner(
      SiteContext context, SiteQueries queries, String candidate, PromotionOptions options) {
    this.context = context;
    this.queries = queries;
    this.candidate = candidate;
    this.options = options;
  }

  /**
   * Probes until the answers permit a candidacy of {@code kind}, or until the timeout of the last
   * ones.
   *
   * @param optionalSite null, or a site whose answer is awaited only if the others' do not suffice
   * @param checksSource whether a working source refuses the candidacy
   */
  CompletableFuture<Plan> planCandidacy(
      Kind kind, @Nullable String optionalSite, boolean checksSource) {
    long startNanos = context.control().clock().getNanoTime();
    return context
        .control()
        .pollUntil(
            () ->
                context
                    .metadata()
                    .readDocument()
                    .thenCompose(document -> probeSites(document, kind, optionalSite, checksSource))
                    .thenCompose(this::recordLinkStates),
            plan -> context.control().hasPassed(startNanos + getProbeTimeout(plan).toNanos()),
            context.control().computeDeadline(ControlContext.TRANSIENT_STATE_TIMEOUT))
        .thenApply(
            plan ->
                plan.orElseThrow(
                    () ->
                        new OperationException(
                            UNAVAILABLE,
                            candidate + " does not answer; the switchover was cancelled")));
  }

  /** Returns {@code candidacy} for the drain {@code drainId} of the source's {@code epoch}. */
  Candidacy createHandover(Candidacy candidacy, String source, long drainId, long epoch) {
    // The source may have raised its epoch since the probe.
    EpochRecord record =
        epoch == candidacy.baseEpoch()
            ? candidacy.record()
            : createRecord(
                Epochs.createSuccessor(
                    Math.max(epoch, candidacy.getEpoch() - 1), context.control().random()),
                Kind.HANDOVER);
    List<String> sites =
        Stream.concat(Stream.of(source), candidacy.expectedSites().stream()).distinct().toList();
    return new Candidacy(record, Kind.HANDOVER, epoch, drainId, sites, false);
  }

  /** Returns the report of a dry run. It ignores the source, which may stop answering. */
  PromotionReport forecastPromotion(Plan plan, Map<String, Long> contactMillis) {
    PromotionQuorum.Refusal refusal = plan.refusal();
    EpochRecord base = plan.findBaseEpoch();
    PromotionQuorum quorum = plan.quorum();
    if (refusal != null && !refusal.lacksSites()) {
      plan.requireAccepted();
    }
    Kind kind = options.getKind().isForced() ? options.getKind() : Kind.FORCED;
    PromotionRequest request = quorum.createRequest(plan.candidacy().getEpoch(), kind);
    long nowMillis = context.control().clock().getWallTimeMillis();
    SortedMap<Integer, Promotion> forecasts = new TreeMap<>();
    for (int partition : context.group().getDocument().placement().getPartitions()) {
      SortedMap<String, PartitionAnswer> answers = quorum.getAnswers(partition);
      if (base != null && !base.sourceSite().equals(candidate)) {
        answers.remove(base.sourceSite());
      }
      if (!answers.containsKey(candidate)
          || !(DonorSelection.selectDonors(request, answers)
              instanceof DonorSelection.Choice choice)) {
        throw new OperationException(
            REFUSED,
            refusal != null
                ? refusal.message()
                : "without its source, partition %d of %s cannot be promoted"
                    .formatted(partition, candidate));
      }
      forecasts.put(partition, LossWindows.forecastPromotion(request, answers, choice, nowMillis));
    }
    return PromotionReport.createForecast(
            plan.candidacy().getEpoch(),
            quorum.listUnansweredSites(),
            refusal == null ? null : refusal.message(),
            forecasts)
        .includeSilentMembers(
            context.getDocument().withMembership(quorum.getMembership()),
            quorum.listUnansweredSites(),
            site -> contactMillis.getOrDefault(site, 0L));
  }

  /**
   * Stores {@code candidacy} in place of any other, at its candidate. Without a majority or another
   * site to ask, the site also promises it.
   *
   * @param membership the newest members
   */
  static SiteMetadata storeCandidacy(
      SiteMetadata document, Candidacy candidacy, SiteMembership membership, long rootEpoch) {
    EpochState epochs = document.epochs().endCandidacy();
    if (epochs.promise() >= candidacy.getEpoch()
        || epochs.getLastActiveEpoch() > candidacy.baseEpoch()
        || epochs.isWithdrawn(candidacy.getEpoch())) {
      throw createSupersededError(document);
    }
    SiteMetadata result =
        PromiseRules.mergeMembership(document, membership)
            .withEpochs(epochs.withRootEpoch(rootEpoch).withCandidacy(candidacy))
            .withWaitCause(null);
    result =
        result.withMembership(result.membership().retainCandidate(candidacy.record().sourceSite()));
    return Epochs.hasMajorityLevel(candidacy.getEpoch()) && !candidacy.expectedSites().isEmpty()
        ? result
        : result.promiseEpoch(candidacy.record());
  }

  static OperationException createSupersededError(SiteMetadata document) {
    return createSupersededError(document.epoch(), document.sourceSite());
  }

  static OperationException createSupersededError(long epoch, String sourceSite) {
    return new OperationException(
        REFUSED,
        "the promotion was superseded by the epoch %s of %s. To replace that source, repeat the command or use `switchover`"
            .formatted(Epochs.formatEpoch(epoch), sourceSite));
  }

  /** Returns for how long further probes may improve {@code result}. */
  private Duration getProbeTimeout(Optional<Plan> result) {
    List<String> awaitedSites = listAwaitedSites(result);
    if (awaitedSites.stream()
        .anyMatch(site -> site.equals(context.getSiteName()) || connectedSites.contains(site))) {
      return ControlContext.TRANSIENT_STATE_TIMEOUT;
    }
    Plan plan = result.orElse(null);
    if (plan == null || plan.refusal() == null) {
      return awaitedSites.isEmpty() ? Duration.ZERO : PROBE_TIMEOUT;
    }
    if (!plan.refusal().lacksSites()) {
      return Duration.ZERO;
    }
    return options.dryRun() && !options.restore() ? PROBE_TIMEOUT : NEEDED_SITE_TIMEOUT;
  }

  /** Force needs no sink, but loses less with one that is reconnecting or stalled. */
  private List<String> listAwaitedSites(Optional<Plan> result) {
    if (result.isEmpty()) {
      return List.of(candidate);
    }
    Plan plan = result.get();
    if (plan.refusal() != null) {
      return plan.refusal().lacksSites() ? plan.quorum().listIncompleteSites() : List.of();
    }
    return plan.candidacy().kind() == Kind.FORCED
        ? plan.quorum().listMissingSinks(plan.candidacy().getEpoch())
        : List.of();
  }

  /** Tells a stalled site, and one that refuses connections, from one that is lost. */
  private CompletableFuture<Optional<Plan>> recordLinkStates(Optional<Plan> plan) {
    List<String> sites = listAwaitedSites(plan);
    if (sites.isEmpty()) {
      return CompletableFuture.completedFuture(plan);
    }
    return context
        .collector()
        .getSiteStatus()
        .thenApply(
            status -> {
              connectedSites = sites.stream().filter(status::isConnectedTo).toList();
              if (candidate.equals(context.getSiteName())) {
                sites.forEach(
                    site ->
                        handshakeRefusals.compute(
                            site, (_, _) -> status.findHandshakeRefusal(site)));
              }
              return plan;
            });
  }

  private CompletableFuture<Optional<Plan>> probeSites(
      SiteMetadata document, Kind kind, @Nullable String optionalSite, boolean checksSource) {
    Map<String, CompletableFuture<Optional<SiteAnswer>>> probes = new TreeMap<>();
    for (String site : document.listRemoteSites()) {
      // A restored site has lost its list of the members.
      if (options.restore() || document.membership().isMember(site)) {
        probes.put(site, queries.probeSite(site));
      }
    }
    probes.computeIfAbsent(context.getSiteName(), queries::probeSite);
    probes.computeIfAbsent(candidate, queries::probeSite);

    Predicate<Map<String, SiteAnswer>> isSufficient =
        answers ->
            optionalSite != null
                && probes.entrySet().stream()
                    .allMatch(
                        probe ->
                            probe.getKey().equals(optionalSite)
                                || answers.containsKey(probe.getKey()))
                && createPlan(document, answers, kind, checksSource)
                    .filter(plan -> plan.refusal() == null)
                    .isPresent();
    return SiteQueries.collectResults(
            probes.keySet(), site -> Objects.requireNonNull(probes.get(site)), isSufficient::test)
        .thenApply(answers -> createPlan(document, answers, kind, checksSource));
  }

  private Optional<Plan> createPlan(
      SiteMetadata document, Map<String, SiteAnswer> answers, Kind kind, boolean checksSource) {
    if (!answers.containsKey(candidate)) {
      return Optional.empty();
    }
    var quorum =
        new PromotionQuorum(
            candidate, answers, document.placement().getPartitions(), handshakeRefusals);
    long floor = quorum.getSuccessorFloor();
    if (options.aboveEpoch() > 0) {
      floor = Math.max(floor, Epochs.getHighestEpoch(options.aboveEpoch()));
    }
    long epoch =
        quorum.hasMajority()
            ? Epochs.createSuccessor(floor, context.control().random())
            : Epochs.createMinoritySuccessor(floor, context.control().random());

    PromotionQuorum.Refusal refusal =
        kind == Kind.RESTORE
            ? new RestoreQuorum(candidate, quorum, answers, options.ignoredSites())
                .findRefusal(epoch, listKnownSites(document))
            : quorum.findRefusal(epoch, kind, List.of());
    String activeSource = checksSource ? quorum.findActiveSource() : null;
    if (refusal == null && activeSource != null) {
      refusal =
          new PromotionQuorum.Refusal(
              activeSource
                  + (options.restore()
                      ? ". This site follows that source as a sink; add --force to replace the source instead"
                      : ". Restore the link to that source and repeat the command, or add --force to replace it and lose the writes that `promote --dry-run` reports"),
              /* lacksSites= */ true);
    }
    // If all needed sites take part, --force loses nothing that a sink has served.
    Kind neededKind =
        kind == Kind.FORCED
                && !options.restore()
                && quorum.findRefusal(epoch, Kind.REPLACEMENT, List.of()) == null
            ? Kind.REPLACEMENT
            : kind;
    List<EpochRecord> activeEpochs = quorum.listActiveEpochs();
    var candidacy =
        new Candidacy(
            createRecord(epoch, neededKind),
            neededKind,
            activeEpochs.isEmpty() ? Epochs.NONE : activeEpochs.getLast().epoch(),
            0,
            quorum.listAnsweringSites(),
            false);
    return Optional.of(new Plan(candidacy, quorum, refusal));
  }

  /**
   * Returns the sites that the operator or this host names, unlike those that only another site
   * does.
   */
  private List<String> listKnownSites(SiteMetadata document) {
    List<String> markedSites = context.control().siteMarker().getRemoteSites();
    return document.listRemoteSites().stream()
        .filter(site -> document.membership().isMember(site) || markedSites.contains(site))
        .toList();
  }

  private EpochRecord createRecord(long epoch, Kind kind) {
    return EpochRecord.create(
        epoch,
        candidate,
        context.control().clock().getWallTimeMillis(),
        /* forced= */ kind.isForced() || kind == Kind.RESTORE);
  }
}
