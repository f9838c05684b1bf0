package io.headwater.bench;

import static io.headwater.bench.recording.LatencySeries.roundUpToWindow;

import io.headwater.bench.load.LoadGenerator;
import io.headwater.bench.load.RunClock;
import io.headwater.bench.recording.BenchmarkPlan;
import io.headwater.bench.recording.BenchmarkPlan.Fault;
import io.headwater.bench.recording.BenchmarkPlan.Outage;
import io.headwater.bench.recording.Interval;
import io.headwater.bench.recording.RunRecording.Fullsync;
import io.headwater.bench.recording.RunRecording.Rebuild;
import io.headwater.bench.recording.RunRecording.Restart;
import io.headwater.bench.recording.RunRecording.SearchStep;
import io.headwater.bench.recording.RunRecording.Timeline;
import io.headwater.bench.report.SearchStepEvaluator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The events of a run while the load is on: faults, background work and rate changes. */
final class LoadScenario {
  private static final double POLL_SECONDS = 0.25;

  /** The kills follow the heal by this share of the cut, well before any catch-up can end. */
  private static final double KILL_DELAY_FRACTION = 0.05;

  /**
   * Shares of the outage. On a full link, about half of the slot groups are repaired in between.
   */
  private static final double FIRST_HEAL_FRACTION = 0.7;

  private static final double SECOND_CUT_FRACTION = 0.76;

  /** The share of the outage for which a sink is paused before the cut. */
  private static final double PAUSE_FRACTION = 0.25;

  private final BenchmarkPlan plan;
  private final BenchmarkPlan.Schedule schedule;
  private final Sites sites;
  private final SourceAdmin admin;
  private final LoadGenerator generator;
  private final RunClock clock;
  private final Consumer<String> output;
  private final List<Restart> restarts = new ArrayList<>();
  private final List<SearchStep> searchSteps = new ArrayList<>();
  private @Nullable Interval cut;
  private @Nullable Interval linkUp;
  private @Nullable Fullsync fullsync;
  private @Nullable FutureTask<Rebuild> runningRebuild;
  private @Nullable Rebuild rebuild;

  LoadScenario(
      BenchmarkPlan plan,
      Sites sites,
      SourceAdmin admin,
      LoadGenerator generator,
      RunClock clock,
      Consumer<String> output) {
    this.plan = plan;
    this.sites = sites;
    this.admin = admin;
    this.generator = generator;
    this.clock = clock;
    this.output = output;
    schedule = plan.schedule();
  }

  /** Returns when the load should stop. */
  Timeline runScenario(double preloadSeconds) throws IOException, InterruptedException {
    switch (plan.mode()) {
      case CUT -> runCut();
      case STEADY -> runSteadyLoad();
      case CPU -> runSeparateLoads();
      case SEARCH -> runSearch();
    }
    return new Timeline(
        preloadSeconds, cut, linkUp, clock.getSeconds(), restarts, fullsync, rebuild, searchSteps);
  }

  private void runSteadyLoad() throws IOException, InterruptedException {
    clock.sleepUntil(schedule.steadySeconds());
    startRebuild();
    if (schedule.fault() != Fault.NONE) {
      // The requests that a fault delays must not belong to the window before it.
      clock.sleepUntil(schedule.steadySeconds() + 1);
      boolean graceful = schedule.fault() == Fault.RESTART;
      List<String> nodes = sites.listNodeNames(0);
      for (String node : graceful ? nodes : List.of(nodes.getLast())) {
        restartNodes(List.of(node), graceful);
      }
      clock.sleepUntil(clock.getSeconds() + schedule.settleSeconds());
    }
    waitForRebuild(schedule.steadySeconds() + schedule.catchUpTimeoutSeconds());
    measureFullsync();
    finishLatencyWindow();
  }

  private void runSeparateLoads() throws InterruptedException {
    clock.sleepUntil(schedule.computeWriteOnlyInterval().startSeconds() - POLL_SECONDS);
    output.accept("Stopping the reads");
    generator.setReadRate(0);
    clock.sleepUntil(schedule.computeReadOnlyInterval().startSeconds());
    output.accept("Stopping the writes, and resuming the reads");
    generator.setWriteRate(0);
    generator.setReadRate(plan.load().readsPerSecond());
    clock.sleepUntil(schedule.computeReadOnlyInterval().endSeconds() - POLL_SECONDS);
  }

