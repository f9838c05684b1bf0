package io.headwater.command;

import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.SpillFile;
import io.headwater.keyspace.SpilledPages;
import io.headwater.keyspace.WorkMeter;
import io.headwater.keyspace.WriteSet;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A savepoint of a keyspace, which sees the changes only at {@link #commitChanges}. Savepoints
 * nest: a transaction has one, and so has each of its commands.
 */
public final class StagedKeyspace implements Keyspace {
  private final Keyspace parent;
  private final WriteSet writes = new WriteSet();

  public StagedKeyspace(Keyspace parent) {
    this.parent = parent;
  }

  /** Returns the size of the keys and records that {@link #commitChanges} would write. */
  public long getChangedBytes() {
    long byteCount = writes.getByteCount();
    for (int index = 0; index < writes.getSpilledPages().size(); index++) {
      byteCount += writes.getSpilledPages().get(index).getByteCount();
    }
    return byteCount;
  }

  public int getChangedKeyCount() {
    return writes.getKeyCount();
  }

  public void commitChanges() {
    writes.applyTo(parent);
    writes.clear();
  }

  void discardChanges() {
    writes.clear();
  }

  @Override
  public byte @Nullable [] getRecord(Key key) {
    byte[] record = writes.containsKey(key) ? writes.getRecord(key) : getUnchangedRecord(key);
    WorkMeter.chargeWork(WorkMeter.MEMBER_UNITS + (record == null ? 0L : record.length));
    return record;
  }

  private byte @Nullable [] getUnchangedRecord(Key key) {
    byte[] spilled = writes.findSpilledPage(key);
    return spilled != null ? spilled : parent.getRecord(key);
  }

  @Override
  public boolean hasRecord(Key key) {
    return writes.containsKey(key) ? writes.getRecord(key) != null : parent.hasRecord(key);
  }

  @Override
  public void putRecord(Key key, byte[] record) {
    writes.putRecord(key, record);
    chargeWrite(record.length);
  }

  @Override
  public void deleteRecord(Key key) {
    writes.deleteRecord(key);
    chargeWrite(0);
  }

  @Override
  public void deleteWrittenRecord(Key key) {
    writes.deleteWrittenRecord(key);
    chargeWrite(0);
  }

  @Override
  public void confirmRecord(Key key) {
    writes.confirmRecord(key);
  }

  @Override
  public long countStagedBytes() {
    return parent.countStagedBytes() + writes.getByteCount();
  }

  @Override
  public int countStagedKeys() {
    return parent.countStagedKeys() + writes.getKeyCount();
  }

  @Override
  public SpillFile getSpillFile() {
    return parent.getSpillFile();
  }

  @Override
  public void putSpilledPages(SpilledPages pages) {
    writes.putSpilledPages(pages);
  }

  @Override
  public boolean mayCopyOnWrite() {
    return parent.mayCopyOnWrite();
  }

  @Override
  public void recordFlush() {
    writes.recordFlush();
  }

  private void chargeWrite(long recordBytes) {
    WorkMeter.chargeWork(WorkMeter.MEMBER_UNITS + recordBytes);
    if (writes.exceedsKeyLimit(/* countingConfirmedKeys= */ false)) {
      throw CommandException.createLimitError(
          "ERR write exceeds the limit of "
              + KeyValueService.MAX_OPERATION_KEYS
              + " keys"
              + describePages(writes.getSubRowCount()));
    }
    if (writes.exceedsByteLimit()) {
      // The rest of the write is not run, so its size is unknown.
      throw CommandException.createLimitError(
          "ERR write of at least %d bytes exceeds the limit of %d bytes%s"
              .formatted(
                  writes.getByteCount(),
                  writes.getByteLimit(),
                  describePages(writes.getSubRowCount())));
    }
  }

  private static String describePages(int pageCount) {
    return pageCount == 0 ? "" : ", counting " + pageCount + " pages of large collections";
  }

  @Override
  public void checkSlotAccess(Key key) {
    parent.checkSlotAccess(key);
  }

  /** Returns the parent's token, which ignores staged changes. */
  @Override
  public Version getChangeToken(Key key) {
    return parent.getChangeToken(key);
  }

  @Override
  public boolean hasChangedSince(Key key, Version token) {
    return parent.hasChangedSince(key, token);
  }

  @Override
  public long getEpoch() {
    return parent.getEpoch();
  }

  @Override
  public long scanKeys(long cursor, int minimumCount, Consumer<Key> visitor) {
    return parent.scanKeys(cursor, minimumCount, visitor);
  }

  @Override
  public void recordListedKey(Key key) {
    parent.recordListedKey(key);
  }

  @Override
  public long getOmittedKeyCount() {
    return parent.getOmittedKeyCount();
  }

  @Override
  public long getKeyCount() {
    return parent.getKeyCount();
  }

  @Override
  public long getTimeMillis() {
    return parent.getTimeMillis();
  }

  @Override
  public boolean isTimeSliced() {
    return parent.isTimeSliced();
  }
}
