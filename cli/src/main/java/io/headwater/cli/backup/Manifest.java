package io.headwater.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.backup.CheckedFile;
import io.headwater.cluster.model.Json;
import io.headwater.replication.backup.BackupDescriptor;
import io.headwater.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The table of contents of one backup: {@code manifest.json}, and its checksum as sha256sum prints
 * it in {@code manifest.sha256}. {@link BackupDirectory} describes where they are.
 *
 * @param backupId random and positive
 * @param partitions by index
 * @param sites all sites of the deployment; null in a backup from before release 0.3.0
 */
public record Manifest(
    int formatVersion,
    long backupId,
    String site,
    List<Partition> partitions,
    @Nullable List<String> sites) {
  /**
   * One partition's snapshot.
   *
   * @param fileBytes the length of all its files
   * @param sha256 the checksum of its file list; in format 1, of its only file
   */
  public record Partition(BackupDescriptor descriptor, long fileBytes, String sha256) {}

  /** Since format 3, a descriptor holds the history as a tree. */
  static final int FORMAT_VERSION = 3;

  /** Release 0.1.0 stored each partition as a file of keys; see {@link ChunkLoader}. */
  private static final int CHUNK_LAYOUT_VERSION = 1;

  private static final String FILE_NAME = "manifest.json";
  private static final String CHECKSUM_FILE_NAME = "manifest.sha256";

  /** Reads the manifest in {@code directory}, or throws an exception that names what is wrong. */
  static Manifest readManifest(Path directory) throws IOException {
    byte[] checksumLine = CheckedFile.readSmallFile(directory.resolve(CHECKSUM_FILE_NAME));
    Path file = directory.resolve(FILE_NAME);
    byte[] content = CheckedFile.readSmallFile(file);
    if (!Arrays.equals(checksumLine, createChecksumLine(content))) {
      throw new IOException(
          "the backup is damaged: %s does not match %s".formatted(file, CHECKSUM_FILE_NAME));
    }
    int version = Json.decodeValue(content, JsonNode.class).path("format_version").asInt();
    if (version < CHUNK_LAYOUT_VERSION || version > FORMAT_VERSION) {
      throw new IOException(
          "%s has format_version %d; expected %d to %d"
              .formatted(file, version, CHUNK_LAYOUT_VERSION, FORMAT_VERSION));
    }
    return Json.decodeValue(content, Manifest.class);
  }

  public long getKeyCount() {
    return partitions.stream().mapToLong(partition -> partition.descriptor().keyCount()).sum();
  }

  public long getTotalBytes() {
    return partitions.stream().mapToLong(Partition::fileBytes).sum();
  }

  /** Returns the epoch of all partitions. */
  public long getEpoch() {
    return partitions.getFirst().descriptor().position().epoch();
  }

  /** Returns the time before which every acknowledged write is in the backup. */
  public Instant getCompleteThrough() {
    return Instant.ofEpochMilli(
        partitions.stream()
            .mapToLong(partition -> partition.descriptor().completeThroughMillis())
            .min()
            .orElseThrow());
  }

  boolean hasChunkFiles() {
    return formatVersion == CHUNK_LAYOUT_VERSION;
  }

  List<Integer> getPartitionIndexes() {
    return IntStream.range(0, partitions.size()).boxed().toList();
  }

  /** Writes both files durably. */
  void writeManifest(Path directory) throws IOException {
    byte[] content = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this);
    DurableFiles.createFile(directory.resolve(FILE_NAME), content);
    DurableFiles.createFile(directory.resolve(CHECKSUM_FILE_NAME), createChecksumLine(content));
    DurableFiles.syncDirectory(directory);
  }

  private static byte[] createChecksumLine(byte[] content) {
    return (CheckedFile.computeSha256(content) + "  " + FILE_NAME + "\n").getBytes(ISO_8859_1);
  }
}
