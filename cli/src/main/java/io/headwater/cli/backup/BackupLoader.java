package io.headwater.cli.backup;

import io.headwater.client.AdminClient;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.operations.DataOperations.BeginRequest;
import io.headwater.cluster.operations.DataOperations.FinishRequest;
import io.headwater.cluster.operations.DataOperations.LoadRequest;
import io.headwater.cluster.operations.DataOperations.RestorePlan;
import io.headwater.cluster.operations.DataOperations.StepReport;
import io.headwater.replication.backup.BackupChunks;
import io.headwater.replication.backup.BackupDescriptor;
import io.headwater.replication.backup.RestoreStep;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/** Checks a backup directory and loads it into an empty site. */
public final class BackupLoader {
  private final Transfer transfer;
  private final Path directory;
  private final Manifest manifest;

  private BackupLoader(Transfer transfer, Path directory, Manifest manifest) {
    this.transfer = transfer;
    this.directory = directory;
    this.manifest = manifest;
  }

  /** Reads the whole backup, and throws an exception that names the first damage that it finds. */
  public static BackupLoader verifyBackup(Transfer transfer, Path directory)
      throws IOException, InterruptedException {
    Manifest manifest = Manifest.readManifest(directory);
    var loader = new BackupLoader(transfer, directory, manifest);
    List<Integer> partitions = IntStream.range(0, manifest.partitions().size()).boxed().toList();
    for (int partition : partitions) {
      loader.verifyLength(partition);
    }
    transfer.runPhase("verifying", partitions, loader::verifyChecksum);
    return loader;
  }

  public Manifest getManifest() {
    return manifest;
  }

  /** Loads all partitions before it puts any into service. After a failure it may be repeated. */
  public void restoreSite(AdminClient client, boolean asSource, int aboveEpoch)
      throws IOException, InterruptedException {
    // The sign keeps an interrupted restore from being resumed in the other role.
    long restoreId = asSource ? manifest.backupId() : -manifest.backupId();
    RestorePlan plan =
        Transfer.callNode(
            client,
            "/v1/restore/begin",
            new BeginRequest(
                restoreId, manifest.partitions().size(), asSource, manifest.getEpoch(), aboveEpoch),
            RestorePlan.class);
    var router = new PartRouter(client, transfer);
    try {
      transfer.runPhase(
          "loading", plan.partitions(), partition -> loadPartition(router, restoreId, partition));
      transfer.runPhase(
          "finishing",
          plan.partitions(),
          partition -> {
            BackupDescriptor descriptor = manifest.partitions().get(partition).descriptor();
            var request =
                new FinishRequest(
                    partition,
                    new RestoreStep.Finish(restoreId, descriptor, asSource, plan.ownEpoch()));
            return transfer.runWithRetries(
                () -> Transfer.callNode(client, "/v1/restore/finish", request, StepReport.class));
          });
    } catch (IOException e) {
      throw new IOException(
          e.getMessage() + "; the restore is unfinished, and repeating this command completes it",
          e);
    }
  }

  private void verifyLength(int partition) throws IOException {
    Path file = Manifest.getPartitionFile(directory, partition);
    long actualBytes = Manifest.getFileBytes(file);
    long expectedBytes = manifest.partitions().get(partition).fileBytes();
    if (actualBytes != expectedBytes) {
      throw new IOException(
          "the backup is %s: %s has %d bytes; expected %d"
              .formatted(
                  actualBytes < expectedBytes ? "truncated" : "damaged",
                  file,
                  actualBytes,
                  expectedBytes));
    }
  }

  private Path verifyChecksum(int partition) throws IOException {
    Path file = Manifest.getPartitionFile(directory, partition);
    MessageDigest digest = Manifest.createDigest();
    try (InputStream input = Files.newInputStream(file)) {
      byte[] buffer = new byte[BackupChunks.PART_BYTES];
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        digest.update(buffer, 0, length);
        transfer.countBytes(length);
      }
    }
    String actual = HexFormat.of().formatHex(digest.digest());
    String expected = manifest.partitions().get(partition).sha256();
    if (!actual.equals(expected)) {
      throw new IOException(
          "the backup is damaged: %s has SHA-256 %s; expected %s"
              .formatted(file, actual, expected));
    }
    return file;
  }

  private Path loadPartition(PartRouter router, long restoreId, int partition)
      throws IOException, InterruptedException {
    Path file = Manifest.getPartitionFile(directory, partition);
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      long remainingBytes = manifest.partitions().get(partition).fileBytes();
      String leaderAddress = "";
      while (remainingBytes > 0) {
        int chunkBytes = input.readInt();
        if (chunkBytes < 1 || chunkBytes > BackupChunks.MAX_BYTES) {
          throw new IOException(
              "%s has a chunk of %d bytes; expected 1 to %d"
                  .formatted(file, chunkBytes, BackupChunks.MAX_BYTES));
        }
        byte[] chunk = new byte[chunkBytes];
        input.readFully(chunk);
        String firstAddress = leaderAddress;
        leaderAddress =
            transfer.runWithRetries(
                () -> sendChunk(router, firstAddress, restoreId, partition, chunk));
        remainingBytes -= Integer.BYTES + chunkBytes;
      }
    } catch (EOFException e) {
      throw new IOException(file + " was truncated after its verification", e);
    }
    return file;
  }

  /**
   * Returns the admin address of the leader. A new leader lacks the earlier parts, so a retry
   * starts with the first.
   */
  private String sendChunk(
      PartRouter router, String firstAddress, long restoreId, int partition, byte[] chunk)
      throws IOException, InterruptedException {
    String leaderAddress = firstAddress;
    for (int offset = 0; offset < chunk.length; offset += BackupChunks.PART_BYTES) {
      byte[] part =
          Arrays.copyOfRange(
              chunk, offset, Math.min(chunk.length, offset + BackupChunks.PART_BYTES));
      transfer.throttleBytes(part.length);
      var request =
          new LoadRequest(partition, new RestoreStep.Load(restoreId, chunk.length, offset, part));
      byte[] response = router.sendRequest(leaderAddress, "/v1/restore/load", request.encodeBody());
      leaderAddress = Json.decodeValue(response, StepReport.class).adminAddress();
    }
    return leaderAddress;
  }
}
