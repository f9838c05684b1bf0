package io.headwater.replication.backup;

import io.headwater.partition.Replica;
import io.headwater.partition.ReplicaExport;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.migration.ReplicationStateReader;
import io.headwater.replication.state.LoadingCause;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.Watermark;
import io.headwater.storage.Exporter;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One replica's files for a backup. The caller closes {@code exporter}. */
public record BackupSnapshot(BackupDescriptor descriptor, Exporter exporter) {
  /**
   * Opens a snapshot that has every write that the site has shown. {@code replica} may be a
   * follower. Thread-safe.
   */
  public static CompletableFuture<BackupSnapshot> openSnapshot(Replica replica) {
    long startMillis = replica.getContext().clock().getWallTimeMillis();
    return ReplicaExport.openExport(replica)
        .thenApply(export -> describeExport(export, startMillis, replica.isWithheld()));
  }

  private static BackupSnapshot describeExport(
      ReplicaExport export, long startMillis, boolean withheld) {
    PartitionState partition = export.state();
    ReplicationState state = ReplicationStateReader.decodeState(export.replicationState());
    if (withheld) {
      export.exporter().close();
      throw new RequestRefusedException(LoadingCause.FORMER_DISKS.getDescription());
    }

    // A restore drops the tables of changes, so no visible change may be waiting in one.
    if (state.coverage.hasGap()
        || !state.hasData()
        || partition.role() == PartitionRole.REJOINING
        || partition.getUnpublishedGroups() != SlotGroups.NONE) {
      export.exporter().close();
      throw new RequestRefusedException(
          "its data is incomplete until a fullsync has finished; wait, or back up another site");
    }
    if (partition.position().epoch() != state.history.getLastEpoch()) {
      export.exporter().close();
      throw new RequestRefusedException(
          "it is replaying a backlog of an earlier epoch; wait, or back up another site");
    }
    return new BackupSnapshot(
        new BackupDescriptor(
            state.sourceSite,
            state.history,
            partition.position(),
            Version.max(state.getInheritedHorizon(), partition.purgedThrough()),
            export.tree().hash(),
            export.tree().keyCount(),
            partition.role() == PartitionRole.SOURCE
                ? startMillis
                : Watermark.subtractClockStep(
                    state.sink.sourceTime.wallMillis(), state.sink.sourceClockLeadMillis),
            Map.of()),
        export.exporter());
  }
}
