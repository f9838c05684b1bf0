package io.headwater.storage.rocks;

import static io.headwater.binary.ByteWriter.getSizedLength;

import io.headwater.storage.Family;
import io.headwater.storage.Mutation;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Turns mutations into a RocksDB {@link WriteBatch}, row by row. RocksJava would copy a serialized
 * batch three times, each into newly mapped memory (journal/decisions/store-cost.md).
 */
final class RocksBatchEncoder {
  private static final int HEADER_BYTES = 12;

  /** The type and the column family of a row in a batch. */
  private static final int TAG_BYTES = 2;

  private final List<Mutation> mutations;
  private final int byteCount;

  /** Compresses the values, which takes most of the time and needs no database. */
  RocksBatchEncoder(List<Mutation> plainMutations) {
    mutations = plainMutations.stream().map(RocksBatchEncoder::encodeValue).toList();
    byteCount = HEADER_BYTES + mutations.stream().mapToInt(RocksBatchEncoder::countBytes).sum();
  }

  int getByteCount() {
    return byteCount;
  }

  /**
   * Returns a batch that the caller must close. It holds only the identifiers of the families of
   * {@code database}, so any other database accepts it too.
   */
  WriteBatch createBatch(RocksDatabase database) {
    var batch = new WriteBatch(byteCount);
    try {
      return database.callDatabase(() -> addMutations(database, batch));
    } catch (RuntimeException exception) {
      batch.close();
      throw exception;
    }
  }

  private WriteBatch addMutations(RocksDatabase database, WriteBatch batch)
      throws RocksDBException {
    for (Mutation mutation : mutations) {
      ColumnFamilyHandle family = database.getHandle(mutation.family());
      switch (mutation) {
        case Mutation.Put put -> batch.put(family, put.key(), put.value());
        case Mutation.Delete delete -> batch.delete(family, delete.key());
        case Mutation.DeleteRange range ->
            batch.deleteRange(family, range.startKey(), range.endKey());
      }
    }
    return batch;
  }

  private static int countBytes(Mutation mutation) {
    return TAG_BYTES
        + switch (mutation) {
          case Mutation.Put put -> getSizedLength(put.key()) + getSizedLength(put.value());
          case Mutation.Delete delete -> getSizedLength(delete.key());
          case Mutation.DeleteRange range ->
              getSizedLength(range.startKey()) + getSizedLength(range.endKey());
        };
  }

  private static Mutation encodeValue(Mutation mutation) {
    return mutation instanceof Mutation.Put put
            && put.family() == Family.RECORDS
            && !put.compressed()
        ? new Mutation.Put(
            put.family(), put.key(), ValueCompressor.encodeValue(put.family(), put.value()))
        : mutation;
  }
}
