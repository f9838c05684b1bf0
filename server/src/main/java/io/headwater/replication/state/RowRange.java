package io.headwater.replication.state;

import io.headwater.partition.leader.PartitionLeader;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The rows of a table from {@code firstKey}, inclusive, to {@code endKey}, exclusive. */
public record RowRange(byte[] firstKey, byte[] endKey) {
  /** Returns the rows whose key starts with {@code prefix}, which has some byte below 0xFF. */
  public static RowRange matchPrefix(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] endKey = Arrays.copyOf(prefix, length);
    endKey[length - 1]++;
    return new RowRange(prefix, endKey);
  }

  /** Returns the part of this range above {@code rowKey}. */
  public RowRange skipThrough(byte[] rowKey) {
    return skipTo(Arrays.copyOf(rowKey, rowKey.length + 1));
  }

  /** Returns the part of this range from {@code rowKey} on. */
  public RowRange skipTo(byte[] rowKey) {
    return Arrays.compareUnsigned(rowKey, firstKey) > 0 ? new RowRange(rowKey, endKey) : this;
  }

  /** See {@link PartitionView#scanTable}. */
  public void scanRows(PartitionView view, Table table, BiPredicate<byte[], byte[]> visitor) {
    view.scanTable(
        table,
        firstKey,
        (key, value) -> Arrays.compareUnsigned(key, endKey) < 0 && visitor.test(key, value));
  }

  /** Returns the value of the first row, or null if the range is empty. */
  public byte @Nullable [] findFirstValue(PartitionView view, Table table) {
    List<byte[]> values = new ArrayList<>(1);
    scanRows(view, table, (_, value) -> !values.add(value));
    return values.isEmpty() ? null : values.getFirst();
  }

  public void deleteRows(PartitionLeader leader, Table table) {
    leader.getEntryBuilder().deleteRows(table, firstKey, endKey);
  }
}
