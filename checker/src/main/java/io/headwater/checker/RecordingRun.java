package io.headwater.checker;

import io.headwater.checker.faults.FailoverRunbook;
import io.headwater.checker.faults.FaultContext;
import io.headwater.checker.faults.FaultInjector;
import io.headwater.checker.faults.Operator;
import io.headwater.checker.faults.RollingUpgrade;
import io.headwater.checker.faults.SinkVerifier;
import io.headwater.checker.history.Event;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Recorder;
import io.headwater.checker.load.Site;
import io.headwater.checker.load.StatusMonitor;
import io.headwater.checker.load.Workload;
import io.headwater.config.Units;
import io.headwater.local.LocalDeployment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records one history: load and faults, then the final reads. */
final class RecordingRun {
  private final CheckOptions options;
  private final List<Site> sites;
  private final @Nullable LocalDeployment deployment;
  private final Consumer<String> progressListener;
  private final Duration timeout;

  /** Without a {@code deployment}, faults are the caller's job. */
  RecordingRun(
      CheckOptions options,
      List<Site> sites,
      @Nullable LocalDeployment deployment,
      Consumer<String> progressListener) {
    this.options = options;
    this.sites = sites;
    this.deployment = deployment;
    this.progressListener = progressListener;
    timeout = Units.parseDuration(options.recoveryTimeout);
  }

  /** A failure of the sites ends the run early and becomes an event of the history. */
  void recordHistory(Path file) throws IOException, InterruptedException {
    try (var recorder =
            new Recorder(
                file,
                options.seed,
                sites.stream().map(Site::name).toList(),
                options.getClockTolerance());
        var monitor = new StatusMonitor(sites, recorder)) {
      monitor.awaitRecovery(sites, sites.getFirst().name(), timeout);
      try (var workload =
          new Workload(sites, recorder, options.seed, options.rate, deployment != null)) {
        var operator =
            new Operator(
                sites,
                recorder,
                monitor,
                new SplittableRandom(options.seed),
                timeout,
                progressListener);
        workload.recordForwardingSites(timeout);
        progressListener.accept("Load started");
        try {
          Site source = runFaults(operator, workload);
          workload.stopLoad();
          progressListener.accept("Load stopped; reading every key at every replica");
          readFinalState(source, recorder, workload, monitor);
          // Running sites can have other clients, whose load does not stop.
          if (deployment != null) {
            new SinkVerifier(operator).verifyFinalState(source);
          }
        } catch (IOException e) {
          recorder.recordEvent(
              new Event.Failure(recorder.getTimeMicros(), String.valueOf(e.getMessage())));
          workload.stopLoad();
        }
      }
    }
  }

  private Site runFaults(Operator operator, Workload workload)
      throws IOException, InterruptedException {
    Duration duration = Units.parseDuration(options.duration);
    if (deployment == null) {
      if (options.failover) {
        new FailoverRunbook(operator, workload).watchSource(duration);
      } else {
        Thread.sleep(duration);
      }
      return sites.getFirst();
    }
    var context =
        new FaultContext(
            deployment,
            operator,
            workload,
            Units.parseDuration(options.faultDuration),
            options.smallBounds,
            options.getFailoverTimeout());
    Site source = new FaultInjector(context).injectFaults(options.listFaults(), duration);
    if (options.upgradeLauncher != null) {
      new RollingUpgrade(context, options.upgradeLauncher).upgradeSites(source);
    }
    return source;
  }

  private void readFinalState(
      Site source, Recorder recorder, Workload workload, StatusMonitor monitor)
      throws IOException, InterruptedException {
    monitor.awaitRecovery(sites, source.name(), timeout);
    // A read of an expired key deletes it, so the source's contents are final only after one pass.
    Thread.sleep(
        options
            .getClockTolerance()
            .multipliedBy(2)
            .plusNanos(Operation.TIME_TO_LIVE_MICROS * 1000));
    workload.readAllKeys(source, false, timeout);
    monitor.awaitRecovery(sites, source.name(), timeout);
    recorder.recordEvent(new Event.FinalPhase(recorder.getTimeMicros()));
    for (Site site : sites) {
      workload.readAllKeys(site, true, timeout);
      workload.recordKeyListing(site, timeout);
    }
  }
}
