package io.headwater.cluster.sites;

import io.headwater.cluster.model.Candidacy;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.record.Epochs;
import io.headwater.replication.ReplicationControl;
import io.headwater.replication.takeover.PartitionAnswer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks any site, the local one included, for its report, its promise and the answers of its
 * partitions. Each request may arrive late or repeatedly. A result is empty if the site is silent.
 */
public final class SiteQueries {
  /** The reply to a candidate; {@code refusal} is null if the site has promised its epoch. */
  record PromiseReply(SiteReport report, @Nullable String refusal) {}

  /** Asks for answers to the promise of {@code epoch}, or with {@link Epochs#NONE} to a probe. */
  record PageRequest(long epoch, int firstPartition) {}

  record Page(Map<Integer, PartitionAnswer> answers) {}

  private static final Procedure<String, SiteReport> GET_REPORT =
      new Procedure<>("get_site_report", String.class, SiteReport.class);
  private static final Procedure<SiteReport, PromiseReply> REQUEST_PROMISE =
      new Procedure<>("request_promise", SiteReport.class, PromiseReply.class);
  private static final Procedure<PageRequest, Page> GET_ANSWERS =
      new Procedure<>("get_answers", PageRequest.class, Page.class);
  private static final Procedure<String, PartitionAnswer> PROBE_PARTITION =
      new Procedure<>("probe_partition", String.class, PartitionAnswer.class);
  private static final Procedure<Long, PartitionAnswer> PROMISE_EPOCH =
      new Procedure<>("promise_epoch", Long.class, PartitionAnswer.class);

  private static final Procedure<Long, Boolean> REQUIRE_REVISION =
      new Procedure<>("require_revision", Long.class, Boolean.class);

  /** Keeps a reply small enough to be repeated. */
  private static final int PAGE_PARTITION_COUNT = 32;

  /** Covers an election, and leaves time for the reply within {@link #SITE_TIMEOUT}. */
  private static final Duration PARTITION_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration SITE_TIMEOUT = Duration.ofSeconds(3);

  private final SiteContext context;
  private final ContactTimes contactTimes;

  SiteQueries(SiteContext context) {
    this.context = context;
    contactTimes = new ContactTimes(context);
  }

  public ContactTimes getContactTimes() {
    return contactTimes;
  }

  void registerHandlers(CallServer server, IntFunction<ReplicationControl> controls) {
    server.registerProcedure(
        PROBE_PARTITION, (partition, _) -> controls.apply(partition).probePartition());
    server.registerProcedure(
        PROMISE_EPOCH, (partition, epoch) -> controls.apply(partition).promiseEpoch(epoch));
    server.registerProcedure(
        REQUIRE_REVISION, (partition, revision) -> controls.apply(partition).recordDrain(revision));
    contactTimes.registerHandlers(server);
    context.remoteCalls().registerProcedure(GET_REPORT, _ -> readLocalReport());
    context.remoteCalls().registerProcedure(REQUEST_PROMISE, this::answerCandidate);
    context.remoteCalls().registerProcedure(GET_ANSWERS, this::readLocalPage);
  }

  /** Returns a report that the site has made after this call. */
  public CompletableFuture<Optional<SiteReport>> requestReport(String site) {
    return callSite(site, GET_REPORT, "", _ -> readLocalReport());
  }

  CompletableFuture<SortedMap<String, SiteReport>> collectReports(List<String> sites) {
    return collectResults(sites, this::requestReport, _ -> false);
  }

  /** Changes nothing at {@code site}. */
  public CompletableFuture<Optional<SiteAnswer>> probeSite(String site) {
    return requestReport(site)
        .thenCombine(
            requestAnswers(site, Epochs.NONE),
            (report, answers) -> report.map(present -> new SiteAnswer(present, answers)));
  }

  /** Asks the other site {@code site} to promise the candidacy in {@code document}. */
  CompletableFuture<Optional<PromiseReply>> requestPromise(String site, SiteMetadata document) {
    return context
        .remoteCalls()
        .callSite(
            site,
            REQUEST_PROMISE,
            SiteReport.create(context.getSiteName(), document, PartitionSummary.UNKNOWN),
            SITE_TIMEOUT);
  }

  /** Freezes {@code site} in the epoch that {@code document} has promised to its own candidacy. */
  CompletableFuture<Optional<SiteAnswer>> freezeSite(String site, SiteMetadata document) {
    CompletableFuture<Optional<SiteReport>> report =
        site.equals(context.getSiteName())
            ? CompletableFuture.completedFuture(
                Optional.of(SiteReport.create(site, document, PartitionSummary.UNKNOWN)))
            : requestPromise(site, document).thenApply(reply -> reply.map(PromiseReply::report));
    return report.thenCombine(
        requestAnswers(site, document.epoch()),
        (reply, answers) -> reply.map(present -> new SiteAnswer(present, answers)));
  }

