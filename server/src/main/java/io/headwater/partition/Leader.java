package io.headwater.partition;

import io.headwater.delta.InflatedDeltas;
import io.headwater.keyspace.Failure;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.runtime.HeapBudget;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.KeyReads;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader of a partition for one Raft term. It collects changes into a log entry, and shows its
 * callers the <i>evaluated</i> state: the applied state plus everything collected or proposed.
 * Nothing evaluated may leave the node before it is committed. A caller that changes anything calls
 * {@link #commitEntry} in the same task.
 */
public final class Leader implements KeyStates {
  /** An entry of this leader that is not applied yet. */
  record Proposal(
      LogEntry entry,
      UnappliedChanges.PendingEntry pendingEntry,
      List<Mutation> mutations,
      long heapBytes,
      Runnable onApplied) {}

  private final Replica replica;
  private final HeapBudget.Account memory;
  private final long term;
  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private final UnappliedChanges unappliedChanges = new UnappliedChanges();
  private final UnappliedRows unappliedRows = new UnappliedRows();
  private final LoadedStates loadedStates;
  private final InflatedDeltas inflatedDeltas = new InflatedDeltas();
  private final List<OptimisticReads> openReads = new ArrayList<>();
  private volatile PartitionState state;
  private Supplier<@Nullable Failure> admissionCheck = () -> Failure.UNAVAILABLE;
  private boolean stopped;

  private List<Mutation> mutations = new ArrayList<>();
  private List<LogEntry.RowChange> rows = new ArrayList<>();
  private byte @Nullable [] replicationState;
  private UnappliedChanges.PendingEntry pendingEntry = new UnappliedChanges.PendingEntry();
  private boolean queued;
  private long entryBytes;
  private long restoredCopyId;

  Leader(Replica replica, long term) {
    this.replica = replica;
    this.memory = replica.getContext().proposalBudget().openAccount();
    this.term = term;
    this.loadedStates = new LoadedStates(replica.getStore());
    this.state = replica.getAppliedState();
  }

  public Replica getReplica() {
    return replica;
  }

  /** Thread-safe. */
  public PartitionState getState() {
    return state;
  }

  /**
   * Returns why the partition refuses writes now, or null. Every kind of write checks this in the
   * task that evaluates it, because a switchover relies on no write following its drain.
   */
  public @Nullable Failure getWriteFailure() {
    return admissionCheck.get();
  }

  void setAdmissionCheck(Supplier<@Nullable Failure> check) {
    admissionCheck = check;
  }

  public void setState(PartitionState newState) {
    state = newState;
  }

  public void setReplicationState(byte[] encodedState) {
    replicationState = encodedState;
  }

  @Override
  public @Nullable KeyState getKeyState(Key key) {
    Mutation mutation = unappliedChanges.findNewestMutation(key);
    return mutation != null ? mutation.next() : loadedStates.getState(key);
  }

  @Override
  public @Nullable KeyMetadata getKeyMetadata(Key key) {
    Mutation mutation = unappliedChanges.findNewestMutation(key);
    if (mutation == null) {
      return loadedStates.getMetadata(key);
    }
    return mutation.next() == null ? null : mutation.next().metadata();
  }

  /** Returns the length of the evaluated record of {@code key}, or 0, without reading it. */
  public int getRecordBytes(Key key) {
    KeyMetadata metadata = getKeyMetadata(key);
    return metadata == null ? 0 : metadata.recordBytes();
  }

  /** Reads {@code keys} in one storage call, for the {@link #getKeyState} calls of this entry. */
  public void prefetchKeys(List<Key> keys) {
    prefetchKeys(new KeyReads(keys, List.of()));
  }

  /** Like {@link #prefetchKeys(List)}, for {@link #getKeyMetadata} calls too. */
  public void prefetchKeys(KeyReads reads) {
    loadedStates.loadKeys(reads, unappliedChanges::containsKey);
  }

  /**
   * At the source, writes {@code record} or, if it is null, a tombstone at the next position, and
   * queues the change for the sinks.
   *
   * @param transactional whether every site must show the change together with others of its slot
   */
  public void writeRecord(Key key, byte @Nullable [] record, boolean transactional) {
    writeRecord(key, record, encodeDelta(key, record), transactional);
  }

  /** {@code delta} is the result of {@link #encodeDelta} for the key's evaluated state. */
  void writeRecord(
      Key key, byte @Nullable [] record, byte @Nullable [] delta, boolean transactional) {
    Version version = state.position().getNext();

    KeyMetadata replaced = getKeyMetadata(key);
    // A change of a deleted key has no base version that tells a sink whether it has that delete.
    boolean followsTransaction =
        replaced != null
            && replaced.isTombstone()
            && !replaced.lastTransaction().equals(Version.ZERO);
    Version lastTransaction =
        KeyMetadata.computeLastTransaction(replaced, version, transactional || followsTransaction);
    addMutation(
        key,
        KeyState.createState(key, version, lastTransaction, record),
        delta,
        record == null || delta == null ? null : encodeInflatedDelta(key, record, delta));
    state = state.withPosition(version);
    queued = true;
  }

  private byte @Nullable [] encodeInflatedDelta(Key key, byte[] record, byte[] delta) {
    KeyState base = InflatedDeltas.isCandidate(record, delta.length) ? getKeyState(key) : null;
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
    addMutation(key, next, delta == null || InflatedDeltas.hasMarker(delta) ? null : delta, null);
  }

  private void addMutation(
      Key key, @Nullable KeyState next, byte @Nullable [] delta, byte @Nullable [] inflatedDelta) {
    int recordBytes = next == null ? 0 : next.metadata().recordBytes();
    Mutation mutation =
        new Mutation(
            key,
            getKeyMetadata(key),
            next,
            delta != null && delta.length < recordBytes ? delta : null,
            inflatedDelta);
    mutations.add(mutation);
    unappliedChanges.addMutation(mutation, pendingEntry);
    for (int index = 0; index < openReads.size(); index++) {
      openReads.get(index).recordChange(mutation);
    }
    entryBytes += key.getBytes().length + recordBytes;
  }

  /** Puts a row of {@code table} or, if {@code value} is null, deletes it. */
  public void changeRow(Table table, byte[] key, byte @Nullable [] value) {
    rows.add(
        value == null
            ? new LogEntry.RowChange(table, key, LogEntry.RowChange.Kind.DELETE, new byte[0])
            : new LogEntry.RowChange(table, key, LogEntry.RowChange.Kind.PUT, value));
    unappliedRows.addChange(rows.getLast());
    entryBytes += key.length + (value == null ? 0 : value.length);
  }

  /** Deletes the rows of {@code table} from {@code firstKey} up to the greater {@code endKey}. */
  public void deleteRows(Table table, byte[] firstKey, byte[] endKey) {
    rows.add(new LogEntry.RowChange(table, firstKey, LogEntry.RowChange.Kind.DELETE_RANGE, endKey));
    entryBytes += firstKey.length + endKey.length;
  }

  /**
   * Makes each replica replace its records with the copy {@code copyId} of its store's restore
   * area. A replica that lacks it requests a snapshot. The entry may change no key or row.
   */
  public void installRestoredCopy(long copyId) {
    restoredCopyId = copyId;
  }

  /**
   * Returns the evaluated value of a row, or null. A range delete counts only once it is applied.
   */
  public byte @Nullable [] findRow(Table table, byte[] key) {
    LogEntry.RowChange change = unappliedRows.findChange(table, key);
    if (change != null) {
      return change.kind() == LogEntry.RowChange.Kind.PUT ? change.argument() : null;
    }
    return replica.getStore().findRow(table, key);
  }

  /** Returns the size of the keys, records and rows that the uncommitted entry writes. */
  public long getEntryBytes() {
    return entryBytes;
  }

  boolean fitsShare(long heapBytes) {
    return memory.fitsShare(getEntryHeapBytes() + heapBytes);
  }

  long getEntryHeapBytes() {
    return EntryReservation.estimateHeapBytes(mutations.size() + rows.size(), entryBytes);
  }

  /**
   * Proposes what was collected. {@code onApplied} runs once it is applied, unless leadership ends
   * first.
   */
  public void commitEntry(Runnable onApplied) {
    commitEntry(() -> {}, onApplied);
  }

  /** Also passes {@code onCommitted} to the Raft group, which runs it on its own scheduler. */
  void commitEntry(Runnable onCommitted, Runnable onApplied) {
    List<Change> changes = new ArrayList<>(mutations.size());
    List<Optional<KeyMetadata>> replacedMetadata = new ArrayList<>();
    for (Mutation mutation : mutations) {
      changes.add(Change.describeMutation(mutation));
      if (changes.getLast().kind() != Change.Kind.DELTA) {
        replacedMetadata.add(Optional.ofNullable(mutation.previous()));
      }
    }
    byte[] encodedChanges = Change.encodeChanges(changes, state.position().epoch());
    if (queued) {
      state =
          state.withQueueEnd(
              state.position(),
              state.queueEndOffset() + ChangeQueue.computeRowBytes(encodedChanges));
    }
    LogEntry entry =
        new LogEntry(
            state,
            replicationState,
            rows,
            queued,
            encodedChanges,
            replacedMetadata,
            restoredCopyId);
    UnappliedChanges.PendingEntry proposed = pendingEntry;
    proposed.role = state.role();
    pendingEntry = new UnappliedChanges.PendingEntry();
    long heapBytes = getEntryHeapBytes();
    memory.chargeBytes(heapBytes);
    proposals.add(new Proposal(entry, proposed, mutations, heapBytes, onApplied));
    replica
        .getRaftGroup()
        .propose(term, entry.encodeEntry(), index -> proposed.index = index, onCommitted);
    mutations = new ArrayList<>();
    rows = new ArrayList<>();
    replicationState = null;
    queued = false;
    entryBytes = 0;
    restoredCopyId = 0;
    loadedStates.clear();
  }

  /**
   * Runs {@code task} once this replica has applied every write acknowledged before this call, if
   * it still leads then.
   */
  public void confirmLeadership(Runnable task) {
    replica.getReadBarrier().awaitCurrentState(() -> execute(task), () -> {});
  }

  /**
   * Runs {@code work} in the background on a snapshot of the applied state, then {@code
   * continuation} on the partition's scheduler, if this replica still leads.
   *
   * @param estimatedBytes what {@code work} reads, for the background rate limit
   */
  public <T> void readInBackground(
      long estimatedBytes, Function<PartitionView, T> work, Consumer<T> continuation) {
    PartitionSnapshot snapshot = replica.getStore().openSnapshot();
    replica
        .getContext()
        .backgroundExecutor()
        .submit(
            () -> {
              try (snapshot) {
                T result = work.apply(snapshot);
                execute(() -> continuation.accept(result));
              } catch (DamagedDataException exception) {
                execute(() -> replica.handleDamage(exception));
              }
              return estimatedBytes;
            });
  }

  /**
   * Runs {@code task} on the partition's scheduler if this replica still leads then. Thread-safe.
   */
  public void execute(Runnable task) {
    replica.getScheduler().execute(() -> runTask(task));
  }

  /**
   * Runs {@code task} at each multiple of {@code period} while this replica leads, so that the
   * partitions of one scheduler share a wakeup.
   */
  public void scheduleRepeatedly(Duration period, Runnable task) {
    long nowNanos = replica.getContext().clock().getNanoTime();
    replica
        .getScheduler()
        .schedule(
            period.minusNanos(Math.floorMod(nowNanos, period.toNanos())),
            () ->
                runTask(
                    () -> {
                      task.run();
                      scheduleRepeatedly(period, task);
                    }));
  }

  /**
   * Runs {@code task} now if this replica still leads, and gives up the replica if it finds damage.
   */
  public void runTask(Runnable task) {
    if (!stopped) {
      try {
        task.run();
      } catch (DamagedDataException exception) {
        replica.handleDamage(exception);
      }
    }
  }

  long getTerm() {
    return term;
  }

  /** Thread-safe. */
  UnappliedChanges getUnappliedChanges() {
    return unappliedChanges;
  }

  UnappliedChanges.PendingEntry getPendingEntry() {
    return pendingEntry;
  }

  /** The result learns of every change until {@link #closeReads}. */
  OptimisticReads openReads() {
    openReads.add(new OptimisticReads(this));
    return openReads.getLast();
  }

  void closeReads(OptimisticReads reads) {
    openReads.remove(reads);
  }

  Proposal takeProposal() {
    return proposals.remove();
  }

  /** Forgets the mutations of {@code proposal}, which the store now holds. */
  void releaseProposal(Proposal proposal) {
    memory.releaseBytes(proposal.heapBytes());
    proposal.entry().rows().forEach(unappliedRows::removeChange);
    unappliedChanges.removeMutations(proposal.mutations(), proposal.pendingEntry());
    loadedStates.clear();
    if (proposal.entry().restoredCopyId() != 0) {
      openReads.forEach(OptimisticReads::recordStoreReplacement);
    }
  }

  void stopLeading() {
    stopped = true;
    memory.closeAccount();
    LeaderPermits permits = replica.getContext().permits();
    permits.expiryBacklog.releasePermit(this);
    permits.purgeBacklog.releasePermit(this);
  }
}
