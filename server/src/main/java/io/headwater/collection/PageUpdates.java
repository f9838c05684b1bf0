package io.headwater.collection;

import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.WriteSet;
import org.jspecify.annotations.Nullable;

/** Changes pages in place, as a part of their write, so that they are replicated as deltas. */
final class PageUpdates implements PageSink {
  /** These leave a write room for its other keys, and for the headers of further collections. */
  static final int MAX_WRITE_BYTES = KeyValueService.MAX_OPERATION_BYTES_WITH_PAGES - (1 << 20);

  static final int MAX_WRITE_KEYS = KeyValueService.MAX_OPERATION_KEYS - 1000;

  /** The pages exceed what remains of the write. */
  static final class OverflowException extends RuntimeException {
    OverflowException() {
      super(null, null, false, false);
    }
  }

  private final Keyspace keyspace;
  private final PageKeys keys;
  private final WriteSet writes = new WriteSet();
  private final long maxBytes;
  private final int maxKeyCount;
  private long nextPageNumber;

  PageUpdates(Keyspace keyspace, PageTree tree) {
    this.keyspace = keyspace;
    keys = tree.keys;
    nextPageNumber = tree.header.nextPageNumber();
    maxBytes = MAX_WRITE_BYTES - keyspace.countStagedBytes();
    maxKeyCount = MAX_WRITE_KEYS - keyspace.countStagedKeys();
  }

  long getNextPageNumber() {
    return nextPageNumber;
  }

  @Override
  public long putPage(long pageNumber, byte[] record) {
    long assignedNumber = pageNumber == NEW_PAGE ? nextPageNumber++ : pageNumber;
    writes.putRecord(keys.getKey(assignedNumber), record);
    checkLimits();
    return assignedNumber;
  }

  @Override
  public void deletePage(long pageNumber) {
    writes.deleteRecord(keys.getKey(pageNumber));
    checkLimits();
  }

  @Override
  public byte @Nullable [] findPage(long pageNumber) {
    return writes.getRecord(keys.getKey(pageNumber));
  }

  void stagePages() {
    writes.applyTo(keyspace);
  }

  private void checkLimits() {
    if (writes.getByteCount() > maxBytes || writes.getKeyCount() > maxKeyCount) {
      throw new OverflowException();
    }
  }
}
