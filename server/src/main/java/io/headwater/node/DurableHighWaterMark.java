package io.headwater.node;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.wal.HighWaterMark;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recent {@link HighWaterMark} in the marker directory. After a reboot it is a lower bound,
 * which still reveals an older copy of the log.
 *
 * <p>Format 1: a version byte, the run identifier and the location.
 */
final class DurableHighWaterMark implements HighWaterMark {
  private static final int FORMAT_VERSION = 1;
  private static final Duration WRITE_INTERVAL = Duration.ofSeconds(5);

  private final HighWaterMark delegate;
  private final MarkerFile file;
  private volatile @Nullable Mark lowerBound;
  private long nextWriteNanos = System.nanoTime();

  DurableHighWaterMark(HighWaterMark delegate, Path directory, String fileName) {
    this.delegate = delegate;
    file =
        new MarkerFile(
            directory, fileName, "detect an older log after a reboot", this::encodeBound);
    file.readFile(this::loadBound);
  }

  @Override
  public @Nullable Mark loadMark() {
    Mark exact = delegate.loadMark();
    return exact != null ? exact : lowerBound;
  }

  @Override
  public void storeMark(Mark mark) {
    delegate.storeMark(mark);
    long nowNanos = System.nanoTime();
    if (nowNanos - nextWriteNanos >= 0) {
      nextWriteNanos = nowNanos + WRITE_INTERVAL.toNanos();
      lowerBound = new Mark(mark.runId(), mark.location(), /* lowerBound= */ true);
      file.scheduleWrite();
    }
  }

  @Override
  public void assignOwner(long siteId, int nodeId) {
    delegate.assignOwner(siteId, nodeId);
  }

  void closeFile() {
    file.closeFile();
  }

  private byte[] encodeBound() {
    Mark mark = Objects.requireNonNull(lowerBound);
    return new ByteWriter()
        .writeByte(FORMAT_VERSION)
        .writeLong(mark.runId())
        .writeLong(mark.location())
        .toByteArray();
  }

  private void loadBound(byte[] bytes) {
    var reader = new ByteReader(bytes);
    reader.readFormatVersion("lower bound of the log", FORMAT_VERSION);
    lowerBound = new Mark(reader.readLong(), reader.readLong(), /* lowerBound= */ true);
  }
}
