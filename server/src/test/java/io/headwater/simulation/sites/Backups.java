package io.headwater.simulation.sites;

import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.backup.BackupDescriptor;
import io.headwater.simulation.PartitionBackup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes backups of any site, and keeps the complete ones. */
final class Backups {
  record Backup(Site site, List<PartitionBackup> partitions) {}

  final List<Backup> completeBackups = new ArrayList<>();

  private final Deployment deployment;

  Backups(Deployment deployment) {
    this.deployment = deployment;
  }

  /** Like the command, fails if a partition refuses or the epoch changes meanwhile. */
  void startBackup(Site site) {
    List<CompletableFuture<PartitionBackup>> copies = new ArrayList<>();
    boolean leased = site.automaticSinceNanos < deployment.simulator.getNanoTime();
    for (int partition = 0; partition < deployment.parameters.partitionCount(); partition++) {
      SiteNode node = site.pickActiveNode(deployment.random);
      ReplicatedPartition hosted = node == null ? null : node.core.findPartition(partition);
      if (hosted == null) {
        return;
      }
      copies.add(hosted.openBackupSnapshot().thenApply(PartitionBackup::readSnapshot));
    }
    var _ =
        CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
            .thenRun(
                () -> {
                  List<PartitionBackup> backup =
                      copies.stream().map(CompletableFuture::resultNow).toList();
                  if (leased && !deployment.history.quorumOverridden) {
                    checkCompleteness(site, backup);
                  }
                  addBackup(site, backup);
                });
  }

  /**
   * Under automatic failover, no successor has acknowledged a write before a source's backup is
   * complete.
   */
  private void checkCompleteness(Site site, List<PartitionBackup> backup) {
    for (int index = 0; index < backup.size(); index++) {
      BackupDescriptor descriptor = backup.get(index).descriptor();
      if (!descriptor.sourceSite().equals(site.name)) {
        continue;
      }
      deployment.log.countEvent("backups checked under a lease");
      long completeNanos =
          1_000_000
              * (descriptor.completeThroughMillis()
                  - deployment.wallTimeOriginMillis
                  - site.maxClockOffsetMillis);
      deployment
          .history
          .partitions
          .get(index)
          .epochs
          .tailMap(descriptor.position().epoch(), false)
          .values()
          .stream()
          .flatMap(epoch -> epoch.writesBySequence.values().stream())
          .filter(write -> write.acknowledgedNanos < completeNanos)
          .findFirst()
          .ifPresent(
              write ->
                  deployment.log.reportViolation(
                      Backups.class,
                      "the backup of %s is complete through %.3f s, but lacks %s"
                          .formatted(site, completeNanos / 1e9, write)));
    }
  }

  private void addBackup(Site site, List<PartitionBackup> backup) {
    if (backup.stream().map(copy -> copy.descriptor().position().epoch()).distinct().count() == 1) {
      deployment.log.countEvent("backups");
      completeBackups.add(new Backup(site, backup));
    }
  }
}
