package io.headwater.simulation.sites;

import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.SimulatedBottleneck;
import io.headwater.simulation.SimulatedDisk;
import io.headwater.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Starts random faults and operator commands, and ends each fault after a random time. */
final class FaultInjector {
  /** The kinds of fault. A seed enables a random subset. */
  enum Fault {
    KILL,
    POWER_LOSS,
    SITE_POWER_LOSS,
    POWER_LOSS_DURING_SYNC,
    PAUSE,
    SLOW_NODE,
    FULL_DISK,
    WIPE,
    ROLLBACK,
    LOG_DAMAGE,
    RECORD_DAMAGE,
    MAJORITY_DISK_LOSS,
    SITE_DISK_LOSS,
    NODE_ADD,
    NODE_REMOVE,
    NODE_REPLACE,
    NODE_PARTITION,
    CLOCK_JUMP,
    LINK_CUT,
    ONE_WAY_LINK_CUT,
    SITE_ISOLATION,
    LINK_FLAP,
    LINK_DELAY,
    NARROW_LINK,
    PACKET_FAULTS,
    PARTITION_STALL,
    SINK_PAUSE,
    SINK_RESET,
    WRITE_BURST,
    BACKLOG,
    FULLSYNC,
    SWITCHOVER,
    PROMOTION,
    FORCED_PROMOTION,
    SIMULTANEOUS_PROMOTIONS,
    UNORDERED_PROMOTIONS,
    SOURCE_LOSS,
    INTERRUPTED_PROMOTION,
    LOST_WRITES_DISCARD,
    LOST_WRITES_APPLY,
    // Only extended seeds have these.
    SINK_REMOVE,
    SINK_ADD,
    // Only restore seeds have these.
    BACKUP,
    RESTORE,
    PERMANENT_SINK_PAUSE,
    // Only combined seeds have this.
    SITE_ROLLBACK,
    // Only seeds with automatic failover have these.
    SITE_OUTAGE,
    CLOCK_DRIFT
  }

  private static final int BACKLOG_WRITE_COUNT = 4300;

  private final Deployment deployment;
  private final RandomGenerator random;
  private final List<Fault> enabledFaults;
  private final RepairSchedule repairs;
  private final DiskFaults disks;
  private final MembershipChanges membership;
  private final Backups backups;

  /** Whether the operator passes {@code --force}. Other seeds must keep the strictest promises. */
  private final boolean forcing;

  private boolean backlogWritten;

  FaultInjector(Deployment deployment, List<Fault> enabledFaults) {
    this.deployment = deployment;
    this.random = deployment.random;
    this.enabledFaults = enabledFaults;
    forcing = enabledFaults.contains(Fault.FORCED_PROMOTION);
    repairs = new RepairSchedule(deployment);
    disks = new DiskFaults(deployment, repairs);
    membership = new MembershipChanges(deployment);
    backups = new Backups(deployment);
    if (enabledFaults.contains(Fault.BACKUP)) {
      backups.startBackup(findSource());
    }
    for (Site site : deployment.sites) {
      if (!site.configured) {
        repairs.scheduleRepair(() -> addSink(findSource(), site));
      }
    }
  }

  static List<Fault> drawFaults(RandomGenerator random) {
    double share = RunParameters.pickElement(random, List.of(0.15, 0.3, 0.6));
    List<Fault> faults = new ArrayList<>(List.of(Fault.LINK_CUT));
    for (Fault fault : EnumSet.range(Fault.KILL, Fault.LOST_WRITES_APPLY)) {
      if (random.nextDouble()
          < switch (fault) {
            case SINK_RESET -> 0.06;
            case BACKLOG -> 0.1;
            case MAJORITY_DISK_LOSS, SITE_DISK_LOSS, NODE_ADD, NODE_REPLACE -> share / 2;
            default -> share;
          }) {
        // A run writes at most one backlog, so its weight only makes that one likely.
        faults.addAll(Collections.nCopies(fault == Fault.BACKLOG ? 4 : 1, fault));
      }
    }
    if (random.nextInt(3) == 0) {
      faults.addAll(List.of(Fault.PROMOTION, Fault.PROMOTION, Fault.SITE_ISOLATION));
    }
    return faults;
  }

