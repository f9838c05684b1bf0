package io.headwater.resp;

import io.headwater.command.TaskBatch;
import io.headwater.command.TaskCodec;
import io.headwater.config.ClientLimits;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Topology;
import io.headwater.resp.ClientMetrics.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished tasks of one connection on one slot, which take effect in order.
 *
 * <p>Batches on the write path are ordered by the partition, so any number may be in flight, and
 * reads behind them take that path too. A batch on the read path is ordered with nothing, so it is
 * alone in flight: even a second read could otherwise return an older value. Tasks that did not run
 * are submitted again once all batches have finished, unless that would put them behind a later
 * one.
 *
 * <p>A batch that a sink forwards to the source is alone in flight too.
 */
final class SlotQueue {
  private static final int MAX_BATCH_TASK_COUNT = 256;

  /**
   * Bounds the tasks with several keys in a batch, so that it runs whole. Each run loads all keys
   * of the batch, and even a read deletes those that have expired.
   */
  private static final long MAX_MULTI_KEY_BYTES = TaskBatch.MAX_WRITE_BYTES / 2;

  final Connection connection;
  final int slot;

  /** Whether the queue is in the dispatcher's list for this turn, or in that for its timer. */
  boolean ready;

  boolean held;

  private final ArrayDeque<RoutedTask> waitingTasks = new ArrayDeque<>(1);
  private @Nullable List<RoutedTask> retryTasks;
  private @Nullable RequestBatch firstBatch;
  private @Nullable RequestBatch lastBatch;

  SlotQueue(Connection connection, int slot) {
    this.connection = connection;
    this.slot = slot;
  }

  void addTask(RoutedTask routed) {
    waitingTasks.add(routed);
    connection.dispatcher.markReady(this);
  }

  /** Submits or answers as many waiting tasks as the order allows. */
  void dispatchTasks(Topology topology) {
    boolean blocked = held || retryTasks != null || !connection.isOpen();
    while (!blocked && !waitingTasks.isEmpty() && (lastBatch == null || lastBatch.ordered)) {
      if (lastBatch != null && lastBatch.tasks.getFirst().isolated) {
        break;
      }
      if (waitingTasks.getFirst().cancelledByClose && connection.isEnding()) {
        failTask(waitingTasks.removeFirst(), Routing.CLOSING_ERROR);
        continue;
      }
      if (topology.sink()
          && chooseRoute(topology, waitingTasks.getFirst()) == Routing.Route.FORWARD) {
        if (lastBatch == null) {
          forwardTasks(Routing.getPartition(topology, slot));
        }
        blocked = held || lastBatch != null;
        continue;
      }
      List<RoutedTask> tasks = takeLocalTasks(topology);
      if (!tasks.isEmpty()) {
        submitBatch(tasks, Routing.getPartition(topology, slot));
      }
      blocked = held;
    }
    removeIfEmpty();
  }

  /** Processes the finished batches at the front, in the order of submission. */
  void finishBatches() {
    while (firstBatch != null && firstBatch.finished) {
      RequestBatch batch = firstBatch;
      firstBatch = batch.successor;
      finishBatch(batch);
      connection.addSubmittedBatches(-1);
    }
    if (firstBatch == null) {
      lastBatch = null;
      if (retryTasks != null) {
        retryTasks.reversed().forEach(waitingTasks::addFirst);
        retryTasks = null;
        if (waitingTasks.getFirst().failure != null) {
          holdTask(waitingTasks.getFirst());
        }
      }
      if (!removeIfEmpty()) {
        connection.dispatcher.markReady(this);
      }
    }
  }

  private boolean removeIfEmpty() {
    boolean empty = waitingTasks.isEmpty() && firstBatch == null;
    if (empty) {
      connection.removeQueue(this);
    }
    return empty;
  }

  private List<RoutedTask> takeLocalTasks(Topology topology) {
    List<RoutedTask> tasks = new ArrayList<>(Math.min(waitingTasks.size(), MAX_BATCH_TASK_COUNT));
    long multiKeyBytes = 0;
    while (!held && !waitingTasks.isEmpty() && tasks.size() < MAX_BATCH_TASK_COUNT) {
      RoutedTask routed = waitingTasks.getFirst();
      multiKeyBytes += estimateMultiKeyBytes(routed);
      if (multiKeyBytes > MAX_MULTI_KEY_BYTES && !tasks.isEmpty()) {
        break;
      }
      String error = null;
      switch (chooseRoute(topology, routed)) {
        case FORWARD -> {
          return tasks;
        }
        case LOCAL -> error = admitTask(routed, Routing.getPartition(topology, slot));
        case READ_ONLY -> error = formatFailure(Failure.READ_ONLY);
        case NO_LEADER -> {
          if (routed.failure == Failure.AWAITING_SINKS) {
            // Only a leader awaits the sinks, so hasTimedOut must no longer extend the timeout.
            routed.failure = Failure.UNAVAILABLE;
          }
          error =
              holdUntilTimeout(
                  routed,
                  formatFailure(
                      connection.server.service.isLoading()
                          ? Failure.LOADING
                          : Failure.UNAVAILABLE));
        }
        case REDIRECT -> {
          error = Routing.formatRedirect(topology, slot);
          connection.server.metrics.addCount(Counter.REDIRECTS, 1);
        }
      }
      if (error != null) {
        failTask(waitingTasks.removeFirst(), error);
      } else if (!held) {
        tasks.add(waitingTasks.removeFirst());
        if (routed.isolated) {
          break;
        }
      }
    }
    return tasks;
  }

