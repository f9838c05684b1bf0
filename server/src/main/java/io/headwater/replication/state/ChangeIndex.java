package io.headwater.replication.state;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.partition.changelog.ChangeQueue;
import io.headwater.partition.log.Change;
import io.headwater.partition.log.QueueCursor;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The keys that have changed since the position of a lagging sink, so that fullsync finds them
 * without a scan. The leader builds it from the queue, before that drops its rows, and writes it
 * through the log, so it survives an overflow, a restart and a leader change. A key is added at its
 * first change in each generation. A skip of a stream starts one, so the pass after an overflow
 * reads only recent changes. While all sinks are current, the index is empty and costs nothing.
 *
 * <p>A row of {@link Table#CHANGE_INDEX} has the slot group (1 byte) and a position as its key. Its
 * value lists keys that first changed after that position, each with its distance from it.
 */
public final class ChangeIndex {
  /** The end of the queue is indexed only on demand, because current sinks will confirm it. */
  private static final long MAX_UNINDEXED_BYTES = 1 << 20;

  private static final long STEP_BYTES = 128 << 10;

  /** If the queue drops more at once, the index starts again instead of delaying writes. */
  private static final long MAX_TRIMMED_BYTES = 32 << 20;

  /** The bound is the size of the metadata, whose scan would then cost no more. */
  private static final long MAX_BYTES_PER_STORED_KEY = 64;

  private static final long MIN_BOUND_BYTES = 256 << 10;
  private static final int ROW_OVERHEAD_BYTES = 32;

  private final LeaderContext context;
  private final Function<Version, Version> neededStart;
  private Version lastRequiredEnd = Version.ZERO;

  /** {@code neededStart} returns the lowest position, from its argument on, that a sink needs. */
  public ChangeIndex(LeaderContext context, Function<Version, Version> neededStart) {
    this.context = context;
    this.neededStart = neededStart;
  }

  /** Empties the index, which then starts at {@code start}. The caller commits the entry. */
  public static void restartIndex(LeaderContext context, QueueCursor start) {
    if (context.state().source.changeIndex.byteCount() > 0) {
      context
          .getEntryBuilder()
          .deleteRows(Table.CHANGE_INDEX, new byte[] {0}, new byte[] {Key.SLOT_GROUP_COUNT});
    }
    context.state().source.changeIndex = new IndexExtent(start.position(), start, 0, 0);
  }

  /**
   * Visits the keys of {@code slotGroup} in the generations from {@code generationStart} on, with
   * the version of their first change in each, and of each re-creation. Thread-safe.
   */
  public static void scanKeys(
      PartitionView view,
      int slotGroup,
      Version generationStart,
      BiConsumer<Key, Version> visitor) {
    view.scanTable(
        Table.CHANGE_INDEX,
        encodeRowKey(slotGroup, generationStart),
        (rowKey, value) -> {
          if (rowKey[0] != slotGroup) {
            return false;
          }
          Version position = Version.decodeSortable(Arrays.copyOfRange(rowKey, 1, rowKey.length));
          for (ByteReader reader = new ByteReader(value); reader.getRemaining() > 0; ) {
            visitor.accept(
                new Key(reader.readSizedBytes()),
                new Version(position.epoch(), position.sequence() + reader.readVarint()));
          }
          return true;
        });
  }

  /**
   * Indexes a part of the queue if that is long, or if a fullsync waits for {@code requiredEnd}.
   */
  public void extendIndex(Version requiredEnd) {
    if (isBehind(requiredEnd)) {
      releaseConfirmedKeys();
      if (isBehind(requiredEnd)) {
        indexRows();
      }
      context.commitState(() -> {});
    }
    if (requiredEnd.isAfter(lastRequiredEnd) && !requiredEnd.isAfter(getEnd().position())) {
      lastRequiredEnd = requiredEnd;
      SourceState source = context.state().source;
      source.changeIndex = source.changeIndex.startGeneration();
    }
  }

  /** Indexes what a trim of the queue to {@code queueStart} drops. The caller commits the entry. */
  public void prepareTrim(QueueCursor queueStart) {
    releaseConfirmedKeys();
    if (queueStart.byteOffset() - getEnd().byteOffset() > MAX_TRIMMED_BYTES) {
      restartIndex(context, queueStart);
    }
    while (queueStart.position().isAfter(getEnd().position())) {
      indexRows();
    }
  }

  private QueueCursor getEnd() {
    return context.state().source.changeIndex.end();
  }

  private boolean isBehind(Version requiredEnd) {
    return requiredEnd.isAfter(getEnd().position())
        || context.getAppliedState().queueEndOffset() - getEnd().byteOffset() > MAX_UNINDEXED_BYTES;
  }

  private void releaseConfirmedKeys() {
    QueueCursor queueStart = context.getPendingState().getState().queueStart();
    if (queueStart.position().isAfter(getEnd().position())) {
      // The epoch is new, or the queue is from release 0.1.0.
      restartIndex(context, queueStart);
    }
    Version start = neededStart.apply(context.state().source.changeIndex.start());
    if (!getEnd().position().isAfter(start)) {
      restartIndex(
          context, context.getReplica().getQueue().findCursor(start, context.getAppliedState()));
    }
  }

  private void indexRows() {
    IndexExtent extent = context.state().source.changeIndex;
    Version position = extent.end().position();
    List<ChangeQueue.Row> rows = context.getReplica().getQueue().readRows(position, STEP_BYTES);
    if (rows.isEmpty()) {
      throw new DamagedDataException("the queue has no row at position=" + position);
    }
    Map<Integer, ByteWriter> values = new TreeMap<>();
    long keyCount = extent.keyCount();
    Version generationStart = extent.findGeneration(position).start();
    for (ChangeQueue.Row row : rows) {
      for (Change change : row.changes()) {
        if (change.baseVersion() == null || !change.baseVersion().isAfter(generationStart)) {
          values
              .computeIfAbsent(change.key().getSlotGroup(), _ -> new ByteWriter())
              .writeSizedBytes(change.key().getBytes())
              .writeVarint(change.version().sequence() - position.sequence());
          keyCount++;
        }
      }
    }
    long byteCount =
        extent.byteCount()
            + values.values().stream()
                .mapToLong(value -> ROW_OVERHEAD_BYTES + value.getLength())
                .sum();
    ChangeQueue.Row last = rows.getLast();
    var end = new QueueCursor(last.getEndPosition(), last.start().byteOffset() + last.byteCount());
    if (byteCount > MIN_BOUND_BYTES + MAX_BYTES_PER_STORED_KEY * context.getStore().getKeyCount()) {
      restartIndex(context, end);
      return;
    }
    values.forEach(
        (slotGroup, value) ->
            context
                .getEntryBuilder()
                .changeRow(
                    Table.CHANGE_INDEX, encodeRowKey(slotGroup, position), value.toByteArray()));
    context.state().source.changeIndex =
        new IndexExtent(extent.start(), end, keyCount, byteCount, extent.generations());
  }

  private static byte[] encodeRowKey(int slotGroup, Version position) {
    return new ByteWriter()
        .writeByte(slotGroup)
        .writeBytes(position.encodeSortable())
        .toByteArray();
  }
}
