package io.headwater.wal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.runtime.SystemClock;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link HighWaterMark} in a memory-mapped file, which survives the process but not a reboot.
 *
 * <p>The file holds three native longs: a hash of the format version and the boot identifier, the
 * run identifier, and the location. It is never synced, so a file from another boot may be stale
 * and is ignored. The log directory's path, a zero byte and the owner follow in UTF-8. A mark
 * without an owner is ignored too, because a run in another directory cannot invalidate it. The
 * mark of an absent directory stays, because it detects an older copy that is being restored there;
 * only the oldest beyond {@link #MAX_ORPHANED_MARK_COUNT} are deleted.
 */
public final class MappedHighWaterMark implements HighWaterMark {
  static final int MAX_ORPHANED_MARK_COUNT = 1024;

  private static final Logger LOGGER = LoggerFactory.getLogger(MappedHighWaterMark.class);
  private static final VarHandle LONG_HANDLE = ValueLayout.JAVA_LONG.varHandle();
  private static final int FORMAT_VERSION = 2;
  private static final long BOOT_OFFSET = 0;
  private static final long RUN_OFFSET = 8;
  private static final long LOCATION_OFFSET = 16;
  private static final int FILE_BYTES = 24;
  private static final int OWNER_BYTES = 24;

  private final MemorySegment memory;
  private final long bootHash;
  private final @Nullable Path file;
  private final String logPath;
  private String owner = "";

  private MappedHighWaterMark(
      MemorySegment memory, long bootHash, @Nullable Path file, String logPath) {
    this.memory = memory;
    this.bootHash = bootHash;
    this.file = file;
    this.logPath = logPath;
  }

  /** Opens the mark of {@code logDirectory} under /dev/shm, or else the temporary directory. */
  public static HighWaterMark openForDirectory(Path logDirectory) {
    Path sharedMemory = Path.of("/dev/shm");
    return openForDirectory(
        logDirectory,
        Files.isWritable(sharedMemory)
            ? sharedMemory
            : Path.of(System.getProperty("java.io.tmpdir")));
  }

  /**
   * Opens the mark of {@code logDirectory} in a private subdirectory of {@code markRoot}. If that
   * fails, the mark lasts only as long as the process, and each restart counts as a reboot.
   */
  public static HighWaterMark openForDirectory(Path logDirectory, Path markRoot) {
    try {
      long bootHash = hashText(FORMAT_VERSION + ":" + SystemClock.readBootId());
      String logPath = logDirectory.toAbsolutePath().normalize().toString();
      Path directory = createPrivateDirectory(markRoot);
      Path file = directory.resolve("%016x.mark".formatted(hashText(logPath)));
      return new MappedHighWaterMark(mapFile(file, logPath), bootHash, file, logPath);
    } catch (IOException | UnsupportedOperationException exception) {
      LOGGER.warn(
          "Cannot keep the log's high-water mark under {}; after each restart, replicas will"
              + " count toward no quorum until they have caught up: {}",
          markRoot,
          exception.toString());
      return new MappedHighWaterMark(Arena.ofAuto().allocate(FILE_BYTES, Long.BYTES), 1, null, "");
    }
  }

  @Override
  public void assignOwner(long siteId, int nodeId) {
    String newOwner = "%016x%08x".formatted(siteId, nodeId);
    if (file == null || newOwner.equals(owner)) {
      return;
    }
    owner = newOwner;
    try {
      deleteObsoleteMarks(Objects.requireNonNull(file.getParent()));
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.write(UTF_8.encode(logPath + '\0' + owner), FILE_BYTES);
      }
    } catch (IOException exception) {
      owner = "";
      LOGGER.warn(
          "Cannot record the owner of the high-water mark {}: {}", file, exception.toString());
    }
  }

  private void deleteObsoleteMarks(Path directory) throws IOException {
    Map<Path, FileTime> orphanedMarks = new HashMap<>();
    try (DirectoryStream<Path> marks = Files.newDirectoryStream(directory, "*.mark")) {
      for (Path mark : marks) {
        try {
          byte[] content = Files.readAllBytes(mark);
          if (content.length <= FILE_BYTES) {
            continue;
          }
          String[] fields =
              new String(content, FILE_BYTES, content.length - FILE_BYTES, UTF_8).split("\0", 2);
          boolean sameNode = fields.length == 2 && fields[1].equals(owner);
          if (sameNode && !fields[0].equals(logPath)) {
            Files.delete(mark);
          } else if (Files.notExists(Path.of(fields[0]))) {
            orphanedMarks.put(mark, Files.getLastModifiedTime(mark));
          }
        } catch (IOException | InvalidPathException exception) {
          // Another node may be deleting the same file.
          LOGGER.debug("cannot check the mark {}: {}", mark, exception.toString());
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

  private static MemorySegment mapFile(Path path, String logPath) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      ByteBuffer pathField = UTF_8.encode(logPath + '\0');
      boolean hasOwner = channel.size() == (long) FILE_BYTES + pathField.remaining() + OWNER_BYTES;
      if (!hasOwner) {
        // A store to a sparse mapping of a full file system would raise SIGBUS.
        Files.write(path, new byte[FILE_BYTES]);
        channel.write(pathField, FILE_BYTES);
      }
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
