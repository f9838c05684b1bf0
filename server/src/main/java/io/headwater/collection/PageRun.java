package io.headwater.collection;

import io.headwater.collection.InteriorPage.Child;
import io.headwater.collection.PagedHeader.Root;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.SpillFile;
import io.headwater.keyspace.SpilledPages;
import io.headwater.keyspace.WorkMeter;
import io.headwater.record.Key;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * New pages with consecutive numbers: those of a new collection, or of a copy-on-write edit. It
 * changes no stored page, so it can have any size (journal/decisions/spilled-writes.md).
 *
 * <p>A parent is put after its children, and the pages are stored in reverse order. So every stored
 * page can be reached from the guard, whose number precedes those of the pages.
 */
final class PageRun implements PageSink, SpilledPages {
  /** The pages of a new collection are spilled if they would take its write above this. */
  static final int MAX_STAGED_BYTES = 8 << 20;

  /** The numbers of copied pages begin here, far above any {@link PagedHeader#nextPageNumber}. */
  private static final long FIRST_COPY_NUMBER = 1L << 48;

  /** A <i>directory</i> is an interior page that only lists pages for their deletion. */
  private static final int DIRECTORY_PAGE_COUNT = 160;

  final PageKeys keys;
  private final Keyspace keyspace;
  private final long guardNumber;

  /** The pages until they are spilled. */
  private final List<byte[]> bufferedPages = new ArrayList<>();

  private @Nullable SpillFile file;
  private final IntArrayList fileIndexes = new IntArrayList();
  private final LongArrayList replacedNumbers = new LongArrayList();
  private long byteCount;
  private byte @Nullable [] guardRecord;

  private PageRun(Keyspace keyspace, PageKeys keys, long guardNumber) {
    this.keyspace = keyspace;
    this.keys = keys;
    this.guardNumber = guardNumber;
  }

  /** Starts a new collection in the slot of {@code key}. End it with {@link #stageCollection}. */
  static PageRun startCollection(Keyspace keyspace, Key key) {
    return new PageRun(keyspace, new PageKeys(key, PageKeys.allocateIds(keyspace, key, 1)), 0);
  }

  /** Starts a copy-on-write edit of {@code tree}. End it with {@link #stageEdit}. */
  static PageRun startEdit(Keyspace keyspace, PageTree tree) {
    // The header cannot reserve the numbers, because an edit that fails leaves it unchanged.
    long firstId = PageKeys.allocateIds(keyspace, tree.keys.getKey(0), 1);
    var run = new PageRun(keyspace, tree.keys, FIRST_COPY_NUMBER + firstId);
    run.file = keyspace.getSpillFile();
    return run;
  }

  long getNextPageNumber() {
    return guardNumber + 1 + getPageCount();
  }

  @Override
  public long putPage(long pageNumber, byte[] record) {
    if (pageNumber != NEW_PAGE) {
      deletePage(pageNumber);
    }
    long assignedNumber = getNextPageNumber();
    WorkMeter.chargeWork(record.length);
    byteCount += record.length;
    bufferedPages.add(record);
    if (file == null
        && (keyspace.countStagedBytes() + byteCount > MAX_STAGED_BYTES
            || keyspace.countStagedKeys() + bufferedPages.size() > PageUpdates.MAX_WRITE_KEYS)) {
      file = keyspace.getSpillFile();
    }
    if (file != null) {
      for (byte[] page : bufferedPages) {
        fileIndexes.add(file.appendRecord(page));
      }
      bufferedPages.clear();
    }
    return assignedNumber;
  }

  @Override
  public void deletePage(long pageNumber) {
    replacedNumbers.add(pageNumber);
  }

  @Override
  public byte @Nullable [] findPage(long pageNumber) {
    long index = pageNumber - guardNumber - 1;
    if (index < 0 || index >= getPageCount()) {
      return null;
    }
    return file == null
        ? bufferedPages.get((int) index)
        : file.readRecord(fileIndexes.getInt((int) index));
  }

  /** Adds the pages of the new collection that has {@code header} to the write. */
  void stageCollection(PagedHeader header) {
    if (file == null) {
      for (int index = 0; index < bufferedPages.size(); index++) {
        keyspace.putRecord(keys.getKey(index + 1L), bufferedPages.get(index));
      }
    } else {
      guardRecord = GarbageRow.createRecord(header);
      keyspace.putSpilledPages(this);
      keyspace.deleteRecord(getGuardKey());
    }
  }

  /**
   * Adds the pages of the edit to the write, which turns the guard into a garbage row of the
   * replaced pages. The new roots cannot be in the guard, since they also reach unchanged pages.
   */
  void stageEdit() {
    List<Root> garbage = putDirectories(replacedNumbers.size(), replacedNumbers::getLong);
    List<Root> guard = putDirectories(getPageCount(), index -> guardNumber + 1 + index);
    guard.forEach(directory -> garbage.add(new Root(directory.pageNumber(), 0)));
    guardRecord = GarbageRow.encodeRecord(guard);
    PageKeys.allocateIds(keyspace, getGuardKey(), getPageCount());
    keyspace.putSpilledPages(this);
    keyspace.putRecord(getGuardKey(), GarbageRow.encodeRecord(garbage));
  }

  private List<Root> putDirectories(int pageCount, IntToLongFunction pageNumbers) {
    List<Root> directories = new ArrayList<>();
    for (int start = 0; start < pageCount; start += DIRECTORY_PAGE_COUNT) {
      List<Child> children = new ArrayList<>();
      for (int index = start; index < Math.min(pageCount, start + DIRECTORY_PAGE_COUNT); index++) {
        children.add(new Child(0, pageNumbers.applyAsLong(index), SortKey.ZERO));
      }
      directories.add(
          new Root(putPage(NEW_PAGE, InteriorPage.createPage(children).getRecord()), 1));
    }
    return directories;
  }

  @Override
  public Key getGuardKey() {
    return keys.getKey(guardNumber);
  }

  @Override
  public byte[] getGuardRecord() {
    return Objects.requireNonNull(guardRecord);
  }

  @Override
  public int getPageCount() {
    return bufferedPages.size() + fileIndexes.size();
  }

  @Override
  public long getByteCount() {
    return byteCount;
  }

  @Override
  public Key getPageKey(int index) {
    return keys.getKey(guardNumber + getPageCount() - index);
  }

  @Override
  public byte @Nullable [] findPage(Key key) {
    return findPage(keys.findPageNumber(key));
  }
}
