package io.headwater.collection;

import io.headwater.collection.PagedHeader.Root;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes collections in a keyspace, and decides whether each is packed or paged.
 * Replacing a header needs no call here: {@link PageWrites} then releases its pages.
 */
public final class CollectionStore {
  /** A collection is paged when a write leaves it larger, unless it has only one entry. */
  public static final int MAX_PACKED_BYTES = 64 << 10;

  /** It is packed again when a write leaves it smaller. */
  static final int MIN_PAGED_BYTES = 16 << 10;

  /** An edit that removes more entries, and most of them, copies the others to a new collection. */
  private static final int MAX_SEPARATE_REMOVALS = 4096;

  private CollectionStore() {}

  /**
   * Returns the collection of {@code type} that {@code key} has, which is empty without a record.
   */
  public static CollectionView openCollection(
      Keyspace keyspace, Key key, ValueType type, byte @Nullable [] record) {
    return record != null && PagedHeader.isHeader(record)
        ? new PageTree(key, PagedHeader.decodeHeader(record), keyspace::getRecord)
        : new PackedCollection(type, key, record);
  }

  /** Stores the result of {@code edit}, whose source is at {@code key}, and returns its count. */
  public static int applyEdit(Keyspace keyspace, Key key, CollectionEdit edit) {
    if (!(edit.source instanceof PageTree tree)) {
      PackedCollection result = edit.createCollection();
      putCollection(keyspace, key, result, edit.source.expiryMillis);
      return result.getCount();
    }
    PagedHeader header = keepsLittle(tree, edit.removed) ? null : editPages(keyspace, tree, edit);
    if (header == null) {
      return edit.writeEntries(new CollectionWriter(keyspace, key, tree.type))
          .storeCollection(tree.expiryMillis);
    }
    if (header.byteCount() >= MIN_PAGED_BYTES && header.count() > 1) {
      keyspace.putRecord(key, header.encodeRecord());
    } else {
      var remainder = new PageTree(key, header, keyspace::getRecord);
      putCollection(keyspace, key, remainder.packEntries(), header.expiryMillis());
    }
    return header.count();
  }

  /** Replaces the value of {@code key} with {@code entries}, or deletes it if there are none. */
  public static void putCollection(
      Keyspace keyspace, Key key, PackedCollection entries, long expiryMillis) {
    if (entries.getCount() == 0) {
      keyspace.deleteRecord(key);
    } else if (entries.getByteCount() <= MAX_PACKED_BYTES || entries.getCount() == 1) {
      byte[] record = entries.record;
      ValueType.requireValueSize(record.length - Records.getPayloadOffset(record));
      keyspace.putRecord(
          key,
          entries.expiryMillis == expiryMillis
              ? record
              : Records.replaceExpiry(record, expiryMillis));
    } else {
      PageRun run = PageRun.startCollection(keyspace, key);
      TreeBuilder entryTree = startTree(run, entries, entries.type.pagedOrder);
      TreeBuilder memberTree =
          entries.type == ValueType.SORTED_SET
              ? startTree(run, entries, EntryOrder.MEMBER_HASH)
              : null;
      putTrees(keyspace, key, expiryMillis, run, entryTree, memberTree);
    }
  }

  private static TreeBuilder startTree(PageRun run, PackedCollection entries, EntryOrder order) {
    return new TreeBuilder(run, entries.type, order).writeLeaves(entries.sortEntries(order));
  }

  /** Finishes the trees of a new collection, whose pages go to {@code run}, and stores it. */
  static void putTrees(
      Keyspace keyspace,
      Key key,
      long expiryMillis,
      PageRun run,
      TreeBuilder entryTree,
      @Nullable TreeBuilder memberTree) {
    Root entryRoot = entryTree.finishTree();
    Root memberRoot = memberTree == null ? Root.NONE : memberTree.finishTree();
    var header =
        new PagedHeader(
            entryTree.getType(),
            expiryMillis,
            run.keys.collectionId,
            run.getNextPageNumber(),
            entryTree.getCount(),
            entryTree.getByteCount(),
            entryTree.getFingerprint(),
            entryRoot,
            memberRoot);
    run.stageCollection(header);
    keyspace.putRecord(key, header.encodeRecord());
  }

  /**
   * Returns whether copying what {@code removed} leaves of {@code tree} costs less than an edit.
   */
  private static boolean keepsLittle(PageTree tree, IndexSet removed) {
    int removedCount = removed.getCount();
    int keptCount = tree.getCount() - removedCount;
    if (removedCount <= Math.max(keptCount, MAX_SEPARATE_REMOVALS)) {
      return keptCount == 0;
    }
    long[] keptBytes = {0};
    removed
        .computeComplement(tree.getCount())
        .visitRanges(
            (start, end) ->
                tree.visitRuns(
                    start, end, (page, from, to) -> keptBytes[0] += page.countBytes(from, to)));
    // An edit writes little beside the ends of a range, except in a sorted set's member index.
    return 2 * keptBytes[0] <= tree.getByteCount()
        && (keptBytes[0] <= Records.MAX_PAYLOAD_BYTES || tree.type == ValueType.SORTED_SET);
  }

  /** Returns the next header, or null if the collection must be written anew. */
  private static @Nullable PagedHeader editPages(
      Keyspace keyspace, PageTree tree, CollectionEdit edit) {
    var pagedEdit = new PagedEdit(keyspace, tree, edit);
    try {
      return pagedEdit.editInPlace();
    } catch (PageUpdates.OverflowException _) {
      if (keyspace.mayCopyOnWrite()) {
        return pagedEdit.editCopies();
      } else if (edit.hasAddedEntries()) {
        throw new SizeLimitException(
            ("ERR write changes over %d pages or %d bytes of collections; send fewer members at a"
                    + " time, or run `headwater upgrade finalize`")
                .formatted(PageUpdates.MAX_WRITE_KEYS, PageUpdates.MAX_WRITE_BYTES));
      }
      return null;
    }
  }
}
