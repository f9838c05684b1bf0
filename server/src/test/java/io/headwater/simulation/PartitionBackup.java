package io.headwater.simulation;

import io.headwater.partition.Replica;
import io.headwater.replication.backup.BackupDescriptor;
import io.headwater.replication.backup.BackupSnapshot;
import io.headwater.storage.Exporter;
import io.headwater.storage.Importer;
import java.util.ArrayList;
import java.util.List;

/** The backup of one partition of a {@link MemoryEngine}. */
public record PartitionBackup(BackupDescriptor descriptor, List<byte[]> chunks) {
  /** Reads and closes {@code snapshot}. */
  public static PartitionBackup readSnapshot(BackupSnapshot snapshot) {
    List<byte[]> chunks = new ArrayList<>();
    try (Exporter exporter = snapshot.exporter()) {
      exporter.resumeFrom(new byte[0]);
      for (byte[] chunk = exporter.readChunk(); chunk != null; chunk = exporter.readChunk()) {
        chunks.add(chunk);
      }
    }
    return new PartitionBackup(snapshot.descriptor(), chunks);
  }

  public void copyTo(Replica replica, long backupId) {
    Importer importer = replica.getStore().openRestoreImporter(backupId);
    chunks.forEach(importer::writeChunk);
    importer.finishImport();
  }
}
