package io.headwater.replication.lostwrites;

import io.headwater.partition.repair.Quarantine;
import io.headwater.record.Key;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Groups;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Row;
import io.headwater.replication.state.CommandCounts;
import io.headwater.replication.state.Incidents;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.replication.state.WriteSelection;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One {@code lost-writes discard} in one partition. It deletes the selected groups in one log
 * entry, so that a crash leaves no part of a group. If it selects only a part of the list, it first
 * releases their quarantined keys page by page.
 */
public final class LostWriteDiscard {
  private static final int MAX_PAGE_ROW_COUNT = 1024;
  private static final long MAX_PAGE_KEY_BYTES = 256 << 10;

  /** The quarantined keys of some rows, and the last of those rows; null if there was none. */
  private static final class ReleasePage {
    private final List<Key> keys = new ArrayList<>();
    private byte @Nullable [] lastRowKey;
    private int rowCount;
    private long keyBytes;

    private boolean addRow(Row row) {
      lastRowKey = row.rowKey();
      if (row.content().quarantined()) {
        keys.add(row.content().key());
        keyBytes += row.content().key().getBytes().length;
      }
      return ++rowCount < MAX_PAGE_ROW_COUNT && keyBytes < MAX_PAGE_KEY_BYTES;
    }
  }

  /** The size of some {@link Groups}, and those of them that are in {@link SentGroups}. */
  private static final class RowCounter {
    private final Groups groups;
    private final List<byte[]> sentRowKeys = new ArrayList<>();
    private long rowCount;
    private long sentRowCount;
    private byte[] groupPrefix = {};
    private long groupRowCount;
    private boolean groupSent;

    RowCounter(PartitionView view, Groups groups) {
      this.groups = groups;
      boolean anySent = SentGroups.hasRows(view);
      groups.scanRows(
          view,
          row -> {
            if (!Arrays.equals(row.groupPrefix(), groupPrefix)) {
              closeGroup();
              groupPrefix = row.groupPrefix();
            }
            rowCount++;
            groupRowCount += row.content().uncertain() ? 0 : 1;
            byte[] sentRowKey = anySent ? SentGroups.findRowKey(view, row) : null;
            if (sentRowKey != null) {
              groupSent = true;
              sentRowKeys.add(sentRowKey);
            }
            return true;
          });
      closeGroup();
    }

    private void closeGroup() {
      sentRowCount += groupSent ? groupRowCount : 0;
      groupRowCount = 0;
      groupSent = false;
    }
  }

  private final LeaderContext context;
  private final Incidents incidents;
  private final long commandId;
  private final WriteSelection selection;
  private final CompletableFuture<DiscardResult> result;

  /** Rows are only added during a discard, so an equal count means that there is no new one. */
  private long initialRowCount;

  public LostWriteDiscard(
      LeaderContext context,
      long commandId,
      WriteSelection selection,
      CompletableFuture<DiscardResult> result) {
    this.context = context;
    this.incidents = context.state().incidents;
    this.commandId = commandId;
    this.selection = selection;
    this.result = result;
  }

  public void startDiscard() {
    initialRowCount = incidents.countAllWrites();
    List<Groups> selected =
        incidents.findIncidents(selection.epoch()).stream().map(Groups::selectAll).toList();
    context
        .getEntryBuilder()
        .commitEntry(
            () ->
                UnresolvedWriteTable.readGroups(
                    context,
                    selected,
                    selection,
                    (_, groups) -> groups,
                    groups -> releaseKeys(groups, new ArrayDeque<>(groups))));
  }

  private void releaseKeys(List<Groups> selected, Deque<Groups> remaining) {
    Groups groups = remaining.poll();
    if (groups == null
        || isWholeListSelected()
        || context.getPendingState().getState().getQuarantinedKeyCount() == 0) {
      context
          .getScheduler()
          .readInBackground(
              0,
              view -> selected.stream().map(counted -> new RowCounter(view, counted)).toList(),
              this::deleteGroups);
      return;
    }
    context
        .getScheduler()
        .readInBackground(
            0,
            view -> {
              var page = new ReleasePage();
              groups.scanRows(view, page::addRow);
              return page;
            },
            page -> {
              if (!checkListUnchanged()) {
                return;
              }
              page.keys.forEach(key -> Quarantine.releaseKey(context.leader(), key));
              if (page.lastRowKey != null) {
                remaining.addFirst(groups.withRange(groups.range().skipThrough(page.lastRowKey)));
              }
              context.getEntryBuilder().commitEntry(() -> releaseKeys(selected, remaining));
            });
  }

  private boolean isWholeListSelected() {
    return selection.epoch() == WriteSelection.NO_EPOCH && selection.keys().isEmpty();
  }

  /** Fails the discard if a repair has listed a key that the operator cannot have seen. */
  private boolean checkListUnchanged() {
    boolean unchanged = incidents.countAllWrites() == initialRowCount && context.isSettled();
    if (!unchanged) {
      result.completeExceptionally(
          new RequestRefusedException(
              "a repair is listing further lost writes; review the list again"));
    }
    return unchanged;
  }

  private void deleteGroups(List<RowCounter> selected) {
    if (!checkListUnchanged()) {
      return;
    }
    if (isWholeListSelected()) {
      Quarantine.releaseAllKeys(context.leader());
    }
    for (RowCounter counter : selected) {
      Groups groups = counter.groups;
      groups.range().deleteRows(context.leader(), Table.UNRESOLVED_WRITES);
      counter.sentRowKeys.forEach(
          rowKey -> context.getEntryBuilder().changeRow(Table.SENT_GROUPS, rowKey, null));
      incidents.subtractWrites(
          commandId, groups.kind(), groups.epoch(), counter.rowCount, counter.sentRowCount);
    }
    CommandCounts counts = incidents.getCommandCounts(commandId);
    context.commitState(
        () ->
            result.complete(
                new DiscardResult(
                    counts.lostWriteCount(),
                    counts.conflictCount(),
                    counts.unknownOutcomeCount())));
  }
}
