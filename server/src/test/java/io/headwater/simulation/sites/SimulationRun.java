package io.headwater.simulation.sites;

import io.headwater.collection.ValueType;
import io.headwater.config.FailoverConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** The run of one seed: random faults under load, then a phase without faults. */
final class SimulationRun {
  /** Seeds from this one on have single-node sites, and only link faults and takeover commands. */
  static final long FIRST_TAKEOVER_SEED = 100_000_000;

  /** Seeds from this one on have small sites, and all kinds of write and operator command. */
  static final long FIRST_EXTENDED_SEED = 200_000_000;

  /** Extended seeds from this one on have {@link ReducedLimits}. */
  static final long FIRST_REDUCED_LIMITS_SEED = 300_000_000;

  /**
   * Extended seeds from this one on have the usual limits, restores and permanently paused sinks.
   */
  static final long FIRST_RESTORE_SEED = 400_000_000;

  /** Restore seeds from this one on all have sink changes, restores and repeated promotions. */
  static final long FIRST_COMBINED_SEED = 500_000_000;

  /** These have three to five sites with automatic failover. */
  static final long FIRST_FAILOVER_SEED = 600_000_000;

  /**
   * Seeds from this one on are like those of the range that they equal modulo 7, with paged keys.
   */
  static final long FIRST_PAGED_SEED = 700_000_000;

  final Deployment deployment;
  private final long rangeSeed;
  private final boolean takeoversOnly;
  private final boolean automaticFailover;
  private final boolean upgrading;
  private final List<FaultInjector.Fault> faults;

  SimulationRun(long seed, boolean traced) {
    this(seed, traced, UnaryOperator.identity());
  }

  /** {@code adjustment} changes the parameters that {@code seed} selects. */
  SimulationRun(long seed, boolean traced, UnaryOperator<RunParameters> adjustment) {
    var random = new SplittableRandom(~seed);
    rangeSeed = findRangeSeed(seed);
    boolean extended = rangeSeed >= FIRST_EXTENDED_SEED;
    automaticFailover = rangeSeed >= FIRST_FAILOVER_SEED;
    upgrading = seed % 11 == 10;
    takeoversOnly =
        extended ? !automaticFailover && random.nextBoolean() : rangeSeed >= FIRST_TAKEOVER_SEED;
    RunParameters parameters = RunParameters.drawParameters(random);
    if (extended) {
      parameters = parameters.drawSmallSites(random);
      if (automaticFailover) {
        parameters = parameters.withSiteCount(Math.max(3, parameters.nodeCounts().size()));
      }
    } else if (takeoversOnly) {
      parameters = parameters.withSmallPartitions();
    }
    deployment = new Deployment(seed, adjustment.apply(parameters), traced);
    deployment.operator.endedCommands.enabled = true;
    if (seed % 5 == 4) {
      deployment.operator.endedCommands.removalPauses = true;
      deployment.history.synchronousWrites.selectKeys(
          seed % 25 == 4 && deployment.sites.size() > 2 ? 2 : 1);
    }
    if (seed >= FIRST_PAGED_SEED) {
      selectPagedKeys(random);
    }
    if (automaticFailover) {
      var config =
          new FailoverConfig(
              true,
              Duration.ofSeconds(RunParameters.pickElement(random, List.of(3, 3, 4, 10))),
              FailoverConfig.DEFAULT.maxLag());
      deployment.sites.forEach(site -> site.failover = config);
      faults = FaultInjector.drawFailoverFaults(random);
      return;
    }
    faults =
        takeoversOnly ? FaultInjector.drawTakeoverFaults(random) : FaultInjector.drawFaults(random);
    if (extended) {
      deployment.clients.extendedWorkload = true;
      faults.addAll(FaultInjector.drawExtendedFaults(random));
      deployment.sites.getLast().configured = deployment.sites.size() <= 3 || random.nextBoolean();
    }
    if (rangeSeed >= FIRST_COMBINED_SEED) {
      faults.addAll(FaultInjector.drawCombinedFaults(random));
    } else if (rangeSeed >= FIRST_RESTORE_SEED) {
      faults.addAll(FaultInjector.drawRestoreFaults(random));
    }
  }

  /** Returns a seed of the range whose sites and faults {@code seed} has. */
  private static long findRangeSeed(long seed) {
    return seed < FIRST_PAGED_SEED ? seed : seed % 7 * FIRST_TAKEOVER_SEED;
  }

  /** Makes four of the hot keys of up to two partitions collections, one of each type. */
  private void selectPagedKeys(RandomGenerator random) {
    List<KeyHistory> keys = new ArrayList<>();
    deployment.history.partitions.stream()
        .limit(2)
        .forEach(
            partition -> partition.keys.stream().limit(Clients.HOT_KEY_COUNT).forEach(keys::add));
    Collections.shuffle(keys, random);
    for (ValueType type :
        List.of(ValueType.HASH, ValueType.LIST, ValueType.SET, ValueType.SORTED_SET)) {
      KeyHistory key = keys.removeLast();
      key.pagedValues = new PagedValues(key.key, type);
    }
  }

