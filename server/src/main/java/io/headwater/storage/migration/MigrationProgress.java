package io.headwater.storage.migration;

import io.headwater.storage.RowKeys;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** How much of a store's old files a migration has read. Thread-safe. */
public final class MigrationProgress {
  private final long totalBytes;
  private final LongSupplier nanoClock;
  private final long startNanos;
  private final LongAdder readBytes = new LongAdder();

  /** {@code totalBytes} counts a file twice if it is verified before it is converted. */
  public MigrationProgress(long totalBytes, LongSupplier nanoClock) {
    this.totalBytes = Math.max(1, totalBytes);
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
  }

  public void addReadBytes(long byteCount) {
    readBytes.add(byteCount);
  }

  /** Returns the share that is done and, once there is one, an estimate of the remaining time. */
  public String formatProgress() {
    long doneBytes = Math.min(totalBytes, readBytes.sum());
    String text =
        "migrating the store to format %d: %d%% of %d MiB read"
            .formatted(
                RowKeys.FORMAT_VERSION,
                100 * doneBytes / totalBytes,
                Math.ceilDiv(totalBytes, 1 << 20));
    if (doneBytes == 0) {
      return text;
    }
    double elapsedSeconds = (nanoClock.getAsLong() - startNanos) / 1e9;
    long remainingSeconds = Math.round(elapsedSeconds * (totalBytes - doneBytes) / doneBytes);
    return text
        + (remainingSeconds < 120
            ? ", about %d s left".formatted(remainingSeconds)
            : ", about %d min left".formatted(Math.ceilDiv(remainingSeconds, 60)));
  }
}
