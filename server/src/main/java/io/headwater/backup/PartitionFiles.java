package io.headwater.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.runtime.DurableFiles;
import io.headwater.storage.rocks.RocksFileExporter.FileEntry;
import io.headwater.storage.rocks.RocksFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of one partition in one backup. All backups of a backup directory share {@code
 * partitions/NNNNN}, which holds:
 *
 * <pre>
 * FINGERPRINT-BYTES-SHA256  a file of a replica's database
 * BACKUP_ID.list            a line for each file of one backup: its name in the database, a space, its name here
 * ATTEMPT_ID.list           the same for one copy, until the command accepts and renames it
 * RANDOM.partial            a file that is being written
 * </pre>
 */
public record PartitionFiles(Path directory, long backupId) {
  /** A complete file, as its name describes it. */
  record StoredFile(long fingerprint, long byteCount, String sha256) {
    private static final Pattern NAME =
        Pattern.compile("([0-9a-f]{16})-([1-9]\\d{0,17})-([0-9a-f]{64})");

    static @Nullable StoredFile parseName(String name) {
      Matcher parts = NAME.matcher(name);
      return parts.matches()
          ? new StoredFile(
              HexFormat.fromHexDigitsToLong(parts.group(1)),
              Long.parseLong(parts.group(2)),
              parts.group(3))
          : null;
    }

    String formatName() {
      return HexFormat.of().toHexDigits(fingerprint) + "-" + byteCount + "-" + sha256;
    }
  }

  /** A line of the list. */
  public record ListedFile(FileEntry entry, CheckedFile file) {}

  /** The list's own file, and its lines. */
  public record FileList(CheckedFile listFile, List<ListedFile> files) {
    public long getByteCount() {
      return files.stream().mapToLong(listed -> listed.file.byteCount()).sum();
    }
  }

  /** The subdirectory of a backup directory that holds all partitions. */
  public static final String PARENT_NAME = "partitions";

  private static final String LIST_SUFFIX = ".list";
  private static final String PARTIAL_SUFFIX = ".partial";

  public static PartitionFiles locateFiles(Path backupDirectory, int partition, long backupId) {
    return new PartitionFiles(
        backupDirectory.resolve(PARENT_NAME, String.format(Locale.ROOT, "%05d", partition)),
        backupId);
  }

  /** Returns whether {@code name} is one of the three kinds above. */
  public static boolean isBackupFile(String name) {
    return StoredFile.parseName(name) != null
        || name.endsWith(LIST_SUFFIX)
        || name.endsWith(PARTIAL_SUFFIX);
  }

  /** Reads the list, which must have {@code expectedSha256} unless that is null. */
  public FileList readList(@Nullable String expectedSha256) throws IOException {
    byte[] content = CheckedFile.readSmallFile(getListPath());
    var listFile =
        new CheckedFile(
            getListPath(),
            content.length,
            expectedSha256 == null ? CheckedFile.computeSha256(content) : expectedSha256);
    MessageDigest digest = CheckedFile.createDigest();
    digest.update(content);
    listFile.verifyDigest(digest);
    List<ListedFile> files = new ArrayList<>();
    for (String line : new String(content, US_ASCII).lines().toList()) {
      String[] names = line.split(" ", 2);
      StoredFile stored = names.length == 2 ? StoredFile.parseName(names[1]) : null;
      if (stored == null) {
        throw new IOException(
            "the backup is damaged: line %d of %s is invalid"
                .formatted(files.size() + 1, getListPath()));
      }
      files.add(
          new ListedFile(
              new FileEntry(names[0], stored.byteCount, stored.fingerprint, false),
              new CheckedFile(directory.resolve(names[1]), stored.byteCount, stored.sha256)));
    }
    return new FileList(listFile, files);
  }

  /** Durably makes this list that of {@code target}, which has the same directory. */
  public void moveList(PartitionFiles target) throws IOException {
    DurableFiles.renameFile(getListPath(), target.getListPath());
  }

  /** Replaces the list atomically and durably. The keys are the names in the database. */
  void writeList(SortedMap<String, StoredFile> files) throws IOException {
    var content = new StringBuilder();
    files.forEach((name, stored) -> content.append(name + " " + stored.formatName() + "\n"));
    DurableFiles.replaceFile(
        getListPath(),
        directory.resolve(createPartialName()),
        content.toString().getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Returns the files of all backups, unfinished ones too, that have their length, by fingerprint.
   */
  Map<Long, StoredFile> findStoredFiles() {
    Map<Long, StoredFile> files = new HashMap<>();
    for (String name : RocksFiles.listNames(directory)) {
      StoredFile stored = StoredFile.parseName(name);
      if (stored != null && directory.resolve(name).toFile().length() == stored.byteCount) {
        files.put(stored.fingerprint, stored);
      }
    }
    return files;
  }

  /** The name is unique, because an abandoned copy may still be writing on another node. */
  static String createPartialName() {
    return UUID.randomUUID() + PARTIAL_SUFFIX;
  }

  private Path getListPath() {
    return directory.resolve(backupId + LIST_SUFFIX);
  }
}
