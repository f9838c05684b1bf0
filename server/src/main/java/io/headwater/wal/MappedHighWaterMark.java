package io.headwater.wal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link HighWaterMark} in a memory-mapped file, which survives the process but not a reboot.
 *
 * <p>The file holds three native longs: a hash of the format version and the boot identifier, the
 * run identifier, and the location. It is never synced, so a file from another boot may be stale
 * and is ignored. The log directory's path, a zero byte and the node's identity follow in UTF-8.
 * Opening a mark deletes those of the node's other directories, which become outdated. The mark of
 * an absent directory stays, because it detects an older copy that is being restored there; only
 * the oldest beyond {@link #MAX_ORPHANED_MARK_COUNT} are deleted.
 */
public final class MappedHighWaterMark implements HighWaterMark {
  static final int MAX_ORPHANED_MARK_COUNT = 1024;

  private static final Logger LOGGER = LoggerFactory.getLogger(MappedHighWaterMark.class);
  private static final VarHandle LONG_HANDLE = ValueLayout.JAVA_LONG.varHandle();
  private static final int FORMAT_VERSION = 1;
  private static final long BOOT_OFFSET = 0;
  private static final long RUN_OFFSET = 8;
  private static final long LOCATION_OFFSET = 16;
  private static final int FILE_BYTES = 24;

  private final MemorySegment memory;
  private final long bootHash;

  private MappedHighWaterMark(MemorySegment memory, long bootHash) {
    this.memory = memory;
    this.bootHash = bootHash;
  }

  /** Opens the mark of {@code logDirectory} under /dev/shm, or else the temporary directory. */
  public static HighWaterMark openForDirectory(Path logDirectory, String nodeIdentity) {
    Path sharedMemory = Path.of("/dev/shm");
    return openForDirectory(
        logDirectory,
        nodeIdentity,
        Files.isWritable(sharedMemory)
            ? sharedMemory
            : Path.of(System.getProperty("java.io.tmpdir")));
  }

  /**
   * Opens the mark of {@code logDirectory} in a private subdirectory of {@code markRoot}. If that
   * fails, the mark lasts only as long as the process, and each restart counts as a reboot.
   */
  public static HighWaterMark openForDirectory(
      Path logDirectory, String nodeIdentity, Path markRoot) {
    try {
      long bootHash = hashText(FORMAT_VERSION + ":" + readBootId());
      String logPath = logDirectory.toAbsolutePath().normalize().toString();
      Path directory = createPrivateDirectory(markRoot);
      deleteObsoleteMarks(directory, logPath, nodeIdentity);
      Path file = directory.resolve("%016x.mark".formatted(hashText(logPath)));
      return new MappedHighWaterMark(mapFile(file, logPath + '\0' + nodeIdentity), bootHash);
    } catch (IOException | UnsupportedOperationException exception) {
      LOGGER.warn(
          "Cannot keep the log's high-water mark under {}; after each restart, replicas will"
              + " count toward no quorum until they have caught up: {}",
          markRoot,
          exception.toString());
      return new MappedHighWaterMark(Arena.ofAuto().allocate(FILE_BYTES, Long.BYTES), 1);
    }
  }

  private static void deleteObsoleteMarks(Path directory, String logPath, String nodeIdentity)
      throws IOException {
    Map<Path, FileTime> orphanedMarks = new HashMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.mark")) {
      for (Path file : files) {
        try {
          byte[] content = Files.readAllBytes(file);
          if (content.length <= FILE_BYTES) {
            continue;
          }
          String[] owner =
              new String(content, FILE_BYTES, content.length - FILE_BYTES, UTF_8).split("\0", 2);
          boolean sameNode = owner.length == 2 && owner[1].equals(nodeIdentity);
          if (sameNode && !owner[0].equals(logPath)) {
            Files.delete(file);
          } else if (Files.notExists(Path.of(owner[0]))) {
            orphanedMarks.put(file, Files.getLastModifiedTime(file));
          }
        } catch (IOException | InvalidPathException exception) {
          // Another node may be deleting the same file.
          LOGGER.debug("cannot check the mark {}: {}", file, exception.toString());
        }
      }
    }
    List<Path> oldestFirst =
        orphanedMarks.entrySet().stream()
            .sorted(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .toList();
    for (int index = 0; index < oldestFirst.size() - MAX_ORPHANED_MARK_COUNT; index++) {
      Files.deleteIfExists(oldestFirst.get(index));
    }
  }

  private static MemorySegment mapFile(Path path, String owner) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      if (channel.size() < FILE_BYTES) {
        // A store to a sparse mapping of a full file system would raise SIGBUS.
        Files.write(path, new byte[FILE_BYTES]);
      }
      channel.truncate((long) FILE_BYTES + channel.write(UTF_8.encode(owner), FILE_BYTES));
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES, Arena.ofAuto());
    }
  }

  private static Path createPrivateDirectory(Path markRoot) throws IOException {
    // A lookup by name fails for a numeric user without a passwd entry, as in many containers.
    Path probe = Files.createTempFile(markRoot, "headwater", null);
    UserPrincipal user = Files.getOwner(probe);
    Files.delete(probe);
    String userName = user.getName();
    Set<PosixFilePermission> permissions = PosixFilePermissions.fromString("rwx------");
    Path directory = markRoot.resolve("headwater-" + userName);
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(permissions));
    PosixFileAttributes attributes =
        Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!attributes.isDirectory()
        || !attributes.owner().equals(user)
        || !attributes.permissions().equals(permissions)) {
      throw new IOException(directory + " is not a directory of " + userName + " with mode 0700");
    }
    return directory;
  }

  private static String readBootId() throws IOException {
    Path bootIdFile = Path.of("/proc/sys/kernel/random/boot_id");
    if (Files.isReadable(bootIdFile)) {
      return Files.readString(bootIdFile);
    }
    return ProcessHandle.of(1)
        .flatMap(initProcess -> initProcess.info().startInstant())
        .map(Instant::toString)
        .orElseThrow(() -> new IOException("the operating system reports no boot identifier"));
  }

  private static long hashText(String text) {
    return Hashing.xxh3_64().hashBytesToLong(text.getBytes(UTF_8));
  }

  @Override
  public @Nullable Mark loadMark() {
    return loadLong(BOOT_OFFSET) == bootHash
        ? new Mark(loadLong(RUN_OFFSET), loadLong(LOCATION_OFFSET))
        : null;
  }

  @Override
  public void storeMark(Mark mark) {
    if (loadLong(RUN_OFFSET) != mark.runId()) {
      // The mark is invalid while its two fields belong to different runs.
      storeLong(BOOT_OFFSET, 0);
      storeLong(RUN_OFFSET, mark.runId());
    }
    storeLong(LOCATION_OFFSET, mark.location());
    storeLong(BOOT_OFFSET, bootHash);
  }

  private long loadLong(long offset) {
    return (long) LONG_HANDLE.getVolatile(memory, offset);
  }

  private void storeLong(long offset, long value) {
    LONG_HANDLE.setVolatile(memory, offset, value);
  }
}
