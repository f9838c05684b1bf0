package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.INVALID_REQUEST;
import static io.headwater.cluster.model.OperationException.Kind.REFUSED;

import io.headwater.cluster.membership.MembershipOperations;
import io.headwater.cluster.metadata.MetadataClient;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.LocalNode.ScrubTotals;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.cluster.sites.SiteQueries;
import io.headwater.cluster.sites.SiteReport;
import io.headwater.cluster.status.HotKeyCollector;
import io.headwater.cluster.status.RemoteKeyCounts;
import io.headwater.cluster.status.RemoteKeyCounts.KeyCount;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.replication.fullsync.FullsyncResult;
import io.headwater.replication.fullsync.VerifyResult;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's operations on the whole site. Methods are thread-safe and work on any node. Their
 * futures complete on the control scheduler, or fail with an {@link OperationException}. A null
 * {@code sink} selects all sinks.
 */
public final class SiteOperations {
  /** The highest {@code aboveEpoch}; epoch numbers have 23 bits. */
  public static final int MAX_EPOCH_NUMBER = 1_000_000;

  /** What a fullsync sent to {@code sinks}; {@code bytesSent} is in compressed link bytes. */
  public record FullsyncReport(
      List<String> sinks, long keysSent, long bytesSent, double durationSeconds) {}

  /** The result of a comparison; {@code differingPartitions} is the sum over {@code sinks}. */
  public record VerifyReport(
      int differingPartitions, int partitionCount, List<VerifiedSink> sinks) {}

  /**
   * The comparison with the sink {@code name}.
   *
   * @param partitions those that differ from the source
   * @param gapPartitions those with a known gap at the compared position, whether they differ or
   *     not
   */
  public record VerifiedSink(
      String name,
      int differingPartitions,
      List<Integer> partitions,
      List<Integer> gapPartitions) {}

  /** The result of a tree rebuild on all nodes. */
  public record RebuildReport(
      int replicaCount, int damagedReplicaCount, long keysRead, double durationSeconds) {}

  /**
   * The result of a switchover.
   *
   * @param unfencedRemovedSites as in {@link PromotionReport}, at the previous source before its
   *     drain
   */
  public record SwitchoverReport(
      int epoch,
      String source,
      double durationSeconds,
      List<PromotionReport.RemovedSite> unfencedRemovedSites) {}

  /** The work that an operation has started without waiting for it. */
  public record StartReport(boolean started) {}

  /** The settings of a sink after a change. */
  public record SinkReport(String sink, boolean paused) {}