  /**
   * If {@code document} requires a lease, makes every later leader of the local {@code partitions}
   * refuse writes until it has that revision, as after a drain.
   */
  public CompletableFuture<List<Boolean>> enforceLease(
      SiteMetadata document, List<Integer> partitions) {
    return requireRevision(
        document, document.membership().failover().requiresLease() ? partitions : List.of());
  }

  /** Makes every later leader of {@code partitions} refuse writes until it has {@code document}. */
  CompletableFuture<List<Boolean>> requireRevision(
      SiteMetadata document, List<Integer> partitions) {
    if (partitions.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return context
        .calls()
        .callLeaders(REQUIRE_REVISION, document.revision(), partitions, PARTITION_TIMEOUT)
        .thenApply(CallResults::requireAll);
  }

  /**
   * Queries all {@code sites} at once, and returns the results when all have ended or when they
   * satisfy {@code isSufficient}.
   */
  public static <T> CompletableFuture<SortedMap<String, T>> collectResults(
      Collection<String> sites,
      Function<String, CompletableFuture<Optional<T>>> query,
      Predicate<SortedMap<String, T>> isSufficient) {
    SortedMap<String, T> results = new TreeMap<>();
    var collected = new CompletableFuture<SortedMap<String, T>>();
    CompletableFuture<?>[] queries =
        sites.stream()
            .map(
                site ->
                    query
                        .apply(site)
                        .thenAccept(
                            result -> {
                              result.ifPresent(value -> results.put(site, value));
                              if (!collected.isDone() && isSufficient.test(results)) {
                                collected.complete(new TreeMap<>(results));
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(queries)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    collected.complete(results);
                  } else {
                    collected.completeExceptionally(OperationException.unwrapFailure(failure));
                  }
                });
    return collected;
  }

  CompletableFuture<Map<Integer, PartitionAnswer>> requestAnswers(String site, long epoch) {
    CompletableFuture<Map<Integer, PartitionAnswer>> result =
        CompletableFuture.completedFuture(new TreeMap<>());
    for (int first = 0; first < context.getPartitions().size(); first += PAGE_PARTITION_COUNT) {
      result =
          result.thenCombine(
              callSite(site, GET_ANSWERS, new PageRequest(epoch, first), this::readLocalPage),
              (answers, page) -> {
                page.ifPresent(present -> answers.putAll(present.answers()));
                return answers;
              });
    }
    return result;
  }

  private <A, R> CompletableFuture<Optional<R>> callSite(
      String site,
      Procedure<A, R> procedure,
      A argument,
      Function<A, CompletableFuture<R>> localHandler) {
    return site.equals(context.getSiteName())
        ? localHandler.apply(argument).thenApply(Optional::of)
        : context.remoteCalls().callSite(site, procedure, argument, SITE_TIMEOUT);
  }

  private CompletableFuture<SiteReport> readLocalReport() {
    return context
        .metadata()
        .readDocument()
        .thenCombine(
            summarizePartitions(),
            (document, partitions) ->
                SiteReport.create(context.getSiteName(), document, partitions));
  }

  private CompletableFuture<PartitionSummary> summarizePartitions() {
    return context
        .collector()
        .sampleTakeoverStatuses()
        .thenApply(PartitionSummary::summarizePartitions);
  }

  private CompletableFuture<PromiseReply> answerCandidate(SiteReport request) {
    Candidacy candidacy = Objects.requireNonNull(request.epochs().candidacy());
    PromiseRules rules = context.getRules();
    CompletableFuture<PartitionSummary> summary =
        candidacy.kind().yieldsToSource() && request.getPromise() != candidacy.getEpoch()
            ? summarizePartitions()
            : CompletableFuture.completedFuture(PartitionSummary.UNKNOWN);
    return summary.thenCompose(
        partitions ->
            context
                .metadata()
                .updateDocument(document -> rules.answerCandidate(document, request, partitions))
                .thenApply(
                    document ->
                        new PromiseReply(
                            SiteReport.create(context.getSiteName(), document, partitions),
                            rules.findRefusal(document, request, partitions))));
  }

  /** The request for the promise is sent at the same time, so the page waits for that. */
  private CompletableFuture<Page> readLocalPage(PageRequest request) {
    List<Integer> partitions =
        context.getPartitions().stream()
            .skip(Math.max(0, request.firstPartition()))
            .limit(PAGE_PARTITION_COUNT)
            .toList();
    if (request.epoch() == Epochs.NONE) {
      return context
          .calls()
          .callLeaders(PROBE_PARTITION, "", partitions, PARTITION_TIMEOUT)
          .thenApply(results -> new Page(results.values()));
    }
    return context
        .control()
        .pollUntil(
            () -> CompletableFuture.completedFuture(context.getDocument().epoch()),
            promise -> promise >= request.epoch(),
            context.control().computeDeadline(PARTITION_TIMEOUT))
        .thenCompose(
            promise ->
                context
                    .calls()
                    .callLeaders(
                        PROMISE_EPOCH,
                        request.epoch(),
                        promise == request.epoch() ? partitions : List.of(),
                        PARTITION_TIMEOUT))
        .thenApply(results -> new Page(results.values()));
  }
}