  /** Returns faults without a forced command, so that the lease must hold throughout. */
  static List<Fault> drawFailoverFaults(RandomGenerator random) {
    List<Fault> faults =
        new ArrayList<>(
            List.of(Fault.SITE_OUTAGE, Fault.SITE_OUTAGE, Fault.SITE_ISOLATION, Fault.CLOCK_DRIFT));
    for (Fault fault :
        List.of(
            Fault.KILL,
            Fault.POWER_LOSS,
            Fault.PAUSE,
            Fault.SLOW_NODE,
            Fault.WIPE,
            Fault.NODE_PARTITION,
            Fault.CLOCK_JUMP,
            Fault.LINK_CUT,
            Fault.ONE_WAY_LINK_CUT,
            Fault.LINK_FLAP,
            Fault.LINK_DELAY,
            Fault.NARROW_LINK,
            Fault.PACKET_FAULTS,
            Fault.PARTITION_STALL,
            Fault.SINK_PAUSE,
            Fault.SWITCHOVER,
            Fault.PROMOTION,
            Fault.SIMULTANEOUS_PROMOTIONS,
            Fault.SITE_DISK_LOSS,
            Fault.SINK_REMOVE,
            Fault.SINK_ADD)) {
      if (random.nextInt(4) == 0) {
        faults.add(fault);
      }
    }
    faults.add(Fault.BACKUP);
    return faults;
  }

  /** Returns a random subset of the faults that affect a takeover. */
  static List<Fault> drawTakeoverFaults(RandomGenerator random) {
    List<Fault> faults =
        new ArrayList<>(
            List.of(
                Fault.LINK_CUT,
                Fault.SITE_ISOLATION,
                Fault.SINK_RESET,
                Fault.SWITCHOVER,
                Fault.PROMOTION,
                Fault.SIMULTANEOUS_PROMOTIONS,
                Fault.UNORDERED_PROMOTIONS,
                Fault.INTERRUPTED_PROMOTION));
    faults.removeIf(_ -> random.nextInt(3) > 0);
    faults.add(Fault.LOST_WRITES_APPLY);
    if (random.nextBoolean()) {
      faults.addAll(List.of(Fault.FORCED_PROMOTION, Fault.LOST_WRITES_DISCARD));
    }
    return faults;
  }

  /** Returns a random subset of the faults that only extended seeds have. */
  static List<Fault> drawExtendedFaults(RandomGenerator random) {
    return EnumSet.range(Fault.SINK_REMOVE, Fault.SINK_ADD).stream()
        .filter(_ -> random.nextInt(3) == 0)
        .toList();
  }

  /** Returns the faults that only restore seeds have; repetitions raise their probability. */
  static List<Fault> drawRestoreFaults(RandomGenerator random) {
    return RunParameters.pickElement(
        random,
        List.of(
            List.of(Fault.BACKUP, Fault.RESTORE, Fault.RESTORE),
            List.of(Fault.BACKUP, Fault.RESTORE, Fault.RESTORE, Fault.PERMANENT_SINK_PAUSE),
            List.of(
                Fault.PERMANENT_SINK_PAUSE, Fault.PERMANENT_SINK_PAUSE, Fault.FORCED_PROMOTION)));
  }

  /** Returns the faults that every combined seed has, and in some a rollback of a whole site. */
  static List<Fault> drawCombinedFaults(RandomGenerator random) {
    List<Fault> faults =
        new ArrayList<>(
            List.of(
                Fault.SINK_REMOVE,
                Fault.SINK_ADD,
                Fault.BACKUP,
                Fault.RESTORE,
                Fault.SITE_DISK_LOSS,
                Fault.PROMOTION,
                Fault.PROMOTION,
                Fault.INTERRUPTED_PROMOTION));
    if (random.nextInt(4) == 0) {
      faults.addAll(List.of(Fault.SITE_ROLLBACK, Fault.SITE_ROLLBACK));
    }
    return faults;
  }

  /** Stalls other sessions than before, and then promotes a sink or injects a fault. */
  void injectTakeoverFault() {
    stallSessions();
    deployment.runFor(Duration.ofMillis(random.nextInt(1500)));
    if (random.nextBoolean()) {
      injectFault();
    } else {
      Site sink = RunParameters.pickElement(random, deployment.getOtherSites(findSource()));
      promoteSite(sink, forcing);
    }
    if (random.nextBoolean()) {
      stallSessions();
    }
  }

