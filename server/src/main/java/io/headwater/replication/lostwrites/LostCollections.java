package io.headwater.replication.lostwrites;

import io.headwater.binary.ByteWriter;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.PageTree;
import io.headwater.collection.PagedHeader;
import io.headwater.partition.repair.UndoLog;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.replication.lostwrites.UnresolvedWriteTable.Content;
import io.headwater.replication.state.ExportProgress;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.RowRange;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries of lost writes whose record is a {@link PagedHeader}. A repair replaces the pages, so
 * the collection is copied before the first change of its header, while undo rows keep it whole.
 *
 * <p>A row of {@link Table#LOST_COLLECTIONS} is a <i>part</i>, whose value is a packed collection:
 *
 * <pre>
 * key  zero (1) | version of the header (16) | sized key | index of the part's first entry (4)
 * </pre>
 */
public final class LostCollections {
  /** The partition's thread reads the pages of one part per log entry. */
  private static final int PART_BYTES = 256 << 10;

  /** The varint of a packed collection's count. */
  private static final int MAX_COUNT_BYTES = 4;

  private static final RowRange ALL_ROWS = RowRange.matchPrefix(new byte[] {0});

  private LostCollections() {}

  /**
   * Adds a part to the leader's entry and returns true, unless all of {@code keys} may be repaired.
   * Call it only during an export.
   */
  public static boolean copyNextPart(LeaderContext context, List<Key> keys) {
    ExportProgress progress = Objects.requireNonNull(context.state().incidents.export);
    for (Key key : keys) {
      KeyState lost = key.hasSuffix() ? null : findLostHeader(context, key);
      if (lost == null) {
        continue;
      }
      PagedHeader header = PagedHeader.decodeHeader(Objects.requireNonNull(lost.record()));
      int start = progress.copiedEntryCounts.getOrDefault(key, 0);
      if (start < header.count()) {
        var tree = new PageTree(key, header, page -> readPublishedPage(context, page));
        int end = tree.findEndAfterBytes(start, PART_BYTES);
        context
            .getEntryBuilder()
            .changeRow(
                Table.LOST_COLLECTIONS,
                encodeRowKey(key, lost.metadata().version(), start),
                tree.packRange(start, end).getRecord());
        progress.copiedEntryCounts.put(key, end);
        return true;
      }
    }
    return false;
  }

  /** Returns the state of {@code key} if that is a header which its next change lists. */
  private static @Nullable KeyState findLostHeader(LeaderContext context, Key key) {
    if (!PagedHeader.hasHeaderSize(context.getPendingState().getRecordBytes(key))
        || UndoLog.hasUnpublishedChange(context.leader(), key)) {
      return null;
    }
    KeyState state = Objects.requireNonNull(context.getPendingState().getKeyState(key));
    return PagedHeader.isHeader(Objects.requireNonNull(state.record()))
            && new DivergedKeys(context).isLost(key, state)
        ? state
        : null;
  }

  private static byte @Nullable [] readPublishedPage(LeaderContext context, Key key) {
    KeyState state = UndoLog.findPublishedState(context.leader(), key);
    return state == null ? null : state.record();
  }

  /** Returns the header of {@code write}, or null if it is no paged collection. */
  public static @Nullable PagedHeader findHeader(Content write) {
    byte[] record = write.record();
    return record != null && PagedHeader.isHeader(record) ? PagedHeader.decodeHeader(record) : null;
  }

  /** Returns whether {@code write} is a collection that exceeds the limit of one record. */
  public static boolean exceedsRecordSize(Content write) {
    PagedHeader header = findHeader(write);
    return header != null && header.byteCount() > Records.MAX_PAYLOAD_BYTES - MAX_COUNT_BYTES;
  }

  /**
   * Returns the value of {@code write} as one record, which must not {@link #exceedsRecordSize}.
   */
  public static byte @Nullable [] readRecord(PartitionView view, Content write) {
    PagedHeader header = findHeader(write);
    if (header == null) {
      return write.record();
    }
    List<PackedCollection> parts = new ArrayList<>();
    for (int start = 0; start < header.count(); start += parts.getLast().getCount()) {
      parts.add(readPart(view, write, start));
    }
    return Records.replaceExpiry(
        PackedCollection.joinParts(parts).getRecord(), header.expiryMillis());
  }

  /** Returns the part of the paged collection {@code write} that begins at index {@code start}. */
  public static PackedCollection readPart(PartitionView view, Content write, int start) {
    PagedHeader header = Objects.requireNonNull(findHeader(write));
    byte[] part =
        view.findRow(Table.LOST_COLLECTIONS, encodeRowKey(write.key(), write.version(), start));
    if (part == null) {
      throw new IllegalStateException(
          "the lost write of key=%s has no part at index=%d".formatted(write.key(), start));
    }
    return new PackedCollection(
        header.type(), null, Records.replaceExpiry(part, header.expiryMillis()));
  }

  /** Returns whether some part may belong to a listed lost write, or to one that will be listed. */
  public static boolean areNeeded(LeaderContext context) {
    return context.state().incidents.export != null
        || context.state().incidents.countWrites(UnresolvedWrite.Kind.LOST) > 0;
  }

  /** Deletes all parts, if there are any, in an entry of its own. */
  public static void deleteParts(LeaderContext context) {
    if (ALL_ROWS.findFirstValue(context.getStore(), Table.LOST_COLLECTIONS) != null) {
      ALL_ROWS.deleteRows(context.leader(), Table.LOST_COLLECTIONS);
      context.commitState(() -> {});
    }
  }

  private static byte[] encodeRowKey(Key key, Version version, int start) {
    return key.writeTo(new ByteWriter().writeByte(0).writeBytes(version.encodeSortable()))
        .writeInt(start)
        .toByteArray();
  }
}
