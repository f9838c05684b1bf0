package io.headwater.simulation.sites;

import io.headwater.simulation.SimulatedDisk;
import io.headwater.simulation.sites.FaultInjector.Fault;
import io.headwater.wal.StoredLogs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Damages or empties the disks of a minority, of a majority or of all nodes of a site. */
final class DiskFaults {
  private final Deployment deployment;
  private final RandomGenerator random;
  private final RepairSchedule repairs;
  private final Map<SiteNode, SiteNode.DataDirectory> backups = new HashMap<>();
  private boolean majorityLost;

  /** The nodes that the current {@link #loseMajority} has emptied. */
  private List<SiteNode> emptiedNodes = List.of();

  private boolean totalLossRecorded;

  DiskFaults(Deployment deployment, RepairSchedule repairs) {
    this.deployment = deployment;
    this.random = deployment.random;
    this.repairs = repairs;
  }

  /** Replaces all nodes of {@code site} by empty ones, if another site has its data. */
  void loseSite(Site site) {
    if (mayLoseSite(site)) {
      reinstallSite(site);
    } else {
      deployment.log.countEvent("losses of the last copy skipped");
    }
  }

  /** Copies all disks of {@code site}, and later reboots all its nodes with those copies. */
  void rollBackSite(Site site) {
    if (majorityLost || site.activeFaultCount > 0 || !deployment.history.hasData(site)) {
      return;
    }
    SiteDisks copies = SiteDisks.copyDisks(site);
    long dataLossNanos = site.dataLossNanos;
    repairs.scheduleRepair(
        () -> {
          if (!majorityLost && site.dataLossNanos == dataLossNanos && copies.hasSameNodes()) {
            copies.rollBack(deployment, this::restoreData);
            // A node's own copy may be from the future of the restored disks.
            site.nodes.forEach(backups::remove);
            repairs.stopNodes(site.nodes, SiteNode::killProcess);
          }
        });
  }

  /**
   * Like {@link #loseSite}, and then restores {@code backup} at {@code site} as the manual
   * describes.
   */
  void restoreSite(Site site, Site source, Backups.Backup backup) {
    if (!mayLoseSite(site)) {
      return;
    }
    boolean asSource = site.equals(source);
    if (!asSource) {
      deployment.operator.pauseSink(source, site);
    }
    reinstallSite(site);
    new SiteRestore(deployment, site, backup.partitions(), asSource, () -> reinstallSite(site))
        .startRestore(asSource ? () -> {} : () -> deployment.operator.resumeSink(source, site));
  }

  /**
   * Stops a minority of {@code site}, empties the other nodes later, and starts all of them. The
   * survivors are stale, so the checkers reject any answer from their data. In the end the operator
   * empties them too.
   */
  void loseMajority(Site site) {
    if (site.initialNodeCount == 1 || !mayLoseData(site)) {
      return;
    }
    majorityLost = true;
    site.activeFaultCount++;
    List<SiteNode> nodes = new ArrayList<>(site.nodes);
    Collections.shuffle(nodes, random);
    int survivorCount = 1 + random.nextInt(site.initialNodeCount / 2);
    List<SiteNode> survivors = nodes.subList(0, survivorCount);
    survivors.forEach(pickStopMethod());
    Runnable reinstall =
        () -> {
          majorityLost = false;
          emptiedNodes = List.of();
          totalLossRecorded = false;
          site.activeFaultCount--;
          reinstallSite(site);
        };
    repairs.scheduleRepair(
        Duration.ofMillis(random.nextLong(2500)),
        () -> {
          if (!hasIntactPeers(site)) {
            majorityLost = false;
            site.activeFaultCount--;
            repairs.scheduleSiteRepair(site, () -> survivors.forEach(SiteNode::startProcess));
            return;
          }
          deployment.log.countEvent("losses of a majority's disks");
          site.dataLossNanos = deployment.simulator.getNanoTime();
          // A node that has joined meanwhile could give the survivors a majority.
          emptiedNodes = site.nodes.stream().filter(node -> !survivors.contains(node)).toList();
          emptiedNodes.forEach(pickStopMethod().andThen(SiteNode::wipeData));
          recordTotalLoss(site);
          site.nodes.forEach(SiteNode::startProcess);
          repairs.scheduleRepair(Duration.ofMillis(random.nextLong(2000, 8000)), reinstall);
        });
  }

  /** If the survivors of {@link #loseMajority} are empty too, the site has lost all its disks. */
  private void recordTotalLoss(Site site) {
    if (!totalLossRecorded
        && site.nodes.stream().anyMatch(emptiedNodes::contains)
        && site.nodes.stream().noneMatch(SiteNode::hasStoredMetadata)) {
      totalLossRecorded = true;
      deployment.history.recordDataLoss(site);
    }
  }

  private boolean mayLoseSite(Site site) {
    return !majorityLost && deployment.getOtherSites(site).stream().anyMatch(this::isIntact);
  }

  private boolean mayLoseData(Site site) {
    return !majorityLost && hasIntactPeers(site);
  }

  private boolean hasIntactPeers(Site site) {
    return deployment.getOtherSites(site).stream().allMatch(this::isIntact);
  }

  /** A site that is being reset may be about to discard its data. */
  private boolean isIntact(Site site) {
    return deployment.history.listLogs(site).stream()
        .allMatch(log -> log.hasData && !log.resetRequested && !log.resetInProgress);
  }

