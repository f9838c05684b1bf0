package io.headwater.storage;

import io.headwater.hashtree.TreeSummary;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of one partition on one node. After a crash it is as of some committed batch at or
 * after the last flush. Methods declared here run on the partition's thread, unless they say
 * otherwise.
 */
public interface PartitionStore extends PartitionView {

  /**
   * Returns the header of the last committed batch, or null if the partition is empty or invalid.
   */
  byte @Nullable [] getHeader();

  StoreBatch beginBatch();

  /**
   * Returns the record of {@code key} if it is in memory, an empty array if the key is known to
   * have none, and otherwise null. Thread-safe; never blocks.
   */
  byte @Nullable [] findCachedRecord(Key key);

  /** Like {@link #findCachedRecord}, for the metadata of a key that has a record. */
  @Nullable KeyMetadata findCachedMetadata(Key key);

  /** Returns the state of {@code key} if its record is in memory. Thread-safe. */
  @Nullable KeyState findCachedState(Key key);

  /**
   * Like {@link #getState}, but never waits for the disk.
   *
   * @throws MemoryView.UncachedRowException if it would
   */
  @Nullable KeyState getStateFromMemory(Key key);

  /** Like {@link #getStateFromMemory}, for {@link #getMetadata}. */
  @Nullable KeyMetadata getMetadataFromMemory(Key key);

  /**
   * Returns the patch of {@code key}, which must have a record. Unless it is cached, this reads the
   * record, because other replicas will store the result without a check.
   */
  BasePatch getBasePatch(Key key);

  /**
   * Returns true if {@code key} has changed since the last checkpoint began, and rarely otherwise.
   */
  boolean mayHaveBufferedChange(Key key);

  /**
   * Tries to bring the keys of {@code reads} into the cache: at once if that needs no disk, and
   * otherwise on other threads. The result never fails. Thread-safe; does not wait for the disk.
   */
  CompletableFuture<Void> prefetchKeys(KeyReads reads);

  /** Returns the totals of {@code range} from memory. */
  TreeSummary summarizeLeaves(LeafRange range);

  /** Returns the number of records. Thread-safe. */
  long getKeyCount();

  /** Returns the approximate space that tombstones take. Thread-safe. */
  long getTombstoneBytes();

  /**
   * Returns the bytes of the files per uncompressed byte of the records, or 1 without files.
   * Obsolete rows and the tables raise it. Does not block.
   */
  double estimateCompressionRatio();

  /** Visits the keys after {@code start} that expire by {@code timeMillis}, with their times. */
  void scanExpiredKeys(ExpiryPosition start, long timeMillis, BiPredicate<Key, Long> visitor);

  /** Returns the approximate size of the metadata row and the index row of a tombstone. */
  static long estimateTombstoneBytes(Key key) {
    return 64 + 2L * key.getBytes().length;
  }

  /** Returns the damage that a checkpoint or the {@link Engine} has found, or null. Thread-safe. */
  @Nullable String getDamage();

  /** Thread-safe. */
  PartitionSnapshot openSnapshot();

  /** A {@code snapshot}, which the caller must close, and its number of records. */
  record CountedSnapshot(PartitionSnapshot snapshot, long keyCount) {}

  /** Thread-safe, but waits for a running commit. */
  CountedSnapshot openCountedSnapshot();

  /** Runs {@code callback}, on any thread, once all batches committed so far are durable. */
  void flush(Runnable callback);

  /** Starts a copy that has at least the batches committed so far. Completes on any thread. */
  CompletableFuture<Export> openExport();

  /**
   * Deletes everything. {@link #getHeader} is null, also after a crash, until the next batch or
   * import ends.
   */
  void clear();

  /**
   * Replaces all files, atomically and durably, with new ones that hold only the current header.
   * This repairs a store that has no other contents.
   */
  void replaceWithHeader();

  /**
   * Goes back to the durable state or, if there is none, to the files that damage or {@link
   * #beginImport} has set aside. {@link #getHeader} is null if those are still unreadable; then no
   * batch may be committed before an import. Waiting flushes complete without their batches. Does
   * nothing once an update in place has changed the contents.
   */
  void reopenFiles();

  /**
   * Like {@link #clear}, but keeps what an interrupted import received, and sets the former files
   * aside until {@link #finishImport}. Returns the token for {@link Exporter#resumeFrom}.
   */
  byte[] beginImport();

  /**
   * Like {@link #beginImport}, for contents that are outdated but intact. The exporter may then
   * send only differences, which {@link #importChunk} applies on the calling thread.
   */
  byte[] beginUpdate();

  /**
   * Stores the next chunk of an {@link Exporter} in the background. After a failure, the import
   * must begin again.
   */
  CompletableFuture<Void> importChunk(byte[] chunk);

  /**
   * Makes the import current and durable, once all its chunks are stored.
   *
   * @throws DamagedDataException if it is incomplete or damaged
   * @throws java.io.UncheckedIOException if the disk fails
   */
  void finishImport();

  /** Thread-safe. */
  RestoreArea getRestoreArea();

  /**
   * Calls {@link RestoreArea#openImporter} for a copy that must be one of this partition.
   * Thread-safe; may block.
   */
  Importer openRestoreImporter(long copyId);

  /**
   * Replaces everything with the records and tombstones of a copy in the {@link RestoreArea}, and
   * {@code header}. The change is atomic and durable, and the copy remains.
   *
   * @throws DamagedDataException if the copy is missing or damaged
   */
  void installRestoredCopy(long copyId, byte[] header);
}
