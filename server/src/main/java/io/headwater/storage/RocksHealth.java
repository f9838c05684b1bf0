package io.headwater.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Classifies RocksDB's errors. After a failed flush or compaction RocksDB answers every write with
 * that error, so the results of writes tell its state. Its event listener cannot: RocksJava 11.8
 * throws, instead of calling the listener, when a flush of a database without a log fails.
 */
final class RocksHealth {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksHealth.class);

  private final Path directory;
  private final RocksEngine.FailureListener listener;
  private final boolean compactionDisabled;
  private final AtomicBoolean failed = new AtomicBoolean();
  private final AtomicBoolean diskFull = new AtomicBoolean();
  private volatile @Nullable RocksDBException corruption;

  RocksHealth(Path directory, RocksEngine.FailureListener listener) {
    this.directory = directory;
    this.listener = listener;
    String cause = RocksDirectory.readMarker(directory, RocksDirectory.COMPACTION_MARKER);
    compactionDisabled = cause != null;
    if (cause != null) {
      LOGGER.error("Storage runs without compactions until it is replaced: {}", cause);
      corruption =
          new RocksDBException(
              cause, new Status(Status.Code.Corruption, Status.SubCode.None, cause));
    }
  }

  /** Returns whether corruption has stopped this database before, as the next compaction would. */
  boolean isCompactionDisabled() {
    return compactionDisabled;
  }

  RuntimeException translateException(RocksDBException exception) {
    String message = "database in %s: %s".formatted(directory, exception.getMessage());
    if (!isCorruption(exception.getStatus())) {
      return new UncheckedIOException(message, new IOException(exception));
    }
    corruption = exception;
    return new DamagedDataException(message);
  }

  /** Returns the last corruption that a call has found, if any. */
  @Nullable RocksDBException getCorruption() {
    return corruption;
  }

  /** RocksDB reports a missing manifest as an I/O error. */
  RuntimeException translateOpenException(RocksDBException exception) {
    String message = String.valueOf(exception.getMessage());
    return message.contains("MANIFEST") && message.contains("No such file")
        ? new DamagedDataException("database in %s: %s".formatted(directory, message))
        : translateException(exception);
  }

  boolean isDiskFull() {
    return diskFull.get();
  }

  void onWriteSucceeded() {
    if (diskFull.get() && diskFull.getAndSet(false)) {
      LOGGER.info("Storage resumed");
    }
  }

  /** Returns whether the write may be retried. Otherwise reports, once, that the engine failed. */
  boolean onWriteFailed(RocksDBException exception) {
    Status status = exception.getStatus();
    if (status != null && status.getSubCode() == Status.SubCode.NoSpace) {
      if (!diskFull.getAndSet(true)) {
        LOGGER.warn("Storage waits for disk space: {}", exception.getMessage());
      }
      return true;
    }
    if (status != null && status.getCode() == Status.Code.Incomplete) {
      return true; // A write that declined to wait for a write stall.
    }
    boolean closing = status != null && status.getCode() == Status.Code.ShutdownInProgress;
    if (!closing) {
      // Corruption that stops a database without compactions would stop it after every restart.
      reportFailure(
          exception,
          compactionDisabled ? RocksDirectory.DAMAGE_MARKER : RocksDirectory.COMPACTION_MARKER);
    }
    return false;
  }

  /**
   * Records corruption in the marker file {@code markerName}. Other failing writers wait here, so
   * the listener decides how the process ends.
   */
  synchronized void reportFailure(RocksDBException exception, String markerName) {
    if (!failed.getAndSet(true)) {
      RuntimeException failure = translateException(exception);
      LOGGER.error("Storage failed: {}", failure.getMessage());
      if (failure instanceof DamagedDataException) {
        RocksDirectory.writeMarker(directory, markerName, String.valueOf(exception.getMessage()));
      }
      listener.onEngineFailed(failure);
    }
  }

  private static boolean isCorruption(@Nullable Status status) {
    return status != null && status.getCode() == Status.Code.Corruption;
  }
}
