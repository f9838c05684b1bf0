package io.headwater.storage.rocks;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.storage.Family;
import io.headwater.storage.Mutation;
import io.headwater.storage.RowKeys;
import io.headwater.storage.Section;
import io.headwater.storage.migration.LegacyRowKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.WriteBatch;

/**
 * The batches of one {@link RocksEngine} that are not known to be durable, outside the Java heap. A
 * database that has failed cannot be resumed, so these restore its memtables in a new one.
 *
 * <p>Each batch also writes the row {@link #FORMAT_KEY}: the format version; a random 8-byte batch
 * identifier, which shows how many of the batches a database has; and a varint with the highest
 * {@code cluster_version} that its rows need. Not thread-safe.
 */
final class RocksRedoLog {
  /** In the STATE family, above all other rows. */
  static final byte[] FORMAT_KEY = Section.FORMAT.getStartKey();

  /** No row of this release needs a higher {@code cluster_version}. */
  private static final int CLUSTER_VERSION = 1;

  /** A batch that has no native memory yet. */
  record PreparedBatch(byte[] formatRow, RocksBatchEncoder encoder, long byteCount) {}

  /** An encoded batch. */
  record Batch(byte[] formatRow, WriteBatch nativeBatch, long byteCount) {}

  /** The size of a memtable's entry without its key and value. */
  private static final int MUTATION_OVERHEAD_BYTES = 32;

  private final List<Batch> batches = new ArrayList<>();
  private final AtomicLong nodeByteCount;

  /** {@code nodeByteCount} is the total size of the node's redo logs, which this one maintains. */
  RocksRedoLog(AtomicLong nodeByteCount) {
    this.nodeByteCount = nodeByteCount;
  }

  /** Returns a batch for {@code database} with the format row. The caller must close it. */
  static WriteBatch encodeBatch(List<Mutation> mutations, RocksDatabase database) {
    return prepareBatch(mutations).encoder.createBatch(database);
  }

  static PreparedBatch prepareBatch(List<Mutation> mutations) {
    byte[] formatRow =
        new ByteWriter(2 + Long.BYTES)
            .writeByte(RowKeys.FORMAT_VERSION)
            .writeLong(ThreadLocalRandom.current().nextLong())
            .writeVarint(CLUSTER_VERSION)
            .getBuffer();
    List<Mutation> allMutations = new ArrayList<>(mutations.size() + 1);
    allMutations.addAll(mutations);
    allMutations.add(new Mutation.Put(Family.STATE, FORMAT_KEY, formatRow));
    var encoder = new RocksBatchEncoder(allMutations);
    return new PreparedBatch(
        formatRow,
        encoder,
        encoder.getByteCount() + (long) MUTATION_OVERHEAD_BYTES * allMutations.size());
  }

  /** Throws {@link MalformedDataException} if the version of {@code database} is unknown. */
  static void checkFormatVersion(RocksDatabase database) {
    byte[] formatRow = database.getValue(Family.STATE, FORMAT_KEY);
    if (formatRow == null) {
      formatRow = database.getValue(Family.STATE, LegacyRowKeys.getFormatKey());
    }
    if (formatRow != null) {
      var reader = new ByteReader(formatRow);
      String storeName = "the store in " + database.getDirectory();
      reader.readFormatVersion(storeName, RowKeys.FORMAT_VERSION);
      reader.skipBytes(Long.BYTES);
      long clusterVersion = reader.readVarint();
      if (clusterVersion > CLUSTER_VERSION) {
        throw new MalformedDataException(
            "%s needs cluster_version=%d; this release supports at most %d"
                .formatted(storeName, clusterVersion, CLUSTER_VERSION));
      }
    }
  }

  /** Like {@link RocksDatabase#tryWrite}, and keeps {@code batch} if it was written. */
  boolean tryWrite(PreparedBatch batch, RocksDatabase database) {
    WriteBatch nativeBatch = batch.encoder.createBatch(database);
    boolean written = false;
    try {
      written = database.tryWrite(nativeBatch);
    } finally {
      if (!written) {
        nativeBatch.close();
      }
    }
    if (written) {
      batches.add(new Batch(batch.formatRow, nativeBatch, batch.byteCount));
      nodeByteCount.addAndGet(batch.byteCount);
    }
    return written;
  }

  int getBatchCount() {
    return batches.size();
  }

  void releaseFirstBatches(int batchCount) {
    List<Batch> released = batches.subList(0, batchCount);
    for (Batch batch : released) {
      batch.nativeBatch.close();
      nodeByteCount.addAndGet(-batch.byteCount);
    }
    released.clear();
  }

  /** Returns the batches that {@code database} lacks, in order. */
  List<Batch> findMissingBatches(RocksDatabase database) {
    byte[] formatRow = database.getValue(Family.STATE, FORMAT_KEY);
    return batches.reversed().stream()
        .takeWhile(batch -> !Arrays.equals(batch.formatRow, formatRow))
        .toList()
        .reversed();
  }
}
