package io.headwater.storage.rocks;

import io.headwater.storage.DamagedDataException;
import io.headwater.wal.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Classifies RocksDB's errors. A message starts with RocksDB's own English text and ends with the
 * localized text of the error number, so the patterns match only its start.
 */
final class RocksErrors {
  /** Bad sectors, and the checksum errors of Btrfs and ZFS, are read errors (env/io_posix.cc). */
  private static final Pattern READ_ERROR =
      Pattern.compile(
          "while (pread|prefetching|reading file sequentially)", Pattern.CASE_INSENSITIVE);

  private static final Pattern OPEN_ERROR =
      Pattern.compile(
          "(?i:while (?:open a file for random read|opening a file for sequentially reading|f?stat |fseek to skip)).*/(\\d+\\.sst|MANIFEST-\\d+|CURRENT|IDENTITY)");

  private static final String NO_SPACE_MESSAGE = "a flush or a compaction ran out of disk space";

  private RocksErrors() {}

  /** Returns a {@link DamagedDataException} or an {@link UncheckedIOException}. */
  static RuntimeException translateException(Path directory, RocksDBException exception) {
    String cause = String.valueOf(exception.getMessage());
    String message = "database in %s: %s".formatted(directory, cause);
    Matcher openError = OPEN_ERROR.matcher(cause);
    boolean failedToOpen = openError.find();
    if (READ_ERROR.matcher(cause).find() || (failedToOpen && FileDisk.isDeviceError(cause))) {
      return DamagedDataException.createReadError(message);
    }
    return hasCode(exception, Status.Code.Corruption)
            || (failedToOpen && Files.notExists(directory.resolve(openError.group(1))))
        ? new DamagedDataException(message)
        : new UncheckedIOException(message, new IOException(exception));
  }

  static RuntimeException createNoSpaceException(Path directory) {
    return translateException(directory, new RocksDBException(NO_SPACE_MESSAGE));
  }

  /** Returns whether {@code failure} reports a full disk or an exceeded quota. */
  static boolean isDiskFull(RuntimeException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.endsWith(NO_SPACE_MESSAGE) || FileDisk.isDiskFull(message);
  }

  /** Returns whether {@code failure} means that the database is open elsewhere. */
  static boolean isLockFailure(UncheckedIOException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains("While lock file") || message.contains("lock hold by current process");
  }

  static boolean hasCode(RocksDBException exception, Status.Code code) {
    return exception.getStatus() != null && exception.getStatus().getCode() == code;
  }
}
