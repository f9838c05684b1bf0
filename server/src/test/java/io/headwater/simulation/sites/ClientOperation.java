package io.headwater.simulation.sites;

import static io.headwater.replication.synchronous.ObservedKeyspaces.unwrapKeyspace;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.partition.read.UnappliedReads;
import io.headwater.partition.write.UnappliedWrites;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.record.SlotGroups;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** An operation that reads its keys and then may change all of them. */
final class ClientOperation implements Operation {
  /** What happens to each key after it is read. */
  enum Kind {
    READ,
    /** Increments the record's counter and changes a byte, so the change is a short delta. */
    UPDATE,
    REPLACE,
    /** Like {@link #UPDATE}, with an expiry time. */
    EXPIRE,
    DELETE,
    /** The first key pays a random amount to each other key. Absent keys are created. */
    TRANSFER,
    /** Deletes all keys but the first, which receives their balances. */
    MERGE,
    /** Deletes a key whose balance is 0, and updates any other. */
    DELETE_IF_EMPTY,
    /** Changes only the expiry time of a present key, like {@code PEXPIRE}. */
    SET_EXPIRY,
    /** Removes the expiry time of a present key, which changes no byte if it has none. */
    PERSIST,
    /** A write of a present key that finds nothing to change, like {@code LREM}. */
    NO_OP,
    /** Records a flush and deletes the present keys, like {@code FLUSHALL} in one partition. */
    FLUSH;

    boolean keepsPayload() {
      return this == SET_EXPIRY || this == PERSIST || this == NO_OP;
    }
  }

  final int writeId;
  final Kind kind;
  final PartitionLog partitionLog;
  final List<KeyHistory> keys;

  /** By key: {@link KeyHistory.Timeline#observedIndex} when the operation was submitted. */
  private final int[] minIndexes;

  /** Likewise {@link KeyHistory.Timeline#lastEarlyRead}. */
  private final EarlyRead[] precedingEarlyReads;

  /** Likewise {@link KeyHistory.Timeline#unappliedWrite}. */
  private final EarlyRead[] precedingWrites;

  /** The log index of a write's entry, which is known once the write has succeeded. */
  LongSupplier entryIndex = () -> 0;

  long completedNanos;

  /** Whether the write has succeeded, and no replica has applied its entry yet. */
  boolean awaitingApply;

  boolean readUnappliedEntry;

  final byte[][] readRecords;
  final byte[][] writtenRecords;
  long submittedNanos;
  long timeMillis;

  /** The epoch in which a write was executed. */
  long executedEpoch;

  /** The last fork in the partition's history when the operation was executed. */
  long forkedEpoch;

  /** By key: whether a source has committed this operation's change. */
  final BitSet committedKeys = new BitSet();

  boolean succeeded;
  Failure failure;

  private final int bodyBytes;
  private final Consumer<ClientOperation> onCompleted;

  ClientOperation(
      int writeId,
      Kind kind,
      PartitionLog partitionLog,
      List<KeyHistory> keys,
      int bodyBytes,
      Consumer<ClientOperation> onCompleted) {
    this.bodyBytes = bodyBytes;
    this.writeId = writeId;
    this.kind = kind;
    this.partitionLog = partitionLog;
    this.keys = keys;
    this.onCompleted = onCompleted;
    minIndexes =
        keys.stream().mapToInt(key -> key.getTimeline(partitionLog.site).observedIndex).toArray();
    precedingEarlyReads =
        keys.stream()
            .map(key -> key.getTimeline(partitionLog.site).lastEarlyRead)
            .toArray(EarlyRead[]::new);
    precedingWrites =
        keys.stream()
            .map(key -> key.getTimeline(partitionLog.site).unappliedWrite)
            .toArray(EarlyRead[]::new);

    readRecords = new byte[keys.size()][];
    writtenRecords = new byte[keys.size()][];
  }

  /** Returns the index of the oldest state of a key that this operation may observe. */
  int findMinIndex(int keyIndex) {
    return Stream.of(precedingEarlyReads[keyIndex], precedingWrites[keyIndex])
        .filter(Objects::nonNull)
        .mapToInt(EarlyRead::findStateIndex)
        .reduce(minIndexes[keyIndex], Math::max);
  }

  /** Ends the chains of preceding results. Call it once the entry of this write is applied. */
  void resolveMinIndexes() {
    Arrays.setAll(minIndexes, this::findMinIndex);
    Arrays.fill(precedingEarlyReads, null);
    Arrays.fill(precedingWrites, null);
  }

  boolean isCompleted() {
    return (succeeded && !awaitingApply) || failure != null;
  }

  boolean isRefused() {
    return failure != null && !failure.isOutcomeUnknown();
  }

  @Override
  public List<Key> getKeys() {
    return keys.stream().map(key -> key.key).toList();
  }

