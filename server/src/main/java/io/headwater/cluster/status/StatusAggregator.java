package io.headwater.cluster.status;

import io.headwater.cluster.model.FailoverState;
import io.headwater.cluster.model.Outage;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.WaitCause;
import io.headwater.record.Epochs;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.replication.state.SiteDirective;
import io.headwater.replication.state.UnresolvedWrite;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Combines the reports of partitions into the status of a site. A missing report never improves a
 * figure: the last known one is aged, and without one the partition counts as never replicated.
 */
public final class StatusAggregator {
  /**
   * The last known report of a partition.
   *
   * @param ageMillis at or above the time since the leader produced it
   * @param fresh whether the leader answered the current request
   */
  record Sample(ReplicationStatus status, long ageMillis, boolean fresh) {}

  /**
   * The answers to one request for the status.
   *
   * @param nodeName the node that asked
   * @param requestNanos the time at which it asked
   * @param lagReports what the other sites have reported
   * @param lacksLease whether that node needs a lease to admit writes, and has none
   * @param automaticConfigured whether that node's configuration has automatic failover
   */
  record Answers(
      String nodeName,
      long requestNanos,
      SortedMap<Integer, Sample> samples,
      List<SiteStatus.Node> nodes,
      LagReports.Received lagReports,
      boolean lacksLease,
      boolean automaticConfigured) {}

  /** A fullsync that has repaired every partition may still wait for the site's admission. */
  private static final double MAX_UNFINISHED_PROGRESS = 0.9999;

  private final String siteName;
  private final String nodeName;
  private final SiteMetadata document;
  private final SiteDirective directive;
  private final int partitionCount;
  private final SortedMap<Integer, Sample> samples;
  private final List<SiteStatus.Node> nodes;
  private final LagReports.Received lagReports;
  private final LagForecaster forecaster;
  private final CatchUpTracker catchUps;
  private final long requestNanos;
  private final long nowMillis;
  private final boolean lacksLease;
  private final boolean automaticConfigured;

  /** The highest epoch that the directive or a partition names. */
  private final long epoch;

  StatusAggregator(
      String siteName,
      SiteMetadata document,
      Answers answers,
      LagForecaster forecaster,
      CatchUpTracker catchUps,
      long nowMillis) {
    this.siteName = siteName;
    this.lacksLease = answers.lacksLease();
    this.automaticConfigured = answers.automaticConfigured();
    this.document = document;
    this.directive = document.toDirective();
    this.partitionCount = document.placement().replicas().size();
    this.nodeName = answers.nodeName();
    this.samples = answers.samples();
    this.nodes = answers.nodes();
    this.lagReports = answers.lagReports();
    this.catchUps = catchUps;
    this.forecaster = forecaster;
    this.requestNanos = answers.requestNanos();
    this.nowMillis = nowMillis;
    this.epoch =
        samples.values().stream()
            .mapToLong(sample -> sample.status().epoch())
            .reduce(directive.epoch(), Math::max);
  }

  /** Returns the {@code sink} element of {@code status}, or null if it has none. */
  public static ReplicationStatus.@Nullable Sink findSink(ReplicationStatus status, String sink) {
    return status.sinks().stream()
        .filter(element -> element.name().equals(sink))
        .findFirst()
        .orElse(null);
  }

