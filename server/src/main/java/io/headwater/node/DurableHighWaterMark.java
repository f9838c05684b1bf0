package io.headwater.node;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.wal.HighWaterMark;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Syncs each {@link HighWaterMark} to the marker directory, before the log acknowledges its
 * records. After a reboot it thus reveals any copy of the log that lacks one of them. It counts
 * only as a lower bound, because the marker directory may be an older copy too.
 *
 * <p>Format 1: a version byte, the run identifier and the location. The file is overwritten in
 * place, which is atomic within one sector.
 */
final class DurableHighWaterMark implements HighWaterMark {
  private static final int FORMAT_VERSION = 1;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final HighWaterMark delegate;
  private final MarkerFile file;
  private @Nullable Mark lowerBound;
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

  /** Blocks for one sync. If that fails, an earlier bound remains, which is still true. */
  @Override
  public void storeMark(Mark mark) {
    delegate.storeMark(mark);
    lowerBound = new Mark(mark.runId(), mark.location(), /* lowerBound= */ true);
    if (System.nanoTime() - nextWriteNanos >= 0 && !file.overwriteFile()) {
      nextWriteNanos = System.nanoTime() + RETRY_DELAY.toNanos();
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
