package io.headwater.collection;

import io.headwater.collection.InteriorPage.Child;
import io.headwater.collection.PageWriter.Node;
import io.headwater.collection.PagedHeader.Root;
import io.headwater.record.Records;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores a new {@link PageTree} of entries that arrive in its order, in bounded memory. */
final class TreeBuilder {
  /** Halving this many bytes of items gives pages that are three quarters full. */
  private static final int CHUNK_BYTES = 48 * PageWriter.MAX_PAGE_BYTES;

  /** A level must shrink, even if each separator exceeds {@link #CHUNK_BYTES}. */
  private static final int MIN_CHUNK_CHILDREN = 2;

  /** The pages of one level that have no parent yet. */
  private static final class Level {
    final List<Child> children = new ArrayList<>();
    long byteCount;
  }

  private final PageWriter writer;
  private final PackedCollection empty;
  private final List<Level> levels = new ArrayList<>();
  private CollectionBuilder chunk;
  private @Nullable SortKey lastKey;
  private int count;
  private long byteCount;
  private int fingerprint;

  TreeBuilder(PageSink sink, ValueType type, EntryOrder order) {
    writer = new PageWriter(sink);
    empty = new PackedCollection(type, order);
    chunk = new CollectionBuilder(empty);
  }

  /** Adds the entries of {@code page} from {@code start} to {@code end}, exclusive. */
  void addEntries(PackedCollection page, int start, int end) {
    chunk.addEntries(page, start, end);
    if (chunk.getByteCount() >= CHUNK_BYTES) {
      writeChunk();
    }
  }

  private void writeChunk() {
    if (chunk.getCount() > 0) {
      writeLeaves(chunk.createCollection(Records.NO_EXPIRY));
      chunk = new CollectionBuilder(empty);
    }
  }

  /** Like {@link #addEntries}, without a copy. A tree gets all its entries by one of the two. */
  TreeBuilder writeLeaves(PackedCollection entries) {
    count = SizeLimitException.requireMemberCount((long) count + entries.getCount());
    byteCount += entries.getByteCount();
    fingerprint = new PageMerge(new IndexSet(), entries, 0).extendFingerprint(fingerprint);
    SortKey separator =
        lastKey == null ? SortKey.ZERO : entries.getSortKey(0).shortenAbove(lastKey);
    lastKey =
        empty.order == EntryOrder.POSITION ? null : entries.getSortKey(entries.getCount() - 1);
    writePages(0, separator, entries);
    return this;
  }

  private void writePages(int levelIndex, SortKey separator, Page content) {
    if (levelIndex == levels.size()) {
      levels.add(new Level());
    }
    Level level = levels.get(levelIndex);
    for (Child child : writer.writeNode(new Node(PageSink.NEW_PAGE, separator, null, content), 0)) {
      level.children.add(child);
      level.byteCount += child.countBytes();
    }
    if (level.byteCount >= CHUNK_BYTES && level.children.size() >= MIN_CHUNK_CHILDREN) {
      writeParents(levelIndex);
    }
  }

  private void writeParents(int levelIndex) {
    Level level = levels.set(levelIndex, new Level());
    if (!level.children.isEmpty()) {
      SortKey separator = level.children.getFirst().separator();
      writePages(levelIndex + 1, separator, InteriorPage.createPage(level.children));
    }
  }

  /** Stores the remaining pages. The tree must have an entry. */
  Root finishTree() {
    writeChunk();
    int levelIndex = 0;
    while (levelIndex + 1 < levels.size() || levels.get(levelIndex).children.size() > 1) {
      writeParents(levelIndex++);
    }
    return new Root(levels.get(levelIndex).children.getFirst().pageNumber(), levelIndex);
  }

  ValueType getType() {
    return empty.type;
  }

  /** Returns the number of entries, after {@link #finishTree}. */
  int getCount() {
    return count;
  }

  long getByteCount() {
    return byteCount;
  }

  int getFingerprint() {
    return fingerprint;
  }
}
