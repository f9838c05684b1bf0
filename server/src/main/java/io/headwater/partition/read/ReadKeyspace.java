package io.headwater.partition.read;

import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.QuarantinedKeyException;
import io.headwater.partition.changelog.RemovedKeys;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.repair.Quarantine;
import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.storage.PartitionView;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The keyspace of one read operation on a replica's applied state. */
final class ReadKeyspace implements Keyspace {
  /** A scan cursor is this many leading bits of a key hash, so it is valid on every replica. */
  private static final int CURSOR_BITS = 32;

  /** Bounds the time of one scan call, like a page of as many keys. */
  private static final int MAX_SKIPPED_KEYS = 4096;

  private final PartitionView view;
  private final RemovedKeys removedKeys;
  private final @Nullable CachedRecords cachedRecords;
  private final Map<Key, KeyState> committedStates;
  private final LongSupplier keyCounter;
  private final PartitionState state;
  private final boolean snapshot;
  private final long timeMillis;
  private final boolean timeSliced;
  private @Nullable Key lastKey;
  private byte @Nullable [] lastRecord;
  private boolean expiredKeyRead;
  private boolean metadataUncached;
  private boolean scanned;
  private long omittedKeyCount;

  /**
   * {@code cachedRecords} and {@code committedStates}, which {@code view} may not hold yet, are
   * read instead of {@code view}. Only if that is a {@code snapshot} with {@code state} are
   * quarantined keys refused.
   */
  ReadKeyspace(
      PartitionView view,
      RemovedKeys removedKeys,
      @Nullable CachedRecords cachedRecords,
      Map<Key, KeyState> committedStates,
      LongSupplier keyCounter,
      PartitionState state,
      boolean snapshot,
      long timeMillis,
      boolean timeSliced) {
    this.cachedRecords = cachedRecords;
    this.committedStates = committedStates;
    this.view = view;
    this.removedKeys = removedKeys;
    this.keyCounter = keyCounter;
    this.state = state;
    this.snapshot = snapshot;
    this.timeMillis = timeMillis;
    this.timeSliced = timeSliced;
  }

  @Override
  public boolean isTimeSliced() {
    return timeSliced;
  }

  /**
   * Returns whether the result is void, because the source must first delete a key that has
   * expired.
   */
  boolean isExpiredKeyRead() {
    // A scan cannot be repeated as a write, and it lists an expired key until its delete anyway.
    return expiredKeyRead && !scanned;
  }

  /** Returns whether the result is void, because the cache lacks the metadata of a missing key. */
  boolean isMetadataUncached() {
    return metadataUncached;
  }

  /** Returns the slot groups whose repair this read does not see. */
  long getUnpublishedGroups() {
    return state.getUnpublishedGroups();
  }

  boolean hasCommittedState() {
    return !committedStates.isEmpty();
  }

  @Override
  public byte @Nullable [] getRecord(Key key) {
    if (key.hasSuffix()) {
      return readPage(key);
    }
    checkKeyAccess(key);
    byte[] record = findCachedRecord(key);
    if (record == null) {
      KeyState committedState = committedStates.get(key);
      record = committedState != null ? committedState.record() : readRecord(key);
    } else if (record.length == 0) {
      return null;
    }
    if (record != null) {
      checkExpiry(Records.getExpiryMillis(record));
    }
    return record;
  }

  /** The header of a paged collection is never one of {@link #committedStates}. */
  private byte @Nullable [] readPage(Key key) {
    byte[] page = cachedRecords == null ? null : cachedRecords.findPage(key);
    if (page == null && !snapshot) {
      throw new SnapshotRequiredException();
    }
    return page != null ? page : view.getRecord(key);
  }

  private byte @Nullable [] findCachedRecord(Key key) {
    return cachedRecords == null ? null : cachedRecords.findRecord(key);
  }

