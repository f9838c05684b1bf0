package io.headwater.simulation.sites;

import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.LostWriteOperations;
import io.headwater.cluster.operations.SinkResetReport;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.config.Address;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.lostwrites.DiscardResult;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.sites.EndedCommandNeverActs.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs operator commands on random nodes, and passes their reports to the checkers. */
final class Operator {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);
  static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(60);

  /** A source that has a promotion's request waits 3 s for the sink to stream before it drains. */
  private static final Duration DRAIN_START_TIMEOUT = Duration.ofSeconds(5);

  /** A promotion probes for up to 3 s, and then asks for the drain for up to 15 s. */
  private static final Duration MAX_DRAIN_DELAY = Duration.ofSeconds(18);

  final EndedCommandNeverActs endedCommands;
  private final Deployment deployment;

  /** For each command, whether it has ended. */
  private final List<BooleanSupplier> commands = new ArrayList<>();

  /** For each {@code promote}, whether it can no longer drain a source. */
  private final List<BooleanSupplier> promotions = new ArrayList<>();

  private long lastTakeoverNanos;
  private boolean sourceCreated;

  /** The promotions, switchovers and resets that have not reported a success. */
  private int unfinishedTakeoverCount;

  Operator(Deployment deployment) {
    this.deployment = deployment;
    endedCommands = new EndedCommandNeverActs(deployment.log);
    deployment.history.lostWrites.repetitionListener = endedCommands::checkRepeatedWrite;
  }

  /** Returns the time until which a promotion or a switchover may have held writes back. */
  long getLastTakeoverNanos() {
    return lastTakeoverNanos;
  }

  /** Returns whether a {@code promote} is running, which may drain the source at any moment. */
  boolean mayDrainSource() {
    promotions.removeIf(BooleanSupplier::getAsBoolean);
    return !promotions.isEmpty();
  }

  /** Returns whether a change of source may have been interrupted. */
  boolean hasFailedTakeover() {
    return unfinishedTakeoverCount > 0;
  }

  /**
   * Returns whether every command has completed, or has lost its process and can start nothing
   * more.
   */
  boolean isIdle() {
    commands.removeIf(BooleanSupplier::getAsBoolean);
    return commands.isEmpty();
  }

  /** The result never completes if the node crashes. */
  <T> CompletableFuture<T> submitCommand(
      Site site, Function<SiteOperations, CompletableFuture<T>> command) {
    return submitCommand(site.pickActiveNode(deployment.random), command, Duration.ZERO);
  }

  /**
   * Submits a {@code command} that {@link EndedCommandNeverActs} permits to apply {@code action}.
   */
  <T> CompletableFuture<T> submitAction(
      SiteNode node,
      Action action,
      String targetName,
      Function<SiteOperations, CompletableFuture<T>> command) {
    return submitCommand(node, recordAction(node, action, targetName, command), Duration.ZERO);
  }

  private <T> Function<SiteOperations, CompletableFuture<T>> recordAction(
      SiteNode node,
      Action action,
      String targetName,
      Function<SiteOperations, CompletableFuture<T>> command) {
    return operations -> {
      EndedCommandNeverActs.Command record =
          endedCommands.recordSubmission(node.site, action, targetName);
      node.process.addCrashListener(record::recordCrash);
      return command.apply(operations).whenComplete((_, failure) -> record.recordResult(failure));
    };
  }

  /** Makes {@link #isIdle} wait for a procedure of several commands until it has {@code ended}. */
  void trackProcedure(BooleanSupplier ended) {
    commands.add(ended);
  }

  /** After a crash of its node, {@code command} can still act for {@code remoteEffectTimeout}. */
  private <T> CompletableFuture<T> submitCommand(
      SiteNode node,
      Function<SiteOperations, CompletableFuture<T>> command,
      Duration remoteEffectTimeout) {
    if (node == null) {
      return CompletableFuture.failedFuture(
          new OperationException(OperationException.Kind.UNAVAILABLE, "the site is down"));
    }
    CompletableFuture<T> result = command.apply(node.core.getOperations());
    SimulatedProcess process = node.process;
    var deadlineNanos = new AtomicLong(Long.MAX_VALUE);
    commands.add(
        () -> {
          long nowNanos = deployment.simulator.getNanoTime();
          if (process.isCrashed()) {
            deadlineNanos.compareAndSet(Long.MAX_VALUE, nowNanos + remoteEffectTimeout.toNanos());
          }
          return result.isDone() || nowNanos >= deadlineNanos.get();
        });
    return result.whenComplete(
        (_, wrapped) -> {
          if (wrapped != null) {
            Throwable failure = OperationException.unwrapFailure(wrapped);
            deployment.log.traceEvent(
                () -> "command at " + node + " failed: " + failure.getMessage());
            if (!(failure instanceof OperationException)) {
              deployment.log.reportViolation(
                  "NoFatalError", "a command at " + node + " threw " + failure, failure);
            }
          }
        });
  }

  /** Runs the simulation until {@code command} completes; empty if it fails or times out. */
  <T> Optional<T> awaitResult(CompletableFuture<T> command) {
    return awaitResult(command, COMMAND_TIMEOUT);
  }

  <T> Optional<T> awaitResult(CompletableFuture<T> command, Duration timeout) {
    boolean done = deployment.tryRunUntil(command::isDone, timeout);
    return done && !command.isCompletedExceptionally()
        ? Optional.of(command.resultNow())
        : Optional.empty();
  }

  /** Repeats {@code create} at the first site until it has succeeded once. */
  void createSource() {
    Site source = deployment.sites.getFirst();
    sourceCreated |=
        source.dataLossNanos >= 0
            || IntStream.range(0, deployment.parameters.partitionCount())
                .allMatch(
                    partition ->
                        deployment.history.getLog(source, partition).position.epoch() != 0);
    if (!sourceCreated) {
      var _ = submitCommand(source, operations -> operations.getCreation().createSite(false));
      deployment.simulator.schedule(Duration.ofSeconds(1), this::createSource);
    }
  }

  CompletableFuture<SiteStatus> requestStatus(Site site) {
    var lagChecker = new LagNeverUnderstated(deployment);
    long requestNanos = deployment.simulator.getNanoTime();
    return checkResult(
        submitCommand(site, SiteOperations::getStatus),
        status -> {
          lagChecker.checkStatus(site, status);

          if (status.promotion() != null) {
            deployment.history.loss.checkReport(site, status.promotion(), requestNanos);
          }
        });
  }

  CompletableFuture<PromotionReport> promoteSite(Site site, int aboveEpoch) {
    deployment.log.traceEvent(() -> "promote " + site + " above epoch " + aboveEpoch);
    deployment.history.promotions.aboveEpochRequested |= aboveEpoch != 0;
    long startNanos = deployment.simulator.getNanoTime();
    return checkResult(
        submitPromotion(site, operations -> operations.promoteSite(false, aboveEpoch)),
        _ -> deployment.history.promotions.recordPromotion(site, startNanos));
  }

  CompletableFuture<PromotionReport> forcePromotion(Site site, int aboveEpoch) {
    deployment.log.traceEvent(() -> "promote " + site + " by force above epoch " + aboveEpoch);
    deployment.history.promotions.aboveEpochRequested |= aboveEpoch != 0;
    deployment.history.quorumOverridden = true;
    deployment.history.promotions.recordForcedCommand(site);
    return submitPromotion(site, operations -> operations.forcePromotion(false, aboveEpoch));
  }

  private CompletableFuture<PromotionReport> submitPromotion(
      Site site, Function<SiteOperations, CompletableFuture<PromotionReport>> command) {
    SiteNode node = site.pickActiveNode(deployment.random);
    CompletableFuture<PromotionReport> promotion =
        submitCommand(
            node, recordAction(node, Action.PROMOTE, site.name, command), DRAIN_START_TIMEOUT);
    long deadlineNanos = deployment.simulator.getNanoTime() + MAX_DRAIN_DELAY.toNanos();
    promotions.add(() -> promotion.isDone() || deployment.simulator.getNanoTime() > deadlineNanos);
    return trackPromotion(site, promotion);
  }

  /** Passes the report of {@code promotion}, a command at {@code site}, to the checkers. */
  CompletableFuture<PromotionReport> trackPromotion(
      Site site, CompletableFuture<PromotionReport> promotion) {
    return checkResult(
        trackTakeover(promotion),
        report -> {
          deployment.log.countEvent("promotions");
          deployment.log.traceEvent(
              () -> "%s reports epoch=%d %s".formatted(site, report.epoch(), report.windows()));
          deployment.history.loss.checkReport(site, report, deployment.simulator.getNanoTime());
        });
  }

  CompletableFuture<SiteOperations.SwitchoverReport> switchSource(Site source, Site target) {
    deployment.log.traceEvent(() -> "switchover from " + source + " to " + target);
    return checkResult(
        trackTakeover(
            submitAction(
                source.pickActiveNode(deployment.random),
                Action.PROMOTE,
                target.name,
                operations -> operations.switchSource(target.name, DRAIN_TIMEOUT))),
        _ -> deployment.log.countEvent("switchovers"));
  }

  /** Resets {@code sink} with {@code --force}. */
  CompletableFuture<SinkResetReport> resetSink(Site source, Site sink) {
    return resetSink(source, sink, /* force= */ true);
  }

  CompletableFuture<SinkResetReport> resetSink(Site source, Site sink, boolean force) {
    deployment.log.traceEvent(() -> source + " resets " + sink + ", force=" + force);
    deployment.log.countEvent("sink resets");
    sink.resetRequested = true;
    deployment.history.listLogs(sink).forEach(log -> log.resetRequested = true);
    if (force) {
      deployment.history.overrides.recordForcedMembershipChange(source);
    }
    return trackTakeover(
        submitAction(
            source.pickActiveNode(deployment.random),
            Action.RESET,
            sink.name,
            operations -> operations.resetSink(sink.name, /* confirmed= */ true, force)));
  }

  CompletableFuture<ApplyResult> applyLostWrites(Site site, boolean overwrite) {
    deployment.log.traceEvent(
        () -> "apply the lost writes of " + site + ", overwrite=" + overwrite);
    deployment.history.lostWrites.recordRequest(site, overwrite);
    return trackEndTime(
        submitAction(
            site.pickActiveNode(deployment.random),
            Action.APPLY_LOST_WRITES,
            site.name,
            operations ->
                operations.getLostWrites().applyWrites(WriteSelection.DEFAULT, overwrite)),
        site.applyPeriod);
  }

  /** {@code partial} permits the command at a site whose rejoin has not ended. */
  CompletableFuture<DiscardResult> discardLostWrites(Site site, boolean partial) {
    deployment.log.traceEvent(() -> "discard the lost writes of " + site + ", partial=" + partial);
    var selection = new WriteSelection(WriteSelection.NO_EPOCH, List.of(), partial);
    return trackEndTime(
        submitCommand(site, operations -> operations.getLostWrites().discardWrites(selection)),
        site.discardPeriod);
  }

  private <T> CompletableFuture<T> trackEndTime(
      CompletableFuture<T> command, CommandPeriod period) {
    period.recordStart();
    return command.whenComplete(
        (_, failure) -> period.recordEnd(deployment.simulator.getNanoTime(), failure == null));
  }

  void addSink(Site source, Site sink) {
    var _ = addSink(source, sink, /* force= */ false);
  }

  CompletableFuture<?> addSink(Site source, Site sink, boolean force) {
    deployment.log.traceEvent(() -> source + " adds " + sink + ", force=" + force);
    sink.configured = true;
    int removalCount = sink.removalCount;
    boolean removalRunning = sink.endedRemovalCount < removalCount;
    sink.membershipChanged = true;
    if (force) {
      deployment.history.overrides.recordForcedMembershipChange(source);
    }
    List<Address> addresses =
        sink.nodes.stream().map(node -> node.getClusterNode().addresses().link()).toList();
    return checkResult(
        submitAction(
            source.pickActiveNode(deployment.random),
            Action.ADD_SINK,
            sink.name,
            operations -> operations.getMembership().addSink(sink.name, addresses, force)),
        _ -> {
          deployment.log.countEvent("sinks added");
          if (sink.addingSource == null && sink.removalCount == removalCount && !removalRunning) {
            sink.addingSource = source;
            sink.additionNanos = deployment.simulator.getNanoTime();
          }
        });
  }

  void removeSink(Site source, Site sink) {
    var _ = removeSink(source, sink, /* force= */ false);
  }

  CompletableFuture<?> removeSink(Site source, Site sink, boolean force) {
    deployment.log.traceEvent(() -> source + " removes " + sink + ", force=" + force);
    sink.membershipChanged = true;
    sink.removalRequested = true;
    sink.addingSource = null;
    sink.removalCount++;
    deployment.history.sinkRemoved = true;
    if (force) {
      deployment.history.overrides.recordForcedMembershipChange(source);
    }
    return checkResult(
        submitAction(
                source.pickActiveNode(deployment.random),
                Action.REMOVE_SINK,
                sink.name,
                operations -> operations.getMembership().removeSink(sink.name, force))
            .whenComplete((_, _) -> sink.endedRemovalCount++),
        _ -> deployment.log.countEvent("sinks removed"));
  }

  void resumeSink(Site source, Site sink) {
    var _ = setSinkPaused(source.pickActiveNode(deployment.random), sink, /* paused= */ false);
  }

  void pauseSink(Site source, Site sink) {
    var _ = setSinkPaused(source.pickActiveNode(deployment.random), sink, /* paused= */ true);
  }

  CompletableFuture<SiteOperations.SinkReport> setSinkPaused(
      SiteNode node, Site sink, boolean paused) {
    return submitAction(
        node,
        paused ? Action.PAUSE : Action.RESUME,
        sink.name,
        operations -> operations.setSinkPaused(sink.name, paused));
  }

  List<UnresolvedWrite> listLostWrites(Site site) {
    return listWrites(site, UnresolvedWrite.Kind.LOST);
  }

  List<UnresolvedWrite> listWrites(Site site, UnresolvedWrite.Kind kind) {
    List<UnresolvedWrite> writes = new ArrayList<>();
    String nextCursor = null;
    do {
      String cursor = nextCursor;
      LostWriteOperations.Page page =
          awaitResult(
                  submitCommand(
                      site,
                      operations ->
                          operations
                              .getLostWrites()
                              .listWrites(kind, WriteSelection.DEFAULT, cursor)))
              .orElseThrow();
      writes.addAll(page.writes());
      nextCursor = page.nextCursor();
    } while (nextCursor != null);
    return writes;
  }

  private <T> CompletableFuture<T> trackTakeover(CompletableFuture<T> command) {
    lastTakeoverNanos = deployment.simulator.getNanoTime() + DRAIN_TIMEOUT.toNanos();
    unfinishedTakeoverCount++;
    return command.whenComplete((_, failure) -> unfinishedTakeoverCount -= failure == null ? 1 : 0);
  }

  private <T> CompletableFuture<T> checkResult(CompletableFuture<T> command, Consumer<T> checker) {
    return command.thenApply(
        result -> {
          try {
            if (deployment.history.recording) {
              checker.accept(result);
            }
          } catch (RuntimeException failure) {
            deployment.log.reportViolation("Simulation", "a checker threw " + failure, failure);
          }
          return result;
        });
  }
}
