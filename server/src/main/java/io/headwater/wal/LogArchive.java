package io.headwater.wal;

import io.headwater.binary.MalformedDataException;
import io.headwater.wal.ArchiveFile.Block;
import io.headwater.wal.ArchiveFile.PendingBlock;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the entries of freed segments that another replica still needs. They are regrouped into
 * blocks of one group, so memory holds one record per block, a catch-up reads large ranges, and a
 * restart reads only each file's table. Losing a file costs a snapshot and nothing else, so files
 * are never synced (journal/decisions/log-retention.md).
 */
final class LogArchive {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogArchive.class);
  private static final int BLOCKS_PER_SEGMENT = 64;
  private static final Duration DELETION_RETRY_DELAY = Duration.ofSeconds(10);

  private final WriteAheadLog log;
  private final LogEnvironment environment;
  private final int blockBytes;
  private final TreeMap<Integer, Long> fileSizes = new TreeMap<>();
  private long byteCount;
  private long maxBytes;
  private int lastFileNumber;
  private boolean writing;

  LogArchive(WriteAheadLog log, LogConfig config, LogEnvironment environment) {
    this.log = log;
    this.environment = environment;
    blockBytes = config.segmentBytes() / BLOCKS_PER_SEGMENT;
  }

  /** Reads the tables of all files, which blocks. */
  void loadFiles() {
    Disk disk = environment.disk();
    for (int fileNumber :
        disk.listFiles().stream()
            .mapToInt(ArchiveFile::parseFileName)
            .filter(number -> number > 0)
            .sorted()
            .toArray()) {
      lastFileNumber = fileNumber;
      addFile(fileNumber, tryAccessFile(fileNumber, () -> ArchiveFile.readTable(disk, fileNumber)));
    }
  }

  /** Deletes the files that no group needs, and the oldest ones beyond {@code newMaxBytes}. */
  void trimFiles(long newMaxBytes) {
    maxBytes = newMaxBytes;
    if (fileSizes.isEmpty()) {
      return;
    }
    int firstNeededFile = Integer.MAX_VALUE;
    for (GroupLog group : log.getGroups()) {
      firstNeededFile = Math.min(firstNeededFile, group.getRetainedLog().releaseBlocks(0));
    }
    while (!fileSizes.isEmpty()
        && (fileSizes.firstKey() < firstNeededFile || byteCount > maxBytes)) {
      Map.Entry<Integer, Long> file = fileSizes.pollFirstEntry();
      int fileNumber = file.getKey();
      byteCount -= file.getValue();
      if (fileNumber >= firstNeededFile) {
        log.getGroups().forEach(group -> group.getRetainedLog().releaseBlocks(fileNumber));
      }
      environment.ioExecutor().execute(() -> deleteFile(fileNumber));
    }
  }

  private void deleteFile(int fileNumber) {
    try {
      environment.disk().deleteFile(ArchiveFile.toFileName(fileNumber));
    } catch (UncheckedIOException | DiskFullException exception) {
      LOGGER.warn("The deletion of a log archive will be repeated: {}", exception.getMessage());
      environment
          .consensusScheduler()
          .schedule(
              DELETION_RETRY_DELAY,
              () -> {
                if (!log.isClosed()) {
                  environment.ioExecutor().execute(() -> deleteFile(fileNumber));
                }
              });
    }
  }

  /**
   * Returns whether {@code segment} has no applied entry left to archive; otherwise starts that.
   */
  boolean archiveSegment(int segment, Runnable onProgress) {
    if (writing || maxBytes == 0) {
      return !writing;
    }
    List<PendingBlock> pendingBlocks = new ArrayList<>();
    log.getGroups()
        .forEach(group -> group.getRetainedLog().planBlocks(segment, blockBytes, pendingBlocks));
    if (pendingBlocks.isEmpty()) {
      return true;
    }
    writing = true;
    int fileNumber = ++lastFileNumber;
    Consumer<List<Block>> completion =
        blocks -> {
          writing = false;
          addFile(fileNumber, blocks);
          onProgress.run();
        };
    log.runWhenDurable(
        () ->
            accessInBackground(
                fileNumber,
                () -> ArchiveFile.writeFile(environment.disk(), fileNumber, pendingBlocks),
                completion));
    return false;
  }

  /** {@code callback} gets no entries if {@code block} is unreadable. */
  void readBlock(Block block, Consumer<List<LogEntry>> callback) {
    accessInBackground(
        block.getFileNumber(), () -> ArchiveFile.readBlock(environment.disk(), block), callback);
  }

  private void addFile(int fileNumber, List<Block> blocks) {
    long fileSize = 0;
    for (Block block : blocks) {
      fileSize += block.frameSize();
      GroupLog group = log.findGroup(block.range().groupId());
      if (group != null) {
        group.getRetainedLog().addBlock(block);
      }
    }
    fileSizes.put(fileNumber, fileSize);
    byteCount += fileSize;
  }

  private <T> void accessInBackground(
      int fileNumber, Supplier<List<T>> access, Consumer<List<T>> callback) {
    environment
        .ioExecutor()
        .execute(
            () -> {
              List<T> result = tryAccessFile(fileNumber, access);
              environment
                  .consensusScheduler()
                  .execute(
                      () -> {
                        if (!log.isClosed()) {
                          callback.accept(result);
                        }
                      });
            });
  }

  private static <T> List<T> tryAccessFile(int fileNumber, Supplier<List<T>> access) {
    try {
      return access.get();
    } catch (MalformedDataException | UncheckedIOException | DiskFullException exception) {
      LOGGER.warn(
          "Cannot use {}, so a lagging replica may need a snapshot: {}",
          ArchiveFile.toFileName(fileNumber),
          exception.getMessage());
      return List.of();
    }
  }
}