  private void runCut() throws IOException, InterruptedException {
    clock.sleepUntil(schedule.steadySeconds());
    double cutStart = clock.getSeconds();
    switch (schedule.outage()) {
      case SINGLE_CUT -> cutLink(0, 1);
      case SECOND_CUT -> cutLinkTwice();
      case PAUSED_SINK -> pauseSinkAndCutLink();
    }
    if (schedule.restartDuringCut()) {
      // The restarts begin after the first quarter of the cut, when the queue has overflowed.
      List<String> nodes = sites.listNodeNames(0);
      for (int index = 0; index < nodes.size(); index++) {
        clock.sleepUntil(cutStart + schedule.cutSeconds() * (0.25 + 0.7 * index / nodes.size()));
        restartNodes(List.of(nodes.get(index)), false);
      }
    }
    clock.sleepUntil(schedule.steadySeconds() + schedule.cutSeconds());
    output.accept("Healing the link; the load continues");
    double heal = clock.getSeconds();
    cut = new Interval(cutStart, heal);
    sites.setLinkCut(false);
    startRebuild();
    if (schedule.killDuringCatchUp()) {
      clock.sleepUntil(heal + KILL_DELAY_FRACTION * schedule.cutSeconds());
      restartNodes(
          List.of(sites.listNodeNames(0).getLast(), sites.listNodeNames(1).getLast()), false);
    }
    double deadline =
        schedule.steadySeconds() + schedule.cutSeconds() + schedule.catchUpTimeoutSeconds();
    if (schedule.outage() == Outage.PAUSED_SINK && admin.hasAddresses()) {
      admin.waitForSinks(
          plan.cluster().siteCount() - 2,
          Duration.ofSeconds((long) (deadline - clock.getSeconds())),
          output);
      setLastSinkPaused(false);
    }
    if (waitUntilCurrent(heal, schedule.settleSeconds(), deadline)) {
      output.accept("The sinks have been current for %.0f s".formatted(schedule.settleSeconds()));
      if (plan.load().slotRangeCount() == 1 || waitForAllSlots(deadline)) {
        measureFullsync();
      }
    } else {
      output.accept("The sinks did not catch up within --catch-up-timeout");
    }
    waitForRebuild(deadline);
    if (schedule.fixedDuration()) {
      clock.sleepUntil(deadline);
    }
    do {
      finishLatencyWindow();
    } while (!isCurrent(heal, schedule.settleSeconds()) && clock.getSeconds() < deadline);
  }

  private void cutLinkTwice() throws IOException, InterruptedException {
    cutLink(0, FIRST_HEAL_FRACTION);
    clock.sleepUntil(computeOutageTime(FIRST_HEAL_FRACTION));
    output.accept("Healing the link until the second cut");
    double startSeconds = clock.getSeconds();
    sites.setLinkCut(false);
    cutLink(SECOND_CUT_FRACTION, 1);
    linkUp = new Interval(startSeconds, clock.getSeconds());
  }

  private void pauseSinkAndCutLink() throws IOException, InterruptedException {
    double startSeconds = clock.getSeconds();
    if (admin.hasAddresses()) {
      setLastSinkPaused(true);
    }
    cutLink(PAUSE_FRACTION, 1);
    linkUp = new Interval(startSeconds, clock.getSeconds());
  }

  /** Returns once the link is cut. The caller heals it at {@code endFraction} of the outage. */
  private void cutLink(double startFraction, double endFraction)
      throws IOException, InterruptedException {
    clock.sleepUntil(computeOutageTime(startFraction));
    output.accept(
        "Cutting the source off from the sinks for %.0f s"
            .formatted((endFraction - startFraction) * schedule.cutSeconds()));
    sites.setLinkCut(true);
  }

  private double computeOutageTime(double fraction) {
    return schedule.steadySeconds() + fraction * schedule.cutSeconds();
  }

  private void setLastSinkPaused(boolean paused) throws IOException {
    String sinkName = sites.getAddresses().getLast().name();
    output.accept((paused ? "Pausing " : "Resuming ") + sinkName);
    admin.setSinkPaused(sinkName, paused);
  }

  /** With slot ranges, the lag that this process measures covers only a part of the slots. */
  private boolean waitForAllSlots(double deadlineSeconds) throws InterruptedException {
    return admin.hasAddresses()
        && admin.waitForSinks(
            plan.cluster().siteCount() - 1,
            Duration.ofSeconds((long) (deadlineSeconds - clock.getSeconds())),
            output);
  }

