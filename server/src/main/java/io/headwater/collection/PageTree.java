package io.headwater.collection;

import io.headwater.collection.PagedHeader.Root;
import io.headwater.keyspace.WorkMeter;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree of the entries of a paged collection. Its leaves are {@link PackedCollection}s, and its
 * {@link InteriorPage}s count the entries below each child, so that an index is found like a key. A
 * sorted set has a second tree with the same entries, its <i>member index</i>.
 */
public final class PageTree extends CollectionView {
  /** The {@link WorkMeter} cost of finding a page, which may need the disk. */
  private static final int PAGE_UNITS = 16 << 10;

  final PagedHeader header;
  final PageKeys keys;
  final Root root;
  private final int count;
  private final Function<Key, byte @Nullable []> reader;
  private @Nullable PageTree memberIndex;

  /** The last page that was read at each level, and its number. */
  private final @Nullable Page[] path;

  private final long[] pathNumbers;

  /** The leaf of the last access, and the index of its first entry. */
  private @Nullable PackedCollection leaf;

  private int leafStart;

  /**
   * Opens the collection at {@code key}. {@code reader} must see the state that has {@code header}.
   */
  public PageTree(Key key, PagedHeader header, Function<Key, byte @Nullable []> reader) {
    this(
        header,
        new PageKeys(key, header.collectionId()),
        header.entryRoot(),
        header.count(),
        header.type().pagedOrder,
        reader);
  }

  private PageTree(
      PagedHeader header,
      PageKeys keys,
      Root root,
      int count,
      EntryOrder order,
      Function<Key, byte @Nullable []> reader) {
    super(header.type(), header.expiryMillis(), order);
    this.header = header;
    this.keys = keys;
    this.root = root;
    this.count = count;
    this.reader = reader;
    path = new Page[root.level() + 1];
    pathNumbers = new long[path.length];
  }

  @Override
  public PageTree getMemberIndex() {
    if (memberIndex == null) {
      memberIndex =
          order == EntryOrder.SCORE
              ? new PageTree(
                  header, keys, header.memberRoot(), count, EntryOrder.MEMBER_HASH, reader)
              : this;
    }
    return memberIndex;
  }

  @Override
  public int getCount() {
    return count;
  }

  /**
   * Returns the tree of {@code editedCount} entries that an edit of this one has put in {@code
   * sink}.
   */
  PageTree openEdited(PageSink sink, Root editedRoot, int editedCount) {
    return new PageTree(
        header,
        keys,
        editedRoot,
        editedCount,
        order,
        key -> {
          byte[] record = sink.findPage(keys.findPageNumber(key));
          return record != null ? record : reader.apply(key);
        });
  }

  @Override
  public long getByteCount() {
    return header.byteCount();
  }

  @Override
  public byte[] getMember(int index) {
    return seekLeaf(index).getMember(index - leafStart);
  }

  @Override
  public byte[] getValue(int index) {
    return seekLeaf(index).getValue(index - leafStart);
  }

  @Override
  public double getScore(int index) {
    return seekLeaf(index).getScore(index - leafStart);
  }

  @Override
  public void writeMember(int index, EntryOutput output) {
    seekLeaf(index).writeMember(index - leafStart, output);
  }

  @Override
  public void writeValue(int index, EntryOutput output) {
    seekLeaf(index).writeValue(index - leafStart, output);
  }

  @Override
  public int compareMember(int index, byte[] member) {
    return seekLeaf(index).compareMember(index - leafStart, member);
  }

  @Override
  int findScoredMember(byte[] member) {
    PageTree members = getMemberIndex();
    int index = members.findMember(member);
    return index < 0
        ? -1
        : searchKey(new SortKey(EntryOrder.encodeScore(members.getScore(index)), member));
  }

  @Override
  int searchKey(SortKey key) {
    int found = descendTree(key, 0).searchKey(key);
    return found >= 0 ? found + leafStart : found - leafStart;
  }

  @Override
  void visitRuns(int start, int end, RunVisitor visitor) {
    for (int index = start; index < end; ) {
      PackedCollection page = seekLeaf(index);
      int runEnd = Math.min(end, leafStart + page.getCount());
      visitor.visitRun(page, index - leafStart, runEnd - leafStart);
      index = runEnd;
    }
  }

  /**
   * Returns the end of the leaves from index {@code start} on that first reach {@code byteCount}.
   */
  public int findEndAfterBytes(int start, long byteCount) {
    int end = start;
    for (long total = 0; total < byteCount && end < getCount(); ) {
      PackedCollection page = seekLeaf(end);
      total += page.getByteCount();
      end = leafStart + page.getCount();
    }
    return end;
  }

  /** Returns whether {@code record}, which is not paged, has this type, expiry time and entries. */
  public boolean hasValue(byte[] record) {
    if (Records.getType(record) != type.code || Records.getExpiryMillis(record) != expiryMillis) {
      return false;
    }
    var packed = new PackedCollection(type, null, record);
    return packed.getByteCount() == getByteCount()
        && Arrays.equals(Records.replaceExpiry(packEntries().record, expiryMillis), record);
  }

  private PackedCollection seekLeaf(int index) {
    return leaf != null && index >= leafStart && index - leafStart < leaf.getCount()
        ? leaf
        : descendTree(null, index);
  }

  /**
   * Reads the leaf in which {@code key} belongs or, if that is null, the one with {@code index}.
   */
  private PackedCollection descendTree(@Nullable SortKey key, int index) {
    Page page = readPage(root.pageNumber(), root.level());
    int start = 0;
    for (int level = root.level() - 1; page instanceof InteriorPage parent; level--) {
      int child =
          key != null ? parent.findChildByKey(key) : parent.findChildByIndex(0, index - start);
      start += parent.countEntries(0, child);
      page = readPage(parent.getPageNumber(child), level);
    }
    leaf = (PackedCollection) page;
    leafStart = start;
    return leaf;
  }

  Page readPage(long pageNumber, int level) {
    Page page = path[level];
    if (page == null || pathNumbers[level] != pageNumber) {
      page = loadPage(pageNumber, level);
      path[level] = page;
      pathNumbers[level] = pageNumber;
    }
    return page;
  }

  private Page loadPage(long pageNumber, int level) {
    WorkMeter.chargeWork(PAGE_UNITS);
    byte[] record = reader.apply(keys.getKey(pageNumber));
    if (record == null) {
      throw new IllegalStateException("pageNumber=" + pageNumber + " is missing from " + header);
    }
    return level > 0 ? new InteriorPage(record) : new PackedCollection(type, order, null, record);
  }
}
