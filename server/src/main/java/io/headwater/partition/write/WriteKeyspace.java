package io.headwater.partition.write;

import io.headwater.collection.PageWrites;
import io.headwater.collection.PagedHeader;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.SpillFile;
import io.headwater.keyspace.SpilledPages;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.keyspace.WriteSet;
import io.headwater.partition.leader.KeyStates;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.UnappliedChanges;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Records;
import io.headwater.record.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keyspace of one write operation. It stages changes, so an operation takes effect whole or not
 * at all.
 */
final class WriteKeyspace implements Keyspace {
  private static final int MAX_SMALL_REWRITE_BYTES = 64 << 10;

  private final PartitionLeader leader;
  private final KeyStates states;
  private final long timeMillis;
  private final boolean timeSliced;

  /** Null on the partition's scheduler. */
  private final @Nullable PageSpooler spooler;

  private final WriteSet writes = new WriteSet();

  /** The index in {@link #writes} of each key that is deleted because it has expired. */
  private final Map<Key, Integer> expiredKeyIndexes = new HashMap<>();

  private @Nullable Map<Key, byte @Nullable []> deltas;
  private @Nullable Key lastAccessedKey;
  private boolean accessesSeveralKeys;
  private int expiringRecordCount;
  private int createdPageCount;
  private UnappliedChanges.@Nullable PendingEntry entry;

  WriteKeyspace(PartitionLeader leader, KeyStates states, long timeMillis, boolean timeSliced) {
    this(leader, states, timeMillis, timeSliced, null);
  }

  WriteKeyspace(
      PartitionLeader leader,
      KeyStates states,
      long timeMillis,
      boolean timeSliced,
      @Nullable PageSpooler spooler) {
    this.spooler = spooler;
    this.leader = leader;
    this.states = states;
    this.timeMillis = timeMillis;
    this.timeSliced = timeSliced;
  }

  @Override
  public byte @Nullable [] getRecord(Key key) {
    recordAccess(key);
    if (writes.containsKey(key)) {
      return writes.getRecord(key);
    }
    byte[] spilled = writes.findSpilledPage(key);
    if (spilled != null) {
      return spilled;
    }
    KeyState state = states.getKeyState(key);
    return state == null || deleteIfExpired(key, state.metadata()) ? null : state.record();
  }

  @Override
  public boolean hasRecord(Key key) {
    recordAccess(key);
    if (writes.containsKey(key)) {
      return writes.getRecord(key) != null;
    }
    KeyMetadata metadata = states.getKeyMetadata(key);
    return metadata != null && !metadata.isTombstone() && !deleteIfExpired(key, metadata);
  }

  @Override
  public Version getChangeToken(Key key) {
    KeyMetadata metadata = states.getKeyMetadata(key);
    if (metadata == null) {
      return leader.getPendingState().getState().position();
    }
    Integer index = hasRecord(key) ? null : expiredKeyIndexes.get(key);
    if (index == null) {
      return metadata.version();
    }
    // The version that writeChanges will give the key's tombstone.
    Version position = leader.getPendingState().getState().position();
    return new Version(position.epoch(), position.sequence() + index + 1);
  }

  @Override
  public boolean hasChangedSince(Key key, Version token) {
    recordAccess(key);
    KeyMetadata metadata = states.getKeyMetadata(key);
    if (metadata != null) {
      // The token of a sink that has purged the tombstone is a later position.
      return metadata.isTombstone()
          ? metadata.version().isAfter(token)
          : !getChangeToken(key).equals(token);
    }
    return leader.mayHavePurgedChangeAfter(key, token);
  }

  @Override
  public long getEpoch() {
    return leader.getPendingState().getState().position().epoch();
  }

  @Override
  public void putRecord(Key key, byte[] record) {
    long expiryMillis = Records.getExpiryMillis(record);
    if (expiryMillis <= timeMillis && !key.hasSuffix()) {
      deleteRecord(key);
    } else {
      expiringRecordCount += expiryMillis == Records.NO_EXPIRY ? 0 : 1;
      recordAccess(key);
      writes.putRecord(key, record);
    }
  }

  @Override
  public void deleteRecord(Key key) {
    recordAccess(key);
    writes.deleteRecord(key);
  }

  @Override
  public void deleteWrittenRecord(Key key) {
    recordAccess(key);
    writes.deleteWrittenRecord(key);
  }

