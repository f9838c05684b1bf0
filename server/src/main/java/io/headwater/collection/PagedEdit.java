package io.headwater.collection;

import io.headwater.collection.PagedHeader.Root;
import io.headwater.keyspace.Keyspace;
import java.util.function.LongSupplier;

/** Applies a {@link CollectionEdit} that leaves an entry to the trees of a paged collection. */
final class PagedEdit {
  /** One pass over a sorted set's member index removes at most this many entries. */
  private static final int MAX_PASS_REMOVALS = 1 << 16;

  private final Keyspace keyspace;
  private final PageTree tree;
  private final CollectionEdit edit;

  /** Of a sorted set, the removed entries in the order of the member index. */
  private final EntrySorter removedMembers;

  PagedEdit(Keyspace keyspace, PageTree tree, CollectionEdit edit) {
    this.keyspace = keyspace;
    this.tree = tree;
    this.edit = edit;
    removedMembers = new EntrySorter(keyspace, tree.type, EntryOrder.MEMBER_HASH);
    if (tree.type == ValueType.SORTED_SET) {
      edit.removed.visitRanges(
          (start, end) -> tree.visitRuns(start, end, removedMembers::addEntries));
    }
  }

  /**
   * Changes the stored pages, and returns the next header.
   *
   * @throws PageUpdates.OverflowException if they exceed the write, which is then unchanged
   */
  PagedHeader editInPlace() {
    var updates = new PageUpdates(keyspace, tree);
    PagedHeader header = editTrees(updates, updates::getNextPageNumber);
    updates.stagePages();
    return header;
  }

  /** Replaces each changed page with a new one, and returns the next header. */
  PagedHeader editCopies() {
    PageRun run = PageRun.startEdit(keyspace, tree);
    PagedHeader header = editTrees(run, tree.header::nextPageNumber);
    run.stageEdit();
    return header;
  }

  private PagedHeader editTrees(PageSink sink, LongSupplier nextPageNumber) {
    PagedHeader header = tree.header;
    PageMerge merge = edit.createMerge(tree.order);
    Root memberRoot =
        tree.type == ValueType.SORTED_SET
            ? new IndexEdit(sink, merge.added).editIndex()
            : Root.NONE;
    var editor = new TreeEditor(tree, sink, merge);
    Root entryRoot = editor.editTree();
    return new PagedHeader(
        header.type(),
        header.expiryMillis(),
        header.collectionId(),
        nextPageNumber.getAsLong(),
        SizeLimitException.requireMemberCount(header.count() + editor.getAddedCount()),
        header.byteCount() + editor.getAddedBytes(),
        merge.extendFingerprint(header.fingerprint()),
        entryRoot,
        memberRoot);
  }

  /** The edit of a sorted set's member index. Each pass changes the next range of its hashes. */
  private final class IndexEdit {
    private final PageSink sink;
    private final PackedCollection added;
    private PageTree memberIndex = tree.getMemberIndex();
    private IndexSet removedIndexes = new IndexSet();
    private int removedCount;

    IndexEdit(PageSink sink, PackedCollection added) {
      this.sink = sink;
      this.added = added.sortEntries(EntryOrder.MEMBER_HASH);
    }

    Root editIndex() {
      removedMembers.visitSorted(
          (page, start, end) -> {
            for (int index = start; index < end; index++) {
              removeMember(page.getSortKey(index));
            }
          });
      return runPass(added);
    }

    /** An added entry replaces that of its member. */
    private void removeMember(SortKey key) {
      if (added.searchKey(key) >= 0) {
        return;
      }
      if (removedCount == MAX_PASS_REMOVALS) {
        Root root = runPass(new PackedCollection(tree.type, EntryOrder.MEMBER_HASH));
        memberIndex =
            tree.getMemberIndex().openEdited(sink, root, memberIndex.getCount() - removedCount);
        removedIndexes = new IndexSet();
        removedCount = 0;
      }
      removedIndexes.addIndex(memberIndex.searchKey(key));
      removedCount++;
    }

    private Root runPass(PackedCollection addedEntries) {
      var merge = new PageMerge(removedIndexes, addedEntries, 0);
      return new TreeEditor(memberIndex, sink, merge).editTree();
    }
  }
}
