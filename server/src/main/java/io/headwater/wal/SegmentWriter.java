package io.headwater.wal;

import io.headwater.binary.ByteWriter;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes and syncs frames on the sync scheduler. A write that finds the disk full or no descriptor
 * is repeated until it succeeds, and one that the device fails for a limited time. Any other
 * failure escapes to the scheduler, which stops the node.
 */
final class SegmentWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentWriter.class);
  private static final String NEXT_FILE_NAME = "next";
  private static final Duration DISK_FULL_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration ACCESS_RETRY_DELAY = Duration.ofMillis(200);

  /** 30 s. A bad sector fails every attempt, whereas a restart continues in another file. */
  private static final int MAX_DEVICE_ERROR_COUNT = 150;

  private static final int WRITE_BYTES = 1 << 20;

  private static final byte[] EMPTY_PAGE = new byte[4096];

  /** After a smaller batch the next sync starts at once, so light load has no added latency. */
  private static final int MIN_FRAMES_FOR_DELAY = 4;

  private final LogConfig config;
  private final Disk disk;
  private final HighWaterMark highWaterMark;
  private final Scheduler scheduler;
  private final Clock clock;
  private final long runId;
  private final Runnable beforeNewSegment;
  private final LongConsumer durabilityListener;
  private final SpareSegment spare;

  private final Queue<List<Frame>> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final ArrayDeque<Frame> unsyncedFrames = new ArrayDeque<>();
  private ByteWriter buffer = new ByteWriter();
  private Disk.@Nullable File file;
  private int fileSegment;
  private boolean fileRenamed;
  private long initialFileBytes;
  private int syncedOffset;
  private int preparedSegment;
  private boolean closed;
  private volatile boolean blockedByFullDisk;
  private volatile @Nullable String writeFailure;
  private int deviceErrorCount;
  private volatile long syncCount;

  /**
   * Both callbacks run on the sync scheduler.
   *
   * @param beforeNewSegment may fail as a write does
   * @param durabilityListener gets the end of the synced log
   */
  SegmentWriter(
      LogConfig config,
      LogEnvironment environment,
      long runId,
      Runnable beforeNewSegment,
      LongConsumer durabilityListener) {
    this.beforeNewSegment = beforeNewSegment;
    this.config = config;
    this.disk = environment.disk();
    this.highWaterMark = environment.highWaterMark();
    this.scheduler = environment.syncScheduler();
    this.clock = environment.clock();
    this.runId = runId;
    this.durabilityListener = durabilityListener;
    this.spare = new SpareSegment(disk, config.segmentBytes(), scheduler, environment.ioExecutor());
  }

  /** Queues {@code frames}, which follow those submitted before. Thread-safe. */
  void submitFrames(List<Frame> frames) {
    submissions.add(frames);
    if (scheduled.compareAndSet(false, true)) {
      scheduler.execute(this::writePendingFrames);
    }
  }

  /** Deletes or recycles {@code segment}. Thread-safe. */
  void deleteSegment(int segment, long fileSize) {
    scheduler.execute(
        () -> {
          if (!closed) {
            try {
              spare.recycleFile(SegmentFormat.toFileName(segment), fileSize);
            } catch (DiskAccessException exception) {
              // The segment is obsolete, and is deleted after the next start.
              LOGGER.warn("Cannot delete a log segment: {}", exception.getMessage());
            }
          }
        });
  }

  /** Closes the files and then runs {@code callback}. Unsynced frames are dropped. Thread-safe. */
  void close(Runnable callback) {
    scheduler.execute(
        () -> {
          closed = true;
          closeFile();
          spare.runWhenIdle(callback);
        });
  }

  boolean isBlockedByFullDisk() {
    return blockedByFullDisk;
  }

  @Nullable String getWriteFailure() {
    return writeFailure;
  }

  long getSyncCount() {
    return syncCount;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the sync scheduler writes syncCount.
  private void writePendingFrames() {
    if (closed) {
      return;
    }
    for (List<Frame> frames = submissions.poll(); frames != null; frames = submissions.poll()) {
      unsyncedFrames.addAll(frames);
    }
    if (unsyncedFrames.isEmpty()) {
      scheduled.set(false);
      if (!submissions.isEmpty() && scheduled.compareAndSet(false, true)) {
        scheduler.execute(this::writePendingFrames);
      }
      return;
    }
    long startNanos = clock.getNanoTime();
    int frameCount = unsyncedFrames.size();
    try {
      syncFirstSegment();
    } catch (DiskFullException exception) {
      if (!blockedByFullDisk) {
        LOGGER.error("The log waits for free disk space: {}", exception.getMessage());
      }
      blockedByFullDisk = true;
      scheduler.schedule(DISK_FULL_RETRY_DELAY, this::writePendingFrames);
      return;
    } catch (DiskAccessException exception) {
      if (exception.isDeviceError() && ++deviceErrorCount > MAX_DEVICE_ERROR_COUNT) {
        throw exception;
      }
      if (writeFailure == null) {
        LOGGER.error("The log repeats a failed write: {}", exception.getMessage());
      }
      writeFailure = exception.getMessage();
      scheduler.schedule(ACCESS_RETRY_DELAY, this::writePendingFrames);
      return;
    }
    blockedByFullDisk = false;
    writeFailure = null;
    deviceErrorCount = 0;
    syncCount++;
    Duration delay =
        scheduler
            .scaleBatchInterval(config.minSyncInterval())
            .minusNanos(clock.getNanoTime() - startNanos);
    if (delay.isPositive() && frameCount >= MIN_FRAMES_FOR_DELAY && unsyncedFrames.isEmpty()) {
      scheduler.schedule(delay, this::writePendingFrames);
    } else {
      scheduler.execute(this::writePendingFrames);
    }
  }

  /** Writes and syncs the frames that belong to the segment of the first unsynced frame. */
  private void syncFirstSegment() {
    int segment = SegmentFormat.getSegment(unsyncedFrames.getFirst().location());
    Disk.File target = file != null && segment == fileSegment ? file : openNextFile(segment);
    int endOffset = writeFrames(target);
    target.sync();
    if (!fileRenamed) {
      disk.renameFile(NEXT_FILE_NAME, SegmentFormat.toFileName(segment));
      fileRenamed = true;
    }
    if (syncedOffset == 0) {
      disk.syncDirectory();
    }
    syncedOffset = endOffset;
    long endLocation = SegmentFormat.toLocation(segment, endOffset);
    while (!unsyncedFrames.isEmpty() && unsyncedFrames.getFirst().location() < endLocation) {
      unsyncedFrames.removeFirst();
    }
    highWaterMark.storeMark(new HighWaterMark.Mark(runId, endLocation));
    durabilityListener.accept(endLocation);
    // By the middle of a segment, a full log has recycled its oldest one.
    if (endOffset > config.segmentBytes() / 2 && preparedSegment != segment) {
      preparedSegment = segment;
      spare.prepareFile();
    }
  }

  private int writeFrames(Disk.File target) {
    buffer.clear();
    if (syncedOffset == 0) {
      initialFileBytes = target.getSize();
      SegmentFormat.writeHeader(
          buffer, fileSegment, new SegmentFormat.Header(runId, initialFileBytes));
    }
    int offset = syncedOffset;
    for (Frame frame : unsyncedFrames) {
      if (SegmentFormat.getSegment(frame.location()) != fileSegment) {
        break;
      }
      SegmentFormat.writeFrame(buffer, runId, syncedOffset, frame);
      if (buffer.getLength() >= WRITE_BYTES) {
        offset += writeBuffer(target, offset);
      }
    }
    return offset + writeBuffer(target, offset);
  }

  private int writeBuffer(Disk.File target, int offset) {
    int length = buffer.getLength();
    // Before it wrote a part of an uncached page, the kernel would read that page from the disk.
    int paddingBytes = Math.floorMod(-(offset + length), EMPTY_PAGE.length);
    if (offset + length + paddingBytes <= initialFileBytes) {
      buffer.writeBytes(EMPTY_PAGE, 0, paddingBytes);
    }
    target.write(offset, buffer.getBuffer(), buffer.getLength());
    buffer.clear();
    if (length > 4 * WRITE_BYTES) {
      buffer = new ByteWriter();
    }
    return length;
  }

  private Disk.File openNextFile(int segment) {
    closeFile();
    beforeNewSegment.run();
    if (deviceErrorCount > 0) {
      disk.deleteFile(NEXT_FILE_NAME); // The error may be that of this file's inode.
    }
    spare.moveTo(NEXT_FILE_NAME);
    Disk.File opened = disk.openOrCreateFile(NEXT_FILE_NAME);
    file = opened;
    fileSegment = segment;
    fileRenamed = false;
    syncedOffset = 0;
    return opened;
  }

  private void closeFile() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
