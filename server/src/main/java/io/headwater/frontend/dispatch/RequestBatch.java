package io.headwater.frontend.dispatch;

import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.command.TaskBatch;
import io.headwater.frontend.connection.Request;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive tasks of one connection on one slot, submitted as one operation. A run executes a
 * prefix of them, which may be empty; the {@link SlotQueue} submits the rest again.
 */
public final class RequestBatch implements Operation, TaskBatch {
  /** About 6% of distinct keys then share their bit. */
  private static final int FILTER_BITS_PER_KEY = 16;

  /** One execution in this many is timed, because two clock readings cost 1% of a cached read. */
  private static final int TIMING_INTERVAL = 8;

  final SlotQueue queue;
  final int partition;
  final List<RoutedTask> tasks;

  /** Whether the batch goes through {@link KeyValueService#submitWrites}. */
  final boolean ordered;

  /** The number of tasks that the last run executed. */
  int executedCount;

  /** An unbiased estimate of the time that the runs took. */
  long executionNanos;

  @Nullable Failure failure;

  /** After a success, the position that includes the changes; null on the read path. */
  @Nullable Version position;

  /**
   * When the batch began to wait for a sink, or null. That wait says nothing about this node's
   * load.
   */
  @Nullable Long awaitingSinksNanos;

  /** Set by the event loop when it has received the outcome. */
  boolean finished;

  /** Whether the {@link StallDetector} awaits the batch. Confined to the event loop. */
  boolean awaited;

  /** The link in {@link Dispatcher}'s stack of completed batches. */
  @Nullable RequestBatch nextCompleted;

  /** The link in the queue's list of submitted batches. */
  @Nullable RequestBatch successor;

  private final List<Key> keys;
  private final boolean containsScript;
  private @Nullable Version proposedPosition;
  private volatile @Nullable RequestBatch predecessor;

  /** When the batch began to wait for a large operation's turn; null while it does not wait. */
  private volatile @Nullable Long deferredNanos;

  /** Whether a run executed all tasks and no failure is known. A successor runs only then. */
  private volatile boolean intact;

  RequestBatch(
      SlotQueue queue,
      int partition,
      List<RoutedTask> tasks,
      boolean ordered,
      @Nullable RequestBatch predecessor) {
    this.queue = queue;
    this.partition = partition;
    this.tasks = tasks;
    this.ordered = ordered;
    this.predecessor = predecessor;
    keys = collectKeys(tasks);
    boolean scriptFound = false;
    for (int index = 0; index < tasks.size(); index++) {
      scriptFound |= tasks.get(index).task.containsScript();
    }
    containsScript = scriptFound;
  }

  private static List<Key> collectKeys(List<RoutedTask> tasks) {
    List<Key> firstKeys = tasks.getFirst().task.getKeys();
    boolean singleKey = firstKeys.size() <= 1;
    for (int index = 1; singleKey && index < tasks.size(); index++) {
      singleKey = tasks.get(index).task.getKeys().equals(firstKeys);
    }
    if (singleKey || (tasks.size() == 1 && firstKeys.size() > KeyValueService.MAX_OPERATION_KEYS)) {
      return firstKeys;
    }
    List<Key> allKeys = new ArrayList<>();
    tasks.forEach(routed -> allKeys.addAll(routed.task.getKeys()));
    return selectDistinctKeys(allKeys);
  }

  /**
   * Returns the first occurrence of each of {@code keys}, in order. Only the keys that share a bit
   * of a filter with another key enter a hash set (journal/bugs/493-read-of-many-keys.md).
   */
  static List<Key> selectDistinctKeys(List<Key> keys) {
    int bitCount = Math.clamp((long) keys.size() * FILTER_BITS_PER_KEY, 1, Integer.MAX_VALUE);
    var usedBits = new BitSet(bitCount);
    var sharedBits = new BitSet(bitCount);
    for (Key key : keys) {
      int bitIndex = Math.floorMod(key.hashCode(), bitCount);
      (usedBits.get(bitIndex) ? sharedBits : usedBits).set(bitIndex);
    }
    Set<Key> collidingKeys = new HashSet<>();
    List<Key> distinctKeys = new ArrayList<>(keys.size());
    for (Key key : keys) {
      if (!sharedBits.get(Math.floorMod(key.hashCode(), bitCount)) || collidingKeys.add(key)) {
        distinctKeys.add(key);
      }
    }
    return Collections.unmodifiableList(distinctKeys);
  }

