package io.headwater.runtime;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.util.Objects;
import java.util.Set;

/**
 * File operations that survive a power loss. A file is synced through the descriptor that wrote it:
 * Linux forgets a writeback error when it evicts the inode of a closed file.
 */
public final class DurableFiles {
  private DurableFiles() {}

  /**
   * Creates {@code directory} and its missing parents, and syncs the parent of each. The parent of
   * an existing {@code directory} is synced too if it is accessible, because the process that
   * created it may have crashed first.
   */
  public static void createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(parent)) {
      createDirectories(parent, attributes);
    }
    boolean existed = Files.isDirectory(directory);
    Files.createDirectories(directory, attributes);
    if (!existed || (Files.isReadable(parent) && Files.isWritable(parent))) {
      syncDirectory(parent);
    }
  }

  /** Creates {@code file}, which must not exist, and syncs its content but not its directory. */
  public static void createFile(Path file, byte[] content, FileAttribute<?>... attributes)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file, Set.of(CREATE_NEW, WRITE), attributes)) {
      Channels.newOutputStream(channel).write(content);
      channel.force(true);
    }
  }

  /**
   * Replaces or creates {@code file} atomically, through {@code temporaryFile} in the same
   * directory. An existing {@code temporaryFile} is deleted.
   */
  public static void replaceFile(
      Path file, Path temporaryFile, byte[] content, FileAttribute<?>... attributes)
      throws IOException {
    Files.deleteIfExists(temporaryFile);
    createFile(temporaryFile, content, attributes);
    renameFile(temporaryFile, file);
  }

  /** Renames a file or a directory atomically, and syncs the directory of {@code target}. */
  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(Objects.requireNonNull(target.toAbsolutePath().getParent()));
  }

  /** Makes the creations, renames and deletions in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }
}
