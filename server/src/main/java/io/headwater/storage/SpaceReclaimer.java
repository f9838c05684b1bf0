package io.headwater.storage;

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

  private final Engine engine;
  private final EnginePartitionStore store;

  /** The changes since the last request, in uncompressed bytes. */
  private final AtomicLong deletedBytes = new AtomicLong();

  private final AtomicLong overwrittenBytes = new AtomicLong();
  private long minFileBytes = Long.MAX_VALUE;
  private boolean compacted;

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
   * @param shareBytes this partition's share of the spare space; negative if the disk is full
   * @param spaceLow whether the spare space is less than the reserve
   */
  void reclaimSpace(long shareBytes, boolean spaceLow) {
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
