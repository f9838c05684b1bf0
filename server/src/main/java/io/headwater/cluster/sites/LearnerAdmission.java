package io.headwater.cluster.sites;

import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.SinkSettings.Approval;
import io.headwater.cluster.model.SiteMember;
import io.headwater.cluster.model.SiteMembership;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.WaitCause;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.record.Epochs;
import io.headwater.replication.ReplicationControl;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes a learner a voter. The learner asks the source once it is an exact copy. It may have served
 * newer values on disks that it has lost, so the source first asks all other members whether its
 * epoch is still the highest.
 */
final class LearnerAdmission {
  /** {@code appliedResetId} is the reset that all partitions of the learner have begun, or 0. */
  record Request(SiteReport learner, long appliedResetId) {}

  /** The source's answer; the learner is admitted if {@code refusal} is null. */
  record Verdict(SiteReport source, @Nullable WaitCause refusal) {}

  private static final Procedure<Request, Verdict> REQUEST_ADMISSION =
      new Procedure<>("request_admission", Request.class, Verdict.class);
  private static final Procedure<Long, Boolean> ADMIT_LEARNER =
      new Procedure<>("admit_learner", Long.class, Boolean.class, Procedure.Effect.MUTATION);

  /** Exceeds the time for which the source waits for the other members. */
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final SiteContext context;
  private final SiteQueries queries;
  private final BackgroundStep step;

  LearnerAdmission(SiteContext context, SiteQueries queries) {
    this.context = context;
    this.queries = queries;
    step = new BackgroundStep(context.control(), "the request for admission");
  }

  void registerHandlers(CallServer server, IntFunction<ReplicationControl> controls) {
    server.registerProcedure(
        ADMIT_LEARNER, (partition, epoch) -> controls.apply(partition).admitLearner(epoch));
    context.remoteCalls().registerProcedure(REQUEST_ADMISSION, this::answerRequest);
  }

  /** Requests the admission if {@code statuses}, which are current, permit it. */
  void handleSample(CallResults<TakeoverStatus> statuses) {
    SiteMetadata document = context.getDocument();
    boolean voter = document.voterState().voter();
    List<Integer> learners =
        statuses.values().entrySet().stream()
            .filter(entry -> entry.getValue().learner())
            .map(Map.Entry::getKey)
            .toList();
    boolean ready =
        (voter ? !learners.isEmpty() : statuses.errors().isEmpty())
            && document.epoch() != Epochs.NONE
            && document.findSite(document.sourceSite()) != null
            && statuses.values().values().stream()
                .filter(status -> !voter || status.learner())
                .allMatch(
                    status -> status.exact() && status.replication().epoch() == document.epoch());
    if (ready) {
      SiteReport report =
          SiteReport.create(
              context.getSiteName(), document, PartitionSummary.summarizePartitions(statuses));
      long resetId = document.voterState().resetId();
      boolean resetApplied =
          statuses.values().values().stream().allMatch(status -> status.resetId() == resetId);
      step.startIfDue(
          RETRY_INTERVAL,
          () -> requestAdmission(new Request(report, resetApplied ? resetId : 0), learners));
    }
  }

  private CompletableFuture<?> requestAdmission(Request request, List<Integer> learners) {
    String source = request.learner().epochs().sourceSite();
    return context
        .remoteCalls()
        .callSite(source, REQUEST_ADMISSION, request, TIMEOUT)
        .thenCompose(
            verdict ->
                verdict.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : applyVerdict(request.learner(), verdict.get(), learners));
  }

  private CompletableFuture<SiteMetadata> applyVerdict(
      SiteReport request, Verdict verdict, List<Integer> learners) {
    WaitCause refusal = verdict.refusal();
    return context
        .calls()
        .callLeaders(
            ADMIT_LEARNER, request.getPromise(), refusal == null ? learners : List.of(), TIMEOUT)
        .thenCompose(
            results -> {
              boolean admitted = refusal == null && !results.requireAll().contains(false);
              return context
                  .metadata()
                  .updateDocument(
                      document -> {
                        SiteMetadata merged =
                            context.getRules().mergeReport(document, verdict.source());
                        if (merged.epoch() != request.getPromise()
                            || merged.voterState().resetId() != request.voterState().resetId()) {
                          return merged;
                        }
                        return merged.withVoterState(
                            admitted
                                ? merged.voterState().markVoter()
                                : merged.voterState().withWaitCause(refusal));
                      });
            });
  }

