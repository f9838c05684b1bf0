package io.headwater.replication.synchronous;

import io.headwater.config.SynchronousKeys;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Operation;
import io.headwater.partition.leader.ReplicaView;
import io.headwater.partition.log.StoreHeader;
import io.headwater.record.Key;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.synchronous.PendingWrites.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the results of one replica's operations until the writes of synchronous keys that they
 * make or show are confirmed. Methods run on the partition's scheduler unless they say that they
 * are thread-safe.
 */
public final class SynchronousGate {
  /** Outlasts a change of path or of a sink's leader. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(4);

  /** How often a follower looks for the confirmations that its leader has stored. */
  private static final Duration POLL_PERIOD = Duration.ofMillis(10);

  /** How long a transfer of the leadership waits for results that it would make unknown. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);

  /**
   * A period in which this replica leads, with {@code pendingWrites}, or follows. Compared by
   * identity.
   */
  static final class Period {
    final @Nullable PendingWrites pendingWrites;

    Period(@Nullable PendingWrites pendingWrites) {
      this.pendingWrites = pendingWrites;
    }
  }

  private record Waiter(GuardedOperation operation, long startNanos) {}

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record DecodedState(byte[] bytes, Snapshot snapshot) {}

  private final SynchronousKeys keys;
  private final ReplicaView replica;
  private final Function<byte[], ReplicationState> stateDecoder;
  private final List<Waiter> waiters = new ArrayList<>();
  private volatile Period period = new Period(null);
  private volatile @Nullable DecodedState decodedState;
  private boolean pollScheduled;

  public SynchronousGate(
      SynchronousKeys keys, ReplicaView replica, Function<byte[], ReplicationState> stateDecoder) {
    this.keys = keys;
    this.replica = replica;
    this.stateDecoder = stateDecoder;
  }

  /** Returns what to submit to the replica instead of {@code operations}. Thread-safe. */
  public List<? extends Operation> guardOperations(List<? extends Operation> operations) {
    if (keys.isEmpty()) {
      return operations;
    }
    List<Operation> guarded = new ArrayList<>(operations.size());
    for (Operation operation : operations) {
      guarded.add(
          mayAccessKeys(operation) ? new GuardedOperation(this, keys, operation) : operation);
    }
    return guarded;
  }

  /**
   * Call this when the replica becomes the leader. {@code sinks} is empty unless it is a source.
   */
  public PendingWrites beginLeadership(
      LeaderContext context, Supplier<Collection<? extends ConfirmingSink>> sinks) {
    var pendingWrites = new PendingWrites(context, sinks, this::finishWaiters);
    period = new Period(pendingWrites);
    return pendingWrites;
  }

  public void endLeadership() {
    period = new Period(null);
    finishWaiters();
  }

  /**
   * Refuses writes of synchronous keys, and runs {@code transfer} once no result waits for a sink.
   */
  public void drainWrites(Runnable transfer) {
    PendingWrites pendingWrites = period.pendingWrites;
    if (pendingWrites == null || keys.isEmpty()) {
      transfer.run();
    } else {
      pendingWrites.beginDrain();
      awaitDrain(period, getNanoTime() + DRAIN_TIMEOUT.toNanos(), transfer);
    }
  }

  /** Thread-safe. */
  Period getPeriod() {
    return period;
  }

  /**
   * Returns a state that covers every write that an operation has read since {@code since} was the
   * period, provided that it still is. Thread-safe.
   */
  Snapshot getSnapshot(Period since) {
    if (since.pendingWrites != null) {
      return since.pendingWrites.getSnapshot();
    }
    // The replica publishes its state only after the store shows the records.
    byte[] bytes = StoreHeader.decodeHeader(replica.getStore().getHeader()).replicationState();
    DecodedState decoded = decodedState;
    if (decoded == null || !Arrays.equals(decoded.bytes, bytes)) {
      ReplicationState state = stateDecoder.apply(bytes);
      decoded = new DecodedState(bytes, new Snapshot(state.epoch, state.synchronous));
      decodedState = decoded;
    }
    return decoded.snapshot;
  }

  /** Completes {@code operation} once it is confirmed, or fails it. Thread-safe. */
  void awaitConfirmation(GuardedOperation operation) {
    replica
        .getScheduler()
        .execute(
            () -> {
              var waiter = new Waiter(operation, getNanoTime());
              if (!tryFinishWaiter(waiter)) {
                waiters.add(waiter);
                schedulePoll();
              }
            });
  }

  private boolean mayAccessKeys(Operation operation) {
    List<Key> operationKeys = operation.getKeys();
    for (int index = 0; index < operationKeys.size(); index++) {
      if (keys.containsKey(operationKeys.get(index))) {
        return true;
      }
    }
    return operationKeys.isEmpty() || operation.containsScript();
  }

  private void awaitDrain(Period drained, long deadlineNanos, Runnable transfer) {
    if (!drained.equals(period)) {
      return;
    }
    if ((waiters.isEmpty() && getSnapshot(drained).state().unconfirmedGroups() == 0)
        || getNanoTime() - deadlineNanos >= 0) {
      transfer.run();
    } else {
      replica
          .getScheduler()
          .schedule(POLL_PERIOD, () -> awaitDrain(drained, deadlineNanos, transfer));
    }
  }

  private void schedulePoll() {
    if (!pollScheduled && !waiters.isEmpty()) {
      pollScheduled = true;
      replica
          .getScheduler()
          .schedule(
              POLL_PERIOD,
              () -> {
                pollScheduled = false;
                finishWaiters();
                schedulePoll();
              });
    }
  }

  private void finishWaiters() {
    waiters.removeIf(this::tryFinishWaiter);
  }

  private boolean tryFinishWaiter(Waiter waiter) {
    GuardedOperation operation = waiter.operation;
    PendingWrites pendingWrites = period.pendingWrites;
    if (operation.isConfirmed()) {
      operation.releaseResult();
    } else if (operation.isOutdated()) {
      operation.discardResult(Failure.UNAVAILABLE);
    } else if (getNanoTime() - waiter.startNanos >= CONFIRMATION_TIMEOUT.toNanos()
        || (!operation.hasChanges() && pendingWrites != null && !pendingWrites.canConfirm())) {
      operation.discardResult(Failure.UNCONFIRMED_READ);
    } else {
      return false;
    }
    return true;
  }

  private long getNanoTime() {
    return replica.getContext().clock().getNanoTime();
  }
}
