package io.headwater.keyspace;

import io.headwater.record.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Uncommitted writes, with the meaning of the {@link Keyspace} methods of the same names. An
 * operation has one set, and each savepoint inside it another, which {@link #applyTo} merges into
 * the enclosing one. An empty set holds no collection, because every read has one too.
 */
public final class WriteSet {
  private @Nullable Map<Key, byte @Nullable []> records;
  private @Nullable Set<Key> writtenAndDeletedKeys;
  private @Nullable Set<Key> confirmedKeys;
  private @Nullable List<SpilledPages> spilledPages;
  private boolean beginsFlush;
  private long byteCount;
  private long subRowBytes;
  private int subRowCount;
  private int mergedWriteCount;

  public boolean containsKey(Key key) {
    return records != null && records.containsKey(key);
  }

  /** Returns null if this set deletes {@code key} or does not contain it. */
  public byte @Nullable [] getRecord(Key key) {
    return records == null ? null : records.get(key);
  }

  /**
   * Returns the last record of each key, or null for a delete, in the order of their first writes.
   * The caller must not modify the result.
   */
  public Map<Key, byte @Nullable []> getRecords() {
    return records == null ? Collections.<Key, byte @Nullable []>emptyMap() : records;
  }

  /** Returns the record of {@code key} among the spilled pages, or null. */
  public byte @Nullable [] findSpilledPage(Key key) {
    byte[] record = null;
    if (spilledPages != null && key.hasSuffix()) {
      for (int index = 0; record == null && index < spilledPages.size(); index++) {
        record = spilledPages.get(index).findPage(key);
      }
    }
    return record;
  }

  /** The caller must not modify the result. A record of this set replaces a spilled page. */
  public List<SpilledPages> getSpilledPages() {
    return spilledPages == null ? List.of() : spilledPages;
  }

  /** Returns whether the delete of {@code key} is a change even if the key was absent before. */
  public boolean isWrittenAndDeleted(Key key) {
    return writtenAndDeletedKeys != null && writtenAndDeletedKeys.contains(key);
  }

  /** The caller must not modify the result. */
  public Set<Key> getConfirmedKeys() {
    return confirmedKeys == null ? Set.of() : confirmedKeys;
  }

  public boolean beginsFlush() {
    return beginsFlush;
  }

  /** Returns the number of written and deleted keys. */
  public int getKeyCount() {
    return records == null ? 0 : records.size();
  }

  /** Returns how many of {@link #getKeyCount} are sub-rows. */
  public int getSubRowCount() {
    return subRowCount;
  }

  /** Returns the size of the written and deleted keys, and of their records. */
  public long getByteCount() {
    return byteCount;
  }

  public boolean exceedsByteLimit() {
    return byteCount > getByteLimit();
  }

  /** Returns the limit on {@link #getByteCount}, which sub-rows raise. */
  public long getByteLimit() {
    return Math.min(
        KeyValueService.MAX_OPERATION_BYTES + subRowBytes,
        KeyValueService.MAX_OPERATION_BYTES_WITH_PAGES);
  }

  /** Each confirmed key can add a row to the log entry, but counting them takes a pass. */
  public boolean exceedsKeyLimit(boolean countingConfirmedKeys) {
    long confirmedCount =
        countingConfirmedKeys && confirmedKeys != null
            ? confirmedKeys.stream().filter(key -> !containsKey(key)).count()
            : 0;
    return getKeyCount() + confirmedCount > KeyValueService.MAX_OPERATION_KEYS;
  }

  /** Returns how many writes a later one of the same key has replaced. */
  public int getMergedWriteCount() {
    return mergedWriteCount;
  }

  public void putRecord(Key key, byte[] record) {
    replaceRecord(key, record);
  }

  public void putSpilledPages(SpilledPages pages) {
    if (spilledPages == null) {
      spilledPages = new ArrayList<>();
    }
    spilledPages.add(pages);
  }

  public void deleteRecord(Key key) {
    if (replaceRecord(key, null) != null) {
      markWrittenAndDeleted(key);
    }
  }

  public void deleteWrittenRecord(Key key) {
    replaceRecord(key, null);
    markWrittenAndDeleted(key);
  }

  private void markWrittenAndDeleted(Key key) {
    if (writtenAndDeletedKeys == null) {
      writtenAndDeletedKeys = new HashSet<>();
    }
    writtenAndDeletedKeys.add(key);
  }

  public void confirmRecord(Key key) {
    if (confirmedKeys == null) {
      confirmedKeys = new LinkedHashSet<>();
    }
    confirmedKeys.add(key);
  }

  public void recordFlush() {
    beginsFlush = true;
  }

  /** Repeats the writes on {@code keyspace}. */
  public void applyTo(Keyspace keyspace) {
    if (spilledPages != null) {
      spilledPages.forEach(keyspace::putSpilledPages);
    }
    if (records != null) {
      for (Map.Entry<Key, byte @Nullable []> write : records.entrySet()) {
        byte[] record = write.getValue();
        if (record != null) {
          keyspace.putRecord(write.getKey(), record);
        } else if (isWrittenAndDeleted(write.getKey())) {
          keyspace.deleteWrittenRecord(write.getKey());
        } else {
          keyspace.deleteRecord(write.getKey());
        }
      }
    }
    if (confirmedKeys != null) {
      confirmedKeys.forEach(keyspace::confirmRecord);
    }
    if (beginsFlush) {
      keyspace.recordFlush();
    }
  }

  public void clear() {
    records = null;
    writtenAndDeletedKeys = null;
    confirmedKeys = null;
    spilledPages = null;
    beginsFlush = false;
    byteCount = 0;
    subRowBytes = 0;
    subRowCount = 0;
  }

  /** Returns the earlier result of {@link #getRecord}. */
  private byte @Nullable [] replaceRecord(Key key, byte @Nullable [] record) {
    if (records == null) {
      records = LinkedHashMap.newLinkedHashMap(1);
    }
    int keyCount = records.size();
    byte[] previous = records.put(key, record);
    int addedBytes = records.size() > keyCount ? key.getBytes().length : 0;
    addedBytes += (record == null ? 0 : record.length) - (previous == null ? 0 : previous.length);
    byteCount += addedBytes;
    if (key.hasSuffix()) {
      subRowBytes += addedBytes;
      subRowCount += records.size() - keyCount;
    } else if (records.size() == keyCount) {
      mergedWriteCount++;
    }
    return previous;
  }
}
