package io.headwater.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.headwater.backup.CheckedFile;
import io.headwater.backup.CopyRequest;
import io.headwater.backup.PartitionFiles;
import io.headwater.runtime.DurableFiles;
import io.headwater.storage.rocks.RocksFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A directory of backups that share files, locked for one command.
 *
 * <pre>
 * identity                  random text; see {@link CopyRequest#IDENTITY_NAME}
 * lock                      see {@link Access}
 * partitions/NNNNN/         see {@link PartitionFiles}
 * partitions/NNNNN/replica  the name of the node whose files the next backup can reuse
 * backups/NUMBER/           a {@link Manifest}; the rename that creates it completes the backup
 * </pre>
 *
 * A directory of format 1 instead holds the manifest and the files of a single backup, number 1.
 */
public final class BackupDirectory implements AutoCloseable {
  /** What a command does, and the bytes of the lock file that it locks meanwhile. */
  public enum Access {
    ADD(0, 1, "another backup or a deletion"),
    READ(1, 1, "a deletion"),
    DELETE(0, 2, "another command");

    private final int lockOffset;
    private final int lockBytes;
    private final String conflict;

    Access(int lockOffset, int lockBytes, String conflict) {
      this.lockOffset = lockOffset;
      this.lockBytes = lockBytes;
      this.conflict = conflict;
    }
  }

  private static final String LOCK_NAME = "lock";
  private static final String REPLICA_NAME = "replica";
  private static final String PARTIAL_NAME = "partial";

  /** What a new file system or an interrupted creation leaves in an otherwise empty directory. */
  private static final List<String> IGNORED_NAMES = List.of("lost+found", LOCK_NAME, PARTIAL_NAME);

  private final Path path;
  private final Path identityFile;
  private final Path manifestsDirectory;
  private @Nullable FileChannel lockFile;

  private BackupDirectory(Path path) {
    this.path = path.toAbsolutePath();
    identityFile = this.path.resolve(CopyRequest.IDENTITY_NAME);
    manifestsDirectory = this.path.resolve("backups");
  }

  /** Locks {@code path}. For {@link Access#ADD} it may also be new or empty. */
  public static BackupDirectory openDirectory(Path path, Access access) throws IOException {
    if (access == Access.ADD && !Files.exists(path)) {
      DurableFiles.createDirectories(path);
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    }
    if (!Files.isDirectory(path)) {
      throw new IOException("the backup " + path + " is not a directory");
    }
    var directory = new BackupDirectory(path);
    try {
      if (Files.exists(directory.identityFile)) {
        directory.acquireLock(access);
      } else if (Files.isDirectory(directory.manifestsDirectory)
          && Files.isDirectory(path.resolve(PartitionFiles.PARENT_NAME))) {
        directory.acquireLock(access);
        if (access == Access.ADD) {
          directory.writeIdentity();
        }
      } else if (access == Access.ADD) {
        directory.createIdentity();
      } else if (access == Access.DELETE) {
        throw new IOException(
            directory.identityFile
                + " is missing; to delete a backup of release 0.1.0, delete its directory");
      }
      return directory;
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  /** Returns the numbers of the complete backups, oldest first. */
  public List<Integer> listNumbers() {
    return hasSingleBackupLayout() ? List.of(1) : RocksFiles.listNumbers(manifestsDirectory);
  }

  /** Returns {@code number} if that backup exists, or the newest backup's number if it is null. */
  public int selectNumber(@Nullable Integer number) throws IOException {
    List<Integer> numbers = listNumbers();
    if (numbers.isEmpty()) {
      throw new IOException(path + " has no complete backup");
    }
    if (number != null && !numbers.contains(number)) {
      throw new IOException(
          "%s has no backup %d; expected one of %s".formatted(path, number, numbers));
    }
    return number == null ? numbers.getLast() : number;
  }

  public Manifest readManifest(int number) throws IOException {
    return Manifest.readManifest(hasSingleBackupLayout() ? path : getManifestDirectory(number));
  }

  /**
   * Deletes the backups {@code numbers}, and then all files that no remaining backup needs. Returns
   * the length of those files. If it cannot tell which files are needed, it keeps them all, and
   * deletes only backups whose own manifest or lists are damaged.
   */
  public long deleteBackups(List<Integer> numbers) throws IOException {
    Set<Path> neededFiles = new HashSet<>();
    boolean neededFilesKnown = true;
    for (int number : listNumbers()) {
      try {
        if (!numbers.contains(number)) {
          neededFiles.addAll(listPaths(number));
        }
      } catch (IOException e) {
        if (numbers.isEmpty() || numbers.stream().anyMatch(this::hasReadableLists)) {
          throw e;
        }
        neededFilesKnown = false;
      }
    }
    for (int number : numbers) {
      DurableFiles.renameFile(getManifestDirectory(number), deletePartialManifest());
    }
    deletePartialManifest();
    if (!neededFilesKnown) {
      return 0;
    }
    long deletedBytes = 0;
    Path parent = path.resolve(PartitionFiles.PARENT_NAME);
    for (String partition : RocksFiles.listNames(parent)) {
      for (String name : RocksFiles.listNames(parent.resolve(partition))) {
        Path file = parent.resolve(partition, name);
        if (PartitionFiles.isBackupFile(name) && !neededFiles.contains(file)) {
          deletedBytes += file.toFile().length();
          Files.deleteIfExists(file);
        }
      }
    }
    return deletedBytes;
  }

  @Override
  public void close() throws IOException {
    if (lockFile != null) {
      lockFile.close();
    }
  }

  /** Completes a backup whose files are durable, and returns its number. */
  int addManifest(Manifest manifest) throws IOException {
    List<Integer> numbers = listNumbers();
    int number = numbers.isEmpty() ? 1 : numbers.getLast() + 1;
    Path partial = Files.createDirectories(deletePartialManifest());
    manifest.writeManifest(partial);
    DurableFiles.syncDirectory(path.resolve(PartitionFiles.PARENT_NAME));
    DurableFiles.syncDirectory(path);
    DurableFiles.renameFile(partial, getManifestDirectory(number));
    return number;
  }

  /** Returns every file that a restore of {@code partition} reads. */
  List<CheckedFile> listFiles(Manifest manifest, int partition) throws IOException {
    Manifest.Partition entry = manifest.partitions().get(partition);
    if (manifest.hasChunkFiles()) {
      String name = String.format(Locale.ROOT, "partition-%05d.chunks", partition);
      return List.of(new CheckedFile(path.resolve(name), entry.fileBytes(), entry.sha256()));
    }
    PartitionFiles.FileList list =
        getFiles(partition, manifest.backupId()).readList(entry.sha256());
    return Stream.concat(
            Stream.of(list.listFile()), list.files().stream().map(PartitionFiles.ListedFile::file))
        .toList();
  }

  PartitionFiles getFiles(int partition, long backupId) {
    return PartitionFiles.locateFiles(path, partition, backupId);
  }

  CopyRequest createRequest(int nodeId, int partition, long backupId, String listSha256)
      throws IOException {
    // Without the file, no node recognizes the directory, and the command relays the data.
    String identity = readOptionalFile(identityFile);
    return new CopyRequest(nodeId, partition, backupId, path.toString(), identity, listSha256);
  }

  /** Returns the last argument of {@link #writeReplicaName}, or an empty string. */
  static String readReplicaName(PartitionFiles files) throws IOException {
    return readOptionalFile(files.directory().resolve(REPLICA_NAME));
  }

  private static String readOptionalFile(Path file) throws IOException {
    return Files.exists(file) ? new String(CheckedFile.readSmallFile(file), UTF_8) : "";
  }

  /** The name is only a hint, so it is not synced. */
  static void writeReplicaName(PartitionFiles files, String nodeName) throws IOException {
    Files.writeString(files.directory().resolve(REPLICA_NAME), nodeName);
  }

  private Set<Path> listPaths(int number) throws IOException {
    Set<Path> paths = new HashSet<>();
    Manifest manifest = readManifest(number);
    for (int partition : manifest.getPartitionIndexes()) {
      listFiles(manifest, partition).forEach(file -> paths.add(file.path()));
    }
    return paths;
  }

  private boolean hasReadableLists(int number) {
    try {
      var _ = listPaths(number);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private boolean hasSingleBackupLayout() {
    return !Files.exists(identityFile) && !Files.exists(manifestsDirectory);
  }

  private Path getManifestDirectory(int number) {
    return manifestsDirectory.resolve(Integer.toString(number));
  }

  /** Returns the path through which manifests are added and deleted, which is then free. */
  private Path deletePartialManifest() throws IOException {
    Path partial = manifestsDirectory.resolve(PARTIAL_NAME);
    RocksFiles.deleteDirectory(partial);
    return partial;
  }

  private void createIdentity() throws IOException {
    if (!IGNORED_NAMES.containsAll(RocksFiles.listNames(path))) {
      throw new IOException(
          path
              + " is not empty; expected a new or empty directory, or one with backups of format "
              + Manifest.FORMAT_VERSION);
    }
    acquireLock(Access.ADD);
    writeIdentity();
  }

  private void writeIdentity() throws IOException {
    DurableFiles.replaceFile(
        identityFile,
        path.resolve(PARTIAL_NAME),
        (UUID.randomUUID() + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private void acquireLock(Access access) throws IOException {
    Path file = path.resolve(LOCK_NAME);
    boolean shared = access == Access.READ;
    if (shared && !Files.exists(file)) {
      return; // A read-only copy of the directory may lack this empty file.
    }
    lockFile = shared ? FileChannel.open(file, READ) : FileChannel.open(file, CREATE, WRITE);
    String conflict = "%s is in use by %s".formatted(path, access.conflict);
    try {
      if (lockFile.tryLock(access.lockOffset, access.lockBytes, shared) == null) {
        throw new IOException(conflict);
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(conflict, e);
    }
  }
}