  @Override
  public void confirmRecord(Key key) {
    recordAccess(key);
    writes.confirmRecord(key);
  }

  @Override
  public long countStagedBytes() {
    return writes.getByteCount();
  }

  @Override
  public int countStagedKeys() {
    return writes.getKeyCount();
  }

  @Override
  public SpillFile getSpillFile() {
    if (spooler != null) {
      return spooler.getFile();
    }
    throw timeSliced
        ? new TimeSliceException()
        : new IllegalStateException("a write that needs a spill file has failed on the read pool");
  }

  @Override
  public void putSpilledPages(SpilledPages pages) {
    writes.putSpilledPages(pages);
  }

  /** On the partition's scheduler, {@link #getSpillFile} leaves the decision to the next run. */
  @Override
  public boolean mayCopyOnWrite() {
    return spooler == null || spooler.mayCopyOnWrite;
  }

  @Override
  public void recordFlush() {
    writes.recordFlush();
  }

  @Override
  public long scanKeys(long cursor, int minimumCount, Consumer<Key> visitor) {
    throw new UnsupportedOperationException("a write operation cannot scan keys");
  }

  @Override
  public long getKeyCount() {
    return leader.getReplica().getStore().getKeyCount();
  }

  @Override
  public long getTimeMillis() {
    return timeMillis;
  }

  @Override
  public boolean isTimeSliced() {
    return timeSliced;
  }

  int getExpiringRecordCount() {
    return expiringRecordCount;
  }

  /** Call this after {@link #writeChanges}. */
  int getCreatedPageCount() {
    return createdPageCount;
  }

  /** Returns the log entry that {@link #writeChanges} has added to. */
  UnappliedChanges.PendingEntry getEntry() {
    return Objects.requireNonNull(entry);
  }

  /** Returns the keys that the operation has found expired. */
  List<Key> getExpiredKeys() {
    return writes.getRecords().keySet().stream().filter(expiredKeyIndexes::containsKey).toList();
  }

  int getChangeCount() {
    return writes.getKeyCount();
  }

  /** Returns the size of the staged keys and records. */
  long countBytes() {
    return writes.getByteCount();
  }

  /** Returns the spilled pages of the collections that the operation leaves at some key. */
  List<SpilledPages> findLivePages() {
    if (writes.getSpilledPages().isEmpty()) {
      return List.of();
    }
    var headers = new PageWrites();
    writes
        .getRecords()
        .forEach((key, record) -> headers.addChange(key, null, key.hasSuffix() ? null : record));
    return writes.getSpilledPages().stream()
        .filter(pages -> headers.isLive(pages.getGuardKey()))
        .toList();
  }

  /** Returns why the staged changes cannot be stored, or null if they can. */
  @Nullable Failure checkLimits() {
    if (writes.exceedsByteLimit() || writes.exceedsKeyLimit(/* countingConfirmedKeys= */ true)) {
      return Failure.TOO_LARGE;
    }
    return leader.getReplica().getContext().diskFull().getAsBoolean() && needsDiskSpace()
        ? Failure.DISK_FULL
        : null;
  }

  /**
   * The pages and headers of collections count as one record. Released pages are deleted later, so
   * only the headers show their size.
   */
  private boolean needsDiskSpace() {
    long pagedBytes = findLivePages().stream().mapToLong(SpilledPages::getByteCount).sum();
    if (pagedBytes > KeyValueService.MAX_OPERATION_BYTES_WITH_PAGES) {
      return true;
    }
    long freedRowBytes = -pagedBytes;
    long freedEntryBytes = 0;
    for (Map.Entry<Key, byte @Nullable []> staged : writes.getRecords().entrySet()) {
      Key key = staged.getKey();
      byte[] record = staged.getValue();
      int nextBytes = record == null ? 0 : record.length;
      KeyMetadata previous = states.getKeyMetadata(key);
      int previousBytes = previous == null ? 0 : previous.recordBytes();
      PagedHeader previousHeader = findStoredHeader(key, previousBytes);
      PagedHeader header = key.hasSuffix() ? null : decodeIfHeader(record);
      if (key.hasSuffix() || header != null || previousHeader != null) {
        pagedBytes += nextBytes;
        freedRowBytes += previousBytes - nextBytes;
        if (!key.hasSuffix()) {
          freedEntryBytes +=
              (previousHeader == null ? previousBytes : previousHeader.countLeafBytes())
                  - (header == null ? nextBytes : header.countLeafBytes());
        }
      } else if (record != null && needsDiskSpace(previousBytes - nextBytes, nextBytes)) {
        return true;
      }
    }
    return pagedBytes > 0 && needsDiskSpace(Math.max(freedRowBytes, freedEntryBytes), pagedBytes);
  }

