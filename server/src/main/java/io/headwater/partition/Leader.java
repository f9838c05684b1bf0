package io.headwater.partition;

import io.headwater.keyspace.Failure;
import io.headwater.raft.RaftGroup;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.storage.KeyReads;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of a partition's leader for one Raft term. */
public final class Leader {
  private final ReplicaView replica;
  private final long term;
  private final PendingState pendingState;
  private final EntryBuilder entryBuilder;
  private final LeaderScheduler scheduler;
  private Supplier<@Nullable Failure> admissionCheck = () -> Failure.UNAVAILABLE;

  Leader(ReplicaView replica, RaftGroup group, long term, LeaderScheduler scheduler) {
    this.replica = replica;
    this.term = term;
    this.scheduler = scheduler;
    pendingState = new PendingState(replica.getStore(), replica.getAppliedState());
    entryBuilder =
        new EntryBuilder(
            pendingState, group, term, replica.getContext().proposalBudget().openAccount());
  }

  public ReplicaView getReplica() {
    return replica;
  }

  public PendingState getPendingState() {
    return pendingState;
  }

  public EntryBuilder getEntryBuilder() {
    return entryBuilder;
  }

  public LeaderScheduler getScheduler() {
    return scheduler;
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

  long getTerm() {
    return term;
  }

  void stopLeading() {
    scheduler.stopTasks();
    entryBuilder.releaseMemory();
    LeaderPermits permits = replica.getContext().permits();
    permits.expiryBacklog.releasePermit(scheduler);
    permits.purgeBacklog.releasePermit(scheduler);
  }

  // Shortcuts to the three parts.

  public PartitionState getState() {
    return pendingState.getState();
  }

  public @Nullable KeyState getKeyState(Key key) {
    return pendingState.getKeyState(key);
  }

  public @Nullable KeyMetadata getKeyMetadata(Key key) {
    return pendingState.getKeyMetadata(key);
  }

  public int getRecordBytes(Key key) {
    return pendingState.getRecordBytes(key);
  }

  public void prefetchKeys(List<Key> keys) {
    pendingState.prefetchKeys(keys);
  }

  public void prefetchKeys(KeyReads reads) {
    pendingState.prefetchKeys(reads);
  }

  public byte @Nullable [] findRow(Table table, byte[] key) {
    return pendingState.findRow(table, key);
  }

  public void setState(PartitionState newState) {
    entryBuilder.setState(newState);
  }

  public void setReplicationState(byte[] encodedState) {
    entryBuilder.setReplicationState(encodedState);
  }

  public void writeRecord(Key key, byte @Nullable [] record, boolean transactional) {
    entryBuilder.writeRecord(key, record, transactional);
  }

  public void changeKey(Key key, @Nullable KeyState next, byte @Nullable [] delta) {
    entryBuilder.changeKey(key, next, delta);
  }

  public void changeRow(Table table, byte[] key, byte @Nullable [] value) {
    entryBuilder.changeRow(table, key, value);
  }

  public void deleteRows(Table table, byte[] firstKey, byte[] endKey) {
    entryBuilder.deleteRows(table, firstKey, endKey);
  }

  public void installRestoredCopy(long copyId) {
    entryBuilder.installRestoredCopy(copyId);
  }

  public long getEntryBytes() {
    return entryBuilder.getEntryBytes();
  }

  public void commitEntry(Runnable onApplied) {
    entryBuilder.commitEntry(onApplied);
  }

  public void confirmLeadership(Runnable task) {
    scheduler.confirmLeadership(task);
  }

  public <T> void readInBackground(
      long estimatedBytes, Function<PartitionView, T> work, Consumer<T> continuation) {
    scheduler.readInBackground(estimatedBytes, work, continuation);
  }

  public void execute(Runnable task) {
    scheduler.execute(task);
  }

  public void scheduleRepeatedly(Duration period, Runnable task) {
    scheduler.scheduleRepeatedly(period, task);
  }

  public void runTask(Runnable task) {
    scheduler.runTask(task);
  }
}
