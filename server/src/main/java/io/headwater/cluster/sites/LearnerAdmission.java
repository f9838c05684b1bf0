package io.headwater.cluster.sites;

import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.WaitCause;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.record.Epochs;
import io.headwater.replication.ReplicationControl;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes a learner a voter. The learner asks the source once it is an exact copy. It may have served
 * newer values on disks that it has lost, so the source first asks all other members whether its
 * epoch is still the highest, and then applies the {@link AdmissionRules}.
 */
final class LearnerAdmission {
  record Request(SiteReport learner, long appliedResetId) {
    AdmissionRules createRules(SiteMetadata document, Map<String, SiteReport> reports) {
      return new AdmissionRules(document, learner, appliedResetId, reports);
    }
  }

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
    return context
        .metadata()
        .readDocument()
        .thenCompose(
            document ->
                queries.collectReports(
                    document.epochs().isSource()
                        ? request.createRules(document, Map.of()).listRequiredReports()
                        : List.of()))
        .thenCompose(reports -> decideAdmission(request, reports));
  }

  private CompletableFuture<Verdict> decideAdmission(
      Request request, Map<String, SiteReport> reports) {
    return context
        .metadata()
        .updateDocument(
            document ->
                request
                    .createRules(
                        context.getRules().mergeReports(document, reports.values()), reports)
                    .recordProgress())
        .thenApply(
            document ->
                new Verdict(
                    SiteReport.create(context.getSiteName(), document, PartitionSummary.UNKNOWN),
                    request.createRules(document, reports).findRefusal()));
  }
}