  @Override
  public List<Key> getKeys() {
    return keys;
  }

  @Override
  public boolean containsScript() {
    return containsScript;
  }

  @Override
  public long getArgumentBytes() {
    long byteCount = 0;
    for (RoutedTask routed : tasks) {
      byteCount += routed.request.getArgumentBytes();
    }
    return byteCount;
  }

  @Override
  public boolean readsRecords() {
    for (RoutedTask routed : tasks) {
      if (routed.task.readsRecords()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void execute(Keyspace keyspace) {
    executedCount = 0;
    if (deferredNanos != null) {
      deferredNanos = null;
    }
    RequestBatch previous = predecessor;
    if ((previous == null || previous.intact) && !isCancelled()) {
      boolean timed = ThreadLocalRandom.current().nextInt(TIMING_INTERVAL) == 0;
      long startNanos = timed ? queue.dispatcher.node.clock().getNanoTime() : 0;
      executedCount = executeTasks(keyspace);
      executionNanos +=
          timed ? TIMING_INTERVAL * (queue.dispatcher.node.clock().getNanoTime() - startNanos) : 0;
    }
    if (ordered) {
      intact = executedCount == tasks.size();
    }
  }

  /**
   * Returns whether the batch must not start. A task that a close cancels is alone in its batch.
   */
  boolean isCancelled() {
    RoutedTask first = tasks.getFirst();
    return first.request.hasTimedOut() || (first.cancelledByClose && queue.connection.isEnding());
  }

  /**
   * A client that has ended its output may still read, and one that has closed its connection may
   * expect its writes to run. Those batches are therefore abandoned only after a long wait.
   */
  @Override
  public boolean isAbandoned() {
    if (isCancelled() || (!ordered && !queue.connection.isOpen())) {
      return true;
    }
    Long startNanos = deferredNanos;
    NodeServices node = queue.dispatcher.node;
    return startNanos != null
        && queue.connection.hasInputEnded()
        && node.clock().getNanoTime() - startNanos > node.limits().holdTimeout().toNanos();
  }

  @Override
  public int getTaskCount() {
    return tasks.size();
  }

  @Override
  public List<Key> getTaskKeys(int index) {
    return getTask(index).getKeys();
  }

  @Override
  public Task getTask(int index) {
    return tasks.get(index).task;
  }

  @Override
  public ReplyWriter getReply(int index) {
    return tasks.get(index).request.getReply();
  }

  @Override
  public boolean tryChargeReply(int index) {
    Request request = tasks.get(index).request;
    if (request.tryChargeReply(
        queue.connection.getMemory(), request.getReply().getHeapBytes(), false)) {
      return true;
    }
    request.setRequiredReplyBytes(request.getReply().getHeapBytes());
    return false;
  }

  @Override
  public void onDeferred() {
    if (deferredNanos == null) {
      Dispatcher dispatcher = queue.dispatcher;
      deferredNanos = dispatcher.node.clock().getNanoTime();
      dispatcher.execute(
          () -> dispatcher.recordProgress(this, dispatcher.node.clock().getNanoTime()));
    }
  }

  @Override
  public void onAwaitingSinks() {
    awaitingSinksNanos = queue.dispatcher.node.clock().getNanoTime();
    onDeferred();
  }

  @Override
  public void setPosition(Version evaluatedPosition) {
    proposedPosition = evaluatedPosition;
    if (tasks.size() == 1) {
      tasks.getFirst().task.setPosition(evaluatedPosition);
    }
  }

  @Override
  public void onSuccess() {
    completeBatch(ordered ? proposedPosition : null);
  }

  /**
   * Returns the batch to its event loop. {@code writtenPosition} includes its changes, if it can
   * have any.
   */
  void completeBatch(@Nullable Version writtenPosition) {
    position = writtenPosition;

    predecessor = null;
    queue.dispatcher.addCompletion(this);
  }

  @Override
  public void onFailure(Failure cause) {
    intact = false;
    failure = cause;
    predecessor = null;
    queue.dispatcher.addCompletion(this);
  }
}