  /** Stalls each session of each partition at a random message type, or lets it continue. */
  private void stallSessions() {
    List<Class<?>> messageTypes =
        List.of(
            Void.class,
            Void.class,
            Void.class,
            SourceMessage.class,
            SourceMessage.Stream.class,
            SourceMessage.Check.class,
            SourceMessage.Check.class);
    Map<List<Object>, Class<?>> droppedTypes = new HashMap<>();
    deployment.packets.filter =
        (fromSite, toSite, partition, message) ->
            droppedTypes
                .computeIfAbsent(
                    List.of(fromSite, toSite.name, partition),
                    _ -> RunParameters.pickElement(random, messageTypes))
                .isInstance(message);
  }

  void injectFault() {
    Fault fault = RunParameters.pickElement(random, enabledFaults);
    Site source = findSource();
    Site site =
        random.nextInt(3) == 0 ? source : RunParameters.pickElement(random, deployment.sites);
    Site other = RunParameters.pickElement(random, deployment.getOtherSites(site));
    Site sink = RunParameters.pickElement(random, deployment.getOtherSites(source));
    SiteNode node = RunParameters.pickElement(random, site.nodes);
    if (node.process == null) {
      return;
    }
    deployment.log.traceEvent(
        () -> "fault %s node=%s other=%s sink=%s".formatted(fault, node, other, sink));
    switch (fault) {
      case KILL -> repairs.stopNodes(List.of(node), SiteNode::killProcess);
      case POWER_LOSS -> repairs.stopNodes(List.of(node), SiteNode::losePower);
      case SITE_POWER_LOSS -> repairs.stopNodes(site.nodes, SiteNode::losePower);
      case POWER_LOSS_DURING_SYNC ->
          losePowerDuringSync(node, random.nextBoolean() ? site.nodes : List.of(node));
      case PAUSE -> pauseNode(node);
      case SITE_OUTAGE -> {
        Site target = random.nextBoolean() ? source : site;
        if (target.activeFaultCount == 0) {
          repairs.scheduleSiteRepair(
              target,
              TimelyFailover.startOutage(
                  deployment,
                  target,
                  RunParameters.pickElement(random, List.of(TimelyFailover.Outage.values()))));
        }
      }
      case CLOCK_DRIFT ->
          site.accelerateClocks(
              random.nextDouble(0.49),
              deployment.simulator.getNanoTime(),
              Duration.ofSeconds(random.nextInt(1, 15)));
      case SLOW_NODE -> {
        SimulatedProcess process = node.process;
        process.setMaxSchedulingDelay(Duration.ofMillis(random.nextLong(20, 600)));
        // It outlasts the detection, so that leaders move during later faults.
        process.probeSlowDisk(node.diskReadDelays, Duration.ofMillis(50), Duration.ofSeconds(10));
        repairs.scheduleSiteRepair(site, () -> process.setMaxSchedulingDelay(Duration.ofMillis(2)));
      }
      case FULL_DISK -> {
        node.disk.setFull(true);
        repairs.scheduleSiteRepair(site, () -> node.disk.setFull(false));
      }
      case SINK_PAUSE -> {
        deployment.operator.pauseSink(source, sink);
        repairs.scheduleRepair(() -> deployment.operator.resumeSink(source, sink));
      }
      case WIPE, ROLLBACK, LOG_DAMAGE, RECORD_DAMAGE -> disks.damageMinority(site, fault);
      case MAJORITY_DISK_LOSS -> disks.loseMajority(site);
      case SITE_DISK_LOSS -> disks.loseSite(site);
      case NODE_ADD -> membership.addNode(site, null);
      case NODE_REMOVE -> membership.removeNode(node);
      case NODE_REPLACE -> membership.addNode(site, node);
      case NODE_PARTITION -> partitionNode(node);
      case CLOCK_JUMP -> node.jumpClock(random.nextLong(-4000, 4000) >> random.nextInt(6));
      case LINK_CUT -> {
        deployment.cutLink(site, other);
        repairs.scheduleRepair(() -> deployment.healLink(site, other));
      }
      case ONE_WAY_LINK_CUT -> {
        deployment.forEachHostPair(site, other, deployment.network::block);
        repairs.scheduleRepair(() -> deployment.healLink(site, other));
      }
      case SITE_ISOLATION -> isolateSite(site);
      case LINK_FLAP -> flapLink(site, other);
      case LINK_DELAY -> {
        deployment.setLatency(site, other, random.nextInt(100, 900));
        repairs.scheduleRepair(() -> deployment.setLatency(site, other, 40));
      }
      case PACKET_FAULTS -> {
        deployment.packets.faultProbability =
            RunParameters.pickElement(random, List.of(0.02, 0.1, 0.3));
        repairs.scheduleRepair(() -> deployment.packets.faultProbability = 0);
      }
      case PARTITION_STALL -> {
        // Only some partitions fall behind, so each sink can be ahead of the other.
        deployment.packets.filter =
            (_, toSite, partition, _) -> toSite.equals(sink) && partition % 2 == node.nodeId % 2;
        repairs.scheduleRepair(() -> deployment.packets.filter = (_, _, _, _) -> false);
      }
      case SINK_RESET -> {
        var _ = deployment.operator.resetSink(source, sink, pickForce());
      }
      case WRITE_BURST ->
          deployment.clients.submitBurst(
              source,
              random.nextInt(deployment.parameters.partitionCount()),
              Math.min(400, deployment.parameters.keyCount()),
              false);
      case NARROW_LINK -> {
        var bottleneck =
            new SimulatedBottleneck(deployment.simulator, random.nextLong(4 << 10, 64 << 10));
        deployment.forEachHostPair(
            site, other, (from, to) -> deployment.network.setBottleneck(from, to, bottleneck));
        repairs.scheduleRepair(() -> bottleneck.setBytesPerSecond(1L << 30));
      }
      case BACKLOG -> writeBacklog(source, sink);
      case FULLSYNC -> {
        var _ =
            deployment.operator.submitCommand(source, operations -> operations.runFullsync(null));
      }
      case SWITCHOVER -> {
        var _ = deployment.operator.switchSource(source, sink);
      }
      case PROMOTION -> promoteSite(random.nextInt(4) == 0 ? site : sink, pickForce());
      case FORCED_PROMOTION -> promoteSite(site, /* force= */ true);
      case SIMULTANEOUS_PROMOTIONS ->
          deployment.getOtherSites(source).forEach(rival -> promoteSite(rival, pickForce()));
      case UNORDERED_PROMOTIONS -> promoteAllSinks(source, sink);
      case INTERRUPTED_PROMOTION -> interruptPromotion(source, sink, site);
      case LOST_WRITES_APPLY -> {
        var _ = deployment.operator.applyLostWrites(sink, false);
      }
      case LOST_WRITES_DISCARD -> {
        var _ = deployment.operator.discardLostWrites(sink, /* partial= */ random.nextBoolean());
      }
      case SINK_REMOVE -> {
        var _ = deployment.operator.removeSink(source, sink, pickForce());
        repairs.scheduleRepair(() -> addSink(findSource(), sink));
      }
      case SINK_ADD -> addSink(source, sink);
      case SITE_ROLLBACK -> disks.rollBackSite(site);
      case BACKUP -> backups.startBackup(site);
      case RESTORE -> {
        if (backups.completeBackups.isEmpty()) {
          backups.startBackup(site);
        } else {
          disks.restoreSite(
              site, source, RunParameters.pickElement(random, backups.completeBackups));
        }
      }
      case PERMANENT_SINK_PAUSE -> deployment.operator.pauseSink(source, sink);
      case SOURCE_LOSS -> {
        repairs.stopNodes(source.nodes, SiteNode::losePower);
        promoteSite(sink, pickForce());
      }
    }
  }

