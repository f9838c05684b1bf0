package io.headwater.collection;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Records;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A page above the leaves of a {@link PageTree}. Its children have a fixed size, so it is searched
 * without parsing. The payload is:
 *
 * <pre>
 * child count (4) | children | the members of the separators
 * child: entry count of its subtree (4) | page number (8) | separator's prefix (8) | end of its member (4)
 * </pre>
 *
 * <p>A separator is above all keys of the previous child, and at most the keys of its own. That of
 * the first child has no meaning, and neither has any in a list.
 */
final class InteriorPage implements Page {
  private static final int COUNT_OFFSET = 1;
  private static final int CHILDREN_OFFSET = COUNT_OFFSET + Integer.BYTES;
  private static final int PAGE_NUMBER_OFFSET = Integer.BYTES;
  private static final int PREFIX_OFFSET = PAGE_NUMBER_OFFSET + Long.BYTES;
  private static final int MEMBER_END_OFFSET = PREFIX_OFFSET + Long.BYTES;
  private static final int CHILD_BYTES = MEMBER_END_OFFSET + Integer.BYTES;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  record Child(int entryCount, long pageNumber, SortKey separator) {
    int countBytes() {
      return CHILD_BYTES + separator.member().length;
    }
  }

  private final byte[] record;
  private final int count;

  InteriorPage(byte[] record) {
    this.record = record;
    count = (int) INT_VIEW.get(record, COUNT_OFFSET);
  }

  static InteriorPage createPage(List<Child> children) {
    int memberBytes = children.stream().mapToInt(child -> child.separator.member().length).sum();
    int payloadBytes = Integer.BYTES + CHILD_BYTES * children.size() + memberBytes;
    ByteWriter writer = Records.startRecord(ValueType.STRING.code, Records.NO_EXPIRY, payloadBytes);
    writer.writeInt(children.size());
    int memberEnd = 0;
    for (Child child : children) {
      memberEnd += child.separator.member().length;
      writer.writeInt(child.entryCount).writeLong(child.pageNumber);
      writer.writeLong(child.separator.prefix()).writeInt(memberEnd);
    }
    children.forEach(child -> writer.writeBytes(child.separator.member()));
    return new InteriorPage(writer.getBuffer());
  }

  /** Returns a copy, on which {@link #setChild} may be called until it is stored. */
  InteriorPage copyPage() {
    return new InteriorPage(record.clone());
  }

  void setChild(int child, int entryCount, long pageNumber) {
    INT_VIEW.set(record, getOffset(child), entryCount);
    LONG_VIEW.set(record, getOffset(child) + PAGE_NUMBER_OFFSET, pageNumber);
  }

  @Override
  public byte[] getRecord() {
    return record;
  }

  @Override
  public int getCount() {
    return count;
  }

  int getEntryCount(int child) {
    return (int) INT_VIEW.get(record, getOffset(child));
  }

  long getPageNumber(int child) {
    return (long) LONG_VIEW.get(record, getOffset(child) + PAGE_NUMBER_OFFSET);
  }

  @Override
  public SortKey getSeparator(int child) {
    return new SortKey(
        getPrefix(child), Arrays.copyOfRange(record, findMember(child), findMember(child + 1)));
  }

  /** Returns a modifiable list of the children from {@code start} to {@code end}, exclusive. */
  List<Child> listChildren(int start, int end) {
    List<Child> children = new ArrayList<>();
    for (int child = start; child < end; child++) {
      children.add(new Child(getEntryCount(child), getPageNumber(child), getSeparator(child)));
    }
    return children;
  }

  @Override
  public int countBytes(int start, int end) {
    return CHILD_BYTES * (end - start) + findMember(end) - findMember(start);
  }

  @Override
  public int countEntries() {
    return countEntries(0, count);
  }

  /**
   * Returns the number of entries below the children from {@code start} to {@code end}, exclusive.
   */
  int countEntries(int start, int end) {
    int entryCount = 0;
    for (int child = start; child < end; child++) {
      entryCount += getEntryCount(child);
    }
    return entryCount;
  }

  @Override
  public Page copyItems(int start, int end) {
    return createPage(listChildren(start, end));
  }

  @Override
  public Page joinItems(SortKey separator, Page next) {
    var right = (InteriorPage) next;
    List<Child> children = listChildren(0, count);
    children.add(new Child(right.getEntryCount(0), right.getPageNumber(0), separator));
    children.addAll(right.listChildren(1, right.count));
    return createPage(children);
  }

  /**
   * Returns the child that holds the entry {@code index} entries after the start of {@code first}.
   */
  int findChildByIndex(int first, int index) {
    int child = first;
    int end = getEntryCount(child);
    while (end <= index) {
      end += getEntryCount(++child);
    }
    return child;
  }

  /** Returns the child in which {@code key} belongs. */
  int findChildByKey(SortKey key) {
    int low = 1;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareSeparator(middle, key) > 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low - 1;
  }

  private int compareSeparator(int child, SortKey key) {
    int result = Long.compare(getPrefix(child), key.prefix());
    return result != 0
        ? result
        : Arrays.compareUnsigned(
            record, findMember(child), findMember(child + 1), key.member(), 0, key.member().length);
  }

  private long getPrefix(int child) {
    return (long) LONG_VIEW.get(record, getOffset(child) + PREFIX_OFFSET);
  }

  /** Returns the offset of the member of the separator of {@code child}, or of the record's end. */
  private int findMember(int child) {
    return getOffset(count)
        + (child == 0 ? 0 : (int) INT_VIEW.get(record, getOffset(child - 1) + MEMBER_END_OFFSET));
  }

  private static int getOffset(int child) {
    return CHILDREN_OFFSET + CHILD_BYTES * child;
  }
}
