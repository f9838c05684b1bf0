package io.headwater.collection;

import io.headwater.collection.InteriorPage.Child;
import io.headwater.collection.PageWriter.Node;
import io.headwater.collection.PagedHeader.Root;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies a {@link PageMerge} to a tree in one pass, which reads and writes each page once. */
final class TreeEditor {
  /** A page that shrinks below this is joined with the next one. */
  private static final int MIN_PAGE_BYTES = PageWriter.MAX_PAGE_BYTES / 4;

  private final PageTree tree;
  private final PageSink sink;
  private final PageWriter writer;
  private final PageMerge merge;
  private long addedCount;
  private long addedBytes;

  TreeEditor(PageTree tree, PageSink sink, PageMerge merge) {
    this.tree = tree;
    this.sink = sink;
    this.writer = new PageWriter(sink);
    this.merge = merge;
  }

  /** Returns the next root. At least one entry must remain. */
  Root editTree() {
    long pageNumber = tree.root.pageNumber();
    int level = tree.root.level();
    Page stored = tree.readPage(pageNumber, level);
    Page content = editPage(stored, level, 0, tree.getCount(), merge.added.getCount());
    while (content instanceof InteriorPage parent && parent.getCount() == 1) {
      sink.deletePage(pageNumber);
      pageNumber = parent.getPageNumber(0);
      level--;
      stored =
          tree.openEdited(sink, new Root(pageNumber, level), parent.getEntryCount(0))
              .readPage(pageNumber, level);
      content = stored;
    }
    if (content.countBytes() > PageWriter.MAX_PAGE_BYTES) {
      return writer.writeRoot(new Node(pageNumber, SortKey.ZERO, stored, content), level);
    }
    return new Root(writer.writePage(pageNumber, stored, content), level);
  }

  /** Returns the change of the number of entries, after {@link #editTree}. */
  long getAddedCount() {
    return addedCount;
  }

  long getAddedBytes() {
    return addedBytes;
  }

  /**
   * Stores the changes below {@code page}, and returns its next content. It has the entries from
   * {@code start} to {@code end}, and gets the remaining added ones below {@code addedEnd}.
   */
  private Page editPage(Page page, int level, int start, int end, int addedEnd) {
    if (page instanceof InteriorPage parent) {
      return new ParentEdit(parent, level - 1, end, addedEnd).editChildren(start);
    }
    Page content = merge.editPage((PackedCollection) page, start, addedEnd);
    addedCount += content.getCount() - page.getCount();
    addedBytes += content.countBytes() - page.countBytes();
    return content;
  }

  /** The edit of one interior page. */
  private final class ParentEdit {
    private final InteriorPage page;
    private final int childLevel;
    private final int end;
    private final int addedEnd;

    /**
     * A copy of {@link #page} with the new counts and numbers of the children that stay one page.
     */
    private @Nullable InteriorPage recounted;

    /** The pages that take the place of each other changed child. */
    private final NavigableMap<Integer, List<Child>> replacements = new TreeMap<>();

    /** A child that is too small, and waits to be joined with the next one. */
    private @Nullable Node small;

    ParentEdit(InteriorPage page, int childLevel, int end, int addedEnd) {
      this.page = page;
      this.childLevel = childLevel;
      this.end = end;
      this.addedEnd = addedEnd;
    }

    Page editChildren(int start) {
      int childStart = start;
      for (int child = 0; child < page.getCount(); child++) {
        int next = small != null ? child : findChangedChild(child, childStart);
        if (next == page.getCount()) {
          break;
        }
        childStart += page.countEntries(child, next);
        child = next;
        editChild(child, childStart);
        childStart += page.getEntryCount(child);
      }
      if (small != null) {
        replacements.lastEntry().getValue().addAll(writer.writeNode(small, 0));
      }
      InteriorPage result = recounted == null ? page : recounted;
      if (replacements.isEmpty()) {
        return result;
      }
      List<Child> children = result.listChildren(0, page.getCount());
      replacements
          .descendingMap()
          .forEach(
              (child, pages) -> {
                children.remove((int) child);
                children.addAll(child, pages);
              });
      return InteriorPage.createPage(children);
    }

