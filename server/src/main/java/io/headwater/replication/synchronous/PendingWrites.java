package io.headwater.replication.synchronous;

import io.headwater.keyspace.Failure;
import io.headwater.record.Epochs;
import io.headwater.record.Key;
import io.headwater.record.SlotGroups;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.SynchronousState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes of synchronous keys that a leader has proposed or inherited, until enough sinks have
 * confirmed them. Methods run on the partition's scheduler unless they say that they are
 * thread-safe.
 */
public final class PendingWrites {
  /** Each request costs a packet, and a log entry at each sink. */
  private static final Duration MIN_REQUEST_INTERVAL = Duration.ofMillis(5);

  /** Bounds the memory while sinks acknowledge packets but confirm no write. */
  private static final int MAX_WRITE_COUNT = 1 << 15;

  /**
   * The changes of one operation in {@code groups}, which lie after {@code start} and through
   * {@code end}.
   */
  static final class Write {
    final long groups;
    final Version start;
    final Version end;
    final long epoch;

    /** When a write that has changed nothing ran; null for any other. */
    final @Nullable Long unchangedNanos;

    /**
     * Never set in a later epoch, whose sinks reach {@code end} even if its fork has dropped the
     * write.
     */
    volatile boolean confirmed;

    Write(long groups, Version start, Version end, long epoch, @Nullable Long unchangedNanos) {
      this.unchangedNanos = unchangedNanos;
      this.epoch = epoch;
      this.groups = groups;
      this.start = start;
      this.end = end;
    }
  }

  /** The state that reads are checked against, and the epoch in which it holds. */
  record Snapshot(long epoch, SynchronousState state) {}

  private final LeaderContext context;
  private final Supplier<Collection<? extends ConfirmingSink>> sinks;
  private final Runnable onConfirmed;

  /** In log order. */
  private final Deque<Write> writes = new ArrayDeque<>();

  private final Deque<Version> unrequestedEnds = new ArrayDeque<>();
  private volatile Snapshot snapshot;
  private SynchronousState storedState;
  private long lastRequestNanos;
  private boolean requestScheduled;
  private boolean draining;

  PendingWrites(
      LeaderContext context,
      Supplier<Collection<? extends ConfirmingSink>> sinks,
      Runnable onConfirmed) {
    this.context = context;
    this.sinks = sinks;
    this.onConfirmed = onConfirmed;
    storedState = context.state().synchronous;
    snapshot = new Snapshot(context.state().epoch, storedState);
    lastRequestNanos = context.getNanoTime() - MIN_REQUEST_INTERVAL.toNanos();
    inheritWrites();
  }

  /**
   * Hides all synchronous keys of a slot group until a sink has that group in the epoch that the
   * leader's current entry forks. Only then does every promotion with a majority continue this
   * fork, and not a later position of its predecessor. An epoch without a majority may have no
   * sink; of two sites, {@code DonorSelection} protects its reads.
   */
  public void recordFork() {
    if (Epochs.hasMajorityLevel(context.state().epoch)
        && !context.getConfig().synchronousKeys().isEmpty()) {
      setState(
          new SynchronousState(
              context.state().synchronous.usedGroups(), SlotGroups.ALL, Version.ZERO));
      storedState = context.state().synchronous;
      writes.clear();
      inheritWrites();
    }
  }

  private void inheritWrites() {
    for (int group : SlotGroups.listGroups(storedState.unconfirmedGroups())) {
      writes.add(
          new Write(
              SlotGroups.createMask(group),
              storedState.confirmedThrough(),
              getPosition(),
              snapshot.epoch,
              /* unchangedNanos= */ null));
    }
  }

  /** Includes the writes that are not committed yet. Thread-safe. */
  Snapshot getSnapshot() {
    return snapshot;
  }

  Version getPosition() {
    return context.getPendingState().getState().position();
  }

  /** Returns why a write in the mask {@code groups} would not be confirmed promptly, or null. */
  @Nullable Failure admitWrite(long groups) {
    SynchronousState state = context.state().synchronous;
    setState(
        new SynchronousState(
            state.usedGroups() | groups, state.unconfirmedGroups(), state.confirmedThrough()));
    if (draining) {
      return Failure.UNAVAILABLE;
    }
    // The next leader could not tell this write from the fork, which one sink confirms.
    boolean awaitsFork =
        state.isForkUnconfirmed() && context.getConfig().synchronousKeys().getSinkCount() > 1;
    if (!awaitsFork && hasEnoughSinks(sink -> sink.isCurrent(groups))) {
      return writes.size() < MAX_WRITE_COUNT ? null : Failure.OVERLOADED;
    }
    sinks.get().forEach(sink -> sink.prioritizeRepair(groups));
    return hasEnoughSinks(ConfirmingSink::isAvailable)
        ? Failure.REPLICAS_CATCHING_UP
        : Failure.NO_REPLICAS;
  }

  /** Returns why a read of unconfirmed states in the mask {@code groups} cannot wait, or null. */
  @Nullable Failure admitRead(long groups) {
    if (snapshot.state.isForkUnconfirmed()) {
      sinks.get().forEach(sink -> sink.prioritizeRepair(groups));
    }
    return canConfirm() ? null : Failure.UNCONFIRMED_READ;
  }

