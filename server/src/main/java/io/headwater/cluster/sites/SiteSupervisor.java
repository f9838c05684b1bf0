package io.headwater.cluster.sites;

import io.headwater.binary.ByteReader;
import io.headwater.cluster.model.EpochState;
import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.record.Epochs;
import io.headwater.replication.ReplicationControl;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes the steps between sites that no command waits for. It is the entry to this package. */
public final class SiteSupervisor {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

  /** While the partitions change their role; {@link #getSampleInterval} adds to it. */
  private static final Duration MIN_SAMPLE_INTERVAL = Duration.ofMillis(50);

  /** The time in which reachable sites report to a new coordinator. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(3);

  /** Partitions repeat an epoch. One that the site ignores must not take effect much later. */
  private static final Duration OBSERVATION_LIFETIME = Duration.ofSeconds(2);

  private static final Duration RESUMPTION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CATCH_UP_INTERVAL = Duration.ofMillis(500);

  private final SiteContext context;
  private final SiteQueries queries;
  private final SiteGossip gossip;
  private final CandidacyDriver driver;
  private final LearnerAdmission admission;
  private final CatchUpBarrier catchUp;
  private final RemovalPauses removalPauses;
  private final BackgroundStep catchUpCheck;
  private final BackgroundStep sampling;
  private final BackgroundStep resumption;

  /** Null unless this node is the coordinator and has sampled the partitions. */
  private @Nullable PartitionSummary partitions;

  private long reportDeadlineNanos;
  private long observedEpoch = Epochs.NONE;
  private String observedSource = "";
  private long observationExpiryNanos;

  public SiteSupervisor(SiteContext context, LocalNode node) {
    this.context = context;
    queries = new SiteQueries(context);
    gossip = new SiteGossip(context, node);
    reportDeadlineNanos = context.control().computeDeadline(REPORT_DELAY);
    driver = new CandidacyDriver(context, queries);
    catchUp = new CatchUpBarrier(context, queries);
    removalPauses = new RemovalPauses(context.control());
    catchUpCheck = new BackgroundStep(context.control(), "the check of the joining sites");
    admission = new LearnerAdmission(context, queries, catchUp, node);
    sampling = new BackgroundStep(context.control(), "the sample of the partitions");
    resumption = new BackgroundStep(context.control(), "the promotion of the previous source");
  }

  /** {@code controls} returns the local replica of a partition. */
  public void registerHandlers(CallServer server, IntFunction<ReplicationControl> controls) {
    queries.registerHandlers(server, controls);
    admission.registerHandlers(server, controls);
    CandidacyDriver.registerHandlers(server, controls);
  }

  public SiteQueries getQueries() {
    return queries;
  }

  /** Returns the recent reports of other sites, which only the coordinator receives. */
  public Collection<SiteReport> getReports() {
    return gossip.getReports().values();
  }

  public void handleGossip(String remoteSite, ByteReader reader) {
    gossip.handleMessage(remoteSite, reader).ifPresent(queries.getContactTimes()::recordReport);
  }

  /** Notes a higher epoch that a partition of this node has heard of from a member. */
  public void observeEpoch(long epoch, String sourceSite) {
    if (epoch > observedEpoch) {
      observationExpiryNanos = context.control().computeDeadline(OBSERVATION_LIFETIME);
      observedEpoch = epoch;
      observedSource = sourceSite;
    }
  }

  /** Acts on a new document without waiting for the next tick. */
  public void advanceSite() {
    if (context.isCoordinator()) {
      driver.advanceCandidacy();
      if (partitions != null) {
        gossip.sendReports(partitions);
      }
    }
  }

  /**
   * Takes the steps that are due.
   *
   * @param resumeSource promotes this site. It runs if the site was the source until it promised an
   *     epoch that is now withdrawn.
   */
  public void handleTick(Supplier<CompletableFuture<?>> resumeSource) {
    gossip.expireReports();
    if (context.control().hasPassed(observationExpiryNanos)) {
      observedEpoch = Epochs.NONE;
    }
    if (!context.isCoordinator()) {
      partitions = null;
      reportDeadlineNanos = context.control().computeDeadline(REPORT_DELAY);
      return;
    }
    sampling.startIfDue(getSampleInterval(), this::samplePartitions);
    checkJoiningSites();
    advanceSite();
    if (context.getDocument().epochs().shouldResumeSource(context.getSiteName())) {
      resumption.startIfDue(RESUMPTION_INTERVAL, resumeSource);
    }
  }

