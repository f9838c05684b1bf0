package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.changelog.ChangeQueue;
import io.headwater.partition.log.Change;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import io.headwater.record.Version;
import io.headwater.replication.state.ExportProgress;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RowRange;
import io.headwater.storage.Table;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds, in a former source's queue, which of its lost transactions share keys. The result maps the
 * sequence of each key's last transaction to a group identifier, the sequence of the group's first
 * change. It is the only row of {@link Table#LOST_TRANSACTIONS}: a version byte and pairs of
 * varints.
 */
final class LostTransactions {
  private static final int FORMAT_VERSION = 1;
  private static final byte[] ROW_KEY = {0};

  /** The queue is read in one task, and the result is part of one log entry. */
  private static final long MAX_QUEUE_BYTES = 16 << 20;

  private static final int MAX_KEY_COUNT = 1 << 16;
  private static final long PAGE_BYTES = 256 << 10;

  private final Map<Key, Long> lastSequences = new LinkedHashMap<>();

  /** A union-find forest over sequences. A root has no entry. */
  private final Long2LongMap parents = new Long2LongOpenHashMap();

  private LostTransactions() {}

  /**
   * Stores the groups of the transactions that {@code progress} has lost, and returns them. Returns
   * null if the queue lacks some of those changes or has too many.
   */
  static @Nullable Long2LongMap computeGroups(LeaderContext context, ExportProgress progress) {
    var transactions = new LostTransactions();
    PartitionState applied = context.getAppliedState();
    Version position =
        progress
            .listGroups()
            .map(ExportProgress.DivergedGroup::fork)
            .reduce(Version::min)
            .orElseThrow();
    if (applied.queueStart().position().isAfter(position)) {
      return null;
    }
    while (applied.position().isAfter(position)) {
      List<ChangeQueue.Row> rows = context.getReplica().getQueue().readRows(position, PAGE_BYTES);
      if (rows.isEmpty()
          || rows.getFirst().start().position().sequence() != position.sequence()
          || applied.queueEndOffset() - rows.getFirst().start().byteOffset() > MAX_QUEUE_BYTES) {
        return null;
      }
      rows.forEach(row -> transactions.linkChanges(row.changes()));
      if (transactions.lastSequences.size() > MAX_KEY_COUNT) {
        return null;
      }
      position = rows.getLast().getEndPosition();
    }
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
    for (long sequence : transactions.lastSequences.values()) {
      writer.writeVarint(sequence).writeVarint(transactions.findRoot(sequence));
    }
    byte[] value = writer.toByteArray();
    context.getEntryBuilder().changeRow(Table.LOST_TRANSACTIONS, ROW_KEY, value);
    return decodeGroups(value);
  }

  /** Returns the applied result of {@link #computeGroups}, or an empty map. */
  static Long2LongMap loadGroups(LeaderContext context) {
    byte[] value =
        RowRange.matchPrefix(ROW_KEY).findFirstValue(context.getStore(), Table.LOST_TRANSACTIONS);
    return value == null ? new Long2LongOpenHashMap() : decodeGroups(value);
  }

  static void deleteGroups(LeaderContext context) {
    context.getEntryBuilder().changeRow(Table.LOST_TRANSACTIONS, ROW_KEY, null);
  }

  private static Long2LongMap decodeGroups(byte[] value) {
    var reader = new ByteReader(value);
    reader.readFormatVersion("lost transactions", FORMAT_VERSION);
    Long2LongMap groupIds = new Long2LongOpenHashMap();
    while (reader.getRemaining() > 0) {
      groupIds.put(reader.readVarint(), reader.readVarint());
    }
    return groupIds;
  }

  /**
   * In the {@code changes} of one log entry, a transaction is a run of marked changes of one slot.
   */
  private void linkChanges(List<Change> changes) {
    int runSlot = -1;
    long runSequence = 0;
    for (Change change : changes) {
      int slot = change.transactional() ? Slots.computeSlot(change.key().getBytes()) : -1;
      if (change.transactional()) {
        long sequence = change.version().sequence();
        if (slot == runSlot) {
          linkSequences(runSequence, sequence);
        }
        Long previousSequence = lastSequences.put(change.key(), sequence);
        if (previousSequence != null) {
          linkSequences(previousSequence, sequence);
        }
      }
      runSlot = slot;
      runSequence = change.version().sequence();
    }
  }

  private void linkSequences(long first, long second) {
    long firstRoot = findRoot(first);
    long secondRoot = findRoot(second);
    if (firstRoot != secondRoot) {
      parents.put(Math.max(firstRoot, secondRoot), Math.min(firstRoot, secondRoot));
    }
  }

  private long findRoot(long sequence) {
    long root = sequence;
    while (parents.containsKey(root)) {
      root = parents.get(root);
    }
    for (long current = sequence; current != root; ) {
      current = parents.put(current, root);
    }
    return root;
  }
}