  /** Returns whether enough sinks are connected that a wait for them can end. */
  boolean canConfirm() {
    if (snapshot.state.isForkUnconfirmed() && sinks.get().isEmpty()) {
      // The source's role starts once its fork is applied.
      return true;
    }
    return writes.isEmpty()
        ? hasEnoughSinks(ConfirmingSink::isAvailable)
        : hasEnoughSinks(writes.element(), ConfirmingSink::isAvailable);
  }

  /** Adds a write that the leader's current entry contains. */
  Write addWrite(long groups, Version start, Version end) {
    var write =
        new Write(
            groups,
            start,
            end,
            context.state().epoch,
            start.equals(end) ? context.getNanoTime() : null);
    writes.add(write);
    unrequestedEnds.add(end);
    SynchronousState state = context.state().synchronous;
    setState(
        new SynchronousState(
            state.usedGroups(), state.unconfirmedGroups() | groups, writes.element().start));
    storedState = context.state().synchronous;
    context.addStateToEntry();
    return write;
  }

  /**
   * Hides the synchronous ones among {@code keys} until they are confirmed. The leader's current
   * entry has just written them after {@code start}, for no client.
   */
  public void addInternalWrite(List<Key> keys, Version start) {
    long groups = SlotGroups.NONE;
    for (Key key : keys) {
      if (context.getConfig().synchronousKeys().containsKey(key)) {
        groups |= SlotGroups.createMask(key.getSlotGroup());
      }
    }
    if (groups != SlotGroups.NONE) {
      var _ = addWrite(groups, start, getPosition());
    }
  }

  /** Asks the sinks for the writes that are applied, and so can be streamed. */
  public void requestConfirmations() {
    Version applied = context.getAppliedState().position();
    if (requestScheduled
        || unrequestedEnds.isEmpty()
        || unrequestedEnds.element().isAfter(applied)) {
      return;
    }
    long delayNanos = lastRequestNanos + MIN_REQUEST_INTERVAL.toNanos() - context.getNanoTime();
    if (delayNanos > 0) {
      requestScheduled = true;
      context
          .getReplica()
          .getScheduler()
          .schedule(
              Duration.ofNanos(delayNanos),
              () -> {
                requestScheduled = false;
                context.getScheduler().runTask(this::requestConfirmations);
              });
      return;
    }
    lastRequestNanos = context.getNanoTime();
    unrequestedEnds.removeIf(end -> !end.isAfter(applied));
    sinks.get().forEach(ConfirmingSink::requestConfirmation);
  }

  /** Call this after each acknowledgement of a sink. */
  public void confirmWrites() {
    if (writes.isEmpty()) {
      return;
    }
    int initialCount = writes.size();
    for (Iterator<Write> iterator = writes.iterator(); iterator.hasNext(); ) {
      Write write = iterator.next();
      if (!hasEnoughSinks(write, sink -> hasConfirmed(sink, write, SlotGroups.NONE))) {
        break;
      }
      if (hasEnoughSinks(write, sink -> hasConfirmed(sink, write, write.groups))) {
        write.confirmed = write.epoch == context.state().epoch;
        iterator.remove();
      }
    }
    if (writes.size() < initialCount) {
      recomputeState();
      onConfirmed.run();
    }
  }

  /**
   * The sink may have confirmed the position of an unchanged write before that write, and have
   * promised a successor since.
   */
  private static boolean hasConfirmed(ConfirmingSink sink, Write write, long groups) {
    return sink.hasConfirmed(groups, write.end)
        && (write.unchangedNanos == null
            || sink.confirmContactAfter(write.end, write.unchangedNanos));
  }

  /**
   * Stores the confirmations, so that followers and later leaders serve those keys.
   *
   * @param obsolete whether no promotion can lose the writes any more, because this site follows
   *     another source or has no sink
   */
  public void runTick(boolean obsolete) {
    if (obsolete && !writes.isEmpty()) {
      writes.clear();
      recomputeState();
    }
    confirmWrites();
    setState(context.state().synchronous);
    if (!storedState.equals(context.state().synchronous)) {
      storedState = context.state().synchronous;
      context.commitState(() -> {});
    }
  }

  /** Refuses further writes, because the leadership is about to end. */
  void beginDrain() {
    draining = true;
  }

  /** One sink confirms a fork, because the lost source may be one of those that a write needs. */
  private boolean hasEnoughSinks(Write write, Predicate<ConfirmingSink> condition) {
    return write.start.equals(Version.ZERO)
        ? sinks.get().stream().anyMatch(condition)
        : hasEnoughSinks(condition);
  }

  private boolean hasEnoughSinks(Predicate<ConfirmingSink> condition) {
    int count = 0;
    for (ConfirmingSink sink : sinks.get()) {
      count += condition.test(sink) ? 1 : 0;
    }
    return count >= context.getConfig().synchronousKeys().getSinkCount();
  }

  private void recomputeState() {
    long unconfirmedGroups = SlotGroups.NONE;
    for (Write write : writes) {
      unconfirmedGroups |= write.groups;
    }
    setState(
        new SynchronousState(
            context.state().synchronous.usedGroups(),
            unconfirmedGroups,
            writes.isEmpty() ? Version.ZERO : writes.element().start));
  }

  private void setState(SynchronousState state) {
    context.state().synchronous = state;
    if (snapshot.epoch != context.state().epoch || !snapshot.state.equals(state)) {
      snapshot = new Snapshot(context.state().epoch, state);
    }
  }
}