  /** Returns {@code document} with what this node has learned. */
  public SiteMetadata computeDocument(SiteMetadata document) {
    PartitionSummary summary = partitions;
    SiteMetadata result = document;
    if (summary != null) {
      result = gossip.mergeReports(applySummary(result, summary), summary);
      result = context.getRules().recordLostSource(result, gossip.getReports().values());
      if (result.voterState().voter()
          && !summary.hasLearner()
          && summary.exactEpoch() == result.epoch()) {
        // A partition on former disks serves again without an admission.
        result = result.withVoterState(result.voterState().withWaitCause(null));
      }
    }
    result = context.getRules().observeEpoch(result, observedEpoch, observedSource);
    if (summary == null || !result.epochs().isSource()) {
      return result;
    }
    var rules =
        new SourceRules(context.control(), List.copyOf(gossip.getReports().values()), catchUp);
    result = queries.getContactTimes().storeReadmissions(rules.updateMembership(result));
    result = removalPauses.endExpiredPauses(result);
    // A source that lacks its data raises its epoch only for an operator's reset.
    return summary.hasLearner() && SourceRules.getOverriddenEpoch(result) < result.epoch()
        ? result
        : rules.planRaise(result, context.control().hasPassed(reportDeadlineNanos));
  }

  /** Completes the metadata of an earlier release, or of a site that has lost only its metadata. */
  private SiteMetadata applySummary(SiteMetadata document, PartitionSummary summary) {
    EpochState epochs = document.epochs();
    if (epochs.promise() == Epochs.NONE) {
      return document;
    }
    SiteMetadata result =
        epochs.rootEpoch() == Epochs.NONE
            ? document.withEpochs(epochs.withRootEpoch(summary.rootEpoch()))
            : document;
    if (epochs.isSource()
        || epochs.candidacy() != null
        || summary.sourceEpoch() != epochs.promise()) {
      return result;
    }
    SiteMembership membership = result.membership();
    if (membership.revision().epoch() == Epochs.NONE) {
      for (String site : membership.listMembers()) {
        membership =
            membership.updateSite(
                site, member -> member.withIncarnation(SiteMember.UNKNOWN_INCARNATION));
      }
    }
    return result.withMembership(membership).becomeSource();
  }

  /** A learner is checked when it requests its admission. */
  private void checkJoiningSites() {
    SiteMetadata document = context.getDocument();
    List<SiteReport> reports =
        getReports().stream()
            .filter(
                report -> document.membership().hasState(report.site(), SiteMember.State.JOINING))
            .filter(
                report ->
                    !report.hasLearner() && report.partitions().exactEpoch() == document.epoch())
            .toList();
    if (document.epochs().isSource() && !reports.isEmpty()) {
      catchUpCheck.startIfDue(
          CATCH_UP_INTERVAL,
          () ->
              CompletableFuture.allOf(
                  reports.stream()
                      .map(report -> catchUp.awaitCatchUp(document, report))
                      .toArray(CompletableFuture<?>[]::new)));
    }
  }

  private Duration getSampleInterval() {
    SiteMetadata document = context.getDocument();
    boolean settled =
        partitions != null
            && (document.epoch() == Epochs.NONE
                || document.epochs().isSource()
                || (partitions.exactEpoch() == document.epoch()
                    && !partitions.hasLearner()
                    && document.voterState().voter()));
    return settled
        ? SAMPLE_INTERVAL
        : MIN_SAMPLE_INTERVAL.plusMillis(4L * context.getPartitions().size());
  }

  private CompletableFuture<?> samplePartitions() {
    return context
        .collector()
        .sampleTakeoverStatuses()
        .thenAccept(
            statuses -> {
              if (!statuses.values().isEmpty()) {
                partitions = PartitionSummary.summarizePartitions(statuses);
                admission.handleSample(statuses);
              }
            });
  }
}
