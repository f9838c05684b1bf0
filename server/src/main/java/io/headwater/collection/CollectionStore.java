package io.headwater.collection;

import io.headwater.collection.PagedHeader.Root;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.WriteSet;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.Objects;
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

  /** These leave a write room for its keys, the header and the slot's counter. */
  private static final int MAX_CREATED_BYTES =
      KeyValueService.MAX_OPERATION_BYTES_WITH_PAGES - 4 * Key.MAX_BYTES;

  private static final int MAX_CREATED_PAGES = KeyValueService.MAX_OPERATION_KEYS - 16;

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
    if (edit.source instanceof PageTree tree && !isRebuilt(tree, edit.removed.getCount())) {
      PagedHeader header = editPages(keyspace, tree, edit);
      if (header.byteCount() >= MIN_PAGED_BYTES && header.count() > 1) {
        keyspace.putRecord(key, header.encodeRecord());
      } else {
        var remainder = new PageTree(key, header, keyspace::getRecord);
        putCollection(keyspace, key, remainder.packEntries(), header.expiryMillis());
      }
      return header.count();
    }
    PackedCollection result = edit.createCollection();
    putCollection(keyspace, key, result, edit.source.expiryMillis);
    return result.getCount();
  }

  /** Replaces the value of {@code key} with {@code entries}, or deletes it if there are none. */
  public static void putCollection(
      Keyspace keyspace, Key key, PackedCollection entries, long expiryMillis) {
    if (entries.getCount() == 0) {
      keyspace.deleteRecord(key);
    } else if (entries.getByteCount() <= MAX_PACKED_BYTES
        || entries.getCount() == 1
        || !tryPutPages(keyspace, key, entries, expiryMillis)) {
      byte[] record = entries.record;
      ValueType.requireValueSize(record.length - Records.getPayloadOffset(record));
      keyspace.putRecord(
          key,
          entries.expiryMillis == expiryMillis
              ? record
              : Records.replaceExpiry(record, expiryMillis));
    }
  }

  private static boolean isRebuilt(PageTree tree, int removedCount) {
    int keptCount = tree.getCount() - removedCount;
    return keptCount == 0
        || (removedCount > Math.max(keptCount, MAX_SEPARATE_REMOVALS)
            && tree.getByteCount() / tree.getCount() * keptCount <= Records.MAX_PAYLOAD_BYTES);
  }

  /**
   * Returns false, and stores no page, if {@code entries} fit one record but their pages exceed one
   * write. Separators can repeat a long common prefix of a sorted set's members.
   */
  private static boolean tryPutPages(
      Keyspace keyspace, Key key, PackedCollection entries, long expiryMillis) {
    if (entries.getByteCount() > KeyValueService.MAX_OPERATION_BYTES_WITH_PAGES) {
      throw new SizeLimitException(
          "write", entries.getByteCount(), KeyValueService.MAX_OPERATION_BYTES_WITH_PAGES, "bytes");
    }
    ValueType type = entries.type;
    PageKeys keys = PageKeys.allocateCollection(keyspace, key);
    var pages = new WriteSet();
    var writer =
        new PageWriter(
            (page, record) -> pages.putRecord(page, Objects.requireNonNull(record)), keys, 1);
    Root entryRoot = writer.writeTree(entries.sortEntries(type.pagedOrder));
    Root memberRoot =
        type == ValueType.SORTED_SET
            ? writer.writeTree(entries.sortEntries(EntryOrder.MEMBER_HASH))
            : Root.NONE;
    if (entries.record.length <= Records.MAX_PAYLOAD_BYTES
        && (pages.getByteCount() > MAX_CREATED_BYTES || pages.getKeyCount() > MAX_CREATED_PAGES)) {
      return false;
    }
    pages.applyTo(keyspace);
    var header =
        new PagedHeader(
            type,
            expiryMillis,
            keys.collectionId,
            writer.getNextPageNumber(),
            entries.getCount(),
            entries.getByteCount(),
            new PageMerge(new IndexSet(), entries, 0).extendFingerprint(0),
            entryRoot,
            memberRoot);
    keyspace.putRecord(key, header.encodeRecord());
    return true;
  }

  private static PagedHeader editPages(Keyspace keyspace, PageTree tree, CollectionEdit edit) {
    PagedHeader header = tree.header;
    var writer =
        new PageWriter(
            (page, record) -> {
              if (record == null) {
                keyspace.deleteRecord(page);
              } else {
                keyspace.putRecord(page, record);
              }
            },
            tree.keys,
            header.nextPageNumber());
    PageMerge merge = edit.createMerge(tree.order);
    Root memberRoot =
        tree.type == ValueType.SORTED_SET
            ? new TreeEditor(tree.getMemberIndex(), writer, createIndexMerge(tree, merge))
                .editTree()
            : Root.NONE;
    var editor = new TreeEditor(tree, writer, merge);
    Root entryRoot = editor.editTree();
    long count = header.count() + editor.getAddedCount();
    if (count >= Integer.MAX_VALUE) {
      throw new SizeLimitException("collection", count, Integer.MAX_VALUE - 1, "members");
    }
    return new PagedHeader(
        header.type(),
        header.expiryMillis(),
        header.collectionId(),
        writer.getNextPageNumber(),
        (int) count,
        header.byteCount() + editor.getAddedBytes(),
        merge.extendFingerprint(header.fingerprint()),
        entryRoot,
        memberRoot);
  }

  /** Returns the changes of a sorted set's member index that correspond to {@code merge}. */
  private static PageMerge createIndexMerge(PageTree tree, PageMerge merge) {
    PackedCollection added = merge.added.sortEntries(EntryOrder.MEMBER_HASH);
    PackedCollection removed = tree.copyEntries(merge.removed).sortEntries(EntryOrder.MEMBER_HASH);
    var removedIndexes = new IndexSet();
    for (int index = 0; index < removed.getCount(); index++) {
      SortKey key = removed.getSortKey(index);
      if (added.searchKey(key) < 0) {
        removedIndexes.addIndex(tree.getMemberIndex().searchKey(key));
      }
    }
    return new PageMerge(removedIndexes, added, 0);
  }
}
