package io.headwater.collection;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.collection.PagedHeader.Root;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * The sub-row that lists the remaining subtrees of a deleted collection, or the pages that a {@link
 * PageRun} has left unreachable. Its payload is a stack of {@link Root}s. Its expiry time is 0,
 * which has passed on every site's clock, so whichever replica leads the source finds it among the
 * expired keys, and continues the deletion.
 */
public final class GarbageRow {
  private GarbageRow() {}

  /** Returns the key of the row for the collection that has {@code header} at {@code key}. */
  public static Key getKey(Key key, PagedHeader header) {
    return new PageKeys(key, header.collectionId()).getKey(0);
  }

  public static byte[] createRecord(PagedHeader header) {
    return encodeRecord(
        header.memberRoot().equals(Root.NONE)
            ? List.of(header.entryRoot())
            : List.of(header.entryRoot(), header.memberRoot()));
  }

  /**
   * Deletes up to {@code maxPageCount} pages of the row at {@code rowKey}, and returns their
   * number.
   */
  public static int deletePages(Keyspace keyspace, Key rowKey, int maxPageCount) {
    byte[] record = keyspace.getRecord(rowKey);
    if (record == null) {
      return 0;
    }
    int offset = Records.getPayloadOffset(record);
    List<Root> subtrees = new ArrayList<>();
    for (var reader = new ByteReader(record, offset, record.length - offset);
        reader.getRemaining() > 0; ) {
      subtrees.add(Root.readFrom(reader));
    }
    PageKeys keys = PageKeys.findCollection(rowKey);
    int pageCount = 0;
    for (; pageCount < maxPageCount && !subtrees.isEmpty(); pageCount++) {
      Root subtree = subtrees.removeLast();
      Key pageKey = keys.getKey(subtree.pageNumber());
      byte[] interior = subtree.level() == 0 ? null : keyspace.getRecord(pageKey);
      if (interior != null) {
        var page = new InteriorPage(interior);
        for (int child = 0; child < page.getCount(); child++) {
          subtrees.add(new Root(page.getPageNumber(child), subtree.level() - 1));
        }
      }
      keyspace.deleteRecord(pageKey);
    }
    if (subtrees.isEmpty()) {
      keyspace.deleteRecord(rowKey);
    } else {
      keyspace.putRecord(rowKey, encodeRecord(subtrees));
    }
    return pageCount;
  }

  static byte[] encodeRecord(List<Root> subtrees) {
    var payload = new ByteWriter();
    subtrees.forEach(subtree -> subtree.writeTo(payload));
    return Records.createRecord(
        ValueType.STRING.code, 0, payload.getBuffer(), 0, payload.getLength());
  }
}
