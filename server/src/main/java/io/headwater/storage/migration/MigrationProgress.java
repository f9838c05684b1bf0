package io.headwater.storage.migration;

import io.headwater.storage.RowKeys;
import java.util.function.LongSupplier;

/** How much of a store's old files the current pass of a migration has read. Thread-safe. */
public final class MigrationProgress {
  private final long totalBytes;
  private final LongSupplier nanoClock;
  private boolean verifying;
  private long startNanos;
  private long readBytes;

  /** Starts the first pass; see {@link #beginPass}. */
  public MigrationProgress(long totalBytes, boolean verifying, LongSupplier nanoClock) {
    this.totalBytes = Math.max(1, totalBytes);
    this.nanoClock = nanoClock;
    beginPass(verifying);
  }

  /** A pass that is only {@code verifying} is much faster, so each has its own estimate. */
  public synchronized void beginPass(boolean verifying) {
    this.verifying = verifying;
    startNanos = nanoClock.getAsLong();
    readBytes = 0;
  }

  public synchronized void addReadBytes(long byteCount) {
    readBytes = Math.min(totalBytes, readBytes + byteCount);
  }

  /** Returns the share that is done and, once there is one, an estimate of the remaining time. */
  public synchronized String formatProgress() {
    String text =
        "%smigrating the store to format %d: %d%% of %d MiB"
            .formatted(
                verifying ? "verifying before " : "",
                RowKeys.FORMAT_VERSION,
                100 * readBytes / totalBytes,
                Math.ceilDiv(totalBytes, 1 << 20));
    if (readBytes == 0) {
      return text;
    }
    double elapsedSeconds = (nanoClock.getAsLong() - startNanos) / 1e9;
    long remainingSeconds = Math.round(elapsedSeconds * (totalBytes - readBytes) / readBytes);
    return text
        + (remainingSeconds < 120
            ? ", about %d s left".formatted(remainingSeconds)
            : ", about %d min left".formatted(Math.ceilDiv(remainingSeconds, 60)));
  }
}
