package io.headwater.cli.backup;

import io.headwater.backup.PartitionFiles;
import io.headwater.client.AdminClient;
import io.headwater.cluster.operations.CopyOperations.ReplicaMap;
import io.headwater.cluster.operations.CopyOperations.ReplicaNode;
import io.headwater.replication.backup.BackupDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** Adds a snapshot of each partition of a running site to a {@link BackupDirectory}. */
public final class BackupWriter {
  /** A brief failure does not make a partition's backup start again from another replica. */
  private static final int ATTEMPTS_PER_REPLICA = 2;

  private final SiteConnection site;
  private final Transfer transfer;
  private final BackupDirectory directory;
  private final ReplicaCopier copier;
  private final long backupId = generateId();
  private final SortedMap<Integer, Manifest.Partition> partitions = new ConcurrentSkipListMap<>();

  public BackupWriter(AdminClient client, Transfer transfer, BackupDirectory directory) {
    this.transfer = transfer;
    this.directory = directory;
    site = new SiteConnection(client, transfer, /* failoverEnabled= */ true);
    copier = new ReplicaCopier(site, transfer, directory);
  }

  public ReplicaCopier.Totals getTotals() {
    return copier.getTotals();
  }

  /** Returns the backup's number once it is complete and durable. */
  public int writeBackup() throws IOException, InterruptedException {
    ReplicaMap replicas = site.getReplicaMap();
    try {
      writePartitions(IntStream.range(0, replicas.partitions().size()).boxed().toList());
      // A source can raise its epoch by itself. The stored files are not copied again.
      transfer.runWithRetries(_ -> rewriteOutdatedPartitions());
      var manifest =
          new Manifest(
              Manifest.FORMAT_VERSION,
              backupId,
              replicas.site(),
              List.copyOf(partitions.values()),
              site.listSites().current());

      new BackupVerifier(transfer, directory).verifyLengths(manifest);
      return directory.addManifest(manifest);
    } catch (IOException e) {
      throw new IOException(
          e.getMessage() + "; the backup is unfinished, and repeating this command resumes it", e);
    }
  }

  private void writePartitions(List<Integer> selected) throws IOException, InterruptedException {
    transfer.runCopyPhase(
        "backing up",
        selected,
        partition ->
            transfer.runWithRetries(attemptIndex -> writePartition(partition, attemptIndex)));
  }

  private void rewriteOutdatedPartitions() throws IOException, InterruptedException {
    if (!listOutdatedPartitions().isEmpty()) {
      writePartitions(listOutdatedPartitions());
    }
    if (!listOutdatedPartitions().isEmpty()) {
      throw new RetryableException("the epoch changed during the backup");
    }
  }

  /** Returns the partitions whose copies are from a lower epoch than that of another one. */
  private List<Integer> listOutdatedPartitions() {
    long highestEpoch =
        partitions.values().stream().mapToLong(BackupWriter::getEpoch).max().orElseThrow();
    return partitions.entrySet().stream()
        .filter(partition -> getEpoch(partition.getValue()) < highestEpoch)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static long getEpoch(Manifest.Partition partition) {
    return partition.descriptor().position().epoch();
  }

  private static long generateId() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  private void writePartition(int partition, int attemptIndex)
      throws IOException, InterruptedException {
    PartitionFiles files = directory.getFiles(partition, backupId);
    Files.createDirectories(files.directory());
    // Each replica compacts by itself, so only the previous one has the files that are stored.
    String previousName = BackupDirectory.readReplicaName(files);
    List<ReplicaNode> candidates =
        site.getReplicaMap().partitions().get(partition).stream()
            .filter(ReplicaNode::reachable)
            .sorted(Comparator.comparing(node -> !node.name().equals(previousName)))
            .toList();
    if (candidates.isEmpty()) {
      throw new RetryableException("no replica of partition %d is reachable".formatted(partition));
    }
    ReplicaNode node = candidates.get(attemptIndex / ATTEMPTS_PER_REPLICA % candidates.size());
    if (previousName.isEmpty()) {
      BackupDirectory.writeReplicaName(files, node.name());
    }
    // An abandoned attempt can finish at any later time, so no node writes the backup's own list.
    long attemptId = generateId();
    BackupDescriptor descriptor = copier.copyFromReplica(node, partition, attemptId);
    directory.getFiles(partition, attemptId).moveList(files);
    BackupDirectory.writeReplicaName(files, node.name());
    PartitionFiles.FileList list = files.readList(null);
    partitions.put(
        partition,
        new Manifest.Partition(descriptor, list.getByteCount(), list.listFile().sha256()));
  }
}