  /** An operation on one key has no snapshot, so it must read that key only once. */
  private byte @Nullable [] readRecord(Key key) {
    if (lastKey == null || !key.equals(lastKey)) {
      lastRecord = view.getRecord(key);
      lastKey = key;
    }
    return lastRecord;
  }

  @Override
  public long getExpiryMillis(Key key) {
    KeyMetadata metadata = readMetadata(key);
    return metadata == null ? Records.NO_EXPIRY : metadata.expiryMillis();
  }

  @Override
  public Version getChangeToken(Key key) {
    KeyMetadata metadata = readMetadata(key);
    return metadata == null ? state.position() : metadata.version();
  }

  @Override
  public boolean hasChangedSince(Key key, Version token) {
    KeyMetadata metadata = readMetadata(key);
    if (metadata == null) {
      return removedKeys.mayHaveChangedAfter(key, token);
    }
    // The token of a replica that has purged the tombstone is a later position.
    return metadata.isTombstone()
        ? metadata.version().isAfter(token)
        : !metadata.version().equals(token);
  }

  @Override
  public long getEpoch() {
    return state.position().epoch();
  }

  private @Nullable KeyMetadata readMetadata(Key key) {
    checkKeyAccess(key);
    byte[] cachedRecord = findCachedRecord(key);
    if (cachedRecord != null && cachedRecord.length == 0) {
      metadataUncached = true;
      return null;
    }
    KeyState committedState = committedStates.get(key);
    KeyMetadata metadata =
        committedState != null ? committedState.metadata() : view.getMetadata(key);
    if (metadata != null) {
      checkExpiry(metadata.expiryMillis());
    }
    return metadata;
  }

  @Override
  public void putRecord(Key key, byte[] record) {
    throw new UnsupportedOperationException("a read operation cannot write key=" + key);
  }

  @Override
  public void deleteRecord(Key key) {
    throw new UnsupportedOperationException("a read operation cannot delete key=" + key);
  }

  @Override
  public long scanKeys(long cursor, int minimumCount, Consumer<Key> visitor) {
    scanned = true;
    var scan =
        new BiPredicate<Key, KeyMetadata>() {
          private int visitedCount;
          private int skippedCount;
          private long lastPrefix = -1;
          private long nextCursor;

          @Override
          public boolean test(Key key, KeyMetadata metadata) {
            long prefix = key.getHash() >>> (Long.SIZE - CURSOR_BITS);
            if ((visitedCount >= Math.max(1, minimumCount) || skippedCount >= MAX_SKIPPED_KEYS)
                && prefix != lastPrefix) {
              nextCursor = prefix;
              return false;
            }
            lastPrefix = prefix;
            if (metadata.isTombstone() || key.hasSuffix()) {
              skippedCount++;
            } else if (isQuarantined(key)) {
              skippedCount++;
              omittedKeyCount++;
            } else {
              visitedCount++;
              visitor.accept(key);
            }
            return true;
          }
        };
    view.scanMetadata(
        new HashRange(cursor << (Long.SIZE - CURSOR_BITS), HashRange.ALL.last()), scan);
    return scan.nextCursor;
  }

  @Override
  public long getOmittedKeyCount() {
    return omittedKeyCount;
  }

  @Override
  public long getKeyCount() {
    return keyCounter.getAsLong();
  }

  @Override
  public long getTimeMillis() {
    return timeMillis;
  }

  @Override
  public void checkSlotAccess(Key key) {
    if (snapshot && Quarantine.containsSlot(view, state, key)) {
      throw new QuarantinedKeyException();
    }
  }

  private void checkKeyAccess(Key key) {
    if (isQuarantined(key)) {
      throw new QuarantinedKeyException();
    }
  }

  private boolean isQuarantined(Key key) {
    return snapshot && Quarantine.containsKey(view, state, key);
  }

  private void checkExpiry(long expiryMillis) {
    expiredKeyRead |= state.role() == PartitionRole.SOURCE && expiryMillis <= timeMillis;
  }
}
