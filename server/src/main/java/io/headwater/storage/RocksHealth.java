package io.headwater.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies RocksDB's errors, and passes those of its background threads to the node. */
final class RocksHealth extends AbstractEventListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksHealth.class);

  private final Path directory;
  private final RocksEngine.FailureListener listener;
  private final AtomicBoolean failed = new AtomicBoolean();
  private volatile boolean diskFull;

  RocksHealth(Path directory, RocksEngine.FailureListener listener) {
    super(
        EnabledEventCallback.ON_BACKGROUND_ERROR, EnabledEventCallback.ON_ERROR_RECOVERY_COMPLETED);
    this.directory = directory;
    this.listener = listener;
  }

  static boolean isOutOfSpace(@Nullable Status status) {
    return status != null && status.getSubCode() == Status.SubCode.NoSpace;
  }

  RuntimeException translateException(RocksDBException exception) {
    String message = "database in %s: %s".formatted(directory, exception.getMessage());
    return isCorruption(exception.getStatus())
        ? new DamagedDataException(message)
        : new UncheckedIOException(message, new IOException(exception));
  }

  /** RocksDB reports a missing manifest as an I/O error. */
  RuntimeException translateOpenException(RocksDBException exception) {
    String message = String.valueOf(exception.getMessage());
    return message.contains("MANIFEST") && message.contains("No such file")
        ? new DamagedDataException("database in %s: %s".formatted(directory, message))
        : translateException(exception);
  }

  boolean isDiskFull() {
    return diskFull;
  }

  /** Reports, once, an error after which the database accepts no more writes. */
  private void reportFailure(RocksDBException exception) {
    if (!failed.getAndSet(true)) {
      RuntimeException failure = translateException(exception);
      LOGGER.error("Storage failed: {}", failure.getMessage());
      if (failure instanceof DamagedDataException) {
        RocksDirectory.markDamaged(directory, String.valueOf(exception.getMessage()));
      }
      listener.onEngineFailed(failure);
    }
  }

  @Override
  public void onBackgroundError(BackgroundErrorReason reason, Status status) {
    if (isOutOfSpace(status)) {
      diskFull = true;
      LOGGER.warn("Storage waits for disk space: {} failed: {}", reason, status.getState());
    } else {
      reportFailure(new RocksDBException(reason + " failed: " + status.getState(), status));
    }
  }

  @Override
  public void onErrorRecoveryCompleted(Status status) {
    diskFull = false;
    LOGGER.info("Storage resumed");
  }

  private static boolean isCorruption(@Nullable Status status) {
    return status != null && status.getCode() == Status.Code.Corruption;
  }
}