  /** The number of replicas on {@code node} that an override declared current. */
  public record OverrideReport(String node, int replicaCount) {}

  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(5);
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteOperations.class);

  private final SiteContext sites;
  private final SiteQueries queries;
  private final UpgradeFinalizer finalizer;
  private final ControlContext context;
  private final MetadataGroup group;
  private final MetadataClient metadata;
  private final StatusCollector collector;
  private final CallClient calls;

  private final MembershipOperations membership;
  private final DataOperations dataOperations;
  private final CopyOperations copyOperations;
  private final RemoteKeyCounts keyCounts;
  private final HotKeyCollector hotKeys;
  private final KeyLookup keyLookup;
  private final LostWriteOperations lostWrites;
  private final SwitchoverCoordinator switchover;

  public SiteOperations(
      SiteContext sites,
      SiteQueries queries,
      RemoteKeyCounts keyCounts,
      HotKeyCollector hotKeys,
      KeyLookup keyLookup,
      MembershipOperations membership,
      DataOperations dataOperations,
      CopyOperations copyOperations,
      UpgradeFinalizer finalizer,
      SwitchoverCoordinator switchover) {
    this.switchover = switchover;
    this.copyOperations = copyOperations;
    this.dataOperations = dataOperations;
    this.membership = membership;
    this.sites = sites;
    this.finalizer = finalizer;
    this.queries = queries;
    context = sites.control();
    group = sites.group();
    metadata = sites.metadata();
    collector = sites.collector();
    calls = sites.calls();
    this.keyCounts = keyCounts;
    this.hotKeys = hotKeys;
    this.keyLookup = keyLookup;
    lostWrites = new LostWriteOperations(sites);
  }

  public CopyOperations getCopyOperations() {
    return copyOperations;
  }

  public DataOperations getDataOperations() {
    return dataOperations;
  }

  public LostWriteOperations getLostWrites() {
    return lostWrites;
  }

  public HotKeyCollector getHotKeys() {
    return hotKeys;
  }

  public KeyLookup getKeyLookup() {
    return keyLookup;
  }

  public SiteCreation getCreation() {
    return new SiteCreation(context, metadata, collector, calls, keyCounts, queries);
  }

  /** See {@link StatusCollector#setStatusListener}. */
  public void setStatusListener(Consumer<SiteStatus> listener) {
    collector.setStatusListener(listener);
  }

  public MembershipOperations getMembership() {
    return membership;
  }

  /** Answers within about a second, also when nodes are down. */
  public CompletableFuture<SiteStatus> getStatus() {
    return context.runOperation(collector::getSiteStatus);
  }

  /** Compares all partitions, repairs the differences, and completes then. */
  public CompletableFuture<FullsyncReport> runFullsync(@Nullable String sink) {
    return context.runOperation(() -> awaitFullsync(selectSinks(group.getDocument(), sink)));
  }

  /** Starts {@link #runFullsync}, unless a selected sink is disconnected or paused. */
  public CompletableFuture<StartReport> startFullsync(@Nullable String sink) {
    return context.runOperation(
        () -> {
          List<String> sinks = selectSinks(group.getDocument(), sink);
          return collector
              .getSiteStatus()
              .thenApply(
                  status -> {
                    requireConnected(status, sinks);
                    return continueInBackground("fullsync", awaitFullsync(sinks));
                  });
        });
  }

  /** Compares each partition at one stream position. Repairs nothing. */
  public CompletableFuture<VerifyReport> verifySinks(@Nullable String sink) {
    return context.runOperation(
        () ->
            runForEach(selectSinks(group.getDocument(), sink), this::verifySink)
                .thenApply(
                    sinks ->
                        new VerifyReport(
                            sinks.stream().mapToInt(VerifiedSink::differingPartitions).sum(),
                            getPartitions().size(),
                            sinks)));
  }

  /** Recomputes the hash trees of all replicas from their stored values, and completes then. */
  public CompletableFuture<RebuildReport> rebuildTrees() {
    return context.runOperation(this::awaitRebuild);
  }

  /** See {@link UpgradeFinalizer}. */
  public CompletableFuture<UpgradeFinalizer.FinalizeReport> finalizeUpgrade() {
    return finalizer.finalizeUpgrade();
  }

  /** Starts {@link #rebuildTrees}. */
  public CompletableFuture<StartReport> startTreeRebuild() {
    return context.runOperation(
        () -> CompletableFuture.completedFuture(continueInBackground("rebuild", awaitRebuild())));
  }

  /** Stops or resumes the stream to {@code sink}. That site still votes. */
  public CompletableFuture<SinkReport> setSinkPaused(String sink, boolean paused) {
    return context.runOperation(
        () ->
            changeSink(
                    sink,
                    current ->
                        current.updateSinkSettings(sink, settings -> settings.withPaused(paused)))
                .thenApply(
                    document -> new SinkReport(sink, document.getSinkSettings(sink).paused())));
  }

  /**
   * Overwrites the data of {@code sink}, whatever its history, and admits it whatever it has
   * served.
   *
   * @param confirmed if false, the operation fails with both sides' key counts
   * @param force whether the sink may hold more keys than this source, and is admitted beside
   *     another learner or a pending change of the members
   */
  public CompletableFuture<SinkResetReport> resetSink(
      String sink, boolean confirmed, boolean force) {
    return context.runOperation(
        () ->
            metadata
                .readDocument()
                .thenCompose(
                    document ->
                        awaitResetPlan(selectSinks(document, sink).getFirst())
                            .thenCompose(reset -> runReset(document, reset, confirmed, force))));
  }

  private CompletableFuture<SinkReset> awaitResetPlan(String sink) {
    return context.pollUntil(
        () -> planReset(sink),
        reset -> !reset.isTransient(),
        context.computeDeadline(ControlContext.TRANSIENT_STATE_TIMEOUT));
  }

  private CompletableFuture<SinkReset> planReset(String sink) {
    CompletableFuture<Optional<SiteReport>> report = queries.requestReport(sink);
    return keyCounts
        .countKeys(sink)
        .thenCombine(report, (sinkCount, _) -> sinkCount)
        .thenCombine(
            collector.awaitTakeoverStatuses(),
            (sinkCount, statuses) ->
                new SinkReset(
                    sink,
                    sinkCount.filter(KeyCount::exact).map(KeyCount::value).orElse(null),
                    report.resultNow().orElse(null),
                    statuses.stream().map(TakeoverStatus::replication).toList()));
  }

  private CompletableFuture<SinkResetReport> runReset(
      SiteMetadata document, SinkReset reset, boolean confirmed, boolean force) {
    String sink = reset.sink();
    SinkResetReport report = reset.createReport(document.getSinkSettings(sink).paused());
    // A learner that follows this source holds nothing else, however many keys it counts.
    boolean learner = reset.isSinkFollowingAsLearner();
    report.requireConsent(confirmed, force || learner);
    if (!force && !learner && reset.isSinkFollowing() && !reset.hasQuarantinedKey()) {
      return startFullsync(sink).thenApply(_ -> report);
    }
    // The revision orders this site's resets; the random bits tell them from other sites'.
    long resetId = (document.revision() << 24) + context.random().nextLong(1, 1 << 24);
    return changeSink(
            sink,
            current ->
                learner
                    ? reset.approveAdmission(current, force)
                    : reset.orderReset(current, resetId, force))
        .thenApply(_ -> report);
  }

  /** See {@link #runPromotion} and {@link PromotionOptions}. */
  public CompletableFuture<PromotionReport> promoteSite(boolean dryRun, int aboveEpoch) {
    return runPromotion(PromotionOptions.createPromotion(dryRun, aboveEpoch, /* force= */ false));
  }

  /** Like {@link #promoteSite}, with {@link PromotionOptions#force}. */
  public CompletableFuture<PromotionReport> forcePromotion(boolean dryRun, int aboveEpoch) {
    return runPromotion(PromotionOptions.createPromotion(dryRun, aboveEpoch, /* force= */ true));
  }

  /**
   * Makes this site the source, and completes once all partitions accept writes. On a site that has
   * been promoted already, it only waits and reports. A refusal changes nothing.
   */
  public CompletableFuture<PromotionReport> runPromotion(PromotionOptions options) {
    int aboveEpoch = options.aboveEpoch();
    return context.runOperation(
        () -> {
          if (aboveEpoch < 0 || aboveEpoch > MAX_EPOCH_NUMBER) {
            throw new OperationException(
                INVALID_REQUEST,
                "above_epoch=%d; expected 0 to %d".formatted(aboveEpoch, MAX_EPOCH_NUMBER));
          }
          return new PromotionCoordinator(sites, queries, options).promoteSite();
        });
  }

  /** See {@link PromotionCoordinator#replaceSilentSource}. */
  public CompletableFuture<PromotionReport> replaceSilentSource() {
    return context.runOperation(
        () ->
            new PromotionCoordinator(sites, queries, PromotionOptions.DEFAULT)
                .replaceSilentSource());
  }

  /** Returns whether every partition of this site accepts writes as the source. */
  public CompletableFuture<Boolean> isAcceptingWrites() {
    return context.runOperation(sites.collector()::isAcceptingWrites);
  }

  /** See {@link PromotionCoordinator#resumeSource}. */
  public CompletableFuture<?> resumeSource() {
    return context.runOperation(
        () ->
            new PromotionCoordinator(sites, queries, PromotionOptions.DEFAULT)
                .resumeSource()
                .thenApply(_ -> true));
  }

  /**
   * Makes {@code target} the source without losing a write, and completes once this site streams
   * from it. If it takes more than {@code drainTimeout} to drain, this site accepts writes again.
   */
  public CompletableFuture<SwitchoverReport> switchSource(String target, Duration drainTimeout) {
    return context.runOperation(
        () ->
            metadata
                .readDocument()
                .thenCompose(
                    document ->
                        switchover.switchSource(
                            selectSinks(document, target).getFirst(), drainTimeout)));
  }

  /**
   * Makes the recovering replicas of the node {@code nodeName} count toward majorities. If their
   * logs are not current, acknowledged writes can be lost, so all nodes that answer may then serve
   * below their recorded positions. It needs no metadata leader.
   */
  public CompletableFuture<OverrideReport> overrideRecovery(String nodeName) {
    return context.runOperation(
        () -> {
          List<Integer> nodeIds =
              group.getDocument().members().stream()
                  .filter(member -> member.name().equals(nodeName))
                  .map(Member::nodeId)
                  .toList();
          if (nodeIds.isEmpty()) {
            throw new OperationException(
                INVALID_REQUEST,
                "%s has no node \"%s\"".formatted(context.getSiteName(), nodeName));
          }
          return calls
              .callNodes(Procedures.OVERRIDE_RECOVERY, "", nodeIds, NODE_TIMEOUT)
              .thenApply(results -> new OverrideReport(nodeName, results.requireAll().getFirst()))
              .thenCompose(
                  report ->
                      calls
                          .callNodes(
                              Procedures.DISCARD_SERVED_POSITIONS,
                              "",
                              group.getDocument().getNodeIds(),
                              Duration.ofSeconds(1))
                          .thenApply(_ -> report));
        });
  }

  private List<Integer> getPartitions() {
    return group.getDocument().placement().getPartitions();
  }

  private List<String> selectSinks(SiteMetadata document, @Nullable String sink) {
    document.requireSource(context.getSiteName());
    List<String> names = document.listRemoteSites();
    if (names.isEmpty()) {
      throw new OperationException(REFUSED, context.getSiteName() + " has no sinks");
    }
    if (sink != null && !names.contains(sink)) {
      throw new OperationException(
          INVALID_REQUEST, "unknown sink \"%s\"; expected one of %s".formatted(sink, names));
    }
    return sink == null ? names : List.of(sink);
  }

  private static void requireConnected(SiteStatus status, List<String> sinks) {
    for (SiteStatus.Sink sink : status.sinks()) {
      if (sinks.contains(sink.name())
          && sink.progress().state().compareTo(State.DISCONNECTED) >= 0) {
        throw new OperationException(
            REFUSED, "cannot fullsync %s: %s".formatted(sink.name(), sink.progress().cause()));
      }
    }
  }

  private CompletableFuture<FullsyncReport> awaitFullsync(List<String> sinks) {
    long startNanos = context.clock().getNanoTime();
    return runForEach(
            sinks,
            sink ->
                calls
                    .awaitLeaders(Procedures.RUN_FULLSYNC, sink, getPartitions())
                    .thenApply(CallResults::requireAll))
        .thenApply(
            resultsBySink -> {
              List<FullsyncResult> results = resultsBySink.stream().flatMap(List::stream).toList();
              return new FullsyncReport(
                  sinks,
                  results.stream().mapToLong(FullsyncResult::keysSent).sum(),
                  results.stream().mapToLong(FullsyncResult::bytesSent).sum(),
                  context.getElapsedMillis(startNanos) / 1000.0);
            });
  }

  private CompletableFuture<VerifiedSink> verifySink(String sink) {
    return calls
        .awaitLeaders(Procedures.VERIFY_SINK, sink, getPartitions())
        .thenApply(
            results -> {
              List<VerifyResult> comparisons = results.requireAll();
              List<Integer> differing =
                  getPartitions().stream()
                      .filter(partition -> !comparisons.get(partition).equal())
                      .toList();
              List<Integer> gapPartitions =
                  getPartitions().stream()
                      .filter(partition -> comparisons.get(partition).knownGap())
                      .toList();
              return new VerifiedSink(sink, differing.size(), differing, gapPartitions);
            });
  }

  private CompletableFuture<RebuildReport> awaitRebuild() {
    long startNanos = context.clock().getNanoTime();
    return calls
        .awaitNodes(
            Procedures.SCRUB_REPLICAS,
            "",
            getPartitions().stream()
                .flatMap(
                    partition -> group.getDocument().placement().replicas().get(partition).stream())
                .distinct()
                .toList())
        .thenApply(
            results -> {
              ScrubTotals totals =
                  results.requireAll().stream().reduce(ScrubTotals.ZERO, ScrubTotals::add);
              return new RebuildReport(
                  totals.replicaCount(),
                  totals.damagedReplicaCount(),
                  totals.keysRead(),
                  context.getElapsedMillis(startNanos) / 1000.0);
            });
  }

  private CompletableFuture<SiteMetadata> changeSink(
      String sink, UnaryOperator<SiteMetadata> change) {
    return metadata.updateDocument(
        current -> {
          var _ = selectSinks(current, sink);
          return change.apply(current);
        });
  }

  private static StartReport continueInBackground(String name, CompletableFuture<?> operation) {
    Futures.endChain(
        operation.whenComplete(
            (report, failure) -> {
              if (failure == null) {
                LOGGER.info("{} finished: {}", name, report);
              } else {
                LOGGER.warn(
                    "{} failed: {}", name, OperationException.unwrapFailure(failure).getMessage());
              }
            }));
    return new StartReport(true);
  }

  private static <T> CompletableFuture<List<T>> runForEach(
      List<String> sinks, Function<String, CompletableFuture<T>> operation) {
    CompletableFuture<List<T>> results = CompletableFuture.completedFuture(new ArrayList<>());
    for (String sink : sinks) {
      results =
          results.thenCombine(
              operation.apply(sink),
              (list, result) -> {
                list.add(result);
                return list;
              });
    }
    return results;
  }
}
