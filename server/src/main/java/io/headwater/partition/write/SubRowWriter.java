package io.headwater.partition.write;

import io.headwater.collection.PageWrites;
import io.headwater.collection.PagedHeader;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.PendingState;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.storage.KeyReads;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds the sub-rows of one write to the leader's entry, after its keys. Every write at a source
 * passes through it, so that a replaced collection releases its pages.
 */
public final class SubRowWriter {
  private final PartitionLeader leader;
  private final boolean deletesGarbage;
  private @Nullable PageWrites pageWrites;
  private @Nullable Map<Key, byte @Nullable []> subRows;
  private int createdRowCount;

  public SubRowWriter(PartitionLeader leader) {
    this(leader, false);
  }

  /** With {@code deletesGarbage}, it also writes the sub-rows of collections without a header. */
  SubRowWriter(PartitionLeader leader, boolean deletesGarbage) {
    this.leader = leader;
    this.deletesGarbage = deletesGarbage;
  }

  /**
   * Call this before {@code key}, which is no sub-row, gets {@code record} or, if null, is deleted.
   */
  public void observeChange(Key key, byte @Nullable [] record) {
    PendingState pending = leader.getPendingState();
    KeyState previous =
        PagedHeader.hasHeaderSize(pending.getRecordBytes(key)) ? pending.getKeyState(key) : null;
    if (previous != null || (record != null && PagedHeader.hasHeaderSize(record.length))) {
      getPageWrites().addChange(key, previous == null ? null : previous.record(), record);
    }
  }

  void addSubRow(Key key, byte @Nullable [] record) {
    if (subRows == null) {
      subRows = new LinkedHashMap<>();
    }
    subRows.put(key, record);
  }

  /** {@code deltas} has the delta of each added sub-row, unless it is null. */
  public void writeSubRows(@Nullable Map<Key, byte @Nullable []> deltas) {
    if (pageWrites == null && subRows == null) {
      return;
    }
    PendingState pending = leader.getPendingState();
    Map<Key, byte @Nullable []> writes =
        getPageWrites().selectWrites(subRows == null ? Map.of() : subRows);
    if (deletesGarbage && subRows != null) {
      writes.putAll(subRows);
    }
    if (writes.containsValue(null)) {
      pending.prefetchKeys(new KeyReads(List.of(), List.copyOf(writes.keySet())));
    }
    writes.forEach(
        (key, record) -> {
          boolean stored = pending.getRecordBytes(key) > 0;
          if (record != null || stored) {
            createdRowCount += stored ? 0 : 1;
            byte[] delta = deltas != null ? deltas.get(key) : pending.encodeDelta(key, record);
            leader.getEntryBuilder().writeRecord(key, record, delta, /* transactional= */ false);
          }
        });
  }

  /** Returns how many sub-rows {@link #writeSubRows} has created. */
  int getCreatedRowCount() {
    return createdRowCount;
  }

  private PageWrites getPageWrites() {
    pageWrites = Objects.requireNonNullElseGet(pageWrites, PageWrites::new);
    return pageWrites;
  }
}
