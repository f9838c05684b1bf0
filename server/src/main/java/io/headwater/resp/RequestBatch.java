package io.headwater.resp;

import io.headwater.command.StagedKeyspace;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.KeyValueService;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive tasks of one connection on one slot, submitted as one operation. A run executes a
 * prefix of them, which may be empty; the {@link SlotQueue} submits the rest again.
 */
final class RequestBatch implements Operation {
  /** A task that would take the batch's writes above this runs in a later batch. */
  private static final int MAX_WRITE_BYTES = 1 << 20;

  /** The same for a batch on one key, of which only the last record is hashed and stored. */
  private static final int MAX_SINGLE_KEY_WRITE_BYTES = 32 << 20;

  /** Limits a batch of several tasks to 1,024 keys. */
  private static final long KEY_OVERHEAD_BYTES = 1 << 10;

  final SlotQueue queue;
  final int partition;
  final List<RoutedTask> tasks;

  /** Whether the batch goes through {@link KeyValueService#submitWrites}. */
  final boolean ordered;

  /** The number of tasks that the last run executed. */
  int executedCount;

  @Nullable Failure failure;

  /** Set by the event loop when it has received the outcome. */
  boolean finished;

  /** The link in {@link Dispatcher}'s stack of completed batches. */
  @Nullable RequestBatch nextCompleted;

  /** The link in the queue's list of submitted batches. */
  @Nullable RequestBatch successor;

  private final List<Key> keys;
  private final boolean containsScript;
  private volatile @Nullable RequestBatch predecessor;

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
    keys =
        tasks.size() == 1 && tasks.getFirst().task.getKeys().size() <= 1
            ? tasks.getFirst().task.getKeys()
            : tasks.stream().flatMap(routed -> routed.task.getKeys().stream()).distinct().toList();
    boolean scriptFound = false;
    for (int index = 0; index < tasks.size(); index++) {
      scriptFound |= tasks.get(index).task.containsScript();
    }
    containsScript = scriptFound;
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
    RequestBatch previous = predecessor;
    if (previous == null || previous.intact) {
      executeTasks(keyspace);
    }
    if (ordered) {
      intact = executedCount == tasks.size();
    }
  }

  private void executeTasks(Keyspace keyspace) {
    long startNanos = containsScript ? System.nanoTime() : 0;
    long maxBytes =
        keys.size() == 1 && !containsScript && !containsScript
            ? MAX_SINGLE_KEY_WRITE_BYTES
            : MAX_WRITE_BYTES;
    long writtenBytes = 0;
    while (executedCount < tasks.size()) {
      RoutedTask routed = tasks.get(executedCount);
      if (writtenBytes > maxBytes || (writtenBytes > 0 && routed.task.comparesChangeTokens())) {
        return;
      }
      Request request = routed.request;
      StagedKeyspace changes = routed.task.evaluateTask(keyspace, request.reply);
      writtenBytes += changes.getChangedBytes() + KEY_OVERHEAD_BYTES * changes.getChangedKeyCount();
      if (executedCount > 0 && writtenBytes > maxBytes) {
        request.dropReply();
        return;
      }
      if (!request.tryChargeReply(queue.connection.memory, request.reply.getHeapBytes(), false)) {
        request.requiredReplyBytes = request.reply.getHeapBytes();
        request.dropReply();
        return;
      }
      changes.commitChanges();
      executedCount++;
      if (containsScript && System.nanoTime() - startNanos > SCRIPT_TIME_SLICE.toNanos()) {
        return;
      }
    }
  }

  @Override
  public void onSuccess() {
    predecessor = null;
    queue.connection.dispatcher.addCompletion(this);
  }

  @Override
  public void onFailure(Failure cause) {
    intact = false;
    failure = cause;
    predecessor = null;
    queue.connection.dispatcher.addCompletion(this);
  }
}