  /** Some writes claim to be large, so that the read pool executes them. */
  @Override
  public long getArgumentBytes() {
    return writeId % 16 == 0 ? Records.MAX_PAYLOAD_BYTES : 0;
  }

  @Override
  public void execute(Keyspace keyspace) {
    timeMillis = keyspace.getTimeMillis();
    readUnappliedEntry =
        UnappliedReads.readsUnappliedEntry(
            unwrapKeyspace(keyspace),
            partitionLog.state.getUnpublishedGroups()
                & SlotGroups.createMask(keys.getFirst().key.getSlotGroup()));
    entryIndex = UnappliedWrites.trackEntryIndex(unwrapKeyspace(keyspace));
    long expiryMillis =
        kind == Kind.EXPIRE ? timeMillis + 1 + writeId * 397L % 3000 : Records.NO_EXPIRY;
    Arrays.setAll(
        readRecords,
        index ->
            keys.get(index)
                .readValue(keyspace.getRecord(keys.get(index).key), keyspace::getRecord));
    forkedEpoch = partitionLog.state.getLastForkedEpoch();
    if (kind != Kind.READ) {
      executedEpoch = keyspace.getEpoch();
    }
    if (kind == Kind.FLUSH) {
      keyspace.recordFlush();
    }
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index).key;
      if (readRecords[index] == null && deletesKey(index)) {
        keys.get(index).getTimeline(partitionLog.site).samePayloadWrites.add(this);
      }
      if (kind == Kind.READ
          || (readRecords[index] == null && (kind == Kind.FLUSH || kind.keepsPayload()))) {
        writtenRecords[index] = readRecords[index];
      } else if (kind.keepsPayload()) {
        writeSamePayload(keyspace);
      } else if (deletesKey(index)) {
        keys.get(index).pendingDeletes.add(this);
        keyspace.deleteRecord(key);
      } else {
        writtenRecords[index] =
            Values.createRecord(
                kind == Kind.REPLACE ? null : readRecords[index],
                writeId,
                computeAmount(index),
                writeId % 4 * bodyBytes,
                expiryMillis);
        PagedValues pagedValues = keys.get(index).pagedValues;
        if (pagedValues == null) {
          keyspace.putRecord(key, writtenRecords[index]);
        } else {
          pagedValues.writeValue(keyspace, writtenRecords[index], kind == Kind.REPLACE);
        }
      }
    }
  }

  private void writeSamePayload(Keyspace keyspace) {
    byte[] record = readRecords[0];

    if (kind != Kind.NO_OP) {
      // Most expiry times exceed the offsets between the sites' clocks.
      long expiryMillis =
          kind == Kind.PERSIST
              ? Records.NO_EXPIRY
              : timeMillis + 1 + writeId * 397L % 3000 + Duration.ofDays(writeId % 4).toMillis();

      record = Records.replaceExpiry(record, expiryMillis);
    }
    writtenRecords[0] = record;
    keys.getFirst().getTimeline(partitionLog.site).samePayloadWrites.add(this);
    if (Arrays.equals(record, readRecords[0])) {
      keyspace.confirmRecord(keys.getFirst().key);
    } else {
      Key key = keys.getFirst().key;
      keyspace.putRecord(
          key, Records.replaceExpiry(keyspace.getRecord(key), Records.getExpiryMillis(record)));
    }
  }

  private boolean deletesKey(int keyIndex) {
    return kind == Kind.DELETE
        || kind == Kind.FLUSH
        || (kind == Kind.MERGE && keyIndex > 0)
        || (kind == Kind.DELETE_IF_EMPTY && Values.getBalance(readRecords[keyIndex]) == 0);
  }

  /** Returns what the key's new record adds to the balance of the record that it is built from. */
  private long computeAmount(int keyIndex) {
    return switch (kind) {
      case TRANSFER ->
          new SplittableRandom(writeId).nextLong(1, 1L << 40)
              * (keyIndex == 0 ? 1 - keys.size() : 1);
      case MERGE -> Arrays.stream(readRecords).skip(1).mapToLong(Values::getBalance).sum();
      case REPLACE -> Values.getBalance(readRecords[keyIndex]);
      case READ, UPDATE, EXPIRE, DELETE, DELETE_IF_EMPTY, SET_EXPIRY, PERSIST, NO_OP, FLUSH -> 0;
    };
  }

  @Override
  public void onSuccess() {
    succeeded = true;
    onCompleted.accept(this);
  }

  @Override
  public void onFailure(Failure cause) {
    failure = cause;
    onCompleted.accept(this);
  }

  @Override
  public String toString() {
    return "%s#%d of %s at %s, which read %s"
        .formatted(
            kind,
            writeId,
            keys,
            partitionLog.site,
            failure == Failure.DIVERGED
                ? "a quarantined key"
                : Arrays.stream(readRecords).map(Values::describeRecord).toList());
  }
}
