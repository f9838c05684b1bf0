package io.headwater.cluster.sites;

import io.headwater.cluster.model.LocalNode;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.WaitCause;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.record.Epochs;
import io.headwater.replication.ReplicationControl;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes a learner a voter. The learner asks the source once it is an exact copy. It may have served
 * newer values on disks that it has lost, so the source first asks all other members whether its
 * epoch is still the highest, waits for the {@link CatchUpBarrier}, and then applies the {@link
 * AdmissionRules}.
 */
final class LearnerAdmission {
  /** See {@link AdmissionRules}. Release 0.4.0 omits and ignores {@code servedEpochs}. */
  record Request(SiteReport learner, long appliedResetId, List<Long> servedEpochs) {
    Request {
      servedEpochs = Objects.requireNonNullElse(servedEpochs, List.of());
    }
  }

  /** The source's answer; the learner is admitted if {@code refusal} is null. */
  record Verdict(SiteReport source, @Nullable WaitCause refusal) {}

  private static final Procedure<Request, Verdict> REQUEST_ADMISSION =
      new Procedure<>("request_admission", Request.class, Verdict.class);
  private static final Procedure<Long, Boolean> ADMIT_LEARNER =
      new Procedure<>("admit_learner", Long.class, Boolean.class, Procedure.Effect.MUTATION);

  private static final Procedure<String, Long> GET_SERVED_EPOCH =
      new Procedure<>("get_served_epoch", String.class, Long.class);

  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(1);

  /** Exceeds the time for which the source waits for the other members. */
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final SiteContext context;
  private final SiteQueries queries;
  private final CatchUpBarrier catchUp;
  private final LocalNode node;
  private final BackgroundStep step;

  LearnerAdmission(
      SiteContext context, SiteQueries queries, CatchUpBarrier catchUp, LocalNode node) {
    this.node = node;
    this.catchUp = catchUp;
    this.context = context;
    this.queries = queries;
    step = new BackgroundStep(context.control(), "the request for admission");
  }

  void registerHandlers(CallServer server, IntFunction<ReplicationControl> controls) {
    server.registerProcedure(
        ADMIT_LEARNER, (partition, epoch) -> controls.apply(partition).admitLearner(epoch));
    server.registerProcedure(
        GET_SERVED_EPOCH, (_, _) -> CompletableFuture.completedFuture(getServedEpoch()));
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
          () ->
              collectServedEpochs()
                  .thenCompose(
                      servedEpochs ->
                          requestAdmission(
                              new Request(report, resetApplied ? resetId : 0, servedEpochs),
                              learners)));
    }
  }

  private long getServedEpoch() {
    Map<Integer, Integer> incarnations = new HashMap<>();
    node.getReplicas()
        .forEach(
            (partition, replica) ->
                incarnations.put(partition, replica.getRaftGroup().getStatus().incarnation()));
    return context.control().siteMarker().getServedIncarnations().getHighestLostEpoch(incarnations);
  }

  /** Returns the highest epoch that each node that answers has served from its former disks. */
  private CompletableFuture<List<Long>> collectServedEpochs() {
    List<Integer> nodeIds =
        context.getDocument().getNodeIds().stream()
            .filter(context.directory()::isReachable)
            .toList();
    return context
        .calls()
        .callNodes(GET_SERVED_EPOCH, "", nodeIds, NODE_TIMEOUT)
        .thenApply(results -> results.values().values().stream().distinct().toList());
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
                document.epochs().isSource()
                    ? queries
                        .collectReports(
                            createRules(request, document, Map.of()).listRequiredReports())
                        .thenCombine(
                            catchUp.awaitCatchUp(document, request.learner()),
                            (reports, _) -> reports)
                    : queries.collectReports(List.of()))
        .thenCompose(reports -> decideAdmission(request, reports));
  }

  private CompletableFuture<Verdict> decideAdmission(
      Request request, Map<String, SiteReport> reports) {
    return context
        .metadata()
        .updateDocument(
            document ->
                createRules(
                        request,
                        context.getRules().mergeReports(document, reports.values()),
                        reports)
                    .recordProgress())
        .thenApply(
            document ->
                new Verdict(
                    SiteReport.create(context.getSiteName(), document, PartitionSummary.UNKNOWN),
                    createRules(request, document, reports).findRefusal()));
  }

  private AdmissionRules createRules(
      Request request, SiteMetadata document, Map<String, SiteReport> reports) {
    return new AdmissionRules(
        document,
        request.learner(),
        request.appliedResetId(),
        request.servedEpochs(),
        catchUp.hasCaughtUp(document, request.learner()),
        reports);
  }
}