  /** Runs a seed of any range, and puts its event counts into {@code counts} even if it fails. */
  static void runSeed(long seed, boolean traced, Map<String, Long> counts) {
    if (findRangeSeed(seed) >= FIRST_REDUCED_LIMITS_SEED
        && findRangeSeed(seed) < FIRST_RESTORE_SEED) {
      ReducedLimits.runSeed(seed, traced, counts);
    } else {
      new SimulationRun(seed, traced).runAndCountEvents(counts);
    }
  }

  void runAndCountEvents(Map<String, Long> counts) {
    try {
      runSimulation();
    } finally {
      counts.putAll(deployment.log.counts);
      counts.put("events", deployment.simulator.getEventCount());
      counts.put("simulated seconds", deployment.simulator.getNanoTime() / 1_000_000_000);
    }
  }

  /** Throws a {@link Violation} if a checker finds one. */
  void runSimulation() {
    RandomGenerator random = deployment.random;
    deployment.log.traceEvent(() -> deployment.parameters + " " + faults);
    deployment.startNodes();
    deployment.clients.startLoad(
        RunParameters.pickElement(random, List.of(5, 15, 40)) * (takeoversOnly ? 3 : 1));
    if (deployment.parameters.keyCount() > 100) {
      writeAllKeys();
    }
    // Most runs start their faults after the first fullsync; the others disturb it.
    if (!takeoversOnly && random.nextInt(5) == 0) {
      deployment.runFor(Duration.ofMillis(random.nextInt(3000)));
    } else {
      boolean _ =
          deployment.tryRunUntil(
              () ->
                  deployment.sites.stream()
                      .filter(site -> site.configured)
                      .allMatch(deployment.history::hasData),
              Duration.ofSeconds(10));
    }
    if (automaticFailover && random.nextInt(5) > 0) {
      boolean _ =
          deployment.tryRunUntil(deployment.history.writers::isActive, Duration.ofSeconds(15));
    }
    var injector = new FaultInjector(deployment, faults);
    int meanGapMillis =
        RunParameters.pickElement(random, List.of(250, 600, 1200)) * (automaticFailover ? 3 : 1);
    long endNanos =
        deployment.simulator.getNanoTime()
            + Duration.ofSeconds(
                    random.nextInt(4, 14) * (takeoversOnly || automaticFailover ? 3L : 1L))
                .toNanos();
    requestStatusRepeatedly(endNanos + Duration.ofSeconds(3).toNanos());
    while (deployment.simulator.getNanoTime() < endNanos) {
      if (takeoversOnly) {
        injector.injectTakeoverFault();
      } else {
        injector.injectFault();
      }
      if (upgrading) {
        deployment.upgrade.runStep();
      }
      deployment.runFor(
          Duration.ofMillis((long) (Math.min(3, random.nextExponential()) * meanGapMillis)));
    }
    injector.repairFaults();
    deployment.log.traceEvent(() -> "all faults have ended");
    if (automaticFailover) {
      checkFailover();
    } else if (rangeSeed >= FIRST_EXTENDED_SEED && random.nextBoolean()) {
      SingleWritableSite.checkWithCutLink(deployment);
    }
    if (faults.contains(FaultInjector.Fault.PERMANENT_SINK_PAUSE)) {
      SingleWritableSite.checkWithPausedSinks(deployment);
    }
    if (upgrading) {
      finishUpgrade();
    }
    var convergence = new Convergence(deployment);
    if (random.nextInt(5) == 0) {
      LosslessHandover.checkHandover(deployment, convergence.waitUntilStreaming());
    }
    convergence.checkConvergence();
  }

  private void checkFailover() {
    Site source = new Convergence(deployment).waitUntilStreaming();
    deployment.leaseFaultEndNanos = deployment.simulator.getNanoTime();
    // The mode returns after a change of the members, and the clocks stop drifting.
    deployment.runFor(Duration.ofSeconds(15));
    deployment.leaseFaultEndNanos = Long.MAX_VALUE;
    TimelyFailover.checkFailover(
            deployment,
            source,
            RunParameters.pickElement(deployment.random, List.of(TimelyFailover.Outage.values())))
        .run();
    deployment.leaseFaultEndNanos = deployment.simulator.getNanoTime();
  }

  private void finishUpgrade() {
    deployment.leaseFaultEndNanos = Long.MAX_VALUE;
    deployment.upgrade.finishUpgrade();
    deployment.leaseFaultEndNanos = deployment.simulator.getNanoTime();
  }

  private void writeAllKeys() {
    Site source = deployment.sites.getFirst();
    boolean _ =
        deployment.tryRunUntil(() -> deployment.log.getCount("writes") > 0, Duration.ofSeconds(10));
    for (int partition = 0; partition < deployment.parameters.partitionCount(); partition++) {
      deployment.clients.submitBurst(source, partition, deployment.parameters.keyCount(), false);
    }
  }

  private void requestStatusRepeatedly(long endNanos) {
    if (deployment.simulator.getNanoTime() < endNanos) {
      var _ =
          deployment.operator.requestStatus(
              RunParameters.pickElement(deployment.random, deployment.sites));
      deployment.simulator.schedule(
          Duration.ofMillis(deployment.random.nextInt(400)),
          () -> requestStatusRepeatedly(endNanos));
    }
  }
}
