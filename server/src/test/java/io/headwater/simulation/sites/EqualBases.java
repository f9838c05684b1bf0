package io.headwater.simulation.sites;

import io.headwater.delta.Deltas;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.RecordHash;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.MetadataRow;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.StoredRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * At equal applied indexes, the replicas of a partition have the same base record for each key, and
 * each patch that one of them stores leads to the record of its metadata.
 */
final class EqualBases {
  private record RecordId(Key key, int checksum) {}

  /** All keys are compared at so many indexes that a batch reads this many rows on average. */
  private static final int ROWS_PER_BATCH = 8;

  private final RunLog log;
  private final Map<RecordId, byte[]> records = new HashMap<>();

  EqualBases(RunLog log) {
    this.log = log;
  }

  /** Returns the result of {@code write}, whose record a follower does not compute. */
  KeyState resolveWrite(KeyWrite write) {
    KeyMetadata next = write.next();
    if (next == null || next.isTombstone()) {
      return next == null ? null : new KeyState(next, null);
    }
    Key key = write.key();
    byte[] record = write.base();
    if (write.increment() != null) {
      var previousId = new RecordId(key, write.previous().hash().getChecksum());
      record = Deltas.applyDelta(records.get(previousId), write.increment());
    } else if (!write.patch().isEmpty()) {
      byte[] base =
          record != null ? record : records.get(new RecordId(key, write.patch().baseId()));
      record = Deltas.applyDelta(base, write.patch().bytes());
    }
    if (!RecordHash.computeHash(key, next.version(), record).equals(next.hash())) {
      log.reportViolation(
          EqualBases.class,
          "the write of key=%s at version=%s does not match its hash"
              .formatted(key, next.version()));
    }
    records.putIfAbsent(new RecordId(key, next.hash().getChecksum()), record);
    return new KeyState(next, record);
  }

  /** Call this after {@code store} has committed the batch that ends at {@code index}. */
  void checkBatch(
      PartitionLog partitionLog, List<KeyHistory> keys, PartitionStore store, long index) {
    if (index == 0
        || index % Math.ceilDiv(keys.size(), ROWS_PER_BATCH) != 0
        || store.getDamage() != null) {
      return;
    }
    int hash = 0;
    // Other checkers decorate the result of openSnapshot, which hides its rows.
    try (PartitionSnapshot snapshot = store.openCountedSnapshot().snapshot()) {
      for (KeyHistory key : keys) {
        MetadataRow row = StoredRows.readRow(snapshot, key.key);
        hash = 31 * hash + (row == null ? 0 : row.baseId());
      }
    } catch (DamagedDataException _) {
      return; // A fault has damaged a row.
    }
    if (partitionLog.baseHashesByIndex.getOrDefault(index, hash) != hash) {
      log.reportViolation(
          EqualBases.class,
          "a replica of %s has other bases at index=%d than an earlier one"
              .formatted(partitionLog, index));
    }
    partitionLog.baseHashesByIndex.put(index, hash);
  }
}
