package io.headwater.node;

import io.headwater.runtime.DelayMeter;
import io.headwater.runtime.Scheduler;
import io.headwater.runtime.SystemClock;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Times reads of random blocks of the store's table files, past the page cache. The store's own
 * reads would not show a recovery, because a node that leads nothing reads nothing.
 */
final class DiskReadProbe {
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final int BLOCK_BYTES = 4096;
  private static final String TABLE_SUFFIX = ".sst";

  private static final OpenOption DIRECT_IO = loadDirectOption();

  private final ByteBuffer block = Arena.ofAuto().allocate(BLOCK_BYTES, BLOCK_BYTES).asByteBuffer();
  private final DelayMeter meter = new DelayMeter(new SystemClock());

  private DiskReadProbe() {}

  /** Returns the meter of a probe that runs on {@code scheduler}, and blocks it. */
  static DelayMeter startProbe(Path storeDirectory, Scheduler scheduler) {
    var probe = new DiskReadProbe();
    scheduler.scheduleRepeatedly(PERIOD, () -> probe.readBlock(storeDirectory));
    return probe.meter;
  }

  /** The JDK exports this option, but naming it causes a warning that cannot be suppressed. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDK lacks the module jdk.unsupported", e);
    }
  }

  private void readBlock(Path storeDirectory) {
    File table = chooseTable(storeDirectory.toFile());
    if (table == null) {
      return;
    }
    try (var file = FileChannel.open(table.toPath(), StandardOpenOption.READ, DIRECT_IO)) {
      long blockIndex = ThreadLocalRandom.current().nextLong(1 + file.size() / BLOCK_BYTES);
      meter.beginProbe(Duration.ZERO);
      try {
        file.read(block.clear(), blockIndex * BLOCK_BYTES);
      } finally {
        meter.endProbe();
      }
    } catch (IOException | UnsupportedOperationException _) {
      // A compaction has deleted the file, or the file system has no direct I/O in such blocks.
    }
  }

  private static @Nullable File chooseTable(File directory) {
    File[] entries =
        directory.listFiles(entry -> entry.getName().endsWith(TABLE_SUFFIX) || entry.isDirectory());
    if (entries == null || entries.length == 0) {
      return null;
    }
    File entry = entries[ThreadLocalRandom.current().nextInt(entries.length)];
    return entry.getName().endsWith(TABLE_SUFFIX) ? entry : chooseTable(entry);
  }
}
