package io.headwater.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.binary.MalformedDataException;
import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the node {@code nodeId} to start a copy between its replica and a backup directory.
 *
 * @param backupId names the file list; in a backup, each attempt has its own
 * @param directory the absolute path of the backup directory, as the command sees it
 * @param directoryId the content of its file {@link #IDENTITY_NAME}
 * @param listSha256 in a restore, the checksum of the partition's file list; empty in a backup
 */
public record CopyRequest(
    int nodeId,
    int partition,
    long backupId,
    String directory,
    String directoryId,
    String listSha256) {
  /** Shows a node whether its path leads to the same directory as the command's. */
  public static final String IDENTITY_NAME = "identity";

  public CopyRequest {
    Stream.of(directory, directoryId, listSha256).forEach(Objects::requireNonNull);
    if (backupId <= 0) {
      throw new MalformedDataException("backup_id=" + backupId + " must be positive");
    }
  }

  /**
   * Returns the partition's files on this node, or throws why the node may not or cannot use them.
   *
   * @param permittedDirectory the value of {@code storage.backup_directory}
   */
  PartitionFiles resolveFiles(@Nullable Path permittedDirectory, AccessMode mode)
      throws IOException {
    if (permittedDirectory == null) {
      throw new IOException("storage.backup_directory is not set");
    }
    Path backupDirectory = Path.of(directory).normalize();
    // This check touches no file, so that the reply reveals nothing about other paths.
    requireWithin(backupDirectory, permittedDirectory);
    try {
      Path realRoot = permittedDirectory.toRealPath();
      Path identity = requireWithin(backupDirectory.toRealPath(), realRoot).resolve(IDENTITY_NAME);
      if (!Arrays.equals(CheckedFile.readSmallFile(identity), directoryId.getBytes(UTF_8))) {
        throw new IOException(
            directory + " is another directory there than on the command's machine");
      }
      Path files =
          PartitionFiles.locateFiles(backupDirectory, partition, backupId).directory().toRealPath();
      files.getFileSystem().provider().checkAccess(requireWithin(files, realRoot), mode);
      return new PartitionFiles(files, backupId);
    } catch (FileSystemException e) {
      throw new IOException(e.getClass().getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  private Path requireWithin(Path path, Path root) throws IOException {
    if (!path.startsWith(root)) {
      throw new IOException(
          "%s leads outside storage.backup_directory = \"%s\"".formatted(directory, root));
    }
    return path;
  }
}