    private void editChild(int child, int childStart) {
      int childEnd = childStart + page.getEntryCount(child);
      long pageNumber = page.getPageNumber(child);
      long previousAddedCount = addedCount;
      Page stored = tree.readPage(pageNumber, childLevel);
      Page content =
          editPage(stored, childLevel, childStart, childEnd, findAddedEnd(child, childEnd));
      // The first page of a queue is about to be removed, so it may be small.
      int minBytes = childStart == 0 ? 1 : Math.min(MIN_PAGE_BYTES, stored.countBytes());
      int byteCount = content.countBytes();
      if (small == null && byteCount >= minBytes && byteCount <= PageWriter.MAX_PAGE_BYTES) {
        long nextNumber = writer.writePage(pageNumber, stored, content);
        if (addedCount != previousAddedCount || nextNumber != pageNumber) {
          recounted = recounted == null ? page.copyPage() : recounted;
          recounted.setChild(
              child, childEnd - childStart + (int) (addedCount - previousAddedCount), nextNumber);
        }
        return;
      }
      List<Child> pages = new ArrayList<>();
      replacements.put(child, pages);
      if (content.getCount() == 0) {
        sink.deletePage(pageNumber);
        return;
      }
      var node = new Node(pageNumber, page.getSeparator(child), stored, content);
      if (byteCount > PageWriter.MAX_PAGE_BYTES) {
        pages.addAll(small == null ? List.of() : writer.writeNode(small, 0));
        pages.addAll(writer.writeNode(node, selectSplit(stored, content, childStart, childEnd)));
        small = null;
        return;
      }
      if (small != null) {
        sink.deletePage(small.pageNumber());
        Page joined = small.content().joinItems(node.separator(), content);
        node = new Node(pageNumber, small.separator(), stored, joined);
      }
      small = node.content().countBytes() < MIN_PAGE_BYTES ? node : null;
      pages.addAll(small == null ? writer.writeNode(node, 0) : List.of());
    }

    /**
     * Returns the first child from {@code first} on that gains or loses entries, or their number.
     */
    private int findChangedChild(int first, int firstStart) {
      int removedIndex = merge.removed.findNextPresent(firstStart);
      int changed =
          removedIndex < end
              ? page.findChildByIndex(first, removedIndex - firstStart)
              : page.getCount();
      if (merge.getNextAddedIndex() == addedEnd) {
        return changed;
      }
      return Math.min(
          changed,
          tree.order == EntryOrder.POSITION
              ? page.findChildByIndex(first, merge.insertionIndex - firstStart - 1)
              : page.findChildByKey(merge.added.getSortKey(merge.getNextAddedIndex())));
    }

    /** Returns the index after the last added entry that belongs in {@code child} or before it. */
    private int findAddedEnd(int child, int childEnd) {
      if (child + 1 == page.getCount() || merge.getNextAddedIndex() == addedEnd) {
        return addedEnd;
      } else if (tree.order == EntryOrder.POSITION) {
        return merge.insertionIndex <= childEnd ? addedEnd : merge.getNextAddedIndex();
      }
      return merge.added.countEntriesBelow(page.getSeparator(child + 1));
    }

    /**
     * Entries that are added at either end of the tree start a new leaf, so the full one is not
     * sent.
     */
    private int selectSplit(Page stored, Page content, int childStart, int childEnd) {
      int gainedCount = content.getCount() - stored.getCount();
      if (childLevel > 0 || gainedCount <= 0) {
        return 0;
      }
      return childEnd == tree.getCount() ? stored.getCount() : childStart == 0 ? gainedCount : 0;
    }
  }
}
