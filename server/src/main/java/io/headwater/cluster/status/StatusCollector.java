package io.headwater.cluster.status;

import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.Member;
import io.headwater.cluster.model.NodeHealth;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.SiteStatus.NodeReport;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.config.Address;
import io.headwater.keyspace.Topology;
import io.headwater.record.Epochs;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.replication.state.WriteLease;
import io.headwater.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks all partition leaders and nodes for their state, and remembers the last answers. */
public final class StatusCollector {
  public static final Procedure<String, ReplicationStatus> GET_STATUS =
      new Procedure<>("get_status", String.class, ReplicationStatus.class);
  public static final Procedure<String, TakeoverStatus> GET_TAKEOVER_STATUS =
      new Procedure<>("get_takeover_status", String.class, TakeoverStatus.class);
  public static final Procedure<String, NodeReport> GET_NODE_REPORT =
      new Procedure<>("get_node_report", String.class, NodeReport.class);

  /** Leaves time to answer within a second when a node is down. */
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(800);

  /**
   * For a leader whose node answers, but whose current task is long. By then its clients get
   * errors, and the dashboard waits for 3 s.
   */
  private static final Duration BUSY_LEADER_TIMEOUT = Duration.ofMillis(2500);

  /** Covers an election. */
  private static final Duration CONFIRMED_STATUS_TIMEOUT = Duration.ofSeconds(5);

  private record Report(ReplicationStatus status, long requestNanos) {}

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final LeaderDirectory directory;
  private final CallClient calls;
  private final LagReports lagReports;
  private final WriteLease writeLease;

  /** Concurrent probes share it, because they need no credentials. */
  private CompletableFuture<Boolean> writeCheck = CompletableFuture.completedFuture(false);

  private final SortedMap<Integer, Report> lastReports = new TreeMap<>();
  private final LagForecaster forecaster = new LagForecaster();
  private final CatchUpTracker catchUps = new CatchUpTracker();
  private @Nullable SiteStatus lastStatus;
  private long lastStatusNanos;
  private volatile Consumer<SiteStatus> statusListener = _ -> {};

  public StatusCollector(
      ControlContext context,
      MetadataGroup metadata,
      LeaderDirectory directory,
      CallClient calls,
      LagReports lagReports,
      WriteLease writeLease) {
    this.writeLease = writeLease;
    this.context = context;
    this.metadata = metadata;
    this.directory = directory;
    this.calls = calls;
    this.lagReports = lagReports;
  }

  /**
   * Keeps the last answers recent, so that an election does not show as a large lag and rates are
   * known. The period grows with the site, so each node sends and answers at most 20 such requests
   * a second.
   */
  public void startRefreshing() {
    Duration period =
        Duration.ofMillis(Math.max(2000, 100L * metadata.getDocument().members().size()));
    context
        .scheduler()
        .scheduleRepeatedly(
            period,
            () -> {
              Futures.endChain(
                  getSiteStatus().thenAccept(status -> lagReports.sendReports(status, period)));
            });
  }

  /** {@code listener} gets the result of each refresh and each request. Thread-safe. */
  public void setStatusListener(Consumer<SiteStatus> listener) {
    statusListener = listener;
  }

  /** Returns the status of the last refresh, or null before the first. */
  public @Nullable SiteStatus getLastStatus() {
    return lastStatus;
  }

  /**
   * Returns the sinks whose lag is still at most {@code maxLag}, by the last status of a source.
   */
  public List<String> listCurrentSinks(long epoch, Duration maxLag) {
    SiteStatus status = lastStatus;
    if (status == null
        || status.role() != SiteStatus.Role.SOURCE
        || !status.epochId().equals(Epochs.formatEpoch(epoch))) {
      return List.of();
    }
    long allowedMillis = maxLag.toMillis() - context.getElapsedMillis(lastStatusNanos);
    return status.sinks().stream()
        .filter(sink -> 1000 * sink.progress().lagSeconds() <= allowedMillis)
        .map(SiteStatus.Sink::name)
        .toList();
  }

  /** Returns the largest backlog that this node has seen in each running replay, by sink. */
  public Map<String, Long> getReplayPeaks() {
    return catchUps.getPeakWriteCounts();
  }

  /** Stores the current promotion report, which the partitions forget when they become sinks. */
  public SiteMetadata computeDocument(SiteMetadata current) {
    SiteStatus status = lastStatus;
    return metadata.isLeader()
            && status != null
            && status.role() == SiteStatus.Role.SOURCE
            && status.promotion() != null
            && status.epochId().equals(Epochs.formatEpoch(current.epoch()))
        ? current.withPromotion(status.promotion())
        : current;
  }

  private CompletableFuture<LagReports.Received> queryLagReports() {
    return calls
        .callLeaders(LagReports.GET_REPORT, "", List.of(0), STATUS_TIMEOUT)
        .thenApply(results -> results.values().getOrDefault(0, LagReports.Received.NONE));
  }