  private void reinstallSite(Site site) {
    deployment.log.traceEvent(() -> site + " loses all its disks");
    deployment.log.countEvent(
        site.equals(deployment.history.findNewestSource())
            ? "losses of a source's disks"
            : "losses of a sink's disks");
    site.nodes.forEach(pickStopMethod());
    List.copyOf(site.nodes).forEach(SiteNode::decommissionNode);
    // Nodes that were added have taken the partitions, and with them the current markers.
    if (!keepsMarkers() || site.nextNodeId > site.initialNodeCount) {
      site.discardMarkers(deployment.simulator.getNanoTime());
    }
    deployment.history.recordDataLoss(site);
    site.installNodes(deployment);
    List<SiteNode> nodes = List.copyOf(site.nodes);
    repairs.scheduleSiteRepair(site, () -> nodes.forEach(SiteNode::startProcess));
  }

  private boolean keepsMarkers() {
    return deployment.simulator.getSeed() % 3 != 0;
  }

  private void restoreData(SiteNode node, SiteNode.DataDirectory data) {
    if (keepsMarkers()) {
      node.restoreDataBesideMarkers(data);
    } else {
      node.restoreData(data);
    }
  }

  private Consumer<SiteNode> pickStopMethod() {
    return random.nextBoolean() ? SiteNode::killProcess : SiteNode::losePower;
  }

  /** Damages only nodes of a fixed minority, which is what the product promises to survive. */
  void damageMinority(Site site, Fault fault) {
    List<SiteNode> minority =
        site.nodes.stream().filter(node -> node.process != null && isInMinority(node)).toList();
    if (minority.isEmpty()) {
      if (fault == Fault.LOG_DAMAGE && site.nodes.size() == 1 && site.joiningNode == null) {
        // The only replica must get its log back.
        makeSegmentUnreadable(site.nodes.getFirst());
      }
      return;
    }
    SiteNode node = RunParameters.pickElement(random, minority);
    if (fault == Fault.ROLLBACK && !backups.containsKey(node)) {
      backups.put(node, node.copyData());
      repairs.scheduleRepair(() -> damageDisk(site, fault, node));
    } else if (fault == Fault.LOG_DAMAGE && random.nextInt(3) == 0) {
      makeSegmentUnreadable(node);
    } else {
      damageDisk(site, fault, node);
    }
  }

  /** Restarts {@code node} while reads of one log segment fail with EIO, and again after that. */
  private void makeSegmentUnreadable(SiteNode node) {
    SimulatedDisk disk = node.disk;
    List<String> segmentNames =
        disk.listFiles().stream().filter(name -> name.endsWith(".log")).toList();
    if (!node.isRunning() || segmentNames.isEmpty()) {
      return;
    }
    String segmentName = RunParameters.pickElement(random, segmentNames);
    deployment.log.traceEvent(() -> "make " + segmentName + " of " + node + " unreadable");
    deployment.log.countEvent("unreadable log segments");
    node.killProcess();
    disk.setUnreadableFile(segmentName);
    node.startProcess();
    repairs.scheduleSiteRepair(
        node.site,
        () -> {
          disk.setUnreadableFile(null);
          if (node.isRunning()) {
            node.killProcess();
            node.startProcess();
          }
        });
  }

  private boolean isInMinority(SiteNode node) {
    int nodeCount = node.site.initialNodeCount;
    return node.nodeId < nodeCount
        && Math.floorMod(node.nodeId - deployment.simulator.getSeed(), nodeCount) < nodeCount / 2;
  }

  /**
   * Returns whether rebooting {@code node} with an older copy could erase the only evidence of a
   * lost majority. All disks would then equal those of a run that lost nothing
   * (journal/decisions/disk-rollback.md).
   */
  private boolean holdsOnlyEvidenceOfLoss(SiteNode node) {
    return emptiedNodes.contains(node)
        && node.site.nodes.stream()
            .noneMatch(peer -> !isInMinority(peer) && StoredLogs.hasMajorityLoss(peer.disk));
  }

  private void damageDisk(Site site, Fault fault, SiteNode node) {
    deployment.log.countEvent("disk faults");
    if (fault == Fault.RECORD_DAMAGE) {
      KeyHistory key =
          RunParameters.pickElement(
              random, RunParameters.pickElement(random, deployment.history.partitions).keys);
      deployment.log.traceEvent(() -> "damage " + key + " on " + node);
      node.engine.damageRecord(key.partition, key.key);
      site.lastFaultEndNanos = deployment.simulator.getNanoTime();
      return;
    }
    if (fault == Fault.ROLLBACK && !backups.containsKey(node)) {
      return;
    }
    if (fault == Fault.ROLLBACK && holdsOnlyEvidenceOfLoss(node)) {
      // Without a reboot, the high-water mark reveals the copy.
      if (node.isRunning()) {
        node.killProcess();
        node.restoreData(backups.get(node));
        node.startProcess();
      }
      return;
    }
    repairs.stopNodes(List.of(node), pickStopMethod());
    if (fault == Fault.WIPE) {
      node.wipeData();
    } else if (fault == Fault.ROLLBACK) {
      restoreData(node, backups.get(node));
    } else if (!node.disk.listFiles().isEmpty()) {
      String fileName = RunParameters.pickElement(random, node.disk.listFiles());
      int size = node.disk.getFileSize(fileName);
      if (size > 0 && random.nextBoolean()) {
        node.disk.corruptByte(fileName, random.nextInt(size));
      } else if (size > 0) {
        node.disk.truncateFile(fileName, random.nextInt(size));
      }
    }
    recordTotalLoss(site);
  }
}