  private static long estimateMultiKeyBytes(RoutedTask routed) {
    int keyCount = routed.task.getKeys().size();
    return keyCount > 1
        ? routed.request.argumentBytes + keyCount * TaskBatch.KEY_OVERHEAD_BYTES
        : 0;
  }

  private Routing.Route chooseRoute(Topology topology, RoutedTask routed) {
    routed.followerAllowed |=
        !routed.belongsToWrite() && connection.session.transaction.allowsFollowerReads(topology);
    return Routing.chooseRoute(
        connection.server.limits, topology, slot, routed.task, routed.followerAllowed);
  }

  private String formatFailure(Failure failure) {
    return Routing.formatFailure(connection.server, failure, slot);
  }

  /** Forwards, holds or fails the first task, which is a write. */
  private void forwardTasks(int partition) {
    String error = admitTask(waitingTasks.getFirst(), partition);
    if (error != null) {
      failTask(waitingTasks.removeFirst(), error);
    } else if (!held) {
      RequestBatch batch = appendBatch(takeForwardedTasks(), partition, false);
      connection.server.crossSite.forwardBatch(partition, new ForwardedRequestBatch(batch));
    }
  }

  /**
   * Takes the first task and further writes. Reads between them run at the source too, which saves
   * round trips.
   */
  private List<RoutedTask> takeForwardedTasks() {
    List<RoutedTask> tasks = new ArrayList<>(List.of(waitingTasks.removeFirst()));
    long argumentBytes = tasks.getFirst().request.argumentBytes;
    long multiKeyBytes = estimateMultiKeyBytes(tasks.getFirst());
    while (!waitingTasks.isEmpty() && tasks.size() < MAX_BATCH_TASK_COUNT) {
      RoutedTask next = waitingTasks.getFirst();
      argumentBytes += next.request.argumentBytes;
      multiKeyBytes += estimateMultiKeyBytes(next);
      if (argumentBytes > ForwardedRequestBatch.MAX_ARGUMENT_BYTES
          || multiKeyBytes > TaskBatch.MAX_WRITE_BYTES
          || tasks.getFirst().isolated
          || !TaskCodec.isEncodable(next.task)) {
        break;
      }
      tasks.add(waitingTasks.removeFirst());
    }
    while (!tasks.getLast().task.isWrite()) {
      waitingTasks.addFirst(tasks.removeLast());
    }
    return tasks;
  }

  /** Returns the error for a task, or null after admitting or holding it. */
  private @Nullable String admitTask(RoutedTask routed, int partition) {
    if (routed.request.abandoned) {
      return routed.request.timeoutError;
    }
    if (routed.failure != null && hasTimedOut(routed)) {
      return formatFailure(routed.failure);
    }
    if (routed.isolated && routed.task.isWrite() && hasTimedOut(routed)) {
      return formatFailure(Failure.DISK_FULL);
    }
    if (routed.task.isWrite() && connection.dispatcher.isStalled(partition)) {
      return holdUntilTimeout(routed, Routing.STALL_ERROR);
    }
    Request request = routed.request;
    boolean essential = connection.isAwaitingReply(request);
    if (request.tryChargeReply(connection.memory, request.requiredReplyBytes, essential)) {
      return null;
    }
    if (essential) {
      return holdUntilTimeout(routed, Routing.MEMORY_ERROR);
    }
    if (routed.backpressureHandler != null) {
      routed.backpressureHandler.run();
    }
    holdTask(routed);
    return null;
  }

  private @Nullable String holdUntilTimeout(RoutedTask routed, String error) {
    if (hasTimedOut(routed)) {
      return error;
    }
    holdTask(routed);
    return null;
  }

  private boolean hasTimedOut(RoutedTask routed) {
    ClientLimits limits = connection.server.limits;
    // That wait has its own timeout, and an unreachable sink must fail no write.
    Duration extension =
        routed.failure == Failure.AWAITING_SINKS ? limits.stallTimeout() : Duration.ZERO;
    return System.nanoTime() - routed.request.receivedNanos
        > limits.holdTimeout().toNanos() + extension.toNanos();
  }