  private Site findSource() {
    return Objects.requireNonNullElse(
        deployment.history.findNewestSource(), deployment.sites.getFirst());
  }

  /** Ends all faults now. */
  void repairFaults() {
    repairs.runAllRepairs();
    deployment.network.healAll();
    deployment.packets.filter = (_, _, _, _) -> false;
  }

  /** Stops {@code nodes} when {@code trigger} has written to its log and not yet synced it. */
  private void losePowerDuringSync(SiteNode trigger, List<SiteNode> nodes) {
    SimulatedDisk disk = trigger.disk;
    repairs.scheduleRepair(() -> disk.setSyncHook(() -> {}));
    SimulatedProcess process = trigger.process;
    disk.setSyncHook(
        () -> {
          if (!process.isCrashed()) {
            deployment.log.countEvent("power losses during a sync");
            repairs.stopNodes(nodes, SiteNode::losePower);
          }
        });
  }

  private void pauseNode(SiteNode node) {
    SimulatedProcess process = node.process;
    process.pause();
    repairs.scheduleSiteRepair(node.site, process::resume);
  }

  private void partitionNode(SiteNode node) {
    int direction = random.nextInt(3);
    for (SiteNode peer : node.site.nodes) {
      if (!peer.equals(node) && random.nextInt(4) > 0) {
        if (direction != 0) {
          deployment.network.block(node.name, peer.name);
        }
        if (direction != 1) {
          deployment.network.block(peer.name, node.name);
        }
      }
    }
    repairs.scheduleSiteRepair(
        node.site, () -> deployment.network.heal(List.of(node.name), node.site.getHostNames()));
  }

