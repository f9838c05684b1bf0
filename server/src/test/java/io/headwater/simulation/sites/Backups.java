package io.headwater.simulation.sites;

import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.backup.BackupSnapshot;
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
    for (int partition = 0; partition < deployment.parameters.partitionCount(); partition++) {
      SiteNode node = site.pickActiveNode(deployment.random);
      ReplicatedPartition hosted = node == null ? null : node.core.findPartition(partition);
      if (hosted == null) {
        return;
      }
      copies.add(
          BackupSnapshot.openSnapshot(hosted.getReplica())
              .thenApply(PartitionBackup::readSnapshot));
    }
    var _ =
        CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
            .thenRun(
                () -> addBackup(site, copies.stream().map(CompletableFuture::resultNow).toList()));
  }

  private void addBackup(Site site, List<PartitionBackup> backup) {
    if (backup.stream().map(copy -> copy.descriptor().position().epoch()).distinct().count() == 1) {
      deployment.log.countEvent("backups");
      completeBackups.add(new Backup(site, backup));
    }
  }
}
