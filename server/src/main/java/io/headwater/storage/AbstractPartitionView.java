package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.runtime.RequestBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The reads that a partition and its snapshots have in common. */
abstract class AbstractPartitionView implements PartitionView {
  /** A poll that finds no expiry within this time makes the polls until then free. */
  private static final long EXPIRY_LOOKAHEAD_MILLIS = 10_000;

  final EngineView view;

  AbstractPartitionView(EngineView view) {
    this.view = view;
  }

  abstract QueueRange getQueueRange();

  /** Returns {@link IndexHead#findFirstRow} of the index in {@code section}. */
  abstract @Nullable Row findFirstRow(Section section, byte[] endKey, byte[] searchEndKey);

  @Override
  public List<@Nullable KeyState> getStates(List<Key> keys) {
    return this.<KeyState>readKeys(keys, _ -> null, this::getState);
  }

  @Override
  public List<@Nullable KeyMetadata> getAllMetadata(List<Key> keys) {
    return this.<KeyMetadata>readKeys(keys, _ -> null, this::getMetadata);
  }

  /**
   * Calls {@code reader}, possibly in parallel, for the keys that {@code cache} lacks. The result
   * ends with the first large record that it reads.
   */
  final <T> List<@Nullable T> readKeys(
      List<Key> keys, Function<Key, @Nullable T> cache, Function<Key, @Nullable T> reader) {
    List<@Nullable T> results = new ArrayList<>(keys.size());
    var firstLargeIndex = new AtomicInteger(keys.size());
    IntList missedIndexes = new IntArrayList();
    for (Key key : keys) {
      T result = cache.apply(key);
      if (result == null) {
        missedIndexes.add(results.size());
      }
      results.add(result);
    }
    if (!missedIndexes.isEmpty()) {
      view.runReads(
          missedIndexes.size(),
          miss -> {
            int index = missedIndexes.getInt(miss);
            if (!RequestBudget.tryRunSmallRead(
                () -> results.set(index, reader.apply(keys.get(index))))) {
              firstLargeIndex.accumulateAndGet(index, Math::min);
            }
          });
    }
    int index = firstLargeIndex.get();
    if (index == keys.size()) {
      return results;
    }
    results.set(index, reader.apply(keys.get(index)));
    return results.subList(0, index + 1);
  }

  @Override
  public void scanMetadata(HashRange range, BiPredicate<Key, KeyMetadata> visitor) {
    scanRows(
        Family.METADATA,
        RowKeys.getHashStart(range.first()),
        range.last() == HashRange.ALL.last()
            ? RowKeys.getLeafStart(Key.LEAF_COUNT)
            : RowKeys.getHashStart(range.last() + 1),
        (rowKey, value) ->
            visitor.test(RowKeys.decodeKey(rowKey), MetadataRow.decodeMetadata(rowKey, value)));
  }

  @Override
  public void scanTombstones(
      Version firstVersion, @Nullable Key previousKey, BiPredicate<Key, KeyMetadata> visitor) {
    byte[] endKey = Section.TOMBSTONES.getEndKey();
    BiPredicate<byte[], byte[]> rowVisitor =
        (rowKey, value) ->
            visitor.test(
                RowKeys.decodeKey(rowKey, RowKeys.TOMBSTONE_KEY_OFFSET),
                MetadataRow.decodeMetadata(rowKey, value));
    if (firstVersion.equals(Version.ZERO) && previousKey == null) {
      scanIndex(Section.TOMBSTONES, Section.TOMBSTONES.getStartKey(), endKey, endKey, rowVisitor);
    } else {
      byte[] startKey =
          previousKey == null
              ? RowKeys.getTombstoneStart(firstVersion)
              : RowKeys.getSuccessor(RowKeys.encodeTombstoneKey(firstVersion, previousKey));
      scanRows(Family.STATE, startKey, endKey, rowVisitor);
    }
  }

  @Override
  public List<Key> findExpiredKeys(long timeMillis, int limit) {
    List<Key> keys = new ArrayList<>();
    if (limit > 0) {
      scanExpiredKeys(
          new ExpiryPosition(Long.MIN_VALUE, null),
          timeMillis,
          (key, _) -> keys.add(key) && keys.size() < limit);
    }
    return keys;
  }

  /** See {@link PartitionStore#scanExpiredKeys}. */
  public void scanExpiredKeys(
      ExpiryPosition start, long timeMillis, BiPredicate<Key, Long> visitor) {
    scanIndex(
        Section.EXPIRY,
        start.encodeStartKey(),
        encodeExpiryBound(timeMillis, 1),
        encodeExpiryBound(timeMillis, EXPIRY_LOOKAHEAD_MILLIS),
        (rowKey, value) -> {
          RowChecksums.verifyChecksum(rowKey, value);
          return visitor.test(
              RowKeys.decodeKey(rowKey, RowKeys.EXPIRY_KEY_OFFSET),
              RowKeys.decodeExpiryMillis(rowKey));
        });
  }

  @Override
  public byte @Nullable [] findRow(Table table, byte[] key) {
    byte[] rowKey = table.getSection().encodeRowKey(key);
    byte[] row = view.getValue(Family.STATE, rowKey);
    return row == null ? null : decodeTableRow(rowKey, row);
  }

  @Override
  public void scanTable(Table table, byte[] firstKey, BiPredicate<byte[], byte[]> visitor) {
    Section section = table.getSection();
    byte[] startKey = section.encodeRowKey(firstKey);
    byte[] endKey = section.getEndKey();
    if (table == Table.QUEUE) {
      QueueRange range = getQueueRange();
      startKey = Arrays.compareUnsigned(startKey, range.start()) < 0 ? range.start() : startKey;
      endKey = range.end();
    }
    scanRows(
        Family.STATE,
        startKey,
        endKey,
        (rowKey, value) ->
            visitor.test(
                Arrays.copyOfRange(rowKey, Section.SUFFIX_OFFSET, rowKey.length),
                decodeTableRow(rowKey, value)));
  }

  private static byte[] decodeTableRow(byte[] rowKey, byte[] row) {
    ByteReader content = RowChecksums.verifyChecksum(rowKey, row);
    return content.readBytes(content.getRemaining());
  }

  private static byte[] encodeExpiryBound(long timeMillis, long offsetMillis) {
    long boundMillis = Math.min(timeMillis, Records.NO_EXPIRY - offsetMillis) + offsetMillis;
    return RowKeys.getExpiryStart(boundMillis);
  }

  private void scanIndex(
      Section section,
      byte[] startKey,
      byte[] endKey,
      byte[] searchEndKey,
      BiPredicate<byte[], byte[]> visitor) {
    Row firstRow = findFirstRow(section, endKey, searchEndKey);
    if (firstRow != null && Arrays.compareUnsigned(firstRow.key(), startKey) < 0) {
      scanRows(Family.STATE, startKey, endKey, visitor);
    } else if (firstRow != null && visitor.test(firstRow.key(), firstRow.value())) {
      scanRows(Family.STATE, RowKeys.getSuccessor(firstRow.key()), endKey, visitor);
    }
  }

  private void scanRows(
      Family family, byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
      return;
    }
    try (EngineView.Cursor cursor = view.openCursor(family, startKey, endKey)) {
      while (cursor.advanceRow()) {
        if (!visitor.test(cursor.getKey(), cursor.getValue())) {
          return;
        }
      }
    }
  }
}