  SiteStatus buildStatus() {
    String source = directive.sourceSite();
    for (Sample sample : samples.values()) {
      if (sample.status().epoch() == epoch && epoch > directive.epoch()) {
        source = sample.status().sourceSite();
      }
    }
    List<Integer> unavailable = new ArrayList<>();
    SortedMap<Integer, String> loadingCauses = new TreeMap<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      Sample sample = samples.get(partition);
      if (sample == null || !sample.fresh()) {
        unavailable.add(partition);
      } else if (sample.status().loadingCause() != null) {
        loadingCauses.put(partition, sample.status().loadingCause().getDescription());
      }
    }
    boolean isSource = source.equals(siteName) && !document.epochs().isWithdrawn(epoch);
    PromotionReport promotion = isSource ? combinePromotions() : null;
    List<SiteStatus.Sink> sinks =
        isSource ? directive.remoteSites().stream().map(this::combineSink).toList() : List.of();
    return new SiteStatus(
        siteName,
        nodeName,
        2 * nodes.stream().filter(SiteStatus.Node::reachable).count() > nodes.size(),
        isSource ? SiteStatus.Role.SOURCE : SiteStatus.Role.SINK,
        Epochs.getNumber(epoch),
        Epochs.formatEpoch(epoch),
        source,
        isSource
            ? null
            : combineProgress(
                source, /* isSource= */ false, ReplicationStatus::upstream, /* paused= */ false),
        sinks,
        unavailable.isEmpty()
            && samples.values().stream().allMatch(sample -> sample.status().acceptingWrites()),
        directive.draining(),
        document.membership().failover().mode(),
        sumOverPartitions(ReplicationStatus::keyCount),
        sumOverPartitions(ReplicationStatus::tombstoneBytes),
        sumCounts(
            Stream.concat(
                samples.values().stream().map(sample -> sample.status().unresolvedWrites()),
                sinks.stream().map(SiteStatus.Sink::unresolvedWrites))),
        partitionCount,
        document.clusterVersion(),
        document.voterState().voter(),
        findWaitCause(),
        unavailable,
        List.copyOf(loadingCauses.keySet()),
        combineFailureTolerances(unavailable),
        listOutages(loadingCauses, unavailable),
        nodes,
        // A document that lags the partitions may have missed a later promotion.
        promotion == null && epoch == directive.epoch() ? document.promotion() : promotion);
  }

  /** A partition whose leader has changed between two answers is assumed to tolerate nothing. */
  private SiteStatus.FailureTolerance combineFailureTolerances(List<Integer> unavailable) {
    List<Integer> tolerances = new ArrayList<>(Collections.nCopies(partitionCount, 0));
    SiteStatus.listLedPartitions(nodes)
        .forEach(led -> tolerances.set(led.partition(), led.failureTolerance()));
    unavailable.forEach(partition -> tolerances.set(partition, -1));
    return new SiteStatus.FailureTolerance(
        Collections.min(tolerances),
        (document.layout().getReplicationFactor() - 1) / 2,
        tolerances);
  }

  private @Nullable WaitCause findWaitCause() {
    if (lacksLease && document.epochs().isSource()) {
      return new WaitCause(
          "this source refuses writes until a majority of %s grants its lease; see the runbook \"Automatic failover\""
              .formatted(document.membership().listMembers()),
          null);
    }
    for (LoadingCause lostWrites : List.of(LoadingCause.BEHIND_SINK, LoadingCause.FORMER_DISKS)) {
      if (document.epochs().isSource()
          && samples.values().stream()
              .anyMatch(sample -> sample.fresh() && sample.status().loadingCause() == lostWrites)) {
        return new WaitCause(lostWrites.getDescription(), WaitCause.Command.PROMOTE);
      }
    }
    WaitCause cause = document.findWaitCause();
    if (cause != null) {
      return cause;
    }
    return document.epoch() == Epochs.NONE ? findUnlistedSite() : findInactiveFailover();
  }

  /** An emptied site has forgotten the sites that its configuration does not list. */
  private @Nullable WaitCause findUnlistedSite() {
    return nodes.stream()
        .flatMap(
            node -> node.report() == null ? Stream.empty() : node.report().unlistedSites().stream())
        .filter(site -> document.findSite(site) == null)
        .sorted()
        .findFirst()
        .map(
            site ->
                new WaitCause(
                    "this site is empty, and refuses the connections of %s, which replication.sites does not list. If that site belongs to this deployment, run `sink add %1$s --link-addresses HOST:PORT,...` here"
                        .formatted(site),
                    WaitCause.Command.SINK_ADD))
        .orElse(null);
  }

  private @Nullable WaitCause findInactiveFailover() {
    boolean sourceSilent =
        !samples.isEmpty()
            && samples.values().stream()
                .map(sample -> sample.status().upstream())
                .allMatch(upstream -> upstream != null && upstream.state() == State.DISCONNECTED);
    return sourceSilent
            && automaticConfigured
            && document.voterState().voter()
            && document.membership().failover().mode() != FailoverState.Mode.AUTOMATIC
        ? new WaitCause(
            "the source %s is silent, but this site does not take over, because that source has not activated automatic failover. If it is lost, run `promote`"
                .formatted(document.sourceSite()),
            null)
        : null;
  }

  private static UnresolvedWrite.Counts sumCounts(Stream<UnresolvedWrite.Counts> counts) {
    return counts.reduce(UnresolvedWrite.Counts.ZERO, UnresolvedWrite.Counts::addCounts);
  }

  private List<Outage> listOutages(
      SortedMap<Integer, String> loadingCauses, List<Integer> unavailable) {
    SortedMap<Integer, String> causes = new TreeMap<>();
    for (SiteStatus.Node node : nodes) {
      for (Outage outage : node.report() == null ? List.<Outage>of() : node.report().outages()) {
        outage.partitions().forEach(partition -> causes.putIfAbsent(partition, outage.cause()));
      }
    }
    causes.keySet().retainAll(Set.copyOf(unavailable));
    causes.putAll(loadingCauses);
    return Outage.groupByCause(causes);
  }

  private long sumOverPartitions(ToLongFunction<ReplicationStatus> getter) {
    return samples.values().stream().map(Sample::status).mapToLong(getter).sum();
  }

  private @Nullable PromotionReport combinePromotions() {
    SortedMap<Integer, ReplicationStatus.Promotion> promotions = new TreeMap<>();
    samples.forEach(
        (partition, sample) -> {
          ReplicationStatus.Promotion promotion = sample.status().promotion();
          if (promotion != null && sample.status().epoch() == epoch) {
            promotions.put(partition, promotion);
          }
        });
    return promotions.size() == partitionCount && epoch == document.epoch()
        ? PromotionReport.combinePartitions(document.epochs(), promotions)
            .includeSilentMembers(document, samples.values().stream().map(Sample::status).toList())
            .withoutDetail()
        : null;
  }

  private SiteStatus.Sink combineSink(SiteDirective.RemoteSite site) {
    List<ReplicationStatus.Sink> reports = new ArrayList<>();
    for (Sample sample : samples.values()) {
      ReplicationStatus.Sink report = findSink(sample.status(), site.name());
      if (report != null) {
        reports.add(report);
      }
    }
    SiteStatus.Progress progress =
        combineProgress(
            site.name(),
            /* isSource= */ true,
            status -> {
              ReplicationStatus.Sink report = findSink(status, site.name());
              return report == null ? null : report.progress();
            },
            site.paused());
    long fullsyncCount =
        reports.stream().mapToLong(ReplicationStatus.Sink::fullsyncCount).min().orElse(0);
    return new SiteStatus.Sink(
        site.name(),
        site.member(),
        document.getSinkSettings(site.name()).waitCause(),
        progress,
        sumPendingWrites(site.name()),
        reports.stream().mapToLong(ReplicationStatus.Sink::queueBytes).sum(),
        reports.stream().mapToLong(ReplicationStatus.Sink::queueOverflowCount).sum(),
        reports.isEmpty()
            ? 0
            : catchUps.settleFullsyncCount(site.name(), progress.state(), fullsyncCount),
        reports.stream().mapToLong(ReplicationStatus.Sink::fullsyncKeysSent).sum(),
        sumCounts(reports.stream().map(ReplicationStatus.Sink::unresolvedWrites)));
  }

  private SiteStatus.Progress combineProgress(
      String remoteSite,
      boolean isSource,
      Function<ReplicationStatus, ReplicationStatus.@Nullable Progress> getter,
      boolean paused) {
    State state = paused ? State.PAUSED : State.STREAMING;
    String cause = paused ? "paused by an operator" : "";
    long lagMillis = -1;
    long completeThroughMillis = Long.MAX_VALUE;
    int slowestPartition = 0;
    List<Integer> laggingPartitions = new ArrayList<>();
    double repairedSum = 0;
    long replayWriteCount = 0;
    boolean replayLags = false;
    SiteLinks links = SiteLinks.selectLinks(nodes, remoteSite, isSource);
    // A site that lacks a leader knows the cause of the lag itself.
    LagReports.Report remoteReport =
        samples.values().stream().filter(Sample::fresh).count() == partitionCount
            ? lagReports.getReport(remoteSite)
            : LagReports.Report.NONE;
    boolean linkDelays =
        links.isFull() && remoteReport.lagCause() != SiteStatus.LagCause.PARTITION_UNAVAILABLE;
    List<ReplicationStatus.Progress> progresses =
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> ageProgress(partition, getter))
            .toList();
    boolean anyPartitionStreams =
        progresses.stream().anyMatch(progress -> progress.state() == State.STREAMING);
    for (int partition = 0; partition < partitionCount; partition++) {
      ReplicationStatus.Progress progress = progresses.get(partition);
      State delayedState = linkDelays ? progress.delayedState() : null;
      State partitionState = delayedState == null ? progress.state() : delayedState;
      // Until its stream starts, a partition does not know its gap.
      boolean isGapUnknown =
          partitionState == State.FULLSYNC
              && progress.repairedFraction() == 1
              && !progress.cause().equals(LoadingCause.AWAITING_ADMISSION.getDescription());
      boolean followsOthers = isGapUnknown && delayedState != null && anyPartitionStreams;
      if (!followsOthers && partitionState.compareTo(state) > 0) {
        state = partitionState;
        cause = delayedState == null ? progress.cause() : "sessions wait for the full link";
      }
      if (progress.lagMillis() > lagMillis) {
        lagMillis = progress.lagMillis();
        slowestPartition = partition;
      }
      if (progress.lagMillis() > LagForecaster.MAX_HEALTHY_LAG_MILLIS) {
        laggingPartitions.add(partition);
      }
      completeThroughMillis = Math.min(completeThroughMillis, progress.completeThroughMillis());
      repairedSum += isGapUnknown ? 0 : progress.repairedFraction();
      if (partitionState == State.STREAMING) {
        replayWriteCount += getPendingWrites(partition, remoteSite);
        replayLags |= progress.lagMillis() > LagForecaster.MAX_HEALTHY_LAG_MILLIS;
      }
    }
    var observation =
        new LagForecaster.Observation(
            requestNanos,
            isSource,
            epoch,
            state,
            lagMillis,
            sumOverPartitions(status -> status.position().sequence()),
            new LagForecaster.Backlog(
                1 - repairedSum / partitionCount, replayWriteCount, replayLags),
            links.summarizeLinks());
    String refusal = state == State.DISCONNECTED ? links.describeRefusal() : null;
    boolean lagKnown = completeThroughMillis != 0;
    var measured =
        new SiteStatus.Progress(
            state,
            refusal == null ? cause : refusal,
            lagKnown,
            lagKnown ? lagMillis / 1000.0 : SiteStatus.Progress.UNKNOWN_LAG_SECONDS,
            Instant.ofEpochMilli(completeThroughMillis),
            slowestPartition,
            laggingPartitions,
            Math.min(
                repairedSum / partitionCount,
                state == State.FULLSYNC ? MAX_UNFINISHED_PROGRESS : 1),
            catchUps.measureReplay(remoteSite, state, observation.backlog(), nodes),
            forecaster.diagnoseLag(remoteSite, observation));
    return isSource
        ? remoteReport.applyFaultTo(measured)
        : LagReports.findDiskFault(nodes).applyFaultTo(remoteReport.applyTo(measured));
  }

  /** Returns null if some partition may have acknowledged writes that its report omits. */
  private @Nullable Long sumPendingWrites(String sink) {
    long sum = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      Sample sample = samples.get(partition);
      if (sample == null
          || !sample.fresh()
          || !sample.status().leadershipConfirmed()
          || !sample.status().seeded()
          || sample.status().epoch() < epoch
          || findSink(sample.status(), sink) == null) {
        return null;
      }
      sum += getPendingWrites(partition, sink);
    }
    return sum;
  }

  private long getPendingWrites(int partition, String sink) {
    Sample sample = samples.get(partition);
    ReplicationStatus.Sink report = sample == null ? null : findSink(sample.status(), sink);
    return report == null ? 0 : report.pendingWrites();
  }

  private ReplicationStatus.Progress ageProgress(
      int partition, Function<ReplicationStatus, ReplicationStatus.@Nullable Progress> getter) {
    Sample sample = samples.get(partition);
    // A report from an earlier epoch says nothing about the writes of the current source.
    ReplicationStatus.Progress progress =
        sample == null || sample.status().epoch() < epoch ? null : getter.apply(sample.status());
    boolean fresh = sample != null && sample.fresh();
    String localCause =
        "partition %d of %s %s".formatted(partition, siteName, describeLocalState(sample));
    if (sample == null || progress == null) {
      return new ReplicationStatus.Progress(State.DISCONNECTED, localCause, 0, nowMillis, 0, null);
    }
    boolean keepState = fresh || progress.state() == State.PAUSED;
    return new ReplicationStatus.Progress(
        keepState ? progress.state() : State.DISCONNECTED,
        keepState ? progress.cause() : localCause,
        progress.completeThroughMillis(),
        progress.lagMillis() + sample.ageMillis(),
        progress.repairedFraction(),
        fresh ? progress.delayedState() : null);
  }

  private static String describeLocalState(@Nullable Sample sample) {
    if (sample == null || !sample.fresh()) {
      return "has no leader";
    }
    return sample.status().seeded() ? "is changing its role" : "lacks its data";
  }
}