  private CompletableFuture<Verdict> answerRequest(Request request) {
    SiteReport learner = request.learner();
    return context
        .metadata()
        .readDocument()
        .thenCompose(
            document ->
                queries.collectReports(
                    needsNoConfirmation(document, learner)
                            && isAdditionStored(document, learner, Map.of())
                        ? List.of()
                        : listOtherMembers(document, learner)))
        .thenCompose(
            reports ->
                context
                    .metadata()
                    .updateDocument(document -> recordAdmission(document, request, reports))
                    .thenApply(
                        document ->
                            new Verdict(
                                SiteReport.create(
                                    context.getSiteName(), document, PartitionSummary.UNKNOWN),
                                findRefusal(document, request, reports))));
  }

  private SiteMetadata recordAdmission(
      SiteMetadata document, Request request, Map<String, SiteReport> reports) {
    SiteReport learner = request.learner();
    SiteMetadata merged = context.getRules().mergeReports(document, reports.values());
    if (findSafetyRefusal(merged, request, reports) != null) {
      return merged;
    }
    String name = learner.site();
    if (merged.membership().hasState(name, SiteMember.State.JOINING)) {
      return merged.membership().isCommitted() || merged.getSinkSettings(name).isForcedAddition()
          ? merged.withMembership(merged.membership().changeState(name, SiteMember.State.MEMBER))
          : merged;
    }
    if (!isAdditionStored(merged, learner, reports)) {
      return merged;
    }
    // The operator has accepted what this learner has served, and nothing else.
    SiteMembership membership = merged.membership();
    for (String other : listOtherLearners(merged, reports.values())) {
      membership = membership.updateSite(other, site -> site.withReconciledEpoch(Epochs.NONE));
    }
    long epoch = merged.epoch();
    return merged.withMembership(
        membership.updateSite(
            learner.site(),
            site -> site.withIncarnation(learner.incarnation()).withReconciledEpoch(epoch)));
  }

  private @Nullable WaitCause findRefusal(
      SiteMetadata document, Request request, Map<String, SiteReport> reports) {
    SiteReport learner = request.learner();
    WaitCause refusal = findSafetyRefusal(document, request, reports);
    return refusal != null || isAdditionStored(document, learner, reports)
        ? refusal
        : new WaitCause(
            "%s is a learner, and serves no reads until a majority of the other members has stored its addition"
                .formatted(learner.site()),
            null);
  }

  /**
   * Returns whether every promotion will know that the learner is a member. Otherwise one that
   * needs no force could lack what it has served.
   */
  private boolean isAdditionStored(
      SiteMetadata document, SiteReport learner, Map<String, SiteReport> reports) {
    SiteMembership membership = document.membership();
    SiteMember member = membership.findSite(learner.site());
    if (member == null || member.state() != SiteMember.State.MEMBER) {
      return false;
    }
    List<String> others = listOtherMembers(document, learner);
    long storedCount =
        others.stream()
            .map(reports::get)
            .filter(
                report ->
                    report != null
                        && report.isVoter()
                        && report.getPromise() == document.epoch()
                        && !member.changeRevision().isAfter(report.membership().revision()))
            .count();
    return !member.changeRevision().isAfter(membership.committedRevision())
        || document.getSinkSettings(learner.site()).isForcedAddition()
        || 2 * (storedCount + 1) > others.size() + 1;
  }

