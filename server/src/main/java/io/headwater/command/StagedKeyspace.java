package io.headwater.command;

import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.WorkMeter;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects changes to a keyspace, which sees them only at {@link #commitChanges}. */
public final class StagedKeyspace implements Keyspace {
  private static final byte[] DELETED = new byte[0];

  private final Keyspace parent;
  private @Nullable Map<Key, byte[]> changes;
  private @Nullable Set<Key> writtenAndDeletedKeys;
  private @Nullable Set<Key> confirmedKeys;
  private long changedBytes;

  public StagedKeyspace(Keyspace parent) {
    this.parent = parent;
  }

  /** Returns the size of the keys and records that {@link #commitChanges} would write. */
  public long getChangedBytes() {
    return changedBytes;
  }

  public int getChangedKeyCount() {
    return changes == null ? 0 : changes.size();
  }

  public void commitChanges() {
    if (changes != null) {
      for (Map.Entry<Key, byte[]> change : changes.entrySet()) {
        if (change.getValue().length > 0) {
          parent.putRecord(change.getKey(), change.getValue());
        } else if (writtenAndDeletedKeys != null
            && writtenAndDeletedKeys.contains(change.getKey())) {
          parent.deleteWrittenRecord(change.getKey());
        } else {
          parent.deleteRecord(change.getKey());
        }
      }
    }
    if (confirmedKeys != null) {
      confirmedKeys.forEach(parent::confirmRecord);
    }
    discardChanges();
  }

  void discardChanges() {
    changes = null;
    writtenAndDeletedKeys = null;
    confirmedKeys = null;
    changedBytes = 0;
  }

  @Override
  public byte @Nullable [] getRecord(Key key) {
    byte[] record = changes == null ? null : changes.get(key);
    if (record == null) {
      record = parent.getRecord(key);
    }
    WorkMeter.chargeWork(WorkMeter.MEMBER_UNITS + (record == null ? 0L : record.length));
    return record == null || record.length == 0 ? null : record;
  }

  @Override
  public boolean hasRecord(Key key) {
    byte[] record = changes == null ? null : changes.get(key);
    return record == null ? parent.hasRecord(key) : record.length > 0;
  }

  @Override
  public void putRecord(Key key, byte[] record) {
    WorkMeter.chargeWork(WorkMeter.MEMBER_UNITS + (long) record.length);
    if (changes == null) {
      changes = LinkedHashMap.newLinkedHashMap(1);
    }
    byte[] previous = changes.put(key, record);
    changedBytes += record.length + (previous == null ? key.getBytes().length : -previous.length);
    if (changes.size() > KeyValueService.MAX_OPERATION_KEYS) {
      throw new CommandException(
          "ERR write exceeds the limit of " + KeyValueService.MAX_OPERATION_KEYS + " keys");
    }
    if (changedBytes > KeyValueService.MAX_OPERATION_BYTES) {
      throw CommandException.createSizeError(
          "write", changedBytes, KeyValueService.MAX_OPERATION_BYTES);
    }
  }

  @Override
  public void deleteRecord(Key key) {
    if (changes != null && changes.getOrDefault(key, DELETED).length > 0) {
      deleteWrittenRecord(key);
    } else {
      putRecord(key, DELETED);
    }
  }

  @Override
  public void deleteWrittenRecord(Key key) {
    if (writtenAndDeletedKeys == null) {
      writtenAndDeletedKeys = new HashSet<>();
    }
    writtenAndDeletedKeys.add(key);
    putRecord(key, DELETED);
  }

  @Override
  public void confirmRecord(Key key) {
    if (confirmedKeys == null) {
      confirmedKeys = new LinkedHashSet<>();
    }
    confirmedKeys.add(key);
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
