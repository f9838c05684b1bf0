package io.headwater.frontend.dispatch;

import io.headwater.command.Task;
import io.headwater.frontend.connection.ClientErrors;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.connection.Request;
import io.headwater.keyspace.Topology;
import io.headwater.record.Key;
import io.headwater.record.Slots;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/**
 * Sends the tasks of one connection to their partitions, in order within each slot. Confined to its
 * event loop.
 */
public final class TaskRouter {
  /** The session's part in routing. */
  public interface Listener {
    /** Returns whether reads may run at a follower although the client has not asked for that. */
    boolean allowsFollowerReads(Topology topology);

    /** Returns what the client gets in place of {@code error}, for a task that did not run. */
    String replaceRoutingError(String error, boolean belongsToWrite);

    /** Reports a task with keys that has run. */
    void onTaskExecuted(Request request, Task task, long nowNanos);
  }

  final Connection connection;
  final Dispatcher dispatcher;
  final Listener listener;
  final PipelineRefusals refusals;
  private final WrittenPositions writtenPositions = new WrittenPositions();
  private final Int2ObjectOpenHashMap<SlotQueue> queuesBySlot = new Int2ObjectOpenHashMap<>();

  public TaskRouter(Connection connection, Dispatcher dispatcher, Listener listener) {
    this.connection = connection;
    this.dispatcher = dispatcher;
    this.listener = listener;
    refusals = new PipelineRefusals(connection, dispatcher.node);
  }

  public void submitTask(int slot, RoutedTask routed) {
    routed.request.setTimeoutError(
        routed.task.isWrite() ? ClientErrors.WRITE_TIMEOUT_ERROR : ClientErrors.READ_TIMEOUT_ERROR);
    refusals.applyRefusal(slot, routed);
    SlotQueue queue = queuesBySlot.get(slot);
    if (queue == null) {
      queue = new SlotQueue(this, slot);
      queuesBySlot.put(slot, queue);
    }
    queue.addTask(routed);
  }

  /** Records a request that got {@code error} before it was parsed, and may write {@code keys}. */
  public void recordRejection(List<byte[]> keys, String error) {
    if (SlotRefusal.isRepeatedError(error)) {
      for (byte[] key : keys) {
        refusals.openRefusal(Slots.computeSlot(key)).addCommand(List.of(new Key(key)), true, error);
      }
    }
  }

  /** Returns whether every task has completed. */
  public boolean isIdle() {
    return queuesBySlot.isEmpty();
  }

  public WrittenPositions getWrittenPositions() {
    return writtenPositions;
  }

  void removeQueue(SlotQueue queue) {
    queuesBySlot.remove(queue.slot, queue);
  }
}
