package io.headwater.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.client.AdminClient;
import io.headwater.cluster.model.Json;
import io.headwater.cluster.operations.DataOperations.BackupPart;
import io.headwater.cluster.operations.DataOperations.BackupSession;
import io.headwater.cluster.operations.DataOperations.OpenRequest;
import io.headwater.cluster.operations.DataOperations.ReadRequest;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Copies a snapshot of each partition of a running site into a directory; see {@link Manifest}. */
public final class BackupWriter {
  private final AdminClient client;
  private final Transfer transfer;
  private final PartRouter router;
  private final Path directory;

  public BackupWriter(AdminClient client, Transfer transfer, Path directory) {
    this.client = client;
    this.transfer = transfer;
    this.router = new PartRouter(client, transfer);
    this.directory = directory;
  }

  /** Returns once the backup is complete and durable. The directory must be new or empty. */
  public Manifest writeBackup() throws IOException, InterruptedException {
    JsonNode status = client.getStatus();
    createEmptyDirectory();
    List<Manifest.Partition> partitions =
        transfer.runPhase(
            "backing up",
            IntStream.range(0, status.required("partition_count").asInt()).boxed().toList(),
            partition -> transfer.runWithRetries(() -> writePartition(partition)));
    if (partitions.stream()
            .map(partition -> partition.descriptor().position().epoch())
            .distinct()
            .count()
        > 1) {
      throw new IOException(
          "the epoch changed during the backup; delete " + directory + " and repeat it");
    }
    var manifest =
        new Manifest(
            Manifest.FORMAT_VERSION,
            new SecureRandom().nextLong(1, Long.MAX_VALUE),
            status.required("site").asText(),
            partitions);
    manifest.writeManifest(directory);
    return manifest;
  }

  private void createEmptyDirectory() throws IOException {
    if (!Files.exists(directory)) {
      Files.createDirectories(directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isPresent()) {
        throw new IOException(directory + " is not empty; a backup needs a new or empty directory");
      }
    }
  }

  /** A repeated call starts from a new snapshot and replaces the file. */
  private Manifest.Partition writePartition(int partition)
      throws IOException, InterruptedException {
    BackupSession session =
        Transfer.callNode(
            client, "/v1/backup/open", new OpenRequest(partition), BackupSession.class);
    Path file = Manifest.getPartitionFile(directory, partition);
    MessageDigest digest = Manifest.createDigest();
    try (var output =
        new DataOutputStream(
            new BufferedOutputStream(
                new DigestOutputStream(Files.newOutputStream(file), digest)))) {
      long chunkIndex = 0;
      while (copyChunk(session, chunkIndex, output)) {
        chunkIndex++;
      }
    }
    Manifest.syncPath(file);
    return new Manifest.Partition(
        session.descriptor(), Files.size(file), HexFormat.of().formatHex(digest.digest()));
  }

  /** Returns whether another chunk follows. */
  private boolean copyChunk(BackupSession session, long chunkIndex, DataOutputStream output)
      throws IOException, InterruptedException {
    int offset = 0;
    BackupPart part;
    do {
      var request = new ReadRequest(session.nodeId(), session.sessionId(), chunkIndex, offset);
      part =
          BackupPart.decodeBody(
              router.sendRequest(
                  session.adminAddress(), "/v1/backup/read", Json.encodeValue(request)));
      if (offset == 0) {
        output.writeInt(part.chunkBytes());
      }
      output.write(part.bytes());
      offset += part.bytes().length;
      transfer.throttleBytes(part.bytes().length);
    } while (offset < part.chunkBytes());
    return !part.lastChunk();
  }
}
