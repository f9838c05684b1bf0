package io.headwater.collection;

import io.headwater.collection.InteriorPage.Child;
import io.headwater.collection.PagedHeader.Root;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores the pages of one collection, and splits those that are too large. */
final class PageWriter {
  /** A larger page is split, unless it is a leaf of one entry or has fewer than four children. */
  static final int MAX_PAGE_BYTES = 4 << 10;

  /**
   * The next {@code content} of a page, which may have any size.
   *
   * @param pageNumber {@link PageSink#NEW_PAGE} for a new page
   * @param separator the key that divides it from the previous page of its parent
   * @param stored the page's current content; null for a new page
   */
  record Node(long pageNumber, SortKey separator, @Nullable Page stored, Page content) {}

  /** The items of a node from {@code start} to {@code end}, exclusive. */
  private record Part(int start, int end) {}

  private final PageSink sink;

  PageWriter(PageSink sink) {
    this.sink = sink;
  }

  /**
   * Replaces {@code stored}, which is null for a new page, unless {@code content} equals it.
   * Returns the number of the page that has {@code content}.
   */
  long writePage(long pageNumber, @Nullable Page stored, Page content) {
    if (stored != null && Arrays.equals(content.getRecord(), stored.getRecord())) {
      return pageNumber;
    }
    ValueType.requireValueSize(content.getRecord().length - 1L);
    return sink.putPage(pageNumber, content.getRecord());
  }

  /** Stores {@code node} at {@code level}, and as many levels above it as its pages need. */
  Root writeRoot(Node node, int level) {
    List<Child> children = writeNode(node, 0);
    if (children.size() == 1) {
      return new Root(children.getFirst().pageNumber(), level);
    }
    var parent = new Node(PageSink.NEW_PAGE, SortKey.ZERO, null, InteriorPage.createPage(children));
    return writeRoot(parent, level + 1);
  }

  /**
   * Stores {@code node} as one or more pages, and returns them.
   *
   * @param preferredSplit the index at which a node that is too large is split first, or 0
   */
  List<Child> writeNode(Node node, int preferredSplit) {
    Page content = node.content;
    List<Part> parts = new ArrayList<>();
    int firstSplit = content.countBytes() > MAX_PAGE_BYTES ? preferredSplit : 0;
    if (firstSplit > 0) {
      addParts(content, 0, firstSplit, parts);
    }
    addParts(content, firstSplit, content.getCount(), parts);
    Part successor = findSuccessor(node, parts);
    List<Child> children = new ArrayList<>();
    for (Part part : parts) {
      Page page = parts.size() == 1 ? content : content.copyItems(part.start, part.end);
      long pageNumber =
          part.equals(successor)
              ? writePage(node.pageNumber, node.stored, page)
              : writePage(PageSink.NEW_PAGE, null, page);
      SortKey separator = part.start == 0 ? node.separator : content.getSeparator(part.start);
      children.add(new Child(page.countEntries(), pageNumber, separator));
    }
    return children;
  }

  /** Halves the items from {@code start} to {@code end}, exclusive, until each part fits a page. */
  private static void addParts(Page content, int start, int end, List<Part> parts) {
    int minCount = content instanceof InteriorPage ? 2 : 1;
    int byteCount = content.countBytes(start, end);
    if (byteCount <= MAX_PAGE_BYTES || end - start < 2 * minCount) {
      parts.add(new Part(start, end));
      return;
    }
    int middle = start + minCount;
    for (int high = end - minCount; middle < high; ) {
      int index = (middle + high) >>> 1;
      if (content.countBytes(start, index) < byteCount / 2) {
        middle = index + 1;
      } else {
        high = index;
      }
    }
    addParts(content, start, middle, parts);
    addParts(content, middle, end, parts);
  }

  /**
   * Returns the part that keeps the page's number, and so is replicated as a delta: the one whose
   * size is closest to the stored page's.
   */
  private static Part findSuccessor(Node node, List<Part> parts) {
    Part successor = parts.getFirst();
    int leastDifference = Integer.MAX_VALUE;
    for (Part part : parts) {
      int byteCount = node.content.countBytes(part.start, part.end);
      int difference = node.stored == null ? 0 : Math.abs(byteCount - node.stored.countBytes());
      if (difference < leastDifference) {
        leastDifference = difference;
        successor = part;
      }
    }
    return successor;
  }
}
