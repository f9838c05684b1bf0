package io.headwater.wal;

import io.headwater.runtime.Scheduler;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one file whose blocks are already written, so that a sync of the next segment updates no
 * file system metadata. Confined to the sync scheduler.
 */
final class SpareSegment {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpareSegment.class);
  private static final String FILE_NAME = "spare";

  /** Linux caches a write in one folio, and each later sync visits all blocks of its folio. */
  private static final int FILL_BYTES = 32 << 10;

  /** One large sync would delay the syncs of the active segment. */
  private static final int SYNC_BYTES = 1 << 20;

  private final Disk disk;
  private final int segmentBytes;
  private final Scheduler syncScheduler;
  private final Executor ioExecutor;
  private boolean ready;
  private boolean filling;
  private Runnable afterFill = () -> {};

  SpareSegment(Disk disk, int segmentBytes, Scheduler syncScheduler, Executor ioExecutor) {
    this.disk = disk;
    this.segmentBytes = segmentBytes;
    this.syncScheduler = syncScheduler;
    this.ioExecutor = ioExecutor;
    ready = disk.listFiles().contains(FILE_NAME);
  }

  /** Renames the spare file to {@code targetName}, if one is ready. */
  void moveTo(String targetName) {
    if (ready) {
      disk.renameFile(FILE_NAME, targetName);
      ready = false;
    }
  }

  /** Makes the obsolete segment {@code fileName} the spare file, or deletes it. */
  void recycleFile(String fileName, long fileSize) {
    if (ready || filling || fileSize < segmentBytes || fileSize > 2L * segmentBytes) {
      disk.deleteFile(fileName);
    } else {
      try {
        disk.renameFile(fileName, FILE_NAME);
        ready = true;
      } catch (DiskFullException exception) {
        disk.deleteFile(fileName);
      }
    }
    disk.syncDirectory();
  }

  /** Starts to fill a new spare file with zeros, unless one exists. */
  void prepareFile() {
    if (!ready && !filling) {
      filling = true;
      ioExecutor.execute(this::fillFile);
    }
  }

  /** Runs {@code task} once no file is being filled. */
  void runWhenIdle(Runnable task) {
    if (filling) {
      afterFill = task;
    } else {
      task.run();
    }
  }

  private void deletePartialFile() {
    try {
      disk.deleteFile(FILE_NAME);
    } catch (DiskAccessException | DiskFullException exception) {
      LOGGER.warn("Cannot delete a partial spare log segment: {}", exception.getMessage());
    }
  }

  private void fillFile() {
    Runnable completion;
    try (Disk.File file = disk.openOrCreateFile(FILE_NAME)) {
      byte[] zeros = new byte[Math.min(FILL_BYTES, segmentBytes)];
      for (long position = 0; position < segmentBytes; position += zeros.length) {
        file.write(position, zeros, zeros.length);
        long endPosition = position + zeros.length;
        if (endPosition % SYNC_BYTES == 0 || endPosition >= segmentBytes) {
          file.sync();
        }
      }
      completion = () -> ready = true;
    } catch (DiskFullException exception) {
      completion = this::deletePartialFile;
    } catch (DiskAccessException exception) {
      completion =
          () -> LOGGER.warn("Cannot prepare a spare log segment: {}", exception.getMessage());
    } catch (RuntimeException exception) {
      completion =
          () -> {
            throw exception;
          };
    }
    syncScheduler.execute(completion);
    syncScheduler.execute(
        () -> {
          filling = false;
          afterFill.run();
        });
  }
}
