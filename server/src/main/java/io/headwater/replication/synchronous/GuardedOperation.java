package io.headwater.replication.synchronous;

import io.headwater.config.SynchronousKeys;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.synchronous.PendingWrites.Snapshot;
import io.headwater.replication.synchronous.SynchronousGate.Period;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation that may access synchronous keys, and whose success waits for their confirmation.
 */
final class GuardedOperation implements Operation {
  private final SynchronousGate gate;
  private final SynchronousKeys keys;
  private final Operation delegate;

  /** Taken before the replica has the operation, so it precedes all that the operation reads. */
  private final Period period;

  /** The slot groups of the synchronous keys that the last run has written. */
  private long writtenGroups;

  /**
   * The slot groups and the highest version of the possibly unconfirmed writes that it has read.
   */
  private long readGroups;

  private Version readVersion = Version.ZERO;
  private long readEpoch;
  private boolean accessedKeys;
  private Version startPosition = Version.ZERO;
  private boolean hasChanges;
  private PendingWrites.@Nullable Write write;

  GuardedOperation(SynchronousGate gate, SynchronousKeys keys, Operation delegate) {
    this.gate = gate;
    this.keys = keys;
    this.delegate = delegate;
    period = gate.getPeriod();
  }

  @Override
  public void execute(Keyspace keyspace) {
    var observed = new ObservedKeyspace(keyspace, keys);
    delegate.execute(observed);
    writtenGroups = observed.getWrittenGroups();
    accessedKeys = writtenGroups != SlotGroups.NONE || !observed.getReadKeys().isEmpty();
    readGroups = SlotGroups.NONE;
    readVersion = Version.ZERO;
    if (!observed.getReadKeys().isEmpty()) {
      Snapshot snapshot = gate.getSnapshot(period);
      readEpoch = snapshot.epoch();
      observed.getReadKeys().forEach(key -> checkReadKey(keyspace, key, snapshot));
    }
  }

  /**
   * The token of an absent key without a tombstone is the partition's position, which overstates
   * it.
   */
  private void checkReadKey(Keyspace keyspace, Key key, Snapshot snapshot) {
    if (SlotGroups.containsKey(snapshot.state().unconfirmedGroups(), key)) {
      Version confirmedThrough = snapshot.state().confirmedThrough();
      Version version = keyspace.getChangeToken(key);
      if (snapshot.state().isForkUnconfirmed()) {
        readGroups |= SlotGroups.createMask(key.getSlotGroup());
        readVersion = Version.max(readVersion, Version.max(version, confirmedThrough.getNext()));
      } else if (version.isAfter(confirmedThrough)
          && keyspace.hasChangedSince(key, confirmedThrough)) {
        readGroups |= SlotGroups.createMask(key.getSlotGroup());
        readVersion = Version.max(readVersion, version);
      }
    }
  }

  @Override
  public @Nullable Failure findRefusal() {
    PendingWrites pendingWrites = period.pendingWrites;
    if (!accessedKeys) {
      return delegate.findRefusal();
    }
    if (pendingWrites == null || !period.equals(gate.getPeriod())) {
      return Failure.UNAVAILABLE;
    }
    startPosition = pendingWrites.getPosition();
    Failure refusal = null;
    if (writtenGroups != SlotGroups.NONE) {
      refusal = pendingWrites.admitWrite(writtenGroups | readGroups);
    } else if (readGroups != SlotGroups.NONE) {
      refusal = pendingWrites.admitRead(readGroups);
    }
    return refusal != null ? refusal : delegate.findRefusal();
  }

  @Override
  public void setPosition(Version position) {
    if (accessedKeys && period.pendingWrites != null) {
      hasChanges = position.isAfter(startPosition) || writtenGroups != SlotGroups.NONE;
      if (writtenGroups != SlotGroups.NONE) {
        write = period.pendingWrites.addWrite(writtenGroups | readGroups, startPosition, position);
      }
    }
    delegate.setPosition(position);
  }

  @Override
  public void onSuccess() {
    // The forwarding sink is a confirming one, and waiting here too would cost a second round trip.
    if (!accessedKeys || (delegate.isForwarded() && keys.getSinkCount() == 1) || isConfirmed()) {
      delegate.onSuccess();
    } else {
      delegate.onAwaitingSinks();
      gate.awaitConfirmation(this);
    }
  }

  /** Returns whether the result may reach the client. */
  boolean isConfirmed() {
    if (write != null) {
      return write.confirmed;
    }
    if (readGroups == SlotGroups.NONE) {
      return period.equals(gate.getPeriod());
    }
    Snapshot snapshot = gate.getSnapshot(period);
    return snapshot.epoch() == readEpoch
        && snapshot.state().isConfirmed(readGroups, readVersion)
        && period.equals(gate.getPeriod());
  }

  /**
   * Returns whether no confirmation can follow. In another epoch, what was read or written may have
   * been lost.
   */
  boolean isOutdated() {
    return !period.equals(gate.getPeriod())
        || gate.getSnapshot(period).epoch() != (write == null ? readEpoch : write.epoch);
  }

  boolean hasChanges() {
    return hasChanges;
  }

  void releaseResult() {
    delegate.onSuccess();
  }

  /** Fails the operation with {@code readFailure}, unless it has changed something. */
  void discardResult(Failure readFailure) {
    delegate.onFailure(hasChanges ? Failure.UNCONFIRMED_WRITE : readFailure);
  }

  @Override
  public void onFailure(Failure failure) {
    delegate.onFailure(failure);
  }

  @Override
  public List<Key> getKeys() {
    return delegate.getKeys();
  }

  @Override
  public void onDeferred() {
    delegate.onDeferred();
  }

  @Override
  public boolean isAbandoned() {
    return delegate.isAbandoned();
  }

  @Override
  public void onAwaitingSinks() {
    delegate.onAwaitingSinks();
  }

  @Override
  public boolean isForwarded() {
    return delegate.isForwarded();
  }

  @Override
  public boolean containsScript() {
    return delegate.containsScript();
  }

  @Override
  public boolean isAtomic() {
    return delegate.isAtomic();
  }

  @Override
  public long getArgumentBytes() {
    return delegate.getArgumentBytes();
  }

  @Override
  public boolean readsRecords() {
    return delegate.readsRecords();
  }

  @Override
  public int getTaskCount() {
    return delegate.getTaskCount();
  }

  @Override
  public List<Key> getTaskKeys(int index) {
    return delegate.getTaskKeys(index);
  }
}
