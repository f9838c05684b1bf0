package io.headwater.simulation.sites;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.WaitCause;
import io.headwater.record.Epochs;
import io.headwater.replication.state.ReplicationStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The operator after all faults have ended. It resumes paused sinks and adds removed sites. It runs
 * any other command only if a status keeps asking for it, and reports a {@link Convergence}
 * violation if the run had no event after which the design needs that command.
 */
final class RecoveryRunbook {
  /** A command that {@code site} has to run, for {@code target}. */
  private record Request(Site site, Site target, WaitCause.Command command) {}

  /** A removed node can exit before it answers; the query is then repeated. */
  static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  /** A status may ask for a command while the sites are still resolving the cause by themselves. */
  private static final long REQUEST_TIMEOUT_NANOS = Duration.ofSeconds(8).toNanos();

  private final Deployment deployment;
  private final CommitHistory history;
  private final Operator operator;
  private final Map<Request, Long> requestStartNanos = new HashMap<>();
  private final Set<Request> currentRequests = new HashSet<>();

  RecoveryRunbook(Deployment deployment) {
    this.deployment = deployment;
    history = deployment.history;
    operator = deployment.operator;
  }

  /** Returns the status of each site that answers. */
  Map<Site, SiteStatus> requestStatuses() {
    Map<Site, SiteStatus> statuses = new LinkedHashMap<>();
    for (Site site : deployment.sites) {
      operator
          .awaitResult(operator.requestStatus(site), QUERY_TIMEOUT)
          .ifPresent(status -> statuses.put(site, status));
    }
    return statuses;
  }

  /** Runs the commands that {@code statuses} call for. */
  void runCommands(Map<Site, SiteStatus> statuses) {
    currentRequests.clear();
    Site source = findSource(statuses);
    if (source != null) {
      deployment.getOtherSites(source).forEach(sink -> recoverSink(source, sink, statuses));
    } else {
      statuses.keySet().stream()
          .filter(site -> lacksLease(statuses.get(site)))
          .forEach(site -> resetLearners(site, statuses));
    }
    for (Site site : statuses.keySet()) {
      // A site outside the deployment of a promoted, removed site can still lack a source.
      WaitCause waiting = findMissingSource(statuses.get(site));
      if ((source == null || isRevocable(statuses.get(source))) && isDue(site, site, waiting)) {
        promoteAnySite(waiting, statuses);
        break;
      }
    }
    requestStartNanos.keySet().retainAll(currentRequests);
  }

  /** Returns the writable site with the highest epoch, a majority's if there is one, or null. */
  Site findSource(Map<Site, SiteStatus> statuses) {
    return statuses.keySet().stream()
        // The partitions of a demoted site follow its metadata a moment later.
        .filter(site -> statuses.get(site).role() == SiteStatus.Role.SOURCE)
        .filter(site -> statuses.get(site).acceptingWrites())
        .max(
            Comparator.comparing((Site site) -> !isRevocable(statuses.get(site)))
                .thenComparingLong(site -> history.getLog(site, 0).position.epoch()))
        .orElse(null);
  }

  private static boolean lacksLease(SiteStatus status) {
    return status.waiting() != null && status.waiting().cause().contains("grants its lease");
  }

  /** A learner grants no lease, so its admission may be what the source waits for. */
  private void resetLearners(Site source, Map<Site, SiteStatus> statuses) {
    for (Site sink : deployment.getOtherSites(source)) {
      SiteStatus.Sink report = findSink(statuses.get(source), sink);
      if (report != null
          && report.waiting() != null
          && report.waiting().cause().contains("is a learner")) {
        recoverSink(source, sink, statuses);
      }
    }
  }

  static boolean isRevocable(SiteStatus status) {
    return status.promotion() != null && status.promotion().revocable();
  }

  /**
   * The operator knows that a source has lost its disks or has older ones; no status can tell that
   * from a cut.
   */
  private WaitCause findMissingSource(SiteStatus status) {
    if (status.waiting() != null
        && status.waiting().requiredCommand() == WaitCause.Command.PROMOTE) {
      return status.waiting();
    }
    return deployment.sites.stream()
        .filter(site -> site.name.equals(status.source()) && site.dataLossNanos >= 0)
        .filter(
            site ->
                !history.listLogs(site).stream()
                    .allMatch(log -> log.isSource() && log.state.isServing()))
        .map(site -> new WaitCause(site + " has lost its disks", WaitCause.Command.PROMOTE))
        .findFirst()
        .orElse(null);
  }

