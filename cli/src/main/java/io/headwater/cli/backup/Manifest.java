package io.headwater.cli.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cluster.model.Json;
import io.headwater.replication.backup.BackupDescriptor;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/**
 * The table of contents of a backup directory, which holds:
 *
 * <pre>
 * partition-NNNNN.chunks  repeated: 4-byte length, chunk (see BackupChunks)
 * manifest.json           this record
 * manifest.sha256         its checksum as sha256sum prints it; written last, so it marks completion
 * </pre>
 *
 * @param backupId random and positive
 * @param partitions by index
 */
public record Manifest(int formatVersion, long backupId, String site, List<Partition> partitions) {
  /** One partition's snapshot, and the length and checksum of its file. */
  public record Partition(BackupDescriptor descriptor, long fileBytes, String sha256) {}

  static final int FORMAT_VERSION = 1;
  private static final String FILE_NAME = "manifest.json";
  private static final String CHECKSUM_FILE_NAME = "manifest.sha256";
  private static final long MAX_FILE_BYTES = 64 << 20;

  /** Reads the manifest in {@code directory}, or throws an exception that names what is wrong. */
  public static Manifest readManifest(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException("the backup " + directory + " is not a directory");
    }
    byte[] checksumLine = readSmallFile(directory.resolve(CHECKSUM_FILE_NAME));
    Path file = directory.resolve(FILE_NAME);
    byte[] content = readSmallFile(file);
    if (!Arrays.equals(checksumLine, createChecksumLine(content))) {
      throw new IOException(
          "the backup is damaged: %s does not match %s".formatted(file, CHECKSUM_FILE_NAME));
    }
    int version = Json.decodeValue(content, JsonNode.class).path("format_version").asInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has format_version %d; expected %d".formatted(file, version, FORMAT_VERSION));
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

  /** Completes the backup in {@code directory}, whose partition files must be durable. */
  void writeManifest(Path directory) throws IOException {
    byte[] content = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this);
    syncPath(Files.write(directory.resolve(FILE_NAME), content));
    syncPath(directory);
    syncPath(Files.write(directory.resolve(CHECKSUM_FILE_NAME), createChecksumLine(content)));
    syncPath(directory);
    syncPath(directory.resolve(".."));
  }

  static Path getPartitionFile(Path directory, int partition) {
    return directory.resolve(String.format(Locale.ROOT, "partition-%05d.chunks", partition));
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  static long getFileBytes(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException("the backup is incomplete: " + file + " is missing");
    }
    return Files.size(file);
  }

  private static byte[] readSmallFile(Path file) throws IOException {
    if (getFileBytes(file) > MAX_FILE_BYTES) {
      throw new IOException(
          "the backup is damaged: %s exceeds %d bytes".formatted(file, MAX_FILE_BYTES));
    }
    return Files.readAllBytes(file);
  }

  private static byte[] createChecksumLine(byte[] content) {
    return (HexFormat.of().formatHex(createDigest().digest(content)) + "  " + FILE_NAME + "\n")
        .getBytes(ISO_8859_1);
  }
}
