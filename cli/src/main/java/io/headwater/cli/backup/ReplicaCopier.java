package io.headwater.cli.backup;

import io.headwater.backup.BackupExporter;
import io.headwater.backup.BackupImporter;
import io.headwater.backup.CopyRequest;
import io.headwater.backup.CopyStep;
import io.headwater.backup.OpenedCopy;
import io.headwater.backup.PartitionFiles;
import io.headwater.cluster.operations.CopyOperations.ReplicaNode;
import io.headwater.replication.backup.BackupDescriptor;
import io.headwater.storage.DamagedDataException;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/**
 * Drives copies between replicas and a backup directory. A node with access to the directory moves
 * the data itself; for any other, this class reads or writes the files and relays the chunks.
 * Thread-safe.
 */
public final class ReplicaCopier {
  /** The bytes that a command has moved, and those of them that passed through its process. */
  public record Totals(long copiedBytes, long relayedBytes) {}

  /** One copy waits for each read and write in turn, so it takes several to keep a disk busy. */
  private static final int MAX_COPIES_PER_NODE = 4;

  private static final int MAX_REPORTED_RELAY_CAUSES = 5;
  private static final byte[] NO_INPUT = {};

  private final SiteConnection site;
  private final Transfer transfer;
  private final BackupDirectory directory;
  private final Map<Integer, Semaphore> nodePermits = new ConcurrentHashMap<>();
  private final Semaphore sitePermits;
  private final Set<String> reportedRelayCauses = ConcurrentHashMap.newKeySet();
  private final LongAdder copiedBytes = new LongAdder();
  private final LongAdder relayedBytes = new LongAdder();

  ReplicaCopier(SiteConnection site, Transfer transfer, BackupDirectory directory) {
    this.site = site;
    this.transfer = transfer;
    this.directory = directory;
    sitePermits = new Semaphore(transfer.getMaxCopyCount(), true);
  }

  Totals getTotals() {
    return new Totals(copiedBytes.sum(), relayedBytes.sum());
  }

  /** Stores a snapshot of the replica on {@code node} with its file list, and describes it. */
  BackupDescriptor copyFromReplica(ReplicaNode node, int partition, long backupId)
      throws IOException, InterruptedException {
    CopyRequest request = directory.createRequest(node.nodeId(), partition, backupId, "");
    OpenedCopy copy =
        runCopy(node, "/v1/backup/open", request, opened -> writeFiles(node, request, opened));
    return Objects.requireNonNull(copy.descriptor());
  }

  /** Gives the replica on {@code node} the files of {@code manifest} that it lacks. */
  void copyToReplica(ReplicaNode node, int partition, Manifest manifest)
      throws IOException, InterruptedException {
    CopyRequest request =
        directory.createRequest(
            node.nodeId(),
            partition,
            manifest.backupId(),
            manifest.partitions().get(partition).sha256());
    runCopy(node, "/v1/restore/open", request, opened -> sendFiles(node, request, opened));
  }

  private OpenedCopy runCopy(
      ReplicaNode node, String path, CopyRequest request, Transfer.Task<OpenedCopy> relay)
      throws IOException, InterruptedException {
    Semaphore permits =
        nodePermits.computeIfAbsent(node.nodeId(), _ -> new Semaphore(MAX_COPIES_PER_NODE, true));
    permits.acquire();
    sitePermits.acquireUninterruptibly();
    try {
      OpenedCopy copy = site.callEntryNode(path, request, OpenedCopy.class);
      if (copy.relayCause() != null) {
        reportRelay(node, copy.relayCause());
        relay.runTask(copy);
      } else if (!copy.finished()) {
        runRemainingSteps(node, copy);
      }
      return copy;
    } finally {
      sitePermits.release();
      permits.release();
    }
  }

  private void writeFiles(ReplicaNode node, CopyRequest request, OpenedCopy copy)
      throws IOException, InterruptedException {
    var importer = new BackupImporter(directory.getFiles(request.partition(), request.backupId()));
    try {
      for (CopyStep.Result result = runStep(node, copy, importer.createResumeToken());
          !result.finished();
          result = runStep(node, copy, NO_INPUT)) {
        importer.writeChunk(result.chunk());
      }
      importer.finishImport();
    } catch (DamagedDataException e) {
      throw new RetryableException(
          "a chunk from node %s was lost or damaged: %s".formatted(node.name(), e.getMessage()));
    } finally {
      importer.cancelImport();
    }
  }

  private void sendFiles(ReplicaNode node, CopyRequest request, OpenedCopy copy)
      throws IOException, InterruptedException {
    PartitionFiles files = directory.getFiles(request.partition(), request.backupId());
    try (var exporter = new BackupExporter(files.readList(request.listSha256()))) {
      exporter.resumeFrom(copy.resumeToken());
      for (byte[] chunk = exporter.readChunk(); chunk != null; chunk = exporter.readChunk()) {
        runStep(node, copy, chunk);
      }
      runRemainingSteps(node, copy);
    }
  }

  /** The last steps of a restore wait for the node to migrate files of an earlier format. */
  private void runRemainingSteps(ReplicaNode node, OpenedCopy copy)
      throws IOException, InterruptedException {
    for (boolean finished = false; !finished; ) {
      finished = runStep(node, copy, NO_INPUT).finished();
    }
  }

  private CopyStep.Result runStep(ReplicaNode node, OpenedCopy copy, byte[] input)
      throws IOException, InterruptedException {
    long maxBytes =
        transfer.computeStepBytes(transfer.getMaxCopyCount() - sitePermits.availablePermits());
    byte[] body = new CopyStep(node.nodeId(), copy.sessionId(), maxBytes, input).encodeBody();
    var result =
        CopyStep.Result.decodeBody(site.sendRequest(node.adminAddress(), "/v1/backup/step", body));
    copiedBytes.add(result.byteCount());
    relayedBytes.add(copy.relayCause() == null ? 0 : result.byteCount());
    transfer.throttleBytes(result.byteCount());
    return result;
  }

  private void reportRelay(ReplicaNode node, String cause) {
    if (reportedRelayCauses.size() < MAX_REPORTED_RELAY_CAUSES && reportedRelayCauses.add(cause)) {
      transfer
          .getProgress()
          .printLine(
              "note: data passes through this process, because node %s cannot use the directory: %s"
                  .formatted(node.name(), cause));
    }
  }
}