  private boolean isDue(Site site, Site target, WaitCause waiting) {
    if (waiting == null || waiting.requiredCommand() == null) {
      return false;
    }
    var request = new Request(site, target, waiting.requiredCommand());
    currentRequests.add(request);
    long nowNanos = deployment.simulator.getNanoTime();
    if (nowNanos - requestStartNanos.computeIfAbsent(request, _ -> nowNanos)
        < REQUEST_TIMEOUT_NANOS) {
      return false;
    }
    requestStartNanos.remove(request);
    return true;
  }

  private static SiteStatus.Sink findSink(SiteStatus status, Site sink) {
    return status.sinks().stream()
        .filter(report -> report.name().equals(sink.name))
        .findFirst()
        .orElse(null);
  }

  private void recoverSink(Site source, Site sink, Map<Site, SiteStatus> statuses) {
    SiteStatus.Sink report = findSink(statuses.get(source), sink);
    if (report == null) {
      requireCause(
          hasMembershipChange() || history.mayDiverge(), "sink add", source + " lacks " + sink);
      runForcibly(force -> operator.addSink(source, sink, force));
    } else if (report.progress().state() == ReplicationStatus.State.PAUSED) {
      operator.resumeSink(source, sink);
    } else if (isDue(sink, source, findUnlistedSource(source, sink, report, statuses))) {
      // A site that has removed the source refuses its connections.
      requireCause(hasMembershipChange(), "sink add", report.progress().cause());
      var _ = operator.awaitResult(operator.removeSink(source, sink, /* force= */ true));
      Site ownSource = findOwnSource(sink, statuses);
      SiteStatus ownStatus = statuses.get(ownSource);
      if (ownStatus != null && ownStatus.acceptingWrites()) {
        runForcibly(force -> operator.addSink(ownSource, source, force));
      } else {
        var _ = operator.awaitResult(operator.addSink(sink, source, /* force= */ true));
      }
      var _ = operator.awaitResult(operator.addSink(source, sink, /* force= */ true));
    } else if (isDue(sink, sink, findOutdatedAddresses(source, sink, report))) {
      var _ = operator.awaitResult(operator.addSink(source, sink, /* force= */ false));
    } else if (isDue(source, sink, report.waiting())) {
      String cause = report.waiting().cause();
      switch (report.waiting().requiredCommand()) {
        case SINK_ADD -> throw new AssertionError("a source reports a sink's own cause: " + cause);
        case SINK_ADD_FORCE -> {
          requireCause(hasMembershipChange() || history.mayDiverge(), "sink add --force", cause);
          var _ = operator.awaitResult(operator.addSink(source, sink, /* force= */ true));
        }
        case SINK_RESET -> {
          // A takeover withdraws a reset. If the sink is emptied then, no site knows what it
          // served.
          requireCause(
              sink.lostDataAfterReset
                  || hasServedUnknownEpoch(source, sink)
                  || mayLackVoters()
                  || hasMembershipChange(),
              "sink reset",
              cause);
          var _ = operator.awaitResult(operator.resetSink(source, sink, /* force= */ false));
        }
        case SINK_RESET_FORCE -> {
          requireCause(mayLackVoters(), "sink reset --force", cause);
          var _ = operator.awaitResult(operator.resetSink(source, sink, /* force= */ true));
        }
        case PROMOTE -> promoteAnySite(report.waiting(), statuses);
      }
    }
  }

  /** A reinstalled source knows only the configured addresses, which its sink may have left. */
  private static WaitCause findOutdatedAddresses(Site source, Site sink, SiteStatus.Sink report) {
    String cause = report.progress().cause();
    return sink.addressesReset && source.dataLossNanos >= 0 && cause.contains("is down")
        ? new WaitCause(cause, WaitCause.Command.SINK_ADD_FORCE)
        : null;
  }

  private Site findOwnSource(Site site, Map<Site, SiteStatus> statuses) {
    return deployment.sites.stream()
        .filter(
            other -> statuses.containsKey(site) && other.name.equals(statuses.get(site).source()))
        .findFirst()
        .orElse(site);
  }

  /** Returns why {@code sink} refuses {@code source} if it has removed that site, or else null. */
  private WaitCause findUnlistedSource(
      Site source, Site sink, SiteStatus.Sink report, Map<Site, SiteStatus> statuses) {
    Site ownSource = findOwnSource(sink, statuses);
    SiteStatus other = ownSource.equals(source) ? null : statuses.get(ownSource);
    String cause = report.progress().cause();
    return cause.contains("does not list")
            || (other != null && other.acceptingWrites() && findSink(other, source) == null)
        ? new WaitCause(cause, WaitCause.Command.SINK_ADD_FORCE)
        : null;
  }