  private void runSearch() throws InterruptedException {
    int peakRate = plan.load().writesPerSecond();
    double stepSeconds = roundUpToWindow(schedule.steadySeconds());
    double start = 0;
    for (OptionalInt rate = OptionalInt.of(peakRate);
        rate.isPresent();
        rate = RateSearch.selectNextRate(peakRate, searchSteps)) {
      clock.sleepUntil(start);
      output.accept("Trying " + rate.getAsInt() + " writes/s");
      generator.setWriteRate(rate.getAsInt());
      var interval = new Interval(start, start + stepSeconds);
      clock.sleepUntil(interval.endSeconds());
      // At a low rate the step's last writes complete and a backlog drains.
      generator.setWriteRate(Math.ceilDiv(rate.getAsInt(), 10));
      double end = interval.endSeconds();
      boolean recovered = waitUntilCurrent(end, 3, end + schedule.catchUpTimeoutSeconds());
      SearchStep step =
          SearchStepEvaluator.evaluateStep(generator.copyRecording(), rate.getAsInt(), interval);
      searchSteps.add(step);
      output.accept(
          rate.getAsInt()
              + " writes/s: "
              + Objects.requireNonNullElse(step.failure(), "sustained"));
      if (!recovered) {
        return;
      }
      start = roundUpToWindow(clock.getSeconds());
    }
  }

  private void startRebuild() {
    if (schedule.rebuild() && admin.hasAddresses()) {
      output.accept("Rebuilding the source's hash trees");
      runningRebuild = new FutureTask<>(() -> admin.rebuildTrees(clock));
      Thread.ofPlatform().daemon().name("rebuild").start(runningRebuild);
    }
  }

  private void waitForRebuild(double deadlineSeconds) throws IOException, InterruptedException {
    if (runningRebuild == null) {
      return;
    }
    try {
      rebuild = runningRebuild.get((long) (deadlineSeconds - clock.getSeconds()), TimeUnit.SECONDS);
    } catch (TimeoutException _) {
      output.accept("The rebuild did not finish within --catch-up-timeout");
    } catch (ExecutionException e) {
      throw new IOException("the rebuild failed: " + e.getCause(), e);
    }
  }

  private void restartNodes(List<String> nodes, boolean graceful)
      throws IOException, InterruptedException {
    output.accept(
        (graceful ? "Restarting " : "Killing and restarting ") + String.join(" and ", nodes));
    double startSeconds = clock.getSeconds();
    sites.restartNodes(nodes, graceful);
    var interval = new Interval(startSeconds, clock.getSeconds());
    nodes.forEach(node -> restarts.add(new Restart(node, interval)));
  }

  private void measureFullsync() {
    if (admin.hasAddresses()
        && plan.cluster().siteCount() > 1
        && generator.getProgress().lagSeconds() * 1000 <= BenchmarkPlan.MAX_LAG_MILLIS) {
      output.accept("Running a fullsync of the equal sites");
      fullsync = admin.runFullsync(clock);
      if (fullsync.error() != null) {
        output.accept("The fullsync failed: " + fullsync.error());
      }
    }
  }

  private boolean waitUntilCurrent(double sinceSeconds, double holdSeconds, double deadlineSeconds)
      throws InterruptedException {
    while (!isCurrent(sinceSeconds, holdSeconds)) {
      if (clock.getSeconds() >= deadlineSeconds) {
        return false;
      }
      clock.sleepUntil(clock.getSeconds() + POLL_SECONDS);
    }
    return true;
  }

  /** Returns whether lag has been within its bound for {@code holdSeconds} after a given time. */
  private boolean isCurrent(double sinceSeconds, double holdSeconds) {
    double lastExcess = Math.max(sinceSeconds, generator.getProgress().lastExcessLagSeconds());
    return clock.getSeconds() - lastExcess >= holdSeconds + POLL_SECONDS;
  }

  /**
   * Waits until just before the next boundary between latency windows, because the p99 of a window
   * with few requests is their maximum.
   */
  private void finishLatencyWindow() throws InterruptedException {
    clock.sleepUntil(roundUpToWindow(clock.getSeconds() + 2 * POLL_SECONDS) - POLL_SECONDS);
  }
}
