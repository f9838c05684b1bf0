package io.headwater.replication.synchronous;

import io.headwater.config.SynchronousKeys;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.SpillFile;
import io.headwater.keyspace.SpilledPages;
import io.headwater.record.Key;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records which synchronous keys one run of an operation reads and writes. */
final class ObservedKeyspace implements Keyspace {
  final Keyspace delegate;
  private final SynchronousKeys keys;
  private final Set<Key> readKeys = new LinkedHashSet<>();
  private long writtenGroups;

  ObservedKeyspace(Keyspace delegate, SynchronousKeys keys) {
    this.delegate = delegate;
    this.keys = keys;
  }

  Set<Key> getReadKeys() {
    return readKeys;
  }

  /** Returns a mask of {@link SlotGroups}. */
  long getWrittenGroups() {
    return writtenGroups;
  }

  @Override
  public byte @Nullable [] getRecord(Key key) {
    recordRead(key);
    return delegate.getRecord(key);
  }

  @Override
  public boolean hasRecord(Key key) {
    recordRead(key);
    return delegate.hasRecord(key);
  }

  @Override
  public long getExpiryMillis(Key key) {
    recordRead(key);
    return delegate.getExpiryMillis(key);
  }

  @Override
  public Version getChangeToken(Key key) {
    return delegate.getChangeToken(key);
  }

  @Override
  public boolean hasChangedSince(Key key, Version token) {
    recordRead(key);
    return delegate.hasChangedSince(key, token);
  }

  @Override
  public void recordListedKey(Key key) {
    recordRead(key);
    delegate.recordListedKey(key);
  }

  @Override
  public void putRecord(Key key, byte[] record) {
    recordWrite(key);
    delegate.putRecord(key, record);
  }

  @Override
  public void deleteRecord(Key key) {
    recordWrite(key);
    delegate.deleteRecord(key);
  }

  @Override
  public void deleteWrittenRecord(Key key) {
    recordWrite(key);
    delegate.deleteWrittenRecord(key);
  }

  @Override
  public void confirmRecord(Key key) {
    recordWrite(key);
    delegate.confirmRecord(key);
  }

  @Override
  public void checkSlotAccess(Key key) {
    delegate.checkSlotAccess(key);
  }

  @Override
  public long countStagedBytes() {
    return delegate.countStagedBytes();
  }

  @Override
  public int countStagedKeys() {
    return delegate.countStagedKeys();
  }

  @Override
  public SpillFile getSpillFile() {
    return delegate.getSpillFile();
  }

  @Override
  public void putSpilledPages(SpilledPages pages) {
    delegate.putSpilledPages(pages);
  }

  @Override
  public boolean mayCopyOnWrite() {
    return delegate.mayCopyOnWrite();
  }

  @Override
  public void recordFlush() {
    delegate.recordFlush();
  }

  @Override
  public long scanKeys(long cursor, int minimumCount, Consumer<Key> visitor) {
    return delegate.scanKeys(cursor, minimumCount, visitor);
  }

  @Override
  public long getEpoch() {
    return delegate.getEpoch();
  }

  @Override
  public long getOmittedKeyCount() {
    return delegate.getOmittedKeyCount();
  }

  @Override
  public long getKeyCount() {
    return delegate.getKeyCount();
  }

  @Override
  public long getTimeMillis() {
    return delegate.getTimeMillis();
  }

  @Override
  public boolean isTimeSliced() {
    return delegate.isTimeSliced();
  }

  private void recordRead(Key key) {
    if (keys.containsKey(key)) {
      readKeys.add(key);
    }
  }

  private void recordWrite(Key key) {
    if (keys.containsKey(key)) {
      writtenGroups |= SlotGroups.createMask(key.getSlotGroup());
    }
  }
}