  private interface ForcibleCommand {
    CompletableFuture<?> submitCommand(boolean force);
  }

  /** Repeats {@code command} with {@code --force} if its refusal names that option. */
  private void runForcibly(ForcibleCommand command) {
    String refusal = findRefusal(command.submitCommand(/* force= */ false));
    if (refusal != null && refusal.contains("--force")) {
      requireCause(mayLackVoters(), "--force", refusal);
      var _ = findRefusal(command.submitCommand(/* force= */ true));
    }
  }

  /** Tries each site without force, and forces one only if all have refused. */
  private void promoteAnySite(WaitCause waiting, Map<Site, SiteStatus> statuses) {
    requireCause(
        operator.hasFailedTakeover()
            || history.mayDiverge()
            || deployment.sites.stream().anyMatch(site -> site.dataLossNanos >= 0),
        "promote",
        waiting.cause());
    Map<Site, String> refusals = new HashMap<>();
    List<Site> candidates = new ArrayList<>(statuses.keySet());
    candidates.removeIf(site -> statuses.get(site).acceptingWrites());
    Collections.shuffle(candidates, deployment.random);
    for (Site candidate : candidates) {
      refusals.put(candidate, findRefusal(operator.promoteSite(candidate, 0)));
      if (refusals.get(candidate) == null) {
        return;
      }
    }
    for (Site candidate : candidates) {
      String refusal = refusals.get(candidate);
      if (discardIfRequested(candidate, refusal)) {
        return;
      }
      // A source on older disks takes itself for the source, so only force promotes it again.
      if (refusal.contains("--force") || candidate.rollbackNanos >= 0) {
        requireCause(mayLackVoters(), "promote --force", refusal);
        int aboveEpoch = refusal.contains("--above-epoch") ? history.getHighestEpochNumber() : 0;
        String forcedRefusal = findRefusal(operator.forcePromotion(candidate, aboveEpoch));
        if (forcedRefusal == null) {
          return;
        }
        if (discardIfRequested(candidate, forcedRefusal)) {
          // Another round of unforced commands would take 10 s for each refusal.
          var _ = findRefusal(operator.forcePromotion(candidate, aboveEpoch));
          return;
        }
      }
    }
  }

  /** Returns whether {@code refusal} has asked for {@code lost-writes discard}. */
  private boolean discardIfRequested(Site site, String refusal) {
    boolean requested = refusal.contains("lost-writes discard");
    if (requested) {
      var _ = operator.awaitResult(operator.discardLostWrites(site, /* partial= */ true));
    }
    return requested;
  }

  /** Returns null if {@code command} succeeds. */
  private String findRefusal(CompletableFuture<?> command) {
    // A removed node can exit before it replies. No command is running then.
    boolean _ =
        deployment.tryRunUntil(
            () -> command.isDone() || operator.isIdle(), Operator.COMMAND_TIMEOUT);
    if (command.isDone() && !command.isCompletedExceptionally()) {
      return null;
    }
    return command.isDone() ? String.valueOf(command.exceptionNow().getMessage()) : "no reply";
  }

  /** Returns whether {@code sink} has forked an epoch without a majority, and lost its disks. */
  private boolean hasServedUnknownEpoch(Site source, Site sink) {
    return history.partitions.stream()
        .flatMap(partition -> partition.epochs.values().stream())
        .anyMatch(
            epoch ->
                epoch.source.site.equals(sink)
                    && epoch.sourceDataLost
                    && !Epochs.hasMajorityLevel(epoch.epoch)
                    && source.document.epochs().findRecord(epoch.epoch) == null);
  }

  private boolean hasMembershipChange() {
    return deployment.sites.stream().anyMatch(site -> site.membershipChanged);
  }

  /** Returns whether something was forced, or two sites may have been learners at once. */
  private boolean mayLackVoters() {
    return history.mayDiverge()
        || deployment.sites.stream()
                .filter(
                    site ->
                        site.dataLossNanos >= 0
                            || site.resetRequested
                            || site.membershipChanged
                            || site.lackedDataAtOtherLoss
                            || !history.hasData(site))
                .count()
            > 1;
  }

  private void requireCause(boolean justified, String command, String cause) {
    deployment.log.countEvent("recoveries with " + command);
    if (!justified) {
      deployment.log.reportViolation(
          Convergence.class,
          "%s is needed without an event that explains it: %s".formatted(command, cause));
      deployment.log.throwIfViolated();
    }
  }
}
