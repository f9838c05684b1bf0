package io.headwater.keyspace;

import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.Version;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition as an {@link Operation} sees it, its own changes included. At the source an expired
 * key is absent. At a sink it stays until the source's delete arrives, so its expiry time may have
 * passed.
 */
public interface Keyspace {
  /** Returns the record of {@code key}, which the caller must not modify, or null. */
  byte @Nullable [] getRecord(Key key);

  /** Returns whether {@link #getRecord} is not null. A write operation reads no record for that. */
  default boolean hasRecord(Key key) {
    return getRecord(key) != null;
  }

  /**
   * Throws {@link QuarantinedKeyException} if the slot of {@code key} has a quarantined key. The
   * methods that read one key throw it for that key alone.
   */
  default void checkSlotAccess(Key key) {}

  /**
   * Returns the expiry time of {@code key}, or {@link Records#NO_EXPIRY} if it has none or is
   * absent.
   */
  default long getExpiryMillis(Key key) {
    byte[] record = getRecord(key);
    return record == null ? Records.NO_EXPIRY : Records.getExpiryMillis(record);
  }

  /** Returns the argument for a later {@link #hasChangedSince}. */
  Version getChangeToken(Key key);

  /**
   * Returns whether another operation has written or deleted {@code key} since {@code token} was
   * taken; for an absent key, also if the replica cannot tell. A result of false also holds for the
   * records that this operation has read before.
   */
  boolean hasChangedSince(Key key, Version token);

  /** Returns the epoch of the partition's position. Change tokens compare only within one. */
  long getEpoch();

  /** Takes ownership of {@code record}. Only an operation submitted as a write may call this. */
  void putRecord(Key key, byte[] record);

  /** Call this for a missing key too: a delete may have to override a lost write. */
  void deleteRecord(Key key);

  /**
   * Deletes a key that the operation has written without passing the record on. That counts as a
   * change even if the key was absent before.
   */
  default void deleteWrittenRecord(Key key) {
    deleteRecord(key);
  }

  /**
   * Notes a write that has found its effect on {@code key} present. The key keeps its version, but
   * a lost write of it must not be applied over it.
   */
  default void confirmRecord(Key key) {}

  /** Returns at least the size of the keys and records that the operation has written so far. */
  default long countStagedBytes() {
    return 0;
  }

  /** Like {@link #countStagedBytes}, for their number. */
  default int countStagedKeys() {
    return 0;
  }

  /**
   * Returns the temporary file of this run of a write.
   *
   * @throws TimeSliceException on a thread that must not wait for the disk
   */
  default SpillFile getSpillFile() {
    throw new UnsupportedOperationException("only a write operation has a spill file");
  }

  /** Like {@link #putRecord} for each of {@code pages}, whose keys were never used. */
  default void putSpilledPages(SpilledPages pages) {
    throw new UnsupportedOperationException("only a write operation stores pages");
  }

  /**
   * Returns whether the site's {@code cluster_version} lets a live collection have garbage rows.
   */
  default boolean mayCopyOnWrite() {
    return true;
  }

  /** Notes that a flush of the partition begins. It also overrides lost writes of absent keys. */
  default void recordFlush() {}

  /**
   * Visits at least {@code minimumCount} keys, from {@code cursor} on, unless the partition ends or
   * thousands of sub-rows or deleted or quarantined keys precede them. Only an operation submitted
   * as a read may call this.
   *
   * @param cursor a position below 2^32, which is the same on every replica; 0 for the first key
   * @return the next cursor, or 0 after the last key
   */
  long scanKeys(long cursor, int minimumCount, Consumer<Key> visitor);

  /** Notes that the result names {@code key}, which {@link #scanKeys} has visited. */
  default void recordListedKey(Key key) {}

  /** Returns the number of quarantined keys that the calls of {@link #scanKeys} have passed. */
  default long getOmittedKeyCount() {
    return 0;
  }

  long getKeyCount();

  /** Returns the wall-clock time of the operation. */
  long getTimeMillis();

  /**
   * Returns whether scripts that outlast {@link Operation#SCRIPT_TIME_SLICE} should throw {@link
   * TimeSliceException}, to be repeated on a thread that no other slot waits for.
   */
  default boolean isTimeSliced() {
    return false;
  }
}
