package io.headwater.partition.leader;

import io.headwater.delta.InflatedDeltas;
import io.headwater.partition.changelog.ChangeQueue;
import io.headwater.partition.log.Change;
import io.headwater.partition.log.EntryCosts;
import io.headwater.partition.log.KeyMutation;
import io.headwater.partition.log.PartitionEntry;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.log.ReplicationStateChange;
import io.headwater.raft.RaftGroup;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.RecordHash;
import io.headwater.record.Records;
import io.headwater.record.Version;
import io.headwater.runtime.HeapBudget;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects a leader's changes into its next log entry, and shows them in its {@link PendingState}
 * at once. A caller that changes anything calls {@link #commitEntry} in the same task.
 */
public final class EntryBuilder {
  /** An entry of this leader that is not applied yet. */
  public record Proposal(
      PartitionEntry entry,
      UnappliedChanges.PendingEntry pendingEntry,
      List<KeyMutation> mutations,
      long heapBytes,
      Runnable onApplied) {}

  private final PendingState pending;
  private final RaftGroup group;
  private final long term;
  private final HeapBudget.Account memory;
  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private final InflatedDeltas inflatedDeltas = new InflatedDeltas();

  private List<KeyMutation> mutations = new ArrayList<>();
  private List<PartitionEntry.RowChange> rows = new ArrayList<>();
  private byte @Nullable [] replicationState;

  /** The last state in an entry of this term. A leader's first one is logged whole. */
  private byte[] proposedReplicationState = new byte[0];

  private UnappliedChanges.PendingEntry pendingEntry = new UnappliedChanges.PendingEntry();
  private boolean queued;
  private long entryBytes;
  private long restoredCopyId;
  private boolean compressingRecords;

  /** Each proposal is charged to {@code memory} until it is applied. */
  EntryBuilder(PendingState pending, RaftGroup group, long term, HeapBudget.Account memory) {
    this.pending = pending;
    this.group = group;
    this.term = term;
    this.memory = memory;
  }

  public void setState(PartitionState newState) {
    pending.setState(newState);
  }

  /** Lets {@link #changeKey} log compressed records, which needs {@code cluster_version} 2. */
  public void enableRecordCompression() {
    compressingRecords = true;
  }

  public void setReplicationState(byte[] encodedState) {
    replicationState = encodedState;
  }

  /**
   * At the source, writes {@code record} or, if it is null, a tombstone at the next position, and
   * queues the change for the sinks.
   *
   * @param transactional whether every site must show the change together with others of its slot
   */
  public void writeRecord(Key key, byte @Nullable [] record, boolean transactional) {
    writeRecord(key, record, pending.encodeDelta(key, record), transactional);
  }

  /** {@code delta} is the result of {@link KeyStates#encodeDelta} for the key's evaluated state. */
  public void writeRecord(
      Key key, byte @Nullable [] record, byte @Nullable [] delta, boolean transactional) {
    Version version = pending.getState().position().getNext();
    queueChange(
        key,
        KeyState.createState(
            key, version, computeLastTransaction(key, version, transactional), record),
        delta,
        record == null || delta == null ? null : encodeInflatedDelta(key, record, delta));
  }

  /** Like {@link #writeRecord}, for the tombstone of a record that has expired. */
  public void writeExpiry(Key key, boolean transactional) {
    Version version = pending.getState().position().getNext();
    var tombstone =
        new KeyMetadata(
            version,
            computeLastTransaction(key, version, transactional),
            RecordHash.ZERO,
            0,
            Records.NO_EXPIRY,
            Objects.requireNonNull(pending.getKeyMetadata(key)).version());
    queueChange(key, new KeyState(tombstone, null), null, null);
  }

  private Version computeLastTransaction(Key key, Version version, boolean transactional) {
    KeyMetadata replaced = pending.getKeyMetadata(key);
    // A change of a deleted key has no base version that tells a sink whether it has that delete.
    boolean followsTransaction =
        replaced != null
            && replaced.isTombstone()
            && !replaced.lastTransaction().equals(Version.ZERO);
    return KeyMetadata.computeLastTransaction(
        replaced, version, transactional || followsTransaction);
  }

  private void queueChange(
      Key key, KeyState next, byte @Nullable [] delta, byte @Nullable [] inflatedDelta) {
    addMutation(createMutation(key, next, delta, inflatedDelta));
    setState(pending.getState().withPosition(next.metadata().version()));
    queued = true;
  }

  private byte @Nullable [] encodeInflatedDelta(Key key, byte[] record, byte[] delta) {
    KeyState base =
        InflatedDeltas.isCandidate(record, delta.length) ? pending.getKeyState(key) : null;
    return base == null || base.record() == null
        ? null
        : inflatedDeltas.encodeWithBackoff(base.record(), record, delta.length);
  }

  /**
   * Sets the state of {@code key} without queueing the change.
   *
   * @param next null removes a tombstone
   * @param delta if not null, turns the key's evaluated record into that of {@code next}. Replicas
   *     get the record instead of an inflated delta, because their zlib may differ.
   */
  public void changeKey(Key key, @Nullable KeyState next, byte @Nullable [] delta) {
    KeyMutation mutation =
        createMutation(
            key, next, delta == null || InflatedDeltas.hasMarker(delta) ? null : delta, null);
    // At the source, other changes can make the whole entry a row of the queue.
    addMutation(
        pending.getState().role() == PartitionRole.SOURCE
            ? mutation
            : mutation.optimizeForReplicas(compressingRecords));
  }

  private KeyMutation createMutation(
      Key key, @Nullable KeyState next, byte @Nullable [] delta, byte @Nullable [] inflatedDelta) {
    int recordBytes = next == null ? 0 : next.metadata().recordBytes();
    byte[] usedDelta = delta != null && delta.length < recordBytes ? delta : null;
    KeyWrite write =
        KeyWrite.planWrite(
            key,
            pending.getKeyMetadata(key),
            next,
            usedDelta,
            pending::getBasePatch,
            pending::hasRecentChange);
    return new KeyMutation(write, next, usedDelta, inflatedDelta);
  }

  private void addMutation(KeyMutation mutation) {
    KeyState next = mutation.next();
    mutations.add(mutation);
    pending.addMutation(mutation, pendingEntry);
    entryBytes +=
        mutation.key().getBytes().length + (next == null ? 0 : next.metadata().recordBytes());
  }

  /** Puts a row of {@code table} or, if {@code value} is null, deletes it. */
  public void changeRow(Table table, byte[] key, byte @Nullable [] value) {
    rows.add(
        value == null
            ? new PartitionEntry.RowChange(
                table, key, PartitionEntry.RowChange.Kind.DELETE, new byte[0])
            : new PartitionEntry.RowChange(table, key, PartitionEntry.RowChange.Kind.PUT, value));
    pending.addRowChange(rows.getLast());
    entryBytes += key.length + (value == null ? 0 : value.length);
  }

  /** Deletes the rows of {@code table} from {@code firstKey} up to the greater {@code endKey}. */
  public void deleteRows(Table table, byte[] firstKey, byte[] endKey) {
    rows.add(
        new PartitionEntry.RowChange(
            table, firstKey, PartitionEntry.RowChange.Kind.DELETE_RANGE, endKey));
    entryBytes += firstKey.length + endKey.length;
  }

  /**
   * Makes each replica replace its records with the copy {@code copyId} of its store's restore
   * area. A replica that lacks it requests a snapshot. The entry may change no key or row.
   */
  public void installRestoredCopy(long copyId) {
    restoredCopyId = copyId;
  }

  /** Returns the size of the keys, records and rows that the uncommitted entry writes. */
  public long getEntryBytes() {
    return entryBytes;
  }

  boolean fitsShare(long heapBytes) {
    return memory.fitsShare(getEntryHeapBytes() + heapBytes);
  }

  public long getEntryHeapBytes() {
    return EntryCosts.estimateHeapBytes(mutations.size() + rows.size(), entryBytes);
  }

  /**
   * Proposes what was collected. {@code onApplied} runs once it is applied, unless leadership ends
   * first.
   */
  public void commitEntry(Runnable onApplied) {
    commitEntry(() -> {}, onApplied);
  }

  /** Also passes {@code onCommitted} to the Raft group, which runs it on its own scheduler. */
  public void commitEntry(Runnable onCommitted, Runnable onApplied) {
    List<Change> changes = new ArrayList<>(mutations.size());

    for (KeyMutation mutation : mutations) {
      changes.add(Change.describeMutation(mutation));
    }
    PartitionState state = pending.getState();
    byte[] encodedChanges = Change.encodeChanges(changes, state.position().epoch());
    if (queued) {
      state =
          state.withQueueEnd(
              state.position(),
              state.queueEndOffset() + ChangeQueue.computeRowBytes(encodedChanges));
      setState(state);
    }
    PartitionEntry entry =
        new PartitionEntry(
            state,
            takeReplicationStateChange(),
            rows,
            queued,
            encodedChanges,
            KeyMutation.encodeWrites(mutations),
            /* hasLoggedWrites= */ true,
            restoredCopyId);
    UnappliedChanges.PendingEntry proposed = pendingEntry;
    proposed.role = state.role();
    pendingEntry = new UnappliedChanges.PendingEntry();
    long heapBytes = getEntryHeapBytes();
    memory.chargeBytes(heapBytes);
    proposals.add(new Proposal(entry, proposed, mutations, heapBytes, onApplied));
    group.propose(term, entry.encodeEntry(), index -> proposed.index = index, onCommitted);
    mutations = new ArrayList<>();
    rows = new ArrayList<>();
    queued = false;
    entryBytes = 0;
    restoredCopyId = 0;
    pending.clearLoadedStates();
  }

  private @Nullable ReplicationStateChange takeReplicationStateChange() {
    if (replicationState == null) {
      return null;
    }
    var change = ReplicationStateChange.computeChange(proposedReplicationState, replicationState);
    proposedReplicationState = replicationState;
    replicationState = null;
    return change;
  }

  public UnappliedChanges.PendingEntry getPendingEntry() {
    return pendingEntry;
  }

  public Proposal takeProposal() {
    return proposals.remove();
  }

  /** Forgets {@code proposal}, whose changes the store now holds. */
  public void releaseProposal(Proposal proposal) {
    memory.releaseBytes(proposal.heapBytes());
    pending.removeEntry(proposal.entry(), proposal.mutations(), proposal.pendingEntry());
  }

  void releaseMemory() {
    memory.closeAccount();
  }
}
