package io.headwater.replication.lostwrites;

import io.headwater.keyspace.KeyValueService;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Groups;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Row;
import io.headwater.replication.state.Incident;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The whole groups of lost writes that one {@link SinkMessage.Restore} carries. */
final class RestorePage {
  /** A page ends with the group that reaches one of these sizes. */
  private static final int MAX_ROW_COUNT = 256;

  private static final long MAX_PAGE_BYTES = 1 << 20;

  final List<List<Row>> groups = new ArrayList<>();

  /** The uncertain keys, and those of the groups that no single write can repeat. */
  long refusedCount;

  /** The part of {@link #refusedCount} in groups with a write before {@code minEpoch}. */
  long preUpgradeRefusedCount;

  /** Null if no row was left to read. */
  @Nullable Row lastRow;

  private final PartitionView view;
  private final boolean incomplete;
  private final long minEpoch;
  private boolean groupPrecedesUpgrade;
  private final List<Row> openGroup = new ArrayList<>();
  private long groupRowCount;
  private long groupBytes;
  private long pageRowCount;
  private long pageBytes;

  /** Reads the first page of {@code source}, and refuses the writes before {@code minEpoch}. */
  RestorePage(PartitionView view, Groups source, long minEpoch) {
    this.minEpoch = minEpoch;
    this.view = view;
    incomplete = source.grouping() == Incident.Grouping.INCOMPLETE_SLOTS;
    source.scanRows(view, this::addRow);
    closeGroup();
  }

  /** Returns the size of the keys and records of {@link #groups}. */
  long countBytes() {
    return groups.stream()
        .flatMap(List::stream)
        .mapToLong(row -> row.content().getByteCount())
        .sum();
  }

  private boolean addRow(Row row) {
    if (lastRow != null && !isSameGroup(lastRow, row)) {
      closeGroup();
      if (pageRowCount >= MAX_ROW_COUNT || pageBytes >= MAX_PAGE_BYTES) {
        return false;
      }
    }
    lastRow = row;
    if (row.content().uncertain()) {
      refusedCount++;
      pageRowCount++;
      return true;
    }
    groupRowCount++;
    groupPrecedesUpgrade |= row.precedesEpoch(minEpoch);
    groupBytes += row.content().getByteCount();
    if (groupRowCount <= KeyValueService.MAX_OPERATION_KEYS
        && groupBytes <= KeyValueService.MAX_OPERATION_BYTES
        && !LostCollections.exceedsRecordSize(row.content())
        && !(incomplete && row.content().marked())) {
      openGroup.add(row);
    }
    return true;
  }

  private static boolean isSameGroup(Row first, Row second) {
    return Arrays.equals(first.groupPrefix(), second.groupPrefix());
  }

  private void closeGroup() {
    if (groupPrecedesUpgrade || openGroup.size() < groupRowCount) {
      refusedCount += groupRowCount;
      preUpgradeRefusedCount += groupPrecedesUpgrade ? groupRowCount : 0;
    } else if (groupRowCount > 0) {
      openGroup.sort(Comparator.comparing(row -> row.content().version()));
      groups.add(
          openGroup.stream()
              .map(row -> row.withRecord(LostCollections.readRecord(view, row.content())))
              .toList());
    }
    pageRowCount += groupRowCount;
    pageBytes += groupBytes;
    openGroup.clear();
    groupRowCount = 0;
    groupBytes = 0;
    groupPrecedesUpgrade = false;
  }
}