  private void holdTask(RoutedTask routed) {
    if (!routed.held) {
      routed.held = true;
      connection.server.metrics.addCount(Counter.HELD_COMMANDS, 1);
    }
    connection.dispatcher.holdQueue(this);
  }

  private void submitBatch(List<RoutedTask> tasks, int partition) {
    boolean ordered = lastBatch != null;
    boolean followerAllowed = true;
    for (int index = 0; index < tasks.size(); index++) {
      ordered |= tasks.get(index).task.isWrite();
      followerAllowed &= tasks.get(index).followerAllowed;
    }
    connection.dispatcher.addBatch(appendBatch(tasks, partition, ordered), followerAllowed);
  }

  private RequestBatch appendBatch(List<RoutedTask> tasks, int partition, boolean ordered) {
    RequestBatch batch = new RequestBatch(this, partition, tasks, ordered, lastBatch);
    if (lastBatch == null) {
      firstBatch = batch;
    } else {
      lastBatch.successor = batch;
    }
    lastBatch = batch;
    connection.addSubmittedBatches(1);
    return batch;
  }

  private void finishBatch(RequestBatch batch) {
    Failure failure = batch.failure;
    boolean unknown = failure != null && failure.isOutcomeUnknown();
    if (batch.position != null) {
      connection.writtenPositions.recordWrite(batch.partition, batch.position);
    }
    if (retryTasks != null && (failure == null ? batch.executedCount > 0 : unknown)) {
      retryTasks.forEach(routed -> failTask(routed, Routing.ORDER_ERROR));
      retryTasks = null;
    }
    if ((failure == Failure.DIVERGED && batch.tasks.size() > 1)
        || (failure == Failure.DISK_FULL
            && batch.tasks.stream().filter(routed -> routed.task.isWrite()).count() > 1)) {
      for (RoutedTask routed : batch.tasks) {
        routed.isolated = true;
        scheduleRetry(routed, null);
      }
      return;
    }
    // A read cannot be repeated once a later write of its batch may take effect.
    int lastUnknownIndex = -1;
    for (int index = 0; unknown && index < batch.tasks.size(); index++) {
      lastUnknownIndex = batch.tasks.get(index).task.isWrite() ? index : lastUnknownIndex;
    }
    for (int index = 0; index < batch.tasks.size(); index++) {
      RoutedTask routed = batch.tasks.get(index);
      if (failure == null && index < batch.executedCount) {
        connection.dispatcher.recordExecution(connection.session, routed);
        routed.completionHandler.run();
      } else if (failure != null && isFinalForWrites(failure) && routed.task.isWrite()) {
        connection.server.metrics.addCount(Counter.UNKNOWN_OUTCOMES, unknown ? 1 : 0);
        failTask(routed, formatFailure(failure));
      } else if (index < lastUnknownIndex) {
        failTask(routed, Routing.ORDER_ERROR);
      } else {
        scheduleRetry(routed, failure);
      }
    }
  }

  private boolean isFinalForWrites(Failure failure) {
    return switch (failure) {
      case NOT_LEADER,
          UNAVAILABLE,
          AWAITING_SINKS,
          OVERLOADED,
          LOADING,
          SOURCE_UNAVAILABLE,
          SLOT_REPAIRING,
          SINK_BEHIND ->
          false;
      case READ_ONLY -> !connection.server.limits.forwardWrites();
      case DISK_FULL,
          DIVERGED,
          TOO_LARGE,
          SOURCE_UNREACHABLE,
          SINK_FAR_BEHIND,
          UNKNOWN_OUTCOME,
          UNANSWERED,
          UNREPLICATED ->
          true;
    };
  }

  private void scheduleRetry(RoutedTask routed, @Nullable Failure failure) {
    routed.request.dropReply();
    // A read that merely shared a batch with a refused write must not report the write's error.
    routed.failure = failure != null && isFinalForWrites(failure) ? Failure.UNAVAILABLE : failure;
    if (routed.failure == Failure.READ_ONLY) {
      // The partition has become a sink, and the write is forwarded once the topology shows that.
      routed.failure = Failure.SOURCE_UNAVAILABLE;
    }
    routed.followerAllowed &=
        failure == null || (routed.retriedAtFollower && failure != Failure.LOADING);
    if (retryTasks == null) {
      retryTasks = new ArrayList<>();
    }
    retryTasks.add(routed);
  }

  private void failTask(RoutedTask routed, String error) {
    boolean reachesClient = !routed.request.abandoned && routed.request.arguments != null;
    routed.request.reply.setError(
        reachesClient ? connection.session.transaction.replaceRoutingError(routed, error) : error);
    routed.completionHandler.run();
  }
}
