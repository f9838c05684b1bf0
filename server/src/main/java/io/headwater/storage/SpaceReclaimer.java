package io.headwater.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Frees the disk space of a partition's obsolete rows when the disk needs it. The engine alone
 * would wait for further writes, which a full disk refuses.
 */
final class SpaceReclaimer {
  private static final int MAX_REWRITTEN_BYTES_PER_OBSOLETE_BYTE = 100;
  private static final long MIN_TRIMMED_BYTES = 256 << 10;

  /** Trimmed rows that a snapshot has kept are compacted again after this many checks. */
  private static final int QUEUE_RETRY_CHECK_COUNT = 30;

  private static final long MIN_RETAINED_EXPORT_BYTES = 16 << 20;

  private final Engine engine;
  private final EnginePartitionStore store;

  /** The changes since the last request, in uncompressed bytes. */
  private final AtomicLong deletedBytes = new AtomicLong();

  private final AtomicLong overwrittenBytes = new AtomicLong();
  private long minFileBytes = Long.MAX_VALUE;
  private boolean compacted;

  /** Counts the calls of {@link #reclaimSpace} that found the space low. */
  private final AtomicLong lowSpaceCount = new AtomicLong();

  private volatile long spareBytes = Long.MAX_VALUE;

  /** Confines the next two fields to one task at a time. */
  private final AtomicBoolean checkingQueue = new AtomicBoolean();

  private long requestedQueueBytes;
  private int queueCheckCount;

  SpaceReclaimer(Engine engine, EnginePartitionStore store) {
    this.engine = engine;
    this.store = store;
  }

  /** Thread-safe. */
  void addObsoleteBytes(long deletedByteCount, long overwrittenByteCount) {
    deletedBytes.addAndGet(deletedByteCount);
    overwrittenBytes.addAndGet(overwrittenByteCount);
  }

  /**
   * See {@link NodeStore#reclaimSpace}. One thread calls this.
   *
   * @param partitionCount the number of partitions that share the disk
   */
  void reclaimSpace(long nodeSpareBytes, long minFreeBytes, int partitionCount) {
    spareBytes = nodeSpareBytes;
    long shareBytes = Math.floorDiv(nodeSpareBytes, partitionCount);
    boolean spaceLow = nodeSpareBytes < minFreeBytes;
    lowSpaceCount.addAndGet(spaceLow ? 1 : 0);
    long fileBytes = engine.getFileBytes();
    minFileBytes = Math.min(minFileBytes, fileBytes);
    // Most overwrites of a busy key reach no file.
    long obsoleteBytes =
        deletedBytes.get() + Math.min(overwrittenBytes.get(), fileBytes - minFileBytes);
    long maxObsoleteBytes =
        Math.max(shareBytes / 2, fileBytes / MAX_REWRITTEN_BYTES_PER_OBSOLETE_BYTE);
    // The changes before the start are not counted.
    if ((spaceLow && obsoleteBytes > maxObsoleteBytes) || (shareBytes < 0 && !compacted)) {
      compacted = true;
      deletedBytes.set(0);
      overwrittenBytes.set(0);
      minFileBytes = fileBytes;
      store.flush(() -> engine.requestCompaction(store.estimateLiveBytes()));
    }
    long maxTrimmedBytes = Math.max(MIN_TRIMMED_BYTES, shareBytes / 4);
    if (fileBytes > maxTrimmedBytes && !checkingQueue.getAndSet(true)) {
      engine.runInBackground(
          () -> {
            try {
              reclaimTrimmedRows(maxTrimmedBytes);
            } finally {
              checkingQueue.set(false);
            }
          });
    }
  }

  /**
   * Returns a check for each chunk of {@code files}. While space is low, it ends an export that
   * keeps more bytes of compacted files than remain spare. The receiver can start another.
   */
  Runnable createExportCheck(DatabaseExporter files) {
    var checkedCount = new AtomicLong(lowSpaceCount.get());
    return () -> {
      long count = lowSpaceCount.get();
      if (checkedCount.getAndSet(count) != count) {
        long retainedBytes = files.measureRetainedBytes();
        if (retainedBytes > Math.max(MIN_RETAINED_EXPORT_BYTES, spareBytes)) {
          String message =
              "the copy of partition=%d was ended, because it keeps %d MiB of replaced files on a disk that is nearly full"
                  .formatted(store.partition, retainedBytes >> 20);
          throw new UncheckedIOException(message, new IOException(message));
        }
      }
    };
  }

  private void reclaimTrimmedRows(long maxTrimmedBytes) {
    Section section = Table.QUEUE.getSection();
    QueueRange queue = store.getQueueRange();
    byte[] endKey = Arrays.equals(queue.start(), queue.end()) ? section.getEndKey() : queue.start();
    long trimmedBytes = engine.estimateStateBytes(section.getStartKey(), endKey);
    requestedQueueBytes = Math.min(requestedQueueBytes, trimmedBytes);
    if (trimmedBytes - requestedQueueBytes > maxTrimmedBytes
        || (trimmedBytes > maxTrimmedBytes && ++queueCheckCount >= QUEUE_RETRY_CHECK_COUNT)) {
      requestedQueueBytes = trimmedBytes;
      queueCheckCount = 0;
      store.flush(() -> engine.requestStateCompaction(section.getStartKey(), endKey));
    }
  }
}