  private void isolateSite(Site site) {
    deployment.isolateSite(site);
    repairs.scheduleRepair(() -> deployment.reconnectSite(site));
  }

  private void flapLink(Site first, Site second) {
    Runnable flapping = () -> deployment.healLink(first, second);
    repairs.scheduleRepair(flapping);
    resetLinkRepeatedly(first, second, flapping);
  }

  private void resetLinkRepeatedly(Site first, Site second, Runnable flapping) {
    if (repairs.isPending(flapping)) {
      deployment.forEachHostPair(first, second, deployment.network::resetConnections);
      deployment.simulator.schedule(
          Duration.ofMillis(random.nextLong(100, 1500)),
          () -> resetLinkRepeatedly(first, second, flapping));
    }
  }

  private void writeBacklog(Site source, Site sink) {
    if (!backlogWritten) {
      backlogWritten = true;
      isolateSite(sink);
      deployment.forEachHostPair(source, sink, deployment.network::resetConnections);
      deployment.clients.submitBurst(source, 0, BACKLOG_WRITE_COUNT, true);
    }
  }

  /** Promotes {@code first} while it is cut off, and later the other sinks of {@code source}. */
  private void promoteAllSinks(Site source, Site first) {
    deployment.isolateSite(first);
    repairs.scheduleRepair(
        Duration.ofMillis(random.nextLong(3000, 12_000)), () -> deployment.reconnectSite(first));
    for (Site sink : deployment.getOtherSites(source)) {
      repairs.scheduleRepair(
          Duration.ofMillis(sink.equals(first) ? 0 : random.nextLong(2000)),
          () -> promoteSite(sink, forcing));
    }
  }

  /** Promotes {@code candidate}, and stops or isolates {@code victim} or it at a random step. */
  private void interruptPromotion(Site source, Site candidate, Site victim) {
    if (random.nextBoolean()) {
      isolateSite(source);
      deployment.runFor(Duration.ofMillis(random.nextLong(3000)));
    }
    Map<Site, Long> promises = new HashMap<>();
    deployment.sites.forEach(
        site -> promises.put(site, deployment.history.getLog(site, 0).state.getPromise()));
    promoteSite(candidate, pickForce());
    // Most steps of a promotion fall between its first promise and the next few round trips.
    boolean promised =
        deployment.tryRunUntil(
            () ->
                deployment.sites.stream()
                    .anyMatch(
                        site ->
                            deployment.history.getLog(site, 0).state.getPromise()
                                > promises.get(site)),
            Duration.ofSeconds(6));
    deployment.runFor(Duration.ofMillis(random.nextLong(600) >> random.nextInt(3)));
    deployment.log.countEvent(promised ? "promotions interrupted" : "promotions not started");
    Site interrupted = random.nextBoolean() ? candidate : victim;
    if (random.nextBoolean()) {
      isolateSite(interrupted);
    } else {
      repairs.stopNodes(interrupted.nodes, SiteNode::killProcess);
    }
  }

  private void promoteSite(Site site, boolean force) {
    int aboveEpoch = random.nextInt(4) == 0 ? deployment.history.getHighestEpochNumber() : 0;
    var _ =
        force
            ? deployment.operator.forcePromotion(site, aboveEpoch)
            : deployment.operator.promoteSite(site, 0);
  }

  private void addSink(Site source, Site sink) {
    var _ = deployment.operator.addSink(source, sink, pickForce());
  }

  private boolean pickForce() {
    return forcing && random.nextBoolean();
  }
}
