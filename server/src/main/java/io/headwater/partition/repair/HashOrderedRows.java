package io.headwater.partition.repair;

import io.headwater.binary.ByteWriter;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Accesses a table that has at most one row per key, in the order of the keys, so that a slot group
 * is one range. A row key is a zero byte, the key's big-endian hash and the encoded key.
 */
final class HashOrderedRows {
  private static final int KEY_OFFSET = 1 + Long.BYTES;

  private HashOrderedRows() {}

  static byte[] encodeRowKey(Key key) {
    return key.writeEncoding(startRowKey(key.getHash(), key.getEncodedLength())).getBuffer();
  }

  static HashRange getGroupHashes(int group) {
    return HashRange.convertLeaves(LeafRange.getSlotGroupLeaves(group));
  }

  /** Visits the keys and values of {@code range} after {@code previousKey}, if that is not null. */
  static void scanRows(
      PartitionView view,
      Table table,
      HashRange range,
      @Nullable Key previousKey,
      BiPredicate<Key, byte[]> visitor) {
    view.scanTable(
        table,
        previousKey == null ? encodeFirstRowKey(range.first()) : encodeSuccessor(previousKey),
        (rowKey, value) -> {
          Key key = Key.decodeKey(rowKey, KEY_OFFSET, rowKey.length);
          return range.containsHash(key.getHash()) && visitor.test(key, value);
        });
  }

  static void deleteGroups(PartitionLeader leader, Table table, long groups) {
    for (int group : SlotGroups.listGroups(groups)) {
      HashRange hashes = getGroupHashes(group);
      leader
          .getEntryBuilder()
          .deleteRows(
              table,
              encodeFirstRowKey(hashes.first()),
              hashes.last() == HashRange.ALL.last()
                  ? new byte[] {1}
                  : encodeFirstRowKey(hashes.last() + 1));
    }
  }

  /** Deletes the rows from {@code firstKey} to {@code lastKey}, both inclusive. */
  static void deleteKeys(PartitionLeader leader, Table table, Key firstKey, Key lastKey) {
    leader.getEntryBuilder().deleteRows(table, encodeRowKey(firstKey), encodeSuccessor(lastKey));
  }

  private static byte[] encodeSuccessor(Key key) {
    return Arrays.copyOf(encodeRowKey(key), KEY_OFFSET + key.getEncodedLength() + 1);
  }

  private static byte[] encodeFirstRowKey(long hash) {
    return startRowKey(hash, 0).getBuffer();
  }

  private static ByteWriter startRowKey(long hash, int keyLength) {
    return new ByteWriter(KEY_OFFSET + keyLength).writeByte(0).writeLong(hash);
  }
}