  /** Returns why the learner might serve older values than on its former disks, or null. */
  private @Nullable WaitCause findSafetyRefusal(
      SiteMetadata document, Request request, Map<String, SiteReport> reports) {
    SiteReport learner = request.learner();
    String name = learner.site();
    SiteMember member = document.membership().findSite(name);
    long resetId = document.getSinkSettings(name).getResetId(Long.MAX_VALUE);
    if (!document.epochs().isSource()
        || document.epoch() != learner.getPromise()
        || member == null
        || member.state() == SiteMember.State.REMOVED
        || (resetId != 0 && resetId != request.appliedResetId())) {
      return new WaitCause(
          "%s is a learner, and waits for the current epoch or reset of its source".formatted(name),
          null);
    }
    if (needsNoConfirmation(document, learner)) {
      return null;
    }

    for (String other : listOtherMembers(document, learner)) {
      SiteReport report = reports.get(other);
      if (report == null || report.getPromise() != document.epoch()) {
        return new WaitCause(
            "%s is a learner, and serves no reads until %s confirms the source's epoch. If that site is lost, run `sink remove %2$s` at the source"
                .formatted(name, other),
            null);
      }
    }
    Approval approval = document.getSinkSettings(name).approval();
    String forceCause = findForceCause(document, member, reports.values());
    if (forceCause != null && approval != Approval.FORCED_RESET) {
      return new WaitCause(
          "%s is a learner, and may have served values that the source lacks, because %s. To accept that, run `sink reset %1$s --yes --force` at the source"
              .formatted(name, forceCause),
          WaitCause.Command.SINK_RESET_FORCE);
    }
    return approval != Approval.NONE
            || learner.voterState().resetAccepted()
            || isReconciled(document, member)
        ? null
        : new WaitCause(
            "%s is a learner, and may have served values that the source lacks, because it has not been an exact copy since a forced promotion, a restore or a change of the members. To accept that, run `sink reset %1$s --yes` at the source"
                .formatted(name),
            WaitCause.Command.SINK_RESET);
  }

  /** A site that was reset has kept its promise, and the operator has accepted its loss. */
  private static boolean needsNoConfirmation(SiteMetadata document, SiteReport learner) {
    SiteMember member = document.membership().findSite(learner.site());

    return hasServedNothing(document, learner)
        || (member != null
            && member.incarnation() == learner.incarnation()
            && learner.voterState().resetAccepted());
  }

  /** That also holds for a site whose admission in this epoch has not reached it. */
  private static boolean hasServedNothing(SiteMetadata document, SiteReport learner) {
    SiteMember member = document.membership().findSite(learner.site());
    return member != null
        && (member.incarnation() == SiteMember.NO_INCARNATION
            || (!learner.isVoter()
                && member.incarnation() == learner.incarnation()
                && member.reconciledEpoch() == document.epoch()));
  }

  private static boolean isReconciled(SiteMetadata document, SiteMember member) {
    return member.reconciledEpoch() != Epochs.NONE
        && document.epochs().listActiveEpochs().stream()
            .filter(EpochRecord::forced)
            .allMatch(record -> record.epoch() <= member.reconciledEpoch());
  }

  /** Returns why the other members' answers do not rule out a later source, or null if they do. */
  private static @Nullable String findForceCause(
      SiteMetadata document, SiteMember member, Collection<SiteReport> reports) {
    List<String> learners = listOtherLearners(document, reports);
    if (!learners.isEmpty()) {
      return learners.getFirst() + " has lost its data too";
    }
    // The learner's own addition may need its vote.
    return document.membership().hasPendingChange(document.epochs().sourceSinceEpoch())
            && !document.membership().getLastChange().equals(member.changeRevision())
        ? "no majority has stored the last change of the members"
        : null;
  }

  private static List<String> listOtherLearners(
      SiteMetadata document, Collection<SiteReport> reports) {
    return reports.stream()
        .filter(report -> report.hasLearner() && !hasServedNothing(document, report))
        .map(SiteReport::site)
        .toList();
  }

  private List<String> listOtherMembers(SiteMetadata document, SiteReport learner) {
    return document.membership().listMembersExcept(context.getSiteName()).stream()
        .filter(site -> !Objects.equals(site, learner.site()))
        .toList();
  }
}