  public CompletableFuture<SiteStatus> getSiteStatus() {
    long requestNanos = context.clock().getNanoTime();
    List<Integer> liveNodeIds =
        metadata.getDocument().getNodeIds().stream().filter(directory::isReachable).toList();
    CompletableFuture<LagReports.Received> received = queryLagReports();
    // The status is built after the last answer, because any later wait would understate the lag.
    return queryPartitions()
        .thenCombine(received, (partitions, _) -> partitions)
        .thenCombine(
            calls.callNodes(GET_NODE_REPORT, "", liveNodeIds, STATUS_TIMEOUT),
            (partitions, nodes) ->
                buildStatus(partitions, nodes, received.resultNow(), requestNanos));
  }

  /** Returns whether every partition accepts writes as the source. */
  public CompletableFuture<Boolean> isAcceptingWrites() {
    if (!metadata.getDocument().epochs().isSource()) {
      return CompletableFuture.completedFuture(false);
    }
    if (writeCheck.isDone()) {
      writeCheck =
          callStatusProcedure()
              .thenApply(
                  results ->
                      results.errors().isEmpty()
                          && results.values().values().stream()
                              .allMatch(ReplicationStatus::acceptingWrites));
    }
    return writeCheck;
  }

  /** Returns reports only from nodes that a majority confirmed as leaders after this call. */
  public CompletableFuture<CallResults<TakeoverStatus>> getTakeoverStatuses() {
    return callPartitions(GET_TAKEOVER_STATUS, CONFIRMED_STATUS_TIMEOUT);
  }

  /**
   * Like {@link #getTakeoverStatuses}, but waits out a stall, and fails if a partition is missing.
   */
  public CompletableFuture<List<TakeoverStatus>> awaitTakeoverStatuses() {
    return callPartitions(GET_TAKEOVER_STATUS, ControlContext.TRANSIENT_STATE_TIMEOUT)
        .thenApply(CallResults::requireAll);
  }

  /** Like {@link #getTakeoverStatuses}, but omits partitions instead of waiting for an election. */
  public CompletableFuture<CallResults<TakeoverStatus>> sampleTakeoverStatuses() {
    return callPartitions(GET_TAKEOVER_STATUS, STATUS_TIMEOUT);
  }

  private <R> CompletableFuture<CallResults<R>> callPartitions(
      Procedure<String, R> procedure, Duration timeout) {
    return calls.callLeaders(
        procedure, "", metadata.getDocument().placement().getPartitions(), timeout);
  }

  private CompletableFuture<CallResults<ReplicationStatus>> callStatusProcedure() {
    List<Integer> partitions = metadata.getDocument().placement().getPartitions();
    return calls.callBusyLeaders(GET_STATUS, "", partitions, STATUS_TIMEOUT, BUSY_LEADER_TIMEOUT);
  }

  private CompletableFuture<CallResults<ReplicationStatus>> queryPartitions() {
    long requestNanos = context.clock().getNanoTime();
    return callStatusProcedure()
        .thenApply(
            results -> {
              results
                  .values()
                  .forEach(
                      (partition, status) ->
                          lastReports.merge(
                              partition,
                              new Report(status, requestNanos),
                              (old, next) -> old.requestNanos() - requestNanos > 0 ? old : next));
              return results;
            });
  }

  private SiteStatus buildStatus(
      CallResults<ReplicationStatus> partitionResults,
      CallResults<NodeReport> nodeResults,
      LagReports.Received received,
      long requestNanos) {
    SortedMap<Integer, StatusAggregator.Sample> samples = new TreeMap<>();
    lastReports.forEach(
        (partition, report) ->
            samples.put(
                partition,
                new StatusAggregator.Sample(
                    report.status(),
                    context.getElapsedMillis(report.requestNanos()),
                    partitionResults.values().containsKey(partition))));
    SiteMetadata document = metadata.getDocument();
    List<SiteStatus.Node> nodes = new ArrayList<>();
    for (Topology.Node node : directory.getTopology().nodes()) {
      NodeReport report = nodeResults.values().get(node.nodeId());
      Member member = document.members().get(nodes.size());
      NodeHealth health = directory.getHealth(node.nodeId());
      nodes.add(
          new SiteStatus.Node(
              node.name(),
              member.zone(),
              new Address(node.clientHost(), node.clientPort()).toString(),
              context.resolveAddresses(member).admin().toString(),
              SiteStatus.NodeState.classifyNode(report, health),
              report != null,
              report == null ? context.network().findRefusal(node.nodeId()) : null,
              report,
              report == null ? null : health));
    }
    lastStatusNanos = context.clock().getNanoTime();
    lastStatus =
        new StatusAggregator(
                context.getSiteName(),
                document,
                new StatusAggregator.Answers(
                    context.config().node().name(),
                    requestNanos,
                    samples,
                    nodes,
                    received,
                    !writeLease.permitsWrites(metadata.getDirective()),
                    context.config().replication().failover().automatic()),
                forecaster,
                catchUps,
                context.clock().getWallTimeMillis())
            .buildStatus();
    statusListener.accept(lastStatus);
    return lastStatus;
  }
}