  private @Nullable PagedHeader findStoredHeader(Key key, int recordBytes) {
    KeyState state =
        !key.hasSuffix() && PagedHeader.hasHeaderSize(recordBytes) ? states.getKeyState(key) : null;
    return state == null ? null : decodeIfHeader(state.record());
  }

  private static @Nullable PagedHeader decodeIfHeader(byte @Nullable [] record) {
    return record != null && PagedHeader.isHeader(record) ? PagedHeader.decodeHeader(record) : null;
  }

  /** A smaller record frees space, but only after it has been written whole. */
  private static boolean needsDiskSpace(long freedBytes, long writtenBytes) {
    return freedBytes <= 0 || writtenBytes > Math.max(freedBytes, MAX_SMALL_REWRITE_BYTES);
  }

  /** Makes the reads that {@link #writeChanges} needs, which must not be abandoned. */
  void loadChangedKeys() {
    writes
        .getRecords()
        .forEach(
            (key, record) -> {
              if (record == null) {
                states.getKeyMetadata(key);
              } else {
                states.getKeyState(key);
              }
            });
  }

  /** Computes the deltas that {@link #writeChanges} would otherwise compute. */
  void encodeChanges() {
    Map<Key, byte @Nullable []> encoded = new HashMap<>();
    writes.getRecords().forEach((key, record) -> encoded.put(key, states.encodeDelta(key, record)));
    // A PageSpooler changes the counter before these deltas apply.
    encoded.keySet().removeIf(PageWrites::isCounter);
    deltas = encoded;
  }

  /** Adds the staged changes to the leader's entry. */
  void writeChanges(WriteObserver observer, Operation operation) {
    entry = leader.getEntryBuilder().getPendingEntry();
    // A change can depend on a key that the operation has only read, or has left unchanged.
    boolean transactional = operation.isAtomic() && accessesSeveralKeys;
    var subRows = new SubRowWriter(leader, /* deletesGarbage= */ operation instanceof Deletion);
    writes
        .getRecords()
        .forEach(
            (key, record) -> {
              if (key.hasSuffix()) {
                subRows.addSubRow(key, record);
              } else if (record == null && isOnlyExpired(key) && observer.mayMarkExpiry()) {
                subRows.observeChange(key, null);
                leader.getEntryBuilder().writeExpiry(key, transactional);
              } else if (changesRecord(key)) {
                subRows.observeChange(key, record);
                leader
                    .getEntryBuilder()
                    .writeRecord(
                        key,
                        record,
                        deltas != null
                            ? deltas.get(key)
                            : leader.getPendingState().encodeDelta(key, record),
                        transactional);
              } else {
                writes.confirmRecord(key);
              }
            });
    subRows.writeSubRows(deltas);
    createdPageCount = subRows.getCreatedRowCount();
    observer.observeWrites(writes);
  }

  private void recordAccess(Key key) {
    if (!key.hasSuffix()) {
      accessesSeveralKeys |= lastAccessedKey != null && !lastAccessedKey.equals(key);
      lastAccessedKey = key;
    }
  }

  /** Returns whether the staged delete of {@code key} is its expiry, and no write of a client. */
  private boolean isOnlyExpired(Key key) {
    return expiredKeyIndexes.containsKey(key) && !writes.isWrittenAndDeleted(key);
  }

  /** Returns whether the staged {@code key} needs a new version. */
  private boolean changesRecord(Key key) {
    return writes.getRecord(key) != null || hasStoredRecord(key) || writes.isWrittenAndDeleted(key);
  }

  /** The delete is committed before the answer, so a slower clock cannot revive the key. */
  private boolean deleteIfExpired(Key key, KeyMetadata metadata) {
    boolean expired = metadata.expiryMillis() <= timeMillis && !key.hasSuffix();
    if (expired) {
      expiredKeyIndexes.put(key, writes.getKeyCount() - writes.getSubRowCount());
      deleteRecord(key);
    }
    return expired;
  }

  private boolean hasStoredRecord(Key key) {
    KeyMetadata metadata = states.getKeyMetadata(key);
    return metadata != null && !metadata.isTombstone();
  }
}
